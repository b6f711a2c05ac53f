#include <fmt/format.h>

#include "tools/cli/client_options.h"

namespace tidecp::cli {

void add_init_command(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App* command = app.add_subcommand("init", "Found a cluster of empty, running nodes, once");
  options->add_to(*command)->required();
  command->callback([options] {
    options->cluster_id.clear();                       // Empty nodes have no id yet.
    options->post_patiently("/v1/cluster/init", 60s);  // The nodes may still be starting.
    fmt::print("The cluster is founded.\n");
  });
}

}  // namespace tidecp::cli

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "env/os/credentials.h"

namespace tidecp::cli {

void add_keys_command(CLI::App& app) {
  struct Options {
    std::string dir;
    std::vector<std::string> hosts;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("keys", "Make a cluster's certificates and tokens");
  command->add_option("--dir", options->dir, "The folder to write them to")->required();
  command->add_option("--host", options->hosts, "Names and addresses by which clients reach nodes")
      ->delimiter(',');
  command->callback([options] {
    os::create_credentials(options->dir, options->hosts);
    fmt::print(
        "Wrote ca.pem, node.pem, node.key, read.token, ingest.token and admin.token to {}.\n"
        "Give each node the whole folder, and each client only ca.pem and one token.\n",
        options->dir);
  });
}

}  // namespace tidecp::cli

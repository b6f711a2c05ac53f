#include <fmt/ranges.h>

#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

struct KnownGoodOptions {
  ClientOptions client;
  std::vector<std::string> add;
  std::vector<std::string> remove;
};

void run(const KnownGoodOptions& options) {
  client::Cluster cluster = options.client.cluster();
  if (!options.add.empty() || !options.remove.empty()) {
    const auto encoded = [](const std::vector<std::string>& hosts) {
      return client::percent_encode(fmt::to_string(fmt::join(hosts, ",")));
    };
    const std::string target = fmt::format("/v1/known-good?add={}&remove={}", encoded(options.add),
                                           encoded(options.remove));
    cluster.change("POST", target);
  }
  const boost::json::value document = cluster.get_json("/v1/known-good");
  for (const auto& host : document.at("known_good").as_array()) fmt::print("{}\n", plain(host));
}

}  // namespace

void add_known_good_command(CLI::App& app) {
  auto options = std::make_shared<KnownGoodOptions>();
  CLI::App* command =
      app.add_subcommand("known-good", "List or change the hosts that findings leave out");
  options->client.add_to(*command)->required();
  command->add_option("--add", options->add, "Addresses or CIDR networks")->delimiter(',');
  command->add_option("--remove", options->remove, "Entries, as they are listed")->delimiter(',');
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

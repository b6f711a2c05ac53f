#include "flows/timestamp.h"
#include "tools/cli/client_options.h"

namespace tidecp::cli {
namespace {

struct ExpireOptions {
  ClientOptions client;
  std::string before;
};

void run(const ExpireOptions& options) {
  const boost::json::object body{{"before", options.before}};
  const boost::json::value reply =
      options.client.cluster().change("POST", "/v1/cluster/expire", body).json();
  fmt::print("Bins before {} now expire as soon as later traffic puts them outside retention.\n",
             flows::format_timestamp(reply.at("before").to_number<uint64_t>()));
}

}  // namespace

void add_expire_command(CLI::App& app) {
  const auto options = std::make_shared<ExpireOptions>();
  CLI::App* command =
      app.add_subcommand("expire", "Let old bins go that wait behind a gap in the traffic");
  options->client.add_to(*command)->required();
  command
      ->add_option("--before", options->before,
                   "A time, such as 2026-03-02T09:00Z, or an age, such as 36h or 7d")
      ->required();
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "env/os/credentials.h"

namespace tidecp::cli {
namespace {

struct Options {
  std::string dir;
  std::vector<std::string> hosts;
  bool renew = false;
};

void run(const Options& options) {
  if (!options.renew) {
    os::create_credentials(options.dir, options.hosts);
    fmt::print(
        "Wrote ca.pem, ca.key, node.pem, node.key, read.token, ingest.token and admin.token to "
        "{}.\n"
        "Give each node all but ca.key, and each client only ca.pem and one token. Keep ca.key "
        "away from both: it signs certificates, and only a renewal needs it.\n",
        options.dir);
  } else if (os::renew_credentials(options.dir, options.hosts)) {
    fmt::print(
        "Renewed node.pem under a new authority. ca.pem now holds that one too.\n"
        "1. Give ca.pem to every client and every node, and restart the nodes one at a time.\n"
        "2. Only then give node.pem to every node, and restart them one at a time again.\n");
  } else {
    fmt::print(
        "Renewed node.pem. Give it to every node, and restart them one at a time. Clients need "
        "nothing.\nIf an earlier renewal changed ca.pem, every client and node must have that "
        "first.\n");
  }
  fmt::print("node.pem lasts until {}. Before then, run this command with --renew.\n",
             os::date_of(os::Credentials::load(options.dir).expiry()));
}

}  // namespace

void add_keys_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("keys", "Make or renew a cluster's certificates and tokens");
  command->add_option("--dir", options->dir, "The folder to write them to")->required();
  command->add_option("--host", options->hosts, "Names and addresses by which clients reach nodes")
      ->delimiter(',');
  command->add_flag("--renew", options->renew,
                    "Replace the folder's node.pem, keeping its hosts, its key and the tokens");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

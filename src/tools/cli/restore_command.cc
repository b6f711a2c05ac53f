#include <fmt/chrono.h>

#include "tools/backup/http_link.h"
#include "tools/backup/restore.h"
#include "tools/cli/client_options.h"

namespace tidecp::cli {
namespace {

struct Options {
  ClientOptions client;
  std::string folder;
};

void run(const Options& options) {
  const backup::Folder folder(options.folder, backup::Folder::Use::kRead);
  client::Cluster cluster = options.client.cluster();
  backup::HttpLink link(cluster);
  const auto [manifest, version, suspended_tokens] = restore(link, folder);
  fmt::print("Restored the {} batches that were acknowledged by {:%Y-%m-%dT%H:%M:%SZ}.\n",
             manifest.batches, fmt::gmtime(manifest.wall_seconds));
  if (version != 0) fmt::print("Version {} covers them. Send any later ones again.\n", version);
  if (suspended_tokens == 0) return;
  fmt::print(
      "{} named tokens are suspended, since they may have been revoked after the backup: see "
      "`tidecp tokens`.\n",
      suspended_tokens);
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("restore", "Load a backup into a running, empty cluster");
  options->client.add_to(*command)->required();
  command->add_option("DIR", options->folder, "The folder that `tidecp backup` wrote")->required();
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

#include <spdlog/spdlog.h>

#include "tools/backup/backup.h"
#include "tools/backup/http_link.h"
#include "tools/cli/client_options.h"

namespace tidecp::cli {
namespace {

struct Options {
  ClientOptions client;
  std::string folder;
  bool takes_over = false;
  bool checks_all = false;
};

void run(const Options& options) {
  client::Cluster cluster = options.client.cluster();
  backup::HttpLink link(cluster);
  backup::Folder folder(options.folder, backup::Folder::Use::kWrite);
  backup::CheckPolicy policy;
  if (options.checks_all) policy.least_bytes = UINT64_MAX;
  const auto [manifest, bytes, copied_bytes, checked_bytes] =
      back_up(link, folder, options.takes_over, policy);
  fmt::print(
      "Backed up {} batches, as of version {}, to {}: {:.1f} MB, of which {:.1f} MB are new.\n",
      manifest.batches, manifest.version, options.folder, bytes / 1e6, copied_bytes / 1e6);
  if (checked_bytes + copied_bytes < bytes) {
    spdlog::info("{:.1f} MB were not read for damage in this run: --check-all reads everything",
                 (bytes - checked_bytes - copied_bytes) / 1e6);
  }
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("backup", "Copy all that a running cluster stores");
  options->client.add_to(*command)->required();
  command
      ->add_option("DIR", options->folder, "A new folder, or an earlier backup to bring up to date")
      ->required();
  command->add_flag(
      "--take-over", options->takes_over,
      "Replace the backup of another cluster, or one with batches that this one lacks");
  command->add_flag("--check-all", options->checks_all,
                    "Read every file for damage now, and not each once in 30 days");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

#include <fmt/chrono.h>

#include "base/protocol.h"
#include "tools/backup/http_link.h"
#include "tools/backup/restore.h"
#include "tools/cli/client_options.h"
#include "tools/client/trial.h"

namespace tidecp::cli {
namespace {

struct Options {
  ClientOptions client;
  std::string folder;
  bool takes_over = false;
  bool is_forced = false;
};

void conclude(const Options& options, const backup::RestoreReport& report, ClusterId id) {
  const auto [manifest, version, suspended_tokens] = report;
  fmt::print("Restored the {} batches that were acknowledged by {:%Y-%m-%dT%H:%M:%SZ}.\n",
             manifest.batches, fmt::gmtime(manifest.wall_seconds));
  if (version != 0) fmt::print("Version {} covers them. Send any later ones again.\n", version);
  if (suspended_tokens > 0) {
    fmt::print(
        "{} named tokens are suspended, since they may have been revoked after the backup: see "
        "`tidecp tokens`.\n",
        suspended_tokens);
  }
  client::Credentials named = options.client.credentials();
  named.cluster = {id};
  if (options.takes_over) {
    std::fflush(stdout);
    client::promote(options.client.urls, named, options.is_forced);
    fmt::print("The cluster is live, and takes its original's clients.\n");
  } else {
    fmt::print("{}", advice_on_trial(lineage_text(named.cluster)));
  }
}

void run(const Options& options) {
  const backup::Folder folder(options.folder, backup::Folder::Use::kRead);
  // A run that was killed may have left a trial.
  client::Cluster cluster(options.client.urls,
                          client::naming_trial(options.client.urls, options.client.credentials()));
  if (cluster.describe().at("protocol").to_number<uint32_t>() < kProtocol.oldest)
    throw Error(Code::kConflict, "this cluster runs an older release than 0.8.0: upgrade it first");
  backup::HttpLink link(cluster);
  restore(link, folder, [&](const backup::RestoreReport& report) {
    conclude(options, report, cluster.current_id());
  });
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("restore", "Load a backup into a running, empty cluster");
  options->client.add_to(*command)->required();
  command->add_option("DIR", options->folder, "The folder that `tidecp backup` wrote")->required();
  CLI::Option* takes_over = command->add_flag(
      "--take-over", options->takes_over, "Promote it, so that it takes its original's clients");
  command->add_flag("--force", options->is_forced, "Even if a node of the original still answers")
      ->needs(takes_over);
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

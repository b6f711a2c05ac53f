#include <fmt/format.h>

#include "tools/cli/client_options.h"
#include "tools/client/trial.h"

namespace tidecp::cli {
namespace {

struct Options {
  ClientOptions client;
  bool is_forced = false;
};

void run(const Options& options) {
  const bool was_trial =
      client::promote(options.client.urls, options.client.credentials(), options.is_forced);
  fmt::print("{}\n", was_trial ? "The cluster is live, and takes its original's clients."
                               : "The cluster is no trial, and needs no promoting.");
}

}  // namespace

void add_promote_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("promote", "Let a restored or copied cluster take its original's place");
  options->client.add_to(*command)->required();
  command->add_flag("--force", options->is_forced, "Even if a node of the original still answers");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

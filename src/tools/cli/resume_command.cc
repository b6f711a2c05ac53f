#include <fmt/ranges.h>

#include <boost/json/value_to.hpp>

#include "tools/cli/client_options.h"

namespace tidecp::cli {
namespace {

void run(const ClientOptions& options) {
  const boost::json::value outcome = options.post_patiently("/v1/cluster/resume", 5s);
  if (!outcome.at("resumed").as_bool()) {
    fmt::print("The cluster has a quorum, and needs no resuming.\n");
    return;
  }
  fmt::print("The cluster goes on from the best log of the nodes that are present.\n");
  const auto tell = [&](std::string_view field, std::string_view meaning) {
    const auto nodes = boost::json::value_to<std::vector<NodeId>>(outcome.at(field));
    if (!nodes.empty()) fmt::print("  {}: {}\n", meaning, fmt::join(nodes, ", "));
  };
  tell("retired", "Absent, and no longer counted until they catch up");
  tell("damaged", "With an empty, copied or restored folder");
  tell("unproven", "Rebooted, so that a restored snapshot would not show");
  fmt::print(
      "At risk is any acknowledged batch that only the absent nodes hold, or that a restore "
      "undid.\n"
      "If more than a minority of the folders are absent, empty or old, too few fragments of the\n"
      "tensor may be left, and then no new version can be published.\n"
      "Compare `covers` with what the senders sent. Version numbers have jumped, so none is "
      "reused.\n");
  if (const auto* trial = outcome.as_object().if_contains("trial"); trial && trial->is_string())
    fmt::print("{}", advice_on_trial(trial->get_string()));
  warn_of_suspended_tokens(outcome);
}

}  // namespace

void add_resume_command(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App* command =
      app.add_subcommand("resume", "Let a cluster that awaits absent or restored nodes go on");
  options->add_to(*command)->required();
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

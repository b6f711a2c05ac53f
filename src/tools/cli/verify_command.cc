#include <future>

#include "base/error.h"
#include "cp/search/verify.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

using cp::kPromisedRatio;

struct VerifyOptions {
  ClientOptions client;
  uint64_t seed = 1;
  bool json = false;
};

// It is empty if the cluster cannot tell, which must not end the verification.
std::string describe_progress(client::Cluster& cluster) {
  try {
    const boost::json::value progress = cluster.get_json("/v1/verify", 1s);
    if (progress.at("steps") == 0) return "";
    return fmt::format("Refitting version {}: {} of {} steps are done",
                       plain(progress.at("version")), plain(progress.at("steps_done")),
                       plain(progress.at("steps")));
  } catch (const Error&) {
    return "";
  }
}

client::Response verify_and_show_progress(const VerifyOptions& options) {
  client::Cluster cluster = options.client.cluster();
  client::Cluster watched = options.client.cluster();
  const std::string target = fmt::format("/v1/verify?seed={}", options.seed);
  auto response = std::async(std::launch::async, [&] {
    return cluster.ask([&](client::Connection& node) { return node.post(target); }, 24h);
  });
  for (std::string shown; response.wait_for(500ms) == std::future_status::timeout;) {
    const std::string progress = describe_progress(watched);
    if (!progress.empty() && std::exchange(shown, progress) != progress) {
      fmt::print(stderr, "{}\n", progress);
    }
  }
  return response.get();
}

void run(const VerifyOptions& options) {
  const client::Response response = verify_and_show_progress(options);
  const boost::json::value result = response.json();
  const auto fit = [&](std::string_view name) { return result.at(name).to_number<double>(); };
  const double live = fit("exact_fit");
  const double promised =
      cp::Verification{live, fit("continued_fit"), fit("random_fit"), fit("seeded_fit")}.ratio();
  if (options.json) {
    fmt::print("{}", response.body);
  } else {
    const auto refit = [&](const char* title, std::string_view name) {
      return TableRow{title, fmt::format("{:.5f}", fit(name)),
                      fit(name) > 0 ? fmt::format("{:.4f}", live / fit(name)) : "-"};
    };
    print_table({{"Version " + plain(result.at("version")), "FIT", "LIVE / REFIT"},
                 {"Live model, as reported", fmt::format("{:.5f}", fit("reported_fit"))},
                 {"Live model, exact", fmt::format("{:.5f}", live)},
                 refit("ALS continued from it", "continued_fit"),
                 refit("Best of five random starts", "random_fit"),
                 refit("Seeded refit", "seeded_fit")},
                1);
    if (promised >= kPromisedRatio) fmt::print("\nThe version is within 2% of the best refit.\n");
  }
  if (promised < kPromisedRatio) {
    throw Error(Code::kConflict,
                "the live fit is {:.4f} of the best refit's, below the promised {}", promised,
                kPromisedRatio);
  }
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App* command = app.add_subcommand(
      "verify", "Refit the latest version's cells from scratch, and compare the fits");
  options->client.add_to(*command)->required();
  command->add_option("--seed", options->seed, "Of the random starts")->capture_default_str();
  command->add_flag("--json", options->json, "Print the fits as JSON");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>
#include <utility>

#include "tools/bench/feeder.h"
#include "tools/bench/local_cluster.h"
#include "tools/bench/version.h"
#include "tools/cli/table.h"

namespace tidecp::cli {

void add_findings_command(CLI::App& app);

namespace {

constexpr uint64_t kRate = 50'000;

struct Options {
  bench::LocalOptions local;
  int seconds = 20;
  bool keep_running = false;
};

// Prints the latest version each second, until the feed is over and all of it is published.
void show_versions(client::Cluster& cluster, const bench::Feed& feed,
                   const std::shared_future<bench::Fed>& fed) {
  constexpr std::string_view kRow = "{:>8} {:>8} {:>10} {:>11} {:>6} {:>10}\n";
  fmt::print(kRow, "version", "batches", "nonzeros", "components", "fit", "staleness");
  for (Version shown = 0;; std::this_thread::sleep_for(1s)) {
    if (fed.wait_for(0s) == std::future_status::ready && !fed.get().error.empty()) {
      throw Error(Code::kUnavailable, "a batch was not acknowledged: {}", fed.get().error);
    }
    boost::json::value document;
    try {
      document = cluster.get_json("/v1/versions/latest", 30s);
    } catch (const Error& error) {
      if (error.code() == Code::kNotFound) continue;
      throw;
    }
    const auto latest = bench::VersionDocument::parse(document, feed.producer);
    if (std::exchange(shown, latest.version) == latest.version) continue;
    uint64_t batches = 0;
    for (const auto& [first, last] : latest.covered) batches += last - first + 1;
    fmt::print(kRow, latest.version, batches, with_commas(latest.nonzeros), latest.weights.size(),
               fmt::format("{:.3f}", latest.fit),
               fmt::format("{:.2f} s", document.at("staleness").at("seconds").to_number<double>()));
    std::fflush(stdout);
    if (batches == feed.end_batch) return;
  }
}

// `tidecp findings` would give up on a slow survey, and show too few.
void await_survey(client::Cluster& cluster, uint64_t batches) {
  const auto surveyed = [&] {
    const auto list = cluster.get_json("/v1/versions/latest/findings?limit=1", 30s);
    return list.at("surveyed_batches").to_number<uint64_t>();
  };
  while (surveyed() < batches) std::this_thread::sleep_for(100ms);
}

void show_findings(const std::string& url) {
  const std::string line = fmt::format("findings --url {} --limit 8", url);
  fmt::print("\n$ tidecp {}\n", line);
  CLI::App app;
  add_findings_command(app);
  app.parse(line);
}

void run(const Options& options) {
  fmt::print("Starting {} nodes...\n", options.local.nodes);
  std::fflush(stdout);
  const bench::LocalCluster local(options.local);
  const std::string& url = local.urls().front();
  client::Cluster cluster(local.urls(), {});

  const generator::Stream stream({.entries = kRate * options.seconds,
                                  .batch_entries = 5000,
                                  .scenario = generator::Scenario::kClassic});
  // On few busy cores, one refresh can hold the batches up for minutes.
  const bench::Feed feed{.producer = "demo",
                         .end_batch = stream.batches(),
                         .rate = kRate,
                         .sender = {.patience = 1min, .outwaits_queue = true}};
  fmt::print(
      "Sending a day of generated traffic, {} flows, over {} s. Scans and beacons start along the "
      "way.\n"
      "Watch it in the console at {}/\n\n",
      with_commas(stream.spec().entries), options.seconds, url);
  std::packaged_task<bench::Fed(std::stop_token)> sending([&](const std::stop_token& stop) {
    return bench::feed(cluster, stream, feed, [](const bench::Delivery&) {}, stop);
  });
  const std::shared_future<bench::Fed> fed = sending.get_future();
  const std::jthread sender(std::move(sending));
  show_versions(cluster, feed, fed);
  await_survey(cluster, feed.end_batch);
  show_findings(url);

  if (!options.keep_running) {
    fmt::print("\nStopping. With --keep-running, the cluster and its console at {}/ stay up.\n",
               url);
    return;
  }
  fmt::print("\nThe console is at {}/. Press Ctrl-C to stop and clean up.\n", url);
  std::fflush(stdout);
  while (true) pause();
}

}  // namespace

void add_demo_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "demo", "Run a small cluster on generated traffic, and show what it finds");
  command.add_option("--seconds", options->seconds, "How long the traffic lasts")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command.add_option("--port", options->local.port, "The first of 6 ports (default: any free)");
  command.add_flag("--keep-running", options->keep_running, "Stay up afterwards, until Ctrl-C");
  command.callback([options] { run(*options); });
}

}  // namespace tidecp::cli

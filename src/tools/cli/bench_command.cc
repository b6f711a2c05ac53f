#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "base/parallel.h"
#include "serve/json.h"
#include "tools/bench/benchmark.h"
#include "tools/bench/figures.h"
#include "tools/bench/local_cluster.h"
#include "tools/cli/client_options.h"
#include "tools/cli/stream_options.h"

namespace tidecp::cli {
namespace {

struct Options {
  bench::Plan plan{.spec = {.entries = 0}};
  bench::LocalOptions local;
  ClientOptions client;
  std::string cpus;
  std::string kill;
  std::string json_path;
};

void kill_nodes(const bench::LocalCluster& local, client::Cluster& cluster,
                const std::string& which) {
  const std::string leader(cluster.get_json("/v1/cluster").at("leader").as_string());
  std::vector<std::string> urls = local.urls();
  std::ranges::partition(
      urls, [&](const std::string& url) { return (url == leader) == (which != "one"); });
  urls.resize(which == "minority" ? largest_minority(urls.size()) : 1);
  for (const std::string& url : urls) local.kill(url);
  spdlog::info("killed {}; the leader was {}", fmt::join(urls, ", "), leader);
}

void run(Options options) {
  if (!options.kill.empty() && options.local.nodes < 3)
    throw Error(Code::kInvalid, "--kill needs 3 nodes or more");
  if (!options.kill.empty() && options.plan.fault_seconds >= options.plan.seconds) {
    throw Error(Code::kInvalid, "--kill-at must be within --seconds");
  }
  std::optional<bench::LocalCluster> local;
  if (options.client.urls.empty()) {
    if (!options.cpus.empty()) options.local.cpus = bench::parse_cpus(options.cpus);
    options.client.urls = local.emplace(options.local).urls();
  }
  set_thread_count(std::clamp<int>(std::thread::hardware_concurrency(), 1, 8));
  client::Cluster cluster = options.client.cluster();
  if (!options.kill.empty())
    options.plan.fault = [&] { kill_nodes(*local, cluster, options.kill); };

  const boost::json::object report = bench::run_benchmark(cluster, options.plan);
  const bool passed = report.at("faults").as_array().empty();
  if (!passed && local) spdlog::error("the cluster's log ends:\n{}", local->log_tail());
  const std::string json = serve::to_text(report);
  fmt::print("{}", options.json_path == "-" ? json : bench::as_text(report));
  std::fflush(stdout);
  if (!options.json_path.empty() && options.json_path != "-" &&
      !(std::ofstream(options.json_path) << json).flush()) {
    throw Error(Code::kIo, "cannot write to {}", options.json_path);
  }
  if (!passed) throw CLI::RuntimeError(1);
}

void add_cluster_options(CLI::App& command, Options& options) {
  CLI::Option* url = options.client.add_to(command);
  bench::LocalOptions& local = options.local;
  for (CLI::Option* option :
       {command.add_option("--nodes", local.nodes, "Nodes to start")
            ->check(CLI::Range(1, 1000))
            ->capture_default_str(),
        command.add_option("--rank", local.rank, "Their rank")->capture_default_str(),
        command.add_option("--threads", local.threads, "Threads of each node"),
        command.add_option("--server-cpus", options.cpus,
                           "Pin the nodes to these, as in 0-7, and the load to the rest"),
        command.add_option("--port", local.port,
                           "The first of 2 x nodes ports (default: any free)"),
        command.add_option("--dir", local.dir,
                           "Their folder, which is kept (default: a temporary one)"),
        command
            .add_option("--kill", options.kill,
                        "Kill a follower, the leader, or a largest minority with the leader")
            ->check(CLI::IsMember({"one", "leader", "minority"})),
        command.add_option("--kill-at", options.plan.fault_seconds, "Seconds into the load")
            ->capture_default_str(),
        command.add_option("up-flags", local.up_flags, "After --: more flags for tidecp up")}) {
    option->excludes(url);
  }
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "bench", "Measure freshness and speed under generated load, and check the answers");
  bench::Plan& plan = options->plan;
  add_cluster_options(command, *options);
  add_amount(command, "--preload", plan.preload,
             "Entries to load first, as fast as they are accepted");
  add_amount(command, "--rate", plan.rate,
             "Entries a second of the timed load; 0 is as fast as accepted");
  command.add_option("--seconds", plan.seconds, "How long the timed load lasts")
      ->check(CLI::Range(0.1, 1e6))
      ->capture_default_str();
  command.add_option("--readers", plan.readers, "Readers, who each make a request a second")
      ->check(CLI::Range(0, 4000))
      ->capture_default_str();
  command.add_flag("--exporter", plan.exporter,
                   "One more reader, who keeps exporting the source factor");
  command.add_flag("--refit", plan.refit, "Also check the last version's fit against a refit");
  add_amount(command, "--entries", plan.spec.entries,
             "The size of the whole stream (default: what the run needs)");
  add_amount(command, "--from", plan.from, "Entries of the stream that the cluster already holds");
  add_stream_options(command, plan.spec);
  command.add_option("--concurrency", plan.concurrency, "The most batches in flight")
      ->check(CLI::Range(1, 4096));
  command.add_option("--patience", plan.patience_seconds, "Seconds before a batch is given up")
      ->check(CLI::Range(1.0, 1e6))
      ->capture_default_str();
  command
      .add_option("--json", options->json_path,
                  "Write the figures to this file too, or with - print them in place of the text")
      ->expected(0, 1)
      ->default_str("-");
  command.callback([options] { run(*options); });
}

}  // namespace tidecp::cli

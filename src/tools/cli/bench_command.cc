#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "base/parallel.h"
#include "serve/json.h"
#include "tools/bench/benchmark.h"
#include "tools/bench/figures.h"
#include "tools/bench/rolling_restart.h"
#include "tools/cli/client_options.h"
#include "tools/cli/stream_options.h"

namespace tidecp::cli {
namespace {

// What --window and --quick change, of the flags that are not given.
struct Preset {
  uint64_t window;
  uint64_t rate;
  std::optional<uint64_t> timed_hours;  // Otherwise a whole turn of the window.
  uint64_t retain_hours = 8;
  size_t readers = 400;
};
constexpr Preset kSteady = {.window = 0, .rate = 1'500'000};
constexpr Preset kQuick = {.window = 50'000'000, .rate = 1'000'000, .timed_hours = 2};
constexpr double kRealPaceSeconds = 3600;

struct Options {
  bench::Plan plan{.spec = {.entries = 0}};
  bench::LocalOptions local;
  ClientOptions client;
  uint64_t window = 0;
  uint64_t timed_hours = 0;
  bool quick = false;
  bool only_plan = false;
  std::vector<std::string> digests;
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

bench::Plan plan_for(const CLI::App& command, const Options& options) {
  bench::Plan plan = options.plan;
  for (const std::string& text : options.digests) {
    uint64_t digest = 0;
    if (!absl::SimpleHexAtoi(text, &digest)) {
      throw Error(Code::kInvalid, "'{}' is not a digest in hexadecimal", text);
    }
    plan.from_digest = plan.from_digest.value_or(0) + digest;
  }
  const auto given = [&](const std::string& flag) { return command.count(flag) > 0; };
  if (!given("--window") && !options.quick) return bench::completed(plan);
  const Preset& preset = options.quick ? kQuick : kSteady;
  if (!given("--rate")) plan.rate = preset.rate;
  if (!given("--readers")) plan.readers = preset.readers;
  if (!given("--retain-hours")) plan.retain_hours = preset.retain_hours;
  const uint64_t hours =
      given("--timed-hours") ? options.timed_hours : preset.timed_hours.value_or(plan.retain_hours);
  if (plan.at_real_pace && !given("--seconds")) plan.seconds = kRealPaceSeconds;
  plan = bench::steady_state(plan, given("--window") ? options.window : preset.window,
                             given("--seconds") || plan.at_real_pace ? 0 : hours);
  if (plan.rate != 0) plan.seconds = static_cast<double>(plan.timed_entries) / plan.rate;
  return plan;
}

void print_preload_flags(const bench::Plan& plan) {
  const generator::Spec& spec = plan.spec;
  fmt::print("--scenario {} --seed {} --entries {} --hours {} --to {}\n",
             generator::scenario_name(spec.scenario), spec.seed, spec.entries, spec.hours,
             plan.from + plan.preload);
}

void add_node_flags(const bench::Plan& plan, std::vector<std::string>& flags) {
  if (plan.retain_hours != 0) {
    flags.insert(flags.end(), {"--retain-hours", std::to_string(plan.retain_hours)});
  }
  if (const uint64_t seconds = bin_seconds(plan.spec); seconds != 3600) {
    flags.insert(flags.end(), {"--bin-seconds", std::to_string(seconds)});
  }
}

void run(const CLI::App& command, Options options) {
  options.plan = plan_for(command, options);
  if (options.only_plan) return print_preload_flags(options.plan);
  if (!options.kill.empty() && options.local.nodes < 3)
    throw Error(Code::kInvalid, "--kill needs 3 nodes or more");
  if (!options.kill.empty() && options.plan.fault_seconds >= options.plan.seconds) {
    throw Error(Code::kInvalid, "--kill-at must be within --seconds");
  }
  std::optional<bench::LocalCluster> local;
  if (options.client.urls.empty()) {
    if (!options.cpus.empty()) options.local.cpus = bench::parse_cpus(options.cpus);
    add_node_flags(options.plan, options.local.up_flags);
    options.client.urls = local.emplace(options.local).urls();
  }
  set_thread_count(std::clamp<int>(std::thread::hardware_concurrency(), 1, 8));
  client::Cluster cluster = options.client.cluster();
  boost::json::value restart;
  if (!options.kill.empty()) {
    options.plan.fault = [&](const std::stop_token& load_ended) {
      if (options.kill != "each") return kill_nodes(*local, cluster, options.kill);
      restart = bench::restart_in_turn(*local, cluster, load_ended);
    };
  }

  boost::json::object report = bench::run_benchmark(cluster, options.plan);
  if (!restart.is_null()) report["restart"] = restart;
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
        command
            .add_option("--server", local.program, "The tidecp that they run (default: this one)")
            ->check(CLI::ExistingFile),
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
                        "Kill a follower, the leader, or a largest minority with the leader; or "
                        "restart each node in turn, with SIGTERM")
            ->check(CLI::IsMember({"one", "leader", "minority", "each"})),
        command.add_option("--kill-at", options.plan.fault_seconds, "Seconds into the load")
            ->capture_default_str(),
        command.add_option("up-flags", local.up_flags, "After --: more flags for tidecp up")}) {
    option->excludes(url);
  }
}

void add_steady_state_options(CLI::App& command, Options& options) {
  for (CLI::Option* option :
       {add_amount(command, "--window", options.window,
                   "Measure the steady state with this many nonzeros: a whole turn of the "
                   "window, at 1.5M entries/s with 400 readers")
            ->check(CLI::Range(1e4, 1e11)),
        command.add_flag("--quick", options.quick,
                         "The steady state with 50M nonzeros: two hours at 1M entries/s")}) {
    option->excludes("--preload")->excludes("--entries")->excludes("--hours");
  }
  command
      .add_option("--timed-hours", options.timed_hours,
                  "Time this many hours of the stream, and not a whole turn of the window")
      ->check(CLI::Range(1, 10'000))
      ->needs("--window")
      ->excludes("--seconds");
  command
      .add_flag("--real-pace", options.plan.at_real_pace,
                "Send an hour of the stream in an hour, or --seconds of it around the hour's end")
      ->needs("--window")
      ->excludes("--rate")
      ->excludes("--timed-hours");
  command.add_option("--retain-hours", options.plan.retain_hours,
                     "The hours that the cluster keeps (default: 8 in the steady state, else all)");
  command.add_flag("--plan", options.only_plan,
                   "Only print the flags with which tidecp generate sends the preload");
  command
      .add_option("--digests", options.digests,
                  "The cell_digest of each generator that sent the entries before --from")
      ->delimiter(',')
      ->allow_extra_args(false);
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
  add_steady_state_options(command, *options);
  command.callback([&command, options] { run(command, *options); });
}

}  // namespace tidecp::cli

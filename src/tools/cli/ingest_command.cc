#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <future>

#include "tools/cli/client_options.h"
#include "tools/ingest/watcher.h"

namespace tidecp::cli {
namespace {

struct Flags {
  ClientOptions client;
  ingest::Plan plan;
  std::vector<std::string> columns;
  std::string time_format;
  std::string time_zone = "UTC";
  double patience_seconds = 600;
  int modes = 0;
  bool follows_pipe = false;
  bool strict = false;
  bool dry_run = false;
  bool progress = isatty(STDERR_FILENO) != 0;
};

// How long a follower that is told to stop waits for an acknowledgement, and for all of them.
constexpr Duration kGrace = 5s;
constexpr Duration kLongestStop = 60s;

std::atomic<bool> stop = false;
std::atomic<bool> was_acknowledged = false;

// A second signal ends the process at once, which loses nothing.
void stop_at_signals() {
  struct sigaction action {};
  action.sa_handler = [](int) { stop = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

// A follower waits for the cluster, however long it is away.
client::Settings discover(client::Cluster& cluster, const Flags& flags, ingest::Report& report) {
  const Time deadline = std::chrono::steady_clock::now() + from_seconds(flags.patience_seconds);
  for (bool is_first = true;; is_first = false) {
    try {
      const Duration left = deadline - std::chrono::steady_clock::now();
      return cluster.discover(true, flags.plan.follow ? 10s : std::min<Duration>(left, 10s));
    } catch (const Error& error) {
      const bool is_late = !flags.plan.follow && std::chrono::steady_clock::now() >= deadline;
      if (error.code() != Code::kUnavailable || is_late) throw;
      if (is_first) report.say(fmt::format("waiting: {}", error.what()));
    }
  }
}

ingest::Totals send(Flags& flags, ingest::Watcher& watcher, ingest::Report& report) {
  parsers::Options& options = flags.plan.options;
  std::optional<client::Cluster> cluster;
  if (!flags.client.urls.empty()) {
    const client::Settings settings =
        discover(cluster.emplace(flags.client.urls, flags.client.credentials()), flags, report);
    options.schema = settings.schema;
    options.values = settings.values;
  } else if (flags.modes != 0) {
    options.schema = flows::Schema::tensor(flags.modes);
    options.values = tensor::Values::kCount;
  }
  const auto destination =
      flags.dry_run
          ? ingest::to_standard_output(options.schema)
          : ingest::to_cluster(*cluster, options.schema, from_seconds(flags.patience_seconds),
                               ingest::kLookUpRound, [] { was_acknowledged = true; });
  if (flags.follows_pipe) destination->wait_for_ever();
  return ingest::ingest(flags.plan, watcher, *destination, report, stop);
}

// Ends the process if a follower is still waiting some time after a signal. The receipts tell the
// next run what became of the batches in flight.
ingest::Totals follow(Flags& flags, ingest::Watcher& watcher, ingest::Report& report) {
  stop_at_signals();
  auto totals = std::async(std::launch::async, [&] { return send(flags, watcher, report); });
  while (!stop && totals.wait_for(100ms) != std::future_status::ready) {
  }
  const auto now = std::chrono::steady_clock::now;
  const Time latest = now() + kLongestStop;
  for (Time end = now() + kGrace; now() < std::min(end, latest);) {
    if (totals.wait_for(100ms) == std::future_status::ready) return totals.get();
    if (was_acknowledged.exchange(false)) end = now() + kGrace;
  }
  for (const std::string& path : watcher.behind()) {
    report.say(fmt::format("{}: error: not all of it is acknowledged", path));
  }
  report.say(fmt::format("stopped while waiting for the cluster: {}", report.finish().summary()));
  std::_Exit(1);
}

bool is_pipe(const std::string& path) {
  std::error_code ignored;
  return path == "-" || std::filesystem::is_fifo(path, ignored) ||
         std::filesystem::is_character_file(path, ignored);
}

void run(Flags& flags) {
  ingest::Plan& plan = flags.plan;
  parsers::Options& options = plan.options;
  options.mapping = parsers::parse_mapping(flags.columns);
  absl::TimeZone zone;
  if (!absl::LoadTimeZone(flags.time_zone, &zone)) {
    throw Error(Code::kInvalid, "{} is not a time zone, such as Europe/Prague", flags.time_zone);
  }
  options.times = flows::TimeReader(flags.time_format, zone);
  if (plan.paths.empty()) {
    if (isatty(STDIN_FILENO))
      throw Error(Code::kInvalid, "name a file or a folder, or pipe a log in");
    plan.paths = {"-"};
  }
  // A pipe is read until it closes, which would hold up the following of files.
  if (plan.follow && std::ranges::any_of(plan.paths, is_pipe)) {
    if (plan.paths.size() > 1) {
      throw Error(Code::kInvalid,
                  "--follow takes either files or one pipe, such as standard input");
    }
    plan.follow = plan.paths[0] != "-";  // A named pipe may get another writer.
    flags.follows_pipe = true;
  }

  if (flags.client.urls.empty() && !flags.dry_run) {
    throw Error(Code::kInvalid, "--url is required, except with --dry-run");
  }
  constexpr size_t kDescriptorsOfJob = 10;  // Its file, and connections with their event loops.
  plan.upload.jobs = std::clamp<size_t>(ingest::half_of_file_limit() / kDescriptorsOfJob, 1,
                                        std::max<size_t>(plan.upload.jobs, 1));
  if (flags.dry_run) {
    plan.upload.jobs = 1;
    std::signal(SIGPIPE, SIG_DFL);  // As other programs do whose output goes to `head`.
  }

  ingest::Report report(stderr, flags.progress && !flags.dry_run);
  ingest::Watcher watcher(plan, report);
  const ingest::Totals totals =
      plan.follow ? follow(flags, watcher, report) : send(flags, watcher, report);
  ingest::Report(flags.dry_run ? stderr : stdout, false)
      .say(fmt::format("{}{}", flags.dry_run ? "dry run: " : "", totals.summary()));
  if (totals.files == 0 && !plan.follow) throw Error(Code::kInvalid, "no flow log was found");
  if (totals.tally.others > 0 && totals.tally.others == totals.tally.rows() && !plan.follow) {
    throw Error(Code::kInvalid, "no row is a connection; --all-records sends the others");
  }
  const bool strict = flags.strict || !options.schema.is_flows();
  const uint64_t unsent = totals.tally.broken + (plan.follow ? 0 : totals.tally.left);
  if (totals.failed_files > 0 || (strict && unsent > 0)) throw CLI::RuntimeError(1);
}

}  // namespace

void add_ingest_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("ingest", "Send flow logs or .tns files, each row once");
  const auto flags = std::make_shared<Flags>();
  ingest::Plan& plan = flags->plan;
  CLI::Option* const url = flags->client.add_to(command);
  command.add_option("paths", plan.paths, "Files and folders; - or none is standard input");
  command.add_flag("-f,--follow", plan.follow, "Go on with new rows and new files until stopped");
  command
      .add_option("--column", flags->columns,
                  "ROLE=NAME, for src, dst, port, ts, count, proto, sport or flags")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--fields", plan.options.fields, "The columns of a table that has no header")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--time-format", flags->time_format, "Such as '%d/%m/%Y %H:%M:%S'");
  command.add_option("--time-zone", flags->time_zone, "Of times that name none")
      ->capture_default_str();
  command.add_flag("--portless", plan.options.portless, "Send ICMP and the like too, as port 0");
  command.add_flag("--all-records", plan.options.all_records,
                   "Send Zeek's other logs and Suricata's other events too");
  command.add_flag_function(
      "--one-way,!--two-way", [flags](int64_t votes) { flags->plan.options.one_way = votes > 0; },
      "Whether replies have rows of their own, to be left out; by default the columns tell");
  command
      .add_option("--sensor", plan.upload.sensor,
                  "Begins producer names, and tells equal logs apart")
      ->capture_default_str();
  command.add_option("--jobs", plan.upload.jobs, "Logs in flight at once")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  command.add_option("--patience", flags->patience_seconds, "Seconds for which a batch is retried")
      ->check(CLI::Range(1.0, 1e7))
      ->capture_default_str();
  command.add_flag("--strict", flags->strict, "Exit with 1 if any row is broken");
  command.add_flag("--progress,!--no-progress", flags->progress, "By default on a terminal only");
  CLI::Option* const dry_run =
      command.add_flag("--dry-run", flags->dry_run, "Print the entries as CSV, and send nothing");
  command.add_option("--modes", flags->modes, "For a dry run of .tns files with no cluster")
      ->needs(dry_run)
      ->excludes(url);
  command.callback([flags] { run(*flags); });
}

}  // namespace tidecp::cli

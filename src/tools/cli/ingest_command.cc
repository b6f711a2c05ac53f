#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <sstream>

#include "flows/sites.h"
#include "tools/cli/bound_sensor.h"
#include "tools/cli/client_options.h"
#include "tools/ingest/ingest.h"
#include "tools/ingest/send/dry_run.h"
#include "tools/kafka/consumer.h"

namespace tidecp::cli {
namespace {

struct Flags {
  ClientOptions client;
  ingest::Plan plan;
  kafka::Source kafka;
  std::string kafka_file;
  std::vector<std::string> kafka_settings;
  std::vector<std::string> columns;
  std::string site_map_file;
  std::string time_format;
  std::string time_zone = "UTC";
  double patience_seconds = 600;
  int modes = 0;
  bool waits_for_ever = false;
  bool strict = false;
  bool dry_run = false;
  bool progress = isatty(STDERR_FILENO) != 0;
};

// How long a follower that is told to stop waits for an acknowledgement, and for all of them.
constexpr Duration kGrace = 5s;
constexpr Duration kLongestStop = 60s;
constexpr Duration kForEver = 1'000'000'000s;

std::atomic<bool> stop = false;
std::atomic<bool> was_acknowledged = false;

// A second signal ends the process at once, which loses nothing.
void stop_at_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { stop = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

Duration patience_of(const Flags& flags) {
  return flags.waits_for_ever ? kForEver : from_seconds(flags.patience_seconds);
}

client::Settings discover(client::Cluster& cluster, const Flags& flags, ingest::Report& report) {
  const Time deadline = std::chrono::steady_clock::now() + patience_of(flags);
  for (bool is_first = true;; is_first = false) {
    try {
      const Duration round = std::min<Duration>(deadline - std::chrono::steady_clock::now(), 10s);
      return cluster.discover(true, round);
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable || std::chrono::steady_clock::now() >= deadline) throw;
      if (is_first) report.say(fmt::format("waiting: {}", error.what()));
    }
  }
}

// A thousand threads may wait for the cluster, and each would keep a megabyte that it has freed.
void release_thread_cache() { mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0); }

// Fills in `cluster`, which the destination borrows, and the options that the cluster decides.
std::unique_ptr<ingest::Destination> connect(Flags& flags, std::optional<client::Cluster>& cluster,
                                             Duration patience, ingest::Report& report) {
  parsers::Options& options = flags.plan.options;
  if (!flags.client.urls.empty()) {
    const client::Settings settings =
        discover(cluster.emplace(flags.client.urls, flags.client.credentials()), flags, report);
    options.schema = settings.schema;
    options.values = settings.values;
    if (flags.plan.sensor == ingest::Plan().sensor && options.schema.is_flows()) {
      choose_sensors(*cluster, flags.kafka.topic, patience_of(flags), flags.plan);
      flags.kafka.sensor = flags.plan.sensor;
    }
  } else if (flags.modes != 0) {
    options.schema = flows::Schema::tensor(flags.modes);
    options.values = tensor::Values::kCount;
  }
  if ((!flags.plan.site.empty() || options.site_map) && !options.schema.is_flows()) {
    throw Error(Code::kInvalid, "--site is for flows, and this cluster holds a generic tensor");
  }
  if (flags.dry_run) return std::make_unique<ingest::DryRun>(ingest::printer(options));
  return ingest::to_cluster(*cluster, {.schema = options.schema,
                                       .site = flags.plan.site,
                                       .site_map = options.site_map,
                                       .keep = !flags.kafka.topic.empty(),
                                       .patience = patience,
                                       .acknowledged = [] { was_acknowledged = true; },
                                       .before_request = release_thread_cache});
}

ingest::Totals send(Flags& flags, ingest::Watcher& watcher, ingest::Report& report) {
  std::optional<client::Cluster> cluster;
  const auto destination = connect(flags, cluster, patience_of(flags), report);
  return ingest::ingest(flags.plan, watcher, *destination, report, stop);
}

ingest::Totals send_topic(Flags& flags, ingest::Report& report) {
  const kafka::Policy policy;
  std::optional<client::Cluster> cluster;
  const auto destination = connect(flags, cluster, policy.request_patience, report);
  if (!flags.plan.options.schema.is_flows()) {
    throw Error(Code::kInvalid, "--kafka is for flows, and this cluster holds a generic tensor");
  }
  if (!flags.dry_run) flags.kafka.cluster = [&] { return lineage_text({cluster->current_id()}); };
  kafka::consume(flags.kafka, {flags.plan.options, *destination, report, policy}, stop);
  return report.finish();
}

// Ends the process if a follower is still waiting some time after a signal. The cursors tell the
// next run what became of the batches in flight. `watcher` is null for a topic.
ingest::Totals follow(Flags& flags, ingest::Watcher* watcher, ingest::Report& report) {
  auto totals = std::async(std::launch::async, [&] {
    return watcher != nullptr ? send(flags, *watcher, report) : send_topic(flags, report);
  });
  while (!stop && totals.wait_for(100ms) != std::future_status::ready) {
  }
  const auto now = std::chrono::steady_clock::now;
  const Time latest = now() + kLongestStop;
  for (Time end = now() + kGrace; now() < std::min(end, latest);) {
    if (totals.wait_for(100ms) == std::future_status::ready) return totals.get();
    if (was_acknowledged.exchange(false)) end = now() + kGrace;
  }
  for (const std::string& path :
       watcher != nullptr ? watcher->behind() : std::vector<std::string>()) {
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

std::shared_ptr<const parsers::SiteMap> read_site_map(const std::string& path) try {
  std::ifstream file(path);
  if (!file) throw Error(Code::kInvalid, "{}", std::generic_category().message(errno));
  return std::make_shared<parsers::SiteMap>(
      parsers::SiteMap::parse((std::stringstream() << file.rdbuf()).str()));
} catch (const Error& error) {
  throw Error(Code::kInvalid, "--site-map {}: {}", path, error.what());
}

// Cursors store a hash of `plan.flags`, so its form is a stored format.
void complete_options(Flags& flags) {
  parsers::Options& options = flags.plan.options;
  options.mapping = parsers::parse_mapping(flags.columns);
  absl::TimeZone zone;
  if (!absl::LoadTimeZone(flags.time_zone, &zone)) {
    throw Error(Code::kInvalid, "{} is not a time zone, such as Europe/Prague", flags.time_zone);
  }
  options.times = flows::TimeReader(flags.time_format, zone);
  const std::string& year = options.year;
  if (!year.empty() && year != parsers::kRecentYear &&
      !(year.size() == 4 && std::ranges::all_of(year, absl::ascii_isdigit))) {
    throw Error(Code::kInvalid, "--year takes four digits or 'recent', and not {}", year);
  }
  std::array<std::string_view, 28> columns;  // However many roles there are.
  static_assert(parsers::kRoleNames.size() <= columns.size());
  std::copy_n(options.mapping.begin(), parsers::kRoleNames.size(), columns.begin());
  flags.plan.flags = fmt::format("{}|{}|{}|{}|{}|{:d}{:d}{:d}{:d}", fmt::join(columns, ","),
                                 fmt::join(options.fields, ","), flags.time_format, flags.time_zone,
                                 year, options.portless, options.all_records,
                                 options.one_way == true, options.one_way == false);
  if (!flags.site_map_file.empty()) {
    options.site_map = read_site_map(flags.site_map_file);
    flags.plan.flags += "|sites by " + options.mapping[parsers::kExporter];
  } else if (!options.mapping[parsers::kExporter].empty()) {
    throw Error(Code::kInvalid, "--column exporter=NAME goes only with --site-map");
  }
}

void print_summary(const Flags& flags, const ingest::Totals& totals) {
  ingest::Report(flags.dry_run ? stderr : stdout, false)
      .say(fmt::format("{}{}", flags.dry_run ? "dry run: " : "", totals.summary()));
}

void run_on_topic(Flags& flags) {
  flags.kafka.settings = kafka::read_settings(flags.kafka_file, flags.kafka_settings);
  flags.kafka.sensor = flags.plan.sensor;
  flags.kafka.patience = from_seconds(flags.patience_seconds);
  flags.waits_for_ever = true;
  ingest::Report report(stderr, flags.progress && !flags.dry_run);
  stop_at_signals();
  const ingest::Totals totals = follow(flags, nullptr, report);
  print_summary(flags, totals);
  if (flags.strict && totals.tally.broken > 0) throw CLI::RuntimeError(1);
}

void run_on_logs(Flags& flags) {
  ingest::Plan& plan = flags.plan;
  const parsers::Options& options = plan.options;
  if (plan.paths.empty()) {
    if (isatty(STDIN_FILENO))
      throw Error(Code::kInvalid, "name a file or a folder, or pipe a log in");
    plan.paths = {"-"};
  }
  flags.waits_for_ever = plan.follow;
  if (plan.by_name && std::ranges::any_of(plan.paths, is_pipe)) {
    throw Error(Code::kInvalid, "--by-name needs files, since a pipe's logs have no names");
  }
  // A pipe is read until it closes, which would hold up the following of files.
  if (plan.follow && std::ranges::any_of(plan.paths, is_pipe)) {
    if (plan.paths.size() > 1) {
      throw Error(Code::kInvalid,
                  "--follow takes either files or one pipe, such as standard input");
    }
    plan.follow = plan.paths[0] != "-";  // A named pipe may get another writer.
  }

  constexpr size_t kDescriptorsOfJob = 10;  // Its file, and connections with their event loops.
  plan.jobs = std::clamp<size_t>(ingest::half_of_file_limit() / kDescriptorsOfJob, 1,
                                 std::max<size_t>(plan.jobs, 1));
  if (flags.dry_run) plan.jobs = 1;

  std::signal(SIGXFSZ, SIG_IGN);  // A spool does without its file if that may not grow.

  ingest::Report report(stderr, flags.progress && !flags.dry_run);
  if (plan.follow) stop_at_signals();
  ingest::Watcher watcher(plan, report);
  const ingest::Totals totals =
      plan.follow ? follow(flags, &watcher, report) : send(flags, watcher, report);
  print_summary(flags, totals);
  if (totals.files == 0 && !plan.follow) throw Error(Code::kInvalid, "no flow log was found");
  if (totals.tally.others > 0 && totals.tally.others == totals.tally.rows() && !plan.follow) {
    throw Error(Code::kInvalid, "no row is a connection; --all-records sends the others");
  }
  const bool strict = flags.strict || !options.schema.is_flows();
  const uint64_t unsent = totals.tally.broken + (plan.follow ? 0 : totals.tally.left);
  if (totals.failed_files > 0 || (strict && unsent > 0)) throw CLI::RuntimeError(1);
}

void run(Flags& flags) {
  complete_options(flags);
  if (flags.client.urls.empty() && !flags.dry_run) {
    throw Error(Code::kInvalid, "--url is required, except with --dry-run");
  }
  // A dry run ends as other programs do whose output goes to `head`.
  if (flags.dry_run) std::signal(SIGPIPE, SIG_DFL);
  flags.kafka.topic.empty() ? run_on_logs(flags) : run_on_topic(flags);
}

void add_kafka_flags(CLI::App& command, Flags& flags) {
  CLI::Option* const brokers = command
                                   .add_option("--kafka", flags.kafka.brokers,
                                               "Follow a topic of these brokers: HOST:PORT,...")
                                   ->excludes("paths", "--by-name");
  CLI::Option* const topic = command.add_option("--topic", flags.kafka.topic,
                                                "A topic of JSON rows, or of goflow2's protobuf");
  brokers->needs(topic->needs(brokers)->each(kafka::check_topic_name));
  command
      .add_option("--kafka-config", flags.kafka_file,
                  "A file of librdkafka's settings, such as those for TLS and SASL")
      ->needs(brokers);
  command.add_option("-X,--kafka-option", flags.kafka_settings, "One such setting: NAME=VALUE")
      ->allow_extra_args(false)
      ->needs(brokers);
  command
      .add_flag("--skip-gaps", flags.kafka.skips_gaps,
                "Go on although unread messages were deleted, or the topic was made anew")
      ->needs(brokers);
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
                  "ROLE=NAME, for src, dst, port, ts, count, proto, sport, flags or exporter")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--fields", plan.options.fields, "The columns of a table that has no header")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--time-format", flags->time_format, "Such as '%d/%m/%Y %H:%M:%S'");
  command.add_option("--time-zone", flags->time_zone, "Of times that name none")
      ->capture_default_str();
  command.add_option("--year", plan.options.year,
                     "Of syslog's dates that name none: a number, or 'recent' for the last year in "
                     "which the date has come");
  command.add_flag("--portless", plan.options.portless, "Send ICMP and the like too, as port 0");
  command.add_flag("--all-records", plan.options.all_records,
                   "Send every record: other logs and events, and a connection's further records");
  command.add_flag_function(
      "--one-way,!--two-way", [flags](int64_t votes) { flags->plan.options.one_way = votes > 0; },
      "Whether replies have rows of their own, to be left out; by default the columns tell");
  command.add_option("--sensor", plan.sensor, "Begins producer names, and tells equal logs apart")
      ->capture_default_str();
  command.add_flag("--by-name", plan.by_name, "Take files with different paths for different logs");
  command.add_option("--site", plan.site, "The site of these logs' private addresses")
      ->each(flows::check_site_name);
  command
      .add_option("--site-map", flags->site_map_file,
                  "A CSV of exporter,site, which gives each row its site")
      ->check(CLI::ExistingFile)
      ->excludes("--site");
  command.add_option("--jobs", plan.jobs, "Logs in flight at once")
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
  add_kafka_flags(command, *flags);
  command.callback([flags] { run(*flags); });
}

}  // namespace tidecp::cli

#include "tools/bench/benchmark.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "tools/bench/audit.h"
#include "tools/bench/clock.h"
#include "tools/bench/figures.h"
#include "tools/bench/readers.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kMetricsDelay = 1500ms;  // Nodes report their counters about once a second.
constexpr Duration kProgressPeriod = 5s;
constexpr Duration kGaugePeriod = 500ms;
constexpr double kIdleCores = 0.02;  // Of background work on a node.
constexpr int kIdlePatiences = 5;
constexpr double kOpeningShare = 0.03;  // A bin with less of its entries need not expire another.

class Benchmark {
 public:
  Benchmark(client::Cluster& cluster, Plan plan)
      : cluster_(cluster),
        plan_(completed(std::move(plan))),
        stream_(plan_.spec),
        patience_(from_seconds(plan_.patience_seconds)),
        settings_(cluster.discover()),
        expected_{.stream = stream_,
                  .producer = producer_for(stream_.spec()),
                  .first_batch = stream_.batch_at(plan_.from),
                  .end_batch = stream_.batch_at(plan_.from),
                  .values = settings_.values} {
    if (const uint64_t seconds = bin_seconds(plan_.spec);
        settings_.schema != flows::Schema::flows(seconds)) {
      throw Error(Code::kInvalid, "this stream needs a cluster of flows in bins of {} s", seconds);
    }
  }

  json::object run() && {
    const Watcher watcher(cluster_, record_, expected_.producer);
    await_start();
    const std::jthread progress([this](const std::stop_token& stop) { log_progress(stop); });
    const generator::Spec& spec = stream_.spec();
    report_ = {{"nodes", cluster_.urls().size()},
               {"rank", settings_.rank},
               {"rate", plan_.rate},
               {"readers", plan_.readers},
               {"retain_hours", plan_.retain_hours}};
    report_["stream"] = json::object{{"scenario", generator::scenario_name(spec.scenario)},
                                     {"seed", spec.seed},
                                     {"entries", spec.entries},
                                     {"batch_entries", spec.batch_entries},
                                     {"hours", spec.hours},
                                     {"from", plan_.from}};
    if (plan_.preload > 0) {
      spdlog::info("preloading {} entries", plan_.preload);
      report_["preload"] =
          send({.end_batch = expected_.end_batch + stream_.batches_holding(plan_.preload)});
    }
    if (complete_) run_timed_load();
    if (complete_) {
      const json::object& load = report_.at("load").as_object();
      spdlog::info("checking the last version, after a freshness of {} and at worst {}",
                   json::serialize(load.at("freshness")),
                   json::serialize(load.at("worst_freshness_by_10_seconds")));
      report_["audit"] = audit(cluster_, expected_, plan_.refit, record_);
    }
    report_["faults"] = json::value_from(record_.faults());
    return std::move(report_);
  }

 private:
  bool await(absl::FunctionRef<bool()> condition, Duration patience) const {
    for (const Time deadline = now() + patience; !condition(); std::this_thread::sleep_for(20ms)) {
      if (now() > deadline) return false;
    }
    return true;
  }

  // Batches that the cluster already has would be acknowledged at once, and flatter it.
  void await_start() {
    const auto cells_for = [&](const VersionDocument& version) {
      return stream_.cells_before(expected_.first_batch, window_of(stream_, version));
    };
    if (!await([&] { return record_.versions_seen() > 0; }, patience_)) {
      throw Error(Code::kUnavailable, "no node gives its latest version{}",
                  record_.faults().empty() ? "" : ": " + record_.faults()[0]);
    }
    await([&] { return record_.newest().nonzeros >= cells_for(record_.newest()); }, patience_);
    const VersionDocument start = record_.newest();
    const uint64_t cells = cells_for(start);
    if (start.nonzeros != cells) {
      throw Error(Code::kInvalid,
                  "the cluster holds {} nonzeros, and the stream's first {} entries make {}; use a "
                  "new cluster, or set --from",
                  start.nonzeros, plan_.from, cells);
    }
    expected_.cell_digest = start.cell_digest;
    expected_.start_batch = expected_.first_batch;
    expected_.start_window = window_of(stream_, start).first;
    if (plan_.from_digest &&
        *plan_.from_digest != start.cell_digest + stream_.digest(0, expected_.start_batch,
                                                                 {.end = expected_.start_window})) {
      record_.note_fault("the digest of the cells at the start is not the sum of --digests");
    }
    if (!start.covered.empty()) expected_.first_batch = start.covered.front().first;
  }

  void log_progress(const std::stop_token& stop) {
    while (sleep_until(now() + kProgressPeriod, stop) && !auditing_) {
      const VersionDocument latest = record_.newest();
      spdlog::info("version {}: {} nonzeros, fit {:.4f}", latest.version, latest.nonzeros,
                   latest.fit);
    }
  }

  // Sends the next batches, and waits until they are published.
  json::object send(Feed next) {
    next.producer = expected_.producer;
    next.first_batch = expected_.end_batch;
    next.sender = {kAttemptTimeout, patience_};
    next.concurrency = plan_.concurrency;
    std::vector<Delivery> deliveries;
    const Fed fed =
        feed(cluster_, stream_, next, [&](const Delivery& it) { deliveries.push_back(it); });
    if (!fed.error.empty()) record_.note_fault("a batch was not acknowledged: " + fed.error);

    Freshness freshness;
    await(
        [&] {
          freshness = record_.freshness(deliveries, cluster_.urls().size() == 1);
          return freshness.seconds.size() == deliveries.size();
        },
        fed.error.empty() ? patience_ : 0s);
    record_.check_acknowledgements(deliveries);
    expected_.end_batch = next.time_limit ? fed.end_batch : next.end_batch;
    expected_.cell_digest += fed.digest;
    expected_.latest_window = oldest_kept(plan_, stream_.entries_before(expected_.end_batch));
    const uint64_t uncovered = expected_.end_batch - next.first_batch - freshness.seconds.size();
    if (uncovered > 0)
      record_.note_fault(fmt::format("{} batches were due and never seen covered", uncovered));
    complete_ = uncovered == 0;

    std::vector<double> acknowledgements;
    acknowledgements.reserve(deliveries.size());
    for (const Delivery& it : deliveries)
      acknowledgements.push_back(to_seconds(it.acknowledged - it.due));
    const double seconds = std::max(fed.seconds, to_seconds(freshness.last_covered - fed.start));
    return {{"entries", fed.entries},
            {"seconds", seconds},
            {"entries_per_second", fed.entries / seconds},
            {"refusals", fed.refusals},
            {"failed_attempts", fed.failures},
            {"uncovered_batches", uncovered},
            {"worst_freshness_by_10_seconds", json::value_from(freshness.course(fed.start, 10s))},
            {"acknowledgements", percentiles(std::move(acknowledgements))},
            {"freshness", percentiles(std::move(freshness.seconds))}};
  }

  json::value read_metrics() {
    std::this_thread::sleep_for(kMetricsDelay);
    return cluster_.get_json("/v1/cluster", 30s);
  }

  // The readers ask for sources that have cells now, and will still have some at `end_batch`.
  ReadLoad read_load(uint64_t end_batch) const {
    const uint64_t oldest = oldest_kept(plan_, stream_.entries_before(end_batch));
    const uint64_t first = stream_.batches_holding(first_entry_of(plan_.spec, oldest));
    ReadLoad load{.readers = plan_.readers,
                  .exporter = plan_.exporter,
                  .hosts_are_known = expected_.end_batch > first};
    for (uint64_t part = 0; part < 8; ++part) {
      const uint64_t number = load.hosts_are_known
                                  ? first + (expected_.end_batch - first) * part / 8
                                  : expected_.end_batch;
      const tensor::Entries batch =
          stream_.sample(number, number + 1, 1, {.first = load.hosts_are_known ? oldest : 0});
      load.hosts.insert(load.hosts.end(), batch.keys[flows::kSrc].begin(),
                        batch.keys[flows::kSrc].end());
    }
    return load;
  }

  void watch_gauges(const std::stop_token& stop, Peaks& peaks) {
    while (sleep_until(now() + kGaugePeriod, stop)) {
      try {
        peaks.note(cluster_.get_json("/v1/cluster", 2s));
      } catch (const Error& error) {
        spdlog::debug("no figures from the cluster: {}", error.what());
      }
    }
  }

  // Expiry is part of the work, so the figures wait for it. Returns how long that took.
  double await_expiry() {
    const Time start = now();
    const uint64_t sent = stream_.entries_before(expected_.end_batch);
    const uint64_t opening = kOpeningShare * first_entry_of(plan_.spec, 1);
    const uint64_t due = oldest_kept(plan_, sent - std::min(sent, opening));
    if (!await([&] { return window_of(stream_, record_.newest()).first >= due; },
               complete_ ? patience_ : 0s)) {
      record_.note_fault(
          fmt::format("cells older than {} hours did not expire", plan_.retain_hours));
    }
    return to_seconds(now() - start);
  }

  bool has_surveyed_all() {
    const json::value list = cluster_.get_json("/v1/versions/latest/findings?limit=1", 30s);
    return list.at("surveyed_batches") == list.at("batches");
  }

  // Waits until the findings are complete and the background work has ended, and returns the nodes'
  // figures. Otherwise a node could seem cheap by putting its work off.
  json::value await_idle() {
    json::value status = read_metrics();
    const auto is_idle = [&] {
      const bool is_complete = has_surveyed_all();
      const json::value before = std::exchange(status, read_metrics());
      return is_complete && most_growth("background_cpu_seconds", before, status) <
                                kIdleCores * to_seconds(kMetricsDelay);
    };
    if (!await(is_idle, kIdlePatiences * patience_))
      record_.note_fault("the surveys and other background work did not end after the load");
    return status;
  }

  Feed timed_feed() const {
    if (plan_.timed_entries == 0) {
      spdlog::info("sending as fast as accepted for up to {} s", plan_.seconds);
      return {.end_batch = stream_.batches(), .time_limit = from_seconds(plan_.seconds)};
    }
    spdlog::info(
        "sending {} entries {}", plan_.timed_entries,
        plan_.rate == 0 ? "as fast as accepted" : fmt::format("at {} a second", plan_.rate));
    return {.end_batch = expected_.end_batch + plan_.timed_entries / plan_.spec.batch_entries,
            .rate = plan_.rate};
  }

  void run_timed_load() {
    if (plan_.retain_hours != 0) await_expiry();
    const json::value before = plan_.starts_idle ? await_idle() : read_metrics();
    const VersionDocument first = record_.newest();
    const Feed timed = timed_feed();
    Peaks peaks;
    std::jthread gauges([&](const std::stop_token& stop) { watch_gauges(stop, peaks); });
    Readers readers(cluster_, record_, expected_.producer, read_load(timed.end_batch));
    std::jthread fault([this](const std::stop_token& stop) {
      if (plan_.fault && sleep_until(now() + from_seconds(plan_.fault_seconds), stop))
        inject_fault(stop);
    });
    const json::object load = send(timed);
    const Reads reads = readers.stop();
    fault = {};
    const uint64_t versions = record_.newest().version - first.version;
    if (plan_.retain_hours != 0) {
      const double wait = await_expiry();
      const uint64_t bins =
          window_of(stream_, record_.newest()).first - window_of(stream_, first).first;
      report_["expiry"] = json::object{{"bins", bins}, {"seconds_after_load", wait}};
    }
    auditing_ = true;

    report_["load"] = load;
    report_["reads"] = json::object{{"seconds", percentiles(reads.seconds)},
                                    {"failed_attempts", reads.failures},
                                    {"error_replies", reads.error_replies},
                                    {"exports", reads.exports},
                                    {"exported_bytes", reads.exported_bytes}};
    try {
      const json::value after = read_metrics();
      const bool settles = plan_.ends_idle && complete_;
      if (settles) spdlog::info("waiting for the work that is still owed");
      const double owed = settles ? total_growth("cpu_seconds", after, await_idle()) : 0;
      gauges = {};
      report_["server"] = server_figures(before, after, load.at("entries").as_uint64(),
                                         load.at("seconds").as_double(), versions, peaks, owed);
    } catch (const Error& error) {
      record_.note_fault(fmt::format("no node gave its figures: {}", error.what()));
    }
  }

  void inject_fault(const std::stop_token& stop) {
    try {
      plan_.fault(stop);
    } catch (const std::exception& error) {
      record_.note_fault(fmt::format("the planned failure was not caused: {}", error.what()));
    }
  }

  client::Cluster& cluster_;
  const Plan plan_;
  const generator::Stream stream_;
  const Duration patience_;
  const client::Settings settings_;
  Expected expected_;
  Record record_;
  json::object report_;
  bool complete_ = true;  // Every batch so far was seen covered.
  std::atomic<bool> auditing_ = false;
};

}  // namespace

json::object run_benchmark(client::Cluster& cluster, Plan plan) {
  return Benchmark(cluster, std::move(plan)).run();
}

}  // namespace tidecp::bench

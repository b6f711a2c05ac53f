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

constexpr uint64_t kAssumedTopRate = 2'000'000;  // Sizes the stream of a run with no rate.
constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kMetricsDelay = 1500ms;  // Nodes report their counters about once a second.
constexpr Duration kProgressPeriod = 5s;

uint64_t round_up(uint64_t entries, const generator::Spec& spec) {
  return (entries + spec.batch_entries - 1) / std::max<uint64_t>(spec.batch_entries, 1) *
         spec.batch_entries;
}

uint64_t timed_entries(const Plan& plan) {
  return round_up((plan.rate != 0 ? plan.rate : kAssumedTopRate) * plan.seconds, plan.spec);
}

generator::Spec spec_for(const Plan& plan) {
  generator::Spec spec = plan.spec;
  const uint64_t start = plan.from + round_up(plan.preload, spec);
  if (spec.entries == 0 && plan.from != 0)
    throw Error(Code::kInvalid, "--from needs the --entries of the stream that it continues");
  if (spec.entries == 0) spec.entries = start + timed_entries(plan);
  if (spec.entries <= start ||
      (plan.rate != 0 && round_up(spec.entries, spec) < start + timed_entries(plan))) {
    throw Error(Code::kInvalid, "a stream of {} entries ends before this run does", spec.entries);
  }
  return spec;
}

class Benchmark {
 public:
  Benchmark(client::Cluster& cluster, Plan plan)
      : cluster_(cluster),
        plan_(std::move(plan)),
        stream_(spec_for(plan_)),
        patience_(from_seconds(plan_.patience_seconds)),
        settings_(cluster.discover()),
        expected_{.stream = stream_,
                  .producer = producer_for(stream_.spec()),
                  .first_batch = stream_.batch_at(plan_.from),
                  .end_batch = stream_.batch_at(plan_.from),
                  .values = settings_.values} {
    if (settings_.schema != flows::Schema())
      throw Error(Code::kInvalid, "the benchmark needs a cluster of flows in hourly bins");
  }

  json::object run() && {
    const Watcher watcher(cluster_, record_, expected_.producer);
    await_start();
    const std::jthread progress([this](const std::stop_token& stop) { log_progress(stop); });
    const generator::Spec& spec = stream_.spec();
    report_ = {{"nodes", cluster_.urls().size()},
               {"rank", settings_.rank},
               {"rate", plan_.rate},
               {"readers", plan_.readers}};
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
      spdlog::info("checking the last version");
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
    const uint64_t cells = stream_.cells_before(expected_.first_batch);
    if (!await([&] { return record_.versions_seen() > 0; }, patience_)) {
      throw Error(Code::kUnavailable, "no node gives its latest version{}",
                  record_.faults().empty() ? "" : ": " + record_.faults()[0]);
    }
    await([&] { return record_.newest().nonzeros >= cells; }, patience_);
    const VersionDocument start = record_.newest();
    if (start.nonzeros != cells) {
      throw Error(Code::kInvalid,
                  "the cluster holds {} nonzeros, and the stream's first {} entries make {}; use a "
                  "new cluster, or set --from",
                  start.nonzeros, plan_.from, cells);
    }
    expected_.cell_digest = start.cell_digest;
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
    const uint64_t uncovered = expected_.end_batch - next.first_batch - freshness.seconds.size();
    if (uncovered > 0)
      record_.note_fault(fmt::format("{} batches were due and never seen covered", uncovered));
    complete_ = uncovered == 0;

    const double seconds = std::max(fed.seconds, to_seconds(freshness.last_covered - fed.start));
    return {{"entries", fed.entries},
            {"seconds", seconds},
            {"entries_per_second", fed.entries / seconds},
            {"refusals", fed.refusals},
            {"failed_attempts", fed.failures},
            {"uncovered_batches", uncovered},
            {"freshness", percentiles(std::move(freshness.seconds))}};
  }

  json::value read_metrics() {
    std::this_thread::sleep_for(kMetricsDelay);
    return cluster_.get_json("/v1/cluster", 30s);
  }

  ReadLoad read_load() const {
    ReadLoad load{.readers = plan_.readers,
                  .exporter = plan_.exporter,
                  .hosts_are_known = expected_.end_batch > 0};
    for (uint64_t part = 0; part < 8; ++part) {
      const tensor::Entries batch = stream_.batch(expected_.end_batch * part / 8);
      load.hosts.insert(load.hosts.end(), batch.keys[flows::kSrc].begin(),
                        batch.keys[flows::kSrc].end());
    }
    return load;
  }

  void run_timed_load() {
    const json::value before = read_metrics();
    const Version first_version = record_.newest().version;
    Feed timed{.end_batch = stream_.batches(), .rate = plan_.rate};
    if (plan_.rate != 0) {
      timed.end_batch = expected_.end_batch + timed_entries(plan_) / stream_.spec().batch_entries;
      spdlog::info("sending {} entries/s for {} s", plan_.rate, plan_.seconds);
    } else {
      timed.time_limit = from_seconds(plan_.seconds);
      spdlog::info("sending as fast as accepted for up to {} s", plan_.seconds);
    }
    Readers readers(cluster_, record_, expected_.producer, read_load());
    const std::jthread fault([this](const std::stop_token& stop) {
      if (plan_.fault && sleep_until(now() + from_seconds(plan_.fault_seconds), stop))
        inject_fault();
    });
    const json::object load = send(timed);
    const Reads reads = readers.stop();
    const uint64_t versions = record_.newest().version - first_version;
    auditing_ = true;

    report_["load"] = load;
    report_["reads"] = json::object{{"seconds", percentiles(reads.seconds)},
                                    {"failed_attempts", reads.failures},
                                    {"exports", reads.exports},
                                    {"exported_bytes", reads.exported_bytes}};
    try {
      report_["server"] = server_figures(before, read_metrics(), load.at("entries").as_uint64(),
                                         load.at("seconds").as_double(), versions);
    } catch (const Error& error) {
      record_.note_fault(fmt::format("no node gave its figures: {}", error.what()));
    }
  }

  void inject_fault() {
    try {
      plan_.fault();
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

#include "serve/metrics.h"

#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <variant>

#include "base/error.h"
#include "env/os/tls.h"

namespace tidecp::serve {
namespace {

using prometheus::MetricType;

struct Figure {
  std::string_view name;
  std::variant<uint64_t NodeMetrics::*, double NodeMetrics::*, NewerFigure NodeMetrics::*> member;
  MetricType type;
  std::string_view help;
};

auto value_of(auto figure) { return figure; }
uint64_t value_of(NewerFigure figure) { return figure.value; }

constexpr MetricType kGauge = MetricType::Gauge;
constexpr MetricType kCounter = MetricType::Counter;
using M = NodeMetrics;

constexpr Figure kFigures[] = {
    {"nonzeros", &M::nonzeros, kGauge, "Cells that this node computes on"},
    {"sealed_nonzeros", &M::sealed_nonzeros, kGauge, "Cells that it reads from sealed files"},
    {"tiles", &M::tiles, kGauge, "Tiles that this node owns"},
    {"entries_applied", &M::entries_applied, kCounter, "Entries that arrived at its tiles"},
    {"rounds", &M::rounds, kCounter, "Rounds that it took part in"},
    {"refreshes", &M::refreshes, kCounter, "Refreshes that it took part in"},
    {"checkpoints", &M::checkpoints, kCounter, "Times that it saved its tiles"},
    {"batches_refused", &M::batches_refused, kCounter, "Batches that it answered with 429"},
    {"moved_bytes", &M::moved_bytes, kCounter, "Tiles sent away by rebalancing"},
    {"cell_bytes", &M::cell_bytes, kGauge, "Memory that holds cells"},
    {"row_bytes", &M::row_bytes, kGauge, "Memory that holds factor rows"},
    {"memory_bytes", &M::memory_bytes, kGauge, "Memory of the process"},
    {"peak_memory_bytes", &M::peak_memory_bytes, kGauge, "The most memory since its start"},
    {"needed_memory_bytes", &M::needed_memory_bytes, kGauge,
     "The memory limit at which the cluster would be full"},
    {"disk_bytes", &M::disk_bytes, kGauge, "Size of its folder"},
    {"control_bytes_sent", &M::control_bytes_sent, kCounter, "Sent to peers for agreement"},
    {"round_bytes_sent", &M::round_bytes_sent, kCounter, "Sent to peers for rounds"},
    {"bulk_bytes_sent", &M::bulk_bytes_sent, kCounter, "Sent to peers for all else"},
    {"round_bytes_received", &M::round_bytes_received, kCounter, "Received for rounds"},
    {"cpu_seconds", &M::cpu_seconds, kCounter, "Processor time"},
    {"background_cpu_seconds", &M::background_cpu_seconds, kCounter,
     "Processor time of refreshes, checkpoints and exports"},
    {"round_seconds", &M::round_seconds, kCounter, "Time spent in rounds"},
    {"refresh_seconds", &M::refresh_seconds, kCounter, "Time spent in refreshes"},
};

using Families = std::vector<prometheus::MetricFamily>;

void add(Families& families, std::string_view name, MetricType type, std::string_view help,
         double value) {
  prometheus::ClientMetric metric;
  metric.counter.value = metric.gauge.value = value;
  families.push_back({fmt::format("tidecp_{}{}", name, type == kCounter ? "_total" : ""),
                      std::string(help),
                      type,
                      {metric}});
}

void add_by_kind(Families& families, std::string_view name, MetricType type, std::string_view help,
                 const findings::ByKind& values) {
  add(families, name, type, help, 0);
  std::vector<prometheus::ClientMetric>& metrics = families.back().metric;
  metrics.resize(values.counts.size());
  for (size_t kind = 0; kind < metrics.size(); ++kind) {
    metrics[kind].label = {{"kind", std::string(findings::kKindNames[kind])}};
    metrics[kind].counter.value = metrics[kind].gauge.value = values.counts[kind];
  }
}

// Alerts rely on all of these, so they are also there while the node knows of no version.
void add_version(Families& families, const View* view, VersionService& versions) {
  const VersionInfo none;
  const VersionInfo& info = view != nullptr ? view->info() : none;
  const Staleness staleness =
      view != nullptr ? view->staleness() : Staleness{versions.seconds_since_empty(), std::nullopt};
  add(families, "version", kGauge, "The newest version that this node knows", info.version);
  add(families, "version_nonzeros", kGauge, "Cells of the whole tensor", info.nonzeros);
  add(families, "fit", kGauge, "That version's fit", info.fit);
  add(families, "staleness_seconds", kGauge, "Age of the oldest acknowledged batch that it lacks",
      staleness.seconds);
  add(families, "batches_behind", kGauge, "Acknowledged batches that it lacks",
      staleness.batches_behind ? static_cast<double>(*staleness.batches_behind)
                               : Staleness::kUnknown);
  add(families, "gate_closed", kGauge, "1 while publishing awaits a refresh", staleness.refreshing);
  add(families, "recovering", kGauge, "1 while lost tiles are rebuilt", staleness.recovering);
  add(families, "refusing", kGauge, "1 while ingest is refused", !staleness.refusing.empty());

  findings::ByKind listed;
  if (view != nullptr) {
    view->findings().for_each_in(info.version, [&](const auto& it) { ++listed[it.kind]; });
  }
  add_by_kind(families, "findings", kGauge, "Findings that the version lists", listed);
  add_by_kind(
      families, "unlisted_findings", kGauge, "Findings that it has no room for",
      view != nullptr ? view->findings().extent(info.version).unlisted : findings::ByKind());
}

void add_history(Families& families, const HistoryStatus& history, const View* view) {
  const VersionInfo none;
  const VersionInfo& info = view != nullptr ? view->info() : none;
  add(families, "window_start_timestamp_seconds", kGauge,
      "The oldest bin that is modelled, or 0 for all", info.window_start.value_or(Key()).low);
  add(families, "history_start_timestamp_seconds", kGauge,
      "The oldest bin that is stored, or 0 for all", info.history_start.value_or(Key()).low);
  add(families, "history_cells", kGauge, "Cells in the files of the whole history", history.cells);
  add(families, "history_bytes", kGauge, "Size of those files, before coding", history.bytes);
  add(families, "history_late_entries", kGauge,
      "Entries of the batches whose late rows are not in those files yet", history.late_entries);
  add(families, "unreadable_bytes", kGauge, "Stored data that too few of the running nodes hold",
      history.unreadable_bytes);
}

void add_sensors(Families& families, const Sensors::Times& times) {
  add(families, "sensor_last_batch_timestamp_seconds", kGauge,
      "When this node last acknowledged rows of a sensor, in epoch seconds", 0);
  families.back().metric.clear();
  for (const auto& [names, seconds] : times) {
    prometheus::ClientMetric& metric = families.back().metric.emplace_back();
    metric.label = {{"sensor", names.first}, {"site", names.second}};
    metric.gauge.value = static_cast<double>(seconds);
  }
}

void add_certificates(Families& families, const os::Tls::Status& status) {
  add(families, "certificate_expiry_timestamp_seconds", kGauge,
      "When the certificate that this node presents ends, in epoch seconds", status.expiry);
  if (!status.browser_expiry) return;
  add(families, "browser_certificate_expiry_timestamp_seconds", kGauge,
      "When the one that it presents to browsers ends", *status.browser_expiry);
}

json::array pairs_of(const std::map<uint32_t, uint64_t>& histogram) {
  json::array pairs;
  for (const auto& [percent, entries] : histogram) pairs.push_back(json::array{percent, entries});
  return pairs;
}

}  // namespace

void add_metrics(json::object& node, const NodeMetrics& metrics) {
  node["peer_bytes_sent"] =
      metrics.control_bytes_sent + metrics.round_bytes_sent + metrics.bulk_bytes_sent;
  for (const Figure& figure : kFigures) {
    std::visit([&](auto member) { node[figure.name] = value_of(metrics.*member); }, figure.member);
  }
  node["round_balance"] = pairs_of(metrics.round_balance);
  node["round_balance_by_chance"] = pairs_of(metrics.round_balance_by_chance);
}

Metrics::Metrics()
    : requests_(prometheus::BuildCounter()
                    .Name("tidecp_http_requests_total")
                    .Help("Requests answered")
                    .Register(registry_)),
      request_seconds_(prometheus::BuildHistogram()
                           .Name("tidecp_http_request_seconds")
                           .Help("Time from a request's header to the end of its reply")
                           .Register(registry_)) {}

void Metrics::expect_failures_of(const std::string& route) {
  requests_.Add({{"route", route}, {"status", "503"}});
}

void Metrics::count_request(const std::string& route, int status, Duration took) {
  static const prometheus::Histogram::BucketBoundaries buckets = {0.001, 0.005, 0.02, 0.05, 0.2,
                                                                  0.5,   1,     2,    5,    30};
  requests_.Add({{"route", route}, {"status", std::to_string(status)}}).Increment();
  request_seconds_.Add({{"route", route}}, buckets).Observe(to_seconds(took));
}

std::string Metrics::scrape(const Services& services, const os::Tls* tls,
                            size_t connections) const {
  Families families = registry_.Collect();
  add(families, "http_connections", kGauge, "Open connections of clients", connections);
  add(families, "ready", kGauge, "1 if this node can take batches", services.cluster.is_ready());
  if (tls != nullptr) add_certificates(families, tls->status());
  const NodeMetrics metrics = services.cluster.metrics();
  for (const Figure& figure : kFigures) {
    const auto read = [&](auto member) { return static_cast<double>(value_of(metrics.*member)); };
    add(families, figure.name, figure.type, figure.help, std::visit(read, figure.member));
  }
  std::shared_ptr<const View> view;
  try {
    view = services.versions.view({.allow_stale = true, .try_to_confirm = 500ms});
  } catch (const Error& error) {
    spdlog::debug("the metrics have no version: {}", error.what());
  }
  add_version(families, view.get(), services.versions);
  add_sensors(families, sensors_.times());
  add_history(families, services.cluster.history(), view.get());
  add_by_kind(families, "new_findings", kCounter, "Times that a finding was new, or grew",
              services.findings.news());
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace tidecp::serve

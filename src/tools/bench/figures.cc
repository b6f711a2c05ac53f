#include "tools/bench/figures.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <map>
#include <numeric>

#include "partition/evenness.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

// One figure of each node.
struct Column {
  std::vector<double> values;

  double sum() const { return std::accumulate(values.begin(), values.end(), 0.0); }
  double most() const { return values.empty() ? 0 : std::ranges::max(values); }
};

// Null if there is nothing to divide by, since JSON has no NaN.
json::value ratio(double above, double below) {
  return below > 0 ? json::value(above / below) : nullptr;
}

json::value balance(const Column& column) {
  return ratio(column.most() * column.values.size(), column.sum());
}

double sum_of(const json::value& node, std::initializer_list<std::string_view> names) {
  double sum = 0;
  for (const std::string_view name : names) sum += node.at(name).to_number<double>();
  return sum;
}

// A gauge counts on the nodes that are not down.
Column gauge_of(const json::value& status, std::string_view name) {
  Column column;
  for (const json::value& node : status.at("nodes").as_array()) {
    if (node.at("state") != "down") column.values.push_back(sum_of(node, {name}));
  }
  return column;
}

// What the sum of these counters gained on each node, from zero on one that has restarted.
Column growth_of(std::initializer_list<std::string_view> names, const json::value& before,
                 const json::value& after, bool even_if_down = true) {
  std::map<uint64_t, double> earlier;
  for (const json::value& node : before.at("nodes").as_array())
    earlier[node.at("id").to_number<uint64_t>()] = sum_of(node, names);
  Column column;
  for (const json::value& node : after.at("nodes").as_array()) {
    if (!even_if_down && node.at("state") == "down") continue;
    const double from = earlier[node.at("id").to_number<uint64_t>()];
    const double to = sum_of(node, names);
    column.values.push_back(to >= from ? to - from : to);
  }
  return column;
}

// What all nodes' histograms of this name gained. One that has restarted began again from nothing.
partition::Evenness::Histogram gain_of(std::string_view name, const json::value& before,
                                       const json::value& after) {
  using Histogram = partition::Evenness::Histogram;
  const auto by_node = [&](const json::value& status) {
    std::map<uint64_t, Histogram> histograms;
    for (const json::value& node : status.at("nodes").as_array()) {
      if (!node.as_object().contains(name)) continue;
      for (const json::value& pair : node.at(name).as_array()) {
        histograms[node.at("id").to_number<uint64_t>()][pair.at(0).to_number<uint32_t>()] =
            pair.at(1).to_number<uint64_t>();
      }
    }
    return histograms;
  };
  std::map<uint64_t, Histogram> earlier = by_node(before);
  Histogram gain;
  for (const auto& [id, histogram] : by_node(after)) {
    for (const auto& [percent, entries] : histogram) {
      const uint64_t from = earlier[id][percent];
      if (entries != from) gain[percent] += entries > from ? entries - from : entries;
    }
  }
  return gain;
}

json::value round_balance(const json::value& before, const json::value& after) {
  const auto measured = gain_of("round_balance", before, after);
  if (measured.empty()) return nullptr;
  return {
      {"mean", partition::mean_of(measured)},
      {"p99", partition::quantile_of(measured, 0.99)},
      {"mean_by_chance", partition::mean_of(gain_of("round_balance_by_chance", before, after))}};
}

// Formats the figures of a report, found by their JSON pointers.
class Text {
 public:
  explicit Text(const json::object& report) : report_(report) {}

  bool has(std::string_view path) const { return find(path) != nullptr; }

  std::string operator()(std::string_view path, int decimals = 0, double scale = 1) const {
    const json::value* value = find(path);
    if (value == nullptr) return "-";
    if (value->is_string()) return value->get_string().c_str();
    return fmt::format("{:.{}f}", value->to_number<double>() * scale, decimals);
  }

 private:
  const json::value* find(std::string_view path) const {
    boost::system::error_code ignored;
    const json::value* value = report_.find_pointer(path, ignored);
    return value == nullptr || value->is_null() ? nullptr : value;
  }

  json::value report_;
};

std::string fit_text(const Text& at) {
  std::string text = at("/audit/fit", 4) + " claimed, ";
  if (!at.has("/audit/recomputed_fit")) {
    text += "not recomputed";
  } else if (const std::string one_in = at("/audit/recomputed_from_one_cell_in"); one_in == "1") {
    text += at("/audit/recomputed_fit", 4) + " recomputed";
  } else {
    text += fmt::format("{} recomputed from 1 cell in {} (standard error {})",
                        at("/audit/recomputed_fit", 4), one_in,
                        at("/audit/recomputed_standard_error", 5));
  }
  if (!at.has("/audit/fit_over_refit")) return text;
  return fmt::format("{}; {} of the best refit's", text, at("/audit/fit_over_refit", 3));
}

std::string restart_text(const Text& at) {
  return fmt::format(
      "{} nodes in {} s; each ended within {} s and was up {} s later; the pin was {}",
      at("/restart/nodes"), at("/restart/seconds", 1), at("/restart/stop_seconds/worst", 1),
      at("/restart/start_seconds/worst", 1), at("/restart/pin"));
}

// The main figures, one on each line, for scripts.
std::string headlines(const Text& at) {
  std::string text =
      fmt::format("\nentries_per_core_second {}\nbusy_cores {}\nfreshness_p99_seconds {}\n",
                  at("/server/entries_per_core_second"), at("/server/cores_busy", 3),
                  at("/load/freshness/p99", 3));
  for (const std::string name :
       {"peak_memory_bytes_per_nonzero", "timed_peak_memory_bytes_per_nonzero",
        "peak_disk_bytes_per_nonzero", "peer_bytes_per_entry"}) {
    text += fmt::format("{} {}\n", name, at("/server/" + name, 1));
  }
  return text;
}

}  // namespace

json::object percentiles(std::vector<double> values) {
  if (values.empty()) return {{"count", 0}};
  std::ranges::sort(values);
  const auto at = [&](size_t percent) { return values[(values.size() * percent + 99) / 100 - 1]; };
  return {{"count", values.size()}, {"p50", at(50)}, {"p99", at(99)}, {"worst", at(100)}};
}

void Peaks::note(const json::value& status) {
  memory_bytes = std::max(memory_bytes, gauge_of(status, "memory_bytes").sum());
  disk_bytes = std::max(disk_bytes, gauge_of(status, "disk_bytes").sum());
}

double total_growth(std::string_view counter, const json::value& before, const json::value& after) {
  return growth_of({counter}, before, after).sum();
}

double most_growth(std::string_view counter, const json::value& before, const json::value& after) {
  return growth_of({counter}, before, after).most();
}

json::object server_figures(const json::value& before, const json::value& after, uint64_t entries,
                            double seconds, uint64_t versions, Peaks peaks,
                            double owed_cpu_seconds) {
  peaks.note(after);
  const auto gauge = [&](std::string_view name) { return gauge_of(after, name); };
  const auto growth = [&](std::initializer_list<std::string_view> names, bool even_if_down = true) {
    return growth_of(names, before, after, even_if_down);
  };

  const double nonzeros = gauge("nonzeros").sum();
  const double cpu_seconds = growth({"cpu_seconds"}).sum();
  return {{"nodes_up", gauge("nonzeros").values.size()},
          {"cores_busy", ratio(cpu_seconds, seconds)},
          {"entries_per_core_second", ratio(entries, cpu_seconds + owed_cpu_seconds)},
          {"owed_cpu_share", ratio(owed_cpu_seconds, cpu_seconds + owed_cpu_seconds)},
          {"background_cpu_share", ratio(growth({"background_cpu_seconds"}).sum(), cpu_seconds)},
          {"versions", versions},
          {"refreshes", growth({"refreshes"}).most()},
          {"round_seconds", ratio(growth({"round_seconds"}).most(), growth({"rounds"}).most())},
          {"stored_balance", balance(gauge("nonzeros"))},
          {"arriving_balance", balance(growth({"entries_applied"}, false))},
          {"background_balance", balance(growth({"background_cpu_seconds"}, false))},
          {"round_balance", round_balance(before, after)},
          {"tiles", gauge("tiles").sum()},
          {"bytes_per_round", ratio(growth({"round_bytes_sent"}).sum(), growth({"rounds"}).most())},
          {"busiest_round_bytes_per_second",
           ratio(growth({"round_bytes_sent", "round_bytes_received"}).most(), seconds)},
          {"peer_bytes_per_entry", ratio(growth({"peer_bytes_sent"}).sum(), entries)},
          {"moved_bytes", growth({"moved_bytes"}).sum()},
          {"cell_bytes_per_nonzero", ratio(gauge("cell_bytes").sum(), nonzeros)},
          {"row_bytes_per_nonzero", ratio(gauge("row_bytes").sum(), nonzeros)},
          {"memory_bytes_per_nonzero", ratio(gauge("memory_bytes").sum(), nonzeros)},
          {"peak_memory_bytes_per_nonzero", ratio(gauge("peak_memory_bytes").sum(), nonzeros)},
          {"timed_peak_memory_bytes_per_nonzero", ratio(peaks.memory_bytes, nonzeros)},
          {"peak_disk_bytes_per_nonzero", ratio(peaks.disk_bytes, nonzeros)},
          {"disk_bytes_per_nonzero", ratio(gauge("disk_bytes").sum(), nonzeros)}};
}

std::string as_text(const json::object& report) {
  const Text at(report);
  std::string text;
  const auto line = [&text]<class... Args>(std::string_view title,
                                           fmt::format_string<Args...> format, Args&&... args) {
    text += fmt::format("{:<11}{}\n", title, fmt::format(format, std::forward<Args>(args)...));
  };
  line("cluster",
       "{} nodes ({} up at the end), rank {}, {} nonzeros; {} stream of {} entries, seed {}",
       at("/nodes"), at("/server/nodes_up"), at("/rank"), at("/audit/nonzeros"),
       at("/stream/scenario"), at("/stream/entries"), at("/stream/seed"));
  if (at.has("/preload")) {
    line("preload", "{} entries published in {} s: {} entries/s", at("/preload/entries"),
         at("/preload/seconds", 1), at("/preload/entries_per_second"));
  }
  line("load", "{} entries published in {} s: {} entries/s; {} refusals, {} failed attempts",
       at("/load/entries"), at("/load/seconds", 1), at("/load/entries_per_second"),
       at("/load/refusals"), at("/load/failed_attempts"));
  line("freshness", "p50 {} s, p99 {} s, worst {} s; {} batches covered, {} not",
       at("/load/freshness/p50", 3), at("/load/freshness/p99", 3), at("/load/freshness/worst", 3),
       at("/load/freshness/count"), at("/load/uncovered_batches"));
  line("acks", "p50 {} s, p99 {} s, worst {} s", at("/load/acknowledgements/p50", 3),
       at("/load/acknowledgements/p99", 3), at("/load/acknowledgements/worst", 3));
  line("cpu",
       "{} entries/s per core, with the {}% of the work that came after the load; {} cores busy, "
       "{}% in the background; {} refreshes",
       at("/server/entries_per_core_second"), at("/server/owed_cpu_share", 0, 100),
       at("/server/cores_busy", 2), at("/server/background_cpu_share", 0, 100),
       at("/server/refreshes"));
  line("rounds", "{} versions; {} ms and {} MB a round; busiest node {} MB/s in and out",
       at("/server/versions"), at("/server/round_seconds", 0, 1e3),
       at("/server/bytes_per_round", 2, 1e-6),
       at("/server/busiest_round_bytes_per_second", 2, 1e-6));
  if (at.has("/expiry")) {
    line("expiry", "{} hours kept; {} bins expired, by {} s after the load", at("/retain_hours"),
         at("/expiry/bins"), at("/expiry/seconds_after_load", 1));
  }
  line("traffic", "{} bytes an entry between nodes; {} MB of tiles moved",
       at("/server/peer_bytes_per_entry"), at("/server/moved_bytes", 1, 1e-6));
  line("balance",
       "max/mean {} stored, {} arriving, {} in the background; in a round {} (p99 {}, by chance "
       "{}); {} tiles",
       at("/server/stored_balance", 3), at("/server/arriving_balance", 3),
       at("/server/background_balance", 2), at("/server/round_balance/mean", 2),
       at("/server/round_balance/p99", 2), at("/server/round_balance/mean_by_chance", 2),
       at("/server/tiles"));
  line("a nonzero", "{} bytes of cells, {} of rows, {} of memory (peak {}), {} of disk",
       at("/server/cell_bytes_per_nonzero", 1), at("/server/row_bytes_per_nonzero", 1),
       at("/server/memory_bytes_per_nonzero", 1), at("/server/peak_memory_bytes_per_nonzero", 1),
       at("/server/disk_bytes_per_nonzero", 1));
  line("readers",
       "p50 {} ms, p99 {} ms, worst {} ms; {} requests, {} failed attempts ({} error replies); {} "
       "exports",
       at("/reads/seconds/p50", 1, 1e3), at("/reads/seconds/p99", 1, 1e3),
       at("/reads/seconds/worst", 1, 1e3), at("/reads/seconds/count"), at("/reads/failed_attempts"),
       at("/reads/error_replies"), at("/reads/exports"));
  if (at.has("/restart")) line("restart", "{}", restart_text(at));
  line("fit", "{}", fit_text(at));
  const json::array& faults = report.at("faults").as_array();
  for (const json::value& fault : faults) line("FAILED", "{}", fault.as_string().c_str());
  if (faults.empty()) {
    line("checks", "passed: coverage, order, cell count and digest; same bytes for {}",
         at("/audit/bytes_compared"));
    text += headlines(at);
  }
  return text;
}

}  // namespace tidecp::bench

#pragma once

// The benchmark's results, as JSON and as text. docs/benchmark.md defines each.

#include <boost/json/object.hpp>
#include <string>
#include <vector>

namespace tidecp::bench {

// The count, and unless it is zero p50, p99 and worst, by nearest rank.
boost::json::object percentiles(std::vector<double> values);

// The most that all live nodes held at once, over some readings of /v1/cluster.
struct Peaks {
  double memory_bytes = 0;
  double disk_bytes = 0;

  void note(const boost::json::value& status);
};

// What a counter of /v1/cluster gained between two readings: on all nodes, and on the busiest.
double total_growth(std::string_view counter, const boost::json::value& before,
                    const boost::json::value& after);
double most_growth(std::string_view counter, const boost::json::value& before,
                   const boost::json::value& after);

// What the nodes did between two readings of /v1/cluster, during which they took `entries` over
// `seconds` and published `versions`. The entries also cost the time that was owed afterwards.
boost::json::object server_figures(const boost::json::value& before,
                                   const boost::json::value& after, uint64_t entries,
                                   double seconds, uint64_t versions, Peaks peaks = {},
                                   double owed_cpu_seconds = 0);

std::string as_text(const boost::json::object& report);

}  // namespace tidecp::bench

#pragma once

#include <algorithm>
#include <array>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::findings {

// Every threshold and limit of the findings. docs/findings.md gives them as rules.
struct Policy {
  // A port scan. A busy host, such as a proxy, reaches a few dozen usual ports of one server, so
  // the lowest bar is only for a source that does little else.
  uint64_t ports_in_window = 64;
  uint64_t ports_in_bin = 32;
  uint64_t ports_of_quiet_source = 20;
  double quiet_source_share = 0.1;  // Of the source's fibres, that go to the victim.
  uint64_t first_reply_port = 32768;
  double most_reply_share = 0.95;
  // A port is in ordinary use if it has this many times the flows of the narrowest scan that could
  // be made of the host's busiest ports.
  double used_port_ratio = 8;

  // A host scan is dense in one network, or else is most of what its source does.
  uint64_t hosts_in_network = 64;
  uint64_t scattered_hosts = 64;
  double scattered_source_share = 0.75;
  double scattered_fresh_share = 0.8;  // Of its hosts, that are called in one bin only.
  double scattered_busy_share = 0.5;   // At most, or it is a new client of some service.
  uint8_t cells_of_busy_host = 16;     // On one worker.
  double most_flows_per_cell = 8;      // Of a probe, which is a fibre that a host scan counts.
  // A repeated scan has the counts of a monitor, so only the port can speak for one: those of SNMP,
  // Munin, NRPE, Checkmk, Prometheus's exporters for Unix and Windows, Zabbix and NSClient++.
  std::array<uint64_t, 8> monitoring_ports{161, 4949, 5666, 6556, 9100, 9182, 10050, 12489};
  size_t polled_bins = 12;  // A fibre there is no probe if it keeps its pace for so long
  double polls_in_bin = 4;  // with so many flows.
  std::array<uint64_t, 4> everyday_ports{53, 80, 123, 443};

  // A steady caller.
  size_t steady_bins = 3;
  double steady_flows = 24;
  double steady_tolerance = 0.25;  // Of the median count, plus one flow.
  double steady_share = 0.75;      // Of the bins in which it has flows.

  // A beacon's destination has next to no other callers, or is called steadily for very long.
  uint64_t strangers = 2;
  double strangers_per_caller = 0.25;
  uint64_t strangers_of_popular = 6;  // With so many, only full surveys look at it again.
  size_t popular_target_bins = 48;
  uint64_t steady_targets_of_sweep = 8;  // Of one source, on one host or in one network.

  // What a finding lists, and what its detail knows beyond that.
  size_t listed_sources = 1024;
  size_t listed_hosts = 256;
  size_t listed_ports = 64;
  size_t listed_hours = 168;
  size_t most_ranges = 1 << 17;  // Of its addresses.
  size_t kept_callers = 1 << 14;
  size_t most_target_bytes = 1 << 20;

  // A finding that is larger than this also gets a summary, which has only so much.
  size_t most_summary_bytes = 320;
  size_t summary_labels = 20;
  size_t summary_ranges = 16;
  size_t summary_target_bytes = 64;

  // What the book holds. The bytes of findings are those beyond their summaries.
  size_t most_current = 125'000;
  size_t most_current_bytes = 64 << 20;
  size_t most_ended = 32'768;
  size_t most_ended_bytes = 16 << 20;
  size_t most_events = 300'000;  // More than it takes to replace a full list.
  size_t most_event_bytes = 128 << 20;
  size_t labels_of_growth = 64;
  size_t most_known_good = 4096;

  size_t most_update_bytes = 1 << 20;  // Of one record. Every node applies it under its lock.
  double least_growth = 1.25;  // Between full surveys, a finding is revised only by this much.

  // The destinations, and the networks with a port, that workers name for a source that they share.
  // A worker names all that it has so many fibres of, and of the others its share of the most.
  uint8_t fibres_of_sure_nominee = 8;
  size_t most_nominees = 1 << 16;
  size_t least_nominees = 256;

  // Quick surveys recount the sources that set off the tripwire, unless they are very large.
  uint8_t trip_count = 20;
  size_t most_tripped = 16384;    // In one survey. The next then follows at once.
  size_t most_waiting = 1 << 20;  // On each worker, for later ones. Any more wait for a full one.
  size_t most_recounted = 4096;   // Of the listed scans, in turn, after each survey of beacons.
  size_t most_rewatched_cells = 10'000'000;  // Of a worker's, as an attempt begins.
  uint64_t most_quickly_counted_cells = 1'000'000;
  Duration quick_interval = 2s;
  size_t most_targets = 16384;  // Suspected of beacons, in one message.

  // A full survey costs a worker about 40 ns for each of its cells, so this keeps it to 2% of a
  // core.
  Duration full_rest_per_cell = 2us;
  Duration least_full_rest = 2s;

  // It may revise every finding, so this keeps its records to about half a megabyte a second.
  Duration full_rest_per_finding = 200us;

  // Among hundreds of workers a survey's cost is its messages, which slow the rounds. A full one
  // took 10 s on 261 and 83 s on 1,000, however few their cells. So the rests grow with the team.
  Duration full_rest_per_worker_squared = 1ms;
  Duration quick_interval_per_worker = 10ms;
  int idle_haste = 10;  // It rests this many times less once no entries come.

  // A survey of beacons costs a tenth of that. It also comes as a bin begins, once there have been
  // so many entries for each stored cell.
  int beacon_haste = 4;
  double beacon_survey_growth = 0.0625;

  bool is_monitoring(Key port) const { return std::ranges::count(monitoring_ports, port.low) > 0; }
  bool is_everyday(Key port) const { return std::ranges::count(everyday_ports, port.low) > 0; }

  // What takes the place of `polled_bins` if so many bins are retained, or with 0 all.
  size_t polled_bins_of(uint64_t retained) const {
    const auto share = static_cast<size_t>(steady_share * static_cast<double>(retained));
    return retained == 0 ? polled_bins : std::clamp(share, steady_bins, polled_bins);
  }
};

inline constexpr Policy kPolicy;
static_assert(kPolicy.trip_count <= kPolicy.ports_of_quiet_source);

}  // namespace tidecp::findings

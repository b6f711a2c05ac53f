#pragma once

#include <algorithm>
#include <array>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::findings {

// Every threshold and limit of the findings. docs/findings.md outlines the rules.
struct Policy {
  // A port scan. A busy host, such as a proxy, reaches a few dozen usual ports of one server, so
  // the lowest bar is only for a source that does little else.
  uint64_t ports_in_window = 64;
  uint64_t ports_in_bin = 32;
  uint64_t ports_of_quiet_source = 20;
  double quiet_source_share = 0.1;  // Of the source's fibres, that go to the victim.
  uint64_t first_reply_port = 32768;
  double most_reply_share = 0.95;
  double weight_of_replies = 0.05;  // For the odds of a scan that may be a server's replies.
  // A port is in ordinary use if it has this many times the flows of the narrowest scan that could
  // be made of the host's busiest ports.
  double used_port_ratio = 8;

  // A host scan is dense in one network, or else is most of what its source does.
  uint64_t hosts_in_network = 64;
  uint64_t scattered_hosts = 64;
  double scattered_source_share = 0.75;
  // So many ports make that share together, where a gateway has many more. Those on which the
  // source probes the same hosts evenly count as one.
  size_t most_scattered_ports = 16;
  uint64_t hosts_of_further_port = 8;  // A port with fewer is not among them.
  double scattered_fresh_share = 0.8;  // See Passes.
  double even_share = 0.9;             // Likewise.
  double scattered_busy_share = 0.5;   // At most, or it is a new client of some service.
  size_t sampled_hosts = 64;           // That share is of so many.
  int callers_of_busy_host = 5;        // They set bits of a byte by their hashes.
  double most_flows_per_cell = 8;      // Of a probe, which is a fibre that a host scan counts.
  // A repeated scan has the counts of a monitor, so only the port can speak for one: those of SNMP,
  // Munin, NRPE, Checkmk, Prometheus's exporters for Unix and Windows, Zabbix and NSClient++.
  std::array<uint64_t, 8> monitoring_ports{161, 4949, 5666, 6556, 9100, 9182, 10050, 12489};
  size_t polled_bins = 12;  // A fibre there is no probe if it keeps its pace for so long
  double polls_in_bin = 4;  // with so many flows.
  uint64_t most_bins_between_polls = 4;  // See is_polled().
  double flows_of_poller = 1.5;
  std::array<uint64_t, 4> everyday_ports{53, 80, 123, 443};
  // A browser also calls strangers on the web's ports, so a scan of those has higher bars.
  uint64_t web_hosts = 1024;
  double web_fresh_share = 0.9;
  double web_busy_share = 0.25;
  double most_flows_per_web_cell = 2;

  // An uneven port with fewer new hosts in each bin, and more flows in a cell, counts only by
  // itself.
  uint64_t hosts_of_burst = 16;
  double flows_of_trickle = 1.25;

  // A source's share in a distributed scan is some ports of one host, or hosts of one network.
  uint64_t ports_of_share = 4;
  double victim_share = 1.0 / 32;  // Of the source's fibres.
  struct Region {
    uint64_t host_bits;
    uint64_t least_hosts;
    double least_share;  // Of the source's fibres on that port.
  };
  std::array<Region, 2> regions{{{16, 8, 0.25}, {24, 16, 0.9}}};
  uint64_t distributed_sources = 8;
  uint64_t distributed_targets = 128;
  double overlap = 4;  // How often they may try a target on average.
  double everyday_overlap = 2;
  double overlap_of_plain_scan = 1.02;  // With no more it is never provisional.
  uint64_t hosts_of_full_block = 240;   // No service has so many, so any overlap is allowed.
  // Or they have made a pass, with this share of the repeats that picks at random would make.
  double repeats_of_pass = 0.25;
  double least_chance_repeats = 64;  // Fewer than these prove nothing.
  // Sources that swap their shares try each target so often in the first three quarters of a pass,
  // at most, and so often in all, at least. Picks at random would take 1.85 tries.
  double overlap_of_pass = 1.4;
  double overlap_of_swaps = 2;
  uint64_t most_kept_probes = 1 << 16;  // A larger scan does not know each source's share.

  // A steady caller.
  size_t steady_bins = 3;
  double steady_flows = 24;
  double steady_tolerance = 0.25;  // Of the median count, plus one flow.
  double steady_share = 0.75;      // Of the bins in which it has flows.
  size_t unbroken_bins = 12;       // With so many that nearly adjoin, any number of flows will do.
  size_t periodic_bins = 5;        // Likewise if the gaps between so many
  double least_period = 1.5;       // are this long on average,
  double periodic_bits = 5;        // and so even.

  // The evidence of a timer, in bits. Ordinary counts vary as a Poisson count does whose mean
  // swings by this share. Bins cut a timer's calls, so less variance than below proves nothing.
  double swing_of_use = 0.25;
  double variance_of_counts = 0.25;
  double variance_of_gaps = 0.1;
  double bits_of_stray_bin = 2;      // These count against it.
  double sure_bits = 24;             // They are enough whoever else calls the destination.
  size_t lasting_bins = 48;          // A caller that keeps its pace for so long has them.
  double flows_of_light_caller = 8;  // With no more in a bin, it must keep it
  double light_steady_share = 0.95;  // in this share of its bins,
  double light_dispersion = 0.45;    // or have a variance of this share of its mean,
  double deviations_of_visit = 4;    // but for bins that lie so far above it.
  double bits_of_floor = 10;         // Or it never falls short, and that is so unlikely by chance.

  // A caller that changes its pace is judged in stretches. They are cut both coarsely and finely.
  std::array<double, 2> tolerances_of_stretch{0.25, 0.0625};
  double bits_of_even_bin = 1.5;    // What a stretch needs, if its level can give so much.
  double bits_of_new_pace = 5;      // These are taken from each stretch but the first,
  double changing_bits = 8;         // and so many must be left in all,
  double bits_of_proven_timer = 3;  // or so many if one stretch is heavy or long.

  // Each doubling of a destination's strangers beyond those that are free calls for more evidence.
  double strangers = 2;
  double strangers_per_caller = 0.25;
  double bits_of_first_stranger = 5;
  double bits_of_doubling = 5;
  uint64_t most_sure_callers = 1024;         // A crowded destination with more is a service.
  uint64_t steady_targets_of_sweep = 8;      // Of one source, on one host or a monitoring port.
  uint64_t steady_targets_of_resolver = 16;  // On the ports of DNS and NTP.
  double flows_beside_probes = 4;  // With over so many times a probe's, a caller is not a scan's.

  // A moving beacon.
  size_t bins_of_address = 4;
  double flows_of_address = 8;  // Either will do.
  uint64_t most_fibres_of_address = 4;
  size_t bins_of_own_timer = 8;
  size_t most_candidate_addresses = 24;  // In one search.
  double least_ceiling = 2;              // Of a cell's flows, in the further searches among more.
  size_t most_addresses = 12;
  size_t moving_bins = 6;
  double moving_bits = 8;

  // A beacon's score follows its evidence up to this, so that the widest scans come first.
  double best_beacon_score = 0.87;
  double most_scored_bits = 2;  // For each bin.

  // What is not new has its odds multiplied by one of these: by the first if the history has it,
  // and by the second if it is a beacon that was there from the start.
  double weight_of_usual = 0.05;
  double weight_of_first = 0.25;
  uint64_t look_back_seconds = 8UL * 86'400;
  uint64_t reference_seconds = 86'400;
  double onset_share = 0.2;      // A beacon is new if it began after this share of the known times.
  size_t most_looked_up = 1024;  // Of the findings, in one survey,
  Duration most_look_up_time = 10s;
  size_t sources_looked_up = 8;
  uint64_t labels_of_precedent = 64;

  // A routine's passes have silences between them, and each has a share of all its targets.
  uint64_t seconds_between_passes = 6UL * 3600;
  uint64_t least_routine_seconds = 20UL * 3600;  // From the start of one pass to that of another.
  double share_of_pass = 0.75;
  uint64_t most_regrowth = 16;  // How much wider it may be than what was left of the last pass.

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
  size_t most_whole_event_bytes = 16 << 20;
  size_t labels_of_growth = 64;
  size_t hideable_labels_of_growth = 1 << 16;  // Kept unshown, for the sake of `hide`.
  size_t most_known_good = 4096;

  double least_model_change = 0.005;   // Of the energy, before findings get their components anew.
  size_t most_update_bytes = 1 << 20;  // Of one record. Every node applies it under its lock.
  double least_growth = 1.25;  // Between full surveys, a finding is revised only by this much.

  size_t most_aims = 1 << 16;   // The victims and the swept blocks that a survey counts.
  size_t least_nominees = 256;  // A worker may name so many, however large the team.
  size_t most_nominee_counters = 1 << 25;
  size_t most_scanned_hosts = 1 << 20;  // A scan of more knows the others only roughly.

  // What the root gathers in one survey, whatever the tensor and the team.
  size_t most_nominees_of_all = 1 << 17;
  size_t most_callers_of_all = 1 << 19;
  size_t most_tracks_of_all = 1 << 17;  // Of moving beacons.
  size_t most_crews_of_all = 1 << 19;   // The targets of distributed scans at a time,
  size_t most_probes_of_all = 1 << 22;  // and their sources and labels.

  // Quick surveys recount the sources that set off the tripwire, unless they are very large.
  uint8_t trip_count = 20;
  size_t most_tripped = 16384;    // In one survey. The next then follows at once.
  size_t most_waiting = 1 << 20;  // On each worker, for later ones. Any more wait for a full one.
  size_t most_recounted = 4096;   // Of the listed scans, in turn, after each survey of beacons.
  size_t most_rewatched_cells = 10'000'000;         // Of a worker's, as an attempt begins.
  uint64_t most_quickly_counted_cells = 1'000'000;  // Of a source. A tile has its share of that,
  uint64_t least_quickly_counted_cells = 16'384;    // or so many.
  Duration quick_interval = 2s;
  size_t most_estimated = 1 << 16;  // Of the destinations that are suspected of beacons, at once,
  size_t most_targets = 16384;      // and of those that the estimates leave open.

  // A survey of beacons judges the destination of a fibre that has reached so many flows in three
  // bins, for so many bins.
  double repeated_flows = 5;
  uint64_t undecided_bins = 3;
  uint32_t repeats_of_service = 16;  // After so many, only full surveys judge it again.

  // A full survey reads only the sources that have changed, while the changes are at most so many
  // and this share of the cells. More would name nearly all sources.
  size_t kept_changes = 8192;
  double kept_change_share = 1.0 / 1024;
  size_t most_amended_fibres = 1024;  // Of a large source. With more changes it is read whole.

  // Otherwise it costs a worker about 50 ns for each of its cells, so this keeps it to a fortieth
  // of a core. Up to the longest shared rest, that is of one core for all workers together.
  Duration full_rest_per_cell = 2us;
  Duration longest_shared_rest = 15min;
  Duration least_full_rest = 2s;
  uint64_t cells_that_yield =
      5'000'000;  // Of a worker. With so many, see SurveySchedule::must_yield().

  // It comes at once after a pause in the entries. That must last as long as recent full surveys
  // have, whose time is forgiven at this rate.
  Duration least_pause = 200ms;
  double forgiven_share = 0.02;

  // It may revise every finding, so this keeps its records to about half a megabyte a second.
  Duration full_rest_per_finding = 200us;

  // Among hundreds of workers a survey's cost is its messages, which slow the rounds. A full one
  // took 10 s on 261 and 83 s on 1,000, however few their cells. So the rests grow with the team.
  Duration full_rest_per_worker_squared = 1ms;
  Duration quick_interval_per_worker = 10ms;
  int idle_haste = 10;  // It rests this many times less once no entries come.

  // A survey of beacons comes this many times as often. It also comes as a bin begins, once there
  // have been so many entries for each stored cell.
  int beacon_haste = 4;
  double beacon_survey_growth = 0.0625;

  bool is_monitoring(Key port) const { return std::ranges::count(monitoring_ports, port.low) > 0; }
  bool is_everyday(Key port) const { return std::ranges::count(everyday_ports, port.low) > 0; }

  static bool is_web(Key port) { return port.low == 80 || port.low == 443; }

  // A scattered scan has one port, or both of the web's, which then count as the first.
  static Key family_of(Key port) { return is_web(port) ? Key{0, 80} : port; }

  // The fewest hosts of such a scan. Resolvers and time servers call any number of strangers.
  uint64_t scattered_hosts_on(Key port) const {
    if (is_web(port)) return web_hosts;
    return is_everyday(port) ? UINT64_MAX : scattered_hosts;
  }

  // The narrowest port scan that a source can make with so many fibres at the victim's site.
  double fewest_ports(uint64_t fibres) const {
    return std::clamp<double>(quiet_source_share * fibres, ports_of_quiet_source, ports_in_bin);
  }

  // What takes the place of `polled_bins` if so many bins are retained, or with 0 all.
  size_t polled_bins_of(uint64_t retained) const {
    const auto share = static_cast<size_t>(steady_share * static_cast<double>(retained));
    return retained == 0 ? polled_bins : std::clamp(share, steady_bins, polled_bins);
  }
};

inline constexpr Policy kPolicy;
static_assert(kPolicy.trip_count <= kPolicy.ports_of_quiet_source);

}  // namespace tidecp::findings

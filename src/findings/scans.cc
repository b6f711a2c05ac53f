#include "findings/scans.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

uint64_t most_of(const std::map<Key, uint64_t>& counts) {
  return counts.empty() ? 0 : std::ranges::max(std::views::values(counts));
}

bool is_port_scan(const Fan& fan, uint64_t fibres_of_source) {
  if (fan.reply_ports >= kPolicy.most_reply_share * fan.width) return false;
  return fan.width >= kPolicy.ports_in_window || most_of(fan.by_bin) >= kPolicy.ports_in_bin ||
         (fan.width >= kPolicy.ports_of_quiet_source &&
          fan.width >= kPolicy.quiet_source_share * fibres_of_source);
}

// A monitor also calls a whole network, but calls each host again and again.
bool is_host_scan(Key port, const Fan& fan, uint64_t fibres_of_source) {
  if (fan.flows > kPolicy.most_flows_per_cell * fan.cells) return false;
  if (most_of(fan.by_network) >= kPolicy.hosts_in_network) return true;
  return fan.width >= kPolicy.scattered_hosts && !kPolicy.is_everyday(port) &&
         fan.width >= kPolicy.scattered_source_share * fibres_of_source &&
         fan.seen_once >= kPolicy.scattered_fresh_share * fan.width &&
         fan.busy <= kPolicy.scattered_busy_share * fan.width;
}

// The fans of one scan, taken together.
struct Scan {
  std::vector<Key> pivots;  // What each fan has fixed, the widest first.
  Fan widest;
  Fan all;
};

template <class IsScan>
Scan gather(const std::map<Key, Fan>& fans, IsScan is_scan) {
  Scan scan;
  for (const auto& [pivot, fan] : fans) {
    if (fan.labels.empty() || fan.by_bin.empty() || !is_scan(pivot, fan)) continue;
    scan.pivots.push_back(pivot);
    scan.all.add(fan);
  }
  std::ranges::stable_sort(scan.pivots, std::greater(), [&](Key it) { return fans.at(it).width; });
  if (!scan.pivots.empty()) scan.widest = fans.at(scan.pivots.front());
  return scan;
}

Finding describe(Kind kind, Key source, const Scan& scan) {
  // 20 targets score 0.39, a thousand 0.8, and 65,535 score 0.88.
  const double decades = std::log10(std::max<double>(scan.all.width, 10) / 10);
  Finding finding{.kind = kind,
                  .score = static_cast<float>(decades / (decades + 0.5)),
                  .src = {source},
                  .sources = 1,
                  .flows = scan.all.flows};
  const auto bins = std::views::keys(scan.all.by_bin);
  set_hours(finding, {bins.begin(), bins.end()});
  return finding;
}

std::vector<Key> first_of(std::vector<Key> keys, size_t most) {
  keys.resize(std::min(keys.size(), most));
  return keys;
}

Finding port_scan(Key source, const Scan& scan, bool has_more) {
  Finding finding = describe(Kind::kPortScan, source, scan);
  finding.dst = first_of(scan.pivots, kPolicy.listed_hosts);
  finding.port = first_of(scan.all.labels, kPolicy.listed_ports);
  finding.destinations = scan.pivots.size();
  finding.ports = scan.widest.width;
  const std::string others = fmt::format(
      " It scanned {}{} hosts in all.", has_more ? "at least " : "", grouped(finding.destinations));
  finding.reason =
      fmt::format("Tried {} ports of one host, up to {} in a bin.{}", grouped(finding.ports),
                  grouped(most_of(scan.widest.by_bin)), finding.destinations > 1 ? others : "");
  return finding;
}

Finding host_scan(Key source, const Scan& scan) {
  Finding finding = describe(Kind::kHostScan, source, scan);
  finding.dst = scan.all.labels;
  finding.port = first_of(scan.pivots, kPolicy.listed_ports);
  finding.destinations = scan.widest.width;
  finding.ports = scan.pivots.size();
  for (const auto& [network, hosts] : scan.all.by_network) finding.networks.push_back(network);
  const std::string others = fmt::format(" It swept {} ports in all.", grouped(finding.ports));
  finding.reason = fmt::format(
      "Tried one port of {} hosts, up to {} in a bin and {} in a block of 256 addresses.{}",
      grouped(finding.destinations), grouped(most_of(scan.widest.by_bin)),
      std::max<uint64_t>(most_of(scan.widest.by_network), 1), finding.ports > 1 ? others : "");
  return finding;
}

}  // namespace

std::string grouped(double number) { return fmt::to_string(fmt::group_digits(uint64_t(number))); }

void set_hours(Finding& finding, std::vector<Key> bins) {
  finding.first_seen = bins.at(0);
  bins.erase(bins.begin(), bins.end() - std::min(bins.size(), kPolicy.listed_hours));
  finding.hours = std::move(bins);
}

std::vector<Finding> find_scans(Key source, const SourceCounts& counts) {
  std::vector<Finding> found;
  if (counts.by_destination.empty() && counts.by_port.empty()) return found;
  const Scan of_ports = gather(
      counts.by_destination, [&](Key, const Fan& fan) { return is_port_scan(fan, counts.fibres); });
  if (!of_ports.pivots.empty()) {
    found.push_back(port_scan(source, of_ports, counts.has_more_destinations));
  }
  const Scan of_hosts = gather(counts.by_port, [&](Key port, const Fan& fan) {
    return is_host_scan(port, fan, counts.fibres);
  });
  if (!of_hosts.pivots.empty()) found.push_back(host_scan(source, of_hosts));
  return found;
}

}  // namespace tidecp::findings

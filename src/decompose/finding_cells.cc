#include "decompose/finding_cells.h"

#include "findings/policy.h"
#include "findings/reach.h"

namespace tidecp::decompose {
namespace {

using findings::Finding;
using flows::KeyRanges;

FindingCells::Rule rule_of(const Finding& it, bool has_expired_bins) {
  FindingCells::Rule rule{.is_of_probes = it.kind != findings::Kind::kBeacon && !scans_ports(it)};
  // A held scan counts even heavy calls of its targets.
  if (it.standing.matched_bin && (rule.is_of_probes || !has_expired_bins)) return {};
  if (is_of_one_source(it.kind) && !it.detail.targets.empty())
    rule.targets = wire::decode<findings::Targets>(it.detail.targets);
  if (!has_expired_bins) return rule;
  // A rough set would bring in strangers.
  const auto& [hosts, ports, sources] = it.expired;
  if (hosts.is_exact) rule.expired_hosts = findings::Networks::of(hosts.ranges());
  if (ports.is_exact) rule.expired_ports = findings::Networks::of(ports.ranges());
  return rule;
}

// A scan may have lost labels before any survey saw them. If its expired bins are asked for, the
// box takes in all ports of its victims, or all hosts of its networks.
query::Box box_of(const Finding& it, const FindingCells::Rule& rule, bool has_expired_bins) {
  std::vector hosts = destinations_of(it).with(rule.expired_hosts.ranges()).ranges();
  std::vector ports = ports_of(it).with(rule.expired_ports.ranges()).ranges();
  if (has_expired_bins && rule.targets) {
    if (scans_ports(it)) ports = {{Key(), Key{0, UINT64_MAX}}};
    for (const auto& [port, sweep] : rule.targets->ports) {
      for (const Key first : sweep.networks) {
        if (first == findings::network_of(first))
          hosts.push_back({first, {first.high, first.low + findings::kNetworkHosts - 1}});
      }
    }
  }
  const bool has_all = has_expired_bins && it.expired.sources.is_exact;
  return {KeyRanges((has_all ? all_sources_of(it) : sources_of(it)).ranges()),
          KeyRanges(std::move(hosts)), KeyRanges(std::move(ports)),
          KeyRanges({{it.first_seen, it.hours.back()}})};
}

// About how many cells it has in a part of its span. The bins before those that it lists are taken
// to be as frequent and as full.
double cells_in(const Finding& it, tensor::Times span, Key window_start) {
  const uint64_t listed = it.hours.front().low;
  const uint64_t step = (it.hours.back().low - listed) / std::max<size_t>(it.hours.size() - 1, 1);
  const auto bins_in = [&](tensor::Times times) -> double {
    const uint64_t end = std::min(listed, times.last.low + step);
    const uint64_t unlisted = step == 0 ? 0 : (end - std::min(end, times.first.low)) / step;
    return unlisted + std::ranges::count_if(it.hours, [&](Key bin) { return times.contains(bin); });
  };
  const double bins = bins_in(span);
  const double counted =
      bins_in({std::clamp(window_start, it.first_seen, it.hours.front()), it.hours.back()});
  return std::min(it.flows * std::max(1.0, bins / counted),
                  bins * it.sources * it.destinations * it.ports);
}

}  // namespace

bool FindingCells::counts(uint32_t box, const Fibre& fibre) const {
  const auto& [targets, is_of_probes, expired_hosts, expired_ports] = rules[box];
  const auto& [source, host, port] = fibre.labels;
  const bool is_any = !targets || expired_hosts.contains(host);
  if (!is_of_probes) return is_any || targets->has_fibre_to(host, fibre.flows);
  return fibre.flows <= findings::kPolicy.most_flows_per_cell * fibre.cells &&
         (is_any || expired_ports.contains(port) || targets->has_probe(host, port));
}

FindingCells cells_of(std::vector<const findings::Packed*> findings, tensor::Times times,
                      Key window_start, const query::Policy& policy) {
  std::ranges::sort(findings, {}, [](const auto* it) { return std::pair(-it->score, it->id); });
  FindingCells chosen;
  // A finding may have grown since it was counted.
  double cells_left = policy.most_decomposed_cells / 2.0;
  size_t ranges_left = policy.most_finding_ranges;
  for (const findings::Packed* packed : findings) {
    const Finding summary = packed->shortened().unpack();
    if (!times.meets({summary.first_seen, summary.hours.back()})) continue;
    chosen.left_out.push_back(packed->id);
    if (chosen.ids.size() == policy.most_findings) continue;
    const Finding finding = packed->unpack();
    const tensor::Times span = overlap(times, {finding.first_seen, finding.hours.back()});
    const double cells = cells_in(finding, span, window_start);
    const bool has_expired_bins = span.first < std::min(window_start, finding.hours.front());
    FindingCells::Rule rule = rule_of(finding, has_expired_bins);
    query::Box box = box_of(finding, rule, has_expired_bins);
    size_t ranges = 0;
    for (const KeyRanges& keys : box) ranges += keys.all().size();
    if (cells > cells_left || ranges > ranges_left) continue;
    cells_left -= cells;
    ranges_left -= ranges;
    chosen.left_out.pop_back();
    chosen.ids.push_back(packed->id);
    chosen.rules.push_back(std::move(rule));
    chosen.boxes.push_back(std::move(box));
  }
  return chosen;
}

}  // namespace tidecp::decompose

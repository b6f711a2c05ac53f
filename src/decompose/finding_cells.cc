#include "decompose/finding_cells.h"

namespace tidecp::decompose {
namespace {

using findings::Finding;
using flows::KeyRanges;

// A list that is cut short has all of its keys in the finding's detail.
KeyRanges keys_of(std::span<const Key> listed, uint64_t count, const findings::KeySet& all) {
  return KeyRanges(listed.size() < count && !all.packed.empty() ? all.ranges()
                                                                : findings::runs_of(listed));
}

query::Box box_of(const Finding& finding) {
  const bool is_beacon = finding.kind == findings::Kind::kBeacon;
  return {
      keys_of(finding.src, finding.sources, is_beacon ? finding.detail.hosts : finding.scanners),
      keys_of(finding.dst, finding.destinations, finding.detail.hosts),
      keys_of(finding.port, finding.ports, finding.detail.ports),
      KeyRanges({{finding.first_seen, finding.hours.back()}})};
}

double most_cells_of(const Finding& it) {
  return std::min(it.flows, 1.0 * it.sources * it.destinations * it.ports * it.hours.size());
}

}  // namespace

FindingCells cells_of(std::vector<const findings::Packed*> findings, tensor::Times times,
                      const query::Policy& policy) {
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
    query::Box box = box_of(finding);
    size_t ranges = 0;
    for (const KeyRanges& keys : box) ranges += keys.all().size();
    if (most_cells_of(finding) > cells_left || ranges > ranges_left) continue;
    cells_left -= most_cells_of(finding);
    ranges_left -= ranges;
    chosen.left_out.pop_back();
    chosen.ids.push_back(packed->id);
    chosen.boxes.push_back(std::move(box));
  }
  return chosen;
}

}  // namespace tidecp::decompose

#include "findings/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "findings/column.h"

namespace tidecp::findings {
namespace {

std::vector<Key> keys_of(const Side& side) {
  std::vector<Key> keys;
  for (const Loading& loading : side.labels) keys.push_back(loading.key);
  return keys;
}

Side main_side(std::span<const Loading> top) {
  Side plus = side_of(top, 1);
  Side minus = side_of(top, -1);
  return plus.energy >= minus.energy ? plus : minus;
}

}  // namespace

std::vector<Finding> find_all(const Model& model) {
  std::vector<Finding> findings;
  for (const Component& component : model.components) {
    std::vector<Loading> hours;
    for (size_t i = 0; i < model.hours.size(); ++i) {
      hours.push_back({model.hours[i], component.hours[i]});
    }
    std::ranges::stable_sort(hours, std::greater(), [](auto& it) { return std::abs(it.value); });
    const Side src = main_side(component.top[flows::kSrc]);
    const Side dst = main_side(component.top[flows::kDst]);
    const Side port = main_side(component.top[flows::kPort]);
    const Side hour = main_side(hours);
    if (hour.labels.empty() || src.width > 8) continue;
    Finding finding{.component = component.id,
                    .src = keys_of(src),
                    .dst = keys_of(dst),
                    .port = keys_of(port),
                    .hours = keys_of(hour)};
    std::ranges::sort(finding.hours);
    if (port.width >= 15) {
      finding.kind = Kind::kPortScan;
      finding.score = port.width / (port.width + 50);
      finding.reason = fmt::format("Tried about {:.0f} ports.", port.width);
    } else if (dst.width >= 15) {
      finding.kind = Kind::kHostScan;
      finding.score = dst.width / (dst.width + 50);
      finding.reason = fmt::format("Tried about {:.0f} hosts.", dst.width);
    } else if (hour.width >= 6 && dst.width < 2 && port.width < 2) {
      finding.kind = Kind::kBeacon;
      finding.score = hour.width / static_cast<double>(model.hours.size());
      finding.reason = fmt::format("Called one host in about {:.0f} bins.", hour.width);
    } else {
      continue;
    }
    findings.push_back(std::move(finding));
  }
  std::ranges::stable_sort(findings, std::greater(), &Finding::score);
  return findings;
}

}  // namespace tidecp::findings

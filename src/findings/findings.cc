#include "findings/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "findings/rules.h"

namespace tidecp::findings {

std::string about(double amount, std::string_view noun) {
  if (amount < 1.5) return fmt::format("1 {}", noun);
  // The model knows no more than two digits.
  const double step = std::pow(10, std::max(0.0, std::floor(std::log10(amount)) - 1));
  return fmt::format("{}{:.0f} {}s", amount < 9.5 ? "" : "about ", std::round(amount / step) * step,
                     noun);
}

std::string span_of(size_t bins, uint64_t bin_seconds) {
  const std::string_view plural = bins == 1 ? "" : "s";
  if (bin_seconds == 3600) return fmt::format("{} hour{}", bins, plural);
  return fmt::format("{} bin{} of {} s", bins, plural, bin_seconds);
}

std::vector<Finding> find_all(const Model& model) {
  if (model.hours.empty()) return {};
  const Traffic traffic(model);
  std::vector<Finding> findings = find_scans(model, traffic);
  std::ranges::move(find_beacons(model, traffic), std::back_inserter(findings));
  for (Finding& finding : findings) finding.score = std::round(finding.score * 1000) / 1000;
  std::ranges::sort(findings, [](const Finding& a, const Finding& b) {
    return std::tie(b.score, a.component, a.kind, a.src, a.dst, a.port) <
           std::tie(a.score, b.component, b.kind, b.src, b.dst, b.port);
  });
  return findings;
}

}  // namespace tidecp::findings

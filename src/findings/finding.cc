#include "findings/finding.h"

namespace tidecp::findings {

Details details_of(std::span<const Finding> findings) {
  Details details;
  for (const Finding& finding : findings) details.push_back(finding.detail.value);
  return details;
}

void attach(const Details& details, std::span<Finding> findings) {
  if (details.size() != findings.size()) return;
  for (size_t i = 0; i < details.size(); ++i) findings[i].detail.value = details[i];
}

}  // namespace tidecp::findings

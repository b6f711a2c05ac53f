#include "factors/strong.h"

#include <algorithm>

namespace tidecp::factors {

void keep_strongest(std::vector<Strong>& list, size_t k) {
  const auto order = [](const Strong& a, const Strong& b) { return stronger(a, b); };
  if (list.size() > k) {
    std::ranges::nth_element(list, list.begin() + k, order);
    list.resize(k);
  }
  std::ranges::sort(list, order);
}

}  // namespace tidecp::factors

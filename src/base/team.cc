#include "base/team.h"

#include <algorithm>

namespace tidecp {

size_t Team::seat_of(NodeId member) const {
  const auto found = std::ranges::lower_bound(members(), member);
  check(found != members().end() && *found == member, "the node is on the team");
  return found - members().begin();
}

void Team::sum(std::span<double> values) {
  if (size() == 1) return;
  const auto read = [&](const Bytes& bytes) {
    auto part = wire::decode<std::vector<double>>(bytes);
    if (part.size() != values.size()) throw Error(Code::kCorrupt, "sums of different sizes");
    return part;
  };
  const auto add = [&](Bytes earlier, Bytes later) {
    std::vector<double> total = read(earlier);
    std::ranges::transform(total, read(later), total.begin(), std::plus());
    return wire::encode(total);
  };
  std::ranges::copy(read(broadcast(reduce(wire::encode(values), add))), values.begin());
}

}  // namespace tidecp

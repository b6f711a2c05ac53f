#include "base/team.h"

#include <algorithm>

namespace tidecp {

Team::Team(std::vector<NodeId> members, size_t seat)
    : members_(std::move(members)), seats_(members_.back() + 1, size()), seat_(seat) {
  for (uint32_t place = 0; place < size(); ++place) seats_[members_[place]] = place;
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

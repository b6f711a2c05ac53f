#include "factors/redeal.h"

namespace tidecp::factors {

Rows redeal(Team& team, const Rows& rows, const partition::Placement& placement) {
  const NodeId self = team.members()[team.seat()];
  std::vector<Range> mine;
  std::vector<Range> others;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    (placement.owner(tile) == self ? mine : others).push_back(placement.range(tile));
  }

  std::vector<Bytes> outgoing(team.size());
  if (const Rows leaving = rows.within(others); !leaving.empty()) {
    const std::vector<Rows> parts = leaving.split(
        team.size(), [&](Position position) { return team.seat_of(placement.owner_at(position)); });
    for (size_t seat = 0; seat < team.size(); ++seat) {
      if (!parts[seat].empty()) outgoing[seat] = wire::encode(parts[seat]);
    }
  }

  Rows result = rows.within(mine);
  for (const Bytes& bytes : team.exchange(std::move(outgoing))) {
    if (bytes.empty()) continue;
    const auto arrived = wire::decode<Rows>(bytes);
    if (result.modes() != 0 && !result.same_shape(arrived)) {
      throw Error(Code::kCorrupt, "a member sent rows of another shape");
    }
    result = result.with(arrived);
  }
  return result;
}

}  // namespace tidecp::factors

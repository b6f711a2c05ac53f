#include "net/hubs.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidecp::net {

namespace {

// The square root takes the fewest messages. But a few hubs would each have much of a round to
// merge.
size_t count_groups(size_t members) {
  return std::max<size_t>(std::ceil(std::sqrt(members)), std::min<size_t>(members / 4, 12));
}

}  // namespace

Hubs::Hubs(size_t members, std::vector<size_t> chosen)
    : members_(members), groups_(count_groups(members)), seats_(std::move(chosen)) {
  for (size_t group = seats_.empty() ? 0 : groups_; group < groups_; ++group)
    seats_.push_back((first_of(group) + first_of(group + 1)) / 2);
  bool fits = seats_.size() == groups_;
  for (size_t group = 0; fits && group < groups_; ++group) fits = group_of(seats_[group]) == group;
  if (!fits) throw Error(Code::kCorrupt, "the hubs are not one of each group");
}

std::vector<size_t> Hubs::group(size_t number) const {
  std::vector<size_t> seats(first_of(number + 1) - first_of(number));
  std::iota(seats.begin(), seats.end(), first_of(number));
  return seats;
}

std::vector<size_t> Hubs::served_by(size_t seat) const {
  return hub_of(seat) == seat ? group(group_of(seat)) : std::vector<size_t>();
}

std::vector<Hop> Hubs::hops(size_t seat) const {
  const std::vector<size_t> served = served_by(seat);
  const std::vector<size_t> all = served.empty() ? served : seats_;
  Hop up{{hub_of(seat)}, served, std::vector<uint32_t>(members_)};
  Hop across{all, all};
  Hop down{served, {hub_of(seat)}};
  for (size_t last = 0; last < members_; ++last) {
    across.toward.push_back(group_of(last));
    down.toward.push_back(last - first_of(group_of(last)));
  }
  return {std::move(up), std::move(across), std::move(down)};
}

std::vector<size_t> Hubs::peers(size_t seat, std::span<const size_t> writers) const {
  std::vector<size_t> peers = served_by(seat);
  const bool is_hub = !peers.empty();
  if (is_hub) {
    peers.push_back(0);
    peers.insert(peers.end(), writers.begin(), writers.end());
  }
  if (is_hub || seat == 0 || std::ranges::count(writers, seat) > 0) {
    peers.insert(peers.end(), seats_.begin(), seats_.end());
  } else {
    peers.push_back(hub_of(seat));
  }
  return peers;
}

}  // namespace tidecp::net

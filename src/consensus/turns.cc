#include "consensus/turns.h"

namespace tidecp::consensus {
namespace {

constexpr int kMostCounted = 8;  // This bounds the wait after a long time of trouble.

}  // namespace

void Turns::note_poll(NodeId candidate, uint64_t campaign) {
  if (are_over()) taken_.clear();
  commit_ = replica_.commit;
  quiet_since_ = replica_.now;
  Taken& taken = taken_[candidate];
  if (taken.campaign != campaign) taken = {campaign, std::min(taken.count + 1, kMostCounted)};
}

void Turns::note_leader() { quiet_since_ = replica_.now; }

bool Turns::allows(NodeId candidate, const Canvass& canvass) const {
  const auto found = taken_.find(candidate);
  if (found == taken_.end() || are_over()) return true;
  const auto [campaign, count] = found->second;
  if (canvass.polling || canvass.campaign == campaign) return true;  // It has begun already.
  return replica_.now >= quiet_since_ + count * replica_.timing().turn_gap();
}

}  // namespace tidecp::consensus

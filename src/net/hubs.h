#pragma once

#include "base/team.h"

namespace tidecp::net {

// A team's seats, cut into *groups* of adjacent ones, and the *hub* of each: the
// member that relays for it. A small value goes to the sender's hub, to the receiver's hub, and to
// the receiver. So other members send one message and get one, and none waits for them twice.
//
// The groups follow from the team's size, and values merge in the order of seats. So no result
// depends on which members are the hubs. See journal/hubs.md.
class Hubs {
 public:
  // `chosen` has a seat of each group. Without any, each hub lies in its group's middle, so where a
  // machine runs adjacent nodes, much of what it passes on stays in that machine. Throws kCorrupt.
  explicit Hubs(size_t members, std::vector<size_t> chosen = {});

  const std::vector<size_t>& seats() const { return seats_; }  // By group.
  size_t group_of(size_t seat) const { return seat * groups_ / members_; }
  std::vector<size_t> group(size_t number) const;
  size_t hub_of(size_t seat) const { return seats_[group_of(seat)]; }

  // The seats for which that one relays, itself included. There are none unless it is a hub.
  std::vector<size_t> served_by(size_t seat) const;

  // The legs of the way from `seat` to all others.
  std::vector<Hop> hops(size_t seat) const;

  // The seats that one talks to. The root and the `writers` talk to every hub.
  std::vector<size_t> peers(size_t seat, std::span<const size_t> writers) const;

 private:
  size_t first_of(size_t group) const { return (group * members_ + groups_ - 1) / groups_; }

  size_t members_;
  size_t groups_;
  std::vector<size_t> seats_;
};

}  // namespace tidecp::net

#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/types.h"
#include "base/wire.h"

namespace tidecp {

// The ids from 0 to count - 1.
std::vector<NodeId> first_nodes(size_t count);

// One leg of the way from a member to all others. Both lists of seats include the member itself.
struct Hop {
  std::vector<size_t> receivers;
  std::vector<size_t> senders;
  std::vector<uint32_t> toward;  // For each final seat, which of the receivers is next.
};

// The nodes that run one computation in step. Every member makes the same calls in the same order.
// Calls block, and throw kUnavailable once the computation is abandoned. One thread per member.
class Team {
 public:
  using Merge = absl::FunctionRef<Bytes(Bytes earlier, Bytes later)>;

  Team(std::vector<NodeId> members, size_t seat);
  virtual ~Team() = default;

  // In ascending order. A member's place in this list is its seat, and seat 0 is the root.
  const std::vector<NodeId>& members() const { return members_; }
  size_t seat() const { return seat_; }

  // Sends outgoing[s] to seat s, and returns what each seat sent here. Empty parts cost nothing.
  virtual std::vector<Bytes> exchange(std::vector<Bytes> outgoing) = 0;

  // The same where all members know that only these seats, which ascend, have parts to send.
  virtual std::vector<Bytes> scatter(std::vector<Bytes> outgoing,
                                     std::span<const size_t> /*senders*/) {
    return exchange(std::move(outgoing));
  }

  // For callers that merge what they relay: the legs to take, in order. Local.
  virtual std::vector<Hop> hops() const;

  // Sends parts[i] straight to receivers[i], and returns what each of `senders` sent. The members'
  // lists must match each other. Only listed pairs cost a message.
  virtual std::vector<Bytes> exchange_with(std::span<const size_t> receivers,
                                           std::vector<Bytes> parts,
                                           std::span<const size_t> senders);

  // Merges all members' values in a fixed order. On each member `earlier` is first its own value,
  // and then what it merged last. Only the root's result means anything.
  virtual Bytes reduce(Bytes mine, Merge merge) = 0;

  // Returns the root's value on every member.
  virtual Bytes broadcast(Bytes value) = 0;

  size_t size() const { return members().size(); }
  bool is_root() const { return seat() == 0; }
  size_t seat_of(NodeId member) const {
    check(member < seats_.size() && seats_[member] < size(), "the node is on the team");
    return seats_[member];
  }

  // Replaces `values` by their sums over all members: the same bits on each.
  void sum(std::span<double> values);

  // The Merge that adds up two encoded lists of doubles.
  static Bytes add(Bytes earlier, Bytes later);

  // The root's `value`. Any branch that depends on floating-point results must go through here,
  // because processors may round differently.
  template <class T>
  T agree(const T& value) {
    return wire::decode_message<T>(broadcast(is_root() ? wire::encode(value) : Bytes()));
  }

  // Every member's value by seat, on the root. The others get an empty list.
  template <class T>
  std::vector<T> gather(const T& mine) {
    const Bytes all = reduce(wire::encode(std::pair(seat(), wire::encode(mine))),
                             [](Bytes earlier, Bytes later) { return std::move(earlier) + later; });
    if (!is_root()) return {};
    std::vector<T> values(size());
    for (wire::Reader reader(all); !reader.rest().empty();) {
      const auto from = reader.get<size_t>();
      values.at(from) = wire::decode_message<T>(reader.raw(reader.count()));
    }
    return values;
  }

 private:
  std::vector<NodeId> members_;
  std::vector<uint32_t> seats_;  // By node.
  size_t seat_;
};

// A team of one.
class SoloTeam final : public Team {
 public:
  explicit SoloTeam(NodeId self = 0) : Team({self}, 0) {}

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override { return outgoing; }
  Bytes reduce(Bytes mine, Merge /*merge*/) override { return mine; }
  Bytes broadcast(Bytes value) override { return value; }
};

}  // namespace tidecp

#pragma once

// Where the messages of a node's teams arrive. Use everything here under the lock.
//
// A team's calls are numbered steps, and in one step a member sends another at most one parcel.
// Nothing is acknowledged. A member that has waited a while pings the sender, which answers with
// Alive. If the parcel has left already, the sender also puts Finished behind it on the same lane,
// so to get Finished first proves that the parcel was lost. But detours change, and then a message
// may overtake another. There a parcel is waited for as long as a silent member would be.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "net/teams.h"

namespace tidecp::net {

using Step = uint64_t;

// Silence is counted in pings and not in time, so a member that was itself paused blames nobody.
inline constexpr int kPingsBeforeSuspicion = 8;

struct TeamId {
  uint64_t attempt = 0;
  uint32_t job = 0;

  friend auto operator<=>(const TeamId&, const TeamId&) = default;
};

// Packed with a piece of a parcel.
struct Chunk {
  static constexpr MessageKind kKind = 8;
  TeamId team;
  Step step;
  uint32_t index;
  bool last;
};

struct Ping {
  static constexpr MessageKind kKind = 9;
  static constexpr Lane kLane = Lane::kControl;
  TeamId team;
  Step step;
  Lane lane;
  bool seen_in_team;  // If so, a receiver that does not know the team has restarted.
};

struct Alive {
  static constexpr MessageKind kKind = 10;
  static constexpr Lane kLane = Lane::kControl;
  TeamId team;
  bool joined;
};

// Its sender will send nothing more for the step. It travels on the team's lane.
struct Finished {
  static constexpr MessageKind kKind = 11;
  TeamId team;
  Step step;
  wire::Added<bool> sent;          // It did send its parcel of that step,
  wire::Added<bool> may_overtake;  // but perhaps by another way.
};

struct Parcel {
  void add(const Chunk& chunk, Payload payload);  // In any order. A repeat is ignored.
  bool is_whole() const { return chunks.size() == count; }

  std::vector<Payload> chunks;  // Up to the first gap.
  std::map<uint32_t, Payload> beyond_gap;
  std::optional<size_t> count;
};

// What one node knows of one team.
struct Box {
  struct Copy {
    Step step;
    NodeId to;
    Bytes message;
  };

  struct Wait {
    int unanswered = 0;  // Pings.
    int overtaken = 0;   // So often, Finished has come instead.
  };

  // Drops the parcels, and wakes the member. Only the first cause is kept.
  void end(std::string cause);
  void keep_copy(Step step, NodeId to, const Bytes& message);  // Of a small parcel, for a while.

  absl::flat_hash_map<std::pair<Step, NodeId>, Parcel> parcels;
  absl::flat_hash_set<NodeId> seen;
  size_t early_bytes = 0;
  bool joined = false;
  std::optional<std::string> ended;
  Step sent_before = 0;  // The member has given the network all that it sends in earlier steps.
  std::deque<Copy> copies;
  size_t copy_bytes = 0;
  absl::flat_hash_set<NodeId> detoured;  // Some chunk for each of these has gone by a helper.

  // While the member waits: for whom.
  absl::btree_map<NodeId, Wait> awaited;
  Step awaited_step = 0;
  std::unique_ptr<Signal> changed;
};

class PostOffice {
 public:
  PostOffice(Rpc& rpc, size_t most_early_bytes);

  void note_failure(Failure failure);
  const std::optional<Failure>& failure() const { return failure_; }
  void note_work(Duration duration, bool is_apart) {
    (is_apart ? worked_apart_ : worked_) += duration;
  }
  Duration worked() const { return worked_; }
  Duration worked_apart() const { return worked_apart_; }

  Rpc& rpc() const { return rpc_; }

  // The detours are wound down when this node leaves that team.
  void tie_detours_to(TeamId team) { detours_team_ = team; }

  std::shared_ptr<Box> join(TeamId team);
  void leave(TeamId team);
  void drop_before(uint64_t attempt);

 private:
  Box* find(TeamId team);
  void store(NodeId from, const Chunk& chunk, Payload payload);
  void answer(NodeId from, const Ping& ping);
  void note_finished(NodeId from, const Finished& finished);

  Rpc& rpc_;
  const size_t most_early_bytes_;
  size_t early_bytes_ = 0;
  std::optional<Failure> failure_;  // Of the newest attempt that had one.
  Duration worked_{};
  Duration worked_apart_{};
  uint64_t first_attempt_ = 0;
  TeamId detours_team_;
  std::map<TeamId, std::shared_ptr<Box>> boxes_;
  std::deque<TeamId> left_;  // Their boxes stay for a while, to answer pings.
};

}  // namespace tidecp::net

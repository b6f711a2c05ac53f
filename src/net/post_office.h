#pragma once

// Where the messages of a node's teams arrive. Use everything here under the lock.
//
// A team's calls are numbered steps, and in one step a member sends another at most one parcel.
// It goes in chunks, which streams.h delivers. A member that has waited a while pings the sender,
// whose answer tells a slow member from one that is silent, has given up, or gets nothing through.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "net/streams.h"
#include "net/teams.h"

namespace tidecp::net {

using Step = uint64_t;

// Silence is counted in pings and not in time, so a member that was itself paused blames nobody.
inline constexpr int kPingsBeforeSuspicion = 8;

// Chunks that are not known to be lost get so many times as long, which outlasts a jammed
// connection or a full link.
inline constexpr int kSilencesForSlowChunks = 4;

struct TeamId {
  uint64_t attempt = 0;
  uint32_t job = 0;

  friend auto operator<=>(const TeamId&, const TeamId&) = default;
};

// Packed with a piece of a parcel.
struct Chunk {
  static constexpr MessageKind kKind = 27;
  Stamp stamp;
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
  bool seen_in_team;              // If so, a receiver that does not know the team has restarted.
  wire::Added<uint64_t> receipt;  // As in a Stamp.
};

// What has become of the parcel that a ping asks about.
enum class Delivery : uint8_t {
  kNotSent,
  kUnderWay,  // Or other chunks are, which may hold it up.
  kKeepsGettingLost,
  kOver,  // It has arrived, or never will.
};

struct Alive {
  static constexpr MessageKind kKind = 10;
  static constexpr Lane kLane = Lane::kControl;
  TeamId team;
  bool joined;
  wire::Added<Step> step;
  wire::Added<Delivery> delivery;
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
  struct Wait {
    uint64_t progress = 0;  // Of the stream, at the last ping.
    int unanswered = 0;     // Pings since it changed,
    int fruitless = 0;      // and those of them at which chunks were under way, by weight.

    void note(Delivery delivery);
  };

  // Drops the parcels, and wakes the member. Only the first cause is kept.
  void end(std::string cause);

  absl::flat_hash_map<std::pair<Step, NodeId>, Parcel> parcels;
  absl::flat_hash_set<NodeId> seen;
  size_t early_bytes = 0;
  bool joined = false;
  std::optional<std::string> ended;
  Step sent_before = 0;  // The member has given the network all that it sends in earlier steps.

  // While the member waits: for whom.
  absl::btree_map<NodeId, Wait> awaited;
  Step awaited_step = 0;
  std::unique_ptr<Signal> changed;
};

class PostOffice {
 public:
  PostOffice(Rpc& rpc, const TeamOptions& options);

  void note_failure(Failure failure);
  const std::optional<Failure>& failure() const { return failure_; }
  void note_work(Duration duration, bool is_apart) {
    (is_apart ? worked_apart_ : worked_) += duration;
  }
  Duration worked() const { return worked_; }
  Duration worked_apart() const { return worked_apart_; }

  Rpc& rpc() const { return rpc_; }
  Streams& streams() { return streams_; }

  // Has lost chunks of that stream sent again. It gives kOver if all have arrived.
  Delivery follow_up(StreamId stream);

  // The box's signal is notified at the next receipt that makes room in any stream.
  void wake_on_room(const std::shared_ptr<Box>& box);

  // The detours are wound down when this node leaves that team.
  void tie_detours_to(TeamId team) { detours_team_ = team; }

  std::shared_ptr<Box> join(TeamId team);
  void leave(TeamId team);
  void drop_before(uint64_t attempt);

 private:
  Box* find(TeamId team);
  void store(NodeId from, Lane lane, const Chunk& chunk, Payload payload);
  void answer(NodeId from, const Ping& ping);
  void hear(NodeId from, const Alive& alive);

  Rpc& rpc_;
  Streams streams_;
  std::vector<std::shared_ptr<Box>> blocked_;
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

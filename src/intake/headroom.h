#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/types.h"

namespace tidecp::intake {

// What a node can see of its own memory at one moment.
struct MemorySample {
  enum class Phase : uint8_t {
    kRounds,
    kRefreshing,
    kRecovering,  // It is taking on tiles, so its share says nothing about what it will hold.
  };

  Time at;
  Phase phase = Phase::kRounds;
  bool refreshes_to_recover = false;   // Its recovery has got as far as a refresh.
  bool cluster_is_full = false;        // It refuses batches for memory.
  bool is_upgraded = false;            // The latest version is of a release up to 0.4.0.
  bool is_inherited = false;           // Its model still awaits the first refresh since then.
  bool is_swept = false;               // No entry has come since a full refresh.
  bool has_refreshed_in_full = false;  // Since it started.
  bool is_alone = false;               // It has all tiles.
  uint64_t resident_bytes = 0;
  uint64_t peak_bytes = 0;   // The most that was ever resident.
  uint64_t share_bytes = 0;  // Its cells, labels and rows, as far as its rounds have got.
  uint64_t cells = 0;
  uint64_t labels = 0;
  uint64_t dead_labels = 0;      // Those of them that are shed before its first refresh.
  uint64_t entries_applied = 0;  // Since it started.

  // A load only stores cells, and leaves their new labels' rows to the next refresh.
  uint64_t owed_row_bytes = 0;
  uint64_t published_share_bytes = 0;

  // The rows of its other labels, as a refresh unpacks them. Its share may hold them in a twentieth
  // of that.
  uint64_t unpacked_row_bytes = 0;

  // What a refresh's rise is in proportion to.
  double refreshed_bytes() const { return share_bytes + owed_row_bytes + unpacked_row_bytes; }

  double filled = 1;         // Its cells, over an even part of the tensor.
  double failover = 1;       // By what factor its share grows if a largest minority fails.
  double even_failover = 1;  // The same if all nodes are up, and have even shares.

  // An even share, by what the cluster has recorded of the tensor. 0 if it has not.
  uint64_t expected_bytes = 0;
  uint64_t expected_cells = 0;

  // See ledger::Sizing.
  uint64_t least_room_bytes = 0;
  uint64_t its_share_bytes = 0;
};

// How much more a node can accept, and still run a refresh after it has taken over its part of the
// tiles of failed peers. It learns from samples, since the cost of a cell varies a hundredfold with
// the traffic (journal/memory-limit.md).
class Headroom {
 public:
  // By how much a refresh raised the resident memory, and the share that it worked on.
  struct Rise {
    double bytes = 0;
    double share_bytes = 1;
    double most_scaling = 1;

    double scaled_to(const MemorySample& sample) const;
    bool operator==(const Rise&) const = default;
  };

  // What a node that starts cannot measure, since it recovers with no refresh and into fresh
  // memory.
  struct Lessons {
    std::array<Rise, 2> rises;  // The greatest in this epoch, and in the one before.
    Rise overhead;              // What it held beyond its share when it last came to rest.

    // Release 0.4.0 left no lessons. Until a full refresh is seen, a rise is guessed up to this.
    double most_guess_bytes = 0;

    bool operator==(const Lessons&) const = default;
  };

  // `usable_bytes` is the part of the node's limit that this may plan with.
  explicit Headroom(uint64_t usable_bytes) : usable_(usable_bytes) {}

  void note(const MemorySample& sample);

  Lessons lessons() const { return {rises_, settled_overhead_, most_guess_bytes_}; }
  void recall(const Lessons& lessons);

  // The most that the node would hold, if nothing more were admitted.
  uint64_t needed_bytes() const { return static_cast<uint64_t>(needed_); }

  // Whether that is known. It is not until a node that has started has its share.
  bool is_known() const { return known_; }

  // Whether the cluster should refuse batches. Once it does, it waits for some more room.
  bool is_full() const { return full_; }

  // Whether it plans with a guess, and has the room for the full refresh that would replace that.
  bool awaits_refresh() const;

  // Whether it plans with a guess, and may lack that room. It is then full.
  bool lacks_room_to_refresh() const { return first_refresh_bytes_ > usable_; }

  // What it has for a share, and what its own takes in a refresh.
  double room_bytes() const;
  double taken_bytes() const;

  // By what factor its share could grow, with nothing to spare.
  double most_growth() const;

  // How many entries may be on their way to its tiles, from the queues until a round stores them.
  uint64_t entries(uint32_t rank) const;

  // The same, if they bring no label.
  uint64_t bare_entries() const;

  // The same for the smallest owner, if it held nothing yet. No measurement changes it.
  uint64_t entries_if_empty(uint32_t rank) const;

  // Whether it has the memory for that many now.
  bool has_room_as_if_empty() const { return free_bytes() >= first_step_bytes(); }

  // Whether it cannot measure its room, because it is recovering and has not had its share yet.
  bool is_blind() const;

  // How many more it can take from the memory that it does not plan with.
  uint64_t spare_entries(uint32_t rank) const;

 private:
  bool has_smaller_peer() const;
  double free_bytes() const;
  double first_step_bytes() const;
  double expected_bytes() const;
  double entry_bytes(uint32_t rank) const;
  uint64_t entries_at(double bytes_each) const;
  double resting_overhead(const MemorySample& sample);
  void learn_overhead(const MemorySample& sample, double overhead);
  void begin_guessing(const MemorySample& sample, double at_rest);
  double guessed_rise(const MemorySample& sample) const;
  double most_first_rise(const MemorySample& sample) const;
  void stop_scaling();
  void judge_fullness(const MemorySample& sample);
  void learn_rise(const MemorySample& sample, double rise_bytes);

  const double usable_;
  std::optional<MemorySample> last_;
  double fixed_ = 0;                              // What it held when it had no share.
  std::deque<std::pair<Time, double>> overhead_;  // Beyond its share. The least is at the front.

  Rise settled_overhead_;
  Rise recalled_overhead_;  // It holds no less until an epoch has passed.
  Time worked_at_;

  std::array<Rise, 2> rises_;  // The greatest in this epoch, and in the one before.
  uint64_t epoch_began_ = 0;   // In entries applied.

  Rise of_this_share_;  // The greatest since the last entry came.
  double most_guess_bytes_ = 0;
  double first_refresh_bytes_ = 0;  // The most that it may hold in the refresh that ends the guess.

  // A recovery may include a refresh. Its rise shows only once the node has come to rest.
  double recovery_peak_ = 0;
  Time recovered_at_;

  double needed_ = 0;
  double at_rest_ = 0;  // A recovery may show that it is less, but not that it is more.
  double above_rest_ = 0;
  bool known_ = false;
  bool full_ = false;
  bool started_full_ = false;  // And it has had no room since.
  bool is_upgraded_ = false;
};

}  // namespace tidecp::intake

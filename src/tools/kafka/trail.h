#pragma once

#include <functional>

#include "tools/kafka/broker.h"
#include "tools/kafka/policy.h"

namespace tidecp::kafka {

// Gives each message of a partition once and in order, and makes sure that they go on from those
// that were read before: that each offset is accounted for, and that the topic is still the same.
// See journal/kafka-gaps.md. Borrows what it is given. One thread at a time. Calls throw
// kUnavailable if they can be repeated.
class Trail {
 public:
  // Hears what is missing. If it returns, the trail goes on behind the gap.
  using OnGap = std::function<void(const std::string& what)>;
  using Say = std::function<void(const std::string& what)>;
  using Take = absl::FunctionRef<void(const Message&, const Mark&)>;

  // Where a partition parts from the messages that were read.
  struct Fork {
    int64_t first_unproven = 0;  // The offset behind the last landmark that is still there.
    int64_t first_new = 0;       // Those in between have the times of messages that were read.
    Landmarks landmarks;         // Of the proven messages.
  };

  // Starts at the context of `stored`.
  Trail(Client& client, int32_t partition, const Policy& policy, const Cursor& stored, OnGap on_gap,
        Say say);

  // Waits a moment for messages, and hands them to `take`. Before that it shows the first to
  // `begin`, and gives that one again if `begin` throws. Not to be called once it has forked.
  void follow(absl::FunctionRef<void(const Message&)> begin, Take take);

  bool is_at_end() const { return is_at_end_; }

  // Whether the last message that was read is gone, or another has its place.
  bool has_forked() const { return has_forked_; }
  Fork find_fork();

  // Every offset before this one was given, holds no message, or was reported as a gap.
  int64_t needed() const { return needed_; }
  const Landmarks& landmarks() const { return landmarks_; }

 private:
  using Item = Fetcher::Item;

  void find_place();
  bool meet(const Item& item, Take take);
  bool may_follow_change(const Item& item);
  bool passes_landmark(const Item& item, const Mark& mark);
  void account_for(const Item& item);
  int64_t count_filled(int64_t from, int64_t to);
  void pass_damage();
  void fork(const std::string& why);
  int64_t find_common_offset(Fetcher::Range range);

  Client& client_;
  const int32_t partition_;
  Fetcher fetcher_;
  const Policy& policy_;
  const OnGap on_gap_;
  const Say say_;
  std::optional<Client> with_aborted_;

  int64_t next_;    // The messages before this offset are not given again.
  int64_t needed_;  // Those from this one on must not be missing.
  Landmarks landmarks_;
  bool is_at_end_ = false;
  bool has_forked_ = false;

  // What has come since the last seek.
  struct Pass {
    int64_t position = 0;
    bool awaits_landmark = false;
    bool has_ended = false;
    std::optional<int32_t> broker;  // That of the last message, which came at `time`.
    Time time;
  };
  Pass pass_;

  // The last batch that could not be read.
  struct Damage {
    int64_t offset = -1;
    int attempts = 0;
    std::string cause;
  };
  Damage damage_;
};

}  // namespace tidecp::kafka

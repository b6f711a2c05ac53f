#pragma once

#include <functional>

#include "tools/kafka/broker.h"
#include "tools/kafka/policy.h"

namespace tidecp::kafka {

// Gives each message of a partition once and in order, and makes sure that they go on from those
// that were read before: that the broker has deleted none, and that the topic is still the same.
// Borrows what it is given. One thread at a time.
class Trail {
 public:
  // Hears what is missing. If it returns, the trail goes on behind the gap.
  using OnGap = std::function<void(const std::string& what)>;

  // Starts at the context of `stored`, or with no cursor at the partition's start. `origin` is
  // where an earlier trail with no cursor has started, and is set by the first.
  Trail(Client& client, int32_t partition, const Policy& policy, std::optional<Cursor> stored,
        std::optional<int64_t>& origin, OnGap on_gap);

  // Waits a moment for messages, and hands them to `take`. Returns false once, when it finds other
  // messages in the place of those before. It then goes on with the first that is newer than those.
  // Throws kUnavailable if the call can be repeated.
  bool follow(absl::FunctionRef<void(const Message&, const Mark&)> take);

  bool is_at_end() const { return fetcher_.state() == Fetcher::State::kAtEnd; }

 private:
  bool find_place();
  void start_over(const std::string& why);

  Fetcher fetcher_;
  const Policy& policy_;
  std::optional<int64_t>& origin_;
  const OnGap on_gap_;

  int64_t next_ = 0;               // The messages before this offset are not given again.
  std::optional<int64_t> needed_;  // Those from this one on must not be missing.
  std::optional<Mark> landmark_;   // The latest message that is known, as stored or as given.
  bool awaits_landmark_ = false;
  std::optional<int64_t> old_time_;  // Messages are passed over until one is later than this.
  Time last_message_;
};

}  // namespace tidecp::kafka

#include "tools/kafka/trail.h"

#include <fmt/format.h>

#include <utility>

namespace tidecp::kafka {

Trail::Trail(Client& client, int32_t partition, const Policy& policy, std::optional<Cursor> stored,
             std::optional<int64_t>& origin, OnGap on_gap)
    : fetcher_(client, partition),
      policy_(policy),
      origin_(origin),
      on_gap_(std::move(on_gap)),
      needed_(origin) {
  if (!stored) return;
  next_ = stored->context;
  needed_ = stored->next();
  landmark_ = stored->last;
}

bool Trail::follow(absl::FunctionRef<void(const Message&, const Mark&)> take) {
  if (fetcher_.state() == Fetcher::State::kLost && !find_place()) return false;
  bool is_same = true;
  fetcher_.fetch([&](const Message& message) {
    // Kafka's protocol shows a new topic only while it is shorter than the old one. So after a
    // pause the fetcher gives up its place, and find_place() looks for the landmark.
    const Time now = std::chrono::steady_clock::now();
    const Time before = std::exchange(last_message_, now);
    if (!awaits_landmark_ && before != Time() && now > before + policy_.doubtful_pause)
      return false;

    const Mark mark = Mark::of(message);
    if (awaits_landmark_ && message.offset >= landmark_->offset) {
      awaits_landmark_ = false;
      is_same = mark == landmark_;
      if (!is_same) return false;
    }
    if (message.offset < next_) return true;
    next_ = message.offset + 1;
    if (!awaits_landmark_) {
      landmark_ = mark;
      needed_ = next_;
    }
    if (old_time_ && message.time >= 0 && message.time <= *old_time_) return true;
    old_time_.reset();
    take(message, mark);
    return true;
  });
  if (!is_same)
    start_over(
        fmt::format("offset {} no longer has the message that was read there", landmark_->offset));
  return is_same;
}

bool Trail::find_place() {
  const auto [begin, end] = fetcher_.range();
  if (landmark_ && end <= landmark_->offset) {
    start_over(fmt::format("offset {} was read, and it now ends before offset {}",
                           landmark_->offset, end));
    return false;
  }
  if (!needed_) needed_ = origin_ = begin;
  if (begin > *needed_) {
    on_gap_(fmt::format("the broker has deleted offsets {} to {}, which the cluster lacks",
                        *needed_, begin - 1));
    needed_ = begin;
  }
  awaits_landmark_ = landmark_ && landmark_->offset >= begin;
  last_message_ = {};
  fetcher_.seek(std::max(begin, awaits_landmark_ ? std::min(next_, landmark_->offset) : next_));
  return true;
}

// A broker that has lost the end of a partition still has its start, which must not count again.
void Trail::start_over(const std::string& why) {
  on_gap_(why +
          ": the topic was made anew, or has lost messages, or is of other brokers and needs "
          "another --sensor");
  old_time_ = landmark_->time;
  next_ = 0;
  needed_.reset();
  landmark_.reset();
}

}  // namespace tidecp::kafka

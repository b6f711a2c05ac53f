#include "tools/kafka/trail.h"

#include <fmt/format.h>

#include <utility>

namespace tidecp::kafka {

using enum Fetcher::Item::Kind;

Trail::Trail(Client& client, int32_t partition, const Policy& policy, const Cursor& stored,
             OnGap on_gap, Say say)
    : client_(client),
      partition_(partition),
      fetcher_(client, partition),
      policy_(policy),
      on_gap_(std::move(on_gap)),
      say_(std::move(say)),
      next_(stored.context),
      needed_(stored.needed()),
      landmarks_(stored.bearings.landmarks) {}

void Trail::follow(absl::FunctionRef<void(const Message&)> begin, Take take) {
  if (fetcher_.is_lost()) find_place();
  if (has_forked_) return;
  bool is_damaged = false;
  bool has_begun = false;
  fetcher_.fetch([&](const Item& item) {
    if (item.kind == kMessage && item.message.offset >= next_ && !std::exchange(has_begun, true))
      begin(item.message);
    if (!meet(item, take)) return false;
    is_damaged = item.kind == kDamage;
    if (is_damaged && item.message.offset >= needed_ && item.message.offset != damage_.offset) {
      damage_ = {item.message.offset, 0, std::string(item.message.payload)};
    }
    return true;
  });
  if (is_damaged) pass_damage();
}

void Trail::find_place() {
  const auto [begin, end] = fetcher_.range();
  const int64_t last = landmarks_.last_offset();
  if (const int64_t read = std::max(last, needed_ - 1); end <= read) {
    return fork(fmt::format("offset {} was read, and it now ends before offset {}", read, end));
  }
  if (begin > needed_) {
    on_gap_(fmt::format("the broker has deleted offsets {} to {}, which the cluster lacks", needed_,
                        begin - 1));
    needed_ = begin;
  }
  const bool has_landmark = last >= begin;
  pass_ = {std::clamp(has_landmark ? std::min(next_, last) : next_, begin, std::max(begin, end)),
           has_landmark};
  fetcher_.seek(pass_.position);
}

bool Trail::meet(const Item& item, Take take) {
  const Message& message = item.message;
  const Mark mark = Mark::of(message);
  if (may_follow_change(item) || !passes_landmark(item, mark)) return false;
  account_for(item);
  if (item.kind == kEnd) is_at_end_ = pass_.has_ended = true;
  if (item.kind != kMessage || message.offset < next_) return true;
  is_at_end_ = false;
  next_ = message.offset + 1;
  if (message.offset > landmarks_.last_offset()) landmarks_.add(mark);
  take(message, mark);
  return true;
}

// Kafka's protocol shows that a partition was cut or made anew only while it is shorter than it
// was. So wherever that may have happened, the trail gives up its place and looks for the landmark.
bool Trail::may_follow_change(const Item& item) {
  if (item.kind != kMessage) return false;
  const Time now = std::chrono::steady_clock::now();
  const Time before = std::exchange(pass_.time, now);
  const std::optional<int32_t> broker = std::exchange(pass_.broker, item.broker);
  return broker && !pass_.awaits_landmark &&
         (pass_.has_ended || broker != item.broker || now > before + policy_.doubtful_pause);
}

bool Trail::passes_landmark(const Item& item, const Mark& mark) {
  const int64_t last = landmarks_.last_offset();
  if (!pass_.awaits_landmark || (item.kind != kEnd && mark.offset < last)) return true;
  if (item.kind == kDamage && mark.offset == last) return true;
  if (item.kind == kEnd && mark.offset <= last) return false;  // find_place() asks for the end.
  pass_.awaits_landmark = false;
  if (item.kind == kMessage && mark.offset == last &&
      landmarks_.judge(mark) == Landmarks::Verdict::kRead) {
    return true;
  }
  fork(fmt::format("offset {} no longer has the message that was read there", last));
  return false;
}

// Offsets with no message hold a transaction's marker, are of an aborted one, or were compacted.
void Trail::account_for(const Item& item) {
  const int64_t offset = item.message.offset;
  if (offset > needed_ && offset > pass_.position + item.markers) {
    if (const int64_t gone = offset - needed_ - count_filled(needed_, offset); gone > 0) {
      on_gap_(fmt::format(
          "the broker has deleted {} of offsets {} to {}, which the cluster lacks: the topic must "
          "not be compacted",
          gone, needed_, offset - 1));
    }
  }
  pass_.position = offset + (item.kind == kMessage ? 1 : 0);
  needed_ = std::max(needed_, pass_.position);
}

// How many of these offsets the broker has anything at.
int64_t Trail::count_filled(int64_t from, int64_t to) {
  if (!with_aborted_) with_aborted_.emplace(client_.with_aborted());
  int64_t filled = 0;
  Fetcher(*with_aborted_, partition_).scan(from, [&](const Item& item) {
    const bool is_inside = item.kind == kMessage && item.message.offset < to;
    filled += item.markers + (is_inside ? 1 : 0);
    return is_inside;
  });
  return filled;
}

// For the batch at the pass's position. A fetch from any of its offsets fails at its first.
void Trail::pass_damage() {
  const int64_t first = pass_.position;
  const bool is_needed = first >= needed_;
  if (is_needed && ++damage_.attempts < policy_.damaged_fetches) return;
  int64_t low = first + 1;
  for (int64_t high = fetcher_.range().end; low < high;) {
    const int64_t probe = low + std::min((high - low) / 2, low - first - 1);
    fetcher_.scan(probe, [&](const Item& item) {
      const bool is_inside = item.kind == kDamage && item.message.offset == first;
      is_inside ? low = probe + 1 : high = probe;
      return false;
    });
  }
  if (is_needed) {
    on_gap_(fmt::format("offsets {} to {} cannot be read: {}", first, low - 1, damage_.cause));
    needed_ = low;
  }
  pass_ = {low, pass_.awaits_landmark && landmarks_.last_offset() >= low};
  fetcher_.seek(low);
}

void Trail::fork(const std::string& why) {
  on_gap_(why +
          ": the topic was made anew, or has lost messages, or is of other brokers and needs "
          "another --sensor");
  has_forked_ = true;
}

// A broker that has lost the end of a partition still has its start, which must not count again.
Trail::Fork Trail::find_fork() {
  using enum Landmarks::Verdict;
  const int64_t start = find_common_offset(fetcher_.range());
  Fork fork{start, start, landmarks_};
  fetcher_.scan(start, [&](const Item& item) {
    if (item.kind != kMessage) return false;
    const Landmarks::Verdict verdict = landmarks_.judge(Mark::of(item.message));
    if (verdict == kRead || verdict == kLikelyRead) fork.first_new = item.message.offset + 1;
    if (verdict == kRead) fork.first_unproven = fork.first_new;
    return verdict != kNew;
  });
  fork.landmarks.cut(fork.first_unproven);
  if (fork.first_unproven < fork.first_new) {
    say_(fmt::format(
        "offsets {} to {} may have been read before, so their rows are stored as unsure",
        fork.first_unproven, fork.first_new - 1));
  }
  return fork;
}

// That of a late landmark that is still there, or else the partition's start.
int64_t Trail::find_common_offset(Fetcher::Range range) {
  const int64_t top = std::min(range.end - 1, landmarks_.last_offset());
  for (int64_t offset = landmarks_.offset_up_to(top); offset > range.begin;
       offset = landmarks_.offset_up_to(offset - 1 - (top - offset))) {
    bool is_there = false;
    fetcher_.scan(offset, [&](const Item& item) {
      is_there = item.kind == kMessage &&
                 landmarks_.judge(Mark::of(item.message)) == Landmarks::Verdict::kRead;
      return false;
    });
    if (is_there) return offset;
  }
  return range.begin;
}

}  // namespace tidecp::kafka

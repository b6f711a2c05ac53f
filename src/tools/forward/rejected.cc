#include <algorithm>
#include <deque>

#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/warnings.h"

namespace tidecp::forward {
namespace {

using Clock = std::chrono::steady_clock;

// A rejection is mostly of the receiver's settings, and then no event may pass another. But it may
// be of one event, which must not hold up the rest. Only trying the rest can tell the two apart.
class KeepsRejected final : public Receiver {
 public:
  explicit KeepsRejected(std::unique_ptr<Receiver> receiver) : receiver_(std::move(receiver)) {}

  size_t deliver(std::span<const Event> events) override {
    if (!last_was_taken_ || Clock::now() >= next_retry_) retry();
    const auto behind = std::ranges::find_if(
        events, [&](const Event& it) { return first_of_finding(it) != kept_.end(); });
    if (behind == events.begin()) return keep(events.front());
    try {
      const size_t count = receiver_->deliver({events.begin(), behind});
      last_was_taken_ = true;
      rejected_since_.reset();
      events_ += count;
      return count;
    } catch (const Error& error) {
      if (!is_rejection(error)) throw;
      last_was_taken_ = false;
      if (!rejected_since_) rejected_since_ = Clock::now();
      if (Clock::now() < *rejected_since_ + kPolicy.longest_pause) throw;
      rejected_since_.reset();
      return keep(events.front());
    }
  }

  size_t unconfirmed() const override { return kept_.empty() ? 0 : events_ - kept_.front().index; }

  void rest(absl::FunctionRef<std::optional<Listing>()> list) override {
    if (Clock::now() >= next_retry_) retry();
    receiver_->rest(list);
  }

 private:
  struct Kept {
    uint64_t index;  // Among all events.
    Event event;
  };
  using Place = std::deque<Kept>::iterator;

  size_t keep(const Event& event) {
    kept_.push_back({events_++, event});
    return 1;
  }

  Place first_of_finding(const Event& event) {
    return std::ranges::find(kept_, finding_id(event),
                             [](const Kept& it) { return finding_id(it.event); });
  }

  // The oldest go first. While one of them is rejected, the others take turns.
  void retry() {
    next_retry_ = Clock::now() + kPolicy.longest_pause;
    while (!kept_.empty() && offer(kept_.begin())) {
    }
    while (kept_.size() > 1) {
      turn_ = turn_ % (kept_.size() - 1) + 1;
      if (!offer(first_of_finding(kept_[turn_].event))) break;
    }
  }

  bool offer(const Place& place) try {
    receiver_->deliver({&place->event, 1});
    kept_.erase(place);
    return true;
  } catch (const Error& error) {
    if (!is_rejection(error)) throw;
    warnings_.add(fmt::format("event {} is rejected, and is kept while other findings' go on",
                              id_of(kept_.front().event)),
                  error);
    return false;
  }

  const std::unique_ptr<Receiver> receiver_;
  std::deque<Kept> kept_;  // The rejected events, and the later ones of their findings.
  uint64_t events_ = 0;
  size_t turn_ = 0;
  bool last_was_taken_ = true;
  std::optional<Time> rejected_since_;  // Of the next event, which is not kept yet.
  Time next_retry_;
  Warnings warnings_;
};

}  // namespace

std::unique_ptr<Receiver> keeping_rejected(std::unique_ptr<Receiver> receiver) {
  return std::make_unique<KeepsRejected>(std::move(receiver));
}

}  // namespace tidecp::forward

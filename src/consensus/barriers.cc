#include "consensus/barriers.h"

#include <utility>

namespace tidecp::consensus {

void Barriers::receive(const ReadReply& reply) {
  constexpr size_t kMaxAnswers = 64;
  const uint64_t ticket = reply.request.ticket;
  if (reply.request.boot != replica_.boot || ticket <= answered_ || ticket > taken_) return;
  answered_ = ticket;
  if (answers_.size() == kMaxAnswers) answers_.pop_back();
  answers_.push_back(reply);
}

void Barriers::step(std::optional<NodeId> leader) {
  for (; !answers_.empty() && answers_.front().index <= replica_.commit; answers_.pop_front()) {
    passed_ = answers_.front().request.ticket;
  }
  const bool new_leader = std::exchange(asked_leader_, leader) != leader;
  if (!leader || answered_ == taken_ || !(new_leader || replica_.now >= wake_at())) return;
  asked_ = taken_;
  asked_at_ = replica_.now;
  const ReadRequest request{replica_.boot, asked_};
  replica_.send(*leader, urgent_ > answered_ ? Message(request) : PatientRead{request});
}

Time Barriers::wake_at() const {
  if (!asked_leader_ || answered_ == taken_) return kNever;
  const Timing timing = replica_.timing();
  return asked_at_ + (asked_ < taken_ ? timing.read_gap : timing.resend());
}

}  // namespace tidecp::consensus

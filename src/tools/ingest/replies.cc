#include "tools/ingest/replies.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr size_t kSlots = 1 << 18;
constexpr uint64_t kZeekSampleRows = 16;
constexpr uint64_t kMaxAnswerMicroseconds = 30'000'000;
// Exporters cut a lasting flow into records of up to half an hour.
constexpr uint64_t kMaxRecordMicroseconds = 1'900'000'000;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kSyn = 2;
constexpr uint8_t kRst = 4;
constexpr uint8_t kPush = 8;
constexpr uint8_t kAck = 16;

uint64_t flow_hash(Key from, uint64_t from_port, Key to, uint64_t to_port, uint8_t protocol) {
  return hash(from, hash(to, from_port << 24 | to_port << 8 | protocol));
}

}  // namespace

Replies::Verdict Replies::judge(const Row& row) {
  ++rows_;
  next_.is_bare = row.zeek == Row::Zeek::kBare && rows_ < kZeekSampleRows;
  next_.until = next_.is_bare ? kZeekSampleRows : 0;
  overturned_ = nullptr;
  if (row.direction && is_reply(row)) return Verdict::kReply;
  return next_.until == 0 && queue_.empty() ? Verdict::kRequest : Verdict::kWait;
}

void Replies::hold(Waiting waiting) {
  if (overturned_ == nullptr) {
    queue_.emplace_back(next_).waiting = std::move(waiting);
    return;
  }
  const Entry& reply = overturned_->entry;
  waiting.entry.own_name = std::exchange(waiting.entry.name, reply.name);
  waiting.entry.name_alone = reply.name_alone;
  waiting.entry.name_grown = reply.name_grown;
  waiting.entry.follows_header = reply.follows_header;
  waiting.entry.above = reply.above;
  waiting.entry.below = reply.below;
  waiting.entry.reply = std::make_shared<const Entry>(reply);
  *overturned_ = std::move(waiting);
}

size_t Replies::drop_bare() {
  return std::erase_if(queue_, [&](const Place& it) { return it.is_bare && it.until > rows_; });
}

void Replies::start_over() {
  requests_.clear();
  for (Place& place : queue_) place.until = 0;
}

Replies Replies::cut_at(uint64_t line) const {
  Replies cut;
  cut.rows_ = rows_;
  for (const Place& place : queue_) {
    const Entry& entry = place.waiting.entry;
    if (entry.place() >= line) break;
    cut.queue_.push_back({entry.line < line ? place.waiting : Waiting{*entry.reply}});
  }
  return cut;
}

std::optional<Replies::Waiting> Replies::release(bool hurry) {
  if (queue_.empty() || (!hurry && queue_.front().until > rows_)) return std::nullopt;
  Waiting waiting = std::move(queue_.front().waiting);
  waiting.entry.may_be_reply = queue_.front().until > rows_;
  queue_.pop_front();
  return waiting;
}

std::vector<Entry> Replies::waiting() const {
  std::vector<Entry> entries(queue_.size());
  std::ranges::transform(queue_, entries.begin(), [](const Place& it) { return it.waiting.entry; });
  return entries;
}

// `lately` is by the start of the row that is being judged.
bool Replies::was_request(uint64_t flow, bool lately) const {
  const auto slot = requests_.find(flow % kSlots);
  if (slot == requests_.end() || slot->second.flow != flow) return false;
  const auto [earlier, later] = std::minmax(slot->second.start, next_.start);
  return !lately || later - earlier <= (slot->second.was_answered ? kMaxRecordMicroseconds
                                                                  : kMaxAnswerMicroseconds);
}

bool Replies::is_reply(const Row& row) {
  const auto [src_port, protocol, flags, ack_marks_reply, microseconds] = *row.direction;
  const Key src = row.cell[flows::kSrc];
  const Key dst = row.cell[flows::kDst];
  const uint64_t dst_port = row.cell[flows::kPort].low;
  if (src_port == 0) return false;  // The log adds up flows over their source ports.
  if (ack_marks_reply && (flags & (kSyn | kAck)) == (kSyn | kAck)) return true;

  // A SYN with no ACK opens a connection whatever its ports, and scanners do send from low ones.
  const bool opens = (flags & (kSyn | kAck)) == kSyn;
  const bool alike = tier(src_port) == tier(dst_port);
  const uint64_t opposite = flow_hash(dst, dst_port, src, src_port, protocol);
  next_.flow = flow_hash(src, src_port, dst, dst_port, protocol);
  next_.start = row.seconds * 1'000'000 + microseconds;
  // NTP and the like use the same ports for every call, so an old one says nothing of a new one.
  const bool lately = alike && protocol != kTcp;
  const bool answers = was_request(opposite, lately);

  if (alike && answers) settle(opposite, opens);
  if (overturned_ != nullptr) {
    requests_.erase(opposite % kSlots);
  } else if (!opens) {
    const bool refusal = alike && (flags & (kSyn | kRst | kPush | kAck)) == (kRst | kAck);
    if (answers) requests_[opposite % kSlots].was_answered = true;
    if (answers || refusal || tier(src_port) < tier(dst_port)) return true;
    if (alike && !was_request(next_.flow, lately)) next_.until = rows_ + kRowsOfDoubt;
  }
  const bool goes_on = lately && was_request(next_.flow, true);
  Request& request = requests_[next_.flow % kSlots];
  request = {next_.flow, next_.start, overturned_ != nullptr || (goes_on && request.was_answered)};
  return false;
}

// Settles the doubt about the opposite flow, if it is waiting.
void Replies::settle(uint64_t opposite, bool certain) {
  const auto place = std::ranges::find_if(
      queue_, [&](const Place& other) { return other.until != 0 && other.flow == opposite; });
  if (place == queue_.end()) return;
  place->until = 0;
  if (certain || next_.start < place->start) overturned_ = &place->waiting;
}

}  // namespace tidecp::ingest

#include "tools/ingest/series/followers.h"

#include <absl/strings/escaping.h>

#include "base/bytes.h"
#include "tools/ingest/series/roster.h"

namespace tidecp::ingest {
namespace {

constexpr uint32_t kFormat = 1;
constexpr size_t kSampleFlows = 28;  // The cluster takes 1,024 characters.
constexpr Duration kSampleTime = parsers::kFlowAfterlife * 1us;
constexpr Duration kBusyInterval = 5s;  // Between the exchanges of a sample that is full.

// A few broadcasts are alike in any two networks.
constexpr size_t kTellingCopies = 8;
constexpr Duration kYieldTime = 30min;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

// A sample that is mostly of this run's observers is of the same logs. So may one be that has not
// changed since this run began.
void Followers::list(Feed& feed) {
  const Slots found = destination_.cursors(feed.prefix);
  feed.own = {feed.own.producer, "", found.first_seq};
  feed.others.clear();
  const bool is_first = std::exchange(feed.exchanged_at, now()) == Time();
  for (const Slot& slot : found.slots) {
    if (slot.producer == feed.own.producer) feed.own = slot;
    if (is_first) feed.inherited.insert(slot.cursor);
    if (feed.inherited.contains(slot.cursor)) continue;
    const Bytes bytes = bytes_of(slot);
    wire::Reader reader(bytes);
    reader.format("a follower's sample of flows", kFormat, kFormat);
    const auto sample = reader.get<std::vector<Listed>>();
    const auto is_own = [&](const Listed& it) { return observers_.contains(it.flow.observer); };
    if (slot.producer == feed.own.producer ||
        2 * std::ranges::count_if(sample, is_own) > std::ssize(sample))
      continue;
    for (const Listed& it : sample) feed.others[it.flow.ends].push_back(it);
  }
  // Of two that have both counted a flow the higher observer yields, and of two that have both
  // yielded the lower counts again.
  for (const auto& [own, since] : feed.sample) {
    const Listed* const copy = copy_of(feed, own.flow);
    if (copy == nullptr || copy->is_unsure != own.is_unsure) continue;
    const bool is_lower = own.flow.observer < copy->flow.observer;
    if (is_lower && own.is_unsure) observers_[own.flow.observer].copies.clear();
    if (!is_lower && !own.is_unsure) note(feed, own.flow);
  }
}

void Followers::put(Feed& feed, int64_t time) try {
  wire::Writer writer;
  writer.put(kFormat);
  writer.varint(feed.sample.size());
  for (const auto& [listed, since] : feed.sample) writer.put(listed);
  destination_.put(feed.own, absl::WebSafeBase64Escape(writer.take()),
                   (time + parsers::kMaxSilence) / parsers::kSecond, {}, false);
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;  // Otherwise a twin of this follower has done it.
}

bool Followers::yields(uint16_t observer) {
  Observer& it = observers_[observer];
  if (!it.copies.empty() && now() > it.copied_at + kYieldTime) it.copies.clear();
  return it.copies.size() == kTellingCopies;
}

// One that counts comes first.
const Followers::Listed* Followers::copy_of(const Feed& feed, const Entry& own) {
  const auto alike = feed.others.find(own.ends);
  if (alike == feed.others.end()) return nullptr;
  const Listed* found = nullptr;
  for (const Listed& it : alike->second) {
    if (it.flow.client_is_first == own.client_is_first &&
        std::abs(it.flow.time - own.time) <= parsers::kMaxSkew && (!found || found->is_unsure)) {
      found = &it;
    }
  }
  return found;
}

// Returns whether another follower counts the flow.
bool Followers::note(const Feed& feed, const Entry& own) {
  const Listed* const copy = copy_of(feed, own);
  if (copy == nullptr || copy->is_unsure) return false;
  auto& [copies, copied_at] = observers_[own.observer];
  copied_at = now();
  if (copies.size() < kTellingCopies && std::ranges::count(copies, own.ends) == 0)
    copies.push_back(own.ends);
  return true;
}

// The last of them may show that an observer has to yield, which then holds for all.
void Followers::judge(const Feed& feed, std::span<Listed> flows) {
  for (Listed& it : flows) it.is_unsure |= note(feed, it.flow);
  for (Listed& it : flows) it.is_unsure |= yields(it.flow.observer);
}

std::vector<uint64_t> Followers::doubt(const std::deque<parsers::Start>& starts, uint32_t device,
                                       std::string_view header) {
  if (starts.empty()) return {};
  const std::lock_guard lock(mutex_);
  Feed& feed = feeds_[std::string(header)];
  if (feed.prefix.empty()) {
    feed.prefix = feed_prefix(plan_, header, "-live");
    feed.own.producer = fmt::format("{}{:x}", feed.prefix, device);
  }
  std::erase_if(feed.sample, [](const auto& it) { return now() > it.second + kSampleTime; });
  std::vector<Listed> flows;
  for (const auto& [ends, time, observer, client_is_first, record] : starts) {
    flows.push_back({{ends, time, observer, client_is_first}});
    observers_.try_emplace(observer);
  }
  const auto is_full = [&] { return feed.sample.size() == kSampleFlows; };
  const bool is_due = !is_full() || now() > feed.exchanged_at + kBusyInterval;
  if (is_due) list(feed);
  judge(feed, flows);
  const auto key = [](const auto& it) { return it.first.flow.ends; };
  for (const Listed& it : flows) {
    if (is_full() && it.flow.ends >= key(feed.sample.back())) continue;
    if (is_full()) feed.sample.pop_back();
    feed.sample.emplace(std::ranges::lower_bound(feed.sample, it.flow.ends, {}, key), it, now());
  }
  // One that is alone and quiet is spared a batch for each pass.
  if (is_due && (feed.own.cursor.empty() || !feed.others.empty() || is_full())) {
    put(feed, starts.back().time);
    list(feed);
    judge(feed, flows);
  }
  std::vector<uint64_t> records;
  for (size_t at = 0; at < flows.size(); ++at) {
    if (flows[at].is_unsure) records.push_back(starts[at].record);
  }
  if (!records.empty() && !std::exchange(has_warned_, true)) {
    report_.say(
        "another follower has some of these flows from another router, so rows are stored as "
        "unsure. Follow both logs in one run");
  }
  return records;
}

}  // namespace tidecp::ingest

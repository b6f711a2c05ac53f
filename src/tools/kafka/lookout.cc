#include "tools/kafka/lookout.h"

#include <numeric>
#include <ranges>

#include "tools/kafka/payload.h"

namespace tidecp::kafka {
namespace {

using parsers::Copy;
using parsers::Row;

// These are in the milliseconds of a message's time. A reader sees what arrives within kLead after
// its message, since that may be its opposite, or may have been written earlier.
constexpr int64_t kLead = 1000;
constexpr int64_t kReadAhead = 5 * kLead;
constexpr int64_t kMemory = parsers::kMaxReportGap / 1000;

constexpr int64_t kMostEarlierMessages = 1 << 19;
constexpr uint64_t kSampledOneIn = 64;  // Of the connections, after a partition's first rows.

int64_t wall_time() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

bool names_router(const Row& row) {
  return row.kind == Row::Kind::kEntry && row.sighting && row.sighting->names_observer;
}

}  // namespace

bool Lookout::Reader::compare(const Message& message, std::span<Row> rows) {
  if (partitions_ == 1 || std::ranges::none_of(rows, names_router)) return true;
  if ((message.time > clear_until_ || round_ != lookout_.round_) && !await(message.time))
    return false;
  const Arrival arrival{message.time, partition_};
  for (Row& row : rows) {
    if (!names_router(row) || !FirstRecords::may_begin(row)) continue;
    parsers::Sighting& record = *row.sighting;
    const Copy copy =
        std::max(lookout_.records_.copy_of(row, arrival), is_blind_ ? Copy::kPerhaps : Copy::kNo);
    if (copy == Copy::kYes) copiers_.insert(record.observer);
    if (copiers_.contains(record.observer))
      record.copy = record.has_windows ? std::min(copy, Copy::kPerhaps) : copy;
    if (row.ends.rise == 0 && record.way == parsers::Way::kUnknown &&
        lookout_.records_.has_request(row, arrival)) {
      record.way = parsers::Way::kReply;
    }
  }
  return true;
}

bool Lookout::Reader::await(int64_t time) {
  std::unique_lock lock(lookout_.mutex_);
  lookout_.positions_[partition_] = time;
  if (!std::exchange(has_joined_, true)) lookout_.join(partitions_, time);
  lookout_.changed_.notify_all();
  for (;; lookout_.changed_.wait_for(lock, Fetcher::kWait)) {
    // A time that lies ahead of this machine's does not show how new its message is.
    const int64_t now = wall_time();
    const int64_t present = time > now + kLead ? time : now - kLead;
    round_ = lookout_.round_;
    clear_until_ = time + kReadAhead;
    is_blind_ = false;
    for (const Tap& tap : lookout_.taps_) {
      const bool is_reading = tap.state == Tap::State::kReading;
      clear_until_ = std::min(clear_until_,
                              is_reading ? std::max(tap.time, INT64_MIN / 2) - kLead - 1 : present);
      is_blind_ |= tap.state == Tap::State::kUnreadable;
    }
    if (time <= clear_until_) return true;
    is_current_ |= time > present;
    if (!is_wanted_()) return false;
  }
}

void Lookout::Reader::rest() {
  const std::scoped_lock lock(lookout_.mutex_);
  if (lookout_.positions_.erase(partition_) > 0) lookout_.changed_.notify_all();
}

Lookout::~Lookout() {
  for (Tap& tap : taps_) tap.thread.request_stop();
}

void Lookout::join(int32_t partitions, int64_t time) {
  if (!client_) client_.emplace(source_);
  if (time + kReadAhead < from_) {
    ++round_;
    from_ = time;
    records_.clear();
    for (Tap& tap : taps_)
      std::tie(tap.state, tap.time) = std::pair(Tap::State::kReading, INT64_MIN);
  }
  while (std::ssize(taps_) < partitions) {
    Tap& tap = taps_.emplace_back(static_cast<int32_t>(taps_.size()));
    tap.thread = std::jthread([this, &tap](const std::stop_token& stop) { watch(tap, stop); });
  }
}

int64_t Lookout::slowest() const {
  return positions_.empty() ? INT64_MIN / 2 : std::ranges::min(std::views::values(positions_));
}

// An offset well before the messages of that time.
int64_t Lookout::find_start(Fetcher& fetcher, int64_t time) {
  const auto [begin, end] = fetcher.range();
  const auto is_before = [&](int64_t offset, int64_t limit) {
    bool is_earlier = offset <= begin;
    if (is_earlier) return true;
    fetcher.scan(offset, [&](const Fetcher::Item& item) {
      is_earlier = item.kind == Fetcher::Item::Kind::kMessage && item.message.time < limit;
      return false;
    });
    return is_earlier;
  };
  int64_t low = begin;
  for (int64_t high = end; high - low > kMostEarlierMessages;) {
    const int64_t middle = std::midpoint(low, high);
    (is_before(middle, time) ? low : high) = middle;
  }
  return is_before(low, time - kMemory) ? low : std::max(begin, low - kMostEarlierMessages);
}

void Lookout::watch(Tap& tap, const std::stop_token& stop) {
  Fetcher fetcher(*client_, tap.partition);
  PayloadParser parser(run_.options);
  int64_t rows = 0;
  std::optional<int64_t> next;
  int64_t step = 1;  // Over damage.
  int64_t previous = INT64_MIN;
  Time last_answer = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const auto is_due = [&] {
    return tap.state != Tap::State::kReading || tap.time <= slowest() + kReadAhead;
  };
  for (uint64_t round = 0; changed_.wait(lock, stop, is_due) && !stop.stop_requested();) {
    if (std::exchange(round, round_) != round_) next.reset();
    const int64_t from = from_ = std::max(from_, slowest());
    records_.keep_from(from - kMemory);
    auto [state, time] = std::pair(tap.state, tap.time);
    lock.unlock();
    const auto take = [&](const Fetcher::Item& item) {
      const Message& message = item.message;
      state = item.kind == Fetcher::Item::Kind::kEnd ? Tap::State::kAtEnd : Tap::State::kReading;
      if (item.kind == Fetcher::Item::Kind::kDamage) *next += std::exchange(step, 2 * step);
      if (item.kind != Fetcher::Item::Kind::kMessage) return true;
      next = message.offset + 1;
      step = 1;
      time = std::min(std::exchange(previous, message.time), message.time);  // One may be a stray.
      if (message.time < from - kMemory) return true;
      for (const Row& row : parser.parse(message.payload)) {
        if (!names_router(row)) continue;
        if (++rows <= run_.policy.longest_turn || row.ends.key % kSampledOneIn == 0)
          placement_.note_record(row, tap.partition, message.offset);
        if (FirstRecords::may_begin(row)) records_.add(row, {message.time, tap.partition});
      }
      return true;
    };
    try {
      if (!next || fetcher.is_lost()) {
        if (!next) next = find_start(fetcher, from);
        const auto [begin, end] = fetcher.range();
        next = std::clamp(*next, begin, std::max(begin, end));
        fetcher.seek(*next);
      }
      fetcher.fetch(take);
      last_answer = std::chrono::steady_clock::now();
    } catch (const Error&) {  // The partition's own reader names the cause.
      if (std::chrono::steady_clock::now() > last_answer + run_.policy.fault_interval)
        state = Tap::State::kUnreadable;
      std::this_thread::sleep_for(Fetcher::kWait);
    }
    lock.lock();
    if (round == round_) std::tie(tap.state, tap.time) = std::pair(state, time);
    changed_.notify_all();
  }
}

}  // namespace tidecp::kafka

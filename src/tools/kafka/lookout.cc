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

int64_t seek_near(Fetcher& fetcher, int64_t offset) {
  const auto [begin, end] = fetcher.range();
  offset = std::clamp(offset, begin, std::max(begin, end));
  fetcher.seek(offset);
  return offset;
}

// A silent broker looks like one with nothing new, so it is asked where the partition ends.
class EndCheck {
 public:
  void note(const Fetcher::Item& item) {
    if (item.kind == Fetcher::Item::Kind::kDamage) return;
    reached_ = item.message.offset + (item.kind == Fetcher::Item::Kind::kMessage ? 1 : 0);
  }

  // Throws kUnavailable.
  void ask(const Fetcher& fetcher) {
    const int64_t now = wall_time();
    if (end_ || std::abs(now - asked_at_) < Fetcher::kWait / 1ms) return;
    end_ = fetcher.range().end;
    asked_at_ = now;
  }

  // The time of the last question, once all that the broker had then is read.
  std::optional<int64_t> take_whole_at() {
    if (!end_ || reached_ < *end_) return std::nullopt;
    end_.reset();
    return asked_at_;
  }

 private:
  std::optional<int64_t> end_;
  int64_t asked_at_ = 0;
  int64_t reached_ = 0;
};

}  // namespace

bool Lookout::Reader::compare(const Message& message, std::span<Row> rows) {
  if (partitions_ == 1 || std::ranges::none_of(rows, names_router)) return true;
  if ((message.time > clear_until_ || round_ != lookout_.round_) && !await(message.time))
    return false;
  const Arrival arrival{message.time, partition_};
  for (Row& row : rows) {
    if (!names_router(row) || !FirstRecords::may_begin(row)) continue;
    parsers::Sighting& record = *row.sighting;
    Copy copy = lookout_.records_.copy_of(row, arrival);
    if (copy != Copy::kNo) {
      copiers_.insert(record.observer);
    } else if (copiers_.contains(record.observer) &&
               (is_blind_ || lookout_.records_.may_lack(row))) {
      copy = Copy::kPerhaps;
    }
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
  for (const int64_t began = wall_time();; lookout_.changed_.wait_for(lock, Fetcher::kWait)) {
    // A time that lies ahead of this machine's does not show how new its message is.
    const int64_t now = wall_time();
    const bool is_ahead = time > now + kLead;
    const int64_t present = is_ahead ? time : now - kLead;
    round_ = lookout_.round_;
    clear_until_ = time + kReadAhead;
    is_blind_ = false;
    for (const Tap& tap : lookout_.taps_) {
      const int64_t whole_at = std::max(tap.whole_at, INT64_MIN / 2);
      int64_t clear = std::max(std::max(tap.time, INT64_MIN / 2) - 1, whole_at) - kLead;
      if (tap.state == Tap::State::kUnreadable || (is_ahead && whole_at >= began - kLead))
        clear = std::max(clear, present);
      clear_until_ = std::min(clear_until_, clear);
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
  if (!client_) {
    Source lean = source_;  // Messages take far more memory than their packed bytes.
    if (!lean.settings.contains("max.partition.fetch.bytes"))
      lean.settings.try_emplace("fetch.message.max.bytes", "262144");
    client_.emplace(lean);
  }
  if (time + kReadAhead < from_) {
    ++round_;
    from_ = time;
    records_.clear();
    for (Tap& tap : taps_)
      std::tie(tap.state, tap.time, tap.whole_at) =
          std::tuple(Tap::State::kReading, INT64_MIN, INT64_MIN);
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

// `count` is how many rows with a router the partition has had.
void Lookout::note(std::span<const Row> rows, const Message& message, int32_t partition,
                   int64_t& count) {
  for (const Row& row : rows) {
    if (!names_router(row)) continue;
    if (++count <= run_.policy.longest_turn || row.ends.key % kSampledOneIn == 0)
      placement_.note_record(row, partition, message.offset);
    if (FirstRecords::may_begin(row)) records_.add(row, {message.time, partition});
  }
}

void Lookout::watch(Tap& tap, const std::stop_token& stop) {
  Fetcher fetcher(*client_, tap.partition);
  PayloadParser parser(run_.options);
  int64_t rows = 0;
  std::optional<int64_t> next;
  int64_t step = 1;  // Over damage.
  int64_t previous = INT64_MIN;
  EndCheck end_check;
  Duration silence = 0s;  // How long it has tried in vain.
  std::unique_lock lock(mutex_);
  const auto is_due = [&] {
    return tap.state != Tap::State::kReading || tap.time <= slowest() + kReadAhead;
  };
  for (uint64_t round = 0; changed_.wait(lock, stop, is_due) && !stop.stop_requested();) {
    if (std::exchange(round, round_) != round_) next.reset();
    const int64_t from = from_ = std::max(from_, slowest());
    records_.keep_from(from - kMemory);
    auto [state, time, whole_at] = std::tuple(tap.state, tap.time, tap.whole_at);
    const bool is_needed = !positions_.empty();
    lock.unlock();
    const Time began = std::chrono::steady_clock::now();
    bool has_news = false;
    const auto take = [&](const Fetcher::Item& item) {
      const Message& message = item.message;
      state = item.kind == Fetcher::Item::Kind::kEnd ? Tap::State::kAtEnd : Tap::State::kReading;
      has_news = true;
      end_check.note(item);
      if (item.kind == Fetcher::Item::Kind::kDamage) *next += std::exchange(step, 2 * step);
      if (item.kind != Fetcher::Item::Kind::kMessage) return true;
      next = message.offset + 1;
      step = 1;
      time = std::min(std::exchange(previous, message.time), message.time);  // One may be a stray.
      if (message.time >= from - kMemory)
        note(parser.parse(message.payload), message, tap.partition, rows);
      return true;
    };
    try {
      if (!next || fetcher.is_lost()) {
        next = seek_near(fetcher, next ? *next : find_start(fetcher, from));
        end_check = {};
      }
      fetcher.fetch(take);
      if (is_needed && state != Tap::State::kReading) end_check.ask(fetcher);
    } catch (const Error&) {  // The partition's own reader names the cause.
      std::this_thread::sleep_for(Fetcher::kWait);
    }
    if (const std::optional<int64_t> asked_at = end_check.take_whole_at()) {
      whole_at = *asked_at;
      has_news = true;
      if (state == Tap::State::kUnreadable) state = Tap::State::kAtEnd;
    }
    if (has_news) silence = 0s;
    if (!has_news && is_needed) silence += std::chrono::steady_clock::now() - began;
    if (silence > run_.policy.fault_interval) state = Tap::State::kUnreadable;
    lock.lock();
    if (round == round_)
      std::tie(tap.state, tap.time, tap.whole_at) = std::tuple(state, time, whole_at);
    changed_.notify_all();
  }
}

}  // namespace tidecp::kafka

#include "tools/ingest/upload.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

namespace tidecp::ingest {
namespace {

using Step = Matcher::Step;

constexpr size_t kMaxConflictsInARow = 100;

// Each costs a request whenever a followed log grows.
constexpr size_t kCheckedChains = 16;

constexpr size_t kParts = Destination::kParts;

// The longest that an entry of a pipe waits for its batch to fill.
constexpr Duration kLinger = 1s;

// In the whole process.
std::atomic<size_t> chains_in_flight = 0;
std::atomic<size_t> uploads_in_flight = 0;

Time now() { return std::chrono::steady_clock::now(); }

tensor::Entries part_of(const tensor::Entries& batch, size_t part) {
  const auto cut = [&](const auto& all, auto& some) {
    some.assign(all.begin() + all.size() * part / kParts,
                all.begin() + all.size() * (part + 1) / kParts);
  };
  tensor::Entries some(batch.modes());
  for (int mode = 0; mode < batch.modes(); ++mode) cut(batch.keys[mode], some.keys[mode]);
  cut(batch.counts, some.counts);
  return some;
}

}  // namespace

Upload::Upload(Input& input, Log& log, const Options& options, const Settings& settings,
               const Starts& starts, Destination& destination, Matcher::Note note)
    : input_(input),
      log_(log),
      modes_(options.schema.modes()),
      settings_(settings),
      starts_(starts),
      destination_(destination),
      note_(std::move(note)) {
  start();
}

// An id that is too old to compare is taken all the same, and the receipts say by what.
bool Upload::step(bool complete) {
  try {
    const bool has_more = advance(complete);
    if (has_lost_rows_.exchange(false)) {
      log_.add_fault(
          "the cluster was restored, and lacks earlier rows that a pipe cannot give again");
    }
    return has_more;
  } catch (const Error& error) {
    flights_.clear();  // It waits for them.
    const bool is_taken = error.code() == Code::kConflict || error.code() == Code::kGone;
    if (!is_taken || ++conflicts_ > kMaxConflictsInARow) throw;
  }
  std::this_thread::sleep_for((conflicts_ - 1) * 5ms);  // The receipts may lag a little.
  log_.rewind();
  start();
  return true;
}

bool Upload::finds_sent(uint64_t entries) {
  while (safe() < entries && matcher_->next(true) == Step::kProgress) {
  }
  return safe() >= entries;
}

bool Upload::advance(bool complete) {
  const Time due = now() + kLinger;
  for (size_t taken = 0; taken < settings_.batch_entries; ++taken) {
    const Step step = matcher_->next(complete);
    is_blocked_ = step == Step::kBlocked;
    if (step == Step::kNew) add(matcher_->entry());
    if (step == Step::kRestart) {
      ++rival_;
      log_.rewind();
      start();
      return true;
    }
    const bool may_wait = input_.is_pipe() && now() < due;
    if (is_blocked_ || (step == Step::kNothing && (!may_wait || log_.ended()))) {
      flush();
      has_paused_ = true;
      return false;
    }
    if (input_.is_pipe() && !may_wait) break;
  }
  if (!may_grow()) send();
  return true;
}

// Of the entries that all uploads together may have in flight, beyond a batch each.
size_t Upload::share() const {
  return settings_.growth_entries / std::max<size_t>(uploads_in_flight, 1);
}

bool Upload::may_grow() const {
  return batch_.size() + settings_.batch_entries <= share() && !flights_.empty() &&
         flights_.back().landed.wait_for(0s) != std::future_status::ready;
}

void Upload::add(const Entry& entry) {
  if (chains_ != matcher_->chains()) {
    send();
    chains_ = matcher_->chains();
    producer_ = matcher_->producer();
    next_seq_ = matcher_->first_seq();
    lone_entries_ = Matcher::kLoneEntries;
  }
  batch_.append(std::span(entry.cell).first(modes_), entry.count);
  if (lone_entries_ > 0) {
    --lone_entries_;
    full_.push_back(std::exchange(batch_, {}));
  }
}

// The next batch is read while this one is in flight.
void Upload::send(std::launch launch) {
  if (!batch_.empty()) full_.push_back(std::exchange(batch_, {}));
  if (full_.empty()) return;
  while (has_landed() || is_flying(producer_) || is_crowded()) await_oldest();

  if (std::exchange(has_paused_, false)) require_earlier_batches();

  Flight flight{producer_};
  for (const tensor::Entries& batch : full_) flight.entries += batch.size();
  const uint64_t first = std::exchange(next_seq_, next_seq_ + full_.size());
  ++chains_in_flight;
  if (unlanded_++ == 0) ++uploads_in_flight;
  flight.landed =
      std::async(launch, [this, producer = producer_, first, batches = std::exchange(full_, {})] {
        const absl::Cleanup landed = [this] {
          --chains_in_flight;
          if (--unlanded_ == 0) --uploads_in_flight;
        };
        uint64_t seq = first;
        for (const tensor::Entries& batch : batches) put(producer, seq, batch);
        return seq;
      });
  flights_.push_back(std::move(flight));
}

// A batch that is too large for the cluster goes in parts, which take a seq each.
void Upload::put(const std::string& producer, uint64_t& seq, const tensor::Entries& batch) {
  const auto put_whole = [&] {
    outside_window_ += input_.is_pipe() ? put_from_pipe(producer, seq, batch)
                                        : destination_.put(producer, seq, batch);
    sent_ += batch.size();
    ++seq;
  };
  try {
    put_whole();
    return;
  } catch (const Error& error) {
    if (error.code() != Code::kTooLarge || batch.size() < kParts) throw;
  }
  const uint64_t first = seq;
  try {
    for (size_t part = 0; part < kParts; ++part) put(producer, seq, part_of(batch, part));
  } catch (const Error& error) {
    if (error.code() != Code::kConflict || seq != first) throw;
    // An attempt that got no answer may have been admitted since, and a pipe cannot be read again.
    if (!input_.is_pipe()) destination_.require_all_before(producer, seq);
    put_whole();
  }
}

// A pipe goes on after a restore with its next seq. The gap keeps a later run of the same log from
// counting the rows behind it twice.
uint64_t Upload::put_from_pipe(const std::string& producer, uint64_t seq,
                               const tensor::Entries& batch) {
  try {
    return destination_.put(producer, seq, batch);
  } catch (const Error& error) {
    if (error.code() != Code::kConflict) throw;
  }
  check_pipe(producer, seq);
  return destination_.put_despite_restore(producer, seq, batch);
}

void Upload::check_pipe(const std::string& producer, uint64_t next) try {
  destination_.require_all_before(producer, next);
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;
  has_lost_rows_ = true;
}

void Upload::see(const std::string& producer, uint64_t next) {
  if (next == 0) return;
  if (const auto known = std::ranges::find(seen_, producer, &Seen::producer);
      known != seen_.end()) {
    next = std::max(next, known->next);
    seen_.erase(known);
  }
  seen_.push_back({producer, next});
  if (seen_.size() > kCheckedChains) seen_.pop_front();
}

// Only the ids show a restore after which other batches were sent. The chains that were seen last
// show one in a cluster without ids, and asking for them waits until the cluster has resumed.
void Upload::require_earlier_batches() {
  see(producer_, next_seq_);
  for (const auto& [producer, next] : seen_) {
    if (input_.is_pipe() && (has_forgotten_ || producer != producer_)) {
      check_pipe(producer, next);
    } else {
      destination_.require_all_before(producer, next);
    }
  }
  if (!input_.is_pipe() && destination_.current_ids() != ids_) {
    throw Error(Code::kConflict, "the cluster may have been restored from a backup");
  }
}

void Upload::flush() {
  send(flights_.empty() ? std::launch::deferred : std::launch::async);
  while (!flights_.empty()) await_oldest();
}

bool Upload::is_flying(const std::string& producer) const {
  return std::ranges::count(flights_, producer, &Flight::producer) > 0;
}

// A thread keeps its stack until it is awaited.
bool Upload::has_landed() const {
  return !flights_.empty() && flights_.front().landed.wait_for(0s) == std::future_status::ready;
}

bool Upload::is_crowded() const {
  if (flights_.size() >= settings_.jobs) return true;
  size_t entries = 0;
  for (const Flight& flight : flights_) entries += flight.entries;
  return entries > 0 && (entries >= std::max(settings_.batch_entries, share()) ||
                         chains_in_flight >= settings_.jobs);
}

void Upload::await_oldest() {
  Flight flight = std::move(flights_.front());
  flights_.pop_front();
  const uint64_t next = flight.landed.get();
  if (flight.producer == producer_) next_seq_ = std::max(next_seq_, next);
  see(flight.producer, next);
  conflicts_ = 0;
  if (lone_entries_ > 0) return;
  input_.forget();
  has_forgotten_ = true;
}

void Upload::start() {
  // A log may hold the same chain twice, so the receipts must show what this upload has read.
  const auto look_up = [this](const std::string& producer) {
    if (producer == producer_ || is_flying(producer)) flush();
    std::vector<Receipt> receipts = destination_.receipts(producer);
    uint64_t next = 0;
    for (const Receipt& receipt : receipts) {
      if (receipt.first <= next) next = std::max(next, receipt.last + 1);
    }
    see(producer, next);
    return receipts;
  };
  matcher_.emplace(log_, starts_, settings_.sensor, rival_, look_up, note_);
  chains_ = 0;
  seen_.clear();
  ids_ = destination_.known_ids();
  full_.clear();
  batch_ = {};
  sent_before_start_ = sent_;
}

}  // namespace tidecp::ingest

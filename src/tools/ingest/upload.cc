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
    if (std::exchange(has_lost_rows_, false)) {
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
    end_ = matcher_->end();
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

  // A busy pipe never pauses, yet a restore may fit between two of its batches.
  has_paused_ |= input_.is_pipe() && now() > checked_at_ + kLinger / 2;
  if (std::exchange(has_paused_, false)) require_earlier_batches();

  Flight flight{producer_};
  for (const tensor::Entries& batch : full_) flight.entries += batch.size();
  const End first = std::exchange(end_, {end_.seq + full_.size(), end_.entries + flight.entries});
  ++chains_in_flight;
  if (unlanded_++ == 0) ++uploads_in_flight;
  flight.landed =
      std::async(launch, [this, producer = producer_, first, batches = std::exchange(full_, {})] {
        const absl::Cleanup landed = [this] {
          --chains_in_flight;
          if (--unlanded_ == 0) --uploads_in_flight;
        };
        End end = first;
        for (const tensor::Entries& batch : batches) put(producer, end, batch);
        return end.seq;
      });
  flights_.push_back(std::move(flight));
}

// A batch that is too large for the cluster goes in parts, which take a seq each.
void Upload::put(const std::string& producer, End& end, const tensor::Entries& batch) {
  const auto put_whole = [&] {
    outside_window_ += input_.is_pipe() ? put_from_pipe(producer, end, batch)
                                        : destination_.put(producer, end.seq, batch);
    sent_ += batch.size();
    end = {end.seq + 1, end.entries + batch.size()};
  };
  try {
    put_whole();
    return;
  } catch (const Error& error) {
    if (error.code() != Code::kTooLarge || batch.size() < kParts) throw;
  }
  const uint64_t first = end.seq;
  try {
    for (size_t part = 0; part < kParts; ++part) put(producer, end, part_of(batch, part));
  } catch (const Error& error) {
    if (error.code() != Code::kConflict || end.seq != first) throw;
    // An attempt that got no answer may have been admitted since, and a pipe cannot be read again.
    if (input_.is_pipe() && seq_after(producer, end.entries) != end.seq) throw;
    destination_.require_all_before(producer, end.seq);
    put_whole();
  }
}

// A resume looks like a restore, and must not end a pipe whose chain is as it left it.
uint64_t Upload::put_from_pipe(const std::string& producer, End end, const tensor::Entries& batch) {
  try {
    return destination_.put(producer, end.seq, batch);
  } catch (const Error& error) {
    if (error.code() != Code::kConflict || seq_after(producer, end.entries) != end.seq) throw;
  }
  return destination_.put(producer, end.seq, batch);
}

// Throws kConflict unless a batch of the chain ends after just so many entries.
uint64_t Upload::seq_after(const std::string& producer, uint64_t entries) {
  End end;
  for (const Receipt& receipt : destination_.receipts(producer)) {
    if (receipt.first != end.seq || end.entries + receipt.entries > entries) break;
    end = {receipt.last + 1, end.entries + receipt.entries};
  }
  if (end.entries != entries) {
    throw Error(Code::kConflict, "the cluster no longer has the batches of {}", producer);
  }
  return end.seq;
}

bool Upload::has_all_before(const std::string& producer, uint64_t seq) try {
  destination_.require_all_before(producer, seq);
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;
  return false;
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
  if (input_.is_pipe()) {
    check_pipe();
    return;
  }
  see(producer_, end_.seq);
  for (const auto& [producer, next] : seen_) destination_.require_all_before(producer, next);
  if (destination_.current_ids() != ids_) {
    throw Error(Code::kConflict, "the cluster may have been restored from a backup");
  }
}

// A pipe never sends behind a gap, which no rerun could fill. It goes on if its chain has all that
// it sent, even in a rerun's batches. A rerun can send an earlier chain by itself.
void Upload::check_pipe() {
  std::erase_if(seen_, [&](const Seen& it) { return it.producer == producer_; });
  for (const auto& [producer, next] : seen_) has_lost_rows_ |= !has_all_before(producer, next);
  const bool has_seqs = has_all_before(producer_, end_.seq);
  std::string ids = destination_.current_ids();
  if (!has_seqs || ids != ids_) end_.seq = seq_after(producer_, end_.entries);
  ids_ = std::move(ids);
  checked_at_ = now();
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
  if (flight.producer == producer_) end_.seq = std::max(end_.seq, next);
  see(flight.producer, next);
  conflicts_ = 0;
  if (lone_entries_ == 0) input_.forget();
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

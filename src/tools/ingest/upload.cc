#include "tools/ingest/upload.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <thread>

namespace tidecp::ingest {
namespace {

using Step = Matcher::Step;

constexpr size_t kMaxConflictsInARow = 100;

// The longest that an entry of a pipe waits for its batch to fill.
constexpr Duration kLinger = 1s;

std::atomic<size_t> batches_in_flight = 0;  // Of all uploads.

Time now() { return std::chrono::steady_clock::now(); }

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
    return advance(complete);
  } catch (const Error& error) {
    const bool is_taken = error.code() == Code::kConflict || error.code() == Code::kGone;
    if (!is_taken || ++conflicts_ > kMaxConflictsInARow) throw;
  }
  std::this_thread::sleep_for((conflicts_ - 1) * 5ms);  // The receipts may lag a little.
  log_.rewind();
  start();
  return true;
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
      return false;
    }
    if (input_.is_pipe() && !may_wait) break;
  }
  if (!may_grow()) send();
  return true;
}

bool Upload::may_grow() const {
  const size_t share = settings_.growth_entries / std::max<size_t>(batches_in_flight, 1);
  return batch_.size() + settings_.batch_entries <= share && in_flight_.valid() &&
         in_flight_.wait_for(0s) != std::future_status::ready;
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
    send();
  }
}

// The next batch is read while this one is in flight.
void Upload::send() {
  if (batch_.empty()) return;
  await_acknowledgement();
  in_flight_ =
      std::async(std::launch::async, [&destination = destination_, producer = producer_,
                                      seq = next_seq_++, batch = std::exchange(batch_, {})] {
        ++batches_in_flight;
        const absl::Cleanup landed = [] { --batches_in_flight; };
        const uint64_t outside_window = destination.put(producer, seq, batch);
        return Sent{batch.size(), outside_window};
      });
}

void Upload::flush() {
  send();
  await_acknowledgement();
}

void Upload::await_acknowledgement() {
  if (!in_flight_.valid()) return;
  const Sent batch = in_flight_.get();
  sent_.entries += batch.entries;
  sent_.outside_window += batch.outside_window;
  conflicts_ = 0;
  if (lone_entries_ == 0) input_.forget();
}

void Upload::start() {
  // A log may hold the same chain twice, so the receipts must show what this upload has read.
  const auto look_up = [this](const std::string& producer) {
    flush();
    return destination_.receipts(producer);
  };
  matcher_.emplace(log_, starts_, settings_.sensor, rival_, look_up, note_);
  chains_ = 0;
  batch_ = {};
  sent_before_start_ = sent_.entries;
}

}  // namespace tidecp::ingest

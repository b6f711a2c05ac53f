#include "tools/ingest/upload.h"

#include <thread>

#include "base/bytes.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxConflictsInARow = 100;
constexpr uint64_t kConvincingEntries = 1000;

// The longest that an entry of a pipe waits for its batch to fill.
constexpr Duration kLinger = 1s;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

Upload::Upload(Input& input, Log& log, const Options& options, const Settings& settings,
               Destination& destination, Note note)
    : input_(input),
      log_(log),
      modes_(options.schema.modes()),
      settings_(settings),
      destination_(destination),
      note_(std::move(note)) {}

bool Upload::step(bool complete) {
  try {
    return advance(complete);
  } catch (const Error& error) {
    if (error.code() != Code::kConflict || ++conflicts_ > kMaxConflictsInARow) throw;
  }
  std::this_thread::sleep_for((conflicts_ - 1) * 5ms);  // The receipts may lag a little.
  start_over();
  return true;
}

bool Upload::advance(bool complete) {
  const Time due = now() + kLinger;
  for (size_t taken = 0; taken < settings_.batch_entries; ++taken) {
    const Row* const row = log_.next(complete);
    const bool late = input_.is_pipe() && now() >= due;
    if (row == nullptr && input_.is_pipe() && !log_.ended() && !late) continue;
    if (row == nullptr) {
      if (log_.ended() && !input_.inside_gzip() && !is_accounted_for()) {
        ++rivals_;
        start_over();
        return true;
      }
      send();
      await_acknowledgement();
      return false;
    }
    if (producer_.empty()) look_up(*row);
    if (unchecked_.empty()) {
      batch_.append(std::span(row->cell).first(modes_), row->count);
      if (late || batch_.size() == settings_.batch_entries) break;
    } else if (!matches_receipts(*row)) {
      ++rivals_;
      start_over();
      return true;
    }
  }
  send();
  return true;
}

// The name leaves out the line's last field, which may have been cut short at an earlier run.
void Upload::look_up(const Row& first) {
  const std::string_view line = log_.line();
  const uint64_t name =
      checksum(line.substr(0, line.find_last_of("\t,;| ")), name_of(first) + first.seconds);
  producer_ = fmt::format("{}-{:016x}", settings_.sensor, name);
  if (rivals_ > 0) producer_ += fmt::format("-{}", rivals_);
  for (const Receipt& receipt : destination_.receipts(producer_)) {
    if (receipt.first != next_seq_) break;
    unchecked_.push_back(receipt);
    next_seq_ = receipt.last + 1;
  }
  if (rivals_ > 0 && unchecked_.empty() && conflicts_ == 0) {
    note_("it begins like a log that was sent before, but differs, so all of it is sent");
  }
}

bool Upload::matches_receipts(const Row& row) {
  const Receipt& receipt = unchecked_.front();
  const uint64_t before = checked_.digest;
  checked_.digest += digest_of(row);
  if (++checked_.entries < receipt.entries) return true;
  if (checked_.digest != receipt.digest) {
    const auto fits = [&](const Row& cut) { return before + digest_of(cut) == receipt.digest; };
    if (std::ranges::none_of(log_.cut_forms(), fits)) return false;
    note_(fmt::format("line {} was sent before it was whole, and is not sent again",
                      log_.line_number()));
  }
  safe_ += checked_.entries;
  unchecked_.pop_front();
  checked_ = {};
  return true;
}

// A log that ends where a receipt does is an earlier state of the one that was sent. One that ends
// inside a receipt cannot be checked to its end, and is believed only if much of it has matched.
bool Upload::is_accounted_for() {
  if (checked_.entries == 0) return true;
  if (log_.tally().entries - checked_.entries < kConvincingEntries) return false;
  note_(
      fmt::format("it is taken for an earlier copy of a longer log that was sent; its last {} "
                  "entries could not be checked, and --sensor would send it as a log of its own",
                  checked_.entries));
  safe_ += checked_.entries;
  return true;
}

uint64_t Upload::name_of(const Row& row) const {
  uint64_t name = 0;
  for (size_t mode = 0; mode < modes_; ++mode) name += tensor::digest_term(mode, row.cell[mode]);
  return name;
}

uint64_t Upload::digest_of(const Row& row) const {
  return tensor::cell_digest(name_of(row), row.count);
}

// The next batch is read while this one is in flight.
void Upload::send() {
  if (batch_.empty()) return;
  await_acknowledgement();
  in_flight_ =
      std::async(std::launch::async, [&destination = destination_, producer = producer_,
                                      seq = next_seq_++, batch = std::exchange(batch_, {})] {
        destination.put(producer, seq, batch);
        return batch.size();
      });
}

void Upload::await_acknowledgement() {
  if (!in_flight_.valid()) return;
  const size_t entries = in_flight_.get();
  sent_ += entries;
  safe_ += entries;
  conflicts_ = 0;
  input_.forget();
}

void Upload::start_over() {
  log_.rewind();
  producer_.clear();
  unchecked_.clear();
  checked_ = {};
  next_seq_ = safe_ = 0;
  batch_ = {};
}

}  // namespace tidecp::ingest

#include "tools/kafka/upload.h"

#include <thread>

namespace tidecp::kafka {

Upload::Upload(const Run& run, const std::string& producer)
    : run_(run), slot_(read_slot(producer)), most_entries_(run.policy.batch_entries) {
  if (!slot_.cursor.empty()) stored_ = Cursor::decode(slot_.cursor);
}

ingest::Slot Upload::read_slot(const std::string& producer) const {
  const ingest::Slots all = run_.destination.cursors(producer);
  const auto own = std::ranges::find(all.slots, producer, &ingest::Slot::producer);
  return own != all.slots.end() ? *own : ingest::Slot{producer, "", all.first_seq};
}

void Upload::add(Piece piece) {
  if (piece.entries.empty() && !waiting_.empty()) {
    waiting_.back().cursor = piece.cursor;
    return;
  }
  waiting_entries_ += piece.entries.size();
  waiting_.push_back(std::move(piece));
}

void Upload::advance(Duration timeout) {
  if (!flight_.valid()) {
    std::this_thread::sleep_for(is_full() ? 0s : timeout);
  } else if (flight_.wait_for(timeout) == std::future_status::ready) {
    land();
  } else {
    return;
  }

  const Time now = std::chrono::steady_clock::now();
  if (is_empty()) {
    if (now < last_request_ + run_.policy.cursor_check) return;
    last_request_ = now;
    if (read_slot(slot_.producer).cursor == slot_.cursor) return;
    throw Error(Code::kConflict, "the cursor has moved");
  }
  if (batch_.empty()) {
    if (waiting_entries_ < most_entries_ && now < last_request_ + run_.policy.batch_interval)
      return;
    batch_entries_ = 0;
    do {
      batch_entries_ += batch_.emplace_back(std::move(waiting_.front())).entries.size();
      waiting_.pop_front();
    } while (!waiting_.empty() &&
             batch_entries_ + waiting_.front().entries.size() <= most_entries_);
    waiting_entries_ -= batch_entries_;
  }
  last_request_ = now;
  flight_ = std::async(std::launch::async, &Upload::put, this);
}

void Upload::land() try {
  const ingest::Outside outside = flight_.get();
  uint64_t unsure = 0;
  for (const Piece& piece : batch_)
    unsure += ingest::count_unsure(run_.options.schema, piece.entries);
  run_.report.add({.safe = batch_entries_,
                   .sent = batch_entries_,
                   .unsure = unsure,
                   .outside_window = outside.window,
                   .outside_history = outside.history});
  stored_ = std::move(batch_.back().cursor);
  slot_.cursor = stored_->encode();
  ++slot_.next_seq;
  batch_.clear();
  most_entries_ = std::min(most_entries_ + most_entries_ / 8 + 1, run_.policy.batch_entries);
} catch (const Error& error) {
  if (error.code() != Code::kTooLarge || batch_.size() == 1) throw;
  // If an earlier attempt at the whole batch was stored after all, its first part gets kConflict.
  waiting_.insert(waiting_.begin(), std::move_iterator(batch_.begin()),
                  std::move_iterator(batch_.end()));
  waiting_entries_ += batch_entries_;
  most_entries_ = batch_entries_ / 4;
  batch_.clear();
}

ingest::Outside Upload::put() const {
  tensor::Entries entries(run_.options.modes());
  entries.reserve(batch_entries_);
  for (const Piece& piece : batch_) {
    if (!piece.entries.empty()) entries.append(piece.entries);
  }
  return run_.destination.put(slot_, batch_.back().cursor.encode(), {}, entries, batch_.size() > 1);
}

}  // namespace tidecp::kafka

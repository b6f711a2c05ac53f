#include "tools/ingest/outbox.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "flows/batch.h"

namespace tidecp::ingest {
namespace {

// Halves of a batch that would not fit an empty cluster would seldom fit the actual one.
constexpr size_t kParts = 8;

bool has_landed(const std::shared_future<void>& flight) {
  return flight.wait_for(0s) == std::future_status::ready;
}

// The records from stop `from` up to stop `to`. Stop 0 is the start, and the last is the end.
Batch part_of(const Batch& batch, size_t from, size_t to) {
  const bool is_last = to > batch.stops.size();
  const size_t begin = from == 0 ? 0 : batch.stops[from - 1].entries;
  const size_t end = is_last ? batch.entries.size() : batch.stops[to - 1].entries;
  Batch part{.cursor = batch.cursor};
  for (const std::vector<Key>& keys : batch.entries.keys) {
    part.entries.keys.emplace_back(keys.begin() + begin, keys.begin() + end);
  }
  part.entries.counts.assign(batch.entries.counts.begin() + begin,
                             batch.entries.counts.begin() + end);
  for (size_t i = from; i + 1 < to; ++i) {
    part.stops.push_back({batch.stops[i].entries - begin, batch.stops[i].place});
  }
  if (!is_last) part.cursor.place = batch.stops[to - 1].place;
  return part;
}

}  // namespace

bool Outbox::Lane::is_busy() const { return flight.valid() && !has_landed(flight); }

Outbox::~Outbox() {
  for (const Flight& flight : flights_) flight.landed.wait();
}

bool Outbox::may_overlap(Lane& lane) const {
  const std::lock_guard lock(lane.mutex);
  return lane.is_pipelined && traffic_.flights == lane.cursors.size();
}

void Outbox::make_way(Lane& lane) {
  const bool overlaps = may_overlap(lane);
  if (!overlaps && lane.flight.valid()) lane.flight.get();
  const auto is_full = [&] {
    return overlaps ? flights_.size() >= traffic_.pipelined_batches
                    : entries_in_flight_ > flows::kMaxBatchEntries;
  };
  while (!flights_.empty() && (has_landed(flights_.front().landed) || is_full())) await_oldest();
}

void Outbox::send(const std::shared_ptr<Lane>& lane, Batch batch, Catalog::Lease lease) {
  make_way(*lane);
  const size_t entries = batch.entries.size();
  lane->is_pipelined |= batch.begins_pipeline;
  traffic_.turns.acquire();
  std::optional<Slot> early;  // The slot as it will be by its turn, if no batch before it is split.
  {
    const std::lock_guard lock(lane->mutex);
    if (!lane->cursors.empty()) {
      early = {lane->slot.producer, lane->cursors.back(), lane->next_seq + lane->cursors.size(), "",
               Overlap::kEarlier};
    } else {
      lane->next_seq = lane->slot.next_seq;
      lane->slot.overlap = lane->is_pipelined ? Overlap::kLater : Overlap::kNone;
    }
    lane->cursors.push_back(batch.cursor.encode());
    ++traffic_.flights;
  }
  auto fly = [this, &lane = *lane, batch = std::move(batch), lease = std::move(lease), early,
              before = lane->flight]() mutable {
    const absl::Cleanup land = [&] {
      batch = {};
      lease = nullptr;
      const std::lock_guard lock(lane.mutex);
      lane.cursors.pop_front();
      lane.next_seq = lane.slot.next_seq;
      --traffic_.flights;
      traffic_.turns.release();
    };
    const bool is_admitted = early && try_early(*early, lane, batch);
    if (before.valid()) std::exchange(before, {}).get();
    is_admitted ? move_on(lane, batch) : put_in_turn(lane, batch);
  };
  lane->flight = std::async(std::launch::async, std::move(fly));
  flights_.push_back({lane, entries, lane->flight});
  entries_in_flight_ += entries;
}

void Outbox::flush() {
  while (!flights_.empty()) await_oldest();
}

void Outbox::await_oldest() {
  const Flight flight = std::move(flights_.front());
  flights_.pop_front();
  entries_in_flight_ -= flight.entries;
  flight.landed.get();
}

// The cluster admits it only after the batch whose cursor it names, so a wrong guess does no harm.
bool Outbox::try_early(const Slot& slot, const Lane& lane, const Batch& batch) try {
  put(slot, lane, batch);
  return true;
} catch (const Error&) {
  return false;
}

void Outbox::put_in_turn(Lane& lane, const Batch& batch) {
  bool may_be_own_conflict = lane.slot.overlap != Overlap::kNone;
  try {
    try {
      put(lane.slot, lane, batch);
    } catch (const Error& error) {
      if (error.code() != Code::kTooLarge) throw;
      may_be_own_conflict = true;
      put_in_parts(lane, batch);
      return;
    }
  } catch (const Error& error) {
    if (error.code() != Code::kConflict || !may_be_own_conflict ||
        !was_admitted(lane, batch.cursor.encode()))
      throw;
  }
  move_on(lane, batch);
}

// An earlier attempt at the whole batch, which got no answer, may have been admitted. So may some
// of the batches behind it in a pipeline.
bool Outbox::was_admitted(Lane& lane, const std::string& cursor) {
  const std::vector<Slot> now = traffic_.destination.cursors(lane.slot.producer).slots;
  const auto slot = std::ranges::find(now, lane.slot.producer, &Slot::producer);
  if (slot == now.end() || slot->next_seq <= lane.slot.next_seq) return false;
  const uint64_t behind = slot->next_seq - lane.slot.next_seq - 1;
  if (behind == 0) return slot->cursor == cursor;
  const std::lock_guard lock(lane.mutex);
  return lane.cursors.front() == cursor && behind < lane.cursors.size() &&
         lane.cursors[behind] == slot->cursor;
}

void Outbox::put(const Slot& slot, const Lane& lane, const Batch& batch) {
  const Outside outside = traffic_.destination.put(slot, batch.cursor.encode(), lane.time,
                                                   batch.entries, !batch.stops.empty());
  sent_.outside_window += outside.window;
  sent_.outside_history += outside.history;
}

void Outbox::move_on(Lane& lane, const Batch& batch) {
  lane.slot.cursor = batch.cursor.encode();
  lane.slot.epoch.clear();
  ++lane.slot.next_seq;
  sent_.entries += batch.entries.size();
}

void Outbox::put_in_parts(Lane& lane, const Batch& batch) {
  const size_t end = batch.stops.size() + 1;
  const size_t step = (end + kParts - 1) / kParts;
  for (size_t from = 0; from < end; from += step) {
    put_in_turn(lane, part_of(batch, from, std::min(from + step, end)));
  }
}

}  // namespace tidecp::ingest

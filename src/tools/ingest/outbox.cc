#include "tools/ingest/outbox.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "flows/batch.h"
#include "tools/ingest/claims.h"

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

void Outbox::send(const std::shared_ptr<Lane>& lane, Batch batch, Catalog::Lease lease) {
  if (lane->flight.valid()) lane->flight.get();
  while (!flights_.empty() &&
         (has_landed(flights_.front().landed) || entries_in_flight_ > flows::kMaxBatchEntries)) {
    await_oldest();
  }
  const size_t entries = batch.entries.size();
  traffic_.turns.acquire();
  ++traffic_.flights;
  auto fly = [this, &lane = *lane, batch = std::move(batch), lease = std::move(lease)]() mutable {
    const absl::Cleanup land = [&] {
      batch = {};
      lease = nullptr;
      --traffic_.flights;
      traffic_.turns.release();
    };
    if (lane.slot.siblings) lane.slot = claim(traffic_.destination, lane.slot, lane.time.value());
    if (batch.fence) traffic_.destination.put(*batch.fence, batch.fence->cursor, {}, {}, false);
    put(lane, batch);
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

void Outbox::put(Lane& lane, const Batch& batch) {
  const std::string cursor = batch.cursor.encode();
  try {
    const Outside outside =
        traffic_.destination.put(lane.slot, cursor, lane.time, batch.entries, !batch.stops.empty());
    sent_.outside_window += outside.window;
    sent_.outside_history += outside.history;
  } catch (const Error& error) {
    if (error.code() == Code::kConflict && pass_fence(lane)) return put(lane, batch);
    if (error.code() != Code::kTooLarge) throw;
    try {
      put_in_parts(lane, batch);
      return;
    } catch (const Error& later) {
      // An earlier attempt at the whole batch, which got no answer, may have been admitted.
      if (later.code() != Code::kConflict) throw;
      const std::vector<Slot> now = traffic_.destination.cursors(lane.slot.producer).slots;
      const auto is_whole = [&](const Slot& slot) {
        return slot.producer == lane.slot.producer && slot.cursor == cursor &&
               slot.next_seq == lane.slot.next_seq + 1;
      };
      if (std::ranges::none_of(now, is_whole)) throw;
    }
  }
  lane.slot.cursor = cursor;
  lane.slot.epoch.clear();
  ++lane.slot.next_seq;
  sent_.entries += batch.entries.size();
  sent_.unsure += count_unsure(traffic_.schema, batch.entries);
}

bool Outbox::pass_fence(Lane& lane) {
  if (heeds_fences_) return false;
  for (const Slot& slot : traffic_.destination.cursors(lane.slot.producer).slots) {
    if (slot.producer == lane.slot.producer && slot.cursor == lane.slot.cursor &&
        slot.next_seq > lane.slot.next_seq) {
      lane.slot.next_seq = slot.next_seq;
      return true;
    }
  }
  return false;
}

void Outbox::put_in_parts(Lane& lane, const Batch& batch) {
  const size_t end = batch.stops.size() + 1;
  const size_t step = (end + kParts - 1) / kParts;
  for (size_t from = 0; from < end; from += step) {
    put(lane, part_of(batch, from, std::min(from + step, end)));
  }
}

}  // namespace tidecp::ingest

#include "tools/ingest/send/outbox.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "flows/batch.h"
#include "tools/ingest/send/claims.h"

namespace tidecp::ingest {
namespace {

// Halves of a batch that would not fit an empty cluster would seldom fit the actual one.
constexpr size_t kParts = 8;

bool has_landed(const std::shared_future<void>& flight) {
  return flight.wait_for(0s) == std::future_status::ready;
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
    find_sibling(lane, batch);
    check_against_rival(lane, batch);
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

void Outbox::put(Lane& lane, Batch& batch) {
  const std::string cursor = batch.cursor.encode();
  try {
    const Outside outside =
        traffic_.destination.put(lane.slot, cursor, lane.time, batch.entries, !batch.stops.empty());
    sent_.outside_window += outside.window;
    sent_.outside_history += outside.history;
  } catch (const Error& error) {
    if (error.code() == Code::kConflict && pass_fence(lane)) {
      const Cursor own = Cursor::decode(lane.slot.cursor);
      lane.rival = find_rival(lane, own.place.hash, own.times());
      check_against_rival(lane, batch);
      return put(lane, batch);
    }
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
  if (!is_pipe_) return false;
  for (const Slot& slot : traffic_.destination.cursors(lane.slot.producer).slots) {
    if (slot.producer == lane.slot.producer && slot.cursor == lane.slot.cursor &&
        slot.next_seq > lane.slot.next_seq) {
      lane.slot.next_seq = slot.next_seq;
      return true;
    }
  }
  return false;
}

// A piece that is stored up to another log's end need not be the only one to go on from there.
void Outbox::find_sibling(Lane& lane, const Batch& batch) {
  if (!batch.cursor.fork || batch.entries.empty() || lane.slot.cursor.empty()) return;
  const Cursor own = Cursor::decode(lane.slot.cursor);
  if (own.fork && own.fork->own_records == own.place.records) {
    lane.rival = find_rival(lane, own.fork->other_hash, own.times());
  }
}

// Of the pieces that begin in these times and go on from the place with this hash, the longest.
// Each is fenced off, since its rows may still be on their way.
std::optional<Echo> Outbox::find_rival(const Lane& lane, uint64_t hash, const TimeSpan& times) {
  const Period period{times.first, std::max<uint64_t>(times.last, 1) + 1};
  std::optional<Echo> longest;
  for (SentLog& log : catalog_.sent_in(period)) {
    const std::optional<Fork> fork = log.cursor.fork;
    if (!fork || fork->other_hash != hash || log.slot.producer == lane.slot.producer) {
      continue;
    }
    try {
      traffic_.destination.put(log.slot, log.slot.cursor, {}, {}, false);
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) throw;
      return find_rival(lane, hash, times);
    }
    if (fork->own_records >= log.cursor.place.records) continue;
    Echo echo(std::move(log), {fork->own_records, fork->own_hash});
    if (!longest || longest->reach() < echo.reach()) longest = std::move(echo);
  }
  return longest;
}

// A batch that has forgotten its first rows is of a log that has met the rival by itself.
void Outbox::check_against_rival(Lane& lane, Batch& batch) {
  using enum Echo::Verdict;
  if (!lane.rival) return;
  const uint64_t stored =
      lane.slot.cursor.empty() ? 0 : Cursor::decode(lane.slot.cursor).place.records;
  batch.unsettle(batch.cursor.place.records - stored);
  Echo::Verdict verdict = stored + batch.rows.size() == batch.cursor.place.records ? kOpen : kEnded;
  size_t heard = 0;
  size_t proven = 0;
  for (Record record; heard < batch.rows.size() && verdict < kEnded;) {
    record.key = record.hash = batch.rows[heard].hash;
    record.seconds = batch.rows[heard++].seconds;
    verdict = lane.rival->hear(record);
    if (verdict == kEqual || verdict == kEnded) proven = heard;
  }
  if (verdict >= kEnded) lane.rival.reset();
  if (proven < heard && !traffic_.schema.is_flows()) {
    throw Error(Code::kInvalid,
                "another run has just sent a piece of it, which may have its rows from line {} on. "
                "Those are not sent, so run it again on the whole log",
                batch.rows[proven].line);
  }
  for (size_t row = proven; row < heard; ++row) batch.make_unsure(row);
  sent_before_ += batch.leave_out(0, proven);
}

void Outbox::put_in_parts(Lane& lane, const Batch& batch) {
  const bool may_meet_rival = !lane.rival;  // Otherwise the whole batch has been checked.
  const size_t end = batch.stops.size() + 1;
  const size_t step = (end + kParts - 1) / kParts;
  for (size_t from = 0; from < end; from += step) {
    Batch part = batch.part(from, std::min(from + step, end));
    if (may_meet_rival) check_against_rival(lane, part);
    put(lane, part);
  }
}

}  // namespace tidecp::ingest

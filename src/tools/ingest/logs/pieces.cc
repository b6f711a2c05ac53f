#include "tools/ingest/logs/pieces.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

// What the records below a landmark of one second show, as far as can be seen.
enum class Sequel : uint8_t {
  kParts,       // They are not the other log's.
  kMayGoOn,     // They may be, or are only for that second.
  kSpansTimes,  // They are, into another second, so it is no chance.
};

Sequel sequel_of(Echo echo, Records records) {
  using enum Echo::Verdict;
  size_t proven = 0;
  for (const Record& record : records) {
    const Echo::Verdict verdict = echo.hear(record);
    if (verdict == kOpen) continue;
    if (verdict == kParted) return proven > Landmark::kRecords ? Sequel::kMayGoOn : Sequel::kParts;
    proven = echo.heard();
    if (spans_times(records.first(proven))) return Sequel::kSpansTimes;
    if (verdict == kEnded) break;
  }
  return Sequel::kMayGoOn;
}

// A log's rotated files have no rows in common. One that was replaced under its name may.
bool is_of_own_rotation(const Cursor& sent, const LogFile* file, const Run& run) {
  const auto is_rotated = [&](const LogFile* it) {
    return it->file.path != file->file.path && it->file.log == file->file.log;
  };
  return file != nullptr &&
         std::ranges::any_of(run.neighbours.beginning_with(sent.opening.marks.front()), is_rotated);
}

}  // namespace

bool find_piece(Records records, bool is_piece, Log& log, const LogFile* file, Run& run) {
  const Cursor& own = log.cursor();
  for (const auto& [producer, landmark, lead, reach, is_own_start] : run.atlas.beginning(records)) {
    if (producer == log.producer() || !log.would_hear(producer, landmark, reach)) continue;
    const std::optional<SentLog> sent = run.catalog.find(producer);
    if (!sent || sent->cursor.place.records < landmark.end() ||
        !may_be_same(own.scope, sent->cursor.scope)) {
      continue;
    }
    Echo echo(*sent, {landmark.records, landmark.hash});
    const Sequel sequel = landmark.spans_times ? Sequel::kSpansTimes : sequel_of(echo, records);
    const bool may_be_chance = sequel != Sequel::kSpansTimes;
    const bool is_near_top = log.depth_in_feed() <= lead || is_own_start || log.began_as_piece();
    if (!may_be_chance || (sequel == Sequel::kMayGoOn && is_near_top &&
                           !is_of_own_rotation(sent->cursor, file, run))) {
      log.hear(std::move(echo), records, is_piece ? UINT64_MAX : lead, may_be_chance);
      return true;
    }
  }
  return false;
}

bool leads_into_log(Records records, const Scope& scope, Run& run) {
  for (size_t i = 0; i < records.size(); ++i) {
    if (!records[i].may_be_landmark) continue;
    for (const Atlas::Entry& entry : run.atlas.beginning(records.subspan(i))) {
      if (entry.landmark.records <= i || entry.lead <= i) continue;
      const std::optional<SentLog> sent = run.catalog.find(entry.producer);
      if (sent && may_be_same(scope, sent->cursor.scope)) return true;
    }
  }
  return false;
}

void find_sequel(Records records, Log& log, Run& run) {
  const bool may_be_chance = !spans_times(within_log(records, Opening::kVaried));
  for (SentLog& sent : run.catalog.family(records.front().key).logs) {
    const Cursor& cursor = sent.cursor;
    if (may_be_chance && cursor.trail.inherited == 0) continue;
    if (sent.slot.producer != log.producer() && !cursor.trail.landmarks.empty() &&
        cursor.opening.shared_with(records) == cursor.opening.size() &&
        may_be_same(log.cursor().scope, cursor.scope)) {
      return log.hear(Echo(std::move(sent), {}), records, 0, false);
    }
  }
}

}  // namespace tidecp::ingest

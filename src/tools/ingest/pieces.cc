#include "tools/ingest/pieces.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

// Whether the records go on as the other log does, as far as can be seen.
bool goes_on(Echo echo, Records records) {
  for (const Record& record : records) {
    const Echo::Verdict verdict = echo.hear(record);
    if (verdict == Echo::Verdict::kParted) return false;
    if (verdict == Echo::Verdict::kEnded) break;
    if (verdict == Echo::Verdict::kEqual && echo.heard() > Landmark::kRecords) break;
  }
  return true;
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
    const bool may_be_chance = !landmark.spans_times;
    if (producer == log.producer() || !log.would_hear(producer, landmark, reach) ||
        (may_be_chance && own.place.records > lead && !is_own_start && !log.began_as_piece())) {
      continue;
    }
    const std::optional<SentLog> sent = run.catalog.find(producer);
    if (!sent || sent->cursor.place.records < landmark.end() ||
        !may_be_same(own.scope, sent->cursor.scope)) {
      continue;
    }
    Echo echo(*sent, {landmark.records, landmark.hash});
    if (!may_be_chance ||
        (goes_on(echo, records) && !is_of_own_rotation(sent->cursor, file, run))) {
      log.hear(std::move(echo), records, is_piece ? UINT64_MAX : lead, may_be_chance);
      return true;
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

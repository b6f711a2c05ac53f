#include "tools/ingest/logs/identity.h"

#include <algorithm>
#include <ranges>

namespace tidecp::ingest {
namespace {

// Two logs may have fewer than this many of their first flows in common by chance.
constexpr size_t kTellingRecords = 3;
constexpr size_t kMaxMended = 2;
constexpr size_t kMaxRowsAboveFlows = 1 << 12;

// Whether the records have all of the opening but for one line, or several of its lines that are of
// different times. Logs that repeat a few lines all have the same ones, so those show nothing.
bool is_edited(const Opening& opening, Records records) {
  Cursor own;
  for (const Record& record : records) own.add(record);
  if (opening.has_repeats() || own.opening.has_repeats()) return false;
  std::vector<Record> common;
  auto next = opening.marks.begin();
  for (const Record& record : records) {
    const auto mark = std::find(next, opening.marks.end(), record.mark());
    if (mark == opening.marks.end()) continue;
    common.push_back(record);
    next = mark + 1;
  }
  return common.size() >= kTellingRecords &&
         (common.size() + 1 >= opening.size() || spans_times(common));
}

// Whether the records have the first flows of another log, with other rows left out among them or a
// row or two mended above. If they have its very opening there, they are a join.
bool has_flows_of_other(Records records, const Scope& scope, Run& run) {
  records = within_log(records, kMaxRowsAboveFlows);
  Cursor own{.scope = scope};
  std::vector<size_t> places;
  Opening flows;
  for (size_t i = 0; i < records.size() && flows.size() < Opening::kVaried + kMaxMended; ++i) {
    own.add(records[i]);
    if (!records[i].has_firm_flow()) continue;
    places.push_back(i);
    flows.marks.push_back(records[i].mark());
  }
  const auto is_joined = [&](const Opening& opening, size_t place) {
    for (size_t i = 0; i <= place; ++i) {
      if (opening.shared_with(records.subspan(i)) == std::min(opening.size(), records.size() - i))
        return true;
    }
    return false;
  };
  const std::vector<Record> firsts = [&] {
    std::vector<Record> some;
    for (const size_t place : places | std::views::take(kMaxMended + 1))
      some.push_back(records[place]);
    return some;
  }();
  for (const Cursor& other : run.catalog.beginning_with_flows(firsts, own)) {
    if (!may_be_same(scope, other.scope) || other.first_flows.has_repeats()) continue;
    for (size_t first = 0; first < firsts.size(); ++first) {
      const auto [theirs, mine] =
          std::ranges::mismatch(other.first_flows.marks, flows.marks | std::views::drop(first));
      const size_t shared = theirs - other.first_flows.marks.begin();
      const bool is_all = theirs == other.first_flows.marks.end()
                              ? shared > 1
                              : mine == flows.marks.end() && shared >= kTellingRecords;
      if (is_all && !is_joined(other.opening, places[first])) return true;
    }
  }
  return false;
}

// A follower goes on reading a file that was deleted, under the path that it had last.
bool has_left_path(const Watched& file) {
  const std::optional<Found> now = find_file(file.path);
  return !now || now->id != file.id;
}

// With --by-name, a log takes over a cursor that has no path, or the one that the log had before it
// was rotated, if it has all the records above that cursor. A deleted file shares its archive's.
bool takes_over(const Cursor& cursor, const Origin& origin, const Run& run) {
  const LogFile& file = *origin.file;
  const auto still_has_it = [&](const LogFile* other) {
    return other->path_hash(origin.part) == cursor.scope.path &&
           (origin.part > 0 || other->opening.agrees_with(cursor.opening)) &&
           !has_left_path(other->file);
  };
  const auto is_archive = [&](const LogFile* other) {
    return other->file.log == file.file.log && !other->file.is_live && still_has_it(other);
  };
  std::span<const LogFile* const> alike;
  if (file.opening.size() > 0) alike = run.neighbours.beginning_with(file.opening.marks.front());
  const bool has_moved = cursor.scope.series == file.series_hash(origin.part) &&
                         !file.file.is_live && !alike.empty() &&
                         std::ranges::none_of(alike, still_has_it);
  const bool was_archived = std::ranges::any_of(alike, is_archive) && has_left_path(file.file);
  if (cursor.scope.path != 0 && !has_moved && !was_archived) return false;
  Place place;
  uint64_t number = 0;
  bool has_all = false;
  file.scan(run.plan.options, false, [&](const Record& record) {
    if (number++ < origin.first_record) return true;
    has_all = place.reaches(cursor.place, record);
    place.add(record);
    return place.records < cursor.place.records;
  });
  return has_all;
}

}  // namespace

bool may_be_same(const Scope& scope, const Scope& other) {
  return scope.site == other.site || scope.site == 0 || other.site == 0;
}

Identity identify(Records records, bool is_all, const Scope& scope, const Origin& origin,
                  Run& run) {
  Family family = run.catalog.family(records.front().key);
  const Records own = within_log(records, Opening::kMaxSize);
  const bool may_go_on = !is_all && own.size() == records.size();
  std::ranges::stable_partition(family.logs, [&](const SentLog& it) {
    return it.cursor.scope.site == scope.site && it.cursor.scope.path == scope.path;
  });

  Identity identity{.free = family.free, .retained = family.retained};
  for (SentLog& log : family.logs) {
    const Cursor& cursor = log.cursor;
    // The same rows may have been sent with fewer headers among them.
    size_t shared = cursor.shared_with(records);
    if (shared < std::min(cursor.opening.size(), records.size()))
      shared = std::min(shared, own.size());
    const bool is_whole = shared == cursor.opening.size();
    if (!may_be_same(scope, cursor.scope)) {
      identity.has_other_site |= is_whole && cursor.opening.is_telling();
      continue;
    }
    const bool has_other_name = scope.path != 0 && cursor.scope.path != scope.path;
    if (has_other_name && !(is_whole && takes_over(cursor, origin, run))) continue;
    if (is_whole) {
      return {.kind = Identity::Kind::kKnown,
              .log = std::move(log),
              .shared = shared,
              .retained = family.retained};
    }
    const bool may_be_edited = shared >= kTellingRecords && own.size() < cursor.opening.size() &&
                               !cursor.opening.has_repeats();
    if ((shared == records.size() && !is_all) || (may_be_edited && may_go_on)) {
      return {Identity::Kind::kOpen, std::move(log), shared};
    }
    if (shared > 0 && shared < own.size() && scope.path == 0 && is_edited(cursor.opening, own)) {
      identity.kind = Identity::Kind::kEdited;
    }
    if (shared > identity.shared) {
      identity.shared = shared;
      identity.log = std::move(log);
    }
  }
  if (identity.shared >= own.size()) identity.kind = Identity::Kind::kUnknown;
  if (identity.kind == Identity::Kind::kUnknown && identity.shared < own.size() &&
      scope.path == 0 && has_flows_of_other(records, scope, run)) {
    identity.kind = Identity::Kind::kEdited;
  }
  return identity;
}

}  // namespace tidecp::ingest

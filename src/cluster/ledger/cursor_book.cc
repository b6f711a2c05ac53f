#include "cluster/ledger/cursor_book.h"

namespace tidecp::ledger {
namespace {

using Stage = Cursor::Stage;

constexpr Version kStill = ~Version{0};

// These keys sort by their numbers, and then by producer.
Bytes time_key(uint64_t number, std::string_view producer) {
  Bytes key;
  for (int shift = 56; shift >= 0; shift -= 8) key += static_cast<char>(number >> shift);
  return key.append(producer);
}

Bytes due_key(Stage stage, uint64_t due, std::string_view producer) {
  return static_cast<char>(stage) + time_key(due, producer);
}

void add_step(std::vector<Cursor::Step>& steps, Cursor::Step next, const Versions& retained) {
  steps.push_back(next);
  std::vector<Cursor::Step> needed;
  for (size_t i = 0; i + 1 < steps.size(); ++i) {
    const auto reader = retained.lower_bound(steps[i].version);
    if (reader != retained.end() && reader->first < steps[i + 1].version)
      needed.push_back(steps[i]);
  }
  needed.push_back(next);
  steps = std::move(needed);
}

}  // namespace

SeqRanges Cursor::ranges_in(Version version) const {
  const auto after = std::ranges::upper_bound(steps, version, {}, &Step::version);
  if (after == steps.begin() || (absent_from <= version && version < absent_until)) return {};
  return {{account.first, std::prev(after)->next_seq - 1}};
}

std::optional<Cursor> CursorBook::find(std::string_view producer) const {
  const std::optional<BytesView> bytes = cursors.find(producer);
  return bytes ? std::optional(wire::decode<Cursor>(*bytes)) : std::nullopt;
}

CursorPage CursorBook::list(const CursorQuery& query, const Policy& policy) const {
  CursorPage page{.serial = count, .first_seq = first_seq};
  const auto add = [&](std::string_view producer, Cursor cursor) {
    page.items.push_back({std::string(producer), std::move(cursor.value), cursor.account.last + 1});
  };
  size_t looked_at = 0;
  const auto is_full_before = [&](std::string_view key) {
    if (page.items.size() == policy.cursors_in_page || ++looked_at > policy.cursors_searched) {
      page.next = key;
    }
    return !page.next.empty();
  };
  if (!query.is_by_time()) {
    cursors.scan(std::max(query.prefix, query.after), [&](std::string_view name, BytesView bytes) {
      if (!name.starts_with(query.prefix) || is_full_before(name)) return false;
      add(name, wire::decode<Cursor>(bytes));
      return true;
    });
  } else if (query.since < count) {
    const Bytes end = time_key(query.to.value_or(UINT64_MAX), "");
    const Bytes least = std::max(time_key(query.from, ""), query.after);
    by_time.scan(least, [&](std::string_view key, BytesView serial) {
      if (key >= end || is_full_before(key)) return false;
      const std::string_view name = query.producer_in(key);
      if (name.starts_with(query.prefix) && wire::decode<uint64_t>(serial) > query.since) {
        add(name, find(name).value());
      }
      return true;
    });
  }
  return page;
}

void CursorBook::admit(const VersionBook& versions, const BatchStub& batch,
                       const CursorMove& move) {
  const auto& [producer, seq] = batch.id;
  const Version version = versions.next_version();
  ++count;
  std::optional<Cursor> cursor = find(producer);
  if (!cursor) {
    cursor = {.time = move.time, .keep = move.keep, .last_time = move.time, .account = {seq}};
    by_time.put(time_key(move.time, producer), wire::encode(count));
  }
  cursor->value = move.cursor;
  if (move.last_row) {
    cursor->last_time = std::max(*move.last_row, cursor->has_rows ? cursor->last_time : 0);
    cursor->has_rows = true;
  }
  cursor->account.last = seq;
  cursor->account.entries += batch.entries;
  cursor->account.digest += batch.digest;
  cursor->last = {seq, version, batch.digest, batch.entries, batch.rows};
  add_step(cursor->steps, {version, seq + 1}, versions.retained);
  if (cursor->stage == Stage::kAbsent) cursor->absent_until = version;
  senders.note(version, producer);
  set_stage(producer, *cursor, Stage::kStored, cursor->last_time);
}

// A version's coverage never changes, so a producer is first left out of new versions, and only
// deleted with the last one that names it. Each stage takes only so many, to keep the lock short.
void CursorBook::forget(const VersionBook& versions, uint64_t stored_from, const Policy& policy) {
  const Version oldest = versions.retained.begin()->first;
  const Version latest = versions.latest_version();
  const size_t most = policy.cursors_forgotten_at_once;
  for (const std::string& producer : due_before(Stage::kAbsent, oldest + 1, most)) {
    const Cursor cursor = find(producer).value();
    by_due.erase(due_key(cursor.stage, cursor.due, producer));
    by_time.erase(time_key(cursor.time, producer));
    cursors.erase(producer);
    first_seq = count;
    forgotten_through = std::max(forgotten_through, cursor.last.version);
  }
  for (const std::string& producer : due_before(Stage::kExpired, oldest, most)) {
    Cursor cursor = find(producer).value();
    cursor.absent_from = latest;
    cursor.absent_until = kStill;
    senders.note(latest, producer);
    set_stage(producer, cursor, Stage::kAbsent, latest);
  }
  for (const std::string& producer : due_before(Stage::kStored, stored_from, most)) {
    Cursor cursor = find(producer).value();
    set_stage(producer, cursor, Stage::kExpired, latest);
  }
}

std::vector<std::string> CursorBook::due_before(Stage stage, uint64_t end, size_t most) const {
  const Bytes end_key = due_key(stage, end, "");
  std::vector<std::string> producers;
  by_due.scan(due_key(stage, 0, ""), [&](std::string_view key, BytesView /*value*/) {
    if (key >= end_key) return false;
    producers.emplace_back(key.substr(end_key.size()));
    return producers.size() < most;
  });
  return producers;
}

// It also stores the cursor.
void CursorBook::set_stage(const std::string& producer, Cursor& cursor, Stage stage, uint64_t due) {
  by_due.erase(due_key(cursor.stage, cursor.due, producer));
  cursor.stage = stage;
  cursor.due = due;
  if (cursor.can_be_forgotten()) by_due.put(due_key(stage, due, producer), "");
  cursors.put(producer, wire::encode(cursor));
}

Flaw CursorBook::flaw(const State& /*state*/) const {
  if (by_time.size() != cursors.size()) return "each cursor is listed under its time";
  return by_due.size() <= cursors.size() ? "" : "a cursor is due at most once";
}

}  // namespace tidecp::ledger

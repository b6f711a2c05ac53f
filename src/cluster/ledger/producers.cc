#include "cluster/ledger/producers.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kLogNameDigits = 16;

// What comes before the last dash, if only so many of these characters follow it.
std::optional<std::string_view> before_suffix(std::string_view name, std::string_view characters,
                                              size_t least, size_t most) {
  const size_t dash = name.find_last_not_of(characters);
  const size_t length = name.size() - dash - 1;
  if (dash == name.npos || name[dash] != '-' || length < least || length > most)
    return std::nullopt;
  return name.substr(0, dash);
}

}  // namespace

bool Producers::has(const BatchId& id) const {
  if (covers(plain_.admitted, id)) return true;
  const std::optional<Cursor> cursor = cursors_.find(id.producer);
  return cursor && cursor->has(id.seq);
}

std::optional<Admission> Producers::find(const BatchId& id) const {
  std::optional<Admission> admission = plain_.find(id);
  if (!admission) {
    const std::optional<Cursor> cursor = cursors_.find(id.producer);
    if (!cursor || cursor->last.seq != id.seq) return std::nullopt;
    admission = cursor->last;
  }
  const auto jump = state_.versions.jumps.upper_bound(admission->version);
  if (admission->version > state_.latest_version()) {
    admission->version = state_.next_version();
  } else if (jump != state_.versions.jumps.end() && jump->second < admission->version) {
    admission->version = jump->first;
  }
  return admission;
}

// The `ingest` of releases up to 0.5.0 cannot see cursors, and would send their logs again. It
// names a log SENSOR-HEX or SENSOR-HEX-N, and a cursor called `SENSOR:` closes those names.
std::optional<std::string> Producers::closing_cursor(std::string_view producer) const {
  const auto unnumbered = before_suffix(producer, "0123456789", 1, SIZE_MAX);
  for (const std::string_view name : {producer, unnumbered.value_or("")}) {
    const auto sensor = before_suffix(name, "0123456789abcdef", kLogNameDigits, kLogNameDigits);
    if (!sensor) continue;
    std::string marker = fmt::format("{}:", *sensor);
    if (cursors_.cursors.find(marker)) return marker;
  }
  return std::nullopt;
}

std::optional<Error> Producers::objection(const BatchId& id,
                                          const std::optional<CursorMove>& move) const {
  const std::optional<Cursor> cursor = cursors_.find(id.producer);
  if (cursor) {
    if (move && move->previous == cursor->value && id.seq == cursor->account.last + 1) return {};
    return Error(Code::kConflict,
                 "{} is at the cursor {}: its next batch needs seq {} and previous={}", id.producer,
                 cursor->value, cursor->account.last + 1, cursor->value);
  }
  if (!move) {
    const std::optional<std::string> marker = closing_cursor(id.producer);
    if (!marker) return {};
    return Error(Code::kInvalid,
                 "this sensor's logs are now sent with cursors, as the cursor '{}' says: upgrade "
                 "`tidecp ingest`, since its earlier releases would send them twice",
                 *marker);
  }
  if (plain_.admitted.contains(id.producer)) {
    return Error(Code::kConflict, "{} has sent batches with no cursor, so it cannot have one",
                 id.producer);
  }
  if (move->previous.empty()) {
    // Its node may have slept through all the life of a cursor, which this very batch began.
    if (move->taken_after >= cursors_.forgotten_through) return {};
    return Error(Code::kUnavailable, "the first batch of {} was held up for too long", id.producer);
  }
  return Error(Code::kConflict,
               "{} has no cursor: it never had one, its rows have expired, or a restore undid them",
               id.producer);
}

std::vector<Account> Producers::accounts(const std::string& producer) const {
  const std::optional<Cursor> cursor = cursors_.find(producer);
  return cursor ? std::vector{cursor->account} : plain_.accounts(producer);
}

std::vector<std::string> Producers::names(std::string_view prefix, const std::string& after,
                                          size_t most) const {
  const std::string least = std::max(std::string(prefix), after + '\0');
  std::vector<std::string> names;
  for (auto it = plain_.admitted.lower_bound(least);
       it != plain_.admitted.end() && it->first.starts_with(prefix) && names.size() < most; ++it) {
    names.push_back(it->first);
  }
  const size_t plain = names.size();
  cursors_.cursors.scan(least, [&](std::string_view name, BytesView /*cursor*/) {
    if (!name.starts_with(prefix)) return false;
    names.emplace_back(name);
    return names.size() < plain + most;
  });
  std::ranges::inplace_merge(names, names.begin() + static_cast<ptrdiff_t>(plain));
  names.resize(std::min(names.size(), most));
  return names;
}

SeqRanges Producers::ranges_in(Version version, const std::string& producer) const {
  const std::optional<Cursor> cursor = cursors_.find(producer);
  return cursor ? cursor->ranges_in(version) : plain_.ranges_in(version, producer);
}

std::optional<std::string> Producers::add_coverage(Version version, const std::string& after,
                                                   size_t most, Coverage& coverage) const {
  const std::vector<std::string> page = names("", after, most);
  for (const std::string& producer : page) {
    SeqRanges seqs = ranges_in(version, producer);
    if (!seqs.empty()) coverage.emplace_hint(coverage.end(), producer, std::move(seqs));
  }
  return page.empty() ? std::nullopt : std::optional(page.back());
}

std::optional<Coverage> Producers::changes(Version known, Version version) const {
  std::set<std::string> changed;
  if (!plain_.senders.add_to(changed, known, version) ||
      !cursors_.senders.add_to(changed, known, version)) {
    return std::nullopt;
  }
  Coverage coverage;
  for (const std::string& producer : changed) {
    coverage.emplace_hint(coverage.end(), producer, ranges_in(version, producer));
  }
  return coverage;
}

}  // namespace tidecp::ledger

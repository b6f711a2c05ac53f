#include "cluster/ledger/formats/format5.h"

#include "cluster/ledger/formats/convert.h"

namespace tidecp::ledger {
namespace {

// A kind has the same place in both lists.
template <class To, size_t kKind = 0, class From>
std::optional<To> convert_record(const From& from) {
  if constexpr (kKind == std::variant_size_v<format5::Record>) {
    return std::nullopt;
  } else {
    if (from.index() != kKind) return convert_record<To, kKind + 1>(from);
    To to(std::in_place_index<kKind>);
    convert(std::get<kKind>(from), std::get<kKind>(to));
    return to;
  }
}

// Calls `pair` with each field of a snapshot, and the field of a book that holds it now.
void pair_fields(auto& old, auto& state, auto pair) {
  pair(old.settings, state.founding.settings);
  pair(old.later.born, state.founding.born);
  pair(old.later.atom, state.founding.atom);

  pair(old.roster, state.roster);
  pair(old.relieved, state.roster.relieved);

  pair(old.attempt, state.work.attempt);
  pair(old.workers, state.work.workers);
  pair(old.later.spared, state.work.spared);
  pair(old.later.spared_away, state.work.spared_away);
  pair(old.later.once_spared, state.work.once_spared);
  pair(old.later.sizing, state.work.sizing);

  pair(old.book, state.batches);
  pair(old.counts, state.batches.counts);

  pair(old.pending_entries, state.backlog.pending_entries);
  pair(old.refusing, state.backlog.refusing);

  pair(old.catalog, state.catalog);
  pair(old.oldest_era, state.catalog.oldest_era);
  pair(old.needs_repair, state.catalog.needs_repair);

  pair(old.versions, state.versions.retained);
  pair(old.pins, state.versions.pins);
  pair(old.least_version, state.versions.least);
  pair(old.later.jumps, state.versions.jumps);
  pair(old.later.first_of_level5, state.versions.jumps_noted_from);

  pair(old.later.kept, state.kept.versions);
  pair(old.later.freed, state.kept.freed);

  pair(old.retained_bins, state.retention.bins);
  pair(old.later.window_is_short, state.retention.window_is_short);
  pair(old.later.opened_windows, state.retention.former_starts);

  pair(old.findings, state.findings.old);
  pair(old.later.finding_details, state.findings.old_details);
  pair(old.later.unlisted, state.findings.unlisted);
  pair(old.known_good, state.findings.trusted);
  pair(old.known_good_changes, state.findings.known_good_changes);
}

}  // namespace

Record from_format5(const format5::Record& old) { return convert_record<Record>(old).value(); }

State from_format5(const format5::Snapshot& old) {
  State state;
  pair_fields(old, state, [](const auto& then, auto& now) { convert(then, now); });
  state.findings.restore_old();
  return state;
}

std::optional<format5::Record> to_format5(const Record& record) {
  return convert_record<format5::Record>(record);
}

format5::Snapshot to_format5(const State& state) {
  format5::Snapshot old;
  pair_fields(old, state, [](auto& then, const auto& now) { convert(now, then); });
  return old;
}

}  // namespace tidecp::ledger

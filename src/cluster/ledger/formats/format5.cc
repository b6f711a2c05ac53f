#include "cluster/ledger/formats/format5.h"

#include "cluster/ledger/formats/convert.h"

namespace tidecp::ledger {
namespace {

// A kind has the same place in both lists.
template <size_t kKind = 0>
Record convert_record(const format5::Record& old) {
  if constexpr (kKind + 1 < std::variant_size_v<format5::Record>) {
    if (old.index() != kKind) return convert_record<kKind + 1>(old);
  }
  Record record(std::in_place_index<kKind>);
  convert(std::get<kKind>(old), std::get<kKind>(record));
  return record;
}

}  // namespace

Record from_format5(const format5::Record& old) { return convert_record(old); }

State from_format5(const format5::Snapshot& old) {
  State state;
  convert(old.settings, state.founding.settings);
  convert(old.later.born, state.founding.born);
  convert(old.later.atom, state.founding.atom);

  convert(old.roster, state.roster);
  convert(old.relieved, state.roster.relieved);

  convert(old.attempt, state.work.attempt);
  convert(old.workers, state.work.workers);
  convert(old.later.spared, state.work.spared);
  convert(old.later.spared_away, state.work.spared_away);
  convert(old.later.once_spared, state.work.once_spared);
  convert(old.later.sizing, state.work.sizing);

  convert(old.book, state.batches);
  convert(old.counts, state.batches.counts);

  convert(old.pending_entries, state.backlog.pending_entries);
  convert(old.refusing, state.backlog.refusing);

  convert(old.catalog, state.catalog);
  convert(old.oldest_era, state.catalog.oldest_era);
  convert(old.needs_repair, state.catalog.needs_repair);

  convert(old.versions, state.versions.retained);
  convert(old.pins, state.versions.pins);
  convert(old.least_version, state.versions.least);
  convert(old.later.jumps, state.versions.jumps);
  convert(old.later.first_of_level5, state.versions.jumps_noted_from);

  convert(old.later.kept, state.kept.versions);
  convert(old.later.freed, state.kept.freed);

  convert(old.retained_bins, state.retention.bins);
  convert(old.later.window_is_short, state.retention.window_is_short);
  convert(old.later.opened_windows, state.retention.former_starts);

  convert(old.findings, state.findings.old);
  convert(old.later.finding_details, state.findings.old_details);
  convert(old.later.unlisted, state.findings.unlisted);
  convert(old.known_good, state.findings.trusted);
  convert(old.known_good_changes, state.findings.known_good_changes);
  state.findings.restore_old();
  return state;
}

}  // namespace tidecp::ledger

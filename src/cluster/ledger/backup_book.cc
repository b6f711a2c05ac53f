#include "cluster/ledger/backup_book.h"

#include "cluster/ledger/restoration.h"

namespace tidecp::ledger {

void BackupBook::apply(const Entry& entry, const BeginBackup& begin) {
  if (holds.contains(begin.backup)) return;
  Hold hold{entry.index, objects_to_back_up(entry.state)};
  for (const fragments::Receipt& receipt : log_to_back_up(entry.state)) {
    hold.log.push_back(receipt.id);
  }
  if (holds.size() == kMostBackups) {
    holds.erase(
        std::ranges::min_element(holds, {}, [](const auto& it) { return it.second.renewed_at; }));
  }
  holds[begin.backup] = std::move(hold);
}

void BackupBook::apply(const Entry& entry, const BeginRestore& begin) {
  if (!is_empty(entry.state)) return;
  if (!restoring || restoring->backup != begin.backup) restoring = {begin.backup, entry.index};
  restoring->renewed_at = entry.index;
}

void BackupBook::apply(const Entry& /*entry*/, const BeginUpload& begin) {
  if (is_uploading(begin.backup)) restoring->uploads[begin.object] = begin.receipt;
}

void BackupBook::apply(const Entry& /*entry*/, const StageLedger& part) {
  if (!is_uploading(part.backup) || part.offset > restoring->staged.size()) return;
  restoring->staged.replace(part.offset, Bytes::npos, part.bytes);
}

void BackupBook::apply(const Entry& entry, const RenewTransfer& renew) {
  if (restoring && restoring->backup == renew.backup) restoring->renewed_at = entry.index;
  const auto hold = holds.find(renew.backup);
  if (hold == holds.end()) return;
  hold->second.renewed_at = entry.index;
  if (renew.has_copied_log) hold->second.log.clear();
  if (renew.snapshot && entry.state.objects.contains(*renew.snapshot)) {
    hold->second.objects.insert(*renew.snapshot);
  }
}

void BackupBook::apply(const Entry& /*entry*/, const EndTransfer& end) {
  if (restoring && restoring->backup == end.backup) restoring.reset();
  holds.erase(end.backup);
}

void BackupBook::note_restored() {
  restored_from = restoring->backup;
  restoring.emplace(Restoring{restoring->backup, restoring->began_at, restoring->renewed_at,
                              Restoring::Stage::kApplied});
}

bool BackupBook::holds_in_log(fragments::ObjectId object) const {
  return std::ranges::any_of(std::views::values(holds), [&](const Hold& hold) {
    return std::ranges::binary_search(hold.log, object);
  });
}

void BackupBook::name_objects(ObjectNames& names) const {
  for (const Hold& hold : std::views::values(holds)) {
    names.insert(hold.objects.begin(), hold.objects.end());
  }
  if (!restoring) return;
  for (const fragments::ObjectId object : std::views::keys(restoring->uploads))
    names.insert(object);
}

Flaw BackupBook::flaw(const State& /*state*/) const {
  return holds.size() <= kMostBackups ? "" : "only a few backups are under way";
}

}  // namespace tidecp::ledger

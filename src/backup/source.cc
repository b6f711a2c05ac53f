#include "backup/source.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/restoration.h"

FILE_RUNS_LOCKED

namespace tidecp::backup {
namespace {

BeginBackup::Reply list_contents(const engine::Site& site, BackupId id) {
  Env& env = site.rpc.env();
  const ledger::State& state = site.ledger.state();
  BeginBackup::Reply listing{{.id = id,
                              .cluster = site.ledger.consensus().lineage().front(),
                              .restored_from = state.backups.restored_from,
                              .wall_seconds = env.wall_seconds(),
                              .version = state.latest_version(),
                              .batches = site.ledger.producers().batches(),
                              .settings = *state.founding.settings,
                              .stored_bins = state.retention.stored_bins()},
                             log_to_back_up(state)};
  for (const ObjectId object : objects_to_back_up(state)) {
    listing.manifest.objects.push_back({object, state.objects.receipts.at(object).bytes});
  }
  for (const fragments::Receipt& receipt : listing.log) listing.manifest.log.push_back(receipt.id);
  return listing;
}

bool is_held(const Manifest& manifest, const ledger::BackupBook& book) {
  const auto hold = book.holds.find(manifest.id);
  return hold != book.holds.end() && std::ranges::includes(hold->second.log, manifest.log) &&
         std::ranges::all_of(manifest.objects, [&](const Manifest::Object& object) {
           return hold->second.objects.contains(object.id);
         });
}

// The snapshot may be a few records past the hold, and so name something that is not held.
BeginBackup::Reply take_snapshot(const engine::Site& site, BackupId id) {
  BeginBackup::Reply listing = list_contents(site, id);
  Manifest& manifest = listing.manifest;
  Bytes snapshot = unlocked(site.rpc.env(), ledger::begin_snapshot(site.ledger.state(), 0));
  const fragments::Extent stored = site.objects.write({objects::file_of(std::move(snapshot))})[0];
  manifest.objects.push_back({stored.object, stored.bytes});
  site.ledger.propose(ledger::RenewTransfer{manifest.id, false, stored.object});
  if (!is_held(manifest, site.ledger.state().backups)) {
    throw Error(Code::kUnavailable, "the cluster saved its cells just as the backup began");
  }
  spdlog::info("a backup begins at version {}", manifest.version);
  return listing;
}

// The index at which each transfer that may go silent was last renewed.
std::map<BackupId, uint64_t> renewals(const ledger::BackupBook& book) {
  std::map<BackupId, uint64_t> all;
  for (const auto& [backup, hold] : book.holds) all[backup] = hold.renewed_at;
  if (book.is_uploading()) all[book.restoring->backup] = book.restoring->renewed_at;
  return all;
}

void insist_on_transfer(const engine::Site& site, BackupId backup) {
  const ledger::BackupBook& book = site.ledger.state().backups;
  const auto is_known = [&] {
    return book.holds.contains(backup) || (book.restoring && book.restoring->backup == backup);
  };
  if (!is_known()) site.ledger.confirm();
  if (!is_known()) throw transfer_is_over();
}

}  // namespace

Error transfer_is_over() {
  return {
      Code::kGone,
      "the cluster has ended this transfer, since it was silent for {:.0f} s or others took its "
      "place: run the command again",
      to_seconds(kLease)};
}

// The holds of failed tries would take the places of other backups.
BeginBackup::Reply answer(const engine::Site& site, const BeginBackup& /*request*/) {
  const BackupId id = site.rpc.env().random() | 1;
  site.ledger.propose(ledger::BeginBackup{id});
  std::optional<Error> failure;
  try {
    return take_snapshot(site, id);
  } catch (const Error& error) {
    failure = error;
  }
  site.ledger.propose(ledger::EndTransfer{id});
  throw Error(*failure);
}

Identify::Reply answer(const engine::Site& site, const Identify& request) {
  site.ledger.confirm();
  const ledger::State& state = site.ledger.state();
  Identify::Reply reply{.lineage = state.lineage.whole(state, site.ledger.consensus().lineage()),
                        .least = state.versions.least,
                        .has_passed = state.lineage.has_passed(state, request.earlier)};
  for (const ledger::Member& member : std::views::values(state.roster.members)) {
    if (!member.address.empty()) reply.addresses.push_back(member.address);
  }
  return reply;
}

Bytes answer(const engine::Site& site, const ReadObject& request) {
  if (request.extent.bytes > ReadObject::kMostBytes) throw Error(Code::kInvalid, "too many bytes");
  insist_on_transfer(site, request.backup);
  return site.objects.open(request.extent)->read(0, request.extent.bytes);
}

ReadLog::Reply answer(const engine::Site& site, const ReadLog& request) {
  if (request.segments.size() > ReadLog::kMostSegments) {
    throw Error(Code::kInvalid, "too many segments");
  }
  insist_on_transfer(site, request.backup);
  for (const NodeId node : std::views::keys(site.ledger.state().roster.members)) {
    if (!site.ledger.state().is_worker(node)) site.log.doubt(node);
  }
  std::vector<fragments::SegmentRef> segments;
  segments.reserve(request.segments.size());
  for (const auto& [receipt, segment] : request.segments) segments.push_back({&receipt, segment});
  return site.log.read(segments);
}

bool answer(const engine::Site& site, const Renew& request) {
  site.ledger.propose(ledger::RenewTransfer{request.backup, request.has_copied_log});
  insist_on_transfer(site, request.backup);
  return true;
}

bool answer(const engine::Site& site, const End& request) {
  site.ledger.propose(ledger::EndTransfer{request.backup});
  return true;
}

void end_silent_transfers(const engine::Site& site) {
  Env& env = site.rpc.env();
  const ledger::BackupBook& book = site.ledger.state().backups;
  for (std::map<uint64_t, Time> first_seen;; env.sleep(kLease / 20)) {
    site.ledger.wait_until(kNever, [&] { return !book.holds.empty() || book.is_uploading(); });
    std::map<uint64_t, Time> before = std::exchange(first_seen, {});
    if (!site.ledger.consensus().is_leader()) continue;
    for (const auto& [backup, index] : renewals(book)) {
      first_seen[index] = before.try_emplace(index, env.now()).first->second;
      if (env.now() < first_seen[index] + kLease) continue;
      spdlog::warn("ending a backup or restore whose command has gone silent");
      try {
        site.ledger.propose(ledger::EndTransfer{backup});
      } catch (const Error& error) {
        spdlog::debug("could not end it: {}", error.what());
      }
    }
  }
}

}  // namespace tidecp::backup

#include "backup/restorer.h"

#include <spdlog/spdlog.h>

#include "backup/source.h"
#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/restoration.h"
#include "cluster/ledger/sensor_stamps.h"
#include "engine/attempt/tasks.h"

FILE_RUNS_LOCKED

namespace tidecp::backup {
namespace {

constexpr size_t kStagedBytes = 1 << 20;
constexpr size_t kWritesAtOnce = 8;
constexpr Duration kPoll = 1s;
constexpr Duration kFailureLife = 10s;

}  // namespace

void Restorer::insist_on_empty() const {
  if (is_empty(state_)) return;
  throw Error(Code::kConflict,
              "this cluster is not empty, since {}: a restore needs one that has had no batch",
              state_.backups.restored_from == 0 ? "batches were sent to it"
              : state_.trial.is_trial()
                  ? "it has been restored already, and awaits `tidecp promote`"
                  : "it has been restored already");
}

void Restorer::insist_on_uploading(BackupId backup) const {
  if (!state_.backups.is_uploading(backup)) site_.ledger.confirm();
  insist_on_empty();
  if (!state_.backups.is_uploading(backup)) throw transfer_is_over();
}

BeginRestore::Reply Restorer::answer(const BeginRestore& request) {
  if (const std::string cause = mismatch(request.settings, *state_.founding.settings);
      !cause.empty()) {
    throw Error(Code::kConflict, "{}", cause);
  }
  site_.ledger.propose(ledger::BeginRestore{request.backup});
  const bool is_applied =
      state_.backups.restoring && state_.backups.restored_from == request.backup;
  if (!is_applied) insist_on_uploading(request.backup);
  return {is_applied, state_.retention.stored_bins()};
}

bool Restorer::answer(const Inherit& request) {
  site_.ledger.propose(request.record);
  return true;
}

BeginUpload::Reply Restorer::answer(const BeginUpload& request) {
  // The record also keeps an object that an earlier try has left.
  const fragments::Receipt receipt = site_.objects.plan(request.object.bytes);
  site_.ledger.propose(ledger::BeginUpload{request.backup, request.object.id, receipt});
  // A node goes on applying a backup after the command has been killed.
  if (state_.backups.restored_from == request.backup) return {.is_stored = true};
  insist_on_uploading(request.backup);
  return {state_.objects.contains(request.object.id), receipt.id,
          site_.objects.piece_bytes(receipt)};
}

fragments::Receipt Restorer::receipt_of(const Upload& upload) const {
  for (const bool confirms : {false, true}) {
    if (confirms) site_.ledger.confirm();
    insist_on_uploading(upload.backup);
    const Receipts& uploads = state_.backups.restoring->uploads;
    const auto found = uploads.find(upload.object);
    if (found != uploads.end() && found->second.id == upload.id) return found->second;
  }
  throw Error(Code::kNotFound, "another upload of that object has begun");
}

bool Restorer::answer(PutPiece request) {
  if (site_.objects.put(receipt_of(request.upload), request.offset, std::move(request.bytes))) {
    return true;
  }
  throw Error(Code::kNotFound, "a node did not store its part of an upload");
}

bool Restorer::answer(const FinishUpload& request) {
  const fragments::Receipt receipt = receipt_of(request.upload);
  if (site_.objects.finish(request.upload.object, receipt)) return true;
  throw Error(Code::kNotFound, "a node has lost its part of an upload");
}

// The work may take minutes, so it has a task of its own.
Apply::Reply Restorer::answer(const Apply& request) {
  const auto is_applied = [&] { return state_.backups.restored_from == request.backup; };
  const auto is_published = [&] {
    return is_applied() &&
           (state_.catalog.last() == 0 || (state_.latest() && state_.latest()->attempt != 0));
  };
  site_.ledger.confirm();
  // A command that still runs asks all the time, so an older failure is that of a killed one.
  if (tried_ != request.backup || env_.now() > failed_at_ + kFailureLife) failure_.reset();
  if (!is_applied() && !is_applying_ && !failure_) {
    is_applying_ = true;
    tried_ = request.backup;
    env_.spawn([this, request] {
      try {
        apply(request);
      } catch (const Error& error) {
        failure_ = error;
        failed_at_ = env_.now();
      }
      is_applying_ = false;
    });
  }
  site_.ledger.wait_until(env_.now() + kPoll, is_published);
  const auto failure = tried_ == request.backup ? std::exchange(failure_, {}) : std::nullopt;
  if (failure && !is_applied()) {
    // The command would take a full disk's 503 as a reason to try again, for ever.
    const bool may_pass = failure->code() == Code::kUnavailable || failure->code() == Code::kBusy;
    throw Error(may_pass ? Code::kUnavailable : Code::kConflict, "{}", failure->what());
  }
  return {.is_applied = is_applied(),
          .version = is_published() ? std::optional(state_.latest_version()) : std::nullopt,
          .refusing = state_.backlog.refusing,
          .suspended_tokens = static_cast<uint64_t>(
              std::ranges::count(std::views::values(*state_.tokens.named),
                                 access::Standing::kSuspended, &access::Token::standing))};
}

std::shared_ptr<File> Restorer::open(ObjectId object) const {
  if (!state_.objects.contains(object)) throw Error(Code::kInvalid, "an upload is missing");
  return site_.objects.open({object, 0, state_.objects.receipts.at(object).bytes});
}

void Restorer::insist_on_fit(const ledger::State& backup) const {
  if (backup.roster.protocol() > state_.roster.protocol()) {
    throw Error(Code::kConflict, "this restore needs every node to be upgraded first");
  }
  if (ledger::State lists{.findings = backup.findings}; !add_known_good(state_, lists)) {
    throw Error(Code::kConflict,
                "the known-good list has no room for both this cluster's entries and the backup's: "
                "remove some of this cluster's");
  }
}

// A large ledger is held in at most two forms at once.
void Restorer::apply(const Apply& request) {
  insist_on_uploading(request.backup);
  const Staged staged = stage(request);
  site_.ledger.propose(ledger::Restore{request.backup, staged.checksum, await_numbers(staged)});
  if (state_.backups.restored_from == request.backup) {
    return spdlog::info("restored the backup of version {}", staged.latest_version);
  }
  insist_on_uploading(request.backup);
  throw Error(Code::kUnavailable, "the cluster changed while the backup's log was stored");
}

Restorer::Staged Restorer::stage(const Apply& request) {
  const std::shared_ptr<File> file = open(request.ledger);
  ledger::State backup =
      unlocked(env_, [&] { return ledger::decode_snapshot(file->read(0, file->size())); });
  const ledger::Settings settings = *state_.founding.settings;
  if (const std::string cause = mismatch(backup.founding.settings.value_or(settings), settings);
      !cause.empty()) {
    throw Error(Code::kConflict, "{}", cause);
  }
  insist_on_fit(backup);
  if (state_.work.attempt == 0) throw Error(Code::kUnavailable, "the cluster has no workers yet");

  const Receipts stored = store_log(*open({request.backup}), log_to_back_up(backup));
  adapt(backup, settings, *state_.work.heirs(), site_.options.first_tiles_per_node,
        [&](ObjectId former) { return stored.at(former); });
  backup.arrivals.note_restore(backup.seconds_in(backup.retention.stored_bins()));
  backup.sensors.apply({backup}, ledger::stamp_of_left_over(backup.sensors, wall_seconds()));
  Staged staged{backup.founding.born, backup.latest_version(), backup.next_version()};
  const Bytes snapshot = unlocked(env_, [&] {
    Bytes bytes = encode_snapshot(std::exchange(backup, {}));
    ledger::decode_snapshot(bytes);  // Applying the record must not throw.
    staged.checksum = checksum(bytes);
    return bytes;
  });
  for (size_t offset = 0; offset < snapshot.size(); offset += kStagedBytes) {
    site_.ledger.propose(
        ledger::StageLedger{request.backup, offset, snapshot.substr(offset, kStagedBytes)});
  }
  return staged;
}

Restorer::Receipts Restorer::store_log(File& uploaded, std::span<const fragments::Receipt> former) {
  std::vector<uint64_t> starts{0};
  for (const fragments::Receipt& receipt : former) {
    starts.push_back(starts.back() + stored_bytes(receipt));
  }
  if (starts.back() != uploaded.size()) {
    throw Error(Code::kInvalid, "the backup's log is not the one that its ledger lists");
  }
  Receipts stored;
  const auto store = [&](size_t i) {
    uint64_t at = 0;
    const auto produce = [&](size_t segment) {
      if (segment == 0) at = starts[i];
      uint64_t size = 0;
      uploaded.read(at, sizeof size).copy(reinterpret_cast<char*>(&size), sizeof size);
      return uploaded.read(std::exchange(at, at + sizeof size + size) + sizeof size, size);
    };
    const fragments::Receipt receipt = site_.log.write(site_.ledger.targets(), former[i].segments,
                                                       produce, fragments::Patience::kThorough);
    stored[former[i].id] = receipt;
  };
  size_t next = 0;
  const auto store_all = [&](size_t /*task*/) {
    env_.locked([&] {
      while (next < former.size()) store(next++);
    });
  };
  site_.ledger.propose(ledger::Discard{});  // An earlier try may have left as much again.
  env_.unlocked([&] { engine::run_together(env_, kWritesAtOnce, store_all, Priority::kNormal); });
  return stored;
}

int64_t Restorer::wall_seconds() const {
  return site_.ledger.consensus().middle_wall_seconds().value_or(env_.wall_seconds());
}

ledger::Renumber Restorer::await_numbers(const Staged& backup) {
  for (;; env_.sleep(1s)) {
    const int64_t now = wall_seconds();
    if (ledger::seconds_too_early(now, backup.born, backup.next_version) > 0) continue;
    env_.sleep(1s);  // The next restore or resume must read a later time, however soon it comes.
    return ledger::renumber_at(now, backup.born, backup.next_version, env_.random());
  }
}

}  // namespace tidecp::backup

// Staging, on the owner and on its backup. Reads are served in holder_reads.cc.

#include "versions/holder.h"

#include <ranges>

namespace tidecp::versions {
namespace {

// Small enough that a message queued behind a piece is not noticeably late.
constexpr size_t kPieceBytes = 1 << 20;
constexpr Duration kPoll = 20ms;
constexpr Duration kResend = 300ms;
constexpr Duration kSilence = 5s;

// Rows that are sent ahead are staged as a version from this one on, which is never published.
constexpr Version kFirstAhead = Version{1} << 62;
constexpr Duration kAheadKept = 30s;

bool is_ahead(const Holding& share) { return share.version >= kFirstAhead; }

}  // namespace

// Serials start at random, so that a copy from an earlier boot is never taken for a base.
Holder::Holder(net::Rpc& rpc, Archive::Policy archiving, CodedRows::Policy coding)
    : rpc_(rpc),
      env_(rpc.env()),
      next_serial_(env_.random() >> 8),
      archive_(env_, archiving),
      coded_(rpc, coding) {
  rpc.serve<StagePiece>([this](NodeId, const StagePiece& piece) {
    receive(piece);
    return true;
  });
  serve_reads();
}

void Holder::stage(Version version, uint64_t attempt, factors::Rows rows,
                   std::optional<NodeId> backup, absl::FunctionRef<bool()> abandoned) {
  Stage stage{{version, attempt, rpc_.self()}, next_serial_++};
  const Sent base = backup ? best_base(rows, *backup) : Sent();
  if (backup && !copy(stage, rows, base, *backup, abandoned)) {
    stage.serial = next_serial_++;
    if (!copy(stage, rows, {}, *backup, abandoned)) {
      throw Error(Code::kUnavailable, "node {} refused a copy of version {}", *backup, version);
    }
  }
  held_[stage.share] = {std::move(rows), stage.serial, backup};
  note_copy(stage.share, base.stage);
}

void Holder::send_ahead(uint64_t attempt, factors::Rows rows, NodeId backup,
                        absl::FunctionRef<bool()> abandoned) {
  stage(kFirstAhead + next_serial_++, attempt, std::move(rows), backup, abandoned);
}

// Rows that were sent ahead serve as a base once.
void Holder::note_copy(const Holding& share, const std::optional<Stage>& base) {
  if (base && is_ahead(base->share)) held_.erase(base->share);
  if (!is_ahead(share)) return;
  held(share).exported_until = env_.now() + kAheadKept;
  arriving_.erase(share);
}

// Their serial is the lowest, so that the backup's copy may still replace them.
void Holder::recall(Version version, uint64_t attempt, factors::Rows rows) {
  held_.try_emplace({version, attempt, rpc_.self()}, Held{std::move(rows)});
}

void Holder::copy_again(const Holding& share, NodeId to, Sent& last) {
  const Stage stage{share, held(share).serial};
  const factors::Rows rows = rows_of(share);
  const auto expired = [&] { return !holds(share); };
  if (!copy(stage, rows, last, to, expired) && !copy(stage, rows, {}, to, expired)) {
    throw Error(Code::kUnavailable, "node {} refused a copy of version {}", to, share.version);
  }
  last = {stage, rows};
}

std::vector<Holding> Holder::shares() const {
  std::vector<Holding> shares;
  shares.reserve(held_.size());
  for (const auto& [share, held] : held_) shares.push_back(share);
  return shares;
}

void Holder::keep_only(absl::FunctionRef<bool(Version, uint64_t)> wanted) {
  const Time now = env_.now();
  std::erase_if(held_, [&](const auto& entry) {
    const auto& [share, held] = entry;
    return held.exported_until <= now && (is_ahead(share) || !wanted(share.version, share.attempt));
  });
  std::erase_if(arriving_, [&](const auto& entry) {
    return !wanted(entry.first.version, entry.first.attempt);
  });
}

Version Holder::oldest_that_fits(double bytes) const {
  std::map<NodeId, const factors::Rows*> later;  // By owner.
  for (const auto& [share, held] : held_ | std::views::reverse) {
    if (held.archived || is_ahead(share) || held.rows.empty()) continue;
    const factors::Rows& rows = held.rows;
    const factors::Rows* next = std::exchange(later[share.owner], &rows);
    const double whole = rows.bytes();
    bytes +=
        next == nullptr ? whole : -whole * rows.records_beyond(*next) / rows.records_beyond({});
    if (bytes < 0) return share.version + 1;
  }
  return 0;
}

void Holder::archive(absl::FunctionRef<bool(Version)> is_due,
                     absl::FunctionRef<bool()> disk_has_room) {
  archive_.tidy(disk_has_room());
  std::vector<Stage> due;
  for (const auto& [share, held] : held_) {
    if (!held.archived && !is_ahead(share) && is_due(share.version))
      due.push_back({share, held.serial});
  }
  for (const Stage& stage : due) {
    if (held(stage) == nullptr) continue;
    const factors::Rows rows = held(stage)->rows;
    auto entry = archive_.add(stage.share.owner, rows, disk_has_room());
    if (Held* still = held(stage)) {
      *still = {.serial = stage.serial,
                .exported_until = still->exported_until,
                .archived = std::move(entry)};
    }
  }
}

std::optional<factors::Rows> Holder::find(Version version, uint64_t attempt, NodeId owner) const {
  const auto found = held_.find({version, attempt, owner});
  return found == held_.end() || found->second.archived ? std::nullopt
                                                        : std::optional(found->second.rows);
}

// The last version that went to the backup, unless some rows that were sent ahead are nearer.
Holder::Sent Holder::best_base(const factors::Rows& rows, NodeId backup) const {
  Sent best;
  for (const auto& [share, held] : held_) {  // Those sent ahead come last.
    if (held.backup != backup) continue;
    if (is_ahead(share) ? rows.records_beyond(held.rows) < rows.records_beyond(best.rows)
                        : !best.stage || held.serial > best.stage->serial) {
      best = {Stage{share, held.serial}, held.rows};
    }
  }
  return best;
}

// Returns false if the backup lacks `base`.
bool Holder::copy(const Stage& stage, const factors::Rows& rows, const Sent& base, NodeId backup,
                  absl::FunctionRef<bool()> abandoned) {
  const Bytes patch = unlocked(env_, [&] { return wire::encode(rows.patch_from(base.rows)); });
  const uint64_t transfer = next_serial_++;
  for (size_t offset = 0; offset < patch.size(); offset += kPieceBytes) {
    const bool last = offset + kPieceBytes >= patch.size();
    const StagePiece piece{stage,  base.stage, transfer,
                           offset, last,       patch.substr(offset, kPieceBytes)};
    if (!deliver(piece, backup, abandoned)) return false;
  }
  return true;
}

bool Holder::deliver(const StagePiece& piece, NodeId backup, absl::FunctionRef<bool()> abandoned) {
  net::Calls<StagePiece> calls(rpc_);
  calls.add(backup, piece);
  Time sent = env_.now();
  // A backup that is heard otherwise gets longer, since its link may only be full or jammed.
  const auto is_worth_waiting = [&](Time answered) {
    const bool is_there = env_.now() < rpc_.last_heard(backup) + kSilence;
    return env_.now() < answered + (is_there ? 3 : 1) * kSilence;
  };
  for (Time heard = sent; !abandoned() && is_worth_waiting(heard);) {
    if (const auto answer = calls.next(env_.now() + kPoll)) {
      if (answer->reply) return true;
      if (answer->error->code() != Code::kBusy || calls.outstanding() == 0) return false;
      heard = env_.now();
    }
    if (env_.now() >= sent + kResend && rpc_.router().queued_bytes(backup, piece.kLane) == 0) {
      calls.add(backup, piece);
      sent = env_.now();
    }
  }
  throw Error(Code::kUnavailable, "node {} did not take a copy of version {}", backup,
              piece.stage.share.version);
}

void Holder::receive(const StagePiece& piece) {
  if (holds(piece.stage.share) && held(piece.stage.share).serial == piece.stage.serial) return;
  if (piece.base && held(*piece.base) == nullptr) throw Error(Code::kGone, "the base is not held");
  Arriving& arriving = arriving_[piece.stage.share];
  if (piece.offset == 0 && arriving.transfer != piece.transfer) arriving = {piece.transfer};
  if (arriving.transfer == piece.transfer && arriving.applying) {
    if (piece.last) throw Error(Code::kBusy, "the copy is being made");
    return;
  }
  if (arriving.transfer != piece.transfer || piece.offset > arriving.patch.size()) {
    throw Error(Code::kGone, "earlier pieces are missing");
  }
  if (piece.offset < arriving.patch.size()) return;
  arriving.patch += piece.bytes;
  arriving.applying = piece.last;
  if (piece.last) apply(piece, std::exchange(arriving.patch, {}));
}

void Holder::apply(const StagePiece& piece, Bytes patch) {
  const factors::Rows base = piece.base ? held(*piece.base)->rows : factors::Rows();
  factors::Rows rows =
      unlocked(env_, [&] { return base.patched(wire::decode<factors::Rows::Patch>(patch)); });
  Held& held = held_[piece.stage.share];
  if (held.serial > piece.stage.serial) throw Error(Code::kConflict, "a later copy is held");
  held = {std::move(rows), piece.stage.serial};
  note_copy(piece.stage.share, piece.base);
}

Holder::Held* Holder::held(const Stage& stage) {
  const auto found = held_.find(stage.share);
  return found != held_.end() && !found->second.archived && found->second.serial == stage.serial
             ? &found->second
             : nullptr;
}

}  // namespace tidecp::versions

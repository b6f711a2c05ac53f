#pragma once

#include "cp/model.h"
#include "engine/attempt/delivery_log.h"
#include "engine/attempt/model_log.h"
#include "engine/attempt/options.h"
#include "engine/files/file_cache.h"
#include "engine/files/saved_files.h"
#include "history/archive.h"
#include "intake/memory_plan.h"
#include "intake/refused_cells.h"
#include "intake/stripe_writer.h"
#include "net/teams.h"
#include "objects/store.h"
#include "versions/holder.h"
#include "versions/reader.h"

namespace tidecp::engine {

// The parts of the node that the engine stands on. The engine's code runs without the node's lock,
// and takes it to use any of these.
struct Site {
  net::Rpc& rpc;
  net::Teams& teams GUARDED;
  ledger::Ledger& ledger GUARDED;
  fragments::Store& log GUARDED;
  objects::Store& objects;
  intake::StripeWriter& writer GUARDED;
  const intake::RefusedCells& refused_cells GUARDED;
  versions::Holder& holder;
  versions::Reader& reader GUARDED;
  ModelLog& model_log;
  history::Archive& archive;
  DeliveryLog& delivery_log;
  FileCache& files;
  Options options;
  std::function<MemoryBudget()> budget = [] { return MemoryBudget(); };
  // Whether a longer window may add that to this node's share. It needs the lock.
  std::function<bool(const intake::Holdings&)> may_widen_by;
  // The table of networks with that checksum or a later one, or null if this node cannot read it.
  // It needs the lock, and may wait.
  std::function<findings::KnownGood::Table(uint64_t checksum)> networks;
  // How much this node uses of the memory or the disk that an even share may take. It needs no
  // lock.
  std::function<double()> fullness = [] { return 0; };
};

// What stays fixed during one attempt. It borrows the site.
struct Attempt {
  const Site& site;
  ledger::AttemptNumber number;
  ledger::Settings settings;
  Atom atom;
  Shared<std::vector<NodeId>> workers;
  Shared<std::vector<NodeId>> heirs;  // See ledger::State::heirs().
  Shared<std::vector<NodeId>> backups;
  versions::RowCode row_code;

  Env& env() const { return site.rpc.env(); }
  NodeId self() const { return site.rpc.self(); }

  // The most that one round should bring all workers together.
  uint64_t version_entries() const { return site.options.round_entries * workers->size(); }

  // What work may take on this node now. It needs no lock.
  MemoryBudget budget() const { return site.budget(); }

  cp::Context context(Team& team, const partition::Placement& placement) const {
    const MemoryBudget memory = budget();
    return {team,
            placement,
            {.modes = settings.schema.modes(),
             .rank = static_cast<int>(settings.rank),
             .effort = site.options.refresh_effort,
             .search_bytes = memory.refresh,
             .factors = settings.factors,
             .flush_bytes = memory.flush,
             .update = site.options.update,
             .search = site.options.search}};
  }

  SavedFiles saved_files() const { return {site.files, site.options.files, self()}; }

  bool is_spared() const { return !std::ranges::binary_search(*heirs, self()); }

  // The node that holds the second copy of this one's rows.
  std::optional<NodeId> backup() const {
    if (is_spared()) return std::nullopt;
    return versions::Location{.workers = heirs.pointer(), .backups = backups.pointer()}.backup_of(
        self());
  }

  const ledger::State& state() const LOCKED { return site.ledger.state(); }
  bool abandoned() const LOCKED { return state().work.attempt != number; }
  void insist_on_current() const LOCKED {
    if (abandoned()) throw Error(Code::kUnavailable, "a newer attempt has begun");
  }

  // Waits until `ready()` or the deadline. Throws kUnavailable if the attempt is abandoned.
  bool wait_until(Time deadline, absl::FunctionRef<bool()> ready) const LOCKED {
    const bool woken =
        site.ledger.wait_until(deadline, [&]() LOCKED { return abandoned() || ready(); });
    insist_on_current();
    return woken;
  }
  void wake() const LOCKED { site.ledger.consensus().changed().notify(); }
};

}  // namespace tidecp::engine

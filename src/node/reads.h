#pragma once

#include "engine/worker.h"
#include "intake/intake.h"
#include "node/bounds.h"
#include "node/cancelled_columns.h"
#include "node/cell_reads.h"
#include "node/keeper.h"
#include "serve/version_service.h"

namespace tidecp::node {

// Opens published versions for reading. Use it under the node's lock; the views that it returns
// take the lock themselves. It lives as long as the node, and borrows all that it is given.
class Reads {
 public:
  Reads(const engine::Site& site, const engine::Worker& worker, const intake::Intake& intake,
        Bounds& bounds, uint64_t memory_limit_bytes);
  void start();

  std::shared_ptr<const serve::View> view(const serve::Query& query);
  std::shared_ptr<const serve::View> pin(Duration duration, const std::string& name);

  // For views, which have made the checks of view() already.
  std::shared_ptr<const serve::View> open(Version version, bool confirmed);
  const engine::Site& site() const { return site_; }
  serve::Staleness staleness(const ledger::Published& version, Time learnt_at,
                             bool confirmed) const;
  ledger::Producers producers_of(Version version) const;  // Throws unless that is retained.
  const CellReads& cells() const { return cells_; }
  CellSource& cell_source() { return cells_.source(); }
  CancelledColumns& cancelled() { return cancelled_; }
  PinReader& pin_reader() { return keeper_.reader(); }

 private:
  const ledger::Retained& retained(Version version) const;
  std::shared_ptr<const serve::View> make_view(Version version, bool confirmed);
  void await_first_after_resume() const;
  void archive_forever();
  bool try_to_confirm(Duration patience) const;
  void insist_on_room(Version version, const std::string& name) const;

  const engine::Site& site_;
  const engine::Worker& worker_;
  const intake::Intake& intake_;
  Bounds& bounds_;
  CellReads cells_;
  Keeper keeper_;
  CancelledColumns cancelled_;
  std::shared_ptr<const serve::VersionInfo> last_info_;
};

}  // namespace tidecp::node

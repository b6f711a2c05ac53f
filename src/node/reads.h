#pragma once

#include "engine/worker.h"
#include "intake/intake.h"
#include "serve/service.h"

namespace tidecp::node {

// Opens published versions for reading. Use it under the node's lock; the views that it returns
// take the lock themselves. It lives as long as the node, and borrows all that it is given.
class Reads {
 public:
  Reads(const engine::Site& site, const engine::Worker& worker, const intake::Intake& intake);
  void start();

  std::shared_ptr<const serve::View> view(const serve::Query& query);
  std::shared_ptr<const serve::View> pin(Duration duration, const std::string& name);

  const engine::Site& site() const { return site_; }
  serve::Staleness staleness(const ledger::Published& version, Time learnt_at,
                             bool confirmed) const;
  ledger::Coverage coverage(Version version, Version known) const;
  std::vector<serve::Cell> cells(const std::vector<std::vector<Key>>& among, size_t limit,
                                 const std::optional<std::vector<Key>>& after) const;

 private:
  std::shared_ptr<const serve::View> open(Version version, bool confirmed);
  const ledger::Retained& retained(Version version) const;
  void await_first_after_resume() const;
  void archive_forever();
  void borrow_staleness(ledger::StripeNumber through);

  const engine::Site& site_;
  const engine::Worker& worker_;
  const intake::Intake& intake_;
  std::shared_ptr<const serve::VersionInfo> last_info_;
};

}  // namespace tidecp::node

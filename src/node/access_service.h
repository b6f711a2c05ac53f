#pragma once

#include "access/spare_log.h"
#include "node/readiness.h"
#include "serve/access_service.h"

namespace tidecp::node {

// The node's side of named tokens and the audit log. Make it under the node's lock, which its
// methods take. It borrows all that it is given.
class AccessService final : public serve::AccessService {
 public:
  // `disk_limit` is that of the node's folder in bytes, or 0 for none.
  AccessService(net::Rpc& rpc, ledger::Ledger& ledger, Readiness& readiness, uint64_t disk_limit);

  // For the audit log, should the disk fill. Call it before serving.
  void set_room_aside();

  KnownTokens known_tokens() override;
  Shared<access::Tokens> tokens() override;
  ChangedTokens change_tokens(const ledger::Record& change) override;
  void log(Series series, const access::Request& request) override;
  AuditPage audit(const access::Selection& selection) override;

 private:
  net::Rpc& rpc_ GUARDED;
  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
  access::AuditLog changes_ GUARDED;
  access::AuditLog queries_ GUARDED;
  access::SpareLog spare_ GUARDED;
};

}  // namespace tidecp::node

#include "node/version_service.h"

namespace tidecp::node {

std::shared_ptr<const serve::View> VersionService::view(const serve::Query& query) {
  return locked(env_, [&] { return reads_.view(query); });
}

std::shared_ptr<const serve::View> VersionService::pin(Duration duration, const std::string& name) {
  return locked(env_, [&] { return reads_.pin(duration, name); });
}

void VersionService::unpin(const std::string& name) {
  env_.locked([&] {
    readiness_.await_arrival();
    ledger_.propose(ledger::Unpin{name});
  });
}

}  // namespace tidecp::node

#include "node/readiness.h"

namespace tidecp::node {

void Readiness::await_arrival() {
  if (ledger_.state().founding.settings) ledger_.refuse_if_removed();
  const auto arrived = [this] {
    return presence_.has_arrived() && ledger_.state().founding.settings;
  };
  if (!ledger_.wait_until(env_.now() + kPatience, arrived)) {
    throw ledger_.consensus().unavailable("this node has not caught up with the cluster");
  }
}

// A request that needs a quorum is told what the cluster awaits, if that is known.
void Readiness::await_quorum() {
  await_arrival();
  const auto unhindered = [this] { return ledger_.consensus().obstacle().empty(); };
  if (!ledger_.wait_until(env_.now() + kPatience, unhindered)) {
    throw ledger_.consensus().unavailable("the cluster has no leader");
  }
}

// Why this node turns every batch away, or null. A node that has left hears nothing more, and would
// keep a batch waiting.
const char* Readiness::hindrance() const {
  const ledger::Member* self = ledger_.state().roster.find(self_);
  if (self == nullptr || self->leaving) return "is leaving the cluster";
  if (presence_.is_stopping()) return "is stopping";
  return presence_.is_sidelined() ? "is losing packets" : nullptr;
}

void Readiness::await_intake() {
  ledger_.refuse_if_cut_off();
  await_quorum();
  if (const char* cause = hindrance())
    throw Error(Code::kUnavailable, "this node {}: use another", cause);
  refuse_if_restoring();
}

void Readiness::refuse_if_restoring() const {
  if (ledger_.state().backups.is_uploading()) throw Error(Code::kBusy, "a restore is under way");
}

// A batch waits a little for the others, and fails if they do not come.
void Readiness::insist_on_upgrade(std::string_view feature, uint32_t level) const {
  if (ledger_.state().roster.protocol() >= level) return;
  throw Error(Code::kUnavailable, "{} need every node to be upgraded first", feature);
}

bool Readiness::is_ready() const {
  return hindrance() == nullptr && !presence_.misses_a_worker() && presence_.has_arrived() &&
         ledger_.consensus().leader() && ledger_.is_in_touch() &&
         ledger_.state().work.attempt != 0 && !ledger_.state().backups.is_uploading();
}

}  // namespace tidecp::node

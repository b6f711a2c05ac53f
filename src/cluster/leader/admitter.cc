#include "cluster/leader/admitter.h"

#include <spdlog/spdlog.h>

namespace tidecp::leader {
namespace {

constexpr size_t kMostOffers = 16'384;
constexpr size_t kMostBatchesInRecord = 8192;

// While lost tiles are rebuilt, batches are still acknowledged, up to this many versions' worth.
constexpr uint64_t kBacklogVersions = 4;

// Rounds that follow each other at once would leave refreshes no processor under any load. So a
// version starts only after the last has rested for half of its own time, within these bounds.
constexpr Duration kLeastInterval = 10ms;
constexpr Duration kMostInterval = 250ms;

uint64_t entries_of(const ledger::Offer& offer) {
  uint64_t entries = 0;
  for (const ledger::BatchStub& batch : offer.batches) entries += batch.entries;
  return entries;
}

}  // namespace

Admitter::Admitter(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports,
                   uint64_t round_entries)
    : env_(rpc.env()),
      ledger_(ledger),
      reports_(reports),
      round_entries_(round_entries),
      wake_(env_.make_signal()) {
  rpc.on<ledger::PleaseAdmit>([this](NodeId, ledger::PleaseAdmit request) {
    if (offers_.size() >= kMostOffers || !offered_.insert(request.offer.receipt.id).second) return;
    offered_entries_ += entries_of(request.offer);
    offers_.push_back(std::move(request.offer));
    wake_->notify();
  });
  rpc.on<ledger::PleasePublish>([this](NodeId, ledger::PleasePublish request) {
    if (!ledger_.state().accepts(request.publication)) return;
    publication_ = std::move(request.publication);
    wake_->notify();
  });
  rpc.on<ledger::PleaseAdmitMore>([this](NodeId, ledger::PleaseAdmitMore request) {
    more_ = request;
    wake_->notify();
  });
}

void Admitter::start() {
  env_.spawn([this] { advance_forever(); });
}

void Admitter::advance_forever() {
  consensus::Consensus& consensus = ledger_.consensus();
  for (;;) {
    if (!consensus.is_leader()) {
      ledger_.wait_until(kNever, [&] { return consensus.is_leader(); });
    }
    const ledger::Advance advance = compose();
    if (!advance.publish && advance.admit.empty() && advance.expire.empty() &&
        advance.run_out.empty()) {
      const bool resting = !offers_.empty() && env_.now() < next_admission_;
      wake_->wait(resting ? next_admission_ : env_.now() + 100ms);
      continue;
    }
    try {
      ledger_.propose_as_leader(consensus.term(), advance);
    } catch (const Error& error) {
      spdlog::debug("could not advance: {}", error.what());  // The senders will ask again.
    }
    for (const ledger::Offer& offer : advance.admit) offered_.erase(offer.receipt.id);
  }
}

ledger::Advance Admitter::compose() {
  const Time now = env_.now();
  ledger::Advance advance{.publish = std::exchange(publication_, {})};
  if (advance.publish && !ledger_.state().accepts(*advance.publish)) advance.publish.reset();
  if (advance.publish) {
    const Duration took = now - std::max(admitted_at_, now - kMostInterval);
    next_admission_ = admitted_at_ + std::clamp(took + took / 2, kLeastInterval, kMostInterval);
  }

  uint64_t entries = 0;
  size_t batches = 0;
  for (const bool open = may_admit(advance.publish.has_value());
       open && !offers_.empty() && entries < version_entries() && batches < kMostBatchesInRecord;
       offers_.pop_front()) {
    entries += entries_of(offers_.front());
    batches += offers_.front().batches.size();
    advance.admit.push_back(std::move(offers_.front()));
    admitted_at_ = now;
    next_admission_ = now + kLeastInterval;
  }
  offered_entries_ -= entries;

  if (now >= next_expiry_) {
    advance.expire = ledger_.expired_versions();
    advance.run_out = ledger_.expired_pins();
    next_expiry_ = now + 1s;
  }
  return advance;
}

// An admission makes the version under way stale, so it normally waits for that to be published.
bool Admitter::may_admit(bool publishing) const {
  const ledger::State& state = ledger_.state();
  if (state.attempt == 0) return false;
  if (env_.now() < next_admission_ && offered_entries_ < version_entries() / 4) return false;
  if (publishing || state.catalog.last() == state.published_through()) return true;
  if (more_.attempt == state.attempt && more_.after == state.catalog.last()) {
    return offered_entries_ >= ledger::PleaseAdmitMore::kLeastShare * version_entries();
  }
  const auto root = reports_.find(state.workers->front());
  const bool published = state.latest() != nullptr && state.latest()->attempt == state.attempt;
  return !published && root != reports_.end() && root->second.recovering &&
         state.pending_entries < kBacklogVersions * version_entries();
}

}  // namespace tidecp::leader

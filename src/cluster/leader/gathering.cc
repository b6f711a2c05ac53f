#include "cluster/leader/gathering.h"

namespace tidecp::leader {

Gathering::Gathering(net::Rpc& rpc, std::function<void()> done)
    : rpc_(rpc), serial_(rpc.env().now().time_since_epoch().count()) {
  rpc.on<ledger::Gathered>([this, done = std::move(done)](NodeId from, ledger::Gathered gathered) {
    if (gathered.serial != serial_ || awaited_.erase(from) == 0 || !awaited_.empty()) return;
    writing_took_ = std::max(std::min(rpc_.env().now(), deadline_) - write_at_, Duration::zero());
    done();
  });
}

void Gathering::begin(std::span<const ledger::Offer> admitted, Time due, uint64_t most_entries,
                      Duration slack) {
  const Time now = rpc_.env().now();
  awaited_.clear();
  write_at_ = std::max(now, due - std::min(writing_took_, slack));
  deadline_ = std::max(now, due) + slack;
  for (const ledger::Offer& offer : admitted) awaited_.insert(offer.writer);
  const ledger::Gather gather{++serial_, write_at_ - now, most_entries / awaited_.size(),
                              deadline_ - write_at_};
  for (const NodeId writer : awaited_) rpc_.send(writer, gather);
}

}  // namespace tidecp::leader

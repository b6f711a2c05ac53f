#include "intake/stripe_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/causes.h"
#include "cluster/ledger/messages.h"
#include "cluster/ledger/refusals.h"
#include "fragments/writer.h"
#include "intake/stripe_format.h"

namespace tidecp::intake {
namespace {

constexpr size_t kCodedStripeBytes = size_t{12} << 20;
constexpr size_t kCodedStripeBytesPerNode = 24 << 10;  // If that is more.
constexpr int kConcurrentWrites = 3;
constexpr Duration kLingerPerNode = 20ms;
constexpr Duration kMostLinger = 160ms;
constexpr Duration kLongestGathering = 5s;
constexpr Duration kMostCached = 60s;  // After that, a round reads a stripe from the log.
constexpr double kMostUsualExpansion = 9;
constexpr double kMostExpansionInRecovery = 32;
constexpr Duration kLongestYield = 15s;
constexpr size_t kMostSurchargedBytes = size_t{256} << 20;  // Coded.

// Once so many for each worker await a version, no batch is in a hurry.
constexpr uint64_t kBulkEntries = 1'500'000;

constexpr ErrorKind kSlowToStore{Code::kBusy, "slow_to_store"};

// A writer whose links are cut waits for none of those peers, if it has a majority without them.
fragments::Targets within_reach(const fragments::Targets& usual, const net::Rpc& rpc) {
  fragments::Targets targets = usual;
  fragments::NodeSet reached;
  bool misses_any = false;
  for (fragments::Target& target : targets.nodes) {
    const bool is_missed = target.up && rpc.is_unreachable(target.node);
    misses_any |= is_missed;
    target.up = (target.up && !is_missed) || target.node == rpc.self();
    if (target.up) reached.insert(target.node);
  }
  return misses_any && is_majority(reached, targets) ? targets : usual;
}

}  // namespace

Error full_queue(const ledger::State& state) {
  if (state.overload.queue_entries(state))
    return Error(kQueueIsFull, "the next version waits for a long refresh");
  return Error(kQueueIsFull, "batches arrive faster than they are published");
}

StripeWriter::StripeWriter(net::Rpc& rpc, ledger::Ledger& ledger, fragments::Store& store)
    : rpc_(rpc), env_(rpc.env()), ledger_(ledger), store_(store), wake_(env_.make_signal()) {
  rpc.on<ledger::Gather>([this](NodeId leader, const ledger::Gather& order) {
    gathering_ = {leader, order, env_.now() + std::min(order.span, kLongestGathering)};
    wake_->notify();
  });
}

void StripeWriter::start() {
  env_.spawn([this] { pack_forever(); });
}

std::shared_ptr<const StripeWriter::Ticket> StripeWriter::submit(Batch batch) {
  const auto ticket = std::make_shared<Ticket>(
      Ticket{std::move(batch), ledger_.state().refusal() == ledger::Refusal::kDisk});
  check(waiting_.emplace(ticket->batch.stub.id, ticket).second, "a batch waits only once");
  waiting_entries_ += ticket->batch.stub.entries;
  unpacked_.push_back(ticket);
  wake_->notify();
  return ticket;
}

std::shared_ptr<const StripeWriter::Ticket> StripeWriter::find(const ledger::BatchId& id) const {
  const auto ticket = waiting_.find(id);
  return ticket == waiting_.end() ? nullptr : ticket->second;
}

std::shared_ptr<const Bytes> StripeWriter::cached(fragments::ObjectId stripe) const {
  const auto bytes = cache_.find(stripe);
  return bytes == cache_.end() ? nullptr : bytes->second;
}

double StripeWriter::surcharge() const { return std::max(1.0, expansion_ / kMostUsualExpansion); }

void StripeWriter::pack_forever() {
  for (;;) {
    wake_->wait_until(kNever, [this] { return gathering_ || !unpacked_.empty(); });
    if (const auto gathering = std::exchange(gathering_, std::nullopt)) {
      gather(*gathering);
    } else {
      pack();
      if (unpacked_.empty()) linger();
    }
  }
}

// Starts to write one stripe.
void StripeWriter::pack() {
  wake_->wait_until(kNever, [this] { return writes_under_way_ < kConcurrentWrites; });
  expansion_ = store_.expansion(ledger_.targets(), fragments::Patience::kQuick);
  const size_t most_bytes =
      std::max(kCodedStripeBytes, kCodedStripeBytesPerNode * ledger_.state().roster.members.size());
  Tickets tickets;
  for (size_t bytes = 0; !unpacked_.empty() && bytes * expansion_ < most_bytes;
       unpacked_.pop_front()) {
    bytes += unpacked_.front()->batch.entries.size();
    tickets.push_back(unpacked_.front());
  }
  if (surcharge() > 1) shed();
  ++writes_under_way_;
  env_.spawn([this, tickets = std::move(tickets)] { carry(tickets); });
}

// A stripe is offered as soon as its write has ended. Batches that come meanwhile are too late for
// this admission, and wait for the word about the next.
void StripeWriter::gather(const Gathering& gathering) {
  const auto& [leader, order, until] = gathering;
  for (bool is_early = true; is_early;) {
    wake_->wait_until(until, [&] { return gathering_ || has_enough(order.most_entries); });
    if (gathering_) return;
    is_early = env_.now() < until;
    if (!unpacked_.empty()) pack();
  }
  wake_->wait_until(env_.now() + order.longest_write, [&] {
    return gathering_ || writes_under_way_ == 0 || has_enough(order.most_entries);
  });
  rpc_.send(leader, ledger::Gathered{order.serial});
  linger();
}

// A stripe costs a message to every node and a sync on each, so the next one fills for as long as
// this one waits to be admitted. Writers draw their limits at random, or the leader would take
// their common silence for the end of the stream.
void StripeWriter::linger() {
  const size_t nodes = ledger_.state().roster.members.size();
  const Duration usual = std::min(kLingerPerNode * static_cast<int64_t>(nodes), kMostLinger);
  wake_->wait_until(env_.now() + usual / 2 + Duration(env_.random() % usual.count()), [this] {
    return gathering_ || waiting_.size() == unpacked_.size() || has_enough();
  });
  if (!waiting_.empty() && !gathering_) env_.sleep(2ms + 400us * nodes);
}

// Whether the unpacked batches are worth a stripe at once, or have so many entries.
bool StripeWriter::has_enough(uint64_t entries) const {
  size_t bytes = 0;
  uint64_t unpacked_entries = 0;
  for (const auto& ticket : unpacked_) {
    bytes += ticket->batch.entries.size();
    unpacked_entries += ticket->batch.stub.entries;
  }
  return 4 * bytes * expansion_ > kCodedStripeBytes || unpacked_entries > entries;
}

// What queued up while nodes were failing could now take minutes to write.
void StripeWriter::shed() {
  auto end = unpacked_.begin();
  for (size_t bytes = 0; end != unpacked_.end() && bytes * expansion_ < kMostSurchargedBytes;
       ++end) {
    bytes += (*end)->batch.entries.size();
  }
  if (end == unpacked_.end()) return;
  const Tickets refused(end, unpacked_.end());
  unpacked_.erase(end, unpacked_.end());
  fail(refused, Error(kSlowToStore, "so many nodes are down that batches are slow to store"));
  settle(refused);
}

void StripeWriter::carry(const Tickets& tickets) {
  ledger::PleaseAdmit request{{.writer = rpc_.self()}};
  std::vector<BytesView> parts;
  tensor::Times& times = request.offer.times.value = tickets.front()->batch.times.value;
  for (const auto& ticket : tickets) {
    if (const auto& move = ticket->batch.move.value)
      request.offer.moves.value[parts.size()] = *move;
    const auto [first, last] = ticket->batch.times.value;
    times = {std::min(times.first, first), std::max(times.last, last)};
    request.offer.batches.push_back(ticket->batch.stub);
    parts.emplace_back(ticket->batch.entries);
  }
  auto bytes = std::make_shared<const Bytes>(unlocked(env_, [&] { return pack_stripe(parts); }));
  for (const auto& ticket : tickets) Bytes().swap(ticket->batch.entries);

  const auto is_decided = [&](const auto& ticket) {
    const Batch& batch = ticket->batch;
    return ledger_.producers().has(batch.stub.id) ||
           ledger_.producers().objection(batch.stub.id, batch.move.value);
  };
  const auto decided = [&] { return std::ranges::all_of(tickets, is_decided); };
  const auto may_use_headroom = [](const auto& ticket) { return ticket->may_use_headroom; };
  const auto patience = std::ranges::all_of(tickets, may_use_headroom)
                            ? fragments::Patience::kThorough
                            : fragments::Patience::kQuick;
  fragments::Receipt& receipt = request.offer.receipt;
  try {
    // A receipt is voided if holders restart before it is admitted, and must then be earned again.
    for (bool first = true; first || !decided(); first = false) {
      cache_.erase(receipt.id);
      if (!first) {
        wake_->wait_until(kNever, [this] { return writes_under_way_ < kConcurrentWrites; });
        ++writes_under_way_;
      }
      receipt = write(*bytes, patience);
      cache_[receipt.id] = bytes;
      ledger_.petition(request,
                       [&] { return decided() || !ledger_.state().accepts(request.offer); });
      if (!decided() && is_turned_away(request.offer)) {
        fail(tickets, full_queue(ledger_.state()));
        cache_.erase(receipt.id);
        break;
      }
    }
  } catch (const Error& error) {
    const bool never_offered = receipt.segments == 0;
    fail(tickets, never_offered && error.code() == Code::kFull
                      ? Error(ledger::error_kind(ledger::Refusal::kDisk), "{}", error.what())
                      : Error(Code::kUnavailable, "{}", error.what()));
  }
  settle(tickets);
  bytes.reset();

  const ledger::StripeNumber last = ledger_.state().catalog.last();
  if (cache_.contains(receipt.id)) {
    ledger_.wait_until(env_.now() + kMostCached, [&] {
      return ledger_.state().published_through() >= last || !cache_.contains(receipt.id);
    });
    cache_.erase(receipt.id);
  }
}

// Its earlier receipts are then void too. One that still fits the queue is written again.
bool StripeWriter::is_turned_away(const ledger::Offer& offer) const {
  const ledger::State& state = ledger_.state();
  return offer.receipt.era < state.overload.oldest_era &&
         offer.entries() > state.overload.queue_entries(state).value_or(UINT64_MAX);
}

// Near a bare majority a batch goes almost whole to every node, and would take the links from the
// recovery that its version waits for.
void StripeWriter::yield_to_recovery() {
  const ledger::State& state = ledger_.state();
  const auto has_published = [&] {
    return state.latest() == nullptr || state.latest()->attempt == state.work.attempt;
  };
  if (has_published()) return;
  expansion_ = store_.expansion(ledger_.targets(), fragments::Patience::kQuick);
  if (expansion_ > kMostExpansionInRecovery)
    ledger_.wait_until(env_.now() + kLongestYield, has_published);
}

fragments::Receipt StripeWriter::write(const Bytes& bytes, fragments::Patience patience) {
  const absl::Cleanup done = [this] {
    --writes_under_way_;
    wake_->notify();
  };
  yield_to_recovery();
  const auto write_to = [&](fragments::Targets targets) {
    const ledger::State& state = ledger_.state();
    targets.is_bulk = state.backlog.pending_entries > kBulkEntries * state.work.workers->size();
    return store_.write(targets, 1, [&](size_t) { return bytes; }, patience);
  };
  const Time began = env_.now();
  fragments::Targets wider;
  try {
    return write_to(within_reach(ledger_.targets(), rpc_));
  } catch (const Error& error) {
    // The workers may be a bare majority with one slow disk, while others stand idle.
    wider = ledger_.targets();
    bool widened = false;
    for (fragments::Target& target : wider.nodes) {
      const bool is_there = target.node == rpc_.self() || rpc_.last_heard(target.node) > began;
      if (!target.up && is_there) widened = target.up = true;
    }
    if (!widened || error.code() != Code::kUnavailable) throw;
  }
  return write_to(wider);
}

void StripeWriter::fail(const Tickets& tickets, const Error& error) {
  for (const auto& ticket : tickets) ticket->failure = error;
  ledger_.consensus().changed().notify();
}

void StripeWriter::settle(const Tickets& tickets) {
  for (const auto& ticket : tickets) {
    // Another request for that id may have joined the ticket, and may not be objected to.
    if (!ticket->failure && !ledger_.producers().has(ticket->batch.stub.id)) {
      fail({ticket}, Error(Code::kUnavailable, "another batch with this id was just refused"));
    }
    waiting_.erase(ticket->batch.stub.id);
    waiting_entries_ -= ticket->batch.stub.entries;
  }
  wake_->notify();
}

}  // namespace tidecp::intake

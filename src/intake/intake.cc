#include "intake/intake.h"

#include "base/bytes.h"
#include "net/topology.h"

namespace tidecp::intake {
namespace {

constexpr Duration kPatience = 20s;
constexpr Duration kLeaderlessPatience = 5s;
constexpr size_t kQueueBatches = 4096;

// In a large cluster only a few nodes write stripes, so that fragments stay large. A batch that
// makes large fragments by itself, as in a bulk load, is written where it arrives, unless the
// cluster is too large for all nodes to be connected.
constexpr size_t kLeastWriters = 16;
constexpr size_t kMostDeposits = 256;      // At a writer, each waiting for its admission.
constexpr uint64_t kFewWritersQueues = 4;  // Or they could not fill a round between them.
constexpr size_t kLargeFragmentBytes = 1024;

struct Deposit {
  static constexpr net::MessageKind kKind = 66;
  static constexpr Lane kLane = Lane::kRound;
  using Reply = Version;
  Batch batch;
};

}  // namespace

Intake::Intake(net::Rpc& rpc, ledger::Ledger& ledger, StripeWriter& writer, uint64_t queue_entries)
    : rpc_(rpc), ledger_(ledger), writer_(writer), queue_entries_(queue_entries) {
  rpc.serve<Deposit>(
      [this](NodeId, Deposit deposit) { return write_here(std::move(deposit.batch)); },
      kMostDeposits);
}

Version Intake::put(Batch batch) {
  if (const auto version = outcome(batch.stub)) return *version;
  // Once it has left it hears nothing more, and would keep the batch waiting.
  if (const ledger::Member* self = ledger_.state().roster.find(rpc_.self());
      self && self->leaving) {
    throw Error(Code::kUnavailable, "this node is leaving the cluster");
  }
  return choose_writer(batch) == rpc_.self() ? write_here(std::move(batch))
                                             : forward(std::move(batch));
}

// Applied records are committed, so even a node that lags can answer for the batches that it knows.
std::optional<Version> Intake::outcome(const ledger::BatchStub& stub) const {
  const auto admission = ledger_.state().book.find(stub.id);
  if (!admission) return std::nullopt;
  if (admission->digest.value_or(stub.digest) != stub.digest) {
    throw Error(Code::kConflict, "batch {} of {} was already sent with other content", stub.id.seq,
                stub.id.producer);
  }
  return admission->version;
}

std::string Intake::refusal(uint64_t entries) const {
  if (!ledger_.state().refusing.empty()) return ledger_.state().refusing;
  const bool few_write = ledger_.state().workers->size() > net::kMostFullyConnected;
  const uint64_t most = queue_entries_ * (few_write ? kFewWritersQueues : 1);
  const bool full = writer_.waiting_batches() >= kQueueBatches ||
                    (writer_.waiting_entries() + entries) * writer_.surcharge() > most;
  if (writer_.waiting_batches() > 0 && full) return "batches arrive faster than they are published";
  return {};
}

NodeId Intake::choose_writer(const Batch& batch) const {
  const std::vector<NodeId>& workers = *ledger_.state().workers;
  const size_t writers = std::max(kLeastWriters, net::Grid(workers.size()).columns());
  const bool large = batch.entries.size() >= workers.size() * kLargeFragmentBytes;
  if (workers.size() <= writers || (large && workers.size() <= net::kMostFullyConnected)) {
    return rpc_.self();
  }
  // The nodes at the end of the list are leaves of the teams' trees, so they have time to spare.
  const size_t turn = checksum(batch.stub.id.producer, batch.stub.id.seq) % writers;
  return workers[workers.size() - 1 - turn * (workers.size() / 2 / writers + 1) % workers.size()];
}

Version Intake::forward(Batch batch) {
  const NodeId writer = choose_writer(batch);
  const ledger::BatchStub stub = batch.stub;
  const auto pointless = [&] { return is_admitted(stub) || !ledger_.state().is_worker(writer); };
  try {
    return rpc_.call(writer, Deposit{std::move(batch)}, kPatience, pointless);
  } catch (const Error& error) {
    if (error.code() == Code::kBusy) return refuse(stub, error.what());
    if (const auto version = outcome(stub)) return *version;
    throw;
  }
}

bool Intake::is_admitted(const ledger::BatchStub& stub) const {
  return covers(ledger_.state().book.admitted, stub.id);
}

Version Intake::write_here(Batch batch) {
  const ledger::BatchStub stub = batch.stub;
  const auto led = [&] { return ledger_.consensus().leader() && ledger_.state().attempt != 0; };
  if (!ledger_.wait_until(rpc_.env().now() + kLeaderlessPatience, led)) {
    throw Error(Code::kUnavailable, "this node cannot reach a majority of the cluster");
  }

  auto ticket = writer_.find(stub.id);
  if (!ticket && !is_admitted(stub)) {
    if (const std::string cause = refusal(stub.entries); !cause.empty()) return refuse(stub, cause);
    ticket = writer_.submit(std::move(batch));
  }

  // If this node is cut off meanwhile, the client had better try another.
  const auto settled = [&] { return is_admitted(stub) || ticket->failure; };
  const Time deadline = rpc_.env().now() + kPatience;
  while (!settled() && rpc_.env().now() < deadline) {
    ledger_.wait_until(deadline, [&] { return settled() || !led(); });
    const Time given_up_at = std::min(deadline, rpc_.env().now() + kLeaderlessPatience);
    if (!ledger_.wait_until(given_up_at, [&] { return settled() || led(); })) break;
  }
  if (const auto version = outcome(stub)) return *version;
  if (!ticket->failure) throw Error(Code::kUnavailable, "the batch is not admitted yet");
  if (ticket->failure->code() == Code::kBusy) return refuse(stub, ticket->failure->what());
  throw Error(*ticket->failure);
}

// A refusal must never answer a batch that another node has admitted.
Version Intake::refuse(const ledger::BatchStub& stub, const std::string& cause) {
  ledger_.confirm();
  if (const auto version = outcome(stub)) return *version;
  ++refused_;
  throw Error(Code::kBusy, "{}", cause);
}

}  // namespace tidecp::intake

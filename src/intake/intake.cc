#include "intake/intake.h"

#include "base/bytes.h"

namespace tidecp::intake {
namespace {

constexpr Duration kPatience = 20s;
constexpr Duration kLeaderlessPatience = 5s;
constexpr size_t kQueueBatches = 4096;

// In a large cluster only a few nodes write stripes, so that fragments stay large. A batch that
// makes large fragments by itself, as in a bulk load, is written where it arrives.
constexpr size_t kWriters = 16;
constexpr size_t kMostDeposits = 256;  // At a writer, each waiting for its admission.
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
  const bool full = writer_.waiting_batches() >= kQueueBatches ||
                    writer_.waiting_entries() + entries > queue_entries_;
  if (writer_.waiting_batches() > 0 && full) return "batches arrive faster than they are published";
  return {};
}

NodeId Intake::choose_writer(const Batch& batch) const {
  const std::vector<NodeId>& workers = *ledger_.state().workers;
  if (workers.size() <= kWriters || batch.entries.size() >= workers.size() * kLargeFragmentBytes) {
    return rpc_.self();
  }
  // The nodes at the end of the list are leaves of the teams' trees, so they have time to spare.
  const size_t turn = checksum(batch.stub.id.producer, batch.stub.id.seq) % kWriters;
  return workers[workers.size() - 1 - turn * (workers.size() / 2 / kWriters + 1) % workers.size()];
}

Version Intake::forward(Batch batch) {
  const Deposit deposit{std::move(batch)};
  const Time deadline = rpc_.env().now() + kPatience;
  const NodeId writer = choose_writer(deposit.batch);
  net::Calls<Deposit> call(rpc_);
  call.add(writer, deposit);
  while (rpc_.env().now() < deadline && ledger_.state().is_worker(writer)) {
    const auto answer = call.next(rpc_.env().now() + 250ms);
    if (answer && answer->error && answer->error->code() == Code::kBusy) {
      return refuse(deposit.batch.stub, answer->error->what());
    }
    if (answer && answer->error) throw Error(*answer->error);
    if (answer) return *answer->reply;
    if (const auto version = outcome(deposit.batch.stub)) return *version;
  }
  throw Error(Code::kUnavailable, "node {}, which was to store the batch, did not answer", writer);
}

Version Intake::write_here(Batch batch) {
  const ledger::BatchStub stub = batch.stub;
  const auto known = [&] { return covers(ledger_.state().book.admitted, stub.id); };
  const auto led = [&] { return ledger_.consensus().leader() && ledger_.state().attempt != 0; };
  if (!ledger_.wait_until(rpc_.env().now() + kLeaderlessPatience, led)) {
    throw Error(Code::kUnavailable, "this node cannot reach a majority of the cluster");
  }

  auto ticket = writer_.find(stub.id);
  if (!ticket && !known()) {
    if (const std::string cause = refusal(stub.entries); !cause.empty()) return refuse(stub, cause);
    ticket = writer_.submit(std::move(batch));
  }

  ledger_.wait_until(rpc_.env().now() + kPatience, [&] { return known() || ticket->failure; });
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

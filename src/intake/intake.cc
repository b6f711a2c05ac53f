#include "intake/intake.h"

#include <absl/cleanup/cleanup.h>

#include "base/bytes.h"
#include "base/causes.h"
#include "cluster/ledger/refusals.h"
#include "intake/policy.h"

namespace tidecp::intake {
namespace {

using ledger::Admission;

constexpr Duration kPatience = 20s;
constexpr Duration kLeaderlessPatience = 5s;
constexpr Duration kDoubtAfter = 1s;
constexpr size_t kQueueBatches = 4096;

// In a large cluster only a few nodes write stripes, so that fragments stay large. A batch that
// makes large fragments by itself, as in a bulk load, is written where it arrives, unless the
// cluster is too large for all nodes to be connected.
constexpr size_t kMostDeposits = 256;      // At a writer, each waiting for its admission.
constexpr uint64_t kFewWritersQueues = 4;  // Or they could not fill a round between them.
constexpr size_t kLargeFragmentBytes = 8 << 10;
constexpr size_t kLoadBytesPerNode = 1 << 10;  // Such a batch has more writers even there.

constexpr ErrorKind kMemoryBusy{Code::kBusy, "memory_busy"};
constexpr ErrorKind kHistoryBusy{Code::kBusy, "history_busy"};

struct Deposit {
  static constexpr net::MessageKind kKind = 66;
  static constexpr Lane kLane = Lane::kRound;
  using Reply = Admission;
  Batch batch;
};

Error no_memory(NodeId node) {
  return Error(kMemoryBusy, "node {} has no memory for more batches now", node);
}

Error only_smaller_batches(NodeId node) {
  return Error(kOnlySmallerBatches, "node {} has {} now", node, kOnlySmallerBatchesText);
}

Error cluster_refusal(const ledger::State& state) {
  const ledger::Refusal cause = state.refusal();
  const bool may_expire =
      state.retention.bins != 0 && ledger::is_for_room(cause) && ledger::refuses_all(cause);
  return Error(
      ledger::error_kind(cause), "{}{}", state.backlog.refusing,
      may_expire
          ? ". If old bins wait at a gap in the traffic, `tidecp expire --before TIME` lets them go"
          : "");
}

}  // namespace

Intake::Intake(net::Rpc& rpc, ledger::Ledger& ledger, StripeWriter& writer, uint64_t queue_entries,
               LateLimits late)
    : rpc_(rpc), ledger_(ledger), writer_(writer), queue_entries_(queue_entries), late_(late) {
  rpc.serve<Deposit>(
      [this](NodeId, Deposit deposit) { return write_here(std::move(deposit.batch)); },
      kMostDeposits);
}

Admission Intake::put(Batch batch) {
  const Request request{batch.stub, batch.move.value};
  if (const auto admission = outcome(request)) return *admission;
  if (!writer_.find(batch.stub.id) && room_.never_fits(batch)) {
    return refuse(request, Error(Code::kTooLarge,
                                 "a batch of {} entries and about {} labels is too large for "
                                 "the memory limit of node {}: send it in smaller batches",
                                 batch.stub.entries, batch.labels.value, rpc_.self()));
  }
  if (choose_writer(batch) == rpc_.self()) return write_here(std::move(batch));
  // Every writer would turn it away, and need not be sent it for that.
  const ledger::State& state = ledger_.state();
  const auto is_too_many = [&] {
    return batch.stub.entries > state.overload.queue_entries(state).value_or(UINT64_MAX);
  };
  if (is_too_many()) wait_for_queue(batch);
  if (is_too_many() && !cluster_refuses_all()) return refuse(request, full_queue(state));
  return forward(std::move(batch));
}

bool Intake::was_sent(const ledger::BatchId& id) {
  ledger_.confirm();
  return is_admitted({.id = id}) || writer_.find(id);
}

void Intake::refuse_unread(const ledger::BatchId& id) {
  if (was_sent(id)) return;
  ++refused_;
  throw cluster_refuses_all() ? cluster_refusal(ledger_.state()) : full_queue(ledger_.state());
}

// A sender would split a resend that is refused, and its rows would count twice.
void Intake::check_unread(const ledger::BatchId& id, const Reading& reading) {
  const bool is_resend = was_sent(id);
  if (!is_resend && reading.never_fits()) {
    throw Error(Code::kTooLarge,
                "reading this batch takes up to {} MB, which is too much for the memory limit of "
                "node {}: send it in smaller batches",
                reading.total >> 20, rpc_.self());
  }
  if (reading.fits(rpc_.env().memory_bytes())) return;
  if (is_resend) {
    throw Error(Code::kUnavailable,
                "batch {} of {} was already sent, and node {} lacks the memory to compare this one "
                "with it now",
                id.seq, id.producer, rpc_.self());
  }
  note_lack_of_room(true);
  ++refused_;
  throw only_smaller_batches(rpc_.self());
}

// Applied records are committed, so even a node that lags can answer for the batches that it knows.
std::optional<Admission> Intake::outcome(const Request& request) const {
  const auto& [stub, move] = request;
  if (!is_admitted(stub)) return std::nullopt;
  const std::optional<Admission> admission = ledger_.producers().find(stub.id);
  const std::optional<ledger::Cursor> cursor = ledger_.state().cursors.find(stub.id.producer);
  const bool moves_alike = cursor ? move && move->cursor == cursor->value : !move;
  if (admission && moves_alike && admission->digest == stub.digest &&
      admission->entries == stub.entries && !admission->rows.differ_from(stub.rows)) {
    return admission;
  }
  insist_on_no_objection(request);
  throw Error(admission ? Code::kConflict : Code::kGone,
              "batch {} of {} was already sent{}; new rows need an unused seq, such as {}",
              stub.id.seq, stub.id.producer,
              admission ? " with other content" : ", too long ago for its content to be compared",
              ledger_.state().batches.admitted.at(stub.id.producer).back().second + 1);
}

std::optional<Error> Intake::objection(const Request& request) const {
  return ledger_.producers().objection(request.stub.id, request.move);
}

void Intake::insist_on_no_objection(const Request& request) const {
  if (const std::optional<Error> error = objection(request)) throw Error(*error);
}

bool Intake::cluster_refuses_all() const { return ledger::refuses_all(ledger_.state().refusal()); }

bool Intake::has_room_in_queue(uint64_t entries) const {
  const std::optional<uint64_t> left = ledger_.state().overload.queue_entries(ledger_.state());
  if (left && writer_.waiting_entries() + entries > *left) return false;
  const bool few_write = rpc_.topology().is_sparse(ledger_.state().work.workers->size());
  const uint64_t most = queue_entries_ * (few_write ? kFewWritersQueues : 1);
  const bool full = writer_.waiting_batches() >= kQueueBatches ||
                    (writer_.waiting_entries() + entries) * writer_.surcharge() > most;
  return writer_.waiting_batches() == 0 || !full;
}

bool Intake::fits_in_memory(const Batch& batch) {
  if (room_.fits(batch)) return true;
  if (!room_.never_fits(batch)) note_lack_of_room(room_.is_large(batch));
  return false;
}

// A large batch is reported only if that would make room for it, by moving the window.
void Intake::note_lack_of_room(bool for_large_batch) {
  if (for_large_batch && ledger_.state().retention.bins == 0) return;
  // A refusal that has another cause must end with that cause.
  if (room_.on_its_way() == 0 && (!cluster_refuses_all() || lacks_room_for_a_batch())) {
    lacks_room_until_ = rpc_.env().now() + kPolicy.full_after_large_batch;
    if (!for_large_batch) lacks_small_room_until_ = lacks_room_until_;
  }
}

std::string Intake::refusing() const {
  const ledger::State& state = ledger_.state();
  const bool is_overloaded = !has_room_in_queue(1) || state.overload.queue_entries(state);
  return state.backlog.refusing.empty() && is_overloaded ? full_queue(state).what()
                                                         : state.backlog.refusing;
}

std::optional<Error> Intake::refusal(const Batch& batch) {
  const ledger::State& state = ledger_.state();
  if (const std::string cause = state.batches.objection(batch.stub.id);
      !cause.empty() && !batch.move.value) {
    return Error(Code::kInvalid, "{}", cause);
  }
  if (state.history.takes(batch.times.value) &&
      state.history.late_entries() >
          std::min(late_.entries, late_.entries_per_worker * state.work.workers->size())) {
    if (cluster_refuses_all()) return cluster_refusal(state);
    return Error(kHistoryBusy,
                 "rows from before the window arrive faster than the history takes them in");
  }
  const bool has_room = has_room_in_queue(batch.stub.entries);
  const bool fits = fits_in_memory(batch);
  const bool full = !fits || cluster_refuses_all();
  if (!full) reserve_.release_all();
  if (!full && state.backlog.refusing.empty()) end_refusals();
  if (has_room && (!full || reserve_.take(state, batch, room_))) return std::nullopt;
  if (has_room) note_refused_cells(batch);
  // Such a batch may itself be why the cluster counts as full, for as long as it is sent again.
  const bool must_split = !fits && room_.on_its_way() == 0 && room_.is_large(batch);
  if (must_split && (!cluster_refuses_all() || lacks_room_for_a_batch())) {
    return only_smaller_batches(rpc_.self());
  }
  if (cluster_refuses_all()) return cluster_refusal(state);
  if (!has_room) return full_queue(state);
  return no_memory(rpc_.self());
}

// A history that lags has expired bins for the refused cells, and would otherwise ask for them
// again.
void Intake::end_refusals() {
  refused_cells_.forget_before({0, first_new_time(ledger_.state()).value_or(0)});
  refused_cells_.forget_from({0, ledger_.state().window_end().value_or(0)});
  refused_cells_.last_wall_seconds = 0;
}

void Intake::note_refused_cells(const Batch& batch) {
  const std::optional<uint64_t> end = first_new_time(ledger_.state());
  const bool is_full = lacks_room_for_a_batch() || ledger::is_for_room(ledger_.state().refusal());
  if (is_full) refused_cells_.last_wall_seconds = rpc_.env().wall_seconds();
  if (!end || batch.time < *end || !is_full) return;
  RefusedCells its;
  rpc_.env().unlocked([&] {
    auto entries = wire::decode<tensor::Entries>(batch.entries);
    entries.keep_times({0, *end}, tensor::Times().last);
    its.add(entries);
  });
  refused_cells_.forget_before({0, *end});
  refused_cells_.add(its);
}

NodeId Intake::choose_writer(const Batch& batch) const {
  const std::vector<NodeId>& workers = *ledger_.state().work.workers;
  const size_t writers = rpc_.topology().writers(workers.size());
  const bool large = batch.entries.size() >= workers.size() * kLargeFragmentBytes;
  if (workers.size() <= writers || (large && !rpc_.topology().is_sparse(workers.size()))) {
    return rpc_.self();
  }
  const bool is_of_load = rpc_.topology().is_sparse(workers.size()) &&
                          batch.entries.size() >= workers.size() * kLoadBytesPerNode;
  const size_t count = is_of_load ? rpc_.topology().writers_of_load(workers.size()) : writers;
  std::vector<NodeId> willing;
  for (size_t number = 0; number < count; ++number) {
    const NodeId writer = workers[rpc_.topology().seat_of_writer(number, workers.size())];
    if (!std::ranges::binary_search(writer_.resting_writers, writer)) willing.push_back(writer);
  }
  const uint64_t first = checksum(batch.stub.id.producer, batch.stub.id.seq);
  for (size_t turn = 0; turn < willing.size(); ++turn) {
    const NodeId writer = willing[(first % willing.size() + turn) % willing.size()];
    if (!rpc_.is_unreachable(writer)) return writer;
  }
  return rpc_.self();
}

Admission Intake::forward(Batch batch) {
  const Deposit deposit{std::move(batch)};
  const Request request{deposit.batch.stub, deposit.batch.move.value};
  const ledger::BatchStub& stub = request.stub;
  const Time deadline = rpc_.env().now() + kPatience;
  for (bool is_first = true;; is_first = false) {
    const NodeId writer = choose_writer(deposit.batch);
    const Time sent_at = rpc_.env().now();
    const auto pointless = [&] {
      if (rpc_.env().now() - sent_at > kDoubtAfter) rpc_.doubt(writer);
      return is_admitted(stub) || !ledger_.state().is_worker(writer) ||
             rpc_.is_unreachable(writer) || ledger_.is_cut_off();
    };
    try {
      return rpc_.call(writer, deposit, deadline - sent_at, pointless);
    } catch (const Error& error) {
      if (is_first && error.code() == Code::kBusy) return refuse(request, error);
      if (const auto admission = outcome(request)) return *admission;
      ledger_.refuse_if_cut_off();
      if (rpc_.is_unreachable(writer) && rpc_.env().now() < deadline) continue;
      if (is_first) throw;
      // An earlier writer may yet store the batch, so no refusal is final.
      throw Error(Code::kUnavailable, "{}", error.what());
    }
  }
}

bool Intake::is_admitted(const ledger::BatchStub& stub) const {
  return ledger_.producers().has(stub.id);
}

void Intake::wait_for_queue(const Batch& batch) {
  const uint64_t entries = batch.stub.entries;
  if (batches_in_line_ >= kPolicy.least_batches_in_line &&
      entries_in_line_ + entries > kPolicy.queues_in_line * queue_entries_) {
    return;
  }
  ++batches_in_line_;
  entries_in_line_ += entries;
  const absl::Cleanup leave = [&] {
    --batches_in_line_;
    entries_in_line_ -= entries;
  };
  const Time began = rpc_.env().now();
  const Time deadline = began + line_.patience(began);
  const auto is_over = [&] { return has_room_in_queue(entries) || cluster_refuses_all(); };
  const ledger::State& state = ledger_.state();
  ledger_.wait_until(deadline, [&] { return is_over() || !state.overload.queue_entries(state); });
  writer_.wait_until(deadline, is_over);
  line_.note(rpc_.env().now(), rpc_.env().now() - began);
}

// What may be ahead of a new batch, if this node would take it but for the other writers.
std::optional<uint64_t> Intake::must_claim(const Batch& batch) {
  if (cluster_refuses_all() || is_admitted(batch.stub) || writer_.find(batch.stub.id) ||
      !has_room_in_queue(batch.stub.entries)) {
    return std::nullopt;
  }
  return room_.most_ahead_of(batch);
}

Admission Intake::write_here(Batch batch) {
  const Request request{batch.stub, batch.move.value};
  const ledger::BatchStub& stub = request.stub;
  const auto led = [&] {
    return ledger_.consensus().leader() && ledger_.state().work.attempt != 0;
  };
  if (!ledger_.wait_until(rpc_.env().now() + kLeaderlessPatience, led)) {
    throw Error(Code::kUnavailable, "this node cannot reach a majority of the cluster");
  }

  // This node may lag behind the cursor that the client has read. Any later objection is final.
  if (objection(request)) ledger_.confirm();
  if (const auto admission = outcome(request)) return *admission;
  insist_on_no_objection(request);

  if (!writer_.find(stub.id)) wait_for_queue(batch);

  const std::optional<uint64_t> most_ahead = must_claim(batch);
  const bool is_denied = most_ahead && !claims_.claim(stub.id, room_.weight(batch), *most_ahead);
  const auto turn_away = [&](const Error& cause) {
    if (most_ahead && !is_denied) claims_.withdraw(stub.id);
    return refuse(request, cause);
  };

  auto ticket = writer_.find(stub.id);
  std::optional<Reserve::Loan> loan;
  if (!ticket && !is_admitted(stub)) {
    if (const auto cause = is_denied ? no_memory(rpc_.self()) : refusal(batch))
      return turn_away(*cause);
    loan = reserve_.last_loan();
    ticket = writer_.submit(std::move(batch));
    room_.note(ticket);
  }

  // If this node is cut off meanwhile, the client had better try another.
  const auto settled = [&] {
    return is_admitted(stub) || objection(request) || ticket->failure || ledger_.is_cut_off();
  };
  const Time deadline = rpc_.env().now() + kPatience;
  while (!settled() && rpc_.env().now() < deadline) {
    ledger_.wait_until(deadline, [&] { return settled() || !led(); });
    const Time given_up_at = std::min(deadline, rpc_.env().now() + kLeaderlessPatience);
    if (!ledger_.wait_until(given_up_at, [&] { return settled() || led(); })) break;
  }
  if (const auto admission = outcome(request)) return *admission;
  insist_on_no_objection(request);
  if (!ticket->failure) {
    ledger_.refuse_if_cut_off();
    const std::string& cause = ledger_.state().backlog.refusing;
    throw Error(Code::kUnavailable, "the batch is not admitted yet{}{}", cause.empty() ? "" : ": ",
                cause);
  }
  if (ticket->failure->code() != Code::kBusy) throw Error(*ticket->failure);
  // If the disk had no room for it, its resends must be refused at once, so that their cells count.
  if (loan && ticket->failure->kind() == kQueueIsFull) reserve_.give_back(*loan);
  return turn_away(*ticket->failure);
}

// A refusal must never answer a batch that another node has admitted.
Admission Intake::refuse(const Request& request, const Error& cause) {
  ledger_.confirm();
  if (const auto admission = outcome(request)) return *admission;
  if (cause.code() == Code::kBusy) ++refused_;
  throw Error(cause);
}

}  // namespace tidecp::intake

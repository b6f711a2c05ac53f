#include "node/memory_watch.h"

#include <spdlog/spdlog.h>

#include "base/spill.h"
#include "cluster/ledger/refusals.h"
#include "cp/search/search.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr int kRestAfterCount = 100;  // Times as long as it took.

// They never shrink, so their copies in a snapshot, which can spill, are left out.
double price_of_ids(const ledger::BatchBook& book) {
  constexpr double kBatchBytes = 24;
  constexpr double kRangeBytes = 16;
  constexpr double kProducerBytes = 300;
  const uint64_t most = ledger::kPolicy.newest_batches + ledger::kPolicy.older_batches;
  return kBatchBytes * std::min(book.count, most) + kRangeBytes * book.ranges +
         kProducerBytes * book.producers.size();
}

// A node also keeps the sets of hosts that filters ask for, and needs room to read the next table.
double price_of_networks(const ledger::NetworkBook& book) {
  constexpr double kCopies = 3;
  return book.table ? kCopies * book.table->memory_bytes : 0;
}

// Those that the cluster's users and senders make longer.
double bytes_of_lists(const ledger::State& state) {
  constexpr double kItemBytes = 200;
  return state.patterns.list->bytes() + state.triage.cases->bytes() +
         kItemBytes * (state.sensors.sensors.size() + state.tokens.named->size());
}

// Those that can spill are left out while the disk has room for them, and for all their copies in
// the control log and in a snapshot that is being made.
double priced_bytes(const ledger::CursorBook& book, double spill_room_bytes) {
  constexpr double kCopiesOnDisk = 10;
  return std::max<double>(std::min(book.warm_bytes(), book.bytes()),
                          book.bytes() - spill_room_bytes / kCopiesOnDisk);
}

}  // namespace

MemoryWatch::MemoryWatch(const engine::Site& site, engine::Worker& worker, intake::Intake& intake,
                         const Options& options)
    : site_(site),
      state_(site.ledger.state()),
      worker_(worker),
      intake_(intake),
      options_(options),
      plan_(options.memory, options.memory_limit_bytes, options.client_memory_bytes),
      pages_(options) {
  if (has_limit()) spill::set_ceilings(plan_.ceilings(0));
}

void MemoryWatch::start() {
  if (!has_limit()) return;
  intake_.renew_allowance_with([this] { look(); });
  site_.rpc.env().spawn([this] { count_rows_forever(); });
  site_.rpc.env().spawn([this] { count_findings_forever(); });
  if (spill::has_started()) site_.rpc.env().spawn([this] { keep_reserve_forever(); });
}

uint64_t MemoryWatch::room_bytes() const { return has_limit() ? plan_.room() : 0; }

MemoryBudget MemoryWatch::budget() const {
  const MemoryBudget& most = options_.engine.budget;
  if (!has_limit()) return most;
  const MemoryBudget free = plan_.budget(price_ + price_of_ledger_, price_of_dense_rows_);
  return {std::min(free.refresh, most.refresh), std::min(free.flush, most.flush),
          std::min(free.survey, most.survey), std::min(free.save, most.save),
          std::min(free.old_versions, most.old_versions)};
}

bool MemoryWatch::may_widen_by(const intake::Holdings& more) const {
  return !has_limit() || price_ + prices().of(more) <=
                             options_.memory.widened_share * (plan_.room() - price_of_ledger_);
}

void MemoryWatch::note_work() {
  Env& env = site_.rpc.env();
  if (has_limit() && pages_.note_work(env.now())) pages_.steer(env.now(), env.memory_bytes());
}

void MemoryWatch::describe(leader::Report& report) {
  const double on_disk = site_.rpc.env().disk().used_bytes();
  const double disk_room = report.disk_room_bytes.value.value_or(UINT64_MAX);
  fullness_ = std::max(memory_fullness_, on_disk / (on_disk + disk_room + 1));
  if (!has_limit()) return;
  spill_room_bytes_ = report.disk_room_bytes.value.value_or(0) + spill::bytes();
  look();
  Env& env = site_.rpc.env();
  const engine::Progress& progress = worker_.progress();
  const bool is_counted = holdings().has_value();
  if (std::exchange(entries_applied_, progress.entries_applied) != progress.entries_applied ||
      progress.refreshing_since || (progress.recovering && state_.is_worker(options_.self))) {
    pages_.note_work(env.now());
  }
  pages_.steer(env.now(), env.memory_bytes());

  using enum leader::Memory;
  report.memory = is_full_ || intake_.lacks_room_for_a_batch() ? kFull
                  : is_counted                                 ? kFree
                                                               : kUnknown;
  report.takes_smaller_batches = {!is_full_ && !intake_.lacks_room_for_a_small_batch()};
  report.lacks_room_to_refresh = {progress.awaits_search && price_ > plan_.room()};
  leader::Footprint& footprint = report.footprint.value;
  footprint.room_bytes = room_bytes();
  if (!is_counted || !worker_.published_share()) return;
  footprint.share_bytes = std::max<double>(price_, 1);
  footprint.planned_bytes = is_full_ ? 0 : cluster_room(0);
}

// A count walks many rows, so it is made beside the rounds.
void MemoryWatch::count_rows_forever() {
  Env& env = site_.rpc.env();
  for (Version version = 0;;) {
    site_.ledger.wait_until(
        kNever, [&] { return state_.latest_version() != version && worker_.published_share(); });
    version = state_.latest_version();
    const Time began_at = env.now();
    RowCount count{state_.latest()->attempt, 0, worker_.published_share()->store.label_count()};
    env.unlocked([&count, rows = worker_.published_share()->model.rows] {
      for (int mode = 0; mode < rows.modes(); ++mode) count.rows += rows.rough_count(mode);
    });
    counted_ = count;
    site_.ledger.wait_until(env.now() + kRestAfterCount * (env.now() - began_at),
                            [&] { return state_.work.attempt != count.attempt; });
  }
}

void MemoryWatch::count_findings_forever() {
  Env& env = site_.rpc.env();
  while (true) {
    const Shared<findings::Book> book = state_.findings.book;
    const Time began_at = env.now();
    finding_bytes_ = unlocked(env, [&] { return book->bytes(); });
    const Time rested_at =
        env.now() + std::min<Duration>(kRestAfterCount * (env.now() - began_at), 1s);
    site_.ledger.wait_until(kNever, [&] { return &*state_.findings.book != &*book; });
    if (env.now() < rested_at) env.sleep(rested_at - env.now());
  }
}

// Work may pass its price once the node needs over half of its limit. The room to which it would
// spill is taken before batches or other programs can fill it, but never from a checkpoint's.
void MemoryWatch::keep_reserve_forever() {
  const uint64_t limit = options_.memory_limit_bytes;
  for (Env& env = site_.rpc.env();; env.sleep(1s)) try {
      const uint64_t wanted = std::clamp(needed_bytes_, limit / 2, limit / 2 + limit) - limit / 2;
      const uint64_t spare = wanted > 0 ? site_.log.spare_bytes() : 0;
      env.unlocked([&] { spill::set_reserve(wanted, spare); });
    } catch (const Error& error) {
      spdlog::debug("could not set room aside for spilling: {}", error.what());
    }
}

void MemoryWatch::look() {
  const intake::MemoryPolicy& policy = options_.memory;
  const std::optional<intake::Holdings> held = holdings();
  if (held) {
    price_ = prices().of(*held);
    price_of_dense_rows_ = prices().of_dense_rows(*held);
  }
  const std::optional<double> shares = held ? shares_like_own() : std::nullopt;
  const double room = cluster_room(plan_.excess_allowed(spill_room_bytes_));
  const double tensor = tensor_price(shares);
  // The work of a recovery must leave room for the share that is coming.
  if (!held) price_ = tensor / std::max<size_t>(state_.work.heirs()->size(), 1);
  price_of_ledger_ = policy.ledger_copies * (finding_bytes_ + bytes_of_lists(state_) +
                                             priced_bytes(state_.cursors, spill_room_bytes_)) +
                     price_of_ids(state_.batches) + price_of_networks(state_.networks);
  spill::set_ceilings(plan_.ceilings(price_));
  const double fixed = policy.empty_node_bytes;
  needed_bytes_ = options_.memory_limit_bytes *
                  (tensor / room * plan_.room() + price_of_ledger_ + fixed) /
                  (plan_.room() + fixed);

  // Prices leave out the connections and the allocator's waste.
  const bool is_at_limit = site_.rpc.env().memory_bytes() > plan_.most_resident();
  const double ledgers = price_of_ledger_ / usual_room() * room;
  const double free = is_at_limit ? 0 : std::max(room - ledgers - tensor, 0.0);
  memory_fullness_ = price_ * state_.work.heirs()->size() / std::max(room - ledgers, 1.0);
  const bool refuses = ledger::is_for_memory(state_.refusal());
  is_full_ = free < room * (refuses ? policy.free_above : policy.full_below);
  allow(shares ? free : policy.recorded_share * free, room, shares.has_value());
}

intake::Prices MemoryWatch::prices() const {
  const bool is_in_team = state_.roster.voters().size() > state_.spared_members() + 1 ||
                          state_.work.heirs()->size() > 1;
  const ledger::Settings settings = state_.founding.settings.value_or(options_.settings);
  return {options_.memory, settings.rank, cp::search_scouts(settings.rank, settings.values),
          is_in_team};
}

// They are as far as its rounds have got. A node that is taking on tiles has none to go by.
std::optional<intake::Holdings> MemoryWatch::holdings() const {
  const engine::Progress& progress = worker_.progress();
  const auto share = worker_.published_share();
  if (state_.latest() != nullptr && !progress.awaits_search &&
      (!share || counted_.attempt != state_.work.attempt || share->old_periods.defers_any())) {
    return std::nullopt;
  }
  const uint64_t packed = std::min(share ? share->model.rows.bytes() : 0, progress.stored_bytes);
  const uint64_t labels = progress.stored_labels - progress.dead_labels;
  // Each label that it has met since the count may be new to the whole cluster, unless a census
  // has shown otherwise.
  const uint64_t rows = std::min(counted_.rows + labels - std::min(labels, counted_.labels),
                                 std::max(counted_.rows, progress.most_rows.value_or(UINT64_MAX)));
  return intake::Holdings{progress.stored_bytes - packed, packed, labels, rows,
                          progress.stored_cells};
}

// How many shares like its own make the tensor. One that is far below its due cannot tell.
// One that is due less than others takes the tensor for smaller than it is, and they correct that.
std::optional<double> MemoryWatch::shares_like_own() const {
  constexpr double kFewCells = 1000;
  const double heirs = std::max<size_t>(state_.work.heirs()->size(), 1);
  const auto share = worker_.published_share();
  if (!share) return heirs;
  const double own = worker_.progress().stored_cells + kFewCells;
  const double all =
      state_.latest()->figures.nonzeros + heirs * std::max(own - share->store.nonzeros(), 0.0);
  const double weight = std::min(state_.weights.current.of(options_.self), 1.0);
  if (weight * all > 2 * heirs * own || state_.work.spared.contains(options_.self))
    return std::nullopt;
  return std::clamp(all / own, 1.0, heirs);
}

double MemoryWatch::usual_room() const {
  const uint64_t least = state_.work.sizing.least_room_bytes;
  return least > 0 ? least : plan_.room();
}

double MemoryWatch::cluster_room(double excess) const {
  return intake::cluster_room(state_, usual_room(), excess);
}

double MemoryWatch::tensor_price(std::optional<double> shares) const {
  if (shares) return *shares * price_;
  const uint64_t recorded = state_.work.sizing.tensor_bytes;
  return recorded > 0 ? recorded : state_.latest()->figures.nonzeros * prices().of_new_label();
}

// Under a backlog, entries are in the share's price long before they are published.
void MemoryWatch::allow(double free_bytes, double room, bool is_counted) {
  const intake::MemoryPolicy& policy = options_.memory;
  const ledger::Catalog& catalog = state_.catalog;
  const auto weight_of = [&](double bytes) -> uint64_t { return bytes / policy.entry_bytes; };
  const size_t workers = std::max<size_t>(state_.work.workers->size(), 1);
  intake::Allowance allowance{
      .free = weight_of(free_bytes),
      .if_empty = weight_of(intake::room_of_voters(state_, usual_room(), policy.most_excess)),
      .spare = weight_of(policy.window_share * room / workers),
      .label_weight = prices().of_new_label() / policy.entry_bytes};
  if (is_counted) {
    const auto least = std::max(catalog.saved_through, state_.published_through());
    const auto through = std::clamp(worker_.progress().stored_through, least, catalog.last());
    allowance.counted_through = through;
    allowance.free += state_.backlog.pending_entries - catalog.entries(through, catalog.last());
  }
  intake_.set_allowance(allowance);
}

}  // namespace tidecp::node

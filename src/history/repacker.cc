#include "history/repacker.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/refusals.h"
#include "cluster/ledger/safety.h"
#include "history/merge_plan.h"

namespace tidecp::history {
namespace {

using ledger::HistoryView;

constexpr Duration kTick = 500ms;
constexpr Duration kAfterFailure = 5s;
constexpr Duration kStandInAfter = 20s;

// So many stripes in a row go to one worker. Their rows are mostly of the same few bins.
constexpr uint64_t kStripesPerTask = 64;

// The memory that it takes to hold a store and write it to a file, whose tables list each label.
uint64_t bytes_to_write(const tensor::CellStore& store) {
  constexpr uint64_t kBytesPerLabel = 64;
  return 2 * store.bytes() + kBytesPerLabel * store.label_count();
}

}  // namespace

// A long merge must not hold up the folds, which free the log.
void Repacker::start() {
  PackWriter::clean(env_.disk());
  for (const auto choose : {&Repacker::stripes_to_fold, &Repacker::packs_to_merge}) {
    env_.spawn([this, choose] { work_forever(choose); }, Priority::kBackground);
  }
}

void Repacker::work_forever(HistoryView (Repacker::*choose)() const) {
  for (;;) {
    ledger_.wait_until(kNever, [this] {
      return !state_.history.parts.empty() && state_.is_worker(self_) &&
             ledger_.consensus().caught_up();
    });
    note_serials();
    const HistoryView view = (this->*choose)();
    Duration pause = view.empty() ? kTick : 0s;
    try {
      if (!view.empty()) repack(view);
    } catch (const Error& error) {
      spdlog::warn("could not rewrite a part of the history: {}", error.what());
      pause = kAfterFailure;
    }
    env_.sleep(pause);
  }
}

void Repacker::note_serials() {
  const std::vector<ledger::LateStripe>& late = state_.history.parts.late;
  const ledger::StripeNumber oldest = late.empty() ? 0 : late.front().number;
  if (std::exchange(oldest_late_, oldest) != oldest) oldest_late_since_ = env_.now();
  const ledger::Serial last = state_.history.next_serial - 1;
  if (sightings_.empty() || sightings_.back().last_serial != last) {
    sightings_.push_back({env_.now(), last});
  }
  const Time horizon = env_.now() - std::max(policy_.fold_after, policy_.merge_after);
  while (sightings_.size() > 1 && sightings_[1].at <= horizon) sightings_.pop_front();
}

ledger::Serial Repacker::last_serial_before(Duration ago) const {
  ledger::Serial last = 0;
  for (const Sighting& sighting : sightings_) {
    if (sighting.at + ago <= env_.now()) last = sighting.last_serial;
  }
  return last;
}

bool Repacker::is_mine(uint64_t task) const {
  const Shared<std::vector<NodeId>> heirs = state_.work.heirs();
  return (*heirs)[task % heirs->size()] == self_;
}

// A pack cannot leave out a stripe's rows for a version that lacks them, so only published ones go.
HistoryView Repacker::stripes_at_turn(uint64_t turn) const {
  const ledger::Serial waited = last_serial_before(policy_.fold_after);
  const ledger::Safety safety(state_);
  const bool may_write = safety.may_write();
  HistoryView view;
  std::vector<const ledger::LateStripe*> unreadable;
  bool is_due = false;
  for (uint64_t entries = 0; const ledger::LateStripe& late : state_.history.parts.late) {
    if (late.number > state_.published_through() || !is_mine(late.number / kStripesPerTask + turn))
      continue;
    if (!safety.is_readable(late.stripe.receipt)) {
      unreadable.push_back(&late);
      continue;
    }
    if (!may_write) continue;
    view.late.push_back(late);
    entries += late.stripe.entries;
    // A fold needs room beside its stripes, so on full disks each goes alone, and at once.
    if (entries >= policy_.fold_entries || state_.refusal() == ledger::Refusal::kDisk) return view;
    is_due |= late.serial <= waited || late.stripe.damaged || state_.roster.changing;
  }
  if (is_due) return view;
  // A folder may have come back with these. Each is tried alone, so that none holds up another.
  if (unreadable.empty() || !safety.may_rescue_late_rows()) return {};
  return {.late = {*unreadable[env_.random() % unreadable.size()]}};
}

// A fold is a late stripe's only repair, so the others take turns to stand in for a worker that
// makes no headway, as with a full disk.
HistoryView Repacker::stripes_to_fold() const {
  HistoryView own = stripes_at_turn(0);
  const uint64_t turn = (env_.now() - oldest_late_since_) / kStandInAfter;
  return own.empty() && turn > 0 ? stripes_at_turn(turn) : own;
}

HistoryView Repacker::packs_to_merge() const {
  // A merge needs room for a second copy, and gains little.
  if (state_.refusal() == ledger::Refusal::kDisk) return {};
  const ledger::Safety safety(state_);
  if (!safety.may_write()) return {};
  const uint64_t seconds = block_seconds(state_, policy_);
  // Components that are set aside for a longer window must stay in packs of their own.
  const uint64_t window = state_.history.widened_start.value_or(state_.history.span->end);
  std::map<uint64_t, std::vector<ledger::Pack>> blocks;
  for (const ledger::Pack& pack : state_.history.parts.packs) {
    const uint64_t block = pack.times.first.low / seconds;
    if (block == pack.times.last.low / seconds && is_mine(block) && pack.times.last.low < window &&
        safety.is_readable(state_.objects.receipts.at(pack.extent.object))) {
      blocks[block].push_back(pack);
    }
  }
  const ledger::Serial settled = last_serial_before(policy_.merge_after);
  for (auto& [block, packs] : blocks) {
    HistoryView view{choose_merge(std::move(packs), settled, policy_)};
    if (view.packs.size() == 1 && merged_.contains(view.packs[0].extent.object)) continue;
    if (!view.empty()) return view;
  }
  return {};
}

void Repacker::repack(const HistoryView& view) {
  SoloTeam team(self_);
  PackWriter writer(env_, objects_, team, policy_, state_.roster.protocol());
  const uint64_t block = block_seconds(state_, policy_);
  env_.unlocked(
      [&] { view.packs.empty() ? fold(view, block, writer) : merge(view, block, writer); });
  // Other folders may have taken the nodes' places since this began.
  const ledger::Safety safety(state_);
  const bool rescues = view.late.size() == 1 && !safety.is_readable(view.late[0].stripe.receipt);
  if (rescues ? !safety.may_rescue_late_rows() : !safety.may_write()) return;
  ledger::Repack record{.packs = writer.packs()};
  for (const ledger::Pack& pack : view.packs) record.replaced.push_back(pack.serial);
  for (const ledger::LateStripe& late : view.late) record.replaced.push_back(late.serial);
  std::ranges::sort(record.replaced);
  ledger_.propose(record);
  std::erase_if(merged_, [this](fragments::ObjectId id) { return !state_.objects.contains(id); });
  for (const ledger::Pack& pack : record.packs) {
    if (pack.files > 1) merged_.insert(pack.extent.object);
  }
}

void Repacker::fold(const HistoryView& view, uint64_t block, PackWriter& writer) {
  tensor::CellStore store = archive_.empty_store();
  const auto write = [&] {
    for (const CellsByTime& bins : cut_into_packs(store.nonzeros_by_time(), block, policy_)) {
      writer.write(times_of(bins), {}, [&](PackWriter::AddFile add) { add(store); });
    }
    store = archive_.empty_store();
  };
  archive_.add_to(store, view, [&] {
    if (bytes_to_write(store) > policy_.repack_bytes) write();
    return true;
  });
  write();
}

void Repacker::merge(const HistoryView& view, uint64_t block, PackWriter& writer) {
  CellsByTime cells;
  for (const ledger::Pack& pack : view.packs) {
    const std::shared_ptr<const Contents> contents = archive_.contents(pack);
    for (const auto& [time, count] : contents->cells) {
      if (pack.times.contains(time)) cells[time] += count;
    }
  }
  const std::vector<KeptModel> models = archive_.models(view);
  // A bin's components may lie in another pack than its cells.
  for (const KeptModel& model : models) {
    for (const auto& [time, row] : model.bins) cells.emplace(time, 0);
  }
  for (const CellsByTime& bins : cut_into_packs(cells, block, policy_)) {
    writer.write(times_of(bins), models, [&](PackWriter::AddFile add) {
      add_files(view.within(times_of(bins)), total(bins) / policy_.file_cells + 1, add);
    });
  }
}

// Each file has a range of positions, which is narrowed until its cells fit in memory.
void Repacker::add_files(const HistoryView& view, uint64_t least_files, PackWriter::AddFile add) {
  constexpr Position kLeastWidth = 1024;
  constexpr Position kLast = Range().last;
  const Position most_width = kLast / least_files;
  for (Position first = 0, width = most_width;;) {
    const bool is_last = kLast - first - kLeastWidth / 2 <= width;
    const Range range{first, is_last ? kLast : first + width};
    tensor::CellStore store = archive_.empty_store(range);
    const auto fits = [&] {
      return bytes_to_write(store) <= policy_.repack_bytes || width <= kLeastWidth;
    };
    if (!archive_.add_to(store, view, fits)) {
      width /= 2;
      continue;
    }
    add(store);
    if (is_last) return;
    first = range.last + 1;
    if (3 * bytes_to_write(store) < policy_.repack_bytes && width <= most_width / 2) width *= 2;
  }
}

}  // namespace tidecp::history

#include "engine/attempt/arrears.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/ledger/ranges.h"
#include "engine/attempt/tasks.h"

namespace tidecp::engine {
namespace {

using ledger::Region;

constexpr double kEnergyTolerance = 1e-5;  // Values are rounded to floats, by up to 6e-8.

constexpr size_t kRestoringTasks = 4;

struct Verdict {
  bool whole = false;
  bool same = false;
};

ledger::CountKinds counts_of(const Attempt& attempt) {
  return locked(attempt.env(), [&] { return attempt.state().batches.counts; });
}

// The times that a batch names. Neighbouring entries mostly have the same.
void note_times(const tensor::Entries& entries, std::set<Key>& times) {
  if (entries.empty()) return;
  const auto& keys = entries.keys.back();
  for (size_t i = 0; i < entries.size(); ++i) {
    if (i == 0 || keys[i] != keys[i - 1]) times.insert(keys[i]);
  }
}

}  // namespace

CellTotals CellTotals::of(const tensor::CellStore& store) {
  return {store.nonzeros(), store.digest(), store.energy()};
}

CellTotals CellTotals::operator+(const CellTotals& other) const {
  return {nonzeros + other.nonzeros, digest + other.digest, energy + other.energy};
}

CellTotals CellTotals::operator-(const CellTotals& other) const {
  return {nonzeros - other.nonzeros, digest - other.digest, energy - other.energy};
}

bool have_same_cells(const CellTotals& published, const CellTotals& found,
                     const ledger::Settings& settings, ledger::CountKinds counts) {
  const bool same_number = found.nonzeros == published.nonzeros;
  const bool flows = settings.schema.is_flows();
  if (!counts.inexact && !counts.unknown) {
    return same_number && found.digest == published.digest;
  }
  // Rounded sums depend on their order, which changes the digest. With both signs, the order also
  // decides whether a cell cancels exactly, and the rounding is relative to what cancelled.
  const bool may_cancel = !flows && settings.values == tensor::Values::kCount &&
                          (counts.unknown || counts.negative_squares > 0);
  if (!same_number && !may_cancel) return false;
  if (counts.unknown && published.energy == 0) return true;  // That release published none.
  const double slack = kEnergyTolerance * (std::abs(published.energy) + counts.negative_squares);
  return std::abs(found.energy - published.energy) <= slack;
}

// A sum rounds only past 2^53. If a cell got there and now holds less than half of that, its
// negative counts add up to 2^52, so their squares add up to 2^64 even if there are 2^40 of them.
bool may_have_rounded(const tensor::CellStore& store, ledger::CountKinds counts) {
  if (counts.negative_squares >= 0x1p64) return true;
  const auto largest = store.find({}, 1);
  return !largest.empty() && largest.front().count >= 0x1p52;
}

void Arrears::incur(Shared<std::vector<ledger::Saved>> checkpoints, Restore restore,
                    std::span<const Range> ranges, std::optional<Key> window_start) {
  checkpoints_ = std::move(checkpoints);
  restore_ = restore;
  if (ranges.empty()) return;
  std::set<Key> starts{window_start.value_or(Key())};
  for (const ledger::Saved& saved : *checkpoints_) {
    if (saved.checkpoint.times.first > *starts.begin()) starts.insert(saved.checkpoint.times.first);
  }
  for (auto start = starts.begin(); start != starts.end();) {
    Region& period = absent_.emplace_back(Region{{*start}, {ranges.begin(), ranges.end()}});
    if (++start != starts.end()) period.times.last = ledger::key_before(*start);
  }
}

void Arrears::expect(const Attempt& attempt, SavedTotals saved_totals, tensor::CellStore& store) {
  std::vector<Region> all_unknown;
  for (const Region& region : std::exchange(absent_, {})) {
    if (expected_of(region) != nullptr) {  // Since an earlier failure.
      absent_.push_back(region);
      continue;
    }
    Region known{region.times, {}};
    Region unknown{region.times, {}};
    CellTotals sum;
    for (const Range range : region.ranges) {
      const std::optional<CellTotals> totals = saved_totals(range, region.times);
      (totals ? known : unknown).ranges.push_back(range);
      sum = sum + totals.value_or(CellTotals());
    }
    if (!known.ranges.empty()) absent_.push_back(expected_.emplace_back(known, sum).first);
    if (!unknown.ranges.empty()) absent_.push_back(all_unknown.emplace_back(unknown));
  }
  accept(read(attempt, all_unknown, store, Priority::kNormal), store);
}

const CellTotals* Arrears::expected_of(const Region& region) const {
  const auto found = std::ranges::find(expected_, region, &std::pair<Region, CellTotals>::first);
  return found == expected_.end() ? nullptr : &found->second;
}

void Arrears::check_expected(const Attempt& attempt, Team& team, tensor::CellStore& store) {
  CellTotals mine = found_;
  for (const auto& [region, totals] : expected_) mine = mine + totals;
  CellTotals all;
  for (const CellTotals& part : team.gather(mine)) all = all + part;
  if (team.agree(have_same_cells(published_, all, attempt.settings, counts_of(attempt)))) return;
  expected_.clear();
  pay_all(attempt, store);
}

void Arrears::open_account(const CellTotals& published, const tensor::CellStore& store) {
  published_ = published;
  found_ = CellTotals::of(store);
}

bool Arrears::meets(Range range) const {
  return std::ranges::any_of(absent_, [&](const Region& region) {
    return !ledger::intersection(region.ranges, {&range, 1}).empty();
  });
}

void Arrears::pay_for(const Attempt& attempt, std::span<const tensor::Entries> entries,
                      tensor::CellStore& store) {
  if (absent_.empty()) return;
  std::set<Key> times;
  for (const tensor::Entries& batch : entries) note_times(batch, times);
  std::vector<Region> named;
  std::ranges::copy_if(absent_, std::back_inserter(named), [&](const Region& region) {
    const auto time = times.lower_bound(region.times.first);
    return time != times.end() && *time <= region.times.last;
  });
  accept(read(attempt, named, store, Priority::kNormal), store);
}

void Arrears::pay_all(const Attempt& attempt, tensor::CellStore& store) {
  accept(read(attempt, absent_, store, Priority::kNormal), store);
}

// The newest go first, since late rows are likeliest to name those. A round that needs one of them
// meanwhile reads it too, so they are few.
std::vector<Arrears::Payment> Arrears::read_some(const Attempt& attempt,
                                                 const tensor::CellStore& store) const {
  const size_t count = std::min(absent_.size(), kRestoringTasks);
  return read(attempt, std::span(absent_).last(count), store, Priority::kBackground);
}

// Reading, and parts of adopting, leave threads idle. So a few tasks fill each other's gaps.
std::vector<Arrears::Payment> Arrears::read(const Attempt& attempt, std::span<const Region> regions,
                                            const tensor::CellStore& store,
                                            Priority priority) const {
  std::vector<Payment> payments;
  if (regions.empty()) return payments;
  const Time started_at = attempt.env().now();
  for (const Region& region : regions) payments.push_back({region, store.blank()});
  std::atomic<size_t> next = 0;
  const auto read_all = [&](size_t /*task*/) {
    for (size_t i = next++; i < payments.size(); i = next++) {
      restore_(attempt, *checkpoints_, payments[i].region, payments[i].cells);
    }
  };
  const size_t tasks = std::min(kRestoringTasks, regions.size());
  run_together(attempt.env(), tasks, read_all, priority);
  int64_t cells = 0;
  for (const Payment& payment : payments) {
    const CellTotals found = CellTotals::of(payment.cells);
    const CellTotals* expected = expected_of(payment.region);
    // Saved counts are not summed again, so even rounded ones keep their digest.
    if (expected && (found.nonzeros != expected->nonzeros || found.digest != expected->digest)) {
      throw Error(Code::kCorrupt, "the cells that were read differ from those that were saved");
    }
    cells += found.nonzeros;
  }
  spdlog::debug("read {} saved cells of {} periods in {:.3f} s", cells, regions.size(),
                to_seconds(attempt.env().now() - started_at));
  return payments;
}

void Arrears::accept(std::span<const Payment> payments, tensor::CellStore& store) {
  for (const auto& [region, cells] : payments) {
    if (std::erase(absent_, region) == 0) continue;
    std::erase_if(expected_, [&paid = region](const auto& one) { return one.first == paid; });
    store.join(cells);
    found_ = found_ + CellTotals::of(cells);
  }
}

CellTotals Arrears::correction(bool is_root) const {
  return (is_root ? published_ : CellTotals()) - found_;
}

// The last line of defence: never build on cells that differ from those of the published version.
bool Arrears::audit(const Attempt& attempt, Team& team, const tensor::CellStore& store) const {
  CellTotals found;
  bool whole = true;
  for (const auto& [part, is_whole] : team.gather(std::pair(found_, absent_.empty()))) {
    found = found + part;
    whole &= is_whole;
  }
  ledger::CountKinds counts = counts_of(attempt);
  const auto is_same = [&] { return have_same_cells(published_, found, attempt.settings, counts); };
  const Verdict verdict = team.agree(Verdict{whole, is_same()});
  if (!verdict.whole || verdict.same) return verdict.whole;
  // This reads every cell, so it is left until the digests differ.
  double rounded = may_have_rounded(store, counts) ? 1 : 0;
  team.sum({&rounded, 1});
  counts.inexact |= rounded > 0;
  if (team.agree(is_same())) return true;
  throw Error(Code::kCorrupt, "the recovered cells differ from those of the latest version");
}

}  // namespace tidecp::engine

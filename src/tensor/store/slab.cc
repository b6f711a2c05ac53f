#include "tensor/store/slab.h"

#include <deque>

#include "tensor/runs/digest.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

bool is_fresh(const RunPointer& run) { return run->kind().role == Run::Role::kFresh; }

}  // namespace

void Slab::Totals::add(const Run& run) {
  nonzeros += run.nonzeros();
  energy += run.energy();
  withdrawn += std::max(-run.energy(), 0.0);
  bytes += run.bytes();
  pieces += run.size();
}

std::span<const RunPointer> Slab::since(Stamp stamp) const {
  const auto is_later = [&](const RunPointer& run) { return run->kind().stamp > stamp; };
  return {std::ranges::find_if(runs_, is_later), runs_.end()};
}

bool Slab::cancels(double beneath) const {
  constexpr double kMostWithdrawn = 16;  // Times what is left.
  return totals_.withdrawn > 0 && totals_.withdrawn > kMostWithdrawn * (beneath + totals_.energy);
}

void Slab::add(RunPointer run) {
  if (!run) return;
  totals_.add(*run);
  const size_t place = run->kind().is_tight() ? based_++ : runs_.size();
  runs_.insert(runs_.begin() + place, std::move(run));
}

void Slab::truncate(size_t runs) {
  runs_.resize(runs);
  based_ = std::min(based_, runs);
  totals_ = {};
  for (const RunPointer& run : runs_) totals_.add(*run);
}

std::span<const RunPointer> Slab::fresh() const {
  return {std::find_if_not(runs_.rbegin(), runs_.rend(), is_fresh).base(), runs_.end()};
}

std::span<const RunPointer> Slab::late() const {
  double room = kStorePolicy.spared_share * pieces();
  size_t first = runs_.size();
  for (; first > based_; --first) {
    room -= std::max(runs_[first - 1]->size(), kStorePolicy.least_run_pieces);
    if (room < 0) break;
  }
  return std::span(runs_).subspan(first);
}

void Slab::merge_fresh() {
  const Runs all(std::ranges::find_if(runs_, is_fresh), runs_.end());
  if (all.empty()) return;
  const size_t early = all.size() - std::min(all.size(), late().size());
  truncate(runs_.size() - all.size());
  for (const std::span some : {std::span(all).first(early), std::span(all).subspan(early)}) {
    if (some.empty()) continue;
    add(merge(some, some[0]->kind().as(Run::Role::kYoung, newest_stamp(some)), count_pieces(some)));
  }
}

void Slab::join(const Slab& other) {
  ticket = 0;
  times = {std::min(times.first, other.times.first), std::max(times.last, other.times.last)};
  digest += other.digest;
  busy_at = std::max(busy_at, other.busy_at);
  for (const RunPointer& run : other.runs_) add(run);
}

std::map<Key, int64_t> Slab::nonzeros_by_time(const Labels& labels) const {
  if (times.first == times.last) return {{times.first, nonzeros()}};
  return tally_times(runs_, labels);
}

Stamp newest_stamp(std::span<const RunPointer> runs) {
  Stamp newest = 0;
  for (const RunPointer& run : runs) newest = std::max(newest, run->kind().stamp);
  return newest;
}

std::map<Key, int64_t> tally_times(std::span<const RunPointer> runs, const Labels& labels) {
  std::map<Key, int64_t> sums;
  for (const RunPointer& run : runs) {
    for (const auto& [time, nonzeros] : run->nonzeros_by_time()) sums[labels[time]] += nonzeros;
  }
  return sums;
}

std::vector<Times> group_times(const std::map<Key, int64_t>& cells, size_t least_cells) {
  const auto least = static_cast<int64_t>(least_cells);
  std::vector<Times> groups;
  int64_t held = least;
  for (const auto& [time, count] : cells) {
    if (held >= least || count >= least) {
      groups.push_back({time, time});
      held = 0;
    }
    groups.back().last = time;
    held += std::max<int64_t>(count, 0);
  }
  return groups;
}

Runs counts_by_time(std::span<const RunPointer> runs, std::span<const Times> groups,
                    const Labels& labels, Run::Kind kind, From from) {
  std::deque<RunBuilder> builders;
  const size_t pieces = count_pieces(runs);
  while (builders.size() < groups.size()) builders.emplace_back(kind, pieces / groups.size());
  const auto group_at = [&](Key time) -> uint32_t {
    const auto found = std::ranges::lower_bound(groups, time, {}, &Times::last);
    return (found != groups.end() && found->first <= time ? found : groups.end()) - groups.begin();
  };
  Table part(kind.modes);
  Merger merger(runs);
  while (Table* table = merger.next_table()) {
    if (from == From::kZero) std::ranges::fill(table->before, 0);
    Distinct times(table->index[kind.modes - 1]);
    for (uint32_t& time : times.values) time = group_at(labels[time]);
    if (times.values.size() == 1) {
      if (times.values[0] < groups.size()) builders[times.values[0]].add(*table);
      continue;
    }
    const Groups rows(times.expanded(), groups.size() + 1);
    for (size_t group = 0; group < groups.size(); ++group) {
      part.gather(*table, rows[group]);
      builders[group].add(part);
    }
  }
  Runs made;
  for (RunBuilder& builder : builders) made.push_back(builder.finish());
  return made;
}

std::vector<Slab> slabs_by_time(std::span<const RunPointer> runs, std::span<const Times> groups,
                                std::span<const Labels> labels) {
  if (runs.empty()) return {};
  const Run::Kind kind = runs[0]->kind().as(Run::Role::kSealed, newest_stamp(runs));
  const Runs bases = counts_by_time(runs, groups, labels.back(), kind);
  std::vector<Slab> slabs;
  for (size_t i = 0; i < groups.size(); ++i) {
    if (!bases[i]) continue;
    slabs.emplace_back(groups[i]).add(bases[i]);
    slabs.back().digest = digest_of(*bases[i], labels);
  }
  return slabs;
}

}  // namespace tidecp::tensor

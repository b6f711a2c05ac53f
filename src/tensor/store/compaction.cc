// A slab's young runs are merged in tiers, so that a lookup has few to search. Once they are large
// beside the base, or the slab goes quiet, they are merged into it.

#include "tensor/store/compaction.h"

#include "tensor/columns/loops.h"
#include "tensor/runs/merge.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

using Role = Run::Role;

// The merge of a slab's runs from `first` on, less the `spared` newest.
struct Merge {
  Tile* tile;
  size_t slab;
  size_t first;
  Role role;
  double need;  // 1 when it has just become due.
  size_t spared = 0;

  std::vector<Times> groups;  // If there are several, it divides the slab into these.
  std::vector<Tuple> bounds;  // Otherwise, where each segment starts, and where the last ends.
  std::vector<Slab> divided;
  Runs segments;

  bool is_of_tier() const { return role < Role::kOpen; }
  const Slab& from() const { return *tile->slabs[slab]; }
  std::span<const RunPointer> runs() const {
    return slice(from().runs(), first, from().runs().size() - spared - first);
  }
};

// The oldest of the runs from `first` to before `end` that is small beside the later ones.
std::optional<Merge> due_tier(Tile& tile, size_t slab, size_t first, size_t end, Role role) {
  const StorePolicy& policy = kStorePolicy;
  const Runs& runs = tile.slabs[slab]->runs();
  std::optional<Merge> tier;
  double later = 0;
  for (size_t i = end; i-- > first;) {
    const size_t size = std::max(runs[i]->size(), policy.least_run_pieces);
    const bool is_lazy = role == Role::kFresh && size >= policy.large_fresh_pieces;
    const double need = later / ((is_lazy ? policy.fresh_tier_ratio : policy.tier_ratio) * size);
    if (need >= 1) tier = {&tile, slab, i, role, need, runs.size() - end};
    later += size;
  }
  return tier;
}

// The same, among the runs after the stamp `saved`, or else among the others.
std::optional<Merge> due_tier(Tile& tile, size_t slab, size_t first, size_t end, Role role,
                              Stamp saved) {
  const Slab& from = *tile.slabs[slab];
  const size_t unsaved = std::clamp(from.runs().size() - from.since(saved).size(), first, end);
  const std::optional<Merge> later = due_tier(tile, slab, unsaved, end, role);
  return later ? later : due_tier(tile, slab, first, unsaved, role);
}

std::optional<Merge> due_in(Tile& tile, size_t number, Stamp saved) {
  const StorePolicy& policy = kStorePolicy;
  const Slab& slab = *tile.slabs[number];
  if (tile.cancels(slab)) return Merge{&tile, number, 0, Role::kOpen, 1};
  const size_t fresh = tile.rounds - slab.busy_at > policy.fresh_rounds ? 0 : slab.fresh().size();
  const size_t end = slab.runs().size() - fresh;
  std::optional<Merge> tier = due_tier(tile, number, end, end + fresh, Role::kFresh, saved);
  if (!tier) tier = due_tier(tile, number, slab.base().size(), end, Role::kYoung, saved);
  if (fresh > 0 && !tile.is_busy(slab)) return tier;
  double young = 0;
  for (const RunPointer& run : slab.young().first(slab.young().size() - fresh)) {
    young += std::max(run->size(), policy.least_run_pieces);
  }
  const double share = young / (count_pieces(slab.base()) + policy.least_base_pieces);
  const size_t late = slab.late().size();
  if (!tile.is_busy(slab)) {
    const bool is_unsealed =
        !slab.fresh().empty() || std::ranges::any_of(slab.base(), [](const RunPointer& run) {
          return run->kind().has_filter() || run->is_renumbered();
        });
    const double need = std::max<double>(is_unsealed, share / policy.quiet_young_share);
    if (need < 1) return tier;
    return Merge{&tile, number, 0, Role::kSealed, std::min(need, 1 + share), late};
  }
  const double draw = static_cast<double>(mix(tile.range.first + 1) >> 11) * 0x1p-52 - 1;
  const double need = share / (policy.busy_young_share * (1 + policy.stagger * draw));
  return need >= 1 ? Merge{&tile, number, 0, Role::kOpen, need, std::max(fresh, late)} : tier;
}

std::vector<Tuple> segment_bounds(std::span<const RunPointer> runs) {
  constexpr size_t kSamplesPerSegment = 64;
  const size_t segments = divide_up(count_pieces(runs), kStorePolicy.segment_pieces);
  std::vector<Tuple> bounds{Tuple{}};
  if (segments > 1) {
    std::vector<Piece> sample =
        sample_evenly(runs, kStorePolicy.segment_pieces / kSamplesPerSegment);
    std::ranges::sort(sample, precedes, &Piece::cell);
    for (size_t i = 1; i < segments; ++i)
      bounds.push_back(sample[i * sample.size() / segments].cell);
  }
  bounds.push_back(kAfterAllCells);
  return bounds;
}

void plan(Merge& merge, const Labels& times) {
  const Slab& slab = merge.from();
  if (!merge.is_of_tier() && slab.times.first != slab.times.last) {
    const size_t least = least_divided_cells(merge.tile->sum(&Slab::pieces));
    if (slab.pieces() >= 2 * least) merge.groups = group_times(slab.nonzeros_by_time(times), least);
  }
  if (merge.groups.size() > 1) merge.spared = 0;
  const bool is_cut = !merge.is_of_tier() && merge.groups.size() < 2;
  merge.bounds = is_cut ? segment_bounds(merge.runs()) : std::vector{Tuple{}, kAfterAllCells};
  merge.segments.resize(merge.bounds.size() - 1);
}

void make_segment(Merge& from, size_t segment, std::span<const Labels> labels) {
  const auto runs = from.runs();
  if (from.groups.size() > 1) {
    from.divided = slabs_by_time(runs, from.groups, labels);
    return;
  }
  from.segments[segment] = merge(runs, runs[0]->kind().as(from.role, newest_stamp(runs)),
                                 count_pieces(runs) / from.segments.size(), from.bounds[segment],
                                 from.bounds[segment + 1]);
}

void finish(Merge& merge) {
  if (merge.groups.size() < 2) {
    Slab& slab = merge.divided.emplace_back(merge.from());
    slab.truncate(merge.first);
    for (RunPointer& segment : merge.segments) slab.add(std::move(segment));
    for (const RunPointer& run : std::span(merge.from().runs()).last(merge.spared)) slab.add(run);
    if (merge.role == Role::kSealed) slab.merge_fresh();
  }
  for (Slab& slab : merge.divided) slab.busy_at = merge.from().busy_at;
  merge.tile->replace(merge.slab, std::move(merge.divided));
}

}  // namespace

size_t compact(std::span<Tile* const> tiles, std::span<const Labels> labels, size_t budget,
               Stamp saved) {
  std::vector<Merge> merges;
  for (Tile* tile : tiles) {
    tile->load_cancelled();
    for (size_t slab = 0; slab < tile->slabs.size(); ++slab) {
      if (auto merge = due_in(*tile, slab, saved)) merges.push_back(*std::move(merge));
    }
  }
  // Those of young runs are small, and a large one would use up the budget.
  std::ranges::stable_sort(merges, std::greater(), [](const Merge& merge) {
    return std::pair(merge.is_of_tier(), merge.need);
  });
  size_t spent = 0;
  size_t chosen = 0;
  while (chosen < merges.size() && spent < budget) spent += count_pieces(merges[chosen++].runs());
  merges.resize(chosen);

  parallel_if_large(spent / 64, chosen, [&](size_t i, int) { plan(merges[i], labels.back()); });
  std::vector<std::tuple<size_t, Merge*, size_t>> segments;
  for (Merge& merge : merges) {
    const size_t pieces = count_pieces(merge.runs()) / merge.segments.size();
    for (size_t i = 0; i < merge.segments.size(); ++i) segments.emplace_back(pieces, &merge, i);
  }
  std::ranges::sort(segments, std::greater());
  parallel_if_large(spent / 8, segments.size(), [&](size_t i, int /*slot*/) {
    make_segment(*std::get<1>(segments[i]), std::get<2>(segments[i]), labels);
  });
  std::ranges::sort(merges, std::greater(), &Merge::slab);  // Dividing one moves the later ones.
  for (Merge& merge : merges) finish(merge);
  return spent;
}

}  // namespace tidecp::tensor

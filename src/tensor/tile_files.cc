// How a tile's cells pass from its slabs to its extents, and back.

#include "tensor/lookup.h"
#include "tensor/merge.h"
#include "tensor/run_builder.h"
#include "tensor/tile.h"

namespace tidecp::tensor {
namespace {

// What is left of an extent without some times.
Extents outside(const ExtentPointer& extent, Times times) {
  if (!times.meets(extent->times())) return {extent};
  std::optional<Key> before;
  std::optional<Key> after;
  for (const Key bin : extent->binding().times()) {
    if (bin < times.first) before = std::max(bin, before.value_or(bin));
    if (bin > times.last) after = std::min(bin, after.value_or(bin));
  }
  Extents left;
  if (before) left.push_back(Extent::part_of(extent, {}, {.last = *before}));
  if (after) left.push_back(Extent::part_of(extent, {}, {.first = *after}));
  std::erase(left, nullptr);
  return left;
}

// A young run that leads from the extents' counts to the new counts of `changes`. Its old counts
// are of no use, since a merge may have joined changes that the extents have with later ones.
RunPointer rebased(const Run& changes, const Extents& extents) {
  constexpr size_t kBlocksAtOnce = 2048;  // Each table may need most of the pages.
  RunBuilder builder(changes.kind().as(Run::Role::kYoung, changes.kind().stamp), changes.size());
  const auto add = [&](Table& table) {
    std::ranges::fill(table.before, 0);
    look_up({}, extents, table);
    // A raw count may have come back to the extents' after another was saved. See merge().
    if (changes.kind().values != Values::kCount) table.drop_unchanged(/*keep_zeros=*/true);
    builder.add(table);
  };
  changes.for_each_table(add, kBlocksAtOnce);
  return builder.finish();
}

}  // namespace

bool Tile::cancels(const Slab& slab) const {
  if (!slab.cancels()) return false;
  double beneath = 0;
  for (const ExtentPointer& extent : extents_meeting(slab.times)) beneath += extent->energy();
  return slab.cancels(beneath);
}

void Tile::load(const Extents& some) {
  for (const ExtentPointer& extent : some) {
    Runs runs = extent->load();
    Slab joined(extent->times());
    joined.digest = extent->digest();
    const std::span above = slabs_meeting(extent->times());
    for (const SlabPointer& slab : above) joined.join(*slab);
    runs.insert(runs.end(), joined.runs().begin(), joined.runs().end());
    joined.truncate(0);
    const Run::Kind kind = extent->kind().as(Run::Role::kSealed, newest_stamp(runs));
    joined.add(merge(runs, kind, count_pieces(runs)));

    const auto first = slabs.begin() + (above.data() - slabs.data());
    slabs.insert(slabs.erase(first, first + std::ssize(above)),
                 std::make_shared<const Slab>(std::move(joined)));
    std::erase(extents, extent);
  }
}

void Tile::load_cancelled() {
  const auto is_due = [&](const SlabPointer& slab) {
    return cancels(*slab) && !extents_meeting(slab->times).empty();
  };
  while (!extents.empty()) {
    const auto slab = std::ranges::find_if(slabs, is_due);
    if (slab == slabs.end()) return;
    load(extents_meeting((*slab)->times));
  }
}

void Tile::seal(const Extents& fresh, Times times, Stamp stamp, std::span<const Labels> labels) {
  for (const ExtentPointer& old : std::exchange(extents, {})) {
    std::ranges::copy(outside(old, times), std::back_inserter(extents));
  }
  extents.insert(extents.end(), fresh.begin(), fresh.end());

  const auto is_outside = [&](const Piece& piece) {
    return !times.contains(labels.back()[piece.cell[labels.size() - 1]]);
  };
  for (size_t i = slabs.size(); i-- > 0;) {
    const Slab& slab = *slabs[i];
    if (!times.meets(slab.times)) continue;
    Slab left(slab.times);
    left.busy_at = slab.busy_at;
    if (!times.contains(slab.times)) {
      for (const RunPointer& run : slab.runs()) left.add(rewrite(*run, run->kind(), is_outside));
    }
    if (const std::span late = slab.since(stamp); !late.empty()) {
      const Run::Kind kind = late[0]->kind().as(Run::Role::kPassing, newest_stamp(late));
      const RunPointer changes = counts_by_time(late, {&times, 1}, labels.back(), kind)[0];
      if (changes) left.add(rebased(*changes, fresh));
    }
    for (const RunPointer& run : left.runs()) left.digest += digest_of(*run, labels);
    replace(i, left.runs().empty() ? std::vector<Slab>() : std::vector{left});
  }
}

}  // namespace tidecp::tensor

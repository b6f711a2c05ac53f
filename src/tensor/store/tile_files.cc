// How a tile's cells pass from its slabs to its extents, and back.

#include "tensor/runs/lookup.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"
#include "tensor/store/tile.h"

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

// The least time from `last` on after which no slab or extent of these tiles goes on.
Key next_seam(const Tile& one, const Tile& other, Key last) {
  std::vector<Times> spans;
  for (const Tile* tile : {&one, &other}) {
    for (const SlabPointer& slab : tile->slabs) spans.push_back(slab->times);
    for (const ExtentPointer& extent : tile->extents) spans.push_back(extent->times());
  }
  std::ranges::sort(spans, {}, &Times::first);
  for (const Times span : spans) {
    if (span.contains(last)) last = span.last;
  }
  return last;
}

// The cells up to a seam, and those after it.
std::pair<Tile, Tile> divide_at(const Tile& tile, Key seam) {
  std::pair<Tile, Tile> halves{{.range = tile.range}, {.range = tile.range}};
  const auto half = [&](Times times) -> Tile& {
    return times.last <= seam ? halves.first : halves.second;
  };
  for (const SlabPointer& slab : tile.slabs) half(slab->times).slabs.push_back(slab);
  for (const ExtentPointer& extent : tile.extents) half(extent->times()).extents.push_back(extent);
  return halves;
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

std::optional<Key> Tile::last_time_filed_unlike(const Tile& other) const {
  const auto name = [](const ExtentPointer& it) {
    return std::tuple(it->file().get(), it->stamp(), it->range(), it->times());
  };
  std::optional<Key> last;
  for (const auto& [one, another] : {std::pair(this, &other), {&other, this}}) {
    for (const ExtentPointer& extent : one->extents) {
      if (std::ranges::find(another->extents, name(extent), name) == another->extents.end())
        last = std::max(last, std::optional(extent->times().last));
    }
  }
  return last;
}

// The later slabs stay as they are, with their merges and their table of counts. A change's old
// count is that of the extents wherever the copy's slabs lack the cell, so no file is read.
bool Tile::take_files_of(const Tile& copy, std::span<const RunPointer> changes,
                         std::span<const Labels> labels) {
  const Times times{.last = next_seam(*this, copy, last_time_filed_unlike(copy).value_or(Key()))};
  Tile next = divide_at(copy, times.last).first;
  if (!changes.empty()) {
    const Run::Kind kind = changes[0]->kind().as(Run::Role::kPassing, newest_stamp(changes));
    if (const RunPointer late = counts_by_time(changes, {&times, 1}, labels.back(), kind)[0]) {
      Table table(kind.modes);
      late->append_blocks(0, late->blocks(), table);
      next.change(Change::kSetAbove, table, names_of(table, labels), kind, labels);
    }
  }
  for (SlabPointer& slab : next.slabs) {
    const auto same = std::make_shared<Slab>(*slab);
    same->ticket = 0;
    for (const SlabPointer& own : slabs_meeting(slab->times))
      same->busy_at = std::max(same->busy_at, own->busy_at);
    same->busy_at = std::min(same->busy_at, rounds);
    slab = same;
  }
  next.join(divide_at(*this, times.last).second);
  if (next.digest() != digest() || next.nonzeros() != nonzeros()) return false;
  slabs = std::move(next.slabs);
  extents = std::move(next.extents);
  if (std::ranges::none_of(slabs, [this](const auto& it) { return counts.serves(*it); }))
    counts.drop();
  return true;
}

}  // namespace tidecp::tensor

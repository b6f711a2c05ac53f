// Making rows from rows. Reads are in rows_read.cc and top.cc.

#include "factors/rows.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/parallel.h"
#include "factors/scan.h"

namespace tidecp::factors {
namespace {

// A layer is merged once the newer ones are this many times its size, and the oldest once they are
// its size. Merging sooner takes more memory, not less: recent versions keep every layer that it
// made.
constexpr size_t kPatience = 3;
constexpr std::array<HashRange, 1> kAllHashes{};

// The hashes of the rows in `ranges`, ascending and disjoint.
std::vector<HashRange> hashes_in(std::span<const Range> ranges) {
  std::vector<Range> sorted(ranges.begin(), ranges.end());
  std::ranges::sort(sorted);
  std::vector<HashRange> hashes;
  for (const Range range : sorted) {
    // A row's position is the start of its slice, so a range that begins inside a slice lacks it.
    if (range.first > (range.last & kSliceMask)) continue;
    const HashRange next{(range.first + ~kSliceMask) & kSliceMask, range.last | ~kSliceMask};
    if (!hashes.empty() && (next.first == 0 || next.first - 1 <= hashes.back().last)) {
      hashes.back().last = std::max(hashes.back().last, next.last);
    } else {
      hashes.push_back(next);
    }
  }
  return hashes;
}

bool has_rows_outside(Layers layers, std::span<const HashRange> ranges) {
  uint64_t gap = 0;
  for (const HashRange range : ranges) {
    if (range.first > gap && !Scan(layers, {gap, range.first - 1}).done()) return true;
    gap = range.last + 1;
    if (gap == 0) return false;
  }
  return !Scan(layers, {.first = gap}).done();
}

// A layer that makes `before` into `now`, or null if `before` has a key that `now` lacks.
std::shared_ptr<const Layer> difference(Layers now, Layers before) {
  const Layer::Origin& origin = now.front()->origin();
  if (now.size() == 1 &&
      std::ranges::equal(origin.onto, before, {}, &std::weak_ptr<const Layer>::lock)) {
    return origin.added;
  }
  const size_t width = now.front()->width();
  const std::vector<HashRange> shares = shares_of(now);
  std::vector<std::vector<Block>> parts(shares.size());
  std::atomic<bool> lost_key = false;
  parallel_for(shares.size(), [&](size_t part, int) {
    BlockWriter writer(width);
    Scan old(before, shares[part]);
    for (Scan scan(now, shares[part]); !scan.done() && !lost_key; scan.next()) {
      const bool known = !old.done() && old.place() == scan.place();
      if (!known || !std::ranges::equal(scan.words(), old.words())) {
        writer.add(scan.place().hash, scan.words());
      }
      if (known) old.next();
    }
    if (!old.done()) lost_key = true;
    parts[part] = writer.finish();
  });
  if (lost_key) return nullptr;
  return std::make_shared<const Layer>(now.front()->mode(), width, joined(std::move(parts)));
}

}  // namespace

Rows::Rows(int modes, size_t width) : width_(width), stacks_(modes) {
  check(modes <= kMaxModes && width <= kMaxWidth, "rows have a supported shape");
}

void Rows::push(int mode, std::shared_ptr<const Layer> layer) {
  if (layer->size() == 0) return;
  Stack& stack = stacks_.at(mode);
  stack.insert(stack.begin(), std::move(layer));
  size_t depth = 1;
  for (size_t newer = 0, i = 0; i < stack.size(); newer += stack[i++]->size()) {
    if (newer >= (i + 1 < stack.size() ? kPatience : 1) * stack[i]->size()) depth = i + 1;
  }
  if (depth == 1) return;
  // The origin spares patch_from() a walk of the merged layer, and is kept if it is much smaller.
  Layer::Origin origin;
  if (2 * stack.front()->size() < stack[depth - 1]->size() && !stack.front()->origin().added) {
    origin = {stack.front(), {stack.begin() + 1, stack.begin() + depth}};
  }
  stack.front() = std::make_shared<const Layer>(
      mode, width_, merged(Layers(stack).first(depth), kAllHashes), std::move(origin));
  stack.erase(stack.begin() + 1, stack.begin() + depth);
}

void Rows::push(int mode, std::vector<Block> blocks) {
  push(mode, std::make_shared<const Layer>(mode, width_, std::move(blocks)));
}

Rows Rows::with(int mode, std::span<const Key> keys, const tensor::Matrix& values,
                absl::FunctionRef<bool(size_t)> wanted) const {
  if (keys.empty()) return *this;
  check(values.cols() == width_ && values.rows() >= keys.size(), "each key has a row");
  Rows result = *this;
  result.push(mode, Layer::of(mode, keys, values, wanted));
  return result;
}

Rows Rows::with_packed(int mode, std::span<const Key> keys,
                       std::span<const Word* const> rows) const {
  check(rows.size() == keys.size(), "each key has a row");
  Rows result = *this;
  result.push(mode, Layer::of(mode, width_, keys, rows));
  return result;
}

Rows Rows::with(int mode, std::vector<Block> blocks) const {
  Rows result = *this;
  result.push(mode, std::move(blocks));
  return result;
}

Rows Rows::with(const Rows& newer) const {
  if (modes() == 0) return newer;
  check(newer.modes() == 0 || same_shape(newer), "a union is of rows of one shape");
  Rows result = *this;
  for (int mode = 0; mode < newer.modes(); ++mode) {
    const Stack& stack = newer.stacks_[mode];
    for (const auto& layer : stack | std::views::reverse) result.push(mode, layer);
  }
  return result;
}

Rows Rows::within(std::span<const Range> ranges) const {
  const std::vector<HashRange> hashes = hashes_in(ranges);
  Rows result(modes(), width_);
  for (int mode = 0; mode < modes(); ++mode) {
    if (has_rows_outside(stacks_[mode], hashes)) {
      result.push(mode, merged(stacks_[mode], hashes));
    } else {
      result.stacks_[mode] = stacks_[mode];
    }
  }
  return result;
}

Rows Rows::without(int mode) const {
  Rows result = *this;
  result.stacks_.at(mode).clear();
  return result;
}

Rows Rows::without_before(int mode, Key first) const {
  const Stack& stack = stacks_.at(mode);
  Scan scan(stack);
  while (!scan.done() && scan.place().key >= first) scan.next();
  if (scan.done()) return *this;
  Rows result = *this;
  result.stacks_[mode].clear();
  result.push(mode, merged(stack, kAllHashes, [first](Key key) { return key >= first; }));
  return result;
}

std::pair<Rows, Position> Rows::front(Range range, size_t limit_bytes) const {
  std::vector<std::pair<Position, size_t>> starts;  // Of blocks, with their bytes.
  for (const Stack& stack : stacks_) {
    for (const auto& layer : stack) {
      auto block = std::ranges::lower_bound(layer->blocks(), range.first, {}, &Block::first_hash);
      for (size_t sum = 0; block != layer->blocks().end() && sum <= limit_bytes; ++block) {
        starts.emplace_back(block->first_hash, block->words.size() * sizeof(Word));
        sum += starts.back().second;
      }
    }
  }
  std::ranges::sort(starts);
  size_t sum = 0;
  for (const auto [start, bytes] : starts) {
    if (sum >= limit_bytes) range.last = std::min(range.last, start | ~kSliceMask);
    sum += bytes;
  }
  return {within({&range, 1}), range.last};
}

Rows::Patch Rows::patch_from(const Rows& base) const {
  if (!same_shape(base)) return {.replaced = ~uint32_t{0}, .rows = *this};
  Patch patch{.rows = Rows(modes(), width_)};
  for (int mode = 0; mode < modes(); ++mode) {
    Layers now = stacks_[mode];
    Layers before = base.stacks_[mode];
    while (!now.empty() && !before.empty() && now.back() == before.back()) {
      now = now.first(now.size() - 1);
      before = before.first(before.size() - 1);
    }
    if (before.empty()) {
      patch.rows.stacks_[mode].assign(now.begin(), now.end());
    } else if (auto changed = now.empty() ? nullptr : difference(now, before)) {
      patch.rows.push(mode, std::move(changed));
    } else {
      patch.replaced |= 1U << mode;
      patch.rows.stacks_[mode] = stacks_[mode];
    }
  }
  return patch;
}

size_t Rows::records_beyond(const Rows& base) const {
  size_t records = 0;
  for (int mode = 0; mode < modes(); ++mode) {
    for (const auto& layer : stacks_[mode]) {
      const bool shared = same_shape(base) && std::ranges::count(base.stacks_[mode], layer) > 0;
      if (!shared) records += layer->size();
    }
  }
  return records;
}

Rows Rows::patched(const Patch& patch) const {
  if (!same_shape(patch.rows)) return patch.rows;
  Rows kept = *this;
  for (int mode = 0; mode < modes(); ++mode) {
    if (patch.replaced >> mode & 1) kept.stacks_[mode].clear();
  }
  return kept.with(patch.rows);
}

std::vector<Rows> Rows::split(size_t parts, absl::FunctionRef<size_t(Position)> part_at) const {
  std::vector<Rows> result(parts, Rows(modes(), width_));
  for (int mode = 0; mode < modes(); ++mode) {
    std::vector<BlockWriter> writers(parts, BlockWriter(width_));
    for (Scan scan(stacks_[mode]); !scan.done(); scan.next()) {
      writers.at(part_at(scan.place().hash & kSliceMask)).add(scan.place().hash, scan.words());
    }
    for (size_t part = 0; part < parts; ++part) {
      result[part].push(mode, writers[part].finish());
    }
  }
  return result;
}

}  // namespace tidecp::factors

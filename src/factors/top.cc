// The strongest labels of a component. Each layer is ranked once and is shared by many versions, so
// a new version pays only for its new layer.

#include <algorithm>
#include <array>

#include "base/parallel.h"
#include "factors/rows.h"
#include "factors/scan.h"

namespace tidecp::factors {
namespace {

// One pass ranks every component, to the first of these depths that will do. Its cost is mostly in
// the selections, and so follows the depth. Deeper lists are made one component at a time.
constexpr std::array<size_t, 3> kDepths = {40, 256, 1280};

// The strongest `depth` of what it is offered, with few comparisons once it is full.
class Selection {
 public:
  explicit Selection(size_t depth) : depth_(depth) {}

  void offer(Record record, float value) {
    if (magnitude(value) < floor_) return;
    list_.push_back({record.key(), value});
    if (list_.size() < 2 * depth_) return;
    std::ranges::nth_element(list_, list_.begin() + depth_ - 1,
                             [](const Strong& a, const Strong& b) { return stronger(a, b); });
    list_.resize(depth_);
    floor_ = magnitude(list_.back().value);
  }

  const std::vector<Strong>& list() const { return list_; }

 private:
  size_t depth_;
  uint32_t floor_ = 1;
  std::vector<Strong> list_;
};

// Ranks the components from `first` on, `count` of them.
std::vector<Layer::Leaders> rank(const Layer& layer, size_t first, size_t count, size_t depth) {
  // Each part pays to fill its selections, and a reader waits for the slowest, so parts are large.
  constexpr size_t kLeastPartBlocks = 256;
  const size_t blocks = layer.blocks().size();
  const size_t parts = std::clamp<size_t>(blocks / kLeastPartBlocks, 1, thread_count());
  std::vector<std::vector<Selection>> by_part(parts, std::vector(count, Selection(depth)));
  parallel_for(parts, [&](size_t part, int) {
    for (size_t block = part; block < blocks; block += parts) {
      layer.for_each(layer.blocks()[block], [&](Record record) {
        const Word* value = record.row() + mask_words(layer.width());
        for (size_t word = 0; word < mask_words(layer.width()); ++word) {
          for (Word mask = record.row()[word]; mask != 0; mask &= mask - 1, ++value) {
            const size_t index = 32 * word + std::countr_zero(mask) - first;
            if (index < count) by_part[part][index].offer(record, std::bit_cast<float>(*value));
          }
        }
      });
    }
  });
  std::vector<Layer::Leaders> ranked(count);
  for (size_t index = 0; index < count; ++index) {
    std::vector<Strong> list;
    for (const auto& selections : by_part) {
      list.insert(list.end(), selections[index].list().begin(), selections[index].list().end());
    }
    keep_strongest(list, depth);
    ranked[index] = {{list.begin(), list.end()}, list.size() < depth};
  }
  return ranked;
}

// Adds to `best` what `layer` may contribute to the top `k`, skipping rows that `newer` hide.
void add_visible(const Layer& layer, Layers newer, size_t component, size_t k,
                 std::vector<Strong>& best) {
  const std::optional<Strong> bar = best.size() == k ? std::optional(best.back()) : std::nullopt;
  for (size_t seen = 0, added = 0;;) {
    const auto leaders = layer.leaders(component, std::max(k, 4 * seen));
    for (; seen < leaders->list.size(); ++seen) {
      const Strong& next = leaders->list[seen];
      if (bar && stronger(*bar, next)) return;
      if (find_newest(newer, {hash(next.key, layer.mode()), next.key})) continue;
      best.push_back(next);
      if (++added == k) return;
    }
    if (leaders->complete) return;
  }
}

}  // namespace

std::shared_ptr<const Layer::Leaders> Layer::leaders(size_t component, size_t depth) const {
  const std::lock_guard lock(leaders_mutex_);
  const auto suffices = [&] {
    return leaders_[component]->complete || leaders_[component]->list.size() >= depth;
  };
  if (leaders_.empty() || (!suffices() && leaders_[component]->list.size() < kDepths.back())) {
    std::vector<Leaders> all =
        rank(*this, 0, width_, *std::ranges::lower_bound(kDepths, std::min(depth, kDepths.back())));
    leaders_.clear();
    for (Leaders& ranked : all)
      leaders_.push_back(std::make_shared<const Leaders>(std::move(ranked)));
  }
  std::shared_ptr<const Leaders>& cached = leaders_[component];
  if (!suffices()) {
    cached = std::make_shared<const Leaders>(std::move(rank(*this, component, 1, 2 * depth)[0]));
  }
  return cached;
}

std::vector<Strong> Rows::top(int mode, size_t component, size_t k) const {
  check(component < width_, "the component exists");
  const Layers layers = stacks_.at(mode);
  std::vector<Strong> best;
  for (size_t i = 0; i < layers.size() && k > 0; ++i) {
    if (i > 0) layers[i - 1]->make_index();
    add_visible(*layers[i], layers.first(i), component, k, best);
    keep_strongest(best, k);
  }
  return best;
}

}  // namespace tidecp::factors

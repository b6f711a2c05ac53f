#include "findings/novelty/recount.h"

#include "findings/key_set.h"
#include "findings/novelty/fibres.h"
#include "findings/novelty/reduce.h"
#include "findings/sites.h"
#include "flows/schema.h"

namespace tidecp::patterns {
namespace {

using flows::kDst, flows::kPort, flows::kSrc;

// A wider sweep is not counted again, since its hosts would have to be looked up one by one.
constexpr size_t kWidestSweep = 1 << 17;

// A sweep of hosts or ports stands for all labels of its span. No source is named by mere nearness.
bool knows_all_labels(const Block& block) {
  const auto knows = [&](int mode) {
    return !block.factors.at(mode).is_sample() ||
           (mode != kSrc && block.is_sweep(mode) && block.label_count(mode) <= kWidestSweep);
  };
  return !block.empty() && knows(kSrc) && knows(kDst) && knows(kPort);
}

// The cells of some labels, in the periods that start from `first` to `last`.
struct Box {
  std::array<std::vector<flows::KeyRange>, kLabelModes> labels;  // Ascending.
  uint64_t first = 1;
  uint64_t last = 0;

  static Box of(const Block& block) {
    if (block.empty()) return {};
    Box box{.first = block.first_seen, .last = block.last_seen()};
    for (int mode = 0; mode < kLabelModes; ++mode) {
      const Factor& factor = block.factors.at(mode);
      std::vector<Key> keys(factor.loadings.size());
      std::ranges::transform(factor.loadings, keys.begin(), &Loading::label);
      box.labels.at(mode) = factor.is_sample() ? std::vector{factor.span} : findings::runs_of(keys);
    }
    return box;
  }

  bool operator==(const Box&) const = default;

  std::vector<Key> keys(int mode) const { return findings::keys_of(labels.at(mode), SIZE_MAX); }
  bool has(uint64_t period) const { return first <= period && period <= last; }
  bool has(int mode, Key label) const {
    const auto it = std::ranges::lower_bound(labels.at(mode), label, {}, &flows::KeyRange::last);
    return it != labels.at(mode).end() && it->first <= label;
  }
  bool has(uint64_t period, const Claimant::Fibre& fibre) const {
    return has(period) && has(kDst, fibre.host) && has(kPort, {0, fibre.port}) &&
           has(kSrc, fibre.source);
  }
};

// The cells that are wanted for one block.
struct Order {
  Box box;
  Box but;

  // Those that may have such cells in a period.
  std::vector<Key> sources_in(uint64_t period) const {
    if (!box.has(period)) return {};
    std::vector<Key> sources = box.keys(kSrc);
    if (but.has(period) && box.labels[kDst] == but.labels[kDst] &&
        box.labels[kPort] == but.labels[kPort])
      std::erase_if(sources, [&](Key it) { return but.has(kSrc, it); });
    return sources;
  }
};

// The listed block, if its cells are still as they were counted. It also has to do once its first
// period has expired.
const Block* counted_part(const Pattern& pattern, const Patterns& listed, const Stored& stored) {
  const auto old =
      std::ranges::lower_bound(listed, pattern.id, {}, [](auto& it) { return it->id; });
  if (old == listed.end() || (*old)->id != pattern.id) return nullptr;
  const Block& before = (*old)->closed;
  if (!knows_all_labels(before) || before.first_seen != pattern.closed.first_seen) return nullptr;
  if (before.first_seen < stored.periods.front()) return &before;
  const auto late = stored.changed.lower_bound(before.first_seen);
  return late != stored.changed.end() && *late <= before.last_seen() ? nullptr : &before;
}

// The blocks are by the orders' places.
Claims count_period(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                    const std::vector<Order>& orders, uint64_t start, uint64_t seconds) {
  absl::flat_hash_map<tensor::Index, std::vector<uint32_t>> by_source;
  for (uint32_t place = 0; place < orders.size(); ++place) {
    for (const tensor::Index source : store.indexes_of(kSrc, orders[place].sources_in(start))) {
      if (source < labels[kSrc].size()) by_source[source].push_back(place);
    }
  }
  if (by_source.empty()) return {};
  tensor::LabelSet sources(labels[kSrc].size());
  for (const auto& [source, places] : by_source) sources.insert(source);
  tensor::LabelSet hosts(labels[kDst].size());
  for (const Order& it : orders) {
    if (!it.box.has(start)) continue;
    for (const tensor::Index host : store.indexes_of(kDst, it.box.keys(kDst))) {
      if (host < labels[kDst].size()) hosts.insert(host);
    }
  }
  Claimant claimant;
  parallel_for(store.tiles().size(), [&](size_t tile, int slot) {
    const auto count = [&](std::span<const Fibre> fibres) {
      for (const Fibre& it : fibres) {
        if (!hosts.contains(it.host)) continue;
        const Claimant::Fibre fibre{labels[kSrc][it.source], labels[kDst][it.host],
                                    port_in(it.target), it.flows, start};
        for (const uint32_t place : by_source.at(it.source)) {
          if (orders[place].box.has(start, fibre) && !orders[place].but.has(start, fibre))
            claimant.claim(slot, place, fibre);
        }
      }
    };
    read_fibres(store.tiles()[tile], labels, {{0, start}, {0, start + seconds - 1}}, count,
                &sources);
  });
  return claimant.finish(start);
}

// The figures of `counted`, with what the search has made of the block.
Block with_figures(const Block& block, Block counted) {
  if (counted.empty()) return block;
  for (auto& [start, activity] : counted.periods) {
    const auto judged = block.periods.find(start);
    activity.surprise = judged != block.periods.end() ? judged->second.surprise : 0;
  }
  counted.anchors = block.anchors;
  counted.fibres = std::max(block.fibres, counted.periods.size() == 1 ? counted.cells : 0);
  return counted;
}

}  // namespace

Patterns recount(Team& team, const tensor::CellStore& store, const Patterns& found,
                 const Patterns& listed, const Stored& stored) {
  // Each pattern has one for its closed block, and then one for its open block.
  std::vector<Order> orders(2 * found.size());
  std::vector<std::optional<Block>> counted(orders.size());
  for (size_t i = 0; i < found.size() && !stored.periods.empty(); ++i) {
    const Pattern& it = *found[i];
    const Box closed = Box::of(it.closed);
    const Block* part = knows_all_labels(it.closed) ? counted_part(it, listed, stored) : nullptr;
    if (part != nullptr ||
        (knows_all_labels(it.closed) && closed.first >= stored.periods.front())) {
      counted[2 * i] = part != nullptr ? *part : Block();
      orders[2 * i] = {closed, Box::of(*counted[2 * i])};
    }
    if (const Block whole = it.whole(); !it.open.empty() && knows_all_labels(whole)) {
      counted[2 * i + 1].emplace();
      orders[2 * i + 1] = {Box::of(whole), closed};
    }
  }
  for (Order& it : orders) {
    if (it.box == it.but) it = {};
  }
  const auto [agreed, times] = team.agree(std::pair(std::move(orders), stored));

  const std::vector<tensor::Labels> labels = store.labels();
  Claims claims;
  for (const uint64_t start : times.periods)
    claims.add(count_period(store, labels, agreed, start, times.period_seconds));
  claims =
      reduce(team, std::move(claims), [](Claims& sum, Claims more) { sum.add(std::move(more)); });

  Patterns next;
  for (uint32_t i = 0; i < found.size(); ++i) {
    Pattern it = *found[i];
    for (const auto [block, place] : {std::pair(&it.closed, 2 * i), {&it.open, 2 * i + 1}}) {
      if (!counted[place]) continue;
      const auto more = claims.blocks.find({place, it.site});
      if (more != claims.blocks.end()) counted[place]->add(more->second);
      *block = with_figures(*block, *std::move(counted[place]));
    }
    // One that has not changed stays the same object.
    const auto old = std::ranges::lower_bound(listed, it.id, {}, [](auto& one) { return one->id; });
    next.push_back(old != listed.end() && **old == it ? *old : Shared(std::move(it)));
  }
  return next;
}

}  // namespace tidecp::patterns

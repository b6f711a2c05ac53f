#include "findings/novelty/period_pass.h"

#include "base/parallel.h"
#include "flows/schema.h"

namespace tidecp::patterns {
namespace {

using flows::kDst, flows::kSrc;
using enum Anchor::Kind;

// A source whose cells lie in several tiles sends even its single births, unless it has so many.
constexpr size_t kManyBirths = 4096;

template <class Items>
std::vector<Anchor> anchors_of(const Items& items, auto anchor_of) {
  std::vector<Anchor> anchors(items.size());
  std::ranges::transform(items, anchors.begin(), anchor_of);
  return anchors;
}

}  // namespace

// One thread's part of count().
class PeriodPass::Counter {
 public:
  Counter(PeriodPass& pass, size_t parts, int slot)
      : counts(parts), pass_(pass), terms_(pass.terms_), slot_(slot) {}

  void read(size_t tile, const Memories::Group& group) {
    FibreMemory& memory = *group.memory;
    range_ = terms_.store.tiles()[tile].range;
    source_ = {};
    kept_.fibres.clear();
    kept_.other_flows.clear();
    kept_.sources.clear();
    read_fibres(terms_.store.tiles()[tile], pass_.labels_, terms_.period.times(),
                [&](std::span<const Fibre> some) {
                  fibres += some.size();
                  see_all(some, memory, terms_.period.tick, terms_.learns,
                          [&](const Fibre& it, FibreMemory::Past past) {
                            if (terms_.is_late) past = late_past(it, past, memory);
                            if (group.draft) past = open_past(it, past, *group.draft);
                            add(it, past);
                          });
                });
    end_source();
    if (terms_.claims) pass_.kept_[tile] = kept_;
  }

  Counts counts;
  std::vector<double> births_by_port = std::vector<double>(PortShares::kBuckets);
  size_t fibres = 0;
  size_t new_fibres = 0;

 private:
  struct Source {
    tensor::Index index = UINT32_MAX;
    Key key;
    uint64_t hash = 0;
    bool is_left_out = true;
    bool has_excuses = false;
    bool is_followed = false;
    bool is_new = true;  // It has no settled fibre so far.
  };

  FibreMemory::Past late_past(const Fibre& fibre, FibreMemory::Past past,
                              FibreMemory& memory) const {
    if (past.sightings != kBirth) return {kSettled};
    return memory.see(fibre.hash, level_in(fibre.target), terms_.period.tick, /*learns=*/true);
  }

  // Adds the sightings of the earlier open periods.
  FibreMemory::Past open_past(const Fibre& fibre, FibreMemory::Past past,
                              FibreMemory& draft) const {
    if (past.sightings == kSettled) return past;
    const FibreMemory::Past open =
        draft.see(fibre.hash, level_in(fibre.target), terms_.period.tick, /*learns=*/true);
    const uint32_t sightings = std::min(past.sightings + open.sightings - kBirth, kMostSightings);
    return {static_cast<uint8_t>(sightings), std::max(past.age, open.age)};
  }

  void begin_source(tensor::Index index) {
    end_source();
    const Key key = pass_.labels_[kSrc][index];
    const uint64_t hash = source_hash(key);
    source_ = {index,
               key,
               hash,
               hash > terms_.last_source || terms_.known_good.hosts().contains(key),
               terms_.known_good.has_scopes(key),
               pass_.followed_.has_source(hash)};
  }

  void add(const Fibre& fibre, FibreMemory::Past past) {
    new_fibres += past.sightings == kBirth ? 1 : 0;
    if (fibre.source != source_.index) begin_source(fibre.source);
    if (source_.is_left_out || (source_.has_excuses && is_excused(fibre))) return;
    source_.is_new &= past.sightings != kSettled;
    if (past.sightings > kBirth && follow(fibre, past.age)) past.sightings = kSettled;
    counts.add(target_of(fibre.target, 0, past.sightings, 0));
    if (past.sightings == kSettled) return;
    if (past.sightings == kBirth) births_.push_back(endpoint_in(fibre.target));
    if (!terms_.claims) return;
    auto flows = static_cast<uint8_t>(std::min<float>(fibre.flows, UINT8_MAX));
    if (static_cast<float>(flows) != fibre.flows) {
      flows = Kept::kOtherFlows;
      kept_.other_flows.push_back(fibre.flows);
    }
    kept_.fibres.push_back({fibre.host, static_cast<uint16_t>(port_in(fibre.target)),
                            past.sightings, std::min<uint8_t>(past.age, kMostLevel), flows});
  }

  bool is_excused(const Fibre& fibre) const {
    return terms_.known_good.covers(source_.key, pass_.labels_[kDst][fibre.host],
                                    {0, port_in(fibre.target)});
  }

  bool follow(const Fibre& fibre, uint32_t age) {
    uint32_t first = UINT32_MAX;
    const uint64_t born = pass_.start_at_age(age);
    pass_.followed_.visit(source_.hash, source_.is_followed, fibre.target, [&](uint32_t number) {
      const Burst burst = terms_.followed[number].second;
      if (burst.first <= born && born <= burst.last) first = std::min(first, number);
    });
    if (first == UINT32_MAX) return false;
    if (terms_.claims) {
      pass_.claimant_.claim(
          slot_, first,
          {source_.key, pass_.labels_[kDst][fibre.host], port_in(fibre.target), fibre.flows, born});
    }
    return true;
  }

  void end_source() {
    const size_t first = kept_.sources.empty() ? 0 : kept_.sources.back().second;
    if (first < kept_.fibres.size()) kept_.sources.emplace_back(source_.index, kept_.fibres.size());
    const size_t births = births_.size();
    if (births == 0) return;
    for (const Target it : births_) {
      ++births_by_port[PortShares::bucket_of(port_in(it))];
      by_port_.prefetch(port_in(it));
    }
    const Range slice = slice_of(source_.key);
    const bool is_whole = range_.first <= slice.first && slice.last <= range_.last;
    const size_t least = is_whole ? kLeastBirths : births > kManyBirths ? 2 : 1;
    if (births >= least && is_whole && source_.is_new)
      std::erase_if(births_, [&](Target it) { return terms_.services.contains(it); });
    if (births_.size() >= least) count_births(least);
    births_.clear();
  }

  // The fibres to one host follow each other.
  void count_births(size_t least) {
    const auto add = [&](Anchor::Kind kind, Target target, size_t births) {
      if (births >= least)
        counts.add(SourceCount::of(anchor_of(kind, source_.hash, target), births));
    };
    add(kSource, 0, births_.size());
    for (size_t first = 0, end = 0; first < births_.size(); first = end) {
      for (; end < births_.size() && ((births_[end] ^ births_[first]) & kHostBits) == 0; ++end)
        by_port_.add(port_in(births_[end]), 1);
      add(kSourceHost, births_[first], end - first);
    }
    by_port_.drain([&](uint32_t port, uint32_t births) {
      add(kSourcePort, target_of(0, port, 0, 0), births);
    });
  }

  PeriodPass& pass_;
  const Terms& terms_;
  int slot_;
  Range range_;  // Of the tile.
  KeptOfTile kept_;
  Source source_;
  tensor::Buffer<Target> births_;  // Of that source.
  PortCounter by_port_;
};

PeriodPass::PeriodPass(const Terms& terms)
    : terms_(terms),
      labels_(terms.store.labels()),
      followed_(anchors_of(terms.followed, &std::pair<Anchor, Burst>::first)),
      kept_(terms.store.tiles().size()) {}

uint64_t PeriodPass::start_at_age(uint32_t age) const {
  const std::span<const Period> learnt = terms_.learnt;
  if (learnt.empty() || age + learnt.back().tick < terms_.period.tick) return terms_.period.start;
  const size_t back = age + learnt.back().tick - terms_.period.tick;
  return learnt[learnt.size() - 1 - std::min(back, learnt.size() - 1)].start;
}

PeriodPass::Counted PeriodPass::count(std::span<Memories::Group> groups, size_t parts) {
  std::vector<std::optional<Counter>> counters(thread_count());
  parallel_for(groups.size(), [&](size_t i, int slot) {
    Memories::Group& group = groups[i];
    if (!counters[slot]) counters[slot].emplace(*this, parts, slot);
    Counter& counter = *counters[slot];
    counter.fibres = counter.new_fibres = 0;
    if (terms_.learns) group.memory->advance(terms_.period.tick);
    if (group.draft) group.draft->advance(terms_.period.tick);
    for (const size_t tile : group.tiles) counter.read(tile, group);
    if (terms_.learns && terms_.period.tick > 0 && counter.fibres > 0) {
      group.single_share += (1.0 * counter.new_fibres / counter.fibres - group.single_share) / 4;
    }
  });
  Counted all{{}, std::vector<double>(PortShares::kBuckets)};
  for (std::optional<Counter>& it : counters) {
    if (!it) continue;
    all.by_thread.push_back(std::move(it->counts));
    std::ranges::transform(all.births_by_port, it->births_by_port, all.births_by_port.begin(),
                           std::plus());
  }
  return all;
}

void PeriodPass::claim(const KeptOfTile& kept, std::span<const Candidate> candidates,
                       const AnchorIndex& index, int slot) {
  constexpr size_t kAtOnce = 256;
  std::array<tensor::Index, kAtOnce> indexes;
  std::array<Key, kAtOnce> hosts;
  const std::span fibres = kept.fibres;
  const float* other_flows = kept.other_flows.data();
  for (size_t i = 0; const auto [source_index, end] : kept.sources) {
    const Key source = labels_[kSrc][source_index];
    const uint64_t hash = source_hash(source);
    const uint64_t site = flows::site_of(source);
    const bool has_source = index.has_source(hash);
    for (; i < end; ++i) {
      if (i % kAtOnce == 0) {
        const std::span next = fibres.subspan(i, std::min(kAtOnce, fibres.size() - i));
        std::ranges::transform(next, indexes.begin(), &Kept::host);
        labels_[kDst].gather(std::span(indexes).first(next.size()), hosts.data());
      }
      const Kept it = fibres[i];
      const Key host = hosts[i % kAtOnce];
      const float flows = it.flows == Kept::kOtherFlows ? *other_flows++ : it.flows;
      const Target target =
          target_of(target_of_callee(site, host), it.port, it.sightings, level_of(flows));
      uint32_t first = UINT32_MAX;
      // A burst also takes second sightings, since the memory mistakes some births for those.
      index.visit(hash, has_source, target, [&](uint32_t number) {
        if (it.sightings <= kBirth + 1 || candidates[number].anchor.kind == kFibre)
          first = std::min(first, number);
      });
      if (first == UINT32_MAX) continue;
      const bool is_single = candidates[first].anchor.kind == kFibre;
      if (is_single && terms_.known_good.excuses_call(source, host, {0, it.port})) continue;
      claimant_.claim(slot, terms_.followed.size() + first,
                      {source, host, it.port, flows, start_at_age(is_single ? it.age : 0)});
    }
  }
}

Claims PeriodPass::claim(std::span<const Candidate> candidates) {
  const AnchorIndex index(anchors_of(candidates, &Candidate::anchor));
  parallel_for(candidates.empty() ? 0 : kept_.size(), [&](size_t tile, int slot) {
    claim(std::exchange(kept_[tile], {}), candidates, index, slot);
  });
  return claimant_.finish(terms_.period.start);
}

}  // namespace tidecp::patterns

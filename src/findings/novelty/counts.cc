#include "findings/novelty/counts.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

namespace tidecp::patterns {
namespace {

constexpr int kHostShift = std::countr_zero(kHostBits);

// In this order a source's own count comes first.
constexpr std::array kSourceKinds{Anchor::Kind::kSource, Anchor::Kind::kSourceHost,
                                  Anchor::Kind::kSourcePort};

template <class Item>
void put_raw(wire::Writer& writer, const std::vector<Item>& items) {
  writer.varint(items.size());
  writer.raw(items.data(), items.size() * sizeof(Item));
}

template <class Item>
std::vector<Item> get_raw(wire::Reader& reader) {
  std::vector<Item> items(reader.count(sizeof(Item)));
  const size_t bytes = items.size() * sizeof(Item);
  reader.raw(bytes).copy(reinterpret_cast<char*>(items.data()), bytes);
  return items;
}

void sort_targets(std::span<Target> targets) {
  thread_local const hwy::Sorter sorter;
  sorter(targets.data(), targets.size(), hwy::SortAscending());
}

// Nearly all that a search sends are these. In order, one takes little more than half a word: its
// host's distance from the last, and then its other bits, of which the least often set come first.
void put_targets(wire::Writer& writer, std::span<Target> targets) {
  sort_targets(targets);
  writer.varint(targets.size());
  for (Target last = 0; const Target it : targets) {
    writer.varint((it >> kHostShift) - (std::exchange(last, it) >> kHostShift));
    writer.varint((it & kRepeatBits) << 24 | (it & ~kHostBits) >> 4);
  }
}

std::vector<Target> get_targets(wire::Reader& reader) {
  std::vector<Target> targets(reader.count());
  for (Target host = 0; Target & it : targets) {
    host += reader.varint() << kHostShift;
    const uint64_t rest = reader.varint();
    it = host | (rest << 4 & ~kHostBits) | (rest >> 24 & kRepeatBits);
  }
  return targets;
}

template <class Item>
std::vector<Item> take_all(std::span<Counts::Part> pieces, std::vector<Item> Counts::Part::* list) {
  size_t size = 0;
  for (const Counts::Part& it : pieces) size += (it.*list).size();
  std::vector<Item> all;
  all.reserve(size);
  for (Counts::Part& it : pieces) {
    const std::vector<Item> own = std::move(it.*list);
    all.insert(all.end(), own.begin(), own.end());
  }
  return all;
}

}  // namespace

SourceCount SourceCount::of(const Anchor& anchor, uint64_t births) {
  const auto kind = std::ranges::find(kSourceKinds, anchor.kind) - kSourceKinds.begin();
  return {anchor.source, anchor.target | kind, births};
}

Anchor SourceCount::anchor() const {
  return {kSourceKinds.at((target & kRepeatBits) % kSourceKinds.size()), source,
          target & ~kRepeatBits};
}

// Each step is a loop of its own, so that its cache misses overlap and chance decides no branch.
void Counts::merge_arrived() {
  const auto arrived = std::span(arrived_).first(std::exchange(arrived_size_, 0));
  std::array<Waiting*, std::tuple_size_v<decltype(arrived_)>> slots;
  for (size_t i = 0; i < arrived.size(); ++i) {
    const size_t hashed = arrived[i] * 0x9e3779b97f4a7c15 >> (64 - kSettledBits);
    const bool is_settled = __builtin_unpredictable(sightings_in(arrived[i]) == kSettled);
    slots[i] = &waiting_[is_settled ? hashed : kSettledSlots + hashed % kYoungSlots];
    __builtin_prefetch(slots[i], 1);
  }
  std::array<Waiting, slots.size()> evicted;
  size_t size = 0;
  for (size_t i = 0; i < arrived.size(); ++i) {
    const Waiting old = evicted[size] = *slots[i];
    const uint32_t stays = int{old.target == arrived[i]} & int{old.fibres < kMostFibres};
    size += 1 - stays;
    *slots[i] = {arrived[i], (old.fibres & -stays) + 1};
  }
  for (const Waiting it : std::span(evicted).first(size)) flush(it);
}

void Counts::flush(Waiting words) {
  const size_t part = part_of(words.target, parts_.size());
  for (uint32_t left = words.fibres; left != 0; left &= left - 1)
    append(part, &Part::targets, words.target | std::countr_zero(left));
}

std::vector<std::vector<Counts::Part>> Counts::deal(Team& team, std::vector<Counts> by_thread) {
  const size_t own_parts = parts_of_member(team.size());
  std::vector<std::vector<Part>> pieces(own_parts);
  std::vector<wire::Writer> writers(team.size());
  for (Counts& counts : by_thread) {
    counts.merge_arrived();
    for (const Waiting it : std::exchange(counts.waiting_, {})) counts.flush(it);
    for (size_t i = 0; Part & it : counts.parts_) counts.full_.emplace_back(i++, std::move(it));
    for (auto& [i, piece] : counts.full_) {
      Part part = std::move(piece);
      if (part.targets.empty() && part.sources.empty()) continue;
      if (i / own_parts == team.seat()) {
        pieces[i % own_parts].push_back(std::move(part));
        continue;
      }
      wire::Writer& writer = writers[i / own_parts];
      writer.varint(i % own_parts);
      put_targets(writer, part.targets);
      put_raw(writer, part.sources);
    }
  }
  std::vector<Bytes> outgoing(writers.size());
  std::ranges::transform(writers, outgoing.begin(), &wire::Writer::take);
  for (Bytes& incoming : team.exchange(std::move(outgoing))) {
    const Bytes bytes = std::move(incoming);
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      const uint64_t part = reader.varint();
      if (part >= own_parts) throw Error(Code::kCorrupt, "counts of fibres came for no part");
      pieces[part].push_back({get_targets(reader), get_raw<SourceCount>(reader)});
    }
  }
  return pieces;
}

Counts::Part joined(std::vector<Counts::Part> pieces) {
  Counts::Part whole{take_all(pieces, &Counts::Part::targets),
                     take_all(pieces, &Counts::Part::sources)};
  sort_targets(whole.targets);
  std::ranges::sort(whole.sources);
  return whole;
}

}  // namespace tidecp::patterns

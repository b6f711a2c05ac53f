#include "findings/novelty/counts.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

namespace tidecp::patterns {
namespace {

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

template <class Item>
void take(std::vector<Item>& to, std::vector<Item>& from) {
  if (to.empty()) return to.swap(from);
  to.insert(to.end(), from.begin(), from.end());
  from = std::vector<Item>();
}

}  // namespace

void sort_targets(std::span<Target> targets) {
  thread_local const hwy::Sorter sorter;
  sorter(targets.data(), targets.size(), hwy::SortAscending());
}

SourceCount SourceCount::of(const Anchor& anchor, uint64_t births) {
  const auto kind = std::ranges::find(kSourceKinds, anchor.kind) - kSourceKinds.begin();
  return {anchor.source, anchor.target | kind, births};
}

Anchor SourceCount::anchor() const {
  return {kSourceKinds.at((target & kRepeatBits) % kSourceKinds.size()), source,
          target & ~kRepeatBits};
}

// Equal words become one for each bit of their number. So a destination with half of all cells
// sends its judge next to nothing.
void Counts::flush() {
  sort_targets(waiting_);
  for (size_t first = 0, end = 0; first < waiting_.size(); first = end) {
    const Target target = waiting_[first];
    while (end < waiting_.size() && waiting_[end] == target) ++end;
    std::vector<Target>& targets = parts_[part_of(target, parts_.size())].targets;
    for (size_t left = end - first; left != 0; left &= left - 1)
      targets.push_back(target | std::countr_zero(left));
  }
  waiting_.clear();
}

std::vector<std::vector<Counts::Part>> Counts::deal(Team& team, std::vector<Counts> by_thread) {
  const size_t own_parts = parts_of_member(team.size());
  std::vector<std::vector<Part>> pieces(own_parts);
  std::vector<wire::Writer> writers(team.size());
  for (Counts& counts : by_thread) {
    counts.flush();
    for (size_t i = 0; i < counts.parts_.size(); ++i) {
      Part part = std::move(counts.parts_[i]);
      if (part.targets.empty() && part.sources.empty()) continue;
      if (i / own_parts == team.seat()) {
        pieces[i % own_parts].push_back(std::move(part));
        continue;
      }
      wire::Writer& writer = writers[i / own_parts];
      writer.varint(i % own_parts);
      put_raw(writer, part.targets);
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
      pieces[part].push_back({get_raw<Target>(reader), get_raw<SourceCount>(reader)});
    }
  }
  return pieces;
}

Counts::Part joined(std::vector<Counts::Part> pieces) {
  Counts::Part whole;
  for (Counts::Part& piece : pieces) {
    take(whole.targets, piece.targets);
    take(whole.sources, piece.sources);
  }
  sort_targets(whole.targets);
  std::ranges::sort(whole.sources);
  return whole;
}

}  // namespace tidecp::patterns

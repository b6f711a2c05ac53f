#include "tensor/entries/packed_entries.h"

#include <algorithm>
#include <map>

#include "tensor/columns/loops.h"
#include "tensor/columns/table.h"

namespace tidecp::tensor {
namespace {

// numbers[i] is the part of entry i, or `parts` to leave it out.
std::vector<PackedEntries> deal(const PackedEntries& entries, std::span<const uint32_t> numbers,
                                size_t parts) {
  const Groups groups(numbers, parts + 1);
  Buffer<uint32_t> new_places(entries.size());
  std::vector<PackedEntries> dealt(parts);
  for (size_t part = 0; part < parts; ++part) {
    const std::span<const uint32_t> places = groups[part];
    if (places.empty()) continue;
    for (uint32_t i = 0; i < places.size(); ++i) new_places[places[i]] = i;
    const auto take = [&](const auto& column, auto& out) {
      out.resize(places.size());
      gather(column.data(), places, out.data());
    };
    take(entries.counts, dealt[part].counts);
    dealt[part].keys.resize(entries.modes());
    for (int mode = 0; mode < entries.modes(); ++mode) {
      const KeyColumn& from = entries.keys[mode];
      KeyColumn& to = dealt[part].keys[mode];
      to.prefix = from.prefix;
      take(from.lows, to.lows);
      const size_t likely = 2 * from.others.size() * places.size() / entries.size();
      to.places.reserve(likely);
      to.others.reserve(likely);
    }
  }
  for (int mode = 0; mode < entries.modes(); ++mode) {
    const KeyColumn& from = entries.keys[mode];
    for (size_t k = 0; k < from.places.size(); ++k) {
      if (numbers[from.places[k]] == parts) continue;
      KeyColumn& to = dealt[numbers[from.places[k]]].keys[mode];
      to.places.push_back(new_places[from.places[k]]);
      to.others.push_back(from.others[k]);
    }
  }
  return dealt;
}

}  // namespace

PackedEntries::PackedEntries(const Entries& entries) : counts(entries.size()) {
  std::ranges::copy(entries.counts, counts.begin());
  for (const std::vector<Key>& column : entries.keys) {
    check(column.size() == size(), "the columns of entries have one length");
    keys.emplace_back(column);
  }
}

Entries PackedEntries::unpacked() const {
  Entries entries;
  for (const KeyColumn& column : keys) entries.keys.push_back(column.to_vector());
  entries.counts.assign(counts.begin(), counts.end());
  return entries;
}

// This is cell_position(), a column at a time.
void PackedEntries::complete_positions(Atom atom, size_t first, std::span<uint64_t> terms) const {
  const auto column = [&](int mode) { return keys[mode].all().slice(first, terms.size()); };
  Buffer<uint64_t> fibres(terms.size());
  column(1).hash(0, fibres.data());
  for (int mode = 2; mode + 1 < modes(); ++mode) column(mode).chain(fibres.data());
  if (atom == Atom::kSegment) {
    column(modes() - 1).for_each_streak([&](Key last, size_t from, size_t end) {
      for (size_t i = from; i < end; ++i) fibres[i] = hash(segment_of(last), fibres[i]);
    });
  }
  for (size_t i = 0; i < terms.size(); ++i)
    terms[i] = (terms[i] & kSliceMask) | (fibres[i] & ~kSliceMask);
}

PackedEntries PackedEntries::join(std::span<const PackedEntries> parts) {
  PackedEntries all;
  for (const PackedEntries& part : parts) {
    if (part.empty()) continue;
    if (all.empty()) all.keys.resize(part.modes());
    check(part.modes() == all.modes(), "joined entries have the same modes");
    all.counts.insert(all.counts.end(), part.counts.begin(), part.counts.end());
  }
  for (int mode = 0; mode < all.modes(); ++mode) {
    std::map<Key, size_t> by_prefix;
    for (const PackedEntries& part : parts) {
      if (!part.empty()) by_prefix[part.keys[mode].prefix] += part.size();
    }
    all.keys[mode].prefix =
        std::ranges::max_element(by_prefix, {}, [](auto it) { return it.second; })->first;
    all.keys[mode].lows.reserve(all.size());
    for (const PackedEntries& part : parts) {
      if (!part.empty()) all.keys[mode].append(part.keys[mode]);
    }
  }
  return all;
}

void PackedEntries::keep_times(Key first) {
  if (empty() || times().bounds().first >= first) return;
  Buffer<uint32_t> is_lost(size());
  times().for_each_streak([&](Key time, size_t from, size_t end) {
    std::fill(is_lost.begin() + from, is_lost.begin() + end, time < first);
  });
  *this = std::move(deal(*this, is_lost, 1).front());
}

std::vector<PackedEntries> PackedEntries::scatter(
    size_t parts, Atom atom, absl::FunctionRef<size_t(Position)> part_of) const {
  constexpr size_t kAtOnce = 2048;
  std::array<uint64_t, kAtOnce> room;
  Buffer<uint32_t> numbers(size());
  for (size_t first = 0; first < size(); first += kAtOnce) {
    const std::span positions = slice(room, 0, size() - first);
    keys[0].all().slice(first, kAtOnce).hash(0, positions.data());
    complete_positions(atom, first, positions);
    for (size_t i = 0; i < positions.size(); ++i)
      numbers[first + i] = std::min(part_of(positions[i]), parts);
  }
  return deal(*this, numbers, parts);
}

}  // namespace tidecp::tensor

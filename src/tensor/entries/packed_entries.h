#pragma once

#include "tensor/entries/entries.h"
#include "tensor/entries/key_column.h"

namespace tidecp::tensor {

// Entries on their way from the log to a store. They have the wire form of Entries, and take about
// a third of the memory, so every pass over them is quicker.
struct PackedEntries {
  std::vector<KeyColumn> keys;  // By mode.
  Buffer<double> counts;

  PackedEntries() = default;
  explicit PackedEntries(const Entries& entries);
  Entries unpacked() const;

  int modes() const { return static_cast<int>(keys.size()); }
  size_t size() const { return counts.size(); }
  bool empty() const { return counts.empty(); }

  // Those of the last mode.
  KeySpan times() const { return keys.back().all(); }

  // Replaces the digest_term() of each source from entry `first` on by the entry's position.
  void complete_positions(Atom atom, size_t first, std::span<uint64_t> terms) const;

  static PackedEntries join(std::span<const PackedEntries> parts);

  // As in Entries, but an empty result may have no modes.
  void keep_times(Key first);
  std::vector<PackedEntries> scatter(size_t parts, Atom atom,
                                     absl::FunctionRef<size_t(Position)> part_of) const;

  void write(wire::Writer& writer) const;
  static PackedEntries read(wire::Reader& reader);

  // A wire form that takes a third less for many entries. No release before level 9 reads it.
  Bytes compressed() const;
};

}  // namespace tidecp::tensor

#pragma once

// How a stored finding writes labels: as runs of consecutive keys, each at its distance from the
// run before. A swept network then takes a few bytes, and a scattered host about four.

#include "base/wire.h"
#include "findings/key_set.h"

namespace tidecp::findings {

// The runs may be in any order. `near` is a key that the first is likely to be close to.
void put_runs(wire::Writer& writer, std::span<const KeyRange> runs, Key near);

// Reads the key that follows `before`, and whether it was marked.
inline std::pair<Key, bool> get_step(wire::Reader& reader, Key before) {
  const uint64_t token = reader.varint();
  const uint64_t distance = (token >> 3) ^ (0 - (token >> 2 & 1));
  return {(token & 2) != 0 ? reader.get<Key>() : Key{before.high, before.low + distance},
          (token & 1) != 0};
}

// Calls visit(run) for each that put_runs() wrote.
template <class Visit>
void visit_runs(wire::Reader& reader, Key near, Visit visit) {
  for (size_t left = reader.count(); left > 0; --left) {
    const auto [first, is_long] = get_step(reader, near);
    near = is_long ? get_step(reader, first).first : first;
    visit(KeyRange{first, near});
  }
}

std::vector<KeyRange> get_runs(wire::Reader& reader, Key near);

// The same for a list of keys, which is at most as long as any that a finding has.
void put_keys(wire::Writer& writer, std::span<const Key> keys, Key near);
std::vector<Key> get_keys(wire::Reader& reader, Key near);

}  // namespace tidecp::findings

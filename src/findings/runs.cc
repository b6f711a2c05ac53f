#include "findings/runs.h"

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

// The lowest bit of a token is the mark. If the next is set the key follows in full, and otherwise
// the other bits are its distance from `before`, with the sign first.
void put_step(wire::Writer& writer, Key before, Key key, bool mark) {
  const auto distance = static_cast<int64_t>(key.low - before.low);
  const uint64_t folded = (static_cast<uint64_t>(distance) << 1) ^ (distance < 0 ? ~0ULL : 0);
  const bool is_far = key.high != before.high || folded >> 62 != 0;
  writer.varint((is_far ? 2 : folded << 2) | uint64_t{mark});
  if (is_far) writer.put(key);
}

}  // namespace

void put_runs(wire::Writer& writer, std::span<const KeyRange> runs, Key near) {
  writer.varint(runs.size());
  for (const auto& [first, last] : runs) {
    put_step(writer, near, first, first != last);
    if (first != last) put_step(writer, first, last, false);
    near = last;
  }
}

std::vector<KeyRange> get_runs(wire::Reader& reader, Key near) {
  std::vector<KeyRange> runs;
  visit_runs(reader, near, [&](KeyRange run) { runs.push_back(run); });
  return runs;
}

void put_keys(wire::Writer& writer, std::span<const Key> keys, Key near) {
  put_runs(writer, runs_of(keys), near);
}

std::vector<Key> get_keys(wire::Reader& reader, Key near) {
  return keys_of(get_runs(reader, near), kPolicy.listed_sources);
}

}  // namespace tidecp::findings

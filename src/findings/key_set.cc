#include "findings/key_set.h"

#include <algorithm>

#include "base/wire.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

absl::uint128 step_after(std::span<const KeyRange> ranges, size_t i) {
  return number_of(ranges[i + 1].first) - number_of(ranges[i].last);
}

// The longest step from range to range that is filled.
absl::uint128 longest_step(std::span<const KeyRange> ranges, size_t most_ranges) {
  if (ranges.size() <= most_ranges) return 0;
  std::vector<absl::uint128> steps(ranges.size() - 1);
  for (size_t i = 0; i < steps.size(); ++i) steps[i] = step_after(ranges, i);
  const auto last_filled = steps.end() - static_cast<ptrdiff_t>(most_ranges);
  std::nth_element(steps.begin(), last_filled, steps.end());
  return *last_filled;
}

}  // namespace

std::vector<KeyRange> runs_of(std::span<const Key> keys) {
  std::vector<KeyRange> runs;
  for (const Key key : keys) {
    if (!runs.empty() && key != Key() && number_of(key) == number_of(runs.back().last) + 1) {
      runs.back().last = key;
    } else {
      runs.push_back({key, key});
    }
  }
  return runs;
}

std::vector<Key> keys_of(std::span<const KeyRange> ranges, size_t most) {
  std::vector<Key> keys;
  for (const auto& [first, last] : ranges) {
    for (Key key = first; keys.size() < most; key = key_of(number_of(key) + 1)) {
      keys.push_back(key);
      if (key == last) break;
    }
  }
  return keys;
}

KeySet KeySet::of(std::span<const Key> keys) { return of(runs_of(keys), kPolicy.most_ranges); }

// Each end of a range is written as its distance from the end before.
KeySet KeySet::of(std::span<const KeyRange> ranges, size_t most_ranges) {
  const absl::uint128 step = longest_step(ranges, most_ranges);
  wire::Writer writer;
  absl::uint128 at = 0;
  const auto put = [&](Key end) {
    writer.put(key_of(number_of(end) - at));
    at = number_of(end);
  };
  for (size_t i = 0; i < ranges.size(); ++i) {
    put(ranges[i].first);
    while (i + 1 < ranges.size() && step_after(ranges, i) <= step) ++i;
    put(ranges[i].last);
  }
  return {writer.take(), step <= 1};
}

std::vector<KeyRange> KeySet::ranges() const {
  std::vector<KeyRange> ranges;
  wire::Reader reader(packed);
  absl::uint128 at = 0;
  const auto next = [&] { return key_of(at += number_of(reader.get<Key>())); };
  while (!reader.rest().empty()) ranges.push_back({next(), next()});
  return ranges;
}

}  // namespace tidecp::findings

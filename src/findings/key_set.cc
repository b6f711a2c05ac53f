#include "findings/key_set.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "base/wire.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

absl::uint128 number_of(Key key) { return absl::MakeUint128(key.high, key.low); }
Key key_of(absl::uint128 it) { return {absl::Uint128High64(it), absl::Uint128Low64(it)}; }

// The longest step from key to key that stays within a range.
absl::uint128 longest_step(std::span<const Key> keys) {
  std::vector<absl::uint128> steps;
  for (size_t i = 1; i < keys.size(); ++i) {
    const absl::uint128 step = number_of(keys[i]) - number_of(keys[i - 1]);
    if (step > 1) steps.push_back(step);
  }
  if (steps.size() < kPolicy.most_ranges) return 1;
  const auto last_filled = steps.end() - static_cast<ptrdiff_t>(kPolicy.most_ranges);
  std::nth_element(steps.begin(), last_filled, steps.end());
  return *last_filled;
}

}  // namespace

// Each end of a range is written as its distance from the end before.
KeySet KeySet::of(std::span<const Key> keys) {
  const absl::uint128 step = longest_step(keys);
  wire::Writer writer;
  absl::uint128 at = 0;
  const auto put = [&](Key end) {
    writer.put(key_of(number_of(end) - at));
    at = number_of(end);
  };
  for (size_t i = 0; i < keys.size(); ++i) {
    put(keys[i]);
    while (i + 1 < keys.size() && number_of(keys[i + 1]) - number_of(keys[i]) <= step) ++i;
    put(keys[i]);
  }
  return {writer.take(), step == 1};
}

std::vector<KeyRange> KeySet::ranges() const {
  std::vector<KeyRange> ranges;
  wire::Reader reader(packed);
  absl::uint128 at = 0;
  const auto next = [&] { return key_of(at += number_of(reader.get<Key>())); };
  while (!reader.rest().empty()) ranges.push_back({next(), next()});
  return ranges;
}

bool KeySet::contains(Key key) const {
  return std::ranges::any_of(ranges(),
                             [&](KeyRange it) { return it.first <= key && key <= it.last; });
}

void make_distinct(std::vector<Key>& keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
}

}  // namespace tidecp::findings

#include "tensor/entries/key_column.h"

#include <algorithm>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"

namespace tidecp::tensor {

Key usual_prefix(std::span<const Key> keys) {
  constexpr size_t kSample = 31;
  Key prefix;
  for (size_t i = 0, lead = 0; i < keys.size(); i += keys.size() / kSample + 1) {
    if (lead == 0) prefix = prefix_of(keys[i]);
    lead += prefix_of(keys[i]) == prefix ? 1 : -1;
  }
  return prefix;
}

KeySpan KeySpan::slice(size_t start, size_t most) const {
  const std::span some = tensor::slice(lows, start, most);
  const auto from = std::ranges::lower_bound(places, first + start);
  const auto end = std::lower_bound(from, places.end(), first + start + some.size());
  return {prefix, some, std::span(from, end), others.subspan(from - places.begin(), end - from),
          static_cast<uint32_t>(first + start)};
}

Key KeySpan::operator[](size_t i) const {
  const size_t other =
      first_failing(0, places.size(), [&](size_t k) { return places[k] < first + i; });
  return other < places.size() && places[other] == first + i ? others[other] : usual_key(i);
}

void KeySpan::copy_to(Key* keys) const {
  const auto [high, low] = prefix;
  for (size_t i = 0; i < size(); ++i) keys[i] = {high, low | lows[i]};
  for (size_t k = 0; k < places.size(); ++k) keys[places[k] - first] = others[k];
}

void KeySpan::hash(uint64_t seed, uint64_t* hashes) const {
  hash_lows(prefix, lows, seed, hashes);
  for (size_t k = 0; k < places.size(); ++k)
    hashes[places[k] - first] = tidecp::hash(others[k], seed);
}

void KeySpan::chain(uint64_t* hashes) const {
  Buffer<uint64_t> of_others(places.size());
  for (size_t k = 0; k < places.size(); ++k) of_others[k] = hashes[places[k] - first];
  chain_hashes(others, of_others.data());
  chain_lows(prefix, lows, hashes);
  for (size_t k = 0; k < places.size(); ++k) hashes[places[k] - first] = of_others[k];
}

std::pair<Key, Key> KeySpan::bounds() const {
  if (places.empty()) {
    uint32_t least = UINT32_MAX;
    uint32_t most = 0;
    for (const uint32_t low : lows) {
      least = std::min(least, low);
      most = std::max(most, low);
    }
    return {{prefix.high, prefix.low | least}, {prefix.high, prefix.low | most}};
  }
  std::pair ends{others[0], others[0]};
  for_each_streak([&](Key key, size_t /*first*/, size_t /*end*/) {
    ends = {std::min(ends.first, key), std::max(ends.second, key)};
  });
  return ends;
}

std::vector<Key> KeyColumn::to_vector() const {
  std::vector<Key> keys(size());
  all().copy_to(keys.data());
  return keys;
}

void KeyColumn::append(std::span<const Key> keys) {
  constexpr size_t kAtOnce = 1024;
  const size_t held = size();
  lows.resize(held + keys.size());
  std::array<uint32_t, kAtOnce + 16> listed;
  for (size_t first = 0; first < keys.size(); first += kAtOnce) {
    const std::span some = slice(keys, first, kAtOnce);
    const size_t count = list_unlike(some, prefix, 32, &lows[held + first], listed.data());
    const size_t known = places.size();
    places.resize(known + count);
    others.resize(known + count);
    for (size_t k = 0; k < count; ++k) {
      places[known + k] = held + first + listed[k];
      others[known + k] = some[listed[k]];
    }
  }
}

void KeyColumn::append(const KeyColumn& more) {
  if (more.prefix != prefix) return append(more.to_vector());
  for (const uint32_t place : more.places) places.push_back(size() + place);
  others.insert(others.end(), more.others.begin(), more.others.end());
  lows.insert(lows.end(), more.lows.begin(), more.lows.end());
}

}  // namespace tidecp::tensor

#include "tensor/labels/dictionary.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

namespace tidecp::tensor {
namespace {

// Keys on both sides of each bound between short and long ones.
std::vector<Key> varied_keys(uint32_t each) {
  std::vector<Key> keys;
  for (uint64_t low = 0; low < each; ++low) {
    for (const uint64_t upper : {0U, 0xfffdU, 0xfffeU, 0xffffU, 0x10000U, 0x1fffeU, ~0U}) {
      keys.push_back({0, upper << 32 | low});
      keys.push_back({1, upper << 32 | (~0U - low)});
    }
  }
  return keys;
}

TEST(Dictionary, NumbersKeysOfAnyLengthInOrderWhileItGrows) {
  const std::vector<Key> keys = varied_keys(20'000);
  std::vector<Index> in_order(keys.size());
  std::iota(in_order.begin(), in_order.end(), 0);
  Dictionary dictionary;
  std::vector<Labels> snapshots;
  for (size_t size = 1; size < keys.size(); size += 1 + size / 3) {
    ASSERT_TRUE(std::ranges::equal(dictionary.add(std::span(keys).first(size)),
                                   std::span(in_order).first(size)));
    snapshots.push_back(dictionary.labels());
  }
  std::vector<Index> found(keys.size());
  dictionary.find(keys, found);
  EXPECT_EQ(std::ranges::count(found, Dictionary::kAbsent), keys.size() - snapshots.back().size());
  EXPECT_EQ(dictionary.add(keys), in_order);

  for (const Labels& labels : snapshots) {
    EXPECT_TRUE(labels.agrees_with(dictionary.labels()));
    EXPECT_TRUE(std::ranges::equal(labels.to_vector(), std::span(keys).first(labels.size())));
  }
  EXPECT_EQ(Labels(keys).to_vector(), keys);
}

TEST(Dictionary, FindsSmallKeysAndRepeatedOnesAmongOthers) {
  Dictionary dictionary;
  std::map<Key, Index> expected;
  for (uint64_t round = 0; round < 60; ++round) {
    std::vector<Key> keys(2000, Key{0, round});
    for (uint64_t i = 1; i < keys.size(); i += round % 2 == 0 ? 1 : 9) {
      const uint64_t random = mix(round << 32 | i);
      keys[i] = {i % 50 == 1, random % 70'000};
    }
    const std::vector<Index> found = dictionary.add(keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      ASSERT_EQ(found[i], expected.try_emplace(keys[i], expected.size()).first->second);
    }
  }
}

// A slot is trusted without a look at its label, so no other key may pass for its own.
TEST(Dictionary, NoKeyPassesForAnotherAtAnySize) {
  const auto host = [](uint64_t i) { return Key{i % 16 == 5, uint64_t{0xffff} << 32 | i}; };
  std::vector<Key> strangers(2'000'000);
  for (size_t i = 0; i < strangers.size(); ++i) strangers[i] = host(mix(i + 1) >> 33 | 1U << 31);
  const KeyColumn column(strangers);
  std::vector<Index> found(strangers.size());
  Dictionary dictionary;
  for (std::vector<Key> keys; keys.size() < 1'000'000;) {
    for (size_t size = 3 * keys.size() + 5; keys.size() < size;) keys.push_back(host(keys.size()));
    dictionary.add(keys);
    dictionary.find(column.all(), found);
    ASSERT_EQ(std::ranges::count(found, Dictionary::kAbsent), found.size());
    std::vector<Index> own(keys.size());
    dictionary.find(KeyColumn(keys).all(), own);
    ASSERT_TRUE(std::ranges::equal(own, std::views::iota(size_t{0}, keys.size())));
  }
}

TEST(Dictionary, ManyShortKeysTakeUnderSixteenBytesEach) {
  Dictionary dictionary;
  std::vector<Key> keys(100'000);
  for (uint64_t next = 0; next < 8'000'000;) {
    for (Key& key : keys) key.low = uint64_t{0xffff} << 32 | next++;
    dictionary.add(keys);
  }
  EXPECT_LT(dictionary.bytes(), 16 * dictionary.labels().size());
}

}  // namespace
}  // namespace tidecp::tensor

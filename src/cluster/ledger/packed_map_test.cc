#include "cluster/ledger/packed_map.h"

#include <gtest/gtest.h>

#include <random>

namespace tidecp::ledger {
namespace {

std::map<std::string, Bytes> items_from(const PackedMap& map, std::string_view least) {
  std::map<std::string, Bytes> items;
  map.scan(least, [&](std::string_view key, BytesView value) {
    EXPECT_TRUE(items.empty() || items.rbegin()->first < key);
    return items.emplace(key, value).second;
  });
  return items;
}

TEST(PackedMap, ActsAsAMapWhileItGrowsAndShrinks) {
  std::mt19937_64 random(1);
  PackedMap packed;
  std::map<std::string, Bytes> truth;
  for (int step = 0; step < 40'000; ++step) {
    const std::string key = static_cast<char>(random() % 3 * 100) + std::to_string(random() % 1000);
    ASSERT_EQ(packed.find(key), truth.contains(key) ? std::optional(truth[key]) : std::nullopt);
    if (random() % 10 < (step / 10'000 % 2 == 0 ? 8 : 1)) {
      packed.put(key, truth[key] = Bytes(random() % 100 == 0 ? 5000 : random() % 60, 'v'));
    } else {
      packed.erase(key);
      truth.erase(key);
    }
    ASSERT_EQ(packed.size(), truth.size());
    if (step % 1000 != 0) continue;
    const size_t bytes = packed.bytes();
    packed = wire::decode<PackedMap>(wire::encode(packed));
    ASSERT_EQ(packed.bytes(), bytes);
    ASSERT_EQ(items_from(packed, key), decltype(truth)(truth.lower_bound(key), truth.end()));
  }
  for (const auto& [key, value] : truth) packed.erase(key);
  EXPECT_EQ(wire::encode(packed), wire::encode(PackedMap()));
}

TEST(PackedMap, APageThatHasRottedIsNeitherReadNorSaved) {
  PackedMap packed;
  packed.put("key", "value");
  const_cast<char*>(packed.find("key")->data())[0] ^= 1;
  EXPECT_DEATH(packed.find("key"), "");
  EXPECT_DEATH(wire::encode(packed), "");
}

TEST(PackedMap, ACopyKeepsItsItemsWhilePagesMoveBetweenSlabs) {
  std::mt19937_64 random(1);
  PackedMap packed;
  std::map<std::string, Bytes> truth;
  for (const uint64_t puts_in_ten : {10, 5, 0, 0, 9}) {
    const PackedMap copy = packed;
    const auto copied = truth;
    for (int step = 0; step < 20'000; ++step) {
      const std::string key = std::to_string(random() % 20'000);
      if (random() % 10 < puts_in_ten) {
        packed.put(key, truth[key] = Bytes(random() % 1000, static_cast<char>(step)));
      } else {
        packed.erase(key);
        truth.erase(key);
      }
    }
    ASSERT_EQ(items_from(copy, ""), copied);
    ASSERT_EQ(items_from(packed, ""), truth);
    const size_t bytes = packed.bytes();
    packed = wire::decode<PackedMap>(wire::encode(packed));
    ASSERT_EQ(packed.bytes(), bytes);
  }
  EXPECT_LT(packed.warm_bytes(), packed.bytes() / 3);
}

}  // namespace
}  // namespace tidecp::ledger

#include "tensor/entries/entries.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "tensor/entries/packed_entries.h"
#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

Entries round_trip(const Entries& entries) { return wire::decode<Entries>(wire::encode(entries)); }

// Random hosts and ports in two hours. One host in `ipv6_one_in` has a random IPv6 address.
double bytes_per_flow(uint64_t ipv6_one_in) {
  std::mt19937_64 random(1);
  const auto host = [&] {
    return random() % ipv6_one_in == 0 ? Key{random(), random()}
                                       : Key{0, 0xffff00000000 | random() >> 32};
  };
  Entries entries;
  for (int i = 0; i < 10'000; ++i) {
    entries.append(
        {host(), host(), {0, random() % 65536}, {0, 1'767'225'600 + random() % 2 * 3600}},
        1 + i % 16);
  }
  EXPECT_EQ(round_trip(entries), entries);
  return wire::encode(entries).size() / 10'000.0;
}

TEST(Entries, SurviveTheWire) {
  std::mt19937_64 random(1);
  EXPECT_EQ(round_trip(Entries()), Entries());
  for (int modes = kMinModes; modes <= kMaxModes; ++modes) {
    for (const size_t size : {0, 1, 127, 128, 129, 5000}) {
      for (const size_t labels : {1, 30, 1'000'000}) {
        Entries entries = random_entries(random, modes, size, labels);
        if (labels == 1) std::ranges::fill(entries.counts, 1);
        if (labels == 30 && size > 2)
          std::ranges::copy(std::array{-0.25, 1e300, 0x1p40}, entries.counts.begin());
        EXPECT_EQ(round_trip(entries), entries);
      }
    }
  }
}

TEST(Entries, AreSmallOnTheWire) {
  EXPECT_LT(bytes_per_flow(~uint64_t{0}), 11);
  EXPECT_LT(bytes_per_flow(20), 15);
}

TEST(Entries, RefuseDamagedBytes) {
  std::mt19937_64 random(1);
  const Bytes bytes = wire::encode(random_entries(random, 4, 300, 500));
  EXPECT_GT(refusals_of_damage(bytes, wire::decode<Entries>), 500);
}

TEST(Entries, DigestDependsOnlyOnTheSummedCounts) {
  std::mt19937_64 random(1);
  const Entries entries = random_entries(random, 4, 1000, 4);
  Entries summed = entries_of(counts_of(entries), 4);
  ASSERT_LT(summed.size(), entries.size());
  EXPECT_EQ(summed.digest(), entries.digest());
  summed.counts[0] += 1;
  EXPECT_NE(summed.digest(), entries.digest());
  summed.counts[0] -= 1;
  std::swap(summed.keys[0], summed.keys[1]);
  EXPECT_NE(summed.digest(), entries.digest());
}

TEST(Entries, ScatterByPosition) {
  std::mt19937_64 random(1);
  const Entries entries = random_entries(random, 4, 1000, 100);
  std::vector<Entries> expected(3, Entries(4));
  for (size_t i = 0; i < entries.size(); ++i) {
    const size_t part = entries.position(i, Atom::kFibre) % 5;
    const auto& keys = entries.keys;
    if (part < 3)
      expected[part].append({keys[0][i], keys[1][i], keys[2][i], keys[3][i]}, entries.counts[i]);
  }
  EXPECT_EQ(entries.scatter(3, Atom::kFibre, [](Position position) { return position % 5; }),
            expected);
}

// One key in `other_one_in` has a prefix of its own, and all others have that of `high`.
Entries mixed_entries(std::mt19937_64& random, size_t size, uint64_t high, uint64_t other_one_in) {
  const auto key = [&] {
    const uint64_t shift = random() % 64;
    return random() % other_one_in == 0 ? Key{random() >> shift, random()}
                                        : Key{high, random() % 500};
  };
  Entries entries(4);
  while (entries.size() < size) entries.append({key(), key(), key(), key()}, 1 + random() % 3);
  return entries;
}

TEST(PackedEntries, DoAllThatEntriesDo) {
  std::mt19937_64 random(1);
  for (const uint64_t other_one_in : {1, 2, 10, 1'000'000}) {
    Entries all(4);
    std::vector<PackedEntries> parts;
    for (const size_t size : {1, 0, 3000, 7, 700}) {
      const Entries some = mixed_entries(random, size, size % 3, other_one_in);
      all.append(some);
      parts.push_back(wire::decode<PackedEntries>(wire::encode(some)));
    }
    PackedEntries packed = PackedEntries::join(parts);
    EXPECT_EQ(wire::decode<Entries>(wire::encode(packed)), all);
    const auto [least, greatest] = std::ranges::minmax(all.keys.back());
    EXPECT_EQ(packed.times().bounds(), std::pair(least, greatest));
    for (const Atom atom : {Atom::kFibre, Atom::kSegment}) {
      const auto part_of = [](Position at) { return (at >> 32 ^ at) % 4; };
      std::vector<Entries> expected(4, Entries(4));
      for (size_t i = 0; i < all.size(); ++i) {
        expected[part_of(all.position(i, atom))].append(
            {all.keys[0][i], all.keys[1][i], all.keys[2][i], all.keys[3][i]}, all.counts[i]);
      }
      const std::vector<PackedEntries> dealt = packed.scatter(3, atom, part_of);
      for (size_t part = 0; part < 3; ++part) EXPECT_EQ(dealt[part].unpacked(), expected[part]);
    }
    all.keep_times({0, 100});
    packed.keep_times({0, 100});
    EXPECT_EQ(packed.unpacked(), all);
  }
}

TEST(PackedEntries, SurviveCompression) {
  std::mt19937_64 random(1);
  for (const uint64_t other_one_in : {1, 2, 10, 5000, 1'000'000}) {
    for (const size_t size : {0, 100, 8192, 20'001}) {
      Entries entries = mixed_entries(random, size, random() % 3, other_one_in);
      for (size_t i = 1; i < size; i += 1 + random() % 4)
        entries.keys[1][i] = entries.keys[1][random() % i];
      if (size > 0 && random() % 2 == 0) entries.counts[random() % size] = -0.25;
      const Bytes bytes = PackedEntries(entries).compressed();
      EXPECT_EQ(wire::decode<Entries>(bytes), entries);
      EXPECT_EQ(read_sources(bytes), entries.keys[0]);
    }
  }
  Entries same(3);
  while (same.size() < 100'000) same.append({{1, 2}, {3, 4}, {5, 6}}, 7);
  EXPECT_EQ(wire::decode<Entries>(PackedEntries(same).compressed()), same);
}

// Each host has 24 bits, and one in eight 64. A port has three bits, and a count two.
TEST(PackedEntries, AreCompressedToLittleMoreThanTheirEntropy) {
  std::mt19937_64 random(1);
  const auto host = [&] {
    return random() % 8 == 0 ? Key{0x20010db8ULL << 32, random()}
                             : Key{0, 0xffff0a000000 | random() >> 40};
  };
  Entries entries(4);
  while (entries.size() < 50'000) {
    const uint64_t port = random() % 100 == 0 ? random() % 65536 : 80 << random() % 8;
    entries.append({host(), host(), {0, port}, {0, 3600}}, 1 << 4 * (random() % 4));
  }
  const double entropy_bits = 2 * (24 + 40.0 / 8 + 0.55) + 3 + 2;
  EXPECT_LT(PackedEntries(entries).compressed().size(), 1.15 * entries.size() * entropy_bits / 8);
}

TEST(PackedEntries, RefuseDamageWhenCompressed) {
  std::mt19937_64 random(1);
  const Bytes bytes = PackedEntries(mixed_entries(random, 8192, 0, 100)).compressed();
  EXPECT_GT(refusals_of_damage(bytes, wire::decode<Entries>), 500);
}

// Other releases read and write these with the code that all messages use.
TEST(PackedEntries, ListTheirKeysAsAnyListOfKeysIsEncoded) {
  for (int bits = 0; bits < 64; ++bits) {
    const Key key{uint64_t{1} << bits, ~uint64_t{0} >> bits};
    const KeyColumn column(std::vector(20, key));
    wire::Writer writer;
    column.write_keys(writer);
    const Bytes bytes = writer.take() + Bytes(16, '\xff');
    EXPECT_TRUE(bytes.substr(1).starts_with(wire::encode(std::vector{key})));
    wire::Reader reader(bytes);
    EXPECT_EQ(KeyColumn::read_keys(reader, 20).to_vector(), column.to_vector());
  }
}

}  // namespace
}  // namespace tidecp::tensor

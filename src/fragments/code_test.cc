#include "fragments/code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "base/error.h"

namespace tidecp::fragments {
namespace {

Bytes random_bytes(size_t size, std::mt19937_64& random) {
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::vector<Fragment> encode_all(Shape shape, BytesView segment) {
  std::vector<uint32_t> indices(shape.width);
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<Fragment> fragments;
  for (Bytes& bytes : encode(shape, segment, indices)) {
    fragments.push_back({static_cast<uint32_t>(fragments.size()), std::move(bytes)});
  }
  return fragments;
}

// A flip in the unused bits of a varint is harmless.
bool fails_or_gives(const Bytes& segment, Shape shape, std::span<const Fragment> fragments) {
  try {
    return decode(shape, fragments) == segment;
  } catch (const Error& error) {
    return error.code() == Code::kCorrupt;
  }
}

TEST(Code, EveryChoiceOfKFragmentsRebuildsASmallCode) {
  std::mt19937_64 random(1);
  const Bytes segment = random_bytes(1001, random);
  for (uint32_t chosen = 1; chosen < 1U << 9; ++chosen) {
    const Shape shape{static_cast<uint32_t>(std::popcount(chosen)), 9};
    std::vector<Fragment> fragments = encode_all(shape, segment);
    std::erase_if(fragments, [&](const Fragment& each) { return (chosen >> each.index & 1) == 0; });
    ASSERT_EQ(decode(shape, fragments), segment) << chosen;
  }
}

TEST(Code, RandomChoicesRebuildEveryShapeAndSize) {
  std::mt19937_64 random(2);
  for (const Shape shape : {Shape{1, 1}, Shape{29, 64}, Shape{110, 255}, Shape{255, 255},
                            Shape{2, 256}, Shape{115, 257}, Shape{450, 1000}, Shape{900, 2048}}) {
    for (const size_t size : {size_t{0}, size_t{1}, size_t{777}, size_t{shape.k} * 4999}) {
      const Bytes segment = random_bytes(size, random);
      std::vector<Fragment> fragments = encode_all(shape, segment);
      // One missing fragment takes the direct sum, and many take the transform.
      std::swap(fragments.front(), fragments.back());
      ASSERT_TRUE(decode(shape, std::span(fragments).first(shape.k)) == segment);
      ASSERT_TRUE(decode(shape, std::span(fragments).last(shape.k)) == segment);
      std::ranges::shuffle(fragments, random);
      ASSERT_TRUE(decode(shape, std::span(fragments).first(shape.k)) == segment);
    }
  }
}

TEST(Code, DamageIsAnErrorAndNeverOtherBytes) {
  std::mt19937_64 random(3);
  const Bytes segment = random_bytes(400, random);
  for (const Shape shape : {Shape{4, 9}, Shape{4, 300}}) {
    const std::vector<Fragment> all = encode_all(shape, segment);
    const std::vector<Fragment> last(all.end() - shape.k, all.end());
    for (size_t at = 0; at < last[0].bytes.size(); ++at) {
      std::vector<Fragment> fragments = last;
      fragments[0].bytes[at] ^= 1 << (random() % 8);
      EXPECT_TRUE(fails_or_gives(segment, shape, fragments));
      fragments[0].bytes.resize(at);
      EXPECT_THROW(decode(shape, fragments), Error);
    }
  }
}

// Fragments are stored, so a change to these figures needs a new format version.
TEST(Code, FragmentsAreStable) {
  std::mt19937_64 random(4);
  const Bytes segment = random_bytes(10000, random);
  EXPECT_EQ(checksum(encode_all({4, 9}, segment).back().bytes), 8066289037437255984U);
  EXPECT_EQ(checksum(encode_all({450, 1000}, segment).back().bytes), 13213985377332364554U);
}

}  // namespace
}  // namespace tidecp::fragments

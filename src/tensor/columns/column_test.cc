#include "tensor/columns/column.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <algorithm>
#include <random>

namespace tidecp::tensor {
namespace {

// Mostly short numbers with some long ones, which are sometimes summed, so that they ascend.
std::vector<uint32_t> random_numbers(std::mt19937_64& random) {
  std::vector<uint32_t> numbers(random() % 2 == 0 ? kBlockCells : 1 + random() % kBlockCells);
  const std::array widths{random() % 33, random() % 33};
  const bool ascend = random() % 2 == 0;
  const uint32_t base = random() >> (32 + random() % 32);
  uint32_t last = base;
  for (uint32_t& number : numbers) {
    const uint64_t step = random() & ((uint64_t{1} << widths[random() % 5 == 0]) - 1);
    number = last = (ascend ? last : base) + step;
  }
  return numbers;
}

void expect_holds(const Column& column, const std::vector<uint32_t>& numbers) {
  std::array<uint32_t, kBlockCells> decoded;
  std::array<double, kBlockCells> counts;
  column.numbers(decoded.data());
  column.counts(counts.data());
  ASSERT_TRUE(std::equal(numbers.begin(), numbers.end(), decoded.begin()));
  ASSERT_TRUE(std::equal(numbers.begin(), numbers.end(), counts.begin()));
  for (size_t i = 0; i < numbers.size(); ++i) ASSERT_EQ(column.number(i), numbers[i]);
  ASSERT_GE(column.coding.most(), std::ranges::max(numbers));
  const Marks equal = column.equal_to(numbers.back());
  ASSERT_EQ(equal.count(), std::ranges::count(numbers, numbers.back()));
  equal.for_each([&](size_t i) { EXPECT_EQ(numbers.at(i), numbers.back()); });
}

TEST(Column, KeepsItsNumbersInEveryStyleAndInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::mt19937_64 random(1);
    for (int trial = 0; trial < 3000; ++trial) {
      const std::vector<uint32_t> numbers = random_numbers(random);
      std::array<uint8_t, kMostColumnBytes> packed{};
      const Coding coding = encode_numbers(numbers, static_cast<Style>(trial % 3), packed.data());
      ASSERT_LE(coding.bytes(numbers.size()), packed_bytes(numbers.size(), coding.width) + 1);
      std::fill(packed.begin() + coding.bytes(numbers.size()), packed.end(), 0xff);
      const Column column{coding, packed.data(), numbers.size()};
      ASSERT_NO_FATAL_FAILURE(expect_holds(column, numbers)) << hwy::TargetName(target);

      wire::Writer writer;
      write_column(writer, column);
      const Bytes bytes = writer.take();
      wire::Reader reader(bytes);
      std::array<uint8_t, kMostColumnBytes> room{};
      ASSERT_NO_FATAL_FAILURE(
          expect_holds(read_column(reader, numbers.size(), room.data()), numbers));
      EXPECT_TRUE(reader.rest().empty());
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Column, AFewLongNumbersDoNotWidenTheRest) {
  std::vector<uint32_t> numbers(kBlockCells);
  for (size_t i = 0; i < numbers.size(); ++i) numbers[i] = 1'000'000 * (i / 64) + 3 * i;
  std::array<uint8_t, kMostColumnBytes> packed;
  EXPECT_EQ(encode_numbers(numbers, Style::kPlain, packed.data()).bytes(kBlockCells), 320);
  EXPECT_EQ(encode_numbers(numbers, Style::kSteps, packed.data()).bytes(kBlockCells), 32 + 16 + 3);
}

}  // namespace
}  // namespace tidecp::tensor

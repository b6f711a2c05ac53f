#include "factors/rows.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/parallel.h"

namespace tidecp::factors {
namespace {

constexpr int kModes = 3;

using Row = std::vector<float>;
using Naive = std::array<std::map<Key, Row>, kModes>;

Row row_of(const tensor::Matrix& matrix, size_t i) {
  return {matrix.row(i).data(), matrix.row(i).data() + matrix.cols()};
}

// Random changes, applied to Rows and to plain maps.
class RowsTest : public testing::TestWithParam<size_t> {
 protected:
  static void SetUpTestSuite() { set_thread_count(3); }

  Key any_key() { return {random_() % 2, random_() % 30000}; }

  void change(int mode, size_t count) {
    std::vector<Key> keys(count);
    tensor::Matrix values(count, width_);
    for (size_t i = 0; i < count; ++i) {
      keys[i] = any_key();
      const uint64_t percent = std::array{0, 10, 10, 100}[random_() % 4];
      for (size_t c = 0; c < width_; ++c) {
        if (random_() % 100 < percent)
          values.row(i)[c] = static_cast<float>(random_() % 999) - 499.5F;
      }
      naive_[mode][keys[i]] = row_of(values, i);
    }
    rows_ = rows_.with(mode, keys, values);
  }

  void grow() {
    for (const size_t count : {30000, 2500, 300, 20, 1}) change(0, count);
    for (const size_t count : {500, 3}) change(1, count);
  }

  static Naive contents(const Rows& rows) {
    Naive naive;
    for (int mode = 0; mode < kModes; ++mode) {
      const Table table = rows.all(mode);
      for (size_t i = 0; i < table.keys.size(); ++i) {
        EXPECT_TRUE(naive[mode].emplace(table.keys[i], row_of(table.values, i)).second);
      }
      EXPECT_EQ(rows.count(mode), table.keys.size());
    }
    return naive;
  }

  const size_t width_ = GetParam();
  std::mt19937_64 random_{width_};
  Rows rows_{kModes, width_};
  Naive naive_;
};

INSTANTIATE_TEST_SUITE_P(Widths, RowsTest, testing::Values(0, 1, 7, 32, 65));

TEST_P(RowsTest, PackingKeepsEveryBitInEveryInstructionSet) {
  constexpr Word kUntouched = 0xdeadbeef;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int trial = 0; trial < 300; ++trial) {
      std::vector<Word> expected(mask_words(width_));
      Row row(width_);
      for (size_t c = 0; c < width_; ++c) {
        if (random_() % 4 >= trial % 5) continue;
        row[c] = random_() % 9 == 0 ? -0.0F : static_cast<float>(random_() % 999) - 499.5F;
        expected[c / 32] |= 1U << c % 32;
        expected.push_back(std::bit_cast<Word>(row[c]));
      }
      std::vector<Word> packed(mask_words(width_) + width_ + 1, kUntouched);
      const size_t used = pack_row(row.data(), width_, packed.data());
      EXPECT_EQ(packed.back(), kUntouched);
      packed.resize(used);
      EXPECT_EQ(packed, expected) << hwy::TargetName(target);
      Row unpacked(width_ + 1, 7);
      unpack_row(packed.data(), width_, unpacked.data());
      row.push_back(7);
      EXPECT_EQ(unpacked, row) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Rows, ARoughCountIsExactIfSmallAndCloseIfLarge) {
  for (const uint64_t size : {1000, 300'000}) {
    Rows rows(1, 1);
    for (const auto [first, count] : {std::pair(0UL, size), {size - size / 20, size / 10}}) {
      std::vector<Key> keys(count);
      for (uint64_t i = 0; i < count; ++i) keys[i] = {0, first + i};
      rows = rows.with(0, keys, tensor::Matrix(count, 1));
    }
    ASSERT_EQ(rows.count(0), size + size / 20);
    EXPECT_NEAR(rows.rough_count(0), rows.count(0), size > 1000 ? size / 100 : 0);
  }
}

TEST_P(RowsTest, LookupsSeeTheNewestRowAndSnapshotsDoNotMove) {
  grow();
  const Rows snapshot = rows_;
  const Naive then = naive_;
  for (int step = 0; step < 40; ++step) change(random_() % kModes, random_() % 2000);

  std::vector<Key> keys(5000);
  std::ranges::generate(keys, [this] { return any_key(); });
  tensor::Matrix out;
  rows_.gather(0, keys, out);
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto known = naive_[0].find(keys[i]);
    const auto expected = known == naive_[0].end() ? std::nullopt : std::optional(known->second);
    ASSERT_EQ(rows_.find(0, keys[i]), expected);
    ASSERT_EQ(row_of(out, i), expected.value_or(Row(width_)));
  }
  EXPECT_TRUE(contents(rows_) == naive_);
  EXPECT_TRUE(contents(snapshot) == then);
}

TEST_P(RowsTest, PagesComeInOrderOfKey) {
  grow();
  auto expected = naive_[0].begin();
  for (Table page = rows_.page(0, {}, 777); !page.keys.empty();
       page = wire::decode<Table>(wire::encode(rows_.page(0, page.keys.back(), 777)))) {
    for (size_t i = 0; i < page.keys.size(); ++i, ++expected) {
      ASSERT_EQ(page.keys[i], expected->first);
      ASSERT_EQ(row_of(page.values, i), expected->second);
    }
  }
  EXPECT_TRUE(expected == naive_[0].end());
}

TEST_P(RowsTest, TopIsExactEvenWhenTheOldLeadersAreHidden) {
  if (width_ == 0) return;
  grow();
  const size_t component = width_ - 1;
  for (const size_t k : {1, 64, 1000, 50, 40000}) {
    std::vector<Strong> expected;
    for (const auto& [key, row] : naive_[0]) {
      if (row[component] != 0) expected.push_back({key, row[component]});
    }
    std::ranges::sort(expected, stronger);
    expected.resize(std::min(k, expected.size()));
    ASSERT_EQ(rows_.top(0, component, k), expected);

    std::vector<Key> hidden;
    for (const Strong& strong : expected) {
      hidden.push_back(strong.key);
      naive_[0][strong.key] = Row(width_);
    }
    rows_ = rows_.with(0, hidden, tensor::Matrix(hidden.size(), width_));
  }
}

TEST_P(RowsTest, RangesSelectByRowPosition) {
  grow();
  const Position a = row_position(0, naive_[0].begin()->first);
  const Position b = row_position(0, naive_[0].rbegin()->first);
  const std::vector<std::vector<Range>> cases = {{},
                                                 {{}},
                                                 {{a, a}},
                                                 {{a + 1, a + 5}},
                                                 {{.first = a + 1}, {0, b - 1}},
                                                 {{0, a}, {0, b}},
                                                 {{.first = kSliceMask + 1}},
                                                 {{a / 2, a}, {b / 4, b / 3}}};
  for (const auto& ranges : cases) {
    Naive expected = naive_;
    for (int mode = 0; mode < kModes; ++mode) {
      std::erase_if(expected[mode], [&](const auto& entry) {
        const Position position = row_position(mode, entry.first);
        return std::ranges::none_of(ranges, [&](Range range) { return range.contains(position); });
      });
    }
    EXPECT_TRUE(contents(rows_.within(ranges)) == expected);
  }
}

TEST_P(RowsTest, FrontsAddUpToTheWhole) {
  grow();
  Rows joined;
  size_t pieces = 0;
  for (Range rest; pieces == 0 || rest.first != 0; ++pieces) {
    const auto [piece, last] = rows_.front(rest, 100000);
    joined = joined.with(wire::decode<Rows>(wire::encode(piece)));
    rest.first = last + 1;
  }
  EXPECT_GT(pieces, 3);
  EXPECT_TRUE(wire::encode(joined) == wire::encode(rows_));
}

TEST_P(RowsTest, PatchesFollowTheChangeAcrossMerges) {
  grow();
  Rows copy = rows_;
  for (int step = 0; step < 30; ++step) {
    const Rows base = rows_;
    change(0, 400);
    if (step % 2 == 0) change(0, 100);
    const Rows::Patch patch = rows_.patch_from(base);
    EXPECT_EQ(patch.replaced, 0);
    EXPECT_LE(patch.rows.count(0), 500);
    copy = copy.patched(wire::decode<Rows::Patch>(wire::encode(patch)));
  }
  EXPECT_TRUE(contents(copy) == naive_);

  const Rows fewer = rows_.without_before(1, {1, 0});
  std::erase_if(naive_[1], [](const auto& entry) { return entry.first.high == 0; });
  EXPECT_EQ(fewer.patch_from(rows_).replaced, 1 << 1);
  EXPECT_TRUE(contents(copy.patched(fewer.patch_from(rows_))) == naive_);
  EXPECT_TRUE(contents(Rows(kModes, 9).patched(fewer.patch_from(Rows(kModes, 9)))) == naive_);
}

TEST_P(RowsTest, DamagedBytesAreRefusedOrDecodeToRows) {
  change(0, 20);
  const Bytes good = wire::encode(rows_);
  for (size_t i = 0; i < good.size(); ++i) {
    EXPECT_THROW(wire::decode<Rows>(good.substr(0, i)), Error);
    Bytes bad = good;
    bad[i] = static_cast<char>(random_());
    try {
      EXPECT_LE(wire::decode<Rows>(bad).bytes(), 100 * good.size());
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Code::kCorrupt);
    }
  }
}

TEST(Rows, KeysWithOneHashStayApart) {
  // hash() is mix(low ^ f(high)), so `low` can cancel any `high`.
  std::vector<Key> keys;
  tensor::Matrix values(3000, 1);
  for (uint64_t high = 0; high < values.rows(); ++high) {
    keys.push_back({high, mix(high + 0x9e3779b97f4a7c15)});
    values.row(high)[0] = static_cast<float>(high);
  }
  ASSERT_EQ(hash(keys[0]), hash(keys[1]));
  const Rows rows = Rows(kModes, 1).with(0, keys, values).with(0, std::span(keys).first(9), values);
  tensor::Matrix out;
  wire::decode<Rows>(wire::encode(rows)).gather(0, keys, out);
  for (size_t i = 0; i < keys.size(); ++i) ASSERT_EQ(out.row(i)[0], i);
}

TEST(Rows, EveryBitPatternSurvives) {
  const std::vector<uint32_t> bits = {0x80000000, 0, 1, 0x7fc00001, 0xff800000};
  tensor::Matrix values(1, 256);
  std::memcpy(&values(0, 251), bits.data(), sizeof(float) * bits.size());
  const Key key{1, 2};
  const auto rows = wire::decode<Rows>(wire::encode(Rows(kModes, 256).with(2, {&key, 1}, values)));
  const Row row = *rows.find(2, key);
  for (size_t i = 0; i < bits.size(); ++i)
    EXPECT_EQ(std::bit_cast<uint32_t>(row[251 + i]), bits[i]);
}

}  // namespace
}  // namespace tidecp::factors

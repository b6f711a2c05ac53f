#include "tools/kafka/landmarks.h"

#include <gtest/gtest.h>

#include <random>

#include "tools/kafka/cursor.h"

namespace tidecp::kafka {
namespace {

using enum Landmarks::Verdict;

// Of two producers, one has its clock ahead.
Mark mark_at(int64_t offset) {
  return {offset, 1767225600000 + offset + offset % 2 * 30'000, static_cast<uint64_t>(offset)};
}

TEST(Landmarks, NeverTakeAMessageThatWasReadForNew) {
  Landmarks all;
  for (int64_t offset = 0; offset < 100'000; ++offset) all.add(mark_at(offset));
  for (const int64_t last : {0, 7, 51'234, 99'999}) {
    const Cursor cursor{.bearings = {all.up_to(mark_at(last))}};
    const Landmarks few = Cursor::decode(cursor.encode()).bearings.landmarks;
    for (int64_t offset = 0; offset < last; ++offset)
      ASSERT_LE(few.judge(mark_at(offset)), kLikelyRead) << offset;
    EXPECT_EQ(few.judge(mark_at(last)), kRead);
    EXPECT_EQ(few.judge({last, mark_at(last).time, 1}), kNew);
    EXPECT_EQ(few.judge(mark_at(last + 1)), kNew);
  }
}

TEST(Landmarks, FitTheLongestCursor) {
  std::mt19937_64 random(1);
  constexpr int64_t kFar = int64_t{1} << 50;
  Cursor cursor{.last = {kFar, kFar, UINT64_MAX}, .context = kFar, .origin = kFar};
  cursor.prelude = {UINT64_MAX, true};
  cursor.bearings.needed = kFar;
  for (int64_t offset = kFar - 100'000; offset <= kFar; ++offset) {
    cursor.bearings.landmarks.add({offset, static_cast<int64_t>(random()), random()});
  }
  EXPECT_LE(cursor.encode().size(), 1024);
  EXPECT_EQ(Cursor::decode(cursor.encode()).bearings.landmarks.last_offset(), kFar);
}

TEST(Landmarks, OfRelease060AreItsLastMessage) {
  const Cursor cursor = Cursor::decode(Cursor::decode("k1.9.-1.0.5000.77").encode());
  EXPECT_EQ(cursor.needed(), 10);
  EXPECT_TRUE(cursor.bearings.has_flows);
  EXPECT_EQ(cursor.bearings.landmarks.judge({9, 5000, 77}), kRead);
  EXPECT_EQ(cursor.bearings.landmarks.judge({3, 4000, 1}), kLikelyRead);
  EXPECT_EQ(cursor.bearings.landmarks.judge({3, 6000, 1}), kLikelyNew);
}

}  // namespace
}  // namespace tidecp::kafka

#include "base/spill.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <span>

#include "base/optional_work.h"

namespace tidecp {
namespace {

size_t resident_bytes_of_files() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages >> pages;
  return pages * getpagesize();
}

TEST(Spill, ABlockPastTheCeilingLeavesTheProcessAndKeepsItsContent) {
  constexpr size_t kWords = 4 << 20;
  constexpr size_t kBytes = kWords * sizeof(uint64_t);
  spill::start(testing::TempDir(), 1, [] { return spill::bytes() <= kBytes; });
  spill::set_ceilings({});
  EXPECT_EQ(spill::allocate(kBytes), nullptr);
  spill::set_ceilings({.arrays = 0});
  EXPECT_EQ(spill::allocate(spill::kLeastBlockBytes - 1), nullptr);

  void* const block = spill::allocate(kBytes);
  ASSERT_NE(block, nullptr);
  EXPECT_EQ(spill::allocate(kBytes), nullptr) << "the quota has no room for another";
  EXPECT_EQ(spill::bytes(), kBytes);
  const std::span words(static_cast<uint64_t*>(block), kWords);
  const size_t before = resident_bytes_of_files();
  std::iota(words.begin(), words.end(), 1);
  spill::trim();
  EXPECT_LT(resident_bytes_of_files(), before + kBytes / 2);
  EXPECT_EQ(std::reduce(words.begin(), words.end()), kWords * (kWords + 1) / 2);

  int other = 0;
  EXPECT_FALSE(spill::release(&other));
  EXPECT_TRUE(spill::release(block));
  EXPECT_EQ(spill::bytes(), 0);
}

TEST(Spill, AColdBlockTakesTheLastOfTheDiskOnlyIfMemoryIsShort) {
  spill::start(testing::TempDir(), 1, [] { return spill::bytes() <= 8 * spill::kLeastBlockBytes; });
  const spill::Scope cold(spill::Scope::kCold);
  spill::set_ceilings({.cold = 0});
  EXPECT_EQ(spill::allocate(spill::kLeastBlockBytes), nullptr);
  spill::set_ceilings({.arrays = 0, .cold = 0});
  EXPECT_TRUE(spill::release(spill::allocate(spill::kLeastBlockBytes)));
}

TEST(Spill, OnAFullDiskTheReserveGoesToNeededBlocksAndComesBack) {
  constexpr size_t kBytes = 4 * spill::kLeastBlockBytes;
  spill::start(testing::TempDir(), 1, [] { return false; });
  spill::set_reserve(3 * kBytes, kBytes + kBytes / 2);
  EXPECT_EQ(spill::bytes(), kBytes + kBytes / 2);
  SoloTeam team;
  EXPECT_FALSE(run_if_room(team, [](Team& /*team*/) { spill::allocate(kBytes); }));
  for (int round = 0; round < 2; ++round) {
    void* const block = spill::allocate(kBytes);
    ASSERT_NE(block, nullptr);
    EXPECT_EQ(spill::allocate(kBytes), nullptr);
    EXPECT_TRUE(spill::release(block));
    EXPECT_EQ(spill::bytes(), kBytes + kBytes / 2);
  }
  spill::set_reserve(0, 0);
  EXPECT_EQ(spill::bytes(), 0);
}

TEST(Spill, OnlyOptionalWorkIsGivenUpForWantOfRoom) {
  spill::start(testing::TempDir(), 1, [] { return false; });
  SoloTeam team;
  const auto work = [](Team& /*team*/) { spill::allocate(spill::kLeastBlockBytes); };
  EXPECT_FALSE(run_if_room(team, work));
  EXPECT_NO_THROW(work(team));
  spill::set_ceilings({});
  EXPECT_TRUE(run_if_room(team, work));
}

}  // namespace
}  // namespace tidecp

#include "engine/files/cached_file.h"

#include <gtest/gtest.h>

#include <random>

#include "sealed/test_files.h"

namespace tidecp::engine {
namespace {

using Layout = CachedFile::Layout;

constexpr size_t kBytes = 1005;
constexpr size_t kChunkBytes = 100;

class Cached : public testing::TestWithParam<Layout> {
 protected:
  Cached() {
    for (size_t i = 0; i < kBytes; ++i) origin_->bytes += static_cast<char>(random_());
    reopen();
  }

  void reopen() { file_.emplace(origin_, kBytes, kChunkBytes, local_, GetParam()); }

  // Reads as a sealed::Reader does, and returns how many bytes came from the origin.
  uint64_t read_checked(uint64_t offset, size_t size) {
    const Bytes truth = origin_->bytes.substr(offset, size);
    const uint64_t before = origin_->read_bytes;
    if (file_->read(offset, size) != truth) EXPECT_EQ(file_->read_again({offset, size}), truth);
    return origin_->read_bytes - before;
  }

  std::mt19937_64 random_{1};
  std::shared_ptr<sealed::MemoryFile> origin_ = std::make_shared<sealed::MemoryFile>();
  std::shared_ptr<sealed::MemoryFile> local_ = std::make_shared<sealed::MemoryFile>();
  std::optional<CachedFile> file_;
};

TEST_P(Cached, WhatWasFetchedInAnyOrderIsReadLocallyAlsoAfterARestart) {
  for (const uint32_t chunk : {10, 3, 9, 2}) ASSERT_TRUE(file_->fetch({chunk}));
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(read_checked(250, 150), 0);
    EXPECT_EQ(read_checked(900, 500), 0);
    EXPECT_EQ(read_checked(350, 100), 100);
    reopen();
  }
}

TEST_P(Cached, ReadsSomeRangesLocallyAndOthersFromTheOrigin) {
  file_->fetch({1});
  const Bytes& all = origin_->bytes;
  EXPECT_EQ(file_->read_many({{{0, 10}, {110, 20}, {190, 20}}}),
            (std::vector{all.substr(0, 10), all.substr(110, 20), all.substr(190, 20)}));
  EXPECT_EQ(file_->missed(), (CachedFile::Chunks{0, 2}));
}

TEST_P(Cached, AnyDamageIsMendedByTwoPasses) {
  for (int trial = 0; trial < 500; ++trial) {
    // A read that misses one chunk does not check the next.
    for (int pass = 0; pass < 2; ++pass) {
      for (uint64_t offset = 0; offset < kBytes; offset += 70) read_checked(offset, 70);
      file_->fetch(file_->missed());
    }
    reopen();
    ASSERT_EQ(read_checked(0, kBytes), 0) << trial;

    Bytes& bytes = local_->bytes;
    bytes[random_() % (trial % 2 == 0 ? 44 : bytes.size())] = static_cast<char>(random_() % 12);
    if (trial % 5 == 0) bytes.resize(random_() % bytes.size());
    reopen();
  }
}

TEST_P(Cached, OnlyAFileOfSlotsShrinks) {
  file_->fetch({0, 1, 2, 3, 4});
  EXPECT_FALSE(file_->is_wasteful(3));
  EXPECT_EQ(file_->is_wasteful(2), GetParam() == Layout::kSlots);
  file_->clear();
  EXPECT_TRUE(local_->bytes.empty());
  EXPECT_EQ(read_checked(0, 100), 100);
}

INSTANTIATE_TEST_SUITE_P(Layouts, Cached, testing::Values(Layout::kWhole, Layout::kSlots));

}  // namespace
}  // namespace tidecp::engine

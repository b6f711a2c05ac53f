#include "cluster/ledger/batch_book.h"

#include <gtest/gtest.h>

namespace tidecp::ledger {
namespace {

TEST(BatchBook, AdmitsAnIdOnce) {
  BatchBook book;
  EXPECT_FALSE(book.find({"a", 0}));
  EXPECT_TRUE(book.admit({{"a", 0}, 11, 5}, 3));
  EXPECT_FALSE(book.admit({{"a", 0}, 22, 6}, 4));
  EXPECT_EQ(book.count, 1);
  EXPECT_EQ(book.find({"a", 0})->version, 3);
  EXPECT_EQ(book.find({"a", 0})->digest, 11);
  EXPECT_EQ(book.accounts("a"), (std::vector<Account>{{0, 0, 5, 11}}));
  EXPECT_TRUE(book.accounts("b").empty());
}

TEST(BatchBook, ForgetsOldDigestsButNeverAnId) {
  constexpr size_t kRemember = 8;
  BatchBook book;
  for (uint64_t seq = 0; seq < 100; ++seq) {
    ASSERT_TRUE(book.admit({{"a", seq}, seq, 2}, seq + 1, kRemember));
    ASSERT_LE(book.remembered_count, kRemember + kRemember / 4);
  }
  for (uint64_t seq = 0; seq < 100; ++seq) {
    EXPECT_FALSE(book.admit({{"a", seq}, 0, 0}, 200, kRemember));
    EXPECT_GE(book.find({"a", seq})->version, seq + 1);
  }
  EXPECT_FALSE(book.find({"a", 0})->digest);
  EXPECT_EQ(book.find({"a", 100 - kRemember})->digest, 100 - kRemember);
}

TEST(BatchBook, SumsEachStretchOfForgottenBatches) {
  BatchBook book;
  Version version = 0;
  for (const uint64_t seq : {1, 0, 2, 5, 6}) book.admit({{"a", seq}, 10 + seq, 1}, ++version, 1);
  EXPECT_EQ(book.accounts("a"),
            (std::vector<Account>{{0, 2, 3, 33}, {5, 5, 1, 15}, {6, 6, 1, 16}}));
}

}  // namespace
}  // namespace tidecp::ledger

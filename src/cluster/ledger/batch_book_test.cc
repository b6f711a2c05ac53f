#include "cluster/ledger/batch_book.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

constexpr Policy kSmall{.newest_batches = 400,
                        .older_batches = 100,
                        .most_ranges = 8,
                        .most_ranges_of_producer = 5,
                        .assured_ranges_of_producer = 2};

// Each batch gets a version of its own, and no older version is kept.
bool admit(BatchBook& book, const BatchId& id, const Policy& policy = kSmall) {
  return book.admit({id, 10 + id.seq, 1}, book.count + 1, book.count, policy);
}

TEST(BatchBook, AdmitsAnIdOnce) {
  BatchBook book;
  EXPECT_FALSE(book.find({"a", 0}));
  EXPECT_TRUE(book.admit({{"a", 0}, 11, 5, {2, 7}}, 3, 0));
  EXPECT_FALSE(book.admit({{"a", 0}, 22, 6}, 4, 0));
  EXPECT_EQ(book.count, 1);
  EXPECT_EQ(book.find({"a", 0}), (Admission{0, 3, 11, 5, {2, 7}}));
  EXPECT_EQ(book.accounts("a"), (std::vector<Account>{{0, 0, 5, 11}}));
  EXPECT_TRUE(book.accounts("b").empty());
}

TEST(BatchBook, ForgetsOldDigestsButNeverAnId) {
  BatchBook book;
  for (uint64_t seq = 0; seq < 5000; ++seq) {
    ASSERT_TRUE(admit(book, {"a", seq}));
    ASSERT_LE(book.accounts("a").size(), 1 + 400 + 100 + 100);
    ASSERT_TRUE(book.find({"a", seq - std::min<uint64_t>(seq, 499)}));
  }
  for (uint64_t seq = 0; seq < 5000; ++seq) EXPECT_FALSE(admit(book, {"a", seq}));
  EXPECT_FALSE(book.find({"a", 0}));
  EXPECT_EQ(book.find({"a", 4500})->digest, 4510);
}

TEST(BatchBook, ABusyProducerLeavesAQuietOneItsLastBatches) {
  BatchBook book;
  for (uint64_t seq = 0; seq < 80; ++seq) admit(book, {"quiet", seq});
  for (uint64_t seq = 0; seq < 50'000; ++seq) admit(book, {"busy", seq});
  EXPECT_FALSE(book.find({"quiet", 29}));
  EXPECT_EQ(book.find({"quiet", 30}), (Admission{30, 31, 40, 1}));
}

TEST(BatchBook, SumsEachStretchOfForgottenBatches) {
  BatchBook book;
  for (const uint64_t seq : {1, 0, 2, 5, 6, 7, 8, 9}) {
    admit(book, {"a", seq}, {.newest_batches = 4, .older_batches = 0});
  }
  const std::vector<Account> accounts = book.accounts("a");
  ASSERT_EQ(accounts.size(), 6);
  EXPECT_EQ(accounts[0], (Account{0, 2, 3, 33}));
  EXPECT_EQ(accounts[1], (Account{5, 5, 1, 15}));
}

// Enough batches that digests are forgotten, and that the oldest senders are too.
TEST(BatchBook, GivesTheCoverageOfEveryKeptVersion) {
  constexpr Version kOldest = 20;
  std::mt19937_64 random(1);
  State state;
  BatchBook& book = state.batches;
  std::vector<Coverage> truth(1);
  for (Version version = 1; version <= 200; ++version) {
    for (int i = 0; i < 300; ++i) {
      const std::string producer = std::to_string(random() % version);
      const uint64_t seq = producer == "0" ? version * 300 + i : random() % (8 * version);
      book.admit({{producer, seq}}, version, std::min(version - 1, kOldest), kSmall);
    }
    truth.push_back(book.admitted);
  }
  ASSERT_GT(book.senders.complete_after, kOldest);
  for (Version version = kOldest; version < truth.size(); version += 9) {
    ASSERT_EQ(whole_coverage(state, version), truth[version]);
    std::optional<Coverage> updated = Producers(state).changes(version - 2, version);
    ASSERT_EQ(updated.has_value(), version - 2 >= book.senders.complete_after);
    if (!updated) continue;
    updated->insert(truth[version - 2].begin(), truth[version - 2].end());
    ASSERT_EQ(updated, truth[version]);
  }
}

TEST(BatchBook, ObjectsOnlyToIdsThatAddARangePastALimit) {
  BatchBook book;
  const auto takes = [&](const BatchId& id) { return book.objection(id, kSmall).empty(); };
  for (const uint64_t seq : {10, 20, 30, 40, 50}) admit(book, {"clock", seq});
  EXPECT_FALSE(takes({"clock", 60}));
  EXPECT_TRUE(takes({"clock", 51}) && takes({"clock", 19}) && takes({"new", 0}));

  for (const BatchId& id : {BatchId{"a", 0}, {"b", 0}, {"b", 2}}) admit(book, id);
  EXPECT_FALSE(takes({"new", 0}) || takes({"b", 4}));
  EXPECT_TRUE(takes({"a", 2}) && takes({"b", 3}));
  admit(book, {"b", 1});
  EXPECT_TRUE(takes({"new", 0}));
}

}  // namespace
}  // namespace tidecp::ledger

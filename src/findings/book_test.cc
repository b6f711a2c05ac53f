#include "findings/book.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/policy.h"
#include "flows/address.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::Pair;

Finding scan(uint32_t source, uint64_t ports, uint64_t hour = 0) {
  return {.score = ports / 1e4F,
          .src = {flows::ipv4(source)},
          .dst = {Key()},
          .port = {Key()},
          .hours = {{0, hour}},
          .first_seen = {0, hour},
          .sources = 1,
          .destinations = 1,
          .ports = ports};
}

// The id and the ports of each.
std::vector<std::pair<uint64_t, uint64_t>> listed(const Book& book, Version version) {
  std::vector<std::pair<uint64_t, uint64_t>> list;
  for (const Book::Revision& it : book.revisions) {
    if (it.is_in(version)) list.emplace_back(it.finding->id, it.finding->ports);
  }
  return list;
}

void survey(Book& book, std::vector<Finding> found, Version from,
            std::vector<Version> readable = {}) {
  book.apply(book.compare(std::move(found), {}), from, readable);
  book = wire::decode<Book>(wire::encode(book));
}

TEST(Book, KeepsIdsAndWhatEachReadableVersionListed) {
  Book book;
  survey(book, {scan(1, 100), scan(2, 200)}, 5);
  survey(book, {scan(1, 300), scan(3, 50)}, 9, {4, 7});
  EXPECT_THAT(listed(book, 4), ElementsAre());
  EXPECT_THAT(listed(book, 7), ElementsAre(Pair(1, 200), Pair(2, 100)));
  EXPECT_THAT(listed(book, 9), ElementsAre(Pair(2, 300), Pair(3, 50)));
  ASSERT_EQ(book.history().size(), 3);
  EXPECT_EQ(book.history()[0]->until, 9);
  EXPECT_EQ(book.history()[1]->finding->born, 5);
}

TEST(Book, GivesANewIdOnlyToNewActivity) {
  Book book;
  survey(book, {scan(1, 100, 5), scan(2, 200, 5)}, 1);
  survey(book, {}, 2);
  survey(book, {scan(1, 100, 5), scan(2, 200, 90)}, 3);
  EXPECT_THAT(listed(book, 3), ElementsAre(Pair(3, 200), Pair(2, 100)));
}

TEST(Book, EndsAFindingWhoseSourceIsNextFoundInLaterBinsOnly) {
  Book book;
  survey(book, {scan(1, 100, 5)}, 1);
  survey(book, {scan(1, 200, 90)}, 2);
  EXPECT_THAT(listed(book, 2), ElementsAre(Pair(2, 200)));
  EXPECT_EQ(book.history().at(0)->until, 2);
}

TEST(Book, TakesActivityAWholeWindowLaterForNewBeforeTheOldHasExpired) {
  Book book;
  survey(book, {scan(1, 100, 5), scan(2, 200, 5)}, 1);
  std::vector both{scan(1, 100, 5), scan(2, 200, 5)};
  both[0].hours.push_back({0, 14});  // After eight silent bins.
  both[1].hours.push_back({0, 13});
  book.apply(book.compare(both, {.retained_seconds = 8}), 2, {});
  EXPECT_THAT(listed(book, 2), ElementsAre(Pair(1, 200), Pair(3, 100)));
  book.apply(book.compare({scan(1, 50, 14)}, {.retained_seconds = 8}), 3, {});
  EXPECT_THAT(listed(book, 3), ElementsAre(Pair(3, 50)));
  EXPECT_EQ(book.history().back()->finding->first_seen.low, 14);
}

TEST(Book, KeepsTheIdOfUnbrokenActivityInAWindowOfOneBin) {
  Book book;
  survey(book, {scan(1, 100, 5)}, 1);
  Finding both = scan(1, 100, 5);
  both.hours.push_back({0, 6});
  book.apply(book.compare({both}, {.retained_seconds = 1}), 2, {});
  EXPECT_THAT(listed(book, 2), ElementsAre(Pair(1, 100)));
}

TEST(Book, LetsAQuickSurveyChangeOnlyTheSourcesThatItCounted) {
  Book book;
  survey(book, {scan(1, 100), scan(2, 200), scan(3, 300)}, 1);
  const std::vector sources{flows::ipv4(1), flows::ipv4(2)};
  book.apply(book.compare({scan(1, 110), scan(2, 400)}, {sources}), 2, {});
  EXPECT_THAT(listed(book, 2), ElementsAre(Pair(2, 400), Pair(1, 300), Pair(3, 100)));
}

TEST(Book, StaysWithinItsLimits) {
  Book book;
  for (uint32_t round = 0; round < 5; ++round) {
    std::vector<Finding> found(5000);
    for (uint32_t i = 0; i < 5000; ++i) found[i] = scan(round * 5000 + i, 20 + i);
    survey(book, found, round + 1);
  }
  EXPECT_EQ(listed(book, 5).size(), kPolicy.most_current);
  EXPECT_EQ(listed(book, 5).front().second, 5019);
  EXPECT_EQ(book.revisions.size(), kPolicy.most_current + kPolicy.most_ended);
  EXPECT_EQ(book.surveyed.size(), 1);
}

}  // namespace
}  // namespace tidecp::findings

#include "findings/sizes.h"

#include <gtest/gtest.h>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

TEST(Sizes, TheMostScansThatAreListedAreRecordedInPartsThatEachFitARecord) {
  const std::vector<Key> hosts(kPolicy.listed_hosts, Key{~0ULL, ~0ULL});
  const Finding scan{
      .src = {Key()}, .dst = hosts, .port = {Key()}, .networks = hosts, .hours = {Key()}};
  const Update update{.batches = 9, .put = std::vector(kPolicy.most_current, scan)};
  ASSERT_GT(wire::encode(update).size(), 32 << 20);

  Book book;
  for (const Update& part : split(update, 5)) {
    EXPECT_EQ(book.surveyed_batches(1), book.revisions.empty() ? 0 : 5);
    EXPECT_LT(wire::encode(part).size(), 16 << 20);
    book.apply(part, 1, {});
  }
  EXPECT_EQ(book.revisions.size(), kPolicy.most_current);
  EXPECT_EQ(book.surveyed_batches(1), 9);
}

}  // namespace
}  // namespace tidecp::findings

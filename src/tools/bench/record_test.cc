#include "tools/bench/record.h"

#include <gmock/gmock.h>

namespace tidecp::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Time at(int seconds) { return Time(std::chrono::seconds(seconds)); }

Delivery delivery(uint64_t seq, int due, Version version, const std::string& url) {
  return {.seq = seq, .due = at(due), .ack = {.version = version, .url = url}};
}

TEST(Record, TimesFreshnessFromDueUntilReadThroughAnotherNode) {
  Record record;
  record.saw({.version = 1, .covered = {{0, 1}}}, 0, "a", at(10));
  record.saw({.version = 1, .covered = {{0, 1}}}, 1, "a", at(11));
  record.saw({.version = 1, .covered = {{0, 1}}}, 1, "b", at(12));
  record.saw({.version = 3, .covered = {{0, 3}}}, 1, "a", at(20));
  const std::vector deliveries = {delivery(0, 1, 1, "b"), delivery(1, 2, 1, "a"),
                                  delivery(2, 3, 2, "b"), delivery(3, 4, 3, "a"),
                                  delivery(4, 5, 4, "b")};
  EXPECT_THAT(record.freshness(deliveries, false).seconds, ElementsAre(9, 10, 17));
  EXPECT_THAT(record.freshness(deliveries, true).seconds, ElementsAre(9, 8, 17, 16));
  EXPECT_THAT(record.freshness(deliveries, true).course(at(-2), 2s), ElementsAre(0, 9, 17, 16));
  record.check_acknowledgements(deliveries);
  EXPECT_THAT(record.faults(), IsEmpty());
}

TEST(Record, CatchesEachBrokenPromise) {
  Record record;
  record.saw({.version = 5, .covered = {{0, 3}, {5, 5}}}, 0, "a", at(1));
  record.saw({.version = 4, .covered = {{0, 2}}}, 5, "b", at(2));
  record.saw({.version = 5, .nonzeros = 1, .covered = {{0, 3}, {5, 5}}}, 5, "b", at(3));
  record.saw({.version = 6, .covered = {{0, 4}}}, 5, "a", at(4));
  record.check_acknowledgements(std::vector{delivery(4, 0, 5, "a")});
  EXPECT_THAT(
      record.faults(),
      ElementsAre(HasSubstr("version 4 as latest after 5"), HasSubstr("version 5 differs"),
                  HasSubstr("version 6 lacks batches"), HasSubstr("batch 4 was acknowledged")));
}

}  // namespace
}  // namespace tidecp::bench

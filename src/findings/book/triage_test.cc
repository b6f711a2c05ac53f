#include "findings/book/triage.h"

#include <gtest/gtest.h>

namespace tidecp::findings {
namespace {

constexpr Triage::Limits kSmall{.case_bytes = 1000, .bytes = 16'000};

Subject scanner(uint64_t number) { return {Kind::kPortScan, {0, number}}; }

TEST(Triage, AResentNoteCountsOnceAndAFullCaseTakesNoPartOfADecision) {
  Triage triage;
  for (const uint64_t time : {100, 101, 90'000})
    triage.record(scanner(1), {.note = {"ann", time, "still there"}}, kSmall);
  EXPECT_EQ(triage.of(scanner(1)).notes.size(), 2);
  const Decision verbose{Status::kFalse, "bo", {"bo", 90'001, std::string(900, 'x')}};
  triage.record(scanner(1), verbose, kSmall);
  EXPECT_FALSE(triage.of(scanner(1)).shows(verbose));
  EXPECT_EQ(triage.of(scanner(1)).status, Status::kNew);
}

TEST(Triage, MakesRoomOnlyFromTheOldestCasesThatAreNotWanted) {
  Triage first;
  uint64_t count = 0;
  while (first.record(scanner(count), {Status::kFalse, {}, {.time = count}}, kSmall)) ++count;
  auto triage = wire::decode<Triage>(wire::encode(first));
  triage.make_room([](const Subject&) { return true; }, kSmall);
  EXPECT_FALSE(triage.record(scanner(count), {Status::kFalse}, kSmall));
  EXPECT_TRUE(triage.record(scanner(0), {Status::kConfirmed}, kSmall));
  triage.make_room([](const Subject& it) { return it == scanner(0); }, kSmall);
  EXPECT_TRUE(triage.record(scanner(count), {Status::kFalse}, kSmall));
  EXPECT_EQ(triage.of(scanner(0)).status, Status::kConfirmed);
  EXPECT_EQ(triage.of(scanner(1)).status, Status::kNew);
  EXPECT_EQ(triage.of(scanner(count / 4)).status, Status::kFalse);
}

}  // namespace
}  // namespace tidecp::findings

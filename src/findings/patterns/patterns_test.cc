#include <gmock/gmock.h>

#include "findings/patterns/list.h"
#include "findings/patterns/ranking.h"

namespace tidecp::patterns {
namespace {

using testing::ElementsAre;

Factor factor_of(uint64_t first, uint64_t end, uint64_t step = 1) {
  FactorBuilder builder;
  for (uint64_t i = first; i < end; i += step) builder.add({0, i}, 1 + i % 3);
  return builder.finish();
}

Shared<Pattern> pattern_of(uint64_t id, double flows) {
  const Factor one = factor_of(0, 1);
  return Shared(Pattern{
      .id = id,
      .closed = {{one, one, one}, {{3600, {1, 20}}}, {{Anchor(), Burst()}}, 3600, 1, 1, flows}});
}

std::vector<double> flows_in(const List& list, Version version) {
  std::vector<double> flows;
  for (const Listed& it : list.in(version)) flows.push_back(it.pattern->closed.flows);
  return flows;
}

TEST(Factor, ASampleDoesNotDependOnHowTheCellsWereDivided) {
  Factor sum = factor_of(0, 30'000, 2);
  sum.add(factor_of(1, 201, 2));
  sum.add(factor_of(201, 30'000, 2));
  EXPECT_TRUE(sum == factor_of(0, 30'000));
  EXPECT_EQ(sum.loadings.size(), Factor::kMostLabels);
  EXPECT_NEAR(sum.label_count(), 30'000, 5000);
}

TEST(Factor, LikenessIsTheShareOfCommonWeight) {
  EXPECT_DOUBLE_EQ(likeness(factor_of(0, 90), factor_of(0, 90)), 1);
  EXPECT_NEAR(likeness(factor_of(0, 9000), factor_of(3000, 12'000)), 0.5, 0.1);
  EXPECT_EQ(likeness(factor_of(0, 90, 2), factor_of(1, 90, 2)), 0);
}

TEST(Ranking, ShapesTakeTurnsAndTheLastDayComesFirst) {
  const std::vector<Merit> merits{{1, 0, 9000}, {2, 0, 8000}, {3, 1, 500}, {4, 2, 9999, false}};
  std::vector<size_t> order;
  for (const Ranked& it : rank(merits)) order.push_back(it.index);
  EXPECT_THAT(order, ElementsAre(0, 2, 1, 3));
}

TEST(List, EachVersionMeasuresSilenceFromItsOwnNewestPeriod) {
  List list;
  const auto close = [&](uint64_t period, Version version) {
    list.apply({.progress = Progress{{{period, 1}}}}, version);
    list.note_newest(version);
  };
  list.apply({.put = {pattern_of(1, 10)}}, 3);
  const Bytes of_level8 = wire::encode(list);
  close(360'000, 5);
  close(720'000, 7);
  list = wire::decode<List>(wire::encode(list));
  EXPECT_EQ(list.changed_in, 7);
  EXPECT_EQ(list.newest_in(6), 360'000);
  EXPECT_EQ(list.newest_in(7), 720'000);
  EXPECT_EQ(list.newest_in(4), wire::decode<List>(of_level8).newest_in(4));
  list.keep_for(std::vector<Version>{8}, SIZE_MAX);
  EXPECT_EQ(list.newest.from.size(), 1);
}

TEST(List, EachVersionKeepsItsPatternsUntilItExpiresOrHasNoRoom) {
  List list;
  const auto publish = [&](const Patterns& next, Version version) {
    for (const Update& it : updates_between(list.current(), next, {}))
      list.apply(wire::decode<Update>(wire::encode(it)), version);
  };
  publish({pattern_of(1, 10), pattern_of(2, 20)}, 3);
  publish({pattern_of(2, 21), pattern_of(3, 30)}, 5);
  publish({pattern_of(2, 22), pattern_of(3, 30)}, 7);
  EXPECT_THAT(flows_in(list, 2), ElementsAre());
  EXPECT_THAT(flows_in(list, 4), ElementsAre(10, 20));
  EXPECT_THAT(flows_in(list, 7), ElementsAre(22, 30));
  EXPECT_EQ(list.in(7)[0].born, 3);

  list.keep_for(std::vector<Version>{4, 7}, SIZE_MAX);
  EXPECT_EQ(list.revisions.size(), 4);
  EXPECT_THAT(flows_in(list, 4), ElementsAre(10, 20));
  list.keep_for(std::vector<Version>{4, 7}, 1);
  EXPECT_EQ(list.oldest, 7);
  EXPECT_EQ(list.revisions.size(), 2);
}

}  // namespace
}  // namespace tidecp::patterns

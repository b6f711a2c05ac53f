#include "tools/bench/figures.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <numeric>

#include "tools/bench/local_cluster.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

// A node all of whose figures are `amount`.
json::object node(int id, double amount, std::string_view state = "up") {
  json::object object{{"id", id}, {"state", state}};
  for (const char* name :
       {"nonzeros", "tiles", "cpu_seconds", "background_cpu_seconds", "refreshes", "round_seconds",
        "rounds", "entries_applied", "round_bytes_sent", "round_bytes_received", "peer_bytes_sent",
        "moved_bytes", "cell_bytes", "row_bytes", "memory_bytes", "peak_memory_bytes",
        "disk_bytes"}) {
    object[name] = amount;
  }
  return object;
}

TEST(Figures, PercentilesAreByNearestRank) {
  std::vector<double> values(200);
  std::iota(values.rbegin(), values.rend(), 1);
  EXPECT_EQ(percentiles(values),
            (json::object{{"count", 200}, {"p50", 100.0}, {"p99", 198.0}, {"worst", 200.0}}));
}

TEST(Figures, CountADeadNodesWorkAndNotItsCells) {
  const json::object before{{"nodes", {node(0, 10), node(1, 10), node(2, 10)}}};
  const json::object after{{"nodes", {node(0, 40), node(1, 20), node(2, 20, "down")}}};
  const json::object figures = server_figures(before, after, 1000, 10, 5);
  EXPECT_EQ(figures.at("entries_per_core_second"), 1000 / 50.0);
  EXPECT_EQ(figures.at("stored_balance"), 40 / 30.0);
  EXPECT_EQ(figures.at("arriving_balance"), 1.5);
  EXPECT_EQ(figures.at("busiest_round_bytes_per_second"), 6.0);
}

TEST(Figures, PeaksAreOfAllNodesAtOnce) {
  Peaks peaks;
  peaks.note(json::object{{"nodes", {node(0, 50), node(1, 10)}}});
  peaks.note(json::object{{"nodes", {node(0, 10), node(1, 40)}}});
  const json::object last{{"nodes", {node(0, 10), node(1, 10)}}};
  const json::object figures = server_figures(last, last, 1, 1, 1, peaks);
  EXPECT_EQ(figures.at("peak_disk_bytes_per_nonzero"), 3.0);
  EXPECT_EQ(figures.at("timed_peak_memory_bytes_per_nonzero"), 3.0);
}

TEST(Figures, RoundBalanceIsOfTheTimedRoundsAlone) {
  json::object earlier = node(0, 10);
  json::object later = node(0, 20);
  earlier["round_balance"] = json::parse("[[110, 50], [900, 1000]]");
  later["round_balance"] = json::parse("[[110, 350], [150, 100], [900, 1000]]");
  const json::object figures =
      server_figures(json::object{{"nodes", json::array{earlier}}},
                     json::object{{"nodes", json::array{later}}}, 400, 1, 2);
  EXPECT_DOUBLE_EQ(figures.at("round_balance").at("mean").as_double(), 1.2);
  EXPECT_EQ(figures.at("round_balance").at("p99"), 1.5);
}

TEST(Figures, TextOfAFailedRunClaimsNothing) {
  const std::string text = as_text({{"faults", json::array{"lost a batch"}}});
  EXPECT_THAT(text, testing::HasSubstr("FAILED     lost a batch"));
  EXPECT_THAT(text, testing::HasSubstr("not recomputed"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("passed")));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("entries_per_core_second")));
}

TEST(Cpus, AreParsedFromRanges) {
  EXPECT_THAT(parse_cpus("0-2,8,1"), testing::ElementsAre(0, 1, 2, 8));
  for (const char* list : {"", "3-1", "a", "0-9999", "1-"})
    EXPECT_ANY_THROW(parse_cpus(list)) << list;
}

}  // namespace
}  // namespace tidecp::bench

#include "net/topology.h"

#include <gtest/gtest.h>

#include <set>

namespace tidecp::net {
namespace {

TEST(Topology, EachRowHasAHubOfItsOwnAmongItsSeats) {
  for (size_t seats = 1; seats <= 1000; ++seats) {
    const Lattice grid(seats);
    for (size_t seat = 0; seat < seats; ++seat) {
      ASSERT_LT(grid.hub(seat), seats);
      ASSERT_EQ(grid.row_of(grid.hub(seat)), grid.row_of(seat));
      ASSERT_EQ(grid.hub(grid.hub(seat)), grid.hub(seat));
    }
  }
}

TEST(Topology, TheWritersOfASparseClustersLoadLieApartAndSpareTheRoot) {
  const Topology topology;
  for (size_t workers = topology.most_connected + 1; workers <= 1000; ++workers) {
    const size_t writers = topology.writers_of_load(workers);
    std::set<size_t> seats;
    for (size_t i = 0; i < writers; ++i) seats.insert(topology.seat_of_writer(i, workers));
    ASSERT_EQ(seats.size(), writers);
    ASSERT_GT(*seats.begin(), 0);
    const auto are_near = [&](size_t one, size_t next) {
      return next - one + 1 < workers / writers;
    };
    ASSERT_EQ(std::ranges::adjacent_find(seats, are_near), seats.end()) << workers;
  }
}

}  // namespace
}  // namespace tidecp::net

// Segments near the size of the largest message.

#include "fragments/test_cluster.h"

namespace tidecp::fragments {
namespace {

TEST(LargeSegments, WhatIsWrittenCanBeRead) {
  TestCluster cluster(1, 1);
  // The many small ones make the reader expect little of each, and so ask for both at once.
  std::vector<size_t> sizes(200, 10);
  sizes[3] = kMaxMessageBytes / 2 + 1000;
  sizes[4] = 1000;
  EXPECT_TRUE(cluster.reads_back(0, {cluster.write(0, sizes, Patience::kThorough)}));
}

TEST(LargeSegments, OneThatFitsNoMessageIsRefused) {
  TestCluster cluster(1, 1);
  const auto produce = [](size_t /*segment*/) { return Bytes(kMaxMessageBytes, 'x'); };
  const auto write = [&] {
    cluster.store(0).write(cluster.targets(), 1, produce, Patience::kThorough);
  };
  EXPECT_EQ(failure_of([&] { cluster.world().call(0, write); }), Code::kBusy);
}

}  // namespace
}  // namespace tidecp::fragments

#include "tools/bench/readers.h"

#include <gtest/gtest.h>

#include <latch>

#include "tools/client/fake_node.h"

namespace tidecp::bench {
namespace {

using client::FakeNode;

TEST(Readers, ARequestThatKeepsFailingDelaysNoOtherAndStillCounts) {
  std::latch row_asked(1);
  std::once_flag once;
  FakeNode node([&](const FakeNode::Request& request) -> FakeNode::Reply {
    if (!request.target().starts_with("/v1/versions/latest/rows/")) return {503, "{}"};
    std::call_once(once, [&] { row_asked.count_down(); });
    return {200, "{}"};
  });
  client::Cluster cluster({node.url()}, {});
  Record record;
  record.saw({.version = 1, .component_ids = {7}}, 0, node.url(), {});
  Readers readers(cluster, record, "p", {.readers = 1, .hosts = {Key{0, 1}}});
  row_asked.wait();  // It is the third request.
  const Reads reads = readers.stop();
  EXPECT_GE(reads.seconds.size(), 3);
  EXPECT_GE(reads.failures, 2);
  EXPECT_GE(std::ranges::max(reads.seconds), 2);
}

}  // namespace
}  // namespace tidecp::bench

#include "tools/client/fake_node.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

using client::FakeNode;

class RefusedIngest : public IngestTest {
 protected:
  // Sends 1,000 rows to a node that refuses batches of over 100, up to `refusals` times.
  std::vector<size_t> sizes_taken(const std::string& cause, int refusals) {
    std::string log = "ts,src,dst,port\n";
    for (int port = 0; port < 1000; ++port) log += fmt::format("1767225600,::1,::2,{}\n", port);
    write("flows.csv", log);
    std::vector<size_t> sizes;
    const FakeNode node([&](const FakeNode::Request& request) -> FakeNode::Reply {
      if (request.body().empty()) return {200, R"({"producers": [], "receipts": []})"};
      const size_t size =
          flows::decode_batch({}, tensor::Values::kLog1p, flows::kBinaryType, request.body())
              .size();
      if (size > 100 && refusals-- > 0) return {429, fmt::format(R"({{"error": "{}"}})", cause)};
      EXPECT_TRUE(request.target().ends_with(fmt::format("/{}", sizes.size())));
      sizes.push_back(size);
      return {200, R"({"entries": 0, "version": 1})"};
    });
    client::Cluster cluster({node.url()}, {});
    EXPECT_EQ(run(*to_cluster(cluster, {}, 60s)).sent, 1000) << messages_;
    return sizes;
  }
};

TEST_F(RefusedIngest, SplitsABatchIfANodeHasMemoryOnlyForSmallerOnes) {
  EXPECT_LE(std::ranges::max(sizes_taken("node 0 has memory only for smaller batches now", 20)),
            100);
}

TEST_F(RefusedIngest, WaitsOutOtherRefusals) {
  EXPECT_EQ(sizes_taken("node 0 has no memory for more batches now", 3),
            (std::vector<size_t>{1, 1, 998}));
}

}  // namespace
}  // namespace tidecp::ingest

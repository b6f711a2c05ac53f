#include "tools/client/sender.h"

#include <gmock/gmock.h>

#include "tools/client/fake_node.h"

namespace tidecp::client {
namespace {

using testing::HasSubstr;
using Reply = FakeNode::Reply;

const Reply kAck{200, R"({"entries": 3, "version": 7, "outside_window": 0, "outside_history": 0})"};

// Gives these replies in turn, and then the last for ever.
FakeNode::Handler script(std::vector<Reply> replies) {
  return [replies, next = size_t{0}](const FakeNode::Request&) mutable {
    return replies[std::min(next++, replies.size() - 1)];
  };
}

Error failure_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error;
  }
  return Error(Code::kIo, "nothing was thrown");
}

TEST(Connection, SendsTheRequestAndStaysConnected) {
  FakeNode node([](const FakeNode::Request& request) {
    return Reply{200, fmt::format("{} {} {}", std::string(request.target()),
                                  std::string(request["authorization"]), request.body())};
  });
  Connection connection(node.url() + "/", {.token = "secret"});  // It is not sent without TLS.
  const std::string big(3 << 20, 'x');
  EXPECT_EQ(connection.put("/a", "text/csv", big).body, "/a  " + big);
  Bytes downloaded;
  EXPECT_EQ(connection.download("/b", [&](BytesView piece) { downloaded += piece; }).body, "");
  EXPECT_EQ(downloaded, "/b  ");
  EXPECT_EQ(node.connections(), 1);
}

TEST(Connection, ReconnectsAfterTheNodeClosesAnIdleOne) {
  FakeNode node(script({{.status = 200, .then_close = true}}));
  Connection connection(node.url(), {});
  EXPECT_EQ(connection.get("/").status, 200);
  EXPECT_EQ(connection.get("/").status, 200);
  EXPECT_EQ(node.connections(), 2);
}

TEST(Connection, AnUploadThatMovesIsNotSilent) {
  using Tcp = boost::asio::ip::tcp;
  boost::asio::io_context io;
  Tcp::acceptor acceptor(io, {boost::asio::ip::address_v4::loopback(), 0});
  acceptor.set_option(Tcp::socket::receive_buffer_size(64 << 10));
  const std::string body = std::string(16 << 20, 'x') + '$';
  const std::jthread node([&] {
    Tcp::socket socket = acceptor.accept();
    std::array<char, 32 << 10> piece;
    boost::system::error_code error;
    for (size_t size = 0; !error && (size == 0 || piece[size - 1] != '$');) {
      size = socket.read_some(boost::asio::buffer(piece), error);
      std::this_thread::sleep_for(15ms);
    }
    constexpr std::string_view kReply = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    boost::asio::write(socket, boost::asio::buffer(kReply), error);
  });
  const std::string url = fmt::format("http://127.0.0.1:{}", acceptor.local_endpoint().port());
  EXPECT_EQ(Connection(url, {}, 4s).put("/", "text/csv", body).status, 200);
}

TEST(Connection, RefusesMalformedUrls) {
  for (const char* url : {"", "127.0.0.1:7000", "ftp://127.0.0.1", "http://", "http://127.0.0.1/v1",
                          "http://u@127.0.0.1"}) {
    EXPECT_EQ(failure_of([&] { Connection connection(url, {}); }).code(), Code::kInvalid) << url;
  }
  EXPECT_EQ(percent_encode("a/b c"), "a%2Fb%20c");
}

TEST(Sender, WaitsOutRefusalsAndUnknownOutcomes) {
  FakeNode node(script({{429}, {503}, {.status = 0, .then_close = true}, kAck}));
  Cluster cluster({node.url()}, {});
  Sender sender(cluster);
  EXPECT_EQ(sender.send("p", 0, "text/csv", "body").version, 7);
  EXPECT_EQ(sender.counters().refusals, 1);
  EXPECT_EQ(sender.counters().failures, 2);
}

TEST(Sender, OutwaitsAFullQueueButNoFullDisk) {
  const auto send = [](std::string_view code, bool outwaits_queue) {
    const Reply refusal{429, fmt::format(R"({{"error": "no", "code": "{}"}})", code)};
    FakeNode node(script({refusal, kAck}));
    Cluster cluster({node.url()}, {});
    Sender(cluster, {.patience = 0s, .outwaits_queue = outwaits_queue})
        .send("p", 0, "text/csv", "body");
  };
  EXPECT_NO_THROW(send("queue_full", true));
  EXPECT_EQ(failure_of([&] { send("queue_full", false); }).code(), Code::kBusy);
  EXPECT_EQ(failure_of([&] { send("disk_full", true); }).code(), Code::kBusy);
}

TEST(Sender, LeavesAHungNodeForAnother) {
  FakeNode hung(script({{0}}));
  FakeNode alive(script({kAck}));
  Cluster cluster({hung.url(), alive.url()}, {});
  EXPECT_EQ(Sender(cluster, {.attempt_timeout = 300ms}).send("p", 0, "text/csv", "body").url,
            alive.url());
  EXPECT_GE(hung.connections(), 1);
}

// The patience is too short for a second try after the timeout.
TEST(Sender, LeavesAHungNodeLongBeforeItsTimeout) {
  FakeNode hung(script({{0}}));
  FakeNode alive(script({kAck}));
  Cluster cluster({hung.url(), alive.url()}, {});
  Sender sender(cluster, {.attempt_timeout = 20s, .patience = 19s});
  EXPECT_EQ(sender.send("p", 0, "text/csv", "body").url, alive.url());
}

TEST(Sender, LeavesASecondHungNodeAsSoon) {
  FakeNode hung(script({{0}}));
  FakeNode also_hung(script({{0}}));
  FakeNode alive(script({kAck}));
  Cluster cluster({hung.url(), also_hung.url(), alive.url()}, {});
  Sender sender(cluster, {.attempt_timeout = 20s, .patience = 19s});
  EXPECT_EQ(sender.send("p", 0, "text/csv", "body").url, alive.url());
  EXPECT_GE(also_hung.connections(), 1);
}

TEST(Sender, DropsItsConnectionToANodeThatAnotherFoundSilent) {
  FakeNode hangs(script({kAck, {0}}));
  FakeNode alive(script({kAck}));
  Cluster cluster({hangs.url(), alive.url()}, {});
  Sender sender(cluster);
  sender.send("p", 0, "text/csv", "body");
  while (!cluster.should_leave(hangs.url(), 1h)) std::this_thread::sleep_for(10ms);
  cluster.report_failure(hangs.url());
  const uint64_t failures = sender.counters().failures;
  EXPECT_EQ(sender.send("p", 1, "text/csv", "body").url, alive.url());
  EXPECT_EQ(sender.counters().failures, failures);
}

TEST(Sender, GivesUpOnRejectionAndWhenPatienceEnds) {
  FakeNode node(script({{400, R"({"error": "line 2: bad"})"}, {409}, {410}, {503}}));
  Cluster cluster({node.url()}, {});
  Sender sender(cluster, {.patience = 50ms});
  const auto send = [&] { sender.send("p", 0, "text/csv", "body"); };
  EXPECT_THAT(failure_of(send).what(), HasSubstr("line 2: bad"));
  EXPECT_EQ(failure_of(send).code(), Code::kConflict);
  EXPECT_EQ(failure_of(send).code(), Code::kGone);
  EXPECT_EQ(failure_of(send).code(), Code::kUnavailable);
}

TEST(Cluster, SoonLeavesAStretchOfFailedNodes) {
  std::vector<std::string> urls(261);
  for (size_t i = 0; i < urls.size(); ++i) urls[i] = fmt::format("http://127.0.0.1:{}", 1000 + i);
  for (size_t first = 0; first < 130; ++first) {
    Cluster cluster(urls, {});
    for (size_t i = 0; i < first; ++i) cluster.pick();
    int failures = 0;
    for (std::string url = cluster.pick(); url < urls[130]; url = cluster.pick(), ++failures)
      cluster.report_failure(url);
    EXPECT_LE(failures, 2) << first;
  }
}

TEST(Cluster, AdoptsListedNodesOnlyIfTheyIncludeAKnownOne) {
  FakeNode other(script({kAck}));
  std::string listed = other.url();
  FakeNode node([&](const FakeNode::Request&) {
    return Reply{
        200,
        fmt::format(
            R"({{"rank": 8, "values": "count", "factors": "signed", "modes": ["mode1", "mode2", "mode3"], "bin_seconds": 0, "nodes": [{{"url": "{}"}}, {{"url": "{}"}}]}})",
            other.url(), listed)};
  });
  Cluster cluster({node.url()}, {});
  const Settings settings = cluster.discover();
  EXPECT_EQ(settings.rank, 8);
  EXPECT_EQ(settings.schema, flows::Schema::tensor(3));
  EXPECT_EQ(cluster.urls().size(), 1);
  listed = node.url();
  cluster.discover();
  EXPECT_EQ(cluster.urls().size(), 2);
  EXPECT_EQ(cluster.pick(node.url()), other.url());
}

}  // namespace
}  // namespace tidecp::client

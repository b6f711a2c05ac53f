#include "serve/connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/error.h"
#include "serve/access.h"
#include "serve/listener.h"

namespace tidecp::serve {
namespace {

namespace asio = boost::asio;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// Speaks raw bytes to a listener that echoes bodies of up to 16 bytes.
class Http : public testing::Test {
 protected:
  Http() {
    listener_.start([this](Exchange& exchange) {
      access_.require(Audience::kAdmin, exchange);
      if (exchange.target() == "/cut") {
        exchange.begin_stream("text/plain");
        exchange.write("half");
        throw Error(Code::kGone, "the rest is lost");
      }
      Budget::Lease memory(budget_);
      exchange.reply(200, "text/plain", "<" + exchange.read_body(memory) + ">");
    });
    connect();
  }

  void connect() {
    client_ = asio::ip::tcp::socket(io_);
    client_.connect(listener_.endpoint());
  }

  // Everything that the server says until it closes.
  std::string converse(std::string_view request) {
    asio::write(client_, asio::buffer(request));
    client_.shutdown(asio::socket_base::shutdown_send);
    std::string heard;
    boost::system::error_code end;
    asio::read(client_, asio::dynamic_buffer(heard), end);
    connect();
    return heard;
  }

  Access access_{std::nullopt, "127.0.0.1"};
  Budget budget_{"bodies", 16, 0s};
  Listener listener_{"127.0.0.1", 0, nullptr};
  asio::io_context io_;
  asio::ip::tcp::socket client_{io_};
};

TEST_F(Http, AnswersPipelinedPlainAndChunkedRequests) {
  EXPECT_THAT(converse("PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"
                       "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                       "1\r\nc\r\n2\r\nde\r\n0\r\n\r\n"
                       "GET / HTTP/1.0\r\n\r\n"),
              ContainsRegex("<ab>.*<cde>.*<>"));
}

TEST_F(Http, InvitesABodyThatTheClientHoldsBack) {
  const std::string header = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  asio::write(client_, asio::buffer(header));
  std::string invitation(25, ' ');
  asio::read(client_, asio::buffer(invitation));
  EXPECT_EQ(invitation, "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(converse("ab"), EndsWith("<ab>"));
}

TEST_F(Http, RefusesFromTheHeaderAlone) {
  EXPECT_THAT(converse("PUT / HTTP/1.1\r\nContent-Length: 67108865\r\n\r\n"), HasSubstr(" 413 "));
  EXPECT_THAT(converse("GET / HTTP/1.1\r\nX: " + std::string(40'000, 'x') + "\r\n\r\n"),
              HasSubstr(" 431 "));
  EXPECT_THAT(converse("\x16\x03\x01 nonsense\r\n\r\n"), HasSubstr(" 400 "));
}

TEST_F(Http, AnswersALackOfMemoryWith503AndIgnoresTheUnreadBody) {
  const std::string heard =
      converse("PUT / HTTP/1.1\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(heard, StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(heard, Not(HasSubstr("<>")));
}

TEST_F(Http, NeverHandsOnABodyThatWasCutShort) {
  EXPECT_THAT(converse("PUT / HTTP/1.1\r\nContent-Length: 3\r\n\r\nab"), HasSubstr(" 400 "));
}

TEST_F(Http, LeavesAFailedStreamVisiblyUnfinished) {
  EXPECT_THAT(converse("GET /cut HTTP/1.1\r\n\r\n"), EndsWith("4\r\nhalf\r\n"));
}

TEST_F(Http, KeepsOutPagesOfOtherSites) {
  const auto post = [&](std::string_view headers) {
    return converse(fmt::format("POST / HTTP/1.1\r\n{}\r\n\r\n", headers)).substr(9, 3);
  };
  EXPECT_EQ(post("Host: localhost:1\r\nOrigin: http://localhost:1"), "200");
  EXPECT_EQ(post("Host: [::1]:1"), "200");
  EXPECT_EQ(post("Host: localhost:1\r\nOrigin: http://localhost:2"), "403");
  EXPECT_EQ(post("Host: 127.0.0.1:1\r\nOrigin: null"), "403");
  EXPECT_EQ(post("Host: rebound.test:1\r\nOrigin: http://rebound.test:1"), "403");
}

TEST_F(Http, ASilentPeerMeetsTheDeadline) {
  client_.non_blocking(true);
  TimedStream stream(client_);
  stream.expire_at(std::chrono::steady_clock::now() + 5ms);
  char byte = 0;
  TimedStream::ErrorCode error;
  EXPECT_EQ(stream.read_some(asio::buffer(&byte, 1), error), 0);
  EXPECT_EQ(error, asio::error::timed_out);
}

}  // namespace
}  // namespace tidecp::serve

#include "serve/connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <latch>

#include "base/error.h"
#include "serve/access.h"
#include "serve/access_fake.h"
#include "serve/listener.h"

namespace tidecp::serve {
namespace {

namespace asio = boost::asio;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

using Client = asio::ip::tcp::socket;

constexpr size_t kMebibyte = size_t{1} << 20;

std::string upload_header(size_t length) {
  return fmt::format("PUT /size HTTP/1.1\r\nContent-Length: {}\r\n\r\n", length);
}

// Speaks raw bytes to a listener that has one thread and one mebibyte for each kind of work. No
// wait ends by itself unless a test shortens it, so a client that is held up hangs its test.
class Http : public testing::Test {
 protected:
  Http() {
    for (auto& allowance : policy_.work) allowance = {"things", 1, 1};
    policy_.patience = policy_.idle = 1h;
    policy_.slow_after = 1h;
    policy_.small_body_bytes = 0;
    restart();
  }

  void restart() {
    listener_.emplace("127.0.0.1", 0, nullptr, policy_);
    listener_->start([this](Exchange& exchange, Plan& plan) {
      access_.identify(exchange, true);
      plan.work = exchange.method() == "PUT" ? Work::kBatch : Work::kExport;
      if (exchange.target() == "/healthz") plan.work = Work::kInstant;
      if (exchange.target() == "/query") plan.work = Work::kQuery;
      plan.answer = [this, &exchange] { answer(exchange); };
    });
    client_ = connect();
  }

  void answer(Exchange& exchange) {
    if (exchange.target() == "/cut") {
      exchange.stream("text/plain", "half",
                      [](Bytes&) -> bool { throw Error(Code::kGone, "the rest is lost"); });
    } else if (exchange.target() == "/endless") {
      exchange.stream("text/plain", "", [](Bytes& out) {
        out.assign(kMebibyte / 2, 'x');
        return true;
      });
    } else if (exchange.target() == "/query") {
      while (!exchange.is_abandoned()) std::this_thread::sleep_for(10ms);
      asleep_.count_down();
      exchange.reply(200, "text/plain", "");
    } else if (exchange.target() == "/large") {
      exchange.reply(200, "text/plain", std::string(8 * kMebibyte, 'x') + "<>");
    } else if (exchange.target() == "/size") {
      exchange.reply(200, "text/plain", fmt::format("<{}>", exchange.take_body().size()));
    } else {
      if (exchange.target() == "/sleep") {
        asleep_.count_down();
        woken_.wait();
      }
      exchange.reply(200, "text/plain", "<" + exchange.take_body() + ">");
    }
  }

  Client connect(std::string_view first_words = "") {
    Client client(io_);
    client.connect(listener_->endpoint());
    asio::write(client, asio::buffer(first_words));
    return client;
  }

  // Everything that the server says until it closes.
  static std::string hear(Client& client) {
    std::string heard;
    boost::system::error_code end;
    asio::read(client, asio::dynamic_buffer(heard), end);
    return heard;
  }

  static std::string converse(Client& client, std::string_view request) {
    asio::write(client, asio::buffer(request));
    client.shutdown(asio::socket_base::shutdown_send);
    return hear(client);
  }

  std::string converse(std::string_view request) {
    const std::string heard = converse(client_, request);
    client_ = connect();
    return heard;
  }

  FakeAccess service_;
  Access access_{service_, std::nullopt, "127.0.0.1"};
  std::latch asleep_{1};
  std::latch woken_{1};
  ConnectionPolicy policy_;
  std::optional<Listener> listener_;
  asio::io_context io_;
  Client client_{io_};
};

TEST_F(Http, AnswersPipelinedPlainAndChunkedRequests) {
  EXPECT_THAT(converse("PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"
                       "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                       "1\r\nc\r\n2\r\nde\r\n0\r\n\r\n"
                       "GET / HTTP/1.0\r\n\r\n"),
              ContainsRegex("<ab>.*<cde>.*<>"));
}

TEST_F(Http, TellsAQueryThatItsClientHasGone) {
  connect("POST /query HTTP/1.1\r\n\r\n").close();
  asleep_.wait();
  EXPECT_THAT(converse("GET / HTTP/1.0\r\n\r\n"), EndsWith("<>"));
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
  policy_.patience = 500ms;
  policy_.work[static_cast<size_t>(Work::kBatch)].mebibytes = 0;
  restart();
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

TEST_F(Http, FinishesADownloadThatOutlastsItsPatienceAndThenTakesNoMore) {
  constexpr Duration kPatience = 500ms;
  Client download = connect("GET /endless HTTP/1.1\r\n\r\n");
  std::string piece(kMebibyte, '\0');
  asio::read(download, asio::buffer(piece));
  std::atomic<bool> finished = false;
  const std::jthread finishing([&] {
    listener_->finish(kPatience);
    finished = true;
  });
  for (const Time end = std::chrono::steady_clock::now() + 2 * kPatience;
       std::chrono::steady_clock::now() < end; std::this_thread::sleep_for(5ms)) {
    asio::read(download, asio::buffer(piece));
  }
  EXPECT_FALSE(finished);
  asio::write(client_, asio::buffer(std::string_view("GET /healthz HTTP/1.1\r\n\r\n")));
  EXPECT_THAT(hear(client_), HasSubstr("Connection: close"));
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
  policy_.patience = 5ms;
  restart();
  for (const std::string& half : {std::string("GET / HT"), upload_header(2) + "a"}) {
    Client client = connect(half);
    EXPECT_THAT(hear(client), StartsWith("HTTP/1.1 408"));
  }
  policy_.idle = 5ms;
  restart();
  EXPECT_EQ(hear(client_), "");
}

TEST_F(Http, ReadsARequestThatComesAByteAtATime) {
  client_.set_option(asio::ip::tcp::no_delay(true));
  for (const char byte : std::string("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                     "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")) {
    asio::write(client_, asio::buffer(&byte, 1));
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_THAT(converse(""), EndsWith("<abc>"));
}

TEST_F(Http, RefusesAChunkLineThatNeverEnds) {
  EXPECT_THAT(converse("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" +
                       std::string(100'000, 'x')),
              HasSubstr(" 431 "));
}

TEST_F(Http, SlowUploadsHoldNeitherThreadsNorWhatTheyOnlyDeclare) {
  std::vector<Client> slow;
  std::generate_n(std::back_inserter(slow), 40,
                  [&] { return connect(upload_header(kMebibyte) + "x"); });
  EXPECT_THAT(converse(upload_header(100'000) + std::string(100'000, 'x')), EndsWith("<100000>"));
  for (Client& client : slow) {
    EXPECT_THAT(converse(client, std::string(kMebibyte - 1, 'x')), EndsWith("<1048576>"));
  }
}

TEST_F(Http, StalledUploadsGiveWayWhenMemoryIsShort) {
  policy_.slow_after = 500ms;
  restart();
  // One alone may end up outside the share, where it is in nobody's way.
  const std::string upload = upload_header(kMebibyte) + std::string(kMebibyte - 1, 'x');
  Client first = connect(upload);
  Client second = connect(upload);
  // Once the server has taken those bytes, another upload is answered only at their cost.
  while (first.available() == 0 && second.available() == 0) {
    ASSERT_THAT(converse(upload_header(2) + "ab"), EndsWith("<2>"));
  }
  EXPECT_THAT(converse(first.available() > 0 ? first : second, ""), StartsWith("HTTP/1.1 408"));
}

TEST_F(Http, OneStalledUploadInTheShareGivesWayToANewcomer) {
  policy_.slow_after = 500ms;
  restart();
  // One whose bytes are read late ends up outside the share, so the scene is set until it holds.
  for (;;) {
    Client stalled = connect(upload_header(kMebibyte) + std::string(kMebibyte - 1, 'x'));
    std::this_thread::sleep_for(2 * policy_.slow_after);
    ASSERT_EQ(stalled.available(), 0) << "it was in nobody's way";
    ASSERT_THAT(converse(upload_header(2) + "ab"), EndsWith("<2>"));
    const std::string answer = converse(stalled, stalled.available() == 0 ? "x" : "");
    if (answer.starts_with("HTTP/1.1 408")) return;
    ASSERT_THAT(answer, EndsWith("<1048576>"));
  }
}

TEST_F(Http, ANewcomerNeedNotWaitForAWholeLineOfStalledClients) {
  policy_.slow_after = 500ms;
  restart();
  const std::string upload = upload_header(kMebibyte) + std::string(60'000, 'x');
  for (const std::string& request : {upload, std::string("GET /endless HTTP/1.1\r\n\r\n")}) {
    std::vector<Client> stalled;
    std::generate_n(std::back_inserter(stalled), 200, [&] { return connect(request); });
    while (listener_->connections() < stalled.size()) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(2 * policy_.slow_after);
    const std::string healthy =
        request == upload ? upload_header(2) + "ab" : "GET /size HTTP/1.1\r\n\r\n";
    EXPECT_THAT(converse(healthy), StartsWith("HTTP/1.1 200"));
    // Until its turn, an upload hears nothing, and a download no more than the header.
    const size_t most = request == upload ? 0 : 1000;
    EXPECT_GT(std::ranges::count_if(stalled, [&](Client& it) { return it.available() <= most; }),
              50);
  }
}

TEST_F(Http, ALoneTransferMayBeSlowAndLargerThanTheMemory) {
  policy_.slow_after = 1ms;
  restart();
  const std::string half(2 * kMebibyte, 'x');
  Client upload = connect(upload_header(2 * half.size()) + half);
  Client download = connect("GET /large HTTP/1.1\r\n\r\n");
  std::this_thread::sleep_for(4 * ConnectionPolicy::kTick);
  EXPECT_THAT(converse(upload, half), EndsWith("<4194304>"));
  EXPECT_TRUE(converse(download, "").ends_with("<>"));
}

TEST_F(Http, ASteadyUploadIsNotCutForOthers) {
  policy_.slow_after = 2s;
  restart();
  const std::string piece(kMebibyte / 8, 'x');
  const std::string other = upload_header(2 * kMebibyte) + std::string(2 * kMebibyte, 'x');
  Client steady = connect(upload_header(64 * piece.size()));
  std::jthread large;
  for (int i = 1; i < 64; ++i) {
    asio::write(steady, asio::buffer(piece));
    std::this_thread::sleep_for(60ms);
    if (i == 20) ASSERT_THAT(converse(upload_header(2) + "ab"), EndsWith("<2>"));
    if (i != 30) continue;
    large = std::jthread([&, client = connect()]() mutable {
      EXPECT_THAT(converse(client, other), EndsWith("<2097152>"));
    });
  }
  EXPECT_THAT(converse(steady, piece), EndsWith("<8388608>"));
}

TEST_F(Http, SlowUploadsThatWaitGiveWayBeforeTheOneThatGoesOn) {
  policy_.slow_after = 1s;
  policy_.patience = 60s;
  restart();
  const std::string piece(kMebibyte / 32, 'x');
  const size_t length = kMaxBodyBytes;
  Client first = connect(upload_header(length) + std::string(2 * kMebibyte, 'x'));
  Client second = connect(upload_header(length));
  second.non_blocking(true);
  size_t sent = 2 * kMebibyte;
  const auto go_on = [&] {
    sent += asio::write(first, asio::buffer(piece));
    std::this_thread::sleep_for(100ms);
  };
  for (int i = 0; i < 40; ++i, go_on()) {
    boost::system::error_code is_full;
    second.write_some(asio::buffer(piece), is_full);
  }
  Client fast = connect(upload_header(60'000) + std::string(60'000, 'x'));
  while (fast.available() == 0) go_on();
  EXPECT_THAT(converse(fast, ""), EndsWith("<60000>"));
  EXPECT_THAT(converse(first, std::string(length - sent, 'x')), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, AnUploadThatTricklesGivesWayToALongOneThatIsFarFaster) {
  policy_.slow_after = 1s;
  policy_.patience = 20s;
  restart();
  Client trickle = connect(upload_header(kMaxBodyBytes) + std::string(2 * kMebibyte, 'x'));
  const auto drip = [&] {
    boost::system::error_code is_cut;
    asio::write(trickle, asio::buffer("x", 1), is_cut);
    std::this_thread::sleep_for(100ms);
  };
  for (int i = 0; i < 30; ++i) drip();
  Client fast = connect(upload_header(2 * kMebibyte));
  fast.non_blocking(true);
  const std::string piece(kMebibyte / 8, 'x');
  // By the time that it needs much room, it has been waited for over a second.
  for (size_t i = 0, left = 2 * kMebibyte; fast.available() == 0; ++i, drip()) {
    boost::system::error_code is_full;
    left -= fast.write_some(asio::buffer(piece, std::min(left, i < 15 ? 1000 : left)), is_full);
  }
  fast.non_blocking(false);
  EXPECT_THAT(converse(fast, ""), EndsWith("<2097152>"));
}

TEST_F(Http, ABodyThatHasArrivedGoesBeforeNewerOnesThatStall) {
  policy_.slow_after = 200ms;
  restart();
  const std::string upload = upload_header(kMebibyte / 16) + std::string(60'000, 'x');
  std::vector<Client> stalled;
  const auto stall = [&] {
    std::generate_n(std::back_inserter(stalled), 200, [&] { return connect(upload); });
  };
  stall();
  const auto is_unanswered = [](Client& it) { return it.available() == 0; };
  while (std::ranges::all_of(stalled, is_unanswered)) std::this_thread::sleep_for(1ms);
  Client whole = connect(upload_header(60'000) + std::string(60'000, 'x'));
  stall();
  EXPECT_THAT(converse(whole, ""), EndsWith("<60000>"));
  EXPECT_GT(std::count_if(stalled.begin() + 200, stalled.end(), is_unanswered), 50);
}

// Memory has room for one of these, so without the spool each would have to be cut for the next.
TEST_F(Http, StalledUploadsWaitOnDiskAndMayStillFinish) {
  policy_.slow_after = 200ms;
  policy_.spool_folder = testing::TempDir();
  policy_.spool_mebibytes = 128;
  restart();
  std::string body;
  for (int i = 0; body.size() < 900'000; ++i) body += std::to_string(i);
  const std::string header =
      fmt::format("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.size() + 2);
  std::vector<Client> stalled;
  for (char mark = 'A'; mark < 'A' + 40; ++mark)
    stalled.push_back(connect(fmt::format("{}{}{}", header, mark, body)));
  const std::string chunked =
      fmt::format("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n",
                  body.size(), body);
  EXPECT_TRUE(converse(chunked + chunked).ends_with("<" + body + ">"));

  int finished = 0;
  for (char mark = 'A'; Client & client : stalled) {
    const std::string expected = fmt::format("<{}{}!>", mark++, body);
    if (client.available() == 0 && converse(client, "!").ends_with(expected)) ++finished;
  }
  EXPECT_GE(finished, 30);
}

TEST_F(Http, LargeBodiesFollowEachOtherOnOneConnection) {
  policy_.patience = 10s;
  restart();
  const std::string request = upload_header(4 * kMebibyte) + std::string(4 * kMebibyte, 'x');
  std::string requests;
  for (int i = 0; i < 20; ++i) requests += request;
  EXPECT_THAT(converse(requests), Not(HasSubstr(" 503 ")));
}

TEST_F(Http, ASmallBatchNeedsNoneOfTheLargeOnesMemory) {
  policy_.small_body_bytes = 100;
  policy_.work[static_cast<size_t>(Work::kBatch)].mebibytes = 0;
  restart();
  Client large = connect(upload_header(kMebibyte) + "x");
  EXPECT_THAT(converse(upload_header(2) + "ab"), EndsWith("<2>"));
  listener_.reset();  // It ends at once, although that upload is waiting for room.
  EXPECT_EQ(hear(large), "");
}

TEST_F(Http, UploadsThatTogetherExceedTheMemoryAllFinish) {
  const std::string request = upload_header(kMebibyte) + std::string(kMebibyte, 'x');
  std::vector<std::jthread> senders;
  senders.reserve(16);
  for (int i = 0; i < 16; ++i) {
    senders.emplace_back([&, client = connect()]() mutable {
      EXPECT_THAT(converse(client, request), EndsWith("<1048576>"));
    });
  }
}

TEST_F(Http, StalledDownloadsHoldNoThreadAndGiveWayWhenMemoryIsShort) {
  policy_.slow_after = 10ms;
  restart();
  std::vector<Client> stalled;
  for (int i = 0; i < 6; ++i) {
    char first = 0;
    asio::read(stalled.emplace_back(connect("GET /endless HTTP/1.1\r\n\r\n")),
               asio::buffer(&first, 1));
  }
  EXPECT_THAT(converse("GET / HTTP/1.1\r\n\r\n"), EndsWith("<>"));
  // Only two pieces fit, so the others must go. The test's own connection is the third.
  while (listener_->connections() > 3) {
    ASSERT_THAT(converse("GET / HTTP/1.1\r\n\r\n"), EndsWith("<>"));
  }
}

TEST_F(Http, OneKindOfWorkDoesNotHoldUpAnother) {
  Client sleeper = connect("GET /sleep HTTP/1.1\r\n\r\n");
  asleep_.wait();
  Client queued = connect("GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(converse("GET /healthz HTTP/1.1\r\n\r\n"), EndsWith("<>"));
  EXPECT_THAT(converse(upload_header(2) + "ab"), EndsWith("<2>"));
  EXPECT_EQ(queued.available(), 0);
  woken_.count_down();
  EXPECT_THAT(converse(queued, ""), EndsWith("<>"));
}

TEST_F(Http, TheLongestSilentConnectionMakesRoomForANewOne) {
  policy_.connections = 2;
  policy_.slow_after = 10ms;
  restart();
  Client younger = connect();
  Client newcomer = connect();
  EXPECT_THAT(converse(newcomer, "GET / HTTP/1.1\r\n\r\n"), EndsWith("<>"));
  EXPECT_EQ(hear(client_), "");
  EXPECT_THAT(converse(younger, "GET / HTTP/1.1\r\n\r\n"), EndsWith("<>"));
}

}  // namespace
}  // namespace tidecp::serve

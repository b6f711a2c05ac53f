#include <gtest/gtest.h>
#include <openssl/pem.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "base/wire.h"
#include "env/os/connection.h"
#include "env/os/credentials.h"
#include "env/os/link.h"
#include "env/os/real_env.h"
#include "env/os/scratch_folder.h"

namespace tidecp::os {
namespace {

constexpr Duration kPatience = 20s;

// A node that keeps what it receives.
struct Peer {
  explicit Peer(const Options& options) : env(options) {
    env.network().set_receiver([this](NodeId, Lane lane, Bytes message) {
      heard[size_t(lane)].push_back(std::move(message));
      arrived->notify();
    });
  }
  ~Peer() { env.stop(); }

  // What has come on the lane, once that is `count` messages or after `limit`.
  std::vector<Bytes> await(size_t count, Lane lane = Lane::kControl, Duration limit = kPatience) {
    return locked(env, [&] {
      arrived->wait_until(env.now() + limit, [&] { return heard[size_t(lane)].size() >= count; });
      return heard[size_t(lane)];
    });
  }

  // Sends, and waits until the message has left or was dropped.
  void flush(NodeId to, const Bytes& message) {
    env.network().send(to, Lane::kControl, message);
    while (env.network().queued_bytes(to, Lane::kControl) > 0) std::this_thread::sleep_for(1ms);
  }

  RealEnv env;
  std::unique_ptr<Signal> arrived = env.make_signal();
  std::array<std::vector<Bytes>, kLanes> heard;
};

class TcpNetworkTest : public testing::Test {
 protected:
  Options options(NodeId self, const std::string& keys = "") {
    Options options{.self = self, .dir = scratch_ / std::to_string(folders_++), .cluster = "test"};
    if (keys.empty()) return options;
    if (!exists(scratch_ / keys)) create_credentials(scratch_ / keys, {});
    options.tls = std::make_shared<Tls>(scratch_ / keys);
    return options;
  }

  // A connection made by hand that has sent `bytes`.
  tcp::socket call(const Peer& peer, const Bytes& bytes) {
    tcp::socket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), HostPort::parse(peer.env.address()).port});
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  static Bytes frame(const Bytes& message) {
    return Bytes(frame_header(message.size()).data(), sizeof(FrameHeader)) + message;
  }

  tcp::socket call_as_node(const Peer& peer) {
    const Preamble preamble;
    tcp::socket socket =
        call(peer, Bytes(reinterpret_cast<const char*>(&preamble), sizeof preamble) +
                       frame(wire::encode(Hello{"test", 7, 0, "127.0.0.1:0"})));
    FrameHeader welcome;
    asio::read(socket, asio::buffer(welcome));
    return socket;
  }

  static bool is_hung_up(tcp::socket& socket) {
    boost::system::error_code error;
    char byte = 0;
    return socket.read_some(asio::buffer(&byte, 1), error) == 0;
  }

  // How long the other end, which is in this process too, lets data go unacknowledged.
  static Duration callers_limit(const tcp::socket& accepted) {
    unsigned limit_ms = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int socket = std::stoi(entry.path().filename());
      tcp::endpoint local;
      socklen_t size = local.capacity();
      if (getsockname(socket, local.data(), &size) != 0) continue;
      if (local != accepted.remote_endpoint()) continue;
      size = sizeof limit_ms;
      getsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &limit_ms, &size);
    }
    return limit_ms * 1ms;
  }

  ScratchFolder scratch_;
  int folders_ = 0;
  asio::io_context context_;
};

TEST_F(TcpNetworkTest, MessagesOfAnySizeArriveWholeAndInOrder) {
  std::vector<Bytes> messages;
  for (size_t i = 0; i < 3000; ++i) {
    const size_t size = i % 1000 == 999 ? 5'000'000 : i % 20 == 0 ? i * 37 : i % 300;
    for (Bytes& message = messages.emplace_back(size, '\0'); char& byte : message) {
      byte = static_cast<char>((&byte - message.data()) % 251 + i);
    }
  }
  for (const std::string keys : {"", "keys"}) {
    Peer sender(options(0, keys));
    Peer receiver(options(1, keys));
    sender.env.network().set_address(1, receiver.env.address());
    for (const Lane lane : {Lane::kControl, Lane::kRound, Lane::kBulk}) {
      sender.env.network().send(1, lane, messages[0]);
      receiver.await(1, lane);
      for (size_t i = 1; i < messages.size(); ++i) sender.env.network().send(1, lane, messages[i]);
      EXPECT_TRUE(receiver.await(messages.size(), lane) == messages);
      EXPECT_EQ(receiver.env.network().received_bytes(lane), sender.env.network().sent_bytes(lane));
    }
  }
}

TEST_F(TcpNetworkTest, TheLaneFinishesAWriteThatItsSenderBegan) {
  for (const std::string keys : {"", "keys"}) {
    Peer sender(options(0, keys));
    Peer receiver(options(1, keys));
    Network& network = sender.env.network();
    network.set_address(1, receiver.env.address());
    std::vector<Bytes> messages{"first"};
    network.send(1, Lane::kRound, messages[0]);
    receiver.await(1, Lane::kRound);
    // The receiver reads nothing more while its lock is held, so the socket fills.
    receiver.env.locked([&] {
      for (size_t i = 0; i < 600; ++i) {
        network.send(1, Lane::kRound, messages.emplace_back(100'000 + i, static_cast<char>(i)));
      }
      EXPECT_GT(network.queued_bytes(1, Lane::kRound), 0);
    });
    EXPECT_TRUE(receiver.await(messages.size(), Lane::kRound) == messages);
  }
}

TEST_F(TcpNetworkTest, AnotherClusterAndAReplacedMachineAreTurnedAway) {
  Peer receiver(options(1));
  Peer old(options(0));
  Peer successor(options(0));
  receiver.env.network().set_badge({7, 1});
  for (Peer* caller : {&old, &successor})
    caller->env.network().set_address(1, receiver.env.address());
  old.env.network().set_badge({8, 1});
  old.flush(1, "foreign");
  old.env.network().set_badge({7, 1});
  old.flush(1, "member");
  ASSERT_EQ(receiver.await(1), std::vector<Bytes>{"member"});

  receiver.env.network().set_address(0, successor.env.address());
  receiver.env.network().expect(0, successor.env.address(), 2, 2);
  for (int i = 0; i < 3; ++i) old.flush(1, "replaced");
  successor.flush(1, "empty");
  EXPECT_EQ(receiver.await(2), (std::vector<Bytes>{"member", "empty"}));
  receiver.flush(0, "reply");
  EXPECT_EQ(successor.await(1), std::vector<Bytes>{"reply"});
}

TEST_F(TcpNetworkTest, ACallerFromBeforeAResumeIsAdmittedOnlyFromItsListedAddress) {
  Peer resumed(options(1));
  Peer original(options(0));
  Peer absent(options(0));
  resumed.env.network().set_badge({8, 1});
  resumed.env.network().set_lineage({7, 8});
  resumed.env.network().expect(0, absent.env.address(), 1, 1);
  for (Peer* caller : {&original, &absent}) {
    caller->env.network().set_badge({7, 5});
    caller->env.network().set_address(1, resumed.env.address());
    caller->flush(1, caller == &absent ? "absent" : "original");
  }
  EXPECT_EQ(resumed.await(1), std::vector<Bytes>{"absent"});
  resumed.flush(0, "catch up");
  EXPECT_EQ(absent.await(1), std::vector<Bytes>{"catch up"});
}

// The receiver learns only later which of the two is the member, and neither calls again.
TEST_F(TcpNetworkTest, AReplacedMachineThatCalledLastDoesNotKeepTheAddress) {
  Peer receiver(options(1));
  Peer old(options(0));
  Peer successor(options(0));
  old.env.network().set_badge({7, 1});
  size_t calls = 0;
  for (Peer* caller : {&successor, &old}) {
    caller->env.network().set_address(1, receiver.env.address());
    caller->flush(1, "call");
    receiver.await(++calls);
  }
  receiver.flush(0, "astray");
  ASSERT_EQ(old.await(1).size(), 1);

  receiver.env.network().expect(0, successor.env.address(), 2, 2);
  // The other's call has closed its connection, so a message is lost until it has noticed that.
  for (const Time end = std::chrono::steady_clock::now() + kPatience;
       receiver.await(calls + 1, Lane::kControl, 100ms).size() == calls;
       successor.flush(1, "again")) {
    ASSERT_LT(std::chrono::steady_clock::now(), end);
  }
  for (const Time end = std::chrono::steady_clock::now() + kPatience;
       successor.await(1, Lane::kControl, 100ms).empty(); receiver.flush(0, "reply")) {
    ASSERT_LT(std::chrono::steady_clock::now(), end);
  }
}

TEST_F(TcpNetworkTest, AConnectionToAReplacedMachineEndsWhenItsReplacementCalls) {
  Peer node(options(0));
  Peer old(options(1));
  Peer replacement(options(1));
  node.env.network().set_address(1, old.env.address());
  node.env.network().send(1, Lane::kControl, "before");
  ASSERT_EQ(old.await(1).size(), 1);

  replacement.env.network().set_address(0, node.env.address());
  replacement.env.network().send(0, Lane::kControl, "here");
  ASSERT_EQ(node.await(1).size(), 1);
  node.env.network().set_address(1, replacement.env.address());
  for (int tries = 0; tries < 200 && replacement.await(1, Lane::kControl, 100ms).empty(); ++tries) {
    node.env.network().send(1, Lane::kControl, "after");
  }
  EXPECT_FALSE(replacement.await(1, Lane::kControl, 0s).empty());
}

TEST_F(TcpNetworkTest, ADialUnderWayFollowsANewAddress) {
  Peer node(options(0));
  Peer replacement(options(1));
  tcp::acceptor frozen(context_, {asio::ip::address_v4::loopback(), 0});
  node.env.network().set_address(1, to_address(frozen.local_endpoint()));
  node.env.network().send(1, Lane::kControl, "waiting");
  tcp::socket old = frozen.accept();

  node.env.network().set_address(1, replacement.env.address());
  boost::system::error_code hung_up;
  asio::write(old, asio::buffer(frame("")), hung_up);
  EXPECT_EQ(replacement.await(1), std::vector<Bytes>{"waiting"});
}

TEST_F(TcpNetworkTest, ANamesSecondEndpointIsTriedIfItsFirstIsSilent) {
  Peer receiver(options(1));
  tcp::acceptor full(context_, {asio::ip::address_v4::loopback(), 0});
  full.listen(0);
  tcp::socket queued(context_);
  queued.connect(full.local_endpoint());
  Whereabouts::Endpoints both = {
      full.local_endpoint(),
      {asio::ip::address_v4::loopback(), HostPort::parse(receiver.env.address()).port}};

  const Identity identity{.cluster = "test", .address = "127.0.0.1:1"};
  Link link(context_, identity, 1, Lane::kControl, 0s, [&both](const HostPort&) { return both; });
  link.set_address("name:1");
  link.push("hello");
  link.flush();
  std::thread lane([this] { context_.run(); });
  EXPECT_EQ(receiver.await(1), std::vector<Bytes>{"hello"});
  context_.stop();
  lane.join();
}

TEST_F(TcpNetworkTest, ANodeReachesItselfAndAnyoneWhoCalled) {
  Peer first(options(0));
  Peer second(options(1));
  first.env.network().set_address(1, second.env.address());
  first.flush(1, "ping");
  second.await(1);
  second.flush(0, "pong");
  first.await(1);
  first.flush(0, "note");
  EXPECT_EQ(first.await(2), (std::vector<Bytes>{"pong", "note"}));
}

TEST_F(TcpNetworkTest, APeerThatReturnsIsReached) {
  Peer sender(options(0));
  Options receiving = options(1);
  std::optional<Peer> receiver(receiving);
  receiving.listen = receiver->env.address();
  sender.env.network().set_address(1, receiving.listen);
  sender.flush(1, "before");
  receiver->await(1);
  receiver.reset();
  for (int i = 0; i < 4; ++i) sender.flush(1, "lost");
  receiver.emplace(receiving);
  sender.flush(1, "after");
  EXPECT_EQ(receiver->await(1), std::vector<Bytes>{"after"});
}

TEST_F(TcpNetworkTest, ALargeClusterKeepsMessagesForAPeerThatIsSlowToConnect) {
  // The kernel ignores callers while a backlog is full.
  tcp::acceptor acceptor(context_, {asio::ip::address_v4::loopback(), 0});
  acceptor.listen(0);
  tcp::socket(context_).connect(acceptor.local_endpoint());
  Peer sender(options(0));
  for (NodeId peer = 1; peer < 1000; ++peer) {
    sender.env.network().set_address(peer, to_address(acceptor.local_endpoint()));
  }
  sender.env.network().send(1, Lane::kControl, "kept");
  std::this_thread::sleep_for(2200ms);  // A small cluster has given up by now.
  ASSERT_GT(sender.env.network().queued_bytes(1, Lane::kControl), 0);

  acceptor.accept();
  tcp::socket socket = acceptor.accept();
  asio::write(socket, asio::buffer(frame("")));
  Bytes received;
  asio::read_until(socket, asio::dynamic_buffer(received), frame("kept"));
}

TEST_F(TcpNetworkTest, APeerCanBeDialledWithNothingToSend) {
  tcp::acceptor acceptor(context_, {asio::ip::address_v4::loopback(), 0});
  Peer sender(options(0));
  sender.env.network().set_address(1, to_address(acceptor.local_endpoint()));
  sender.env.network().dial(1, Lane::kBulk);
  Preamble preamble;
  tcp::socket socket = acceptor.accept();
  asio::read(socket, asio::buffer(&preamble, sizeof preamble));
  EXPECT_EQ(Lane(preamble.lane), Lane::kBulk);
}

TEST_F(TcpNetworkTest, ABreakIsReportedAndCountsOnlyIfThePeerIsStillThere) {
  tcp::acceptor acceptor(context_, {asio::ip::address_v4::loopback(), 0});
  std::atomic<int> drops = 0;
  Peer sender(options(0));
  Network& network = sender.env.network();
  network.set_drop_handler([&](NodeId, Lane, Drop) { ++drops; });
  network.set_address(1, to_address(acceptor.local_endpoint()));
  const auto accept = [&] {
    tcp::socket socket = acceptor.accept();
    asio::write(socket, asio::buffer(frame("")));
    return socket;
  };
  const auto comes_to = [&](absl::FunctionRef<bool()> holds) {
    for (const Time end = sender.env.now() + kPatience; sender.env.now() < end;) {
      if (holds()) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  };
  network.send(1, Lane::kRound, "first");
  tcp::socket socket = accept();
  ASSERT_TRUE(comes_to([&] { return network.queued_bytes(1, Lane::kRound) == 0; }));
  EXPECT_EQ(std::chrono::floor<std::chrono::seconds>(callers_limit(socket)), kUnacknowledgedLimit);
  socket.close();
  socket = accept();
  EXPECT_TRUE(comes_to([&] { return network.take_transmissions(1).breaks == 1; }));
  acceptor.close();
  socket.close();
  EXPECT_TRUE(comes_to([&] { return drops == 2 && network.has_refused(1, 1h); }));
  EXPECT_EQ(network.take_transmissions(1).breaks, 0);
}

TEST_F(TcpNetworkTest, APortThatNobodyListensAtIsNoted) {
  tcp::socket unlistened(context_, {asio::ip::address_v4::loopback(), 0});
  Peer sender(options(0));
  Network& network = sender.env.network();
  network.set_address(1, to_address(unlistened.local_endpoint()));
  EXPECT_FALSE(network.has_refused(1, 1h));
  const Time began = sender.env.now();
  network.dial(1, Lane::kControl);
  while (!network.has_refused(1, 1h) && sender.env.now() < began + kPatience) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_TRUE(network.has_refused(1, 1h));
  EXPECT_FALSE(network.has_refused(1, 0s));
}

TEST_F(TcpNetworkTest, PulsesNeedNoLockAndAreNoMessages) {
  Peer watcher(options(0));
  Peer watched(options(1));
  watched.env.network().set_address(0, watcher.env.address());
  watcher.env.network().exchange_pulses({1});
  const auto gap_becomes = [&](absl::FunctionRef<bool(Duration)> is_wanted) {
    for (const Time deadline = watcher.env.now() + kPatience; watcher.env.now() < deadline;) {
      if (is_wanted(watcher.env.network().pulse_gap(1))) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  };
  watched.env.locked([&] {
    watched.env.network().exchange_pulses({0});
    EXPECT_TRUE(gap_becomes([](Duration gap) { return gap > 0s; }));
    watched.env.network().exchange_pulses({});
    EXPECT_TRUE(gap_becomes([](Duration gap) { return gap > 2 * kPulsePeriod; }));
    watched.env.network().exchange_pulses({0});
    EXPECT_TRUE(gap_becomes([](Duration gap) { return gap <= kPulsePeriod; }));
  });
  EXPECT_TRUE(watcher.await(1, Lane::kRead, 0s).empty());
}

TEST_F(TcpNetworkTest, OnlyTheRightNodeWithTheRightKeysIsHeard) {
  Peer receiver(options(1, "keys"));
  const auto attempt = [&](const Options& options, NodeId to, const Bytes& message) {
    Peer sender(options);
    sender.env.network().set_address(to, receiver.env.address());
    sender.flush(to, message);
  };
  Options stranger = options(0, "keys");
  stranger.cluster = "other";
  attempt(stranger, 1, "another cluster");
  attempt(options(0, "keys"), 2, "meant for another node");
  attempt(options(0), 1, "no keys");
  // This caller trusts the receiver, so it is the receiver that must object.
  const Options foreign = options(0, "foreign");
  copy_file(scratch_ / "keys/ca.pem", scratch_ / "foreign/ca.pem",
            std::filesystem::copy_options::overwrite_existing);
  attempt(foreign, 1, "foreign keys");
  attempt(options(0, "keys"), 1, "right");
  EXPECT_EQ(receiver.await(1), std::vector<Bytes>{"right"});
}

// Signs the node's certificate again, for these days from now.
void redate(const std::filesystem::path& keys, long first_day, long last_day) {
  const auto open = [&](const char* name, const char* mode) {
    return std::unique_ptr<BIO, int (*)(BIO*)>(BIO_new_file((keys / name).c_str(), mode), BIO_free);
  };
  X509* certificate = PEM_read_bio_X509(open("node.pem", "r").get(), nullptr, nullptr, nullptr);
  EVP_PKEY* key = PEM_read_bio_PrivateKey(open("ca.key", "r").get(), nullptr, nullptr, nullptr);
  X509_gmtime_adj(X509_getm_notBefore(certificate), first_day * 86'400);
  X509_gmtime_adj(X509_getm_notAfter(certificate), last_day * 86'400);
  EXPECT_GT(X509_sign(certificate, key, EVP_sha256()), 0);
  PEM_write_bio_X509(open("node.pem", "w").get(), certificate);
  EVP_PKEY_free(key);
  X509_free(certificate);
}

TEST_F(TcpNetworkTest, ACertificateMayBeAheadOfTheClockButNotBehindIt) {
  Peer receiver(options(1, "keys"));
  for (const long first_day : {-900, 7}) {
    redate(scratch_ / "keys", first_day, first_day + 820);
    Peer sender(options(0, "keys"));
    sender.env.network().set_address(1, receiver.env.address());
    sender.flush(1, std::to_string(first_day));
  }
  EXPECT_EQ(receiver.await(1), std::vector<Bytes>{"7"});
}

TEST_F(TcpNetworkTest, AnOlderConnectionDeliversNothingAfterANewerOne) {
  Peer receiver(options(0));
  tcp::socket older = call_as_node(receiver);
  tcp::socket newer = call_as_node(receiver);
  asio::write(older, asio::buffer(frame("old")));
  EXPECT_TRUE(is_hung_up(older));
  asio::write(newer, asio::buffer(frame("new")));
  EXPECT_EQ(receiver.await(1), std::vector<Bytes>{"new"});
}

TEST_F(TcpNetworkTest, BadBytesEndOnlyTheirConnection) {
  Peer receiver(options(0));
  tcp::socket browser = call(receiver, "GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(is_hung_up(browser));
  tcp::socket oversized = call_as_node(receiver);
  asio::write(oversized, asio::buffer(frame_header(kMaxMessageBytes + 1)));
  EXPECT_TRUE(is_hung_up(oversized));
  tcp::socket good = call_as_node(receiver);
  asio::write(good, asio::buffer(frame("fine")));
  EXPECT_EQ(receiver.await(1), std::vector<Bytes>{"fine"});
}

TEST(HostPort, ParsesNamesAndBothKindsOfAddress) {
  EXPECT_EQ(HostPort::parse("alpha:7000").host, "alpha");
  EXPECT_EQ(HostPort::parse("[::1]:7000").host, "::1");
  EXPECT_EQ(HostPort::parse("127.0.0.1:65535").port, 65535);
  for (const char* bad : {"", "7000", ":7000", "alpha", "alpha:", "alpha:65536", "alpha:7x"}) {
    EXPECT_THROW(HostPort::parse(bad), Error) << bad;
  }
}

TEST_F(TcpNetworkTest, CountsEachPacketOnce) {
  Peer sender(options(0));
  Peer receiver(options(1));
  Network& network = sender.env.network();
  network.set_address(1, receiver.env.address());
  for (size_t sent = 1; sent <= 3; ++sent) {
    sender.flush(1, "a");
    ASSERT_EQ(receiver.await(sent).size(), sent);
  }
  EXPECT_GE(network.take_transmissions(1).sent, 3);
  EXPECT_EQ(network.take_transmissions(1).sent, 0);
}

}  // namespace
}  // namespace tidecp::os

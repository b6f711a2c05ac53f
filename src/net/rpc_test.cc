#include "net/rpc.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"

namespace tidecp::net {
namespace {

struct Halve {
  static constexpr MessageKind kKind = 15;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = uint32_t;
  uint32_t number;
  Duration delay;
};

constexpr ErrorKind kOdd{Code::kInvalid, "odd"};

struct Bulk {
  static constexpr MessageKind kKind = 14;
  static constexpr Lane kLane = Lane::kBulk;
  Bytes bytes;
};

TEST(Rpc, AMessagePastTheNetworksLimitArrivesWholeAndInOrder) {
  std::vector<std::pair<size_t, char>> arrived;
  sim::World world(1);
  Rpc* sender = nullptr;
  for (NodeId id = 0; id < 2; ++id) {
    world.machine(id).start([&, id](Env& env) {
      auto rpc = std::make_shared<Rpc>(env, id);
      rpc->on<Bulk>([&](NodeId, const Bulk& bulk) {
        arrived.emplace_back(bulk.bytes.size(), bulk.bytes.back());
      });
      if (id == 0) sender = rpc.get();
      return rpc;
    });
  }
  world.run_for(1ms);
  world.call(0, [&] {
    sender->send(1, Bulk{Bytes(kMaxMessageBytes, 'a')});
    sender->send(1, Bulk{"b"});
  });
  world.run_for(60s);
  EXPECT_EQ(arrived, (decltype(arrived){{kMaxMessageBytes, 'a'}, {1, 'b'}}));
}

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    for (NodeId id = 0; id < 2; ++id) {
      world_.machine(id).start([this, id](Env& env) {
        auto rpc = std::make_shared<Rpc>(env, id);
        rpc->serve<Halve>([&env](NodeId, const Halve& request) {
          env.sleep(request.delay);
          if (request.number % 2 != 0) throw Error(kOdd, "it is odd");
          return request.number / 2;
        });
        if (id == 0) caller_ = rpc.get();
        return rpc;
      });
    }
    world_.run_for(1ms);
  }

  using Result = std::variant<uint32_t, Code>;

  Result call(const Halve& request) {
    Result result;
    try {
      world_.call(0, [&] { result = caller_->call(1, request, 1s); });
    } catch (const Error& error) {
      result = error.code();
    }
    return result;
  }

  Rpc* caller_ = nullptr;
  sim::World world_{1};
};

TEST_F(RpcTest, ACallGivesItsOwnReplyOrErrorOrTimesOut) {
  EXPECT_EQ(call({3}), Result(Code::kInvalid));
  EXPECT_EQ(call({8, 1100ms}), Result(Code::kUnavailable));
  EXPECT_EQ(call({6, 500ms}), Result(3U));
}

TEST_F(RpcTest, AnErrorKeepsItsKindAndItsText) {
  std::optional<Error> failure;
  try {
    world_.call(0, [&] { caller_->call(1, Halve{3}, 1s); });
  } catch (const Error& error) {
    failure = error;
  }
  ASSERT_TRUE(failure);
  EXPECT_EQ(failure->kind(), kOdd);
  EXPECT_STREQ(failure->what(), "it is odd");
}

TEST_F(RpcTest, AFloodOfRequestsIsRefusedAndThenServiceResumes) {
  size_t refused = 0;
  world_.call(0, [&] {
    Calls<Halve> calls(*caller_);
    for (int i = 0; i < 5000; ++i) calls.add(1, {2, 1s});
    while (const auto answer = calls.next(kNever)) {
      refused += answer->error && answer->error->code() == Code::kBusy;
    }
  });
  EXPECT_EQ(refused, 5000 - 2 * kMaxNodes);
  EXPECT_EQ(call({6}), Result(3U));
}

TEST_F(RpcTest, BytesThatDoNotDecodeAreDropped) {
  for (const Bytes message : {"", "\xff", "\x01", "\x0f", "\x0f\x01\xff", "\x7f"}) {
    world_.machine(0).network().send(1, Lane::kControl, message);
  }
  EXPECT_EQ(call({6}), Result(3U));
}

struct Count {
  static constexpr MessageKind kKind = 16;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRepeatable = true;
  using Reply = int;  // How often it has been served.
};

int times_served(Duration delay, const std::function<bool(MessageKind)>& is_lost) {
  int served = 0;
  int reply = 0;
  Rpc* caller = nullptr;
  sim::World world(1);
  for (NodeId id = 0; id < 2; ++id) {
    world.machine(id).start([&, id](Env& env) {
      auto rpc = std::make_shared<Rpc>(env, id);
      rpc->serve<Count>([&](NodeId, Count) {
        env.sleep(3s);
        return ++served;
      });
      if (id == 0) caller = rpc.get();
      return rpc;
    });
  }
  world.run_for(1ms);
  for (const NodeId id : {0, 1}) world.fabric().delay(id, delay);
  world.fabric().set_filter(
      [&](NodeId, NodeId, Lane, BytesView message) { return !is_lost(message[0]); });
  world.call(0, [&] { reply = caller->call(1, Count(), 30s); });
  world.run_for(30s);
  EXPECT_EQ(reply, served);
  return served;
}

TEST(Rpc, ARepeatableRequestIsRepeatedOnlyIfItOrItsReplyWasLost) {
  for (const Duration delay : {0s, 4s}) {
    const auto first_of = [](MessageKind lost) {
      return [lost, seen = 0](MessageKind kind) mutable { return kind == lost && ++seen == 1; };
    };
    EXPECT_EQ(times_served(delay, [](MessageKind) { return false; }), 1);
    EXPECT_EQ(times_served(delay, first_of(Count::kKind)), 1);
    EXPECT_EQ(times_served(delay, first_of(0)), 2);
  }
}
}  // namespace
}  // namespace tidecp::net

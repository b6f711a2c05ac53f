#include "intake/stripe_writer.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/ledger/messages.h"
#include "env/sim/world.h"

namespace tidecp::intake {
namespace {

constexpr NodeId kNodes = 41;
constexpr size_t kBatches = 16;
constexpr size_t kBatchBytes = 1 << 20;

// Node 0 gets a backlog all at once, and the leader admits each stripe that it is offered.
class Backlog : public testing::Test {
 protected:
  struct Node {
    Node(Env& env, NodeId id, std::vector<consensus::Member> founders)
        : rpc(env, id),
          ledger(rpc, {std::move(founders)}),
          store(rpc, id + 1, {}),
          writer(rpc, ledger, store) {}

    void start() {
      rpc.on<ledger::PleaseAdmit>([this](NodeId, ledger::PleaseAdmit request) {
        rpc.env().spawn(
            [this, request] { ledger.propose(ledger::Advance{.admit = {request.offer}}); });
      });
      store.start();
      ledger.consensus().start();
      writer.start();
    }

    net::Rpc rpc;
    ledger::Ledger ledger;
    fragments::Store store;
    StripeWriter writer;
  };

  void found(NodeId workers) {
    spdlog::set_level(spdlog::level::err);
    std::vector<consensus::Member> founders(kNodes);
    for (NodeId id = 0; id < kNodes; ++id) founders[id] = {id, "host:1", true};
    for (NodeId id = 0; id < kNodes; ++id) {
      world_.machine(id).start([=, this](Env& env) {
        auto node = std::make_shared<Node>(env, id, founders);
        if (id == 0) node_ = node.get();
        env.spawn([node = node.get()] { node->start(); });
        return node;
      });
    }
    world_.run_for(10s);
    ASSERT_TRUE(world_.call(0, [&] {
      node_->ledger.consensus().found();
      ledger::Attempt attempt;
      for (NodeId id = 0; id < kNodes; ++id) {
        node_->ledger.propose(ledger::Boot{id, id + 1});
        if (id < workers) attempt.workers.push_back(id);
      }
      node_->ledger.propose(attempt);
    }));
  }

  // Returns those that were refused. All others must be admitted.
  std::vector<uint64_t> submit(const std::vector<uint64_t>& seqs) {
    std::vector<std::shared_ptr<const StripeWriter::Ticket>> tickets;
    world_.call(0, [&] {
      for (const uint64_t seq : seqs) {
        tickets.push_back(node_->writer.submit({{{"p", seq}, seq, 1}, Bytes(kBatchBytes, 'x')}));
      }
    });
    EXPECT_TRUE(world_.run_until([&] { return node_->writer.waiting_batches() == 0; }, 60s));
    EXPECT_EQ(node_->writer.waiting_entries(), 0);
    world_.run_for(10s);
    std::vector<uint64_t> refused;
    for (const auto& ticket : tickets) {
      const ledger::BatchId& id = ticket->batch.stub.id;
      EXPECT_EQ(covers(node_->ledger.state().batches.admitted, id), !ticket->failure) << id.seq;
      if (!ticket->failure) continue;
      EXPECT_EQ(ticket->failure->code(), Code::kBusy);
      refused.push_back(id.seq);
    }
    return refused;
  }

  static std::vector<uint64_t> from(uint64_t first) {
    std::vector<uint64_t> seqs;
    while (first < kBatches) seqs.push_back(first++);
    return seqs;
  }

  Node* node_ = nullptr;
  sim::World world_{1};
};

TEST_F(Backlog, IsStoredWholeWhileAllNodesWork) {
  ASSERT_NO_FATAL_FAILURE(found(kNodes));
  EXPECT_TRUE(submit(from(0)).empty());
  EXPECT_EQ(node_->writer.surcharge(), 1);
}

TEST_F(Backlog, AtABareMajorityItsEndIsRefusedAndMayBeSentAgain) {
  ASSERT_NO_FATAL_FAILURE(found(kNodes / 2 + 1));
  // Each batch is copied 21 times. One is under way, and 13 more reach the bound.
  const std::vector<uint64_t> refused = submit(from(0));
  EXPECT_EQ(refused, from(14));
  EXPECT_GT(node_->writer.surcharge(), 1);
  EXPECT_TRUE(submit(refused).empty());
}

}  // namespace
}  // namespace tidecp::intake

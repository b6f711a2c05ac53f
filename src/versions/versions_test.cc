#include <gtest/gtest.h>

#include <numeric>

#include "env/sim/world.h"
#include "versions/holder.h"
#include "versions/reader.h"

namespace tidecp::versions {
namespace {

constexpr int kModes = 3;
constexpr size_t kWidth = 6;

struct Node {
  Node(Env& env, NodeId id) : rpc(env, id), holder(rpc), reader(rpc, holder) {}

  net::Rpc rpc;
  Holder holder;
  Reader reader;
};

// Workers that stage versions of a model, which `whole` holds in one piece to compare with. The
// node after the last worker only reads.
class Cluster {
 public:
  explicit Cluster(size_t workers, uint64_t seed = 1)
      : outsider(workers), nodes_(workers + 1), own_(workers, whole), world(seed) {
    std::vector<NodeId> ids(workers);
    std::iota(ids.begin(), ids.end(), 0);
    location.placement = std::make_shared<partition::Placement>(partition::Placement::even(ids, 3));
    location.workers = std::make_shared<std::vector<NodeId>>(ids);
    for (NodeId id = 0; id <= workers; ++id) {
      world.machine(id).start([this, id](Env& env) {
        auto node = std::make_shared<Node>(env, id);
        nodes_[id] = node.get();
        return node;
      });
    }
    world.run_for(100ms);
  }

  void change(int mode, size_t count, uint64_t labels) {
    std::vector<Key> keys(count);
    tensor::Matrix values(count, kWidth);
    for (size_t i = 0; i < count; ++i) {
      keys[i].low = world.random().next() % labels;
      for (int j = 0; j < 3; ++j) {
        values(i, world.random().next() % kWidth) = float(world.random().next() % 5000) - 2500;
      }
    }
    add(factors::Rows(kModes, kWidth).with(mode, keys, values));
  }

  void add(const factors::Rows& changed) {
    whole = whole.with(changed);
    const auto parts = changed.split(
        own_.size(), [this](Position position) { return location.placement->owner_at(position); });
    for (NodeId id = 0; id < own_.size(); ++id) own_[id] = own_[id].with(parts[id]);
  }

  void stage(NodeId id, absl::FunctionRef<bool()> abandoned = [] { return false; }) {
    world.call(id, [&] {
      nodes_[id]->holder.stage(location.version, location.attempt, own_[id], location.backup_of(id),
                               abandoned);
    });
  }

  // Rows are changed all over, and sent ahead, while a version goes on from the old ones.
  void change_ahead(size_t count, uint64_t labels) {
    auto other = std::pair(whole, own_);
    change(0, count, labels);
    for (const NodeId id : *location.workers) {
      world.call(id, [&] {
        holder(id).send_ahead(location.attempt, own_[id], *location.backup_of(id),
                              [] { return false; });
      });
    }
    std::swap(other.first, whole);
    std::swap(other.second, own_);
    change(0, 10, labels);
    EXPECT_LT(publish(), count);
    expect_readable();
    std::tie(whole, own_) = other;
  }

  // Returns the bytes that staging sent.
  uint64_t publish() {
    const uint64_t before = sent_bytes();
    ++location.version;
    for (const NodeId id : *location.workers) stage(id);
    return sent_bytes() - before;
  }

  void fill(size_t rows) {
    for (int mode = 0; mode < kModes; ++mode) change(mode, mode == 0 ? rows : 300, 10 * rows);
    publish();
  }

  void keep_from(Version first) {
    for (const NodeId id : *location.workers) {
      world.call(id, [&] {
        nodes_[id]->holder.keep_only([&](Version version, uint64_t) { return version >= first; });
      });
    }
  }

  template <class Body>
  auto read(Body body, std::optional<NodeId> through = {}) {
    const NodeId id = through.value_or(outsider);
    std::optional<decltype(body(nodes_[id]->reader))> result;
    world.call(id, [&] { result = body(nodes_[id]->reader); });
    return *std::move(result);
  }

  Top expected_top(size_t component, size_t k) const {
    return {whole.top(0, component, k), whole.top(1, component, k), whole.top(2, component, k)};
  }

  void expect_readable(std::optional<NodeId> through = {}) {
    const factors::Table all = whole.page(0, {}, SIZE_MAX);
    read(
        [&](Reader& reader) {
          const std::vector<Key> keys = {all.keys[0], {9, 9}, all.keys[77], all.keys.back()};
          const auto rows = reader.rows(location, 0, keys);
          for (size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(rows[i], whole.find(0, keys[i]));
          EXPECT_EQ(reader.top(location, 2, 10), expected_top(2, 10));
          EXPECT_EQ(reader.top(location, 0, kMaxTop), expected_top(0, kMaxTop));
          EXPECT_EQ(reader.tops(location, 64).at(5), expected_top(5, 64));

          const auto factor = reader.factor(location, 0, Length::kShort);
          EXPECT_EQ(factor->size(), all.keys.size());
          size_t at = 0;
          for (factors::Table page; !(page = factor->next()).keys.empty();) {
            for (size_t i = 0; i < page.keys.size(); ++i, ++at) {
              EXPECT_EQ(page.keys[i], all.keys.at(at));
              EXPECT_TRUE(std::ranges::equal(page.values.row(i), all.values.row(at)));
            }
          }
          EXPECT_EQ(at, all.keys.size());

          const std::vector<Range> tiles = {location.placement->range(2),
                                            location.placement->range(0)};
          EXPECT_TRUE(wire::encode(reader.fetch(location, 0, tiles)) ==
                      wire::encode(whole.within(tiles)));
          return true;
        },
        through);
  }

  Env& env(NodeId id) { return nodes_[id]->rpc.env(); }
  Holder& holder(NodeId id) { return nodes_[id]->holder; }

  uint64_t sent_bytes() {
    uint64_t bytes = 0;
    for (NodeId id = 0; id <= outsider; ++id) {
      bytes += world.machine(id).network().sent_bytes(Lane::kRound);
    }
    return bytes;
  }

  const NodeId outsider;
  Location location{.attempt = 1};
  factors::Rows whole{kModes, kWidth};

 private:
  std::vector<Node*> nodes_;
  std::vector<factors::Rows> own_;

 public:
  sim::World world;
};

std::optional<Code> failure(absl::FunctionRef<void()> body) {
  try {
    body();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

std::optional<Code> top_failure(Cluster& cluster, const Location& location, size_t component = 1) {
  return failure(
      [&] { cluster.read([&](Reader& reader) { return reader.top(location, component, 5); }); });
}

TEST(Versions, OldOnesMustLeaveMemoryOnceTheirReplacedRowsPassTheBudget) {
  Cluster cluster(1);
  cluster.fill(20'000);
  for (int round = 0; round < 5; ++round) {
    cluster.change(0, 10, 1000);
    cluster.publish();
  }
  EXPECT_EQ(cluster.holder(0).oldest_that_fits(0), 0) << "they share nearly all rows";
  for (int flush = 0; flush < 8; ++flush) {
    cluster.change(0, 200'000, 200'000);
    cluster.publish();
  }
  const Version oldest = cluster.holder(0).oldest_that_fits(0);
  EXPECT_GT(oldest, 6);
  EXPECT_LT(oldest, cluster.location.version);
  EXPECT_EQ(cluster.holder(0).oldest_that_fits(20.0 * cluster.whole.bytes()), 0);
}

TEST(Versions, AShareThatDoesNotFitIsReadFromTheVaultInPieces) {
  Cluster cluster(1);
  cluster.fill(200'000);
  const Bytes stored = wire::encode(cluster.whole);
  size_t whole_reads = 0;
  const auto scan = [&](const Holding&, Vault::Take take) {
    size_t at = 0;
    wire::Stream stream([&] {
      return stored.substr(std::exchange(at, std::min(at + 99'999, stored.size())), 99'999);
    });
    factors::Rows::read_in_pieces(stream, take);
  };
  cluster.holder(cluster.outsider)
      .fall_back_on({.has = [](const Holding&) { return true; },
                     .read = [&](const Holding&) { return ++whole_reads, cluster.whole; },
                     .is_away = [](NodeId) { return true; },
                     .fits = [](const Holding&) { return false; },
                     .scan = scan});
  cluster.world.machine(0).crash();
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.read([&](Reader& reader) { return reader.top(cluster.location, 1, 5); }),
            cluster.expected_top(1, 5));
  EXPECT_EQ(whole_reads, 0);
  cluster.expect_readable();
}

TEST(Versions, LookupsThatWaitForTheVaultShareAPass) {
  Cluster cluster(1);
  cluster.fill(200'000);
  Env& env = cluster.env(cluster.outsider);
  size_t passes = 0;
  const auto scan = [&](const Holding&, Vault::Take take) {
    ++passes;
    env.sleep(300ms);
    take(cluster.whole);
  };
  cluster.holder(cluster.outsider)
      .fall_back_on({.has = [](const Holding&) { return true; },
                     .is_away = [](NodeId) { return true; },
                     .fits = [](const Holding&) { return false; },
                     .scan = scan});
  cluster.world.machine(0).crash();
  cluster.world.run_for(1s);
  const std::vector<Key> keys = cluster.whole.page(0, {}, 30).keys;
  size_t answers = 0;
  cluster.read([&](Reader& reader) {
    for (size_t i = 0; i < 50; ++i) {
      env.spawn([&, key = keys[i % keys.size()]] {
        EXPECT_EQ(reader.rows(cluster.location, 0, {&key, 1})[0], cluster.whole.find(0, key));
        ++answers;
      });
    }
    return true;
  });
  cluster.world.run_for(60s);
  EXPECT_EQ(answers, 50);
  EXPECT_LE(passes, 2);
}

TEST(Versions, EverySizeOfClusterReadsTheSameRowsBeforeAndAfterAFailure) {
  for (const size_t workers : {1, 2, 5, 40}) {
    Cluster cluster(workers);
    cluster.fill(50000);
    cluster.expect_readable();
    cluster.expect_readable(/*through=*/0);
    if (workers == 1) continue;
    for (int round = 0; round < 10; ++round) {
      cluster.change(0, 3000, 500000);
      cluster.publish();
    }
    cluster.world.machine(0).crash();
    cluster.expect_readable();
    cluster.world.machine(0).restart();
    cluster.expect_readable();
  }
}

TEST(Versions, LongSharesTravelInPiecesOverANetworkThatLoses) {
  Cluster cluster(2);
  cluster.world.fabric().conditions().break_chance = 0.05;
  cluster.fill(700000);
  cluster.world.machine(0).crash();
  cluster.expect_readable();
}

TEST(Versions, StagingSendsTheBatchEvenAcrossMerges) {
  Cluster cluster(3);
  cluster.fill(30000);
  for (int round = 0; round < 100; ++round) {
    cluster.change(0, 500, 300000);
    EXPECT_LT(cluster.publish(), 500 * 22);
    cluster.keep_from(cluster.location.version);
  }
  cluster.world.machine(1).restart();
  cluster.world.run_for(1s);
  EXPECT_GT(cluster.publish(), 30000 * 10);
  cluster.world.machine(0).crash();
  cluster.expect_readable();
}

TEST(Versions, RowsThatWereSentAheadAreNotSentAgainAndAreNotKept) {
  Cluster cluster(3);
  cluster.fill(20'000);
  cluster.change_ahead(10'000, 200'000);
  cluster.change(0, 10, 200'000);
  EXPECT_LT(cluster.publish(), 10'000);
  EXPECT_EQ(cluster.holder(0).size(), 2 * 3);

  cluster.change_ahead(10'000, 200'000);
  cluster.world.run_for(31s);
  cluster.keep_from(0);
  EXPECT_EQ(cluster.holder(0).size(), 2 * 4);
  EXPECT_GT(cluster.publish(), 100'000);
  cluster.world.machine(1).crash();
  cluster.expect_readable();
}

TEST(Versions, ASlowBackupIsWaitedForAndASilentOneIsNot) {
  Cluster cluster(2);
  cluster.world.machine(1).conditions().compute = 20s;
  cluster.change(0, 1000, 5000);
  cluster.stage(0);

  cluster.world.machine(1).pause();
  EXPECT_EQ(failure([&] { cluster.stage(0); }), Code::kUnavailable);
  const Time give_up = cluster.world.now() + 100ms;
  EXPECT_EQ(failure([&] { cluster.stage(0, [&] { return cluster.world.now() > give_up; }); }),
            Code::kUnavailable);
  EXPECT_LT(cluster.world.now(), give_up + 100ms);
}

TEST(Versions, StagingAgainReplacesBothCopies) {
  Cluster cluster(3);
  cluster.fill(1000);
  cluster.change(0, 1000, 10000);
  --cluster.location.version;
  cluster.publish();
  cluster.world.machine(0).crash();
  cluster.expect_readable();
}

TEST(Versions, ACopyThatLosesItsBaseOnTheWayStartsOver) {
  Cluster cluster(1);
  cluster.fill(1000);
  cluster.fill(400000);
  sim::World& world = cluster.world;
  const NodeId to = cluster.outsider;
  Holder::Sent last;
  world.call(0, [&] { cluster.holder(0).copy_again({1, 1, 0}, to, last); });

  const uint64_t two_pieces = cluster.sent_bytes() + (2 << 20);
  world.spawn([&] {
    ASSERT_TRUE(world.run_until([&] { return cluster.sent_bytes() > two_pieces; }, 10s, 10us));
    world.call(to, [&] {
      EXPECT_FALSE(cluster.holder(to).holds({2, 1, 0}));
      cluster.holder(to).keep_only([](Version version, uint64_t) { return version == 2; });
    });
  });
  world.call(0, [&] { cluster.holder(0).copy_again({2, 1, 0}, to, last); });
  world.call(to, [&] {
    const factors::Rows copy = cluster.holder(to).find(2, 1, 0).value_or(factors::Rows());
    const std::vector<Range> all(1);
    EXPECT_TRUE(wire::encode(copy.within(all)) == wire::encode(cluster.whole.within(all)));
  });
}

TEST(Versions, WhatIsNotHeldIsAnErrorAndNeverOtherNumbers) {
  for (const size_t workers : {4, 20}) {
    Cluster cluster(workers);
    cluster.fill(1000);
    const Location first = cluster.location;
    cluster.publish();
    cluster.keep_from(2);
    Location other_attempt = cluster.location;
    ++other_attempt.attempt;
    EXPECT_EQ(top_failure(cluster, first), Code::kGone);
    EXPECT_EQ(top_failure(cluster, other_attempt), Code::kGone);
    EXPECT_EQ(top_failure(cluster, cluster.location, kWidth), Code::kNotFound);

    cluster.publish();  // An answer that was read once is kept.
    cluster.world.fabric().partition({1, 2});
    EXPECT_EQ(top_failure(cluster, cluster.location), Code::kUnavailable);
    cluster.world.fabric().heal();
    EXPECT_EQ(top_failure(cluster, cluster.location), std::nullopt);
    cluster.publish();
    cluster.world.machine(1).restart();
    cluster.world.machine(2).restart();
    EXPECT_EQ(top_failure(cluster, cluster.location, 2), Code::kGone);
  }
}

TEST(Versions, AKeptAnswerServesOnlyItsOwnVersion) {
  for (const size_t workers : {4, 20}) {
    Cluster cluster(workers);
    cluster.fill(1000);
    const Location first = cluster.location;
    const Top before = cluster.expected_top(2, 10);
    const auto top = [&](const Location& location) {
      return cluster.read([&](Reader& reader) { return reader.top(location, 2, 10); });
    };
    EXPECT_EQ(top(first), before);
    cluster.fill(1000);
    ASSERT_NE(cluster.expected_top(2, 10), before);

    cluster.world.fabric().partition({1, 2});
    EXPECT_EQ(top(first), before);
    EXPECT_EQ(failure([&] { top(cluster.location); }), Code::kUnavailable);
    cluster.world.fabric().heal();
    EXPECT_EQ(top(cluster.location), cluster.expected_top(2, 10));
  }
}

TEST(Versions, OnlyTheFirstReadWaitsForADeadOwner) {
  Cluster cluster(3);
  cluster.fill(1000);
  cluster.world.machine(0).pause();
  const Time start = cluster.world.now();
  for (size_t component = 0; component < kWidth; ++component) {
    EXPECT_EQ(top_failure(cluster, cluster.location, component), std::nullopt);
  }
  EXPECT_LT(cluster.world.now() - start, 60ms);
}

TEST(Versions, AnExportKeepsItsVersionWhileItGoesOn) {
  Cluster cluster(2);
  cluster.fill(150000);
  const auto factor = cluster.read([&](Reader& r) { return r.factor(cluster.location, 0); });
  const auto next_after = [&](Duration pause) {
    cluster.world.run_for(pause);
    cluster.keep_from(2);
    return failure([&] { cluster.read([&](Reader&) { return factor->next(); }); });
  };
  EXPECT_EQ(next_after(0s), std::nullopt);
  EXPECT_EQ(next_after(20s), std::nullopt);
  EXPECT_EQ(next_after(20s), std::nullopt);
  EXPECT_EQ(next_after(40s), Code::kGone);
}

TEST(Versions, AnExportOutlastsItsVersionAndThenOneOfItsHolders) {
  Cluster cluster(3);
  cluster.fill(150000);
  const auto factor = cluster.read([&](Reader& r) { return r.factor(cluster.location, 0); });
  cluster.keep_from(2);
  cluster.world.machine(0).crash();
  size_t rows = 0;
  while (const size_t more = cluster.read([&](Reader&) { return factor->next(); }).keys.size()) {
    rows += more;
  }
  EXPECT_EQ(rows, cluster.whole.count(0));
}

TEST(Versions, TopIsExactWhenOneWorkerHasAllTheStrongest) {
  Cluster cluster(30);
  cluster.fill(5000);
  std::vector<Key> keys;
  for (Key key{1, 0}; keys.size() < 50; ++key.low) {
    if (cluster.location.placement->owner_at(row_position(0, key)) == 7) keys.push_back(key);
  }
  tensor::Matrix values(keys.size(), kWidth);
  for (size_t i = 0; i < keys.size(); ++i) values(i, 2) = values(i, 5) = -1e6;
  cluster.add(factors::Rows(kModes, kWidth).with(0, keys, values));
  cluster.publish();
  cluster.expect_readable();
}

TEST(Versions, ReadingEveryComponentOnEveryNodeTakesFewMessages) {
  constexpr size_t kWorkers = 9;
  Cluster cluster(kWorkers);
  cluster.fill(2000);
  const uint64_t before = cluster.world.fabric().sent_messages();
  for (size_t i = 0; i < kWorkers * kWidth; ++i) {
    const size_t component = i / kWorkers;
    const auto top = [&](Reader& reader) { return reader.top(cluster.location, component, 10); };
    EXPECT_EQ(cluster.read(top, i % kWorkers), cluster.expected_top(component, 10));
  }
  EXPECT_LT(cluster.world.fabric().sent_messages() - before, 12 * kWorkers);
}

TEST(Versions, ReadersOnAllNodesShareOneMerge) {
  constexpr size_t kWorkers = 200;
  Cluster cluster(kWorkers);
  cluster.fill(20000);
  const uint64_t before = cluster.world.fabric().sent_messages();
  size_t done = 0;
  for (size_t i = 0; i < 2 * kWorkers; ++i) {
    cluster.world.spawn([&, i] {
      const auto top = [&](Reader& reader) { return reader.top(cluster.location, 3, 10); };
      EXPECT_EQ(cluster.read(top, i % kWorkers), cluster.expected_top(3, 10));
      ++done;
    });
  }
  ASSERT_TRUE(cluster.world.run_until([&] { return done == 2 * kWorkers; }, 10s));
  EXPECT_LT(cluster.world.fabric().sent_messages() - before, 5 * kWorkers);
}

// Each of 400 readers, spread over all nodes, reads a component's labels and a short factor.
TEST(Versions, AllComponentsAndAShortFactorTakeOneMergeEach) {
  constexpr size_t kReaders = 400;
  for (const size_t workers : {128, 1000}) {
    Cluster cluster(workers);
    cluster.fill(20000);
    const uint64_t before = cluster.world.fabric().sent_messages();
    size_t done = 0;
    for (size_t i = 0; i < kReaders; ++i) {
      cluster.world.spawn([&, i] {
        const auto read = [&](Reader& reader) {
          EXPECT_EQ(reader.top(cluster.location, i % kWidth, 10),
                    cluster.expected_top(i % kWidth, 10));
          return reader.factor(cluster.location, 2, Length::kShort)->next().keys;
        };
        EXPECT_EQ(cluster.read(read, i * workers / kReaders),
                  cluster.whole.page(2, {}, SIZE_MAX).keys);
        ++done;
      });
    }
    ASSERT_TRUE(cluster.world.run_until([&] { return done == kReaders; }, 10s));
    // For each of the two reads, a request and a reply for each worker and reader, and the groups'.
    EXPECT_LT(cluster.world.fabric().sent_messages() - before, 4 * (workers + kReaders) + 100);
  }
}

TEST(Versions, AnyOneWorkerOfALargeClusterMayBeSilent) {
  constexpr size_t kWorkers = 20;
  Cluster cluster(kWorkers);
  cluster.fill(2000);
  for (NodeId silent = 0; silent < kWorkers; ++silent) {
    cluster.publish();
    cluster.world.fabric().partition({silent});
    cluster.expect_readable();
    cluster.world.fabric().heal();
  }
}

TEST(Vault, RowsThatWereReadBackStayOnlyWhileTheyFit) {
  sim::World world(1);
  struct Small {
    explicit Small(Env& env) : rpc(env, 0), holder(rpc, {.memory_bytes = 1}) {}
    net::Rpc rpc;
    Holder holder;
  };
  std::shared_ptr<Small> node;
  world.machine(0).start([&](Env& env) { return node = std::make_shared<Small>(env); });
  world.run_for(100ms);
  Holder& holder = std::exchange(node, {})->holder;
  const std::vector<Key> keys(1);
  const auto rows = factors::Rows(kModes, kWidth).with(0, keys, tensor::Matrix(1, kWidth));
  std::vector<Version> restored;
  holder.fall_back_on({.has = [](const Holding&) { return true; },
                       .read =
                           [&](const Holding& share) {
                             restored.push_back(share.version);
                             return factors::Rows(rows);
                           }});
  for (const Version version : {1, 1, 2, 3, 3, 1}) {
    world.call(0, [&] { EXPECT_TRUE(holder.read(ReadRows{{version, 1, 0}, 0, keys}).at(0)); });
    world.run_for(1ms);
  }
  EXPECT_EQ(restored, (std::vector<Version>{1, 2, 3, 1}));
}

}  // namespace
}  // namespace tidecp::versions

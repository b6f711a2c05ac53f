// What `up` promises, and what becomes of stored data while too few nodes hold it.

#include "cluster/ledger/safety.h"

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr uint64_t kHour = 3600;
constexpr uint64_t kFirstHour = 490'000;
constexpr uint64_t kLiveHour = 100;

// Its window is at kLiveHour, so the rows of all earlier hours are late.
class LateRows : public Scenario {
 protected:
  void begin(NodeId nodes, Duration fold_after) {
    Plan plan = calm_plan(nodes);
    plan.options.retain_seconds = 2 * kHour;
    plan.options.history_seconds = 720 * kHour;
    plan.options.history.fold_after = fold_after;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    await([&] { return state().retention.bins != 0 && state().work.workers->size() == nodes; });
    send(kLiveHour);
    await([&] { return state().history.span.has_value(); });
  }
  void TearDown() override { trial_.reset(); }

  void await(absl::FunctionRef<bool()> condition,
             std::source_location where = std::source_location::current()) {
    require(world().run_until(condition, 300s, 50ms), "waited in vain in line {}", where.line());
  }
  void await_all_up(std::source_location where = std::source_location::current()) {
    await([&] { return nodes_up(cluster()) == cluster().members(); }, where);
  }
  void await_folds() {
    await([&] { return state().history.parts.late.empty() && state().history.folded.empty(); });
  }

  void send(uint64_t hour) {
    const uint64_t seq = sent_++;
    tensor::Entries rows(flows::kFlowModes);
    for (uint64_t i = 0; i < 200; ++i) {
      rows.append({{0, mix(i) >> 32}, {0, seq}, {0, i % 3}, {0, (kFirstHour + hour) * kHour}}, 1);
    }
    await([&] {
      return !cluster().ask(0, [&](node::Node& node) { node.batches().put("p", seq, rows); });
    });
    if (hour < kLiveHour) late_.append(rows);
  }

  void expect_all_late_rows() {
    tensor::Entries found;
    const auto read = [&](node::Node& node) LOCKED {
      found = tensor::Entries(flows::kFlowModes);
      node.ledger().confirm();
      node.archive().search(*node.archive().hold(*node.ledger().state().latest()), {},
                            [&](const auto& cells) { return found.append(cells), true; });
    };
    await([&] { return state().backlog.pending_entries == 0 && !cluster().ask(0, read); });
    EXPECT_EQ(found.size(), late_.size());
    EXPECT_EQ(found.digest(), late_.digest());
  }

  // Returns what the disks held before. A node with no image gets an empty one.
  using Images = std::map<NodeId, sim::Drive::Image>;
  Images swap_disks(const std::vector<NodeId>& nodes, Images images = {}) {
    for (const NodeId node : nodes) {
      cluster().stop(node);
      drive(node).restore(std::exchange(images[node], drive(node).save()));
    }
    for (const NodeId node : nodes) cluster().start(node);
    return images;
  }

  void resume() {
    await(
        [&] { return !cluster().ask(0, [](node::Node& node) { node.cluster().resume(false); }); });
  }

  void rot_the_pack(NodeId node) {
    trial_->nemesis.note_rot(node);
    const fragments::ObjectId pack = state().history.parts.packs.front().extent.object;
    drive(node).rot(fmt::format("object-{:016x}", state().objects.receipts.at(pack).id.value), 5);
  }

  std::optional<Error> remove(NodeId gone) {
    return cluster().ask(0, [&](node::Node& node) { node.cluster().remove_node(gone); });
  }

  uint64_t unreadable_bytes() {
    uint64_t bytes = 0;
    cluster().ask(0, [&](node::Node& node) { bytes = node.cluster().history().unreadable_bytes; });
    return bytes;
  }
  bool asks_for_folders() { return state().backlog.refusing.starts_with("some stored data"); }

  tensor::Entries late_{flows::kFlowModes};
  uint64_t sent_ = 0;
};

// Each fold takes one stripe and many syncs, so the folds outlast the repair of the window.
TEST_F(LateRows, OutliveDisksThatAreReplacedAsSoonAsAllNodesAreUp) {
  using Minorities = std::vector<std::vector<NodeId>>;
  for (const auto& [nodes, minorities] : {std::pair(3, Minorities{{1}, {2}, {0}}),
                                          std::pair(5, Minorities{{1, 2}, {3, 4}, {0, 1}})}) {
    late_ = tensor::Entries(flows::kFlowModes);
    begin(nodes, /*fold_after=*/1h);
    for (uint64_t hour = 0; hour < 60; ++hour) send(hour);
    for (const NodeId node : cluster().members()) drive(node).conditions().sync_latency = 50ms;
    for (const std::vector<NodeId>& minority : minorities) {
      swap_disks(minority);
      await_all_up();
    }
    expect_all_late_rows();
  }
}

TEST_F(LateRows, AreNotMovedToFoldersThatStandInForMostOfTheOriginalOnes) {
  for (const auto& [nodes, most] :
       {std::pair(3, std::vector<NodeId>{1, 2}), std::pair(5, std::vector<NodeId>{1, 2, 3, 4})}) {
    late_ = tensor::Entries(flows::kFlowModes);
    begin(nodes, /*fold_after=*/5s);
    send(1);
    await_folds();
    send(2);
    await([&] { return state().backlog.pending_entries == 0; });
    const Images originals = swap_disks(most);
    resume();
    await([&] { return asks_for_folders(); });
    world().run_for(60s);
    EXPECT_GT(unreadable_bytes(), 0);

    swap_disks(most, originals);
    resume();
    await_all_up();
    expect_all_late_rows();
    EXPECT_EQ(unreadable_bytes(), 0);
    send(3);
  }
}

// What is written in an outage is whole on every node, so here only the pack becomes unreadable.
TEST_F(LateRows, NorIsTheWindowIfOnlyAPackIsOutOfReach) {
  begin(3, /*fold_after=*/1s);
  send(1);
  await_folds();
  cluster().stop(2);
  await([&] { return state().is_degraded(); });
  send(kLiveHour);
  cluster().ask(0, [](node::Node& node) LOCKED {
    const ledger::State& known = node.ledger().state();
    ledger::Audit all_lost{2, known.roster.find(2)->boot};  // This calls for a save.
    for (const fragments::Receipt& receipt : known.receipts())
      all_lost.missing.push_back(receipt.id);
    node.ledger().propose(all_lost);
  });
  await([&] { return !state().catalog.needs_repair; });
  const Images originals = swap_disks({1, 2});
  resume();
  await([&] { return asks_for_folders(); });
  world().run_for(60s);

  swap_disks({1, 2}, originals);
  cluster().stop(0), cluster().start(0);
  resume();
  await_all_up();
  EXPECT_EQ(state().latest()->figures.nonzeros, 400);
}

TEST_F(LateRows, AreFoldedByAnotherWorkerIfTheirOwnCannotWrite) {
  begin(5, /*fold_after=*/5s);
  send(1);
  drive(0).conditions().capacity_bytes = drive(0).used_bytes() + (1 << 20);
  await_folds();
  expect_all_late_rows();
}

TEST_F(LateRows, ALostPackIsShownAndHoldsUpRemovalsUntilItExpires) {
  begin(3, /*fold_after=*/1s);
  send(1);
  await_folds();
  for (const NodeId node : {0, 1}) rot_the_pack(node);
  await([&] { return unreadable_bytes() > 0; });
  world().run_for(10s);
  EXPECT_EQ(nodes_up(cluster()), std::set<NodeId>{2});
  EXPECT_EQ(remove(2).value().code(), Code::kConflict);

  let_expire();  // A gap lies between the pack and the window.
  cluster().options().history_seconds = 50 * kHour;
  for (const NodeId node : cluster().members()) cluster().stop(node), cluster().start(node);
  await_all_up();
  EXPECT_EQ(unreadable_bytes(), 0);
  send(kLiveHour);
}

// Node 2 has the only other fragment that is sound.
TEST_F(LateRows, BatchesGoOnBesideAnUnreadablePackWhichIsRepairedLater) {
  begin(3, /*fold_after=*/1s);
  send(1);
  await_folds();
  cluster().stop(2);
  await([&] { return !state().is_worker(2); });
  rot_the_pack(0);
  await([&] { return unreadable_bytes() > 0; });
  world().run_for(10s);
  for (const uint64_t hour : {kLiveHour, uint64_t{60}}) send(hour);
  await_folds();
  EXPECT_GT(unreadable_bytes(), 0);
  EXPECT_EQ(state().latest()->figures.nonzeros, 400);

  cluster().start(2);
  await_all_up();
  EXPECT_EQ(unreadable_bytes(), 0);
  expect_all_late_rows();
}

TEST_F(LateRows, ALoneNodeGoesOnBesideALostPack) {
  begin(1, /*fold_after=*/1s);
  send(1);
  await_folds();
  rot_the_pack(0);
  await([&] { return unreadable_bytes() > 0; });
  EXPECT_TRUE(nodes_up(cluster()).empty());
  send(2);
  await_folds();
}

TEST_F(LateRows, RotIsMendedBeforeThreeNodesBecomeTwo) {
  begin(3, /*fold_after=*/1s);
  cluster().options().log.scrub_bytes_per_second = 0;
  cluster().stop(1), cluster().start(1);
  await_all_up();
  send(1);
  await_folds();
  rot_the_pack(1);
  ASSERT_FALSE(remove(2));
  await([&] { return state().roster.members.size() == 2; });
  world().run_for(1s);
  cluster().retire(2);
  drive(1).drop_caches();
  expect_all_late_rows();
}

}  // namespace
}  // namespace tidecp::simulation

// Large objects on whole nodes: their reads, their repair and their end.

#include <numeric>

#include "objects/messages.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using fragments::Extent;
using fragments::NodeSet;
using fragments::Receipt;

class Objects : public Scenario {
 protected:
  // No book names the objects of these tests, so only the grace keeps them.
  static Plan plan_of(NodeId nodes, uint64_t seed = 1) {
    Plan plan = calm_plan(nodes);
    plan.seed = seed;
    plan.options.objects = {.chunk_bytes = 200,
                            .least_chunk_bytes = 8,
                            .span_bytes = 3000,
                            .read_bytes = 5000,
                            .grace = 24h};
    return plan;
  }

  Bytes random_bytes(size_t size) {
    Bytes bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(cluster().random().next());
    return bytes;
  }

  std::optional<Error> try_to_store(NodeId writer, const std::vector<size_t>& sizes) {
    objects::Files files;
    for (const size_t size : sizes) files.push_back(objects::file_of(random_bytes(size)));
    return cluster().ask(writer, [&](node::Node& node) {
      const std::vector<Extent> extents = node.objects().write(files);
      for (size_t i = 0; i < files.size(); ++i) stored_[extents[i]] = files[i]->read(0, sizes[i]);
      last_ = extents.back();
    });
  }

  void store(NodeId writer, const std::vector<size_t>& sizes = {9001, 0, 1, 20'000}) {
    const std::optional<Error> error = try_to_store(writer, sizes);
    ASSERT_FALSE(error) << error->what();
  }

  void expect_all_read_back(NodeId reader) {
    const std::optional<Error> error = cluster().ask(reader, [&](node::Node& node) {
      for (const auto& [extent, bytes] : stored_) {
        const std::shared_ptr<File> file = node.objects().open(extent);
        EXPECT_TRUE(file->read(0, bytes.size() + 5) == bytes);
        std::vector<ByteRange> ranges(8);
        std::vector<Bytes> expected;
        for (ByteRange& range : ranges) {
          range = {cluster().random().below(bytes.size() + 1), cluster().random().below(700)};
          expected.push_back(bytes.substr(range.offset, range.size));
        }
        EXPECT_TRUE(file->read_many(ranges) == expected);
      }
    });
    EXPECT_FALSE(error) << error->what();
  }

  const Receipt& receipt() { return state().objects.receipts.at(last_.object); }
  std::string file_name() { return fmt::format("object-{:016x}", receipt().id.value); }

  size_t count_files(NodeId node) {
    return std::ranges::count_if(
        drive(node).save(), [](const auto& file) { return file.first.starts_with("object-"); });
  }

  bool comes_true(absl::FunctionRef<bool()> condition) {
    return world().run_until(condition, 300s, 250ms);
  }

  void await_all_up() {
    ASSERT_TRUE(comes_true([&] { return nodes_up(cluster()) == cluster().members(); }));
  }

  void replace_disk(NodeId node, const sim::Drive::Image& image = {}) {
    cluster().stop(node, true);
    drive(node).restore(image);
    cluster().start(node);
  }

  // The readers are the remaining majority.
  void expect_to_outlive(const std::vector<NodeId>& stopped) {
    for (const NodeId node : stopped) cluster().stop(node);
    expect_all_read_back(*all_but(stopped).begin());
    for (const NodeId node : stopped) cluster().start(node);
  }

  std::map<Extent, Bytes> stored_;
  Extent last_;
};

TEST_F(Objects, AnyRangeIsReadWithAnyMinorityDown) {
  found(plan_of(5));
  store(1);
  store(2, {0});
  store(3, {3});
  for (NodeId one = 0; one < 5; ++one) {
    for (NodeId other = 0; other < one; ++other) {
      await_all_up();
      expect_to_outlive({one, other});
    }
  }
}

// Nine nodes that take the paths of a wide cluster, of which four are down.
class WideObjects : public Objects {
 protected:
  void SetUp() override {
    Plan plan = plan_of(9);
    plan.options.topology.most_direct = plan.options.topology.most_watched = 2;
    plan.options.objects.strip_bytes = 300;
    plan.options.objects.strips_kept = 1000;
    plan.options.engine.budget = budget_;
    found(plan);
    store(1);
    for (const NodeId node : {1, 3, 4, 8}) cluster().stop(node);
    ASSERT_TRUE(comes_true([&] { return state().work.workers->size() == 5; }));
    world().fabric().set_filter([this](NodeId, NodeId, Lane, BytesView message) {
      const auto kind = wire::Reader(message).get<net::MessageKind>();
      ++sent_[kind];
      return kind != lost_kind_;
    });
  }

  void TearDown() override {
    world().fabric().set_filter(nullptr);
    for (const NodeId node : cluster().members()) cluster().start(node);
    Objects::TearDown();
  }

  // Each is less than a chunk, so it is far cheaper than its decoding.
  void expect_small_ranges_read_back(NodeId reader, uint64_t step) {
    const Bytes& bytes = stored_.at(last_);
    const std::optional<Error> error = cluster().ask(reader, [&](node::Node& node) {
      const std::shared_ptr<File> file = node.objects().open(last_);
      for (uint64_t offset = 0; offset < bytes.size(); offset += step)
        EXPECT_TRUE(file->read(offset, 77) == bytes.substr(offset, 77)) << offset;
    });
    EXPECT_FALSE(error) << error->what();
  }

  MemoryBudget budget_;
  std::map<net::MessageKind, size_t> sent_;
  std::optional<net::MessageKind> lost_kind_;
};

TEST_F(WideObjects, ASecondReaderOfLostChunksCausesNoDecoding) {
  constexpr uint64_t kStep = 131;
  expect_small_ranges_read_back(0, kStep);
  const size_t first_gets = std::exchange(sent_[objects::Get::kKind], 0);
  expect_small_ranges_read_back(2, kStep);
  EXPECT_GT(sent_[objects::Decode::kKind], 0);
  EXPECT_GT(first_gets, 3 * sent_[objects::Get::kKind]);
  expect_all_read_back(5);
}

class TightWideObjects : public WideObjects {
 protected:
  TightWideObjects() { budget_.save = budget_.flush = 300; }
};

TEST_F(TightWideObjects, ADecoderKeepsOnlyTheStripsThatFitItsBudget) {
  expect_small_ranges_read_back(0, 131);
  const size_t first_gets = std::exchange(sent_[objects::Get::kKind], 0);
  expect_small_ranges_read_back(2, 131);
  EXPECT_GT(2 * sent_[objects::Get::kKind], first_gets);
}

TEST_F(WideObjects, AReaderThatNoDecoderAnswersDecodesByItself) {
  lost_kind_ = objects::Decode::kKind;
  expect_small_ranges_read_back(0, 1931);
  EXPECT_GT(sent_[objects::Decode::kKind], 0);
}

TEST_F(Objects, ASmallRangeNeedsOnlyTheNodeThatHoldsIt) {
  found(plan_of(5));
  store(0, {9000});
  world().run_for(1s);
  const NodeId holder = objects::holder_of(receipt(), 0);
  for (const NodeId node : all_but({holder})) cluster().machine(node).pause();
  EXPECT_FALSE(cluster().ask(holder, [&](node::Node& node) {
    EXPECT_EQ(node.objects().open(last_)->read(3, 50), stored_[last_].substr(3, 50));
  }));
  for (const NodeId node : all_but({holder})) cluster().machine(node).resume();
}

TEST_F(Objects, TwoDisksAreLostAndThenTwoOthers) {
  found(plan_of(5));
  const sim::Drive::Image before_the_objects = drive(3).save();
  store(0);
  store(4);
  const Receipt first = receipt();
  const Bytes fragment = drive(0).save().at(file_name());
  replace_disk(0);
  replace_disk(1);
  await_all_up();
  replace_disk(2);
  replace_disk(3, before_the_objects);
  await_all_up();
  EXPECT_EQ(receipt(), first) << "only the lost fragments are written";
  EXPECT_TRUE(drive(0).save().at(file_name()) == fragment);
  expect_to_outlive({4, 0});
}

TEST_F(Objects, TheScrubFindsRotEvenIfEveryNodeHasSome) {
  found(plan_of(3));
  store(0);
  std::vector<Bytes> sound;
  for (const NodeId node : {0, 1, 2}) {
    sound.push_back(drive(node).save().at(file_name()));
    trial_->nemesis.note_rot(node);
    drive(node).rot(file_name(), 1000 * node + 7);
    drive(node).drop_caches();
  }
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_TRUE(comes_true([&] { return drive(node).save().at(file_name()) == sound[node]; }));
  }
  EXPECT_TRUE(comes_true([&] { return receipt().holders.size() == 3; }));
}

TEST_F(Objects, AFragmentThatWasCutOrIsAnotherNodesIsRebuilt) {
  found(plan_of(5));
  store(0);
  const Bytes foreign = drive(0).save().at(file_name());
  std::map<NodeId, Bytes> sound;
  for (const NodeId node : {1, 2}) {
    cluster().stop(node);
    trial_->nemesis.note_rot(node);
    sim::Drive::Image image = drive(node).save();
    sound[node] = image.at(file_name());
    image[file_name()] = node == 1 ? foreign : sound[node].substr(0, 1234);
    drive(node).restore(image);
    cluster().start(node);
  }
  await_all_up();
  expect_all_read_back(1);
  for (const NodeId node : {1, 2}) {
    EXPECT_TRUE(comes_true([&] { return drive(node).save().at(file_name()) == sound[node]; }));
  }
}

TEST_F(Objects, WhatIsWrittenInAnOutageIsCodedAgainAfterIt) {
  found(plan_of(5));
  cluster().stop(3);
  cluster().stop(4);
  demand_progress(cluster(), clients(), {0, 1, 2});
  store(0);
  const std::string wasteful = file_name();
  EXPECT_EQ(receipt().k, 1);
  cluster().start(3);
  cluster().start(4);
  EXPECT_TRUE(comes_true([&] { return receipt().k == 3 && !drive(0).save().contains(wasteful); }));
  expect_to_outlive({0, 1});
}

TEST_F(Objects, TheCodeFollowsJoinsAndRemovals) {
  found(plan_of(3));
  store(0);
  const auto await_change = [&] {
    ASSERT_TRUE(comes_true([&] { return trial_->admin.is_idle(); }));
    EXPECT_TRUE(fragments::is_safe(receipt(), state().roster.voters()));
  };
  for (int joins = 0; joins < 4; ++joins) {
    trial_->admin.add();
    await_change();
  }
  EXPECT_TRUE(comes_true([&] { return receipt().k == 4; }));
  for (const NodeId node : {0, 1, 2, 3}) {
    trial_->admin.remove(node);
    await_change();
  }
  EXPECT_EQ(receipt().k, 2);
  expect_to_outlive({5});
}

TEST_F(Objects, FullDisksRefuseAWriteWhichLeavesNothingBehind) {
  found(plan_of(3));
  const size_t files = count_files(0);
  const uint64_t reserve = cluster().options().log.reserve_bytes;
  drive(1).conditions().capacity_bytes = drive(2).conditions().capacity_bytes = reserve;
  EXPECT_EQ(try_to_store(0, {50'000}).value().code(), Code::kFull);
  EXPECT_GT(count_files(0), files);
  EXPECT_TRUE(comes_true([&] { return count_files(0) <= files; }));
  drive(1).conditions() = {};
  store(0);
  EXPECT_EQ(receipt().holders, (NodeSet{0, 1}));
  drive(2).conditions() = {};
  EXPECT_TRUE(comes_true([&] { return receipt().k == 2; }));
}

TEST_F(Objects, AnObjectThatNoBookNamesLastsWhileItIsOpen) {
  Plan plan = plan_of(3);
  plan.options.objects.grace = 10s;
  found(plan);
  store(0);
  const std::string name = file_name();
  std::shared_ptr<File> file = cluster().node(1)->objects().open(last_);
  world().run_for(60s);
  expect_all_read_back(2);
  file.reset();
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_TRUE(comes_true([&] { return !drive(node).save().contains(name); }));
  }
  const auto read = [&](node::Node& node) { node.objects().open(last_)->read(0, 1); };
  EXPECT_EQ(cluster().ask(0, read).value().code(), Code::kGone);
}

TEST_F(Objects, AWideClustersSaveTakesFewFragmentsForEachNode) {
  const NodeId nodes = 70;
  found(calm_plan(nodes));
  replace_disk(state().catalog.stripe(1).receipt.holders.list().back());  // That calls for a save.
  ASSERT_TRUE(comes_true([&] { return state().catalog.saved_through > 0; }));
  size_t fragments = 0;
  for (const Receipt& one : state().catalog.receipts()) fragments += one.holders.size();
  for (const auto& [id, one] : state().objects.receipts) {
    fragments += one.holders.size() * one.segments;
  }
  EXPECT_LT(fragments, 10 * nodes);
}

// From 256 nodes on, the code has 16-bit words.
TEST_F(Objects, AWideCodeIsRepairedAndOutlivesAMinority) {
  Plan plan = plan_of(261);
  plan.options.engine.first_tiles_per_node = 1;
  found(plan);
  store(7, {100'001});
  replace_disk(3);
  EXPECT_TRUE(comes_true([&] { return !receipt().holders.contains(3); }));
  EXPECT_TRUE(comes_true([&] { return receipt().holders.size() == 261; }));
  std::vector<NodeId> minority(130);
  std::iota(minority.begin(), minority.end(), 100);
  for (const NodeId node : minority) cluster().stop(node);
  demand_progress(cluster(), clients(), all_but(minority), 300s);
  expect_all_read_back(3);
  trial_.reset();
}

// A node loses its power at a point in a repair that the parameter chooses.
class KilledRepair : public Objects, public testing::WithParamInterface<int> {
 protected:
  // Whether node 0 has reached a step: it has a file, half of it, all of it, or has renamed it.
  bool has_reached(int step, const sim::Drive::Image& before, uint64_t fragment_bytes) {
    return std::ranges::any_of(drive(0).save(), [&](const auto& file) {
      const auto& [name, bytes] = file;
      return name.starts_with("object-") && !before.contains(name) &&
             (!name.ends_with(".part") || 2 * bytes.size() >= step * fragment_bytes);
    });
  }
};

TEST_P(KilledRepair, LosesNothing) {
  const int step = GetParam() % 4;
  const NodeId victim = std::array{0, 2, 4}[GetParam() / 4 % 3];  // Target, coder and steward.
  const bool recodes = GetParam() / 12 == 1;
  Plan plan = plan_of(5, GetParam());
  plan.drive.sync_latency = 5ms;
  found(plan);
  if (recodes) {
    cluster().stop(0);
    demand_progress(cluster(), clients(), all_but({0}));
  }
  store(1);
  recodes ? cluster().start(0) : replace_disk(0);
  const sim::Drive::Image before = drive(0).save();
  const uint64_t fragment_bytes = receipt().bytes / 3;
  ASSERT_TRUE(
      world().run_until([&] { return has_reached(step, before, fragment_bytes); }, 60s, 1ms));
  cluster().stop(victim, true);
  world().run_for(step % 2 == 0 ? 10ms : 5s);
  cluster().start(victim);

  await_all_up();
  EXPECT_TRUE(comes_true([&] { return receipt().k == 3 && receipt().holders.size() == 5; }));
  world().run_for(1s);
  expect_to_outlive({1, 3});
}

INSTANTIATE_TEST_SUITE_P(InEachStep, KilledRepair, testing::Range(0, 24));

}  // namespace
}  // namespace tidecp::simulation

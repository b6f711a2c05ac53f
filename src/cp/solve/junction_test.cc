#include "cp/solve/junction.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"
#include "net/teams.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Mode 0 has 60 keys, and key k is named by the seats that k + 1 divides. All name mode 1's one
// key.
std::vector<Key> named_by(size_t seat, int mode) {
  std::vector<Key> keys;
  for (uint64_t k = 0; k < (mode == 0 ? 60 : 1); ++k) {
    if (seat % (k + 1) == 0) keys.push_back({0, k});
  }
  return keys;
}

// Counts those who name each key, by sums toward the owners, and shares the counts.
void count_names(Team& team, int mode, absl::FunctionRef<void()> linked) {
  const auto placement = partition::Placement::even(team.members(), 2);
  const std::vector<std::vector<Key>> keys{named_by(team.seat(), 0), named_by(team.seat(), 1)};
  std::vector<Junction::Wanted> wanted{{tensor::Labels(keys[0])}, {tensor::Labels(keys[1])}};
  std::vector<Junction> junctions;
  for (const Hop& hop : team.hops()) {
    junctions.emplace_back(team, hop, placement, wanted);
    wanted = {{junctions.back().keys(0)}, {junctions.back().keys(1)}};
  }
  for (const Key key : junctions.back().keys(mode).to_vector()) {
    EXPECT_EQ(placement.owner_at(row_position(mode, key)), team.members()[team.seat()]);
  }
  linked();

  Copies copies;
  std::vector<Matrix>& rows = copies.dense();
  rows.assign(2, Matrix(keys[mode].size(), 3));
  for (size_t i = 0; i < keys[mode].size(); ++i) rows[mode](i, 1) = 1;
  for (const Junction& junction : junctions) {
    Junction::Terms terms;
    junction.pack(rows[mode], mode, terms);
    junction.sum(std::move(terms), mode).unpack(nullptr, rows[mode]);
  }
  for (const Junction& junction : junctions | std::views::reverse) {
    junction.share(rows, copies, mode, mode + 1, [](int /*mode*/) { return true; });
  }
  for (size_t i = 0; i < keys[mode].size(); ++i) {
    EXPECT_EQ(rows[mode](i, 1), (team.size() - 1) / (keys[mode][i].low + 1) + 1);
  }
}

// Returns the messages that were sent once the members were linked.
uint64_t run(NodeId size, int mode) {
  struct Node {
    Node(Env& env, NodeId self) : rpc(env, self) {}
    net::Rpc rpc;
    net::Teams teams{rpc};
  };
  const std::vector<NodeId> members = first_nodes(size);
  size_t finished = 0;
  sim::World world(size);
  for (const NodeId id : members) {
    world.machine(id).start([&, id](Env& env) {
      auto node = std::make_shared<Node>(env, id);
      env.spawn([&, &teams = node->teams] {
        env.sleep(10ms);
        count_names(*teams.join(1, 0, members, Lane::kRound), mode, [&] { env.sleep(200ms); });
        ++finished;
      });
      return node;
    });
  }
  world.run_for(150ms);
  const uint64_t before = world.fabric().sent_messages();
  world.run_for(200ms);
  EXPECT_EQ(finished, size);
  return world.fabric().sent_messages() - before;
}

TEST(Junction, SumsAndSharesAreRightInOneHopOrSeveral) {
  for (NodeId size = 2; size <= 40; ++size) run(size, 0);
  run(263, 0);
}

TEST(Junction, ARowThatAllNameCostsEachMemberOneMessageEachWay) { EXPECT_EQ(run(100, 1), 2 * 99); }

}  // namespace
}  // namespace tidecp::cp

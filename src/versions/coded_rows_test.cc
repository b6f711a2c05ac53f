#include "versions/coded_rows.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"
#include "net/teams.h"

namespace tidecp::versions {
namespace {

struct Node {
  Node(Env& env, NodeId id) : rpc(env, id), teams(rpc), coded(rpc, {}) {}

  net::Rpc rpc;
  net::Teams teams;
  CodedRows coded;
};

factors::Rows with_rows(const factors::Rows& rows, size_t count) {
  std::vector<Key> keys(count);
  tensor::Matrix values(count, rows.width());
  for (size_t i = 0; i < count; ++i) values(i, 0) = keys[i].low = i + count;
  return rows.with(0, keys, values);
}

TEST(CodedRows, AJobsPatchMayOvertakeTheRowsThatItBuildsOn) {
  const std::vector<NodeId> members = first_nodes(5);
  const factors::Rows staged = with_rows(factors::Rows(3, 4), 1000);
  size_t done = 0;
  sim::World world(1);
  world.fabric().delay(3, 1s, Lane::kRound);
  for (const NodeId id : members) {
    world.machine(id).start([&, id](Env& env) {
      const auto node = std::make_shared<Node>(env, id);
      RowCode code{.attempt = 1, .k = 2, .holders = members};
      std::erase(code.holders, id);
      for (const Lane lane : {Lane::kRound, Lane::kBulk}) {
        env.spawn([&, &node = *node, code, lane] {
          const auto team = node.teams.join(1, uint32_t(lane), members, lane);
          if (lane == Lane::kBulk) env.sleep(300ms);
          env.unlocked([&] {
            lane == Lane::kRound ? node.coded.stage(*team, code, 1, staged)
                                 : node.coded.send_ahead(*team, code, with_rows(staged, 10));
          });
          ++done;
        });
      }
      return node;
    });
  }
  world.run_for(5s);
  EXPECT_EQ(done, 2 * members.size());
}

}  // namespace
}  // namespace tidecp::versions

// A fixed minority does anything but lie, while the rest only lag or lose power for a moment.

#include <gtest/gtest.h>

#include <set>

#include "consensus/fake_cluster.h"

namespace tidecp::consensus {
namespace {

class Minority {
 public:
  explicit Minority(uint64_t seed) : cluster_(seed, 3 + seed % 3 * 2, 3 + seed % 3 * 2) {
    cluster_.conditions.snapshot_every = 2 + cluster_.draw(200);
    cluster_.conditions.delay = cluster_.chance(0.5) ? 1ms : 50ms;
    cluster_.conditions.sync = cluster_.chance(0.5) ? 2ms : 100ms;
    cluster_.filter = [this](NodeId from, Envelope& envelope) {
      return !cuts_.contains({from, envelope.to}) && !lagging_.contains(envelope.to);
    };
  }

  std::string run() {
    cluster_.settle();
    cluster_.work_for(1s);
    for (NodeId id = 0; id < faulty(); ++id) backups_.push_back(cluster_.disk(id));
    for (int faults = 0; faults < 40; ++faults) {
      draw_fault();
      cluster_.work_for(cluster_.draw(Duration(cluster_.chance(0.3) ? 12s : 1s)));
    }
    cuts_.clear();
    for (NodeId id = 0; id < faulty(); ++id) cluster_.start(id);
    cluster_.work_for(5s);
    if (cluster_.settle()) return "";
    return cluster_.violation().empty() ? "a healed cluster converges" : cluster_.violation();
  }

 private:
  NodeId faulty() const { return largest_minority(cluster_.size()); }

  void draw_fault() {
    const NodeId id = cluster_.draw(faulty());
    switch (cluster_.draw(8)) {
      case 0:
        return cluster_.crash(id);
      case 1:
        return cluster_.start(id);
      case 2:
        backups_[id] = cluster_.disk(id);
        return;
      case 3:
        roll_back(id);
        return cluster_.start(id);
      case 4:
        return cuts_.clear();
      case 5:
        return cut_links(id);
      default:
        return lose_power();
    }
  }

  void roll_back(NodeId id) {
    cluster_.replace_disk(id, cluster_.chance(0.9) ? backups_[id] : Write{});
  }

  void cut_links(NodeId id) {
    for (NodeId other = 0; other < cluster_.size(); ++other) {
      if (other == id || cluster_.chance(0.5)) continue;
      if (cluster_.chance(0.9)) cuts_.emplace(id, other);
      if (cluster_.chance(0.9)) cuts_.emplace(other, id);
    }
  }

  // The last records reach a bare majority. The sound nodes are back within two seconds.
  void lose_power() {
    while (lagging_.size() < faulty()) lagging_.insert(cluster_.draw(cluster_.size()));
    cluster_.work_for(300ms);
    lagging_.clear();
    const bool all = cluster_.chance(0.5);
    for (NodeId id = 0; id < cluster_.size(); ++id) {
      if (!all && cluster_.chance(0.4)) continue;
      cluster_.lose_power(id);
      if (id < faulty() && cluster_.chance(0.7)) roll_back(id);
      if (id < faulty() && cluster_.chance(0.5)) cut_links(id);
      cluster_.after(cluster_.draw(Duration(2s)), [this, id] { cluster_.start(id); });
    }
    cluster_.work_for(2s);
  }

  FakeCluster cluster_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::set<NodeId> lagging_;
  std::vector<Write> backups_;
};

TEST(FaultyMinority, LosesNothing) {
  const char* chosen = std::getenv("TIDECP_EPISODES");
  const uint64_t seeds = chosen != nullptr ? std::stoul(chosen) : 300;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    EXPECT_EQ(Minority(seed).run(), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidecp::consensus

#include "net/side_ways.h"

#include <algorithm>

namespace tidecp::net {

std::vector<Path> side_ways(Rpc& rpc, const Box& box, NodeId peer) {
  constexpr size_t kWays = 2;
  std::vector<Path> paths;
  for (const NodeId member : box.seen) {
    const std::optional<Lane> lane = rpc.router().detours().open_lane(member);
    if (lane && member != peer) paths.push_back({*lane, member, Manner::kKnocking});
  }
  std::ranges::sort(paths, {}, &Path::carrier);  // The set's order differs from run to run.
  while (paths.size() > kWays) {
    std::swap(paths[rpc.env().random() % paths.size()], paths.back());
    paths.pop_back();
  }
  return paths;
}

}  // namespace tidecp::net

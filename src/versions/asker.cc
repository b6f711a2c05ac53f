#include "versions/asker.h"

namespace tidecp::versions {
namespace {

constexpr Duration kDoubt = 5s;

}  // namespace

Asker::Holders Asker::holders_of(const Location& location, NodeId owner) const {
  const std::optional<NodeId> backup = location.backup_of(owner);
  if (!backup) return {{owner}};
  if (in_doubt(owner) && !in_doubt(*backup)) return {{*backup, owner}};
  return {{owner, *backup}};
}

bool Asker::are_away(const Location& location, const Holders& holders, Time since) const {
  const auto& is_down = is_in_vault(location) ? holder_.vault().is_away : location.is_away;
  return std::ranges::all_of(holders.nodes, [&](NodeId node) {
    return is_unreachable(node) || (is_down && is_down(node) && rpc_.last_heard(node) < since);
  });
}

// Any message from a node clears it, its late answer included.
bool Asker::in_doubt(NodeId node) const {
  const auto found = overtaken_.find(node);
  return found != overtaken_.end() && rpc_.last_heard(node) < found->second &&
         env().now() < found->second + kDoubt;
}

}  // namespace tidecp::versions

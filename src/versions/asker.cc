#include "versions/asker.h"

namespace tidecp::versions {
namespace {

constexpr Duration kDoubt = 5s;

}  // namespace

// The rows are gone only if both say so.
bool Asker::Holders::note_refusal(NodeId node, const Error& error) {
  if (std::erase(nodes, node) == 0) return false;
  if (!refusal || refusal->code() == Code::kGone) refusal = error;
  return true;
}

Asker::Holders Asker::holders_of(const Location& location, NodeId owner) const {
  const std::optional<NodeId> backup = location.backup_of(owner);
  if (!backup) return {{owner}};
  if (in_doubt(owner) && !in_doubt(*backup)) return {{*backup, owner}};
  return {{owner, *backup}};
}

bool Asker::is_away(const Location& location, NodeId node, Time since) const {
  const auto& is_down =
      is_in_vault(location) || !location.is_away ? holder_.vault().is_away : location.is_away;
  return is_unreachable(node) || (is_down && is_down(node) && rpc_.last_heard(node) < since);
}

bool Asker::are_away(const Location& location, const Holders& holders, Time since) const {
  return std::ranges::all_of(holders.nodes,
                             [&](NodeId node) { return is_away(location, node, since); });
}

NodeId Asker::stand_in(const Location& location, NodeId usual) const {
  const std::vector<NodeId>& workers = *location.workers;
  const size_t first = std::ranges::lower_bound(workers, usual) - workers.begin();
  for (size_t turn = first; turn < first + workers.size(); ++turn) {
    const NodeId node = workers[turn % workers.size()];
    if (!are_away(location, holders_of(location, node), env().now() - kRecent)) return node;
  }
  return usual;
}

// Any message from a node clears it, its late answer included.
bool Asker::in_doubt(NodeId node) const {
  const auto found = overtaken_.find(node);
  return found != overtaken_.end() && rpc_.last_heard(node) < found->second &&
         env().now() < found->second + kDoubt;
}

}  // namespace tidecp::versions

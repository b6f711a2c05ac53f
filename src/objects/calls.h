#pragma once

#include <algorithm>

#include "fragments/node_set.h"
#include "net/rpc.h"

namespace tidecp::objects {

// Whether waiting for that node's answer is of no use.
using IsAway = std::function<bool(NodeId)>;

// How often a wait looks at whether it is still of use.
inline constexpr Duration kGlance = 100ms;

// How long no answer at all may come, when so many nodes may each have sent all the others a
// request.
constexpr Duration patience_among(size_t nodes) { return 15s + nodes * 50ms; }

struct Failures {
  fragments::NodeSet nodes;
  fragments::NodeSet full;  // The nodes that failed for lack of room.

  void add(const Failures& more) { *this = {nodes | more.nodes, full | more.full}; }
};

// Sends each node its one request. Returns the replies, and adds the other nodes to `failures`.
// Requests that count for `throttled_bytes` each leave as the node's throttle lets them.
template <class Request>
std::map<NodeId, typename Request::Reply> call_all(net::Rpc& rpc, const IsAway& is_away,
                                                   std::vector<std::pair<NodeId, Request>> requests,
                                                   Failures& failures, size_t throttled_bytes = 0) {
  Env& env = rpc.env();
  const Duration patience = patience_among(requests.size());
  fragments::NodeSet awaited(std::views::keys(requests));
  net::Calls<Request> calls(rpc);
  // Each starts somewhere else, so that no node hears from all at once.
  const bool is_throttled = throttled_bytes > 0 && rpc.throttle().is_limited();
  if (is_throttled) std::ranges::rotate(requests, requests.begin() + rpc.self() % requests.size());
  for (; is_throttled && !requests.empty() && rpc.throttle().is_limited(); requests.pop_back()) {
    rpc.throttle().take(throttled_bytes);
    calls.add_all({std::move_iterator(requests.end() - 1), std::move_iterator(requests.end())});
  }
  calls.add_all(std::move(requests));
  Time deadline = env.now() + patience;
  std::map<NodeId, typename Request::Reply> replies;
  while (calls.outstanding() > 0) {
    auto answer = calls.next(env.now() + kGlance);
    if (!answer && (env.now() > deadline || std::ranges::all_of(awaited.list(), is_away))) break;
    if (!answer) continue;
    deadline = env.now() + patience;
    awaited.erase(answer->from);
    if (answer->reply) {
      replies[answer->from] = *std::move(answer->reply);
    } else {
      failures.nodes.insert(answer->from);
      if (answer->error->code() == Code::kFull) failures.full.insert(answer->from);
    }
  }
  for (const NodeId node : awaited.list()) failures.nodes.insert(node);
  return replies;
}

}  // namespace tidecp::objects

#pragma once

#include <map>

#include "net/rpc.h"
#include "versions/holder.h"
#include "versions/location.h"
#include "versions/messages.h"

namespace tidecp::versions {

struct Patience {
  Duration hedge;   // Until the other holder is asked too.
  Duration resend;  // Between further requests, in case a message was lost.
  Duration limit;
};

inline constexpr Patience kInteractive{20ms, 500ms, 3s};
inline constexpr Patience kBulk{300ms, 3s, 20s};

// A request that a worker answers from the shares of many.
template <class Request>
concept Merges = requires { &Request::workers; };

// Gets each request answered by either of the two nodes that hold its share, or failing those from
// the vault or the coded copy. Under the node's lock.
class Asker {
 public:
  Asker(net::Rpc& rpc, Holder& holder);

  Env& env() const { return rpc_.env(); }

  // Whether that version can be read with none of its holders or mergers.
  bool is_in_vault(const Location& location) const {
    return holder_.vault().has(location.share_of(0));
  }

  // The worker to merge in place of `usual`: the first from it on that is there, or whose backup
  // is.
  NodeId stand_in(const Location& location, NodeId usual) const;

  // Has the backup of `node` asked first, until `node` is heard from.
  void doubt(NodeId node) { overtaken_[node] = env().now(); }

  // One reply for each request, in order. Throws a share's error if all its holders gave one, and
  // kUnavailable at the limit.
  template <class Request>
  std::vector<typename Request::Reply> ask(const Location& location,
                                           const std::vector<Request>& requests, Patience patience);

  // Whether the link to a node is known to be cut, so that a read need not wait long for it.
  std::function<bool(NodeId)> is_unreachable = [](NodeId) { return false; };

 private:
  // The holders of one share that have not refused it, the more promising first.
  struct Holders {
    std::vector<NodeId> nodes;
    size_t asked = 0;
    std::optional<Error> refusal;

    // Returns false if that node had refused already.
    bool note_refusal(NodeId node, const Error& error);
  };

  static constexpr Duration kRecent = 250ms;  // A node that was heard so lately is worth asking.

  Holders holders_of(const Location& location, NodeId owner) const;
  bool in_doubt(NodeId node) const;
  bool is_away(const Location& location, NodeId node, Time since) const;
  bool are_away(const Location& location, const Holders& holders, Time since) const;

  template <class Request>
  std::optional<typename Request::Reply> ask_here(const Request& request);

  // A rebuilding asks every worker, so in a sparse cluster one node does it for all readers.
  bool shares_rebuilding(const Location& location) const {
    return rpc_.topology().is_sparse(location.workers->size()) && holder_.may_rebuild();
  }

  // If this node is not to rebuild a share, has a worker do it. Returns the one that then holds it.
  // Throws kUnavailable if none could tell whether the share is gone.
  std::optional<NodeId> rebuild_elsewhere(const Location& location, const Holding& share,
                                          Time since, Time limit);

  // Returns whether the vault or the coded copy has answered.
  template <class Request>
  bool read_spare_copy(const Location& location, const Request& request, Time since, Time limit,
                       Request::Reply& reply) {
    if constexpr (!Merges<Request>) {
      const auto away = [&](NodeId node) { return is_away(location, node, since); };
      if (!is_in_vault(location) &&
          (shares_rebuilding(location) ||
           !holder_.rebuild(location, request.share.owner, limit, away))) {
        const std::optional<NodeId> other =
            rebuild_elsewhere(location, request.share, since, limit);
        if (other) reply = rpc_.call(*other, request, limit - env().now());
        return other.has_value();
      }
      reply = holder_.read(request);
    }
    return !Merges<Request>;
  }

  net::Rpc& rpc_;
  Holder& holder_;
  std::map<NodeId, Time> overtaken_;  // When each was last slower than a hedge.
};

// A message to this node would wait for four more threads to be scheduled.
template <class Request>
std::optional<typename Request::Reply> Asker::ask_here(const Request& request) {
  if constexpr (!Merges<Request>) {
    try {
      if (holder_.holds(request.share)) return holder_.read(request);
    } catch (const Error& error) {
      // The other holder's archive may have the rows.
      if (error.code() != Code::kGone && error.code() != Code::kUnavailable) throw;
    }
  }
  return std::nullopt;
}

template <class Request>
std::vector<typename Request::Reply> Asker::ask(const Location& location,
                                                const std::vector<Request>& requests,
                                                Patience patience) {
  std::vector<typename Request::Reply> replies(requests.size());
  if (auto reply = requests.size() == 1 ? ask_here(requests[0]) : std::nullopt) {
    replies[0] = *std::move(reply);
    return replies;
  }
  std::map<size_t, Holders> open;
  net::Calls<Request> calls(rpc_);
  std::vector<size_t> request_of_call;
  const auto ask_next = [&](size_t request, Holders& holders) {
    // The relays to both holders may be down.
    const auto route = holders.asked < 2 ? net::kUsualRoute<Request> : net::Route::kDirect;
    calls.add(holders.nodes[holders.asked++ % holders.nodes.size()], requests[request], route);
    request_of_call.push_back(request);
  };
  const Time start = env().now();
  const Time limit = start + patience.limit;
  const auto is_deserted = [&](const auto& request) {
    return request.second.asked > 1 && are_away(location, request.second, start);
  };
  const auto ask_spare = [&](size_t i) {
    return read_spare_copy(location, requests[i], start, limit, replies[i]);
  };
  for (size_t i = 0; i < requests.size(); ++i) {
    Holders holders = holders_of(location, requests[i].share.owner);
    const bool is_kept = is_in_vault(location);
    if (are_away(location, holders, is_kept ? start : start - kRecent)) {
      if (ask_spare(i)) continue;
      if (is_kept) throw Error(Code::kUnavailable, "the nodes that merge are away");
    }
    ask_next(i, open[i] = std::move(holders));
  }

  for (Time wake = env().now() + patience.hedge; !open.empty();) {
    auto answer = calls.next(std::min(wake, limit));
    if (!answer) {
      if (location.is_unwanted && location.is_unwanted()) break;
      const bool is_late = env().now() >= limit;
      std::erase_if(open, [&](const auto& request) {
        return (is_late || is_deserted(request)) && ask_spare(request.first);
      });
      if (is_late || std::ranges::any_of(open, is_deserted)) break;
      for (auto& [request, holders] : open) {
        if (holders.asked == 1) doubt(holders.nodes[0]);
        // A node that is alone is asked again only when its answer may have been lost.
        if (holders.nodes.size() > 1 || holders.asked > 1) ask_next(request, holders);
        holders.asked = std::max<size_t>(holders.asked, 2);
      }
      wake = env().now() + patience.resend;
      continue;
    }
    const auto found = open.find(request_of_call[answer->call]);
    if (found == open.end()) continue;
    auto& [request, holders] = *found;
    if (answer->reply) {
      replies[request] = *std::move(answer->reply);
      open.erase(found);
    } else if (holders.note_refusal(answer->from, *answer->error)) {
      if (holders.nodes.empty()) {
        if (!ask_spare(request)) throw Error(*holders.refusal);
        open.erase(found);
      } else if (holders.asked == 1) {
        ask_next(request, holders);
      }
    }
  }
  if (open.empty()) return replies;
  throw Error(Code::kUnavailable, "no holder of node {}'s rows of version {} answered",
              requests[open.begin()->first].share.owner, location.version);
}

}  // namespace tidecp::versions

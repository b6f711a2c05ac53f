#include "consensus/forwarder.h"

namespace tidecp::consensus {
namespace {

constexpr size_t kRemembered = 1 << 14;
constexpr Duration kRecheck = 50ms;
constexpr Duration kLongestWaitToServe = 2s;

}  // namespace

struct Forwarder::Request {
  static constexpr net::MessageKind kKind = 25;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = Index;

  Term term = 0;
  uint64_t id = 0;
  Index after = 0;  // Committed before the first copy was sent, so no copy lies at or below it.
  Bytes packed;
};

Forwarder::Forwarder(net::Rpc& rpc, Driver& driver) : rpc_(rpc), driver_(driver) {
  rpc.serve<Request>([this](NodeId, Request request) { return append_once(std::move(request)); });
}

EntryId Forwarder::forward(NodeId leader, Bytes packed, Time deadline) {
  Env& env = rpc_.env();
  const Raft& raft = driver_.raft();
  const Request request{raft.term(), env.random(), raft.commit(), std::move(packed)};
  net::Calls<Request> calls(rpc_);
  Duration pause = Timing(raft.log().members().size()).resend();
  for (Time send_at = env.now(); env.now() < deadline && raft.term() == request.term;) {
    if (env.now() >= send_at) {
      calls.add(leader, request);
      send_at = env.now() + std::exchange(pause, 2 * pause);
    }
    const auto answer = calls.next(std::min(deadline, env.now() + kRecheck));
    if (!answer) continue;
    if (answer->reply) return {request.term, *answer->reply};
    if (answer->call == 0 && calls.outstanding() == 0) throw Error(*answer->error);
    break;  // One copy was refused, but another may be accepted.
  }
  throw Error(Code::kUnavailable, "leader {} did not answer; the record may yet commit", leader);
}

Index Forwarder::append_once(Request request) {
  Raft& raft = driver_.raft();
  driver_.changed().wait_until(rpc_.env().now() + kLongestWaitToServe,
                               [&] { return !raft.leading() || driver_.serving(); });
  if (const auto known = appended_.find(request.id); known != appended_.end()) return known->second;
  if (!driver_.serving() || raft.term() != request.term) {
    throw Error(Code::kUnavailable, "node {} no longer leads", rpc_.self());
  }
  if (request.after < forgotten_) throw Error(Code::kUnavailable, "the proposer lags too far");
  unpack(request.packed);  // Once committed, a record that does not unpack would stop every node.

  const Index index = driver_.serving()->propose(std::move(request.packed));
  driver_.wake();
  appended_[request.id] = index;
  order_.push_back(request.id);
  if (order_.size() > kRemembered) {
    forgotten_ = std::max(forgotten_, appended_.extract(order_.front()).mapped());
    order_.pop_front();
  }
  return index;
}

}  // namespace tidecp::consensus

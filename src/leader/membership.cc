#include "leader/membership.h"

#include <spdlog/spdlog.h>

namespace tidecp::leader {
namespace {

constexpr Duration kPatience = 20s;

struct Enrol {
  static constexpr net::MessageKind kKind = 68;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = NodeId;
  std::string address;
  std::optional<NodeId> replaces;
};

}  // namespace

Membership::Membership(net::Rpc& rpc, ledger::Ledger& ledger) : rpc_(rpc), ledger_(ledger) {
  rpc.serve<Enrol>(
      [this](NodeId, const Enrol& request) { return enrol(request.address, request.replaces); });
}

void Membership::start() {
  rpc_.env().spawn([this] {
    for (;; rpc_.env().sleep(200ms)) {
      ledger_.wait_until(kNever, [this] { return ledger_.consensus().is_leader(); });
      try {
        step();
      } catch (const Error& error) {
        spdlog::debug("could not change the membership yet: {}", error.what());
      }
    }
  });
}

NodeId Membership::add(const std::string& address, std::optional<NodeId> replaces) {
  const std::optional<NodeId> leader = ledger_.consensus().leader();
  if (!leader) throw Error(Code::kUnavailable, "the cluster has no leader");
  return rpc_.call(*leader, Enrol{address, replaces}, kPatience);
}

void Membership::remove(NodeId node) {
  ledger_.confirm();
  if (ledger_.state().roster.find(node) == nullptr) {
    throw Error(Code::kNotFound, "there is no node {}", node);
  }
  ledger_.propose(ledger::Leave{node});
  const ledger::Member* member = ledger_.state().roster.find(node);
  if (member != nullptr && !member->leaving) {
    throw Error(Code::kConflict, "node {} is the last one", node);
  }
}

NodeId Membership::enrol(const std::string& address, std::optional<NodeId> replaces) {
  if (!ledger_.consensus().is_leader()) throw Error(Code::kUnavailable, "the leader has changed");
  const ledger::Roster& roster = ledger_.state().roster;
  for (const auto& [node, member] : roster.members) {
    if (member.address != address) continue;
    if (replaces.value_or(node) == node) return node;
    throw Error(Code::kConflict, "{} is the address of node {}", address, node);
  }

  control::Member added{.address = address, .voter = false};
  if (replaces) {
    const ledger::Member* old = roster.find(*replaces);
    if (old == nullptr) throw Error(Code::kNotFound, "there is no node {}", *replaces);
    if (*replaces == rpc_.self() || ledger_.state().is_worker(*replaces)) {
      throw Error(Code::kConflict, "node {} is still running: stop it first", *replaces);
    }
    added = {*replaces, address, old->voter};
  } else {
    while (roster.find(added.id) != nullptr) ++added.id;
    if (added.id >= kMaxNodes)
      throw Error(Code::kInvalid, "a cluster has at most {} nodes", kMaxNodes);
  }
  commit(added.id, added);
  return added.id;
}

void Membership::step() {
  const ledger::State& state = ledger_.state();
  const auto is_due = [&](NodeId node, const ledger::Member& member) {
    return member.leaving ? !state.is_worker(node) : !member.voter && state.is_worker(node);
  };
  for (const auto& [node, member] : state.roster.members) {
    if (!is_due(node, member)) continue;
    if (member.leaving && !member.voter) return commit(node, std::nullopt);
    if (!state.roster.changing) {
      ledger_.propose_as_leader(ledger_.consensus().term(), ledger::Prepare{node});
      return;
    }
    if (state.roster.changing == node && state.catalog.is_safe(state.roster.configurations())) {
      spdlog::info("node {} {}", node, member.leaving ? "leaves the cluster" : "begins to vote");
      return commit(node, member.leaving ? std::nullopt
                                         : std::optional(control::Member{node, member.address}));
    }
  }
}

void Membership::commit(NodeId node, const std::optional<control::Member>& becomes) {
  std::vector<control::Member> members = ledger_.state().roster.control_members();
  std::erase_if(members, [&](const control::Member& member) { return member.id == node; });
  if (becomes) members.push_back(*becomes);
  std::ranges::sort(members, {}, &control::Member::id);
  ledger_.consensus().change_members(std::move(members), rpc_.env().now() + kPatience);
}

}  // namespace tidecp::leader

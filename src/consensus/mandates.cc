#include "consensus/mandates.h"

#include <absl/cleanup/cleanup.h>

#include "base/bytes.h"

namespace tidecp::consensus {

struct Mandates::Inquiry {
  static constexpr net::MessageKind kKind = 30;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = Account;
};

struct Mandates::Order {
  static constexpr net::MessageKind kKind = 31;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = std::optional<Shortfall>;

  std::optional<Bytes> record;  // As in Mandate.
  bool only_copies = false;
};

Mandates::Mandates(net::Rpc& rpc, Driver& driver) : rpc_(rpc), driver_(driver) {
  rpc.serve<Inquiry>([this](NodeId, Inquiry) { return own_account(); });
  rpc.serve<Order>([this](NodeId, const Order& order) { return carry_out(order); });
}

void Mandates::found() { carry_out({}); }

std::optional<Shortfall> Mandates::resume(Bytes packed_record, bool only_copies) {
  return carry_out({std::move(packed_record), only_copies});
}

Mandates::Account Mandates::own_account() const {
  if (!driver_.started()) throw Error(Code::kUnavailable, "node {} is starting", rpc_.self());
  const Raft& raft = driver_.raft();
  Account account{raft.voice(), raft.log().last(), raft.log().has_records()};
  for (const Member& member : raft.log().members()) {
    account.addresses = checksum(member.address, account.addresses);
  }
  return account;
}

// Time limits only who is found present. What is then safe is the operator's word.
Mandates::Accounts Mandates::survey() {
  Env& env = rpc_.env();
  const Members members = driver_.raft().electorate().widest();
  const Timing timing(members.size());
  const size_t voters = count_voters(members);
  Accounts accounts;
  net::Calls<Inquiry> calls(rpc_);
  for (const Time end = env.now() + 2 * timing.longest_election_timeout();
       accounts.size() < voters && env.now() < end;) {
    for (const Member& member : members) {
      if (member.voter && !accounts.contains(member.id)) calls.add(member.id, {});
    }
    const Time resend_at = env.now() + timing.resend();
    while (accounts.size() < voters && env.now() < resend_at) {
      const auto answer = calls.next(resend_at);
      if (!answer) env.sleep(resend_at - env.now());
      if (answer && answer->reply) accounts[answer->from] = *answer->reply;
    }
  }
  return accounts;
}

std::optional<Shortfall> Mandates::carry_out(const Order& order) {
  if (own_account().has_records && !order.record) {
    throw Error(Code::kConflict, "the cluster exists already");
  }
  const Accounts accounts = survey();
  const Log& log = driver_.raft().log();
  const Electorate electorate = driver_.raft().electorate();
  const Members& members = log.members();
  if (accounts.empty()) {
    throw Error(Code::kUnavailable, "this node reaches no voter that it knows of: ask another");
  }
  const auto best =
      std::ranges::max_element(accounts, {}, [](const auto& one) { return one.second.last; });
  if (best->second.last > log.last()) {
    const Timing timing(members.size());
    return rpc_.call(best->first, order, 4 * timing.longest_election_timeout() + timing.patience);
  }

  Shortfall sorted = sort_voters(electorate, [&](NodeId id) {
    const auto account = accounts.find(id);
    return account == accounts.end() ? nullptr : &account->second.voice;
  });
  const size_t absent =
      std::ranges::count_if(sorted.absent, [&](NodeId id) { return is_voter(members, id); });
  if (!order.record) {
    check_founders(accounts, sorted);
  } else if (is_quorum(electorate, sorted)) {
    return std::nullopt;
  } else if (order.only_copies && sorted.damaged.size() < count_voters(members)) {
    throw Error(Code::kUnavailable, "{}", explain(electorate.widest(), sorted));
  } else if (absent > largest_minority(count_voters(members))) {
    throw Error(Code::kUnavailable, "too few nodes are present to resume: the cluster awaits {}",
                name_nodes(members, sorted.absent));
  } else if (log.last().index == 0) {
    throw Error(
        Code::kConflict,
        "the nodes are empty, so there is nothing to resume: `tidecp init` founds a new cluster");
  }
  Mandate mandate{sorted.absent, order.record};
  for (const auto& [id, account] : accounts) mandate.boots[id] = account.voice.boot;
  stand(std::move(mandate));
  return sorted;
}

// A founding that was cut short leaves entries but no records, and may be done again.
void Mandates::check_founders(const Accounts& accounts, const Shortfall& sorted) const {
  const Account own = own_account();
  for (const auto& [id, account] : accounts) {
    if (account.has_records) throw Error(Code::kConflict, "the cluster exists already");
    if (account.addresses != own.addresses) {
      throw Error(Code::kInvalid, "nodes {} and {} were given different peers", rpc_.self(), id);
    }
  }
  if (sorted.absent.empty()) return;
  throw Error(Code::kUnavailable, "every founder must be running: the cluster awaits {}",
              name_nodes(driver_.raft().log().members(), sorted.absent));
}

void Mandates::stand(Mandate mandate) {
  Raft& raft = driver_.raft();
  if (mandate.record) unpack(*mandate.record);  // One that does not unpack would stop every node.
  const Timing timing(raft.log().members().size());
  const Time deadline = rpc_.env().now() + 2 * timing.longest_election_timeout() + timing.patience;
  raft.set_mandate(std::move(mandate));
  const absl::Cleanup withdraw = [&] { raft.set_mandate(std::nullopt); };
  driver_.wake();
  driver_.changed().wait_until(deadline, [&] {
    return driver_.serving() != nullptr || raft.leader().value_or(rpc_.self()) != rpc_.self();
  });
  if (driver_.serving() == nullptr) {
    throw Error(Code::kUnavailable, "the nodes that were present did not all go on: try again");
  }
}

}  // namespace tidecp::consensus

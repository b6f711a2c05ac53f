#include "consensus/mandates.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "base/bytes.h"

namespace tidecp::consensus {
namespace {

// How far the middle one of some clocks is ahead of this node's. Of two it is the later. A second
// may be no more than the time that an answer took.
int64_t middle_lead(std::vector<int64_t> leads) {
  std::ranges::sort(leads);
  const int64_t lead = leads.empty() ? 0 : leads[leads.size() / 2];
  return std::abs(lead) > 1 ? lead : 0;
}

}  // namespace

struct Mandates::Inquiry {
  static constexpr net::MessageKind kKind = 30;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = Account;
};

struct Mandates::Order {
  static constexpr net::MessageKind kKind = 31;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = std::optional<Shortfall>;

  std::optional<Bytes> resumes;  // Unset for a founding. Its bytes are not read.
  bool only_copies = false;
};

Mandates::Mandates(net::Rpc& rpc, Driver& driver, StateMachine& machine)
    : rpc_(rpc), driver_(driver), machine_(machine) {
  rpc.serve<Inquiry>([this](NodeId, Inquiry) { return own_account(); });
  rpc.serve<Order>([this](NodeId, const Order& order) { return carry_out(order); });
}

void Mandates::found() { carry_out({}); }

std::optional<Shortfall> Mandates::resume(bool only_copies) {
  return carry_out({Bytes(), only_copies});
}

// Those that are silent count as earliest, or a few fast clocks could be most of those that answer.
std::optional<int64_t> Mandates::middle_wall_seconds() {
  Env& env = rpc_.env();
  const Members members = driver_.raft().log().members();
  net::Calls<Inquiry> calls(rpc_);
  for (const Member& member : members) {
    if (member.voter) calls.add(member.id, {});
  }
  constexpr int64_t kSilent = std::numeric_limits<int32_t>::min();
  std::vector<int64_t> leads;
  const Time deadline = env.now() + Timing(members.size()).longest_election_timeout();
  while (const auto answer = calls.next(deadline)) {
    if (answer->reply) leads.push_back(answer->reply->background.wall_seconds - env.wall_seconds());
  }
  leads.resize(count_voters(members), kSilent);
  const int64_t lead = middle_lead(std::move(leads));
  return lead == kSilent ? std::nullopt : std::optional(env.wall_seconds() + lead);
}

Mandates::Account Mandates::own_account() const {
  if (!driver_.started()) throw Error(Code::kUnavailable, "node {} is starting", rpc_.self());
  const Raft& raft = driver_.raft();
  Account account{raft.voice(), raft.log().last(), raft.log().has_records()};
  for (const Member& member : raft.log().members()) {
    account.addresses = checksum(member.address, account.addresses);
  }
  account.background = {.address = driver_.address(),
                        .cluster = raft.badge().cluster,
                        .lineage = raft.log().lineage(),
                        .stranger = raft.stranger(),
                        .stranger_calls = raft.stranger_calls(),
                        .wall_seconds = rpc_.env().wall_seconds(),
                        .protocol = kProtocol.newest};
  return account;
}

// Time limits only who is found present. What is then safe is the operator's word.
Mandates::Accounts Mandates::survey(std::vector<int64_t>& clock_leads) {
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
      if (!answer || !answer->reply) continue;
      if (accounts.insert_or_assign(answer->from, *answer->reply).second) {
        clock_leads.push_back(answer->reply->background.wall_seconds - env.wall_seconds());
      }
    }
  }
  return accounts;
}

uint32_t Mandates::oldest_protocol() {
  std::vector<int64_t> clock_leads;
  uint32_t oldest = kProtocol.newest;
  for (const auto& [id, account] : survey(clock_leads))
    oldest = std::min(oldest, account.background.protocol);
  return oldest;
}

// A node that missed an earlier resume may have the best log by its terms, but that history was
// given up. It counts as absent.
void Mandates::drop_superseded(Accounts& accounts) {
  std::set<ClusterId> superseded;
  for (const auto& [id, account] : accounts) {
    const Background& known = account.background;
    for (const ClusterId former : known.lineage) {
      if (descends_from(known.lineage, known.cluster, former)) superseded.insert(former);
    }
  }
  const auto is_superseded = [&](const Account& account) {
    const Background& known = account.background;
    return !known.lineage.empty() && superseded.contains(known.lineage.back());
  };
  EntryId best;
  for (const auto& [id, account] : accounts) {
    if (!is_superseded(account)) best = std::max(best, account.last);
  }
  std::erase_if(accounts, [&](const auto& one) { return one.second.last > best; });
}

// The best of those that any node present has heard from. Throws unless the order can overrule it,
// which takes an operator's own word, and that the stranger has been stopped.
std::optional<Stranger> Mandates::find_stranger(const Accounts& accounts,
                                                const Order& order) const {
  const Raft& raft = driver_.raft();
  std::optional<Stranger> best;
  for (const auto& [id, account] : accounts) {
    const Background& known = account.background;
    const std::optional<Stranger>& stranger = known.stranger;
    if (!stranger || stranger->last <= raft.log().last() ||
        is_voter(raft.electorate().widest(), stranger->node)) {
      continue;
    }
    if (!order.resumes) {
      throw Error(Code::kConflict,
                  "the cluster exists already: its node {} has called node {}. To found another, "
                  "stop all of its nodes, and empty these founders' folders again",
                  stranger->node, id);
    }
    if (order.only_copies || known.stranger_calls) {
      throw Error(Code::kUnavailable, "{}", explain(*stranger));
    }
    if (!best || stranger->last > best->last) best = stranger;
  }
  return best;
}

// Those present say where they are. An absent member keeps the address that this node uses for it,
// unless another has that now, or the member runs on with the original of this copy.
std::map<NodeId, std::string> Mandates::gather_addresses(const Accounts& accounts) const {
  std::map<NodeId, std::string> addresses;
  std::set<std::string> taken;
  for (const auto& [id, account] : accounts) {
    const Background& known = account.background;
    if (!known.address.empty()) taken.insert(addresses[id] = known.address);
  }
  for (const Member& member : driver_.locate(driver_.raft().log().members())) {
    const bool lost =
        taken.contains(member.address) || rpc_.env().network().hears_original(member.id);
    addresses.emplace(member.id, lost ? "" : member.address);
  }
  return addresses;
}

std::optional<Shortfall> Mandates::carry_out(const Order& order) {
  if (own_account().has_records && !order.resumes) {
    throw Error(Code::kConflict, "the cluster exists already");
  }
  std::vector<int64_t> clock_leads;
  Accounts accounts = survey(clock_leads);
  const bool answered = accounts.contains(rpc_.self());
  drop_superseded(accounts);
  const Log& log = driver_.raft().log();
  const Electorate electorate = driver_.raft().electorate();
  if (accounts.empty()) {
    throw Error(Code::kUnavailable, "this node reaches no voter that it knows of: ask another");
  }
  const auto best =
      std::ranges::max_element(accounts, {}, [](const auto& one) { return one.second.last; });
  const auto pass_to = [&](NodeId node) {
    const Timing timing(log.members().size());
    return rpc_.call(node, order, 4 * timing.longest_election_timeout() + timing.patience);
  };
  if (best->second.last > log.last() || (answered && !accounts.contains(rpc_.self()))) {
    return pass_to(best->first);
  }

  Shortfall sorted = sort_voters(electorate, [&](NodeId id) {
    const auto account = accounts.find(id);
    return account == accounts.end() ? nullptr : &account->second.voice;
  });
  // A node that is only catching up has heard of strangers too.
  const std::optional<NodeId> leader = driver_.raft().leader();
  const auto stranger = leader && order.resumes ? std::nullopt : find_stranger(accounts, order);
  Mandate mandate{sorted.absent};
  for (const auto& [id, account] : accounts) mandate.boots[id] = account.voice.boot;
  const int64_t now = rpc_.env().wall_seconds() + middle_lead(std::move(clock_leads));
  if (!order.resumes) {
    check_founders(accounts, sorted);
    const auto protocol = [](const Account& account) { return account.background.protocol; };
    founders_ = {std::ranges::min(accounts | std::views::values | std::views::transform(protocol)),
                 now};
  } else if (is_quorum(electorate, sorted) && !stranger) {
    return std::nullopt;
  } else if (leader && leader != rpc_.self() && accounts.contains(*leader) &&
             accounts.at(*leader).last == best->second.last) {
    // It may wait long for its first commit, and its followers back nobody else meanwhile.
    return pass_to(*leader);
  } else {
    mandate.addresses = gather_addresses(accounts);
    if (stranger) mandate.overruled = stranger->last;
    check_resumable(accounts, sorted, mandate, order);
    mandate.record = pack(machine_.resumption(now));
  }
  stand(std::move(mandate));
  return sorted;
}

void Mandates::check_resumable(const Accounts& accounts, const Shortfall& sorted,
                               const Mandate& mandate, const Order& order) const {
  const Log& log = driver_.raft().log();
  const Members& members = log.members();
  const size_t voters = count_voters(members);
  size_t absent = 0;
  size_t left_behind = 0;  // With the original of this copy, so that waiting would be in vain.
  for (const NodeId id : sorted.absent) {
    if (!is_voter(members, id)) continue;
    ++absent;
    left_behind += mandate.addresses.at(id).empty();
  }
  const bool lone = voters == 1 && absent == 0 && driver_.raft().electorate().before == nullptr;
  if (order.only_copies && lone && driver_.had_company() && log.last().index > 0) {
    throw Error(Code::kUnavailable,
                "the folder of node {} is from before the cluster grew: start the other members, "
                "or if their history is not wanted, stop them all and run `tidecp resume`",
                rpc_.self());
  }
  // An empty folder is no copy. Its own may yet arrive, and more than a minority cannot be spared.
  const size_t empty =
      std::ranges::count_if(accounts, [](const auto& one) { return one.second.last.index == 0; });
  const bool copied = sorted.damaged.size() + left_behind >= voters &&
                      empty + left_behind <= largest_minority(voters);
  if (order.only_copies && !lone && !copied && log.last().index > 0) {
    throw Error(Code::kUnavailable, "{}",
                explain(driver_.locate(driver_.raft().electorate().widest()), sorted));
  }
  if (absent > largest_minority(voters)) {
    throw Error(Code::kUnavailable, "too few nodes are present to resume: the cluster awaits {}",
                name_nodes(driver_.locate(members), sorted.absent));
  }
  if (log.last().index == 0) {
    throw Error(
        Code::kConflict,
        "the nodes are empty, so there is nothing to resume: `tidecp init` founds a new cluster");
  }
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

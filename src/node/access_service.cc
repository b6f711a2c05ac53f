#include "node/access_service.h"

#include <spdlog/spdlog.h>

namespace tidecp::node {
namespace {

constexpr uint64_t kMostQueriesBytes = uint64_t{512} << 20;
constexpr uint64_t kQueriesOneIn = 16;  // Of the disk's limit.
constexpr uint64_t kChangesOneIn = 8;   // Of the queries' bytes.
constexpr uint64_t kSpareOneIn = 16;    // The same.
constexpr uint64_t kMostSpareBytes = uint64_t{4} << 20;
constexpr Duration kSpreadPatience = 2s;
constexpr Duration kAuditPatience = 15s;
constexpr size_t kAuditedAtOnce = 16;  // Each of these nodes may send a whole page.

struct AwaitRecord {
  static constexpr net::MessageKind kKind = 120;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = bool;
  uint64_t index = 0;
};

struct SelectAudit {
  static constexpr net::MessageKind kKind = 121;
  static constexpr Lane kLane = Lane::kRead;
  using Reply = access::Lines;
  access::Selection selection;
};

uint64_t queries_bytes(uint64_t disk_limit) {
  return disk_limit == 0 ? kMostQueriesBytes
                         : std::min(kMostQueriesBytes, disk_limit / kQueriesOneIn);
}

}  // namespace

AccessService::AccessService(net::Rpc& rpc, ledger::Ledger& ledger, Readiness& readiness,
                             uint64_t disk_limit)
    : rpc_(rpc),
      env_(rpc.env()),
      ledger_(ledger),
      readiness_(readiness),
      changes_(env_, rpc.self(), "changes", queries_bytes(disk_limit) / kChangesOneIn),
      queries_(env_, rpc.self(), "queries", queries_bytes(disk_limit)),
      spare_(env_, rpc.self(), std::min(queries_bytes(disk_limit) / kSpareOneIn, kMostSpareBytes)) {
  // The limit may be lower than when the logs were written.
  env_.spawn([this]() LOCKED {
    try {
      for (access::AuditLog* log : {&changes_, &queries_}) log->trim();
    } catch (const Error& error) {
      spdlog::error("could not trim the audit log: {}", error.what());
    }
  });
  rpc.serve<AwaitRecord>([this](NodeId, const AwaitRecord& wanted) LOCKED {
    return ledger_.wait_until(env_.now() + kSpreadPatience, [&]() LOCKED {
      return ledger_.consensus().applied_index() >= wanted.index;
    });
  });
  rpc.serve<SelectAudit>(
      [this](NodeId, const SelectAudit& request) LOCKED {
        access::Lines lines;
        for (access::AuditLog* log : {&changes_, &queries_}) log->select(request.selection, lines);
        spare_.select(request.selection, lines);
        return lines;
      },
      /*tasks=*/1);
}

// Ledger::shown_tokens() needs no lock.
[[clang::no_thread_safety_analysis]] AccessService::KnownTokens AccessService::known_tokens() {
  const ledger::Ledger::ShownTokens shown = ledger_.shown_tokens();
  return {shown.named, shown.confirmed_at ? env_.now() - *shown.confirmed_at : Duration::max()};
}

Shared<access::Tokens> AccessService::tokens() {
  return locked(env_, [&]() LOCKED {
    readiness_.await_quorum();
    ledger_.confirm();
    return ledger_.state().tokens.named;
  });
}

AccessService::ChangedTokens AccessService::change_tokens(const ledger::Record& change) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_quorum();
    const uint64_t index = ledger_.propose(change);
    const Shared<access::Tokens> changed = ledger_.state().tokens.named;
    net::Calls<AwaitRecord> calls(rpc_);
    std::set<NodeId> unconfirmed;
    for (const auto& [node, member] : ledger_.state().roster.members) {
      unconfirmed.insert(node);
      if (!rpc_.is_unreachable(node)) calls.add(node, {index});
    }
    for (const Time deadline = env_.now() + kSpreadPatience; auto answer = calls.next(deadline);) {
      if (answer->reply && *answer->reply) unconfirmed.erase(answer->from);
    }
    return ChangedTokens{changed, {unconfirmed.begin(), unconfirmed.end()}};
  });
}

void AccessService::set_room_aside() {
  try {
    env_.locked([&]() LOCKED { spare_.set_room_aside(); });
  } catch (const Error& error) {
    spdlog::error("could not set room aside for the audit log: {}", error.what());
  }
}

void AccessService::log(Series series, const access::Request& request) {
  const bool is_change = series == Series::kChanges;
  try {
    env_.locked([&]()
                    LOCKED { spare_.append(is_change ? changes_ : queries_, request, is_change); });
  } catch (const Error& error) {
    spdlog::error("the audit log lacks {} {:.1000} by {}: {}", request.method, request.target,
                  request.who, error.what());
    throw Error(Code::kUnavailable, "this node cannot write its audit log: {}", error.what());
  }
}

AccessService::AuditPage AccessService::audit(const access::Selection& selection) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    const auto ids = std::views::keys(ledger_.state().roster.members);
    const std::vector<NodeId> members(ids.begin(), ids.end());
    std::set<NodeId> absent(members.begin(), members.end());
    access::Lines lines;
    for (auto next = members.begin(); next != members.end();) {
      net::Calls<SelectAudit> calls(rpc_);
      for (; next != members.end() && calls.outstanding() < kAuditedAtOnce; ++next) {
        if (!rpc_.is_unreachable(*next)) calls.add(*next, {selection});
      }
      for (const Time deadline = env_.now() + kAuditPatience; auto answer = calls.next(deadline);) {
        if (!answer->reply) continue;
        absent.erase(answer->from);
        lines.merge(*answer->reply);
        selection.trim(lines);
      }
    }
    return AuditPage{std::move(lines), {absent.begin(), absent.end()}};
  });
}

}  // namespace tidecp::node

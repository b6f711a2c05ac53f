#include "cluster/ledger/token_book.h"

namespace tidecp::ledger {

using enum access::Standing;

void TokenBook::apply(const Entry& /*entry*/, const Grant& grant) {
  access::Tokens next = *named;
  if (const auto old = next.find(grant.name); old != next.end()) {
    if (old->second.standing != kRevoked || old->second.hash == grant.token.hash) return;
  } else if (next.size() == access::kMaxTokens &&
             std::erase_if(next, [](auto& it) { return it.second.standing == kRevoked; }) == 0) {
    return;
  }
  next[grant.name] = grant.token;
  named = Shared(std::move(next));
}

void TokenBook::apply(const Entry& /*entry*/, const Revoke& revoke) {
  if (named->contains(revoke.name)) move(revoke.name, named->at(revoke.name).standing, kRevoked);
}

void TokenBook::apply(const Entry& /*entry*/, const Reinstate& reinstate) {
  move(reinstate.name, kSuspended, kActive);
}

void TokenBook::suspend_all() { move("", kActive, kSuspended); }

void TokenBook::move(const std::string& name, access::Standing from, access::Standing to) {
  access::Tokens next = *named;
  for (auto& [own_name, token] : next) {
    if (token.standing == from && (name.empty() || name == own_name)) token.standing = to;
  }
  named = Shared(std::move(next));
}

}  // namespace tidecp::ledger

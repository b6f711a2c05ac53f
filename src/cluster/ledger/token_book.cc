#include "cluster/ledger/token_book.h"

#include <algorithm>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

using enum access::Standing;

// Returns whether there is room for a new name.
bool make_room(access::Tokens& tokens, int64_t now) {
  return tokens.size() < access::kMaxTokens ||
         std::erase_if(
             tokens,
             [now](const auto& it) {
               return it.second.standing == kRevoked ||
                      (access::is_person(it.first) && it.second.has_expired(now));
             }) > 0;
}

// Those whose order is not known began before all others, and go by their ends.
Bytes oldest_session(const access::Token& person) {
  const auto age = [&order = person.session_order](const auto& session) {
    const auto place = std::ranges::find(order, session.first);
    return std::pair(place == order.end() ? -1 : place - order.begin(), session.second);
  };
  return std::ranges::min_element(person.sessions, {}, age)->first;
}

void date_by_sessions(access::Token& person) {
  person.until = person.created;
  for (const auto& [hash, end] : person.sessions) person.until = std::max(*person.until, end);
}

}  // namespace

void TokenBook::apply(const Entry& /*entry*/, const Grant& grant) {
  access::Tokens next = *named;
  if (const auto old = next.find(grant.name); old != next.end()) {
    if (old->second.standing != kRevoked || old->second.hash == grant.token.hash) return;
  } else if (!make_room(next, grant.token.created)) {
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

void TokenBook::apply(const Entry& entry, const BeginSession& begin) {
  access::Tokens next = *named;
  access::Token person = begin.token;
  if (const auto old = next.find(begin.name); old != next.end()) {
    if (old->second.hash != person.hash && old->second.standing != kRevoked) return;
    person.sessions = old->second.sessions;
    person.session_order = old->second.session_order;
  } else if (!make_room(next, person.created)) {
    return;
  }
  auto& sessions = person.sessions;
  std::erase_if(sessions, [&](const auto& it) { return it.second <= person.created; });
  if (sessions.size() >= access::kMaxSessions) sessions.erase(oldest_session(person));
  std::erase_if(person.session_order, [&](const Bytes& it) { return !sessions.contains(it); });
  if (entry.state.roster.protocol() >= kLevel9) person.session_order.push_back(begin.session);
  sessions[begin.session] = person.until.value_or(0);
  date_by_sessions(person);
  next[begin.name] = std::move(person);
  named = Shared(std::move(next));
}

void TokenBook::apply(const Entry& /*entry*/, const EndSession& end) {
  access::Tokens next = *named;
  const auto person = next.find(end.name);
  if (person == next.end() || person->second.sessions.erase(end.session) == 0) return;
  date_by_sessions(person->second);
  named = Shared(std::move(next));
}

void TokenBook::suspend_all() { move("", kActive, kSuspended); }

void TokenBook::move(const std::string& name, access::Standing from, access::Standing to) {
  access::Tokens next = *named;
  for (auto& [own_name, token] : next) {
    if (token.standing != from || !(name.empty() || name == own_name)) continue;
    if (access::is_person(own_name)) {
      token.sessions.clear();
      date_by_sessions(token);
      if (to == kSuspended) continue;
    }
    token.standing = to;
  }
  named = Shared(std::move(next));
}

}  // namespace tidecp::ledger

#include <absl/strings/ascii.h>

#include <boost/json/value_from.hpp>

#include "findings/policy.h"
#include "flows/number.h"
#include "flows/timestamp.h"
#include "serve/documents.h"
#include "serve/routes.h"
#include "serve/triage_view.h"

namespace tidecp::serve {
namespace {

using findings::KnownGoodEntry;
using findings::KnownGoodList;
using findings::PortRange;

constexpr size_t kMaxReasonBytes = 512;
constexpr size_t kMaxNetworkBytes = 128;  // Only padding, as in /0008, makes one longer.

// One port, or "8000-8999".
PortRange parse_ports(std::string_view text) {
  const size_t dash = text.find('-');
  const auto first = flows::parse_number<uint16_t>(text.substr(0, dash));
  const auto last =
      dash == text.npos ? first : flows::parse_number<uint16_t>(text.substr(dash + 1));
  if (!first || !last || *last < *first) {
    throw Error(Code::kInvalid,
                "port must be from 0 to 65535, or a range such as 8000-8999, not {}",
                flows::excerpt(text));
  }
  return {*first, *last};
}

std::string trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// The list keeps a network as it was written.
std::string network_text(const std::string& given) {
  std::string text = trimmed(given);
  if (text.size() > kMaxNetworkBytes)
    throw Error(Code::kInvalid, "{} is too long for an address or a network", flows::excerpt(text));
  return text;
}

// The item is a host alone, or an object, whose `host` may be a list. One that was read from the
// list may be sent back as it is.
void append_entries(const json::value& item, uint64_t now, KnownGoodList& entries) {
  const Body body(
      item.is_object() ? item.get_object() : json::object{{"host", item}},
      with_body({"host", "peer", "port", "reason", "until", "sites", "author", "time", "ended"}));
  const auto hosts = body.list("host").value_or(std::vector<std::string>());
  if (hosts.empty())
    throw Error(Code::kInvalid, "an entry needs a host, which is an address or a network");
  KnownGoodEntry entry{.reason = body.printable("reason", kMaxReasonBytes, "")};
  if (const auto peer = body.text("peer")) {
    entry.peer = network_text(*peer);
    if (entry.peer.empty())
      throw Error(Code::kInvalid, "peer is empty: name one, or leave it out for any");
  }
  if (const auto ports = body.scalar("port")) entry.ports = parse_ports(trimmed(*ports));
  if (const auto until = body.time("until")) entry.until = parse_end(trimmed(*until), now);
  entry.sites = access::checked_sites(body.list("sites").value_or(Names()));
  for (const std::string& host : hosts) entries.emplace_back(entry).host = network_text(host);
}

// The hosts that the query lists under this name, and the entries that the body does.
KnownGoodList entries_of(const Call& call, const std::string& name, uint64_t now) {
  KnownGoodList entries;
  for (const std::string& host : call.list(name)) entries.push_back({.host = network_text(host)});
  const json::value* given = call.body().fields().if_contains(name);
  if (given == nullptr || given->is_null()) return entries;
  if (given->is_array()) {
    for (const json::value& item : given->get_array()) append_entries(item, now, entries);
  } else {
    append_entries(*given, now, entries);
  }
  return entries;
}

std::set<KnownGoodEntry::Scope> scopes_of(const KnownGoodList& entries) {
  std::set<KnownGoodEntry::Scope> scopes;
  for (const KnownGoodEntry& entry : entries) scopes.insert(entry.scope());
  return scopes;
}

json::value to_json(PortRange ports) {
  if (ports == PortRange()) return nullptr;
  if (ports.first == ports.last) return ports.first;
  return json::string(fmt::format("{}-{}", ports.first, ports.last));
}

void reply_with(const KnownGoodList& list, uint64_t now, Call& call) {
  const auto text = [](const std::string& it) {
    return it.empty() ? json::value() : json::value(it);
  };
  const auto seconds = [](uint64_t it) { return it == 0 ? json::value() : json::value(it); };
  json::array hosts;
  json::array entries;
  for (const KnownGoodEntry& it : list) {
    if (!it.is_narrowed() && !it.has_ended(now)) hosts.emplace_back(it.host);
    entries.push_back(json::object{{"host", it.host},
                                   {"peer", text(it.peer)},
                                   {"port", to_json(it.ports)},
                                   {"reason", text(it.reason)},
                                   {"until", seconds(it.until.value_or(0))},
                                   {"ended", it.has_ended(now)},
                                   {"author", text(it.author)},
                                   {"time", seconds(it.time)}});
    if (!it.sites.empty()) entries.back().as_object()["sites"] = json::value_from(it.sites);
  }
  std::ranges::sort(hosts, {},
                    [](const json::value& it) { return std::string_view(it.get_string()); });
  call.reply(json::object{{"known_good", std::move(hosts)}, {"entries", std::move(entries)}});
}

void insist_on_room(const KnownGoodList& list, findings::KnownGoodChange change) {
  constexpr size_t kMost = findings::kPolicy.most_known_good;
  if (findings::changed(list, change, kMost)) return;
  if (!std::exchange(change.bound, {}).names.empty() && findings::changed(list, change, kMost)) {
    throw Error(Code::kInvalid, "a token that is bound to sites may have {} entries",
                kMost / findings::kShareOneIn);
  }
  throw Error(Code::kInvalid, "the list would pass {} hosts and networks, so it is unchanged",
              kMost);
}

// An entry that excuses only traffic with one end in the sites, and names no other.
bool is_own(const SiteScope& scope, const KnownGoodEntry& entry) {
  const auto [host, peer, ports] = entry.scope();
  return (scope.is_own(host) || (peer && scope.is_own(*peer))) && !scope.is_foreign(host) &&
         !(peer && scope.is_foreign(*peer));
}

// The table of networks may since have given an entry's hosts to another site.
KnownGoodList seen_by(const Services& services, const Caller& caller, const KnownGoodList& list) {
  const auto scope = SiteScope::of(caller, services.networks, {});
  if (!scope) return list;
  const flows::Sites sites = services.queries.sites();
  KnownGoodList seen;
  for (const KnownGoodEntry& entry : list) {
    if (!is_own(*scope, entry) ||
        !(entry.sites.empty() || findings::share_a_site(entry.sites, caller.sites))) {
      continue;
    }
    KnownGoodEntry& it = seen.emplace_back(entry);
    std::erase_if(it.sites, [&](const std::string& site) { return !scope->has_site(site); });
    if (names_others(it.reason, *scope, sites)) it.reason.clear();
  }
  return seen;
}

void insist_on_own(const SiteScope& scope, const findings::KnownGoodChange& change) {
  for (const KnownGoodList* entries : {&change.add, &change.remove}) {
    for (const KnownGoodEntry& entry : *entries) {
      if (is_own(scope, entry)) continue;
      throw Rejection(403,
                      fmt::format("the entry for {} is not only of this token's sites: its host "
                                  "or its peer must be, as with the peer ::/0@{}",
                                  entry.host, scope.names().front()));
    }
  }
}

void get_list(const Services& services, Call& call) {
  reply_with(seen_by(services, call.caller(), *services.findings.known_good({})), time(nullptr),
             call);
}

void change_list(const Services& services, Call& call) {
  const auto now = static_cast<uint64_t>(time(nullptr));
  findings::KnownGoodChange change{entries_of(call, "add", now),
                                   entries_of(call, "remove", now),
                                   now,
                                   {call.caller().sites, true}};
  if (change.empty()) {
    throw Error(Code::kInvalid,
                "give the change as ?add=A,B&remove=C, or as a JSON body with add or remove");
  }
  const auto removed = scopes_of(change.remove);
  for (KnownGoodEntry& entry : change.add) {
    if (removed.contains(entry.scope()))
      throw Error(Code::kInvalid, "{} is both added and removed", entry.host);
    if (entry.has_ended(now)) {
      throw Error(Code::kInvalid, "the entry for {} would end at {}, which has passed", entry.host,
                  flows::format_timestamp(*entry.until));
    }
    for (const std::string& site : entry.sites) insist_on_site(call.caller(), site);
    if (entry.sites.empty()) entry.sites = call.caller().sites;
    entry.author = call.caller().name;
    entry.time = now;
  }
  insist_on_room({}, change);
  if (const auto scope = SiteScope::of(call.caller(), services.networks, {})) {
    insist_on_own(*scope, change);
    // The record checks the share again, once every node is at protocol 9.
    insist_on_room(*services.findings.known_good({}), change);
  }
  const auto list = services.findings.known_good(change);
  insist_on_room(*list, change);
  if (!std::ranges::includes(scopes_of(*list), scopes_of(change.add)))
    throw Error(Code::kConflict,
                "another change came at the same time: read the list, and try again");
  reply_with(seen_by(services, call.caller(), *list), now, call);
}

}  // namespace

Routes known_good_routes(const Services& services) {
  return {
      narrowed({"GET", "/v1/known-good", no_arguments(), Audience::kReader,
                std::bind_front(get_list, services), Work::kKnownGood}),
      narrowed({"POST", "/v1/known-good",
                with_body({"add", "remove"},
                          {{"add", Argument::kListOrNone}, {"remove", Argument::kListOrNone}}),
                Audience::kAnalyst, std::bind_front(change_list, services), Work::kKnownGood}),
  };
}

}  // namespace tidecp::serve

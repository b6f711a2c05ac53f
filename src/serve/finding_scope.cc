#include "serve/finding_scope.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "findings/policy.h"
#include "findings/reach.h"
#include "flows/address.h"

namespace tidecp::serve {
namespace {

using findings::Finding;
using findings::KeySet;
using findings::Kind;
using findings::Networks;
using flows::KeyRange;

bool meets(const Networks& few, const Networks& many) {
  return std::ranges::any_of(few.ranges(), [&](KeyRange it) { return many.meets(it); });
}

Networks without(const Networks& few, const Networks& many) {
  return Networks::of(many.left_of(few.ranges()));
}

// What a finding knows of the hosts at one end.
struct End {
  End(const std::vector<Key>& list, uint64_t count, const Networks& set, bool has_set)
      : sure(Networks::of({}, list)), possible(sure) {
    is_exact = list.size() >= count;
    if (is_exact) return;
    possible = has_set ? set : Networks::of({kAllKeys});
    is_exact = has_set && set.size() == count;
    if (!has_set) return;
    // A rough set has filled the gaps between some true hosts.
    std::vector<KeyRange> ends;
    for (const auto& [first, last] : set.ranges())
      ends.insert(ends.end(), {{first, first}, {last, last}});
    sure = is_exact ? set : sure.with(std::move(ends));
  }

  Networks sure;
  Networks possible;
  bool is_exact;
};

// Gives one end these hosts, with those that it has listed first. Returns their number.
uint64_t keep(const Networks& hosts, std::vector<Key>& list, size_t most_listed) {
  std::erase_if(list, [&](Key it) { return !hosts.contains(it); });
  const std::vector<KeyRange> unlisted = Networks::of({}, list).left_of(hosts.ranges());
  std::ranges::copy(findings::keys_of(unlisted, most_listed - std::min(most_listed, list.size())),
                    std::back_inserter(list));
  return absl::Uint128Low64(hosts.size());
}

// Leaves just these hosts, and none of the figures that would count others.
void cut(ShownFinding& shown, const Networks& sources, const Networks& destinations) {
  Finding& it = shown.finding;
  it.sources = keep(sources, it.src, findings::kPolicy.listed_sources);
  it.destinations = keep(destinations, it.dst, findings::kPolicy.listed_hosts);
  it.detail.hosts =
      KeySet::of((it.kind == Kind::kBeacon ? sources : destinations).ranges(), SIZE_MAX);
  it.scanners =
      it.kind == Kind::kDistributedScan ? KeySet::of(sources.ranges(), SIZE_MAX) : KeySet();
  if (shown.uncounted.ports) {
    it.port.clear();
    it.detail.ports = {};
  }
  it.seen_before.reset();
  shown.unknown.flows = true;
}

// The letters, digits and such marks that the text begins with.
std::string_view word_of(std::string_view text, std::string_view marks = {}) {
  return {text.begin(), std::ranges::find_if(text, [&](char it) {
            return !absl::ascii_isalnum(it) && marks.find(it) == marks.npos;
          })};
}

// Takes the longest address off the start of the text. A port may follow, after a colon or a dot.
std::optional<Key> take_address(std::string_view& text) {
  constexpr size_t kLongestAddress = 45;
  for (std::string_view word = word_of(text.substr(0, kLongestAddress), ".:");;) {
    if (const std::optional<Key> address = flows::parse_address(word)) {
      text.remove_prefix(word.size());
      return address;
    }
    const size_t mark = word.find_last_of(".:");
    if (mark == word.npos) return std::nullopt;
    word = word.substr(0, mark);
  }
}

}  // namespace

std::optional<FindingScope> FindingScope::of(const Services& services, const Caller& caller,
                                             const flows::Sites& sites) {
  std::optional<SiteScope> scope = SiteScope::of(caller, services.networks, sites);
  if (!scope) return std::nullopt;
  return FindingScope(*std::move(scope), services.findings.latest(),
                      services.access.known_tokens().named);
}

std::optional<ShownFinding> FindingScope::narrow(const findings::Packed& finding,
                                                 const Networks& hidden) const {
  if (!finding.names_any(sites_.own())) return std::nullopt;
  ShownFinding shown = ShownFinding::whole(finding);
  Finding& it = shown.finding;
  it.components.clear();  // The model is of all sites.
  const End src(it.src, it.sources, sources_of(it), !it.detail.is_missing());
  const End dst(it.dst, it.destinations, destinations_of(it), !it.detail.is_missing());
  const bool is_from_own = meets(src.sure, sites_.own());
  const bool is_to_own = meets(dst.sure, sites_.own());
  if (!is_from_own && !is_to_own) return std::nullopt;
  const auto allowed = [&](const Networks& hosts, bool faces_own) {
    return faces_own ? without(hosts, sites_.foreign())
                     : without(hosts, without(hosts, sites_.own()));
  };
  const auto is_allowed = [&](const Networks& hosts, bool faces_own) {
    return allowed(hosts, faces_own) == hosts;
  };
  const bool cuts_src = !is_allowed(src.possible, is_to_own);
  const bool cuts_dst = !is_allowed(dst.possible, is_from_own);
  shown.is_shared = cuts_src || cuts_dst ||
                    !is_allowed(Networks::of(it.expired.sources.ranges()), is_to_own) ||
                    !is_allowed(Networks::of(it.expired.hosts.ranges()), is_from_own);
  if (!cuts_src && !cuts_dst) return shown;

  const Networks sources = allowed(src.sure, is_to_own);
  const Networks destinations = allowed(dst.sure, is_from_own);
  if (it.kind == Kind::kBeacon && !cuts_dst && !sources.empty() && src.is_exact &&
      callers_of(it).size() == it.sources) {
    findings::hide(it, without(src.sure, sources));
    return shown;
  }
  const Networks left_sources = without(sources, hidden);
  const Networks left_destinations =
      it.kind == Kind::kBeacon ? without(destinations, hidden) : destinations;
  if (left_sources.empty() != sources.empty() || left_destinations.empty() != destinations.empty())
    return std::nullopt;
  shown.uncounted = {.sources = !src.is_exact || sources.empty(),
                     .destinations = !dst.is_exact || destinations.empty(),
                     .ports = cuts_dst && it.ports > 1};
  cut(shown, left_sources, left_destinations);
  return shown;
}

void FindingScope::narrow(findings::Growth& growth, const ShownFinding& shown) const {
  const auto keep_of = [&](findings::Growth::Mode& mode, const Networks& left, bool is_host) {
    const bool is_whole = mode.first.size() == mode.count;
    std::erase_if(mode.first, [&](Key it) {
      return !left.contains(it) && !(is_host && sites_.own().contains(it));
    });
    mode.count = mode.first.size() + (is_whole || left.empty() ? 0 : 1);
  };
  keep_of(growth.src, sources_of(shown.finding), true);
  keep_of(growth.dst, destinations_of(shown.finding), true);
  keep_of(growth.port, ports_of(shown.finding), false);
}

bool FindingScope::shares_triage(const ShownFinding& shown) const {
  if (shown.is_shared) return true;
  const findings::Revision* revision = latest_->history().find(shown.finding.id);
  if (revision == nullptr) return false;
  const std::optional<ShownFinding> now = narrow(revision->finding);
  return !now || now->is_shared;
}

bool FindingScope::is_stranger(const std::string& token) const {
  const auto found = tokens_->find(token);
  if (found == tokens_->end()) return false;
  const Names& sites = found->second.sites;
  return !sites.empty() &&
         std::ranges::none_of(sites, [&](const std::string& it) { return sites_.has_site(it); });
}

bool FindingScope::names_foreign_host(std::string_view text) const {
  const std::string plain = absl::StrReplaceAll(std::string(text), {{"[.]", "."}, {"[:]", ":"}});
  for (std::string_view rest = plain; !rest.empty();) {
    const std::optional<Key> address = take_address(rest);
    if (!address) {
      rest.remove_prefix(std::min(rest.size(), word_of(rest).size() + 1));
    } else if (rest.starts_with('@')) {
      const std::string_view site = word_of(rest.substr(1), ".-_");
      const std::string_view bare = site.substr(0, site.find_last_not_of(".-_") + 1);
      if (!sites_.has_site(site) && !sites_.has_site(bare)) return true;
    } else if (sites_.foreign().contains(*address)) {
      return true;
    }
  }
  return false;
}

// A finding may once have been shared, or another site's, which the cluster does not remember.
findings::Case FindingScope::case_of(const findings::Case& stored,
                                     const ShownFinding& shown) const {
  if ((stored.notes.empty() && stored.owner.empty()) || shares_triage(shown))
    return {stored.status};
  findings::Case own = stored;
  if (is_stranger(own.owner)) own.owner.clear();
  std::erase_if(own.notes, [&](const findings::Note& it) {
    return is_stranger(it.author) || names_foreign_host(it.text);
  });
  return own;
}

}  // namespace tidecp::serve

#include "serve/finding_filter.h"

#include <fmt/ranges.h>

#include "findings/reach.h"
#include "serve/event_detail.h"

namespace tidecp::serve {
namespace {

using findings::Finding;
using findings::kKindNames;
using findings::Networks;
using findings::Packed;

std::optional<findings::Kind> kind_of(const Call& call) {
  const std::optional<std::string> name = call.text("kind");
  if (!name) return std::nullopt;
  const auto* const known = std::ranges::find(kKindNames, *name);
  if (known == kKindNames.end()) {
    throw Error(Code::kInvalid, "kind must be one of {}, not '{:.40}'", fmt::join(kKindNames, ", "),
                *name);
  }
  return static_cast<findings::Kind>(known - kKindNames.begin());
}

// Hashed hosts that may lie in one of the networks.
std::vector<findings::KeyRange> doubtful_hosts_of(const Call& call, const flows::Sites& sites) {
  std::vector<findings::KeyRange> ranges;
  for (const std::string& host : call.list("host")) {
    std::ranges::copy(sites.doubtful_keys_of(flows::parse_network(host)),
                      std::back_inserter(ranges));
  }
  return ranges;
}

// An alert too many is better than one that is missed.
HostSet hosts_of(const Call& call, const flows::Sites& sites) {
  const std::vector<std::string> hosts = call.list("host");
  if (hosts.empty()) return nullptr;
  return std::make_shared<Networks>(Networks(hosts, sites).with(doubtful_hosts_of(call, sites)));
}

// The hosts of an unpacked finding, to be asked as a packed one is.
struct Ends {
  explicit Ends(const Finding& it) : sources(sources_of(it)), destinations(destinations_of(it)) {}

  static bool meet(const Networks& own, const Networks& hosts) {
    return std::ranges::any_of(own.ranges(), [&](auto range) { return hosts.meets(range); });
  }
  bool names_any(const Networks& hosts) const {
    return meet(sources, hosts) || meet(destinations, hosts);
  }

  // These give the direction, which stays as it was if all hosts of an end are left out.
  bool has_source_among(const Networks& hosts) const {
    return sources.empty() || meet(sources, hosts);
  }
  bool has_destination_among(const Networks& hosts) const {
    return destinations.empty() || meet(destinations, hosts);
  }

  Networks sources;
  Networks destinations;
};

}  // namespace

Arguments FindingFilter::arguments(std::initializer_list<Argument> paging) {
  Arguments all = of_a_read({{"kind"},
                             {"host", Argument::kList},
                             {"port"},
                             {"site", Argument::kList},
                             {"tag", Argument::kList},
                             {"direction"},
                             {"min_score"},
                             {"since"},
                             {"component"},
                             {"hide", Argument::kListOrNone},
                             {"status", Argument::kList},
                             {"owner", Argument::kValueOrNone},
                             {"top"},
                             {"limit"}});
  all.insert(all.end(), paging);
  return all;
}

FindingFilter::FindingFilter(const Call& call, const flows::Sites& sites)
    : hidden_(call.list("hide"), sites),
      ends_(call),
      min_score_(static_cast<float>(call.real("min_score", 0, 1).value_or(0))),
      has_doubtful_hosts_(!doubtful_hosts_of(call, sites).empty()),
      kind_(kind_of(call)),
      port_(call.integer("port", 0, UINT16_MAX)),
      since_(call.integer("since")),
      wants_any_component_(call.text("component") == "any"),
      component_(wants_any_component_ ? std::nullopt : call.integer("component")),
      owner_(call.text("owner")) {
  for (const std::string& name : call.list("status"))
    statuses_.push_back(findings::status_named(name));
}

FindingFilter::FindingFilter(const Call& call, const flows::Sites& sites, const Services& services)
    : FindingFilter(call, sites) {
  scope_ = SiteScope::of(call.caller(), services.networks, sites);
  triage_.emplace(services.findings.triage(), services, sites, scope());
  latest_ = services.findings.latest();
  if (scope_ && call.text("component"))
    throw Rejection(403, "components are of all sites, and the token is bound to some");
  sets_ = ends_.sets(call.caller(), services.networks, sites);
  if (HostSet hosts = hosts_of(call, sites)) sets_.at_either.push_back(std::move(hosts));
}

template <class Any>
bool FindingFilter::has_hosts(const Any& finding) const {
  return std::ranges::all_of(sets_.at_either, [&](auto& it) { return finding.names_any(*it); }) &&
         (!sets_.sources || (finding.has_source_among(*sets_.sources) &&
                             finding.has_destination_among(*sets_.destinations)));
}

bool FindingFilter::has_labels(const Packed& finding) const {
  return (!port_ || finding.has_port({0, *port_})) && has_hosts(finding);
}

// A bound caller's owner goes by its view of the finding.
bool FindingFilter::has_case(const Packed& finding) const {
  if (statuses_.empty() && !owner_) return true;
  const findings::Subject key = case_key(finding);
  return (!owner_ || scope_ || owner_ == triage_->stored(key).owner) &&
         (statuses_.empty() ||
          std::ranges::count(statuses_, triage_->status_of(key, finding.id)) > 0);
}

bool FindingFilter::has_component(const Packed& finding) const {
  if (!wants_any_component_ && !component_) return true;
  const auto is_shown = [&](const Packed& it) {
    return component_ ? std::ranges::count(it.components(), *component_) > 0
                      : !it.components().empty();
  };
  const findings::Revision* now = book_ != nullptr ? book_->history().find(finding.id) : nullptr;
  return is_shown(finding) || (now != nullptr && is_shown(now->finding));
}

std::optional<FindingFilter::Passed> FindingFilter::pass(const Packed& finding) const {
  if ((since_ && finding.born <= *since_) || !has_labels(finding) || !has_component(finding) ||
      !has_case(finding)) {
    return std::nullopt;
  }
  const auto with_score = [&](float score) {
    return score < min_score_ ? std::nullopt : std::optional(Passed{score, &finding});
  };
  if (!scope_ && !findings::may_hide(finding, hidden_)) return with_score(finding.score);
  if (!scope_ && findings::is_of_one_source(finding.kind)) return std::nullopt;
  // A filter that matched what is left out would tell the caller of it.
  const std::optional<FindingView> rest = view(finding);
  if (!rest || (!sets_.empty() && !has_hosts(Ends(rest->finding))) ||
      (port_ && !ports_of(rest->finding).contains({0, *port_})) ||
      (scope_ && owner_ && owner_ != triage_->case_of(*rest).owner)) {
    return std::nullopt;
  }
  return with_score(rest->finding.score);
}

bool FindingFilter::may_vary_for(const Packed& finding) const {
  return has_kind(finding) && (!since_ || finding.born > *since_) && has_case(finding) &&
         (scope_ || !sets_.empty() || min_score_ > 0 || port_ || wants_any_component_ ||
          component_ || (!hidden_.empty() && !findings::is_of_one_source(finding.kind)));
}

FindingView FindingFilter::unfiltered(const Packed& finding) const {
  std::optional<FindingView> seen = view_of(finding, scope());
  return seen ? *std::move(seen) : view_of_id(finding);
}

// A summary may match too much, but misses nothing.
Packed FindingFilter::finding_of(const findings::Event& event,
                                 const findings::Events& events) const {
  const Packed& summary = event.finding;
  const bool may_matter = scope_ ? summary.names_any(scope_->own())
                                 : findings::may_hide(summary, hidden_) ||
                                       ((port_ || !sets_.empty()) && has_labels(summary));
  return may_matter ? detailed_finding_of(event, events, *latest_) : summary;
}

findings::Growth FindingFilter::growth_of(const findings::Event& event, const Packed& finding,
                                          const Packed* before) const {
  if (event.type != findings::Event::Type::kGrew) return {};
  auto growth = wire::decode<findings::Growth>(event.growth.view());
  if (!scope_ && !findings::may_hide(finding, hidden_)) return growth;
  const FindingView now = shown(finding);
  if (now.is_part) {
    const std::optional<FindingView> earlier = before != nullptr ? view(*before) : std::nullopt;
    return growth_of_part(earlier ? &*earlier : nullptr, now);
  }
  if (findings::may_hide(finding, hidden_)) growth.hide(hidden_, now.finding);
  return growth;
}

}  // namespace tidecp::serve

#include "serve/finding_filter.h"

#include <fmt/ranges.h>

#include "findings/rules/beacons.h"

namespace tidecp::serve {
namespace {

using findings::Finding;
using findings::kKindNames;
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
std::optional<findings::Networks> hosts_of(const Call& call, const flows::Sites& sites) {
  const std::vector<std::string> hosts = call.list("host");
  if (hosts.empty()) return std::nullopt;
  return findings::Networks(hosts, sites).with(doubtful_hosts_of(call, sites));
}

bool names_any(const Finding& finding, const findings::Networks& hosts) {
  const auto has = [&](Key host) { return hosts.contains(host); };
  const auto meets = [&](findings::KeyRange it) { return hosts.meets(it); };
  return std::ranges::any_of(finding.src, has) || std::ranges::any_of(finding.dst, has) ||
         std::ranges::any_of(finding.detail.hosts.ranges(), meets) ||
         std::ranges::any_of(finding.scanners.ranges(), meets);
}

}  // namespace

Arguments FindingFilter::arguments(std::string_view paging) {
  return of_a_read({{"kind"},
                    {"host", Argument::kList},
                    {"port"},
                    {"since"},
                    {"component"},
                    {"hide", Argument::kListOrNone},
                    {"status", Argument::kList},
                    {"owner", Argument::kValueOrNone},
                    {"top"},
                    {"limit"},
                    {paging}});
}

FindingFilter::FindingFilter(const Call& call, const flows::Sites& sites,
                             Shared<findings::Triage> triage)
    : hidden_(call.list("hide"), sites),
      hosts_(hosts_of(call, sites)),
      has_doubtful_hosts_(!doubtful_hosts_of(call, sites).empty()),
      kind_(kind_of(call)),
      port_(call.integer("port", 0, UINT16_MAX)),
      since_(call.integer("since")),
      wants_any_component_(call.text("component") == "any"),
      component_(wants_any_component_ ? std::nullopt : call.integer("component")),
      triage_(std::move(triage)),
      owner_(call.text("owner")) {
  for (const std::string& name : call.list("status"))
    statuses_.push_back(findings::status_named(name));
}

bool FindingFilter::has_case(const Packed& finding) const {
  if (statuses_.empty() && !owner_) return true;
  const findings::Case& it = triage_->of(case_key(finding));
  return (!owner_ || owner_ == it.owner) &&
         (statuses_.empty() || std::ranges::count(statuses_, it.status) > 0);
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
  if ((since_ && finding.born <= *since_) || (port_ && !finding.has_port({0, *port_})) ||
      (hosts_ && !finding.names_any(*hosts_)) || !has_component(finding) || !has_case(finding)) {
    return std::nullopt;
  }
  if (!findings::may_hide(finding, hidden_)) return Passed{finding.score, &finding};
  if (findings::is_of_one_source(finding.kind)) return std::nullopt;
  Finding rest = finding.unpack();
  if (!findings::hide(rest, hidden_) || (hosts_ && !names_any(rest, *hosts_))) return std::nullopt;
  return Passed{rest.score, &finding};
}

bool FindingFilter::may_vary_for(const Packed& finding) const {
  return has_kind(finding) && (!since_ || finding.born > *since_) && has_case(finding) &&
         (hosts_ || port_ || wants_any_component_ || component_ ||
          (!hidden_.empty() && !findings::is_of_one_source(finding.kind)));
}

ShownFinding FindingFilter::shown(const Packed& finding) const {
  ShownFinding rest{finding.unpack()};
  if (!findings::may_hide(finding, hidden_)) return rest;
  rest.unknown = findings::unknown_without(rest.finding, hidden_);
  findings::hide(rest.finding, hidden_);
  return rest;
}

Packed FindingFilter::finding_of(const findings::Event& event,
                                 const findings::Events& events) const {
  return findings::may_hide(event.finding, hidden_) ? events.whole_finding_of(event)
                                                    : event.finding;
}

findings::Growth FindingFilter::growth_of(const findings::Event& event,
                                          const Packed& finding) const {
  if (event.type != findings::Event::Type::kGrew) return {};
  auto growth = wire::decode<findings::Growth>(event.growth.view());
  if (findings::may_hide(finding, hidden_)) growth.hide(hidden_, shown(finding).finding);
  return growth;
}

}  // namespace tidecp::serve

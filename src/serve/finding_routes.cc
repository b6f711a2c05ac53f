#include <algorithm>

#include "base/error.h"
#include "findings/beacons.h"
#include "findings/policy.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

using findings::Book;
using findings::Finding;

// Which findings a request asks for, and how much of each.
class Selection {
 public:
  explicit Selection(const Call& call)
      : hidden_(call.list("hide")),
        hosts_(call.list("host")),
        kind_(call.text("kind")),
        port_(call.integer("port", 0, UINT16_MAX)),
        since_(call.integer("since")),
        component_(call.integer("component")) {
    if (kind_ && std::ranges::count(findings::kKindNames, *kind_) == 0) {
      throw Error(Code::kInvalid, "kind must be one of {}, not '{:.40}'",
                  fmt::join(findings::kKindNames, ", "), *kind_);
    }
  }

  bool has_kind(const Finding& finding) const {
    return !kind_ || *kind_ == findings::name_of(finding.kind);
  }

  // The finding less the hidden hosts, if it passes every filter but that of kind.
  std::optional<Shared<Finding>> pass(const Shared<Finding>& finding) const {
    if ((since_ && finding->born <= *since_) || !has_port(*finding) || !has_host(*finding) ||
        (component_ && std::ranges::count(finding->components, *component_) == 0)) {
      return std::nullopt;
    }
    if (!hidden_.is_named_by(*finding)) return finding;
    Finding rest = *finding;
    if (!findings::hide(rest, hidden_) || !has_host(rest)) return std::nullopt;
    return Shared(std::move(rest));
  }

 private:
  bool has_host(const Finding& finding) const {
    return hosts_.empty() || hosts_.is_named_by(finding);
  }

  bool has_port(const Finding& finding) const {
    return !port_ || std::ranges::count(finding.port, Key{0, *port_}) > 0 ||
           finding.detail.value->ports.contains({0, *port_});
  }

  findings::Networks hidden_;
  findings::Networks hosts_;
  std::optional<std::string> kind_;
  std::optional<uint64_t> port_;
  std::optional<Version> since_;
  std::optional<uint64_t> component_;
};

// The lists that lack some of a finding's labels.
json::array cut_lists(const Finding& finding, size_t top) {
  json::array names;
  if (std::min(top, finding.src.size()) < finding.sources) names.emplace_back("src");
  if (std::min(top, finding.dst.size()) < finding.destinations) names.emplace_back("dst");
  if (std::min(top, finding.port.size()) < finding.ports) names.emplace_back("port");
  if (finding.first_seen < finding.hours.front()) names.emplace_back("hours");
  return names;
}

// Whether filters know all that a finding counted.
bool filters_are_exact(const Finding& finding) {
  return finding.detail.value->hosts.is_exact && finding.sources <= findings::kPolicy.kept_callers;
}

json::object finding_json(const View& view, const Finding& finding, size_t top) {
  const VersionInfo& info = view.info();
  const auto first = [&](int mode, std::span<const Key> keys) {
    return labels_json(view.notation(), mode, keys.first(std::min(top, keys.size())));
  };
  json::array components;  // Some may have been retired since the survey.
  for (const uint64_t id : finding.components) {
    if (std::ranges::count(info.components, id, &Component::id) > 0) components.push_back(id);
  }
  json::object item{{"id", finding.id},
                    {"kind", findings::name_of(finding.kind)},
                    {"component", components.empty() ? json::value() : components.front()},
                    {"components", components},
                    {"born", finding.born},
                    {"score", float_json(finding.score)},
                    {"reason", finding.reason},
                    {"src", first(flows::kSrc, finding.src)},
                    {"dst", first(flows::kDst, finding.dst)},
                    {"port", first(flows::kPort, finding.port)},
                    {"counts", json::object{{"sources", finding.sources},
                                            {"destinations", finding.destinations},
                                            {"ports", finding.ports},
                                            {"flows", finding.flows}}},
                    {"hours", labels_json(view.notation(), flows::kHour, finding.hours)},
                    {"first_seen", finding.first_seen.low},
                    {"last_seen", finding.hours.back().low}};
  // Every node gives the same bytes for a version, also while some are of release 0.4.0.
  if (!finding.detail.value->is_missing()) {
    item["cut"] = cut_lists(finding, top);
    item["filters_exact"] = filters_are_exact(finding);
  }
  return item;
}

json::object history_json(const View& view, const Book::Revision& revision, const Finding& finding,
                          size_t top) {
  json::object item = finding_json(view, finding, top);
  item["ended"] = revision.until == Book::kStill ? json::value() : json::value(revision.until);
  return item;
}

size_t top_of(const Call& call) {
  return call.integer("top", 1, findings::kPolicy.listed_sources).value_or(20);
}

size_t limit_of(const Call& call) { return call.integer("limit", 1, kMaxTop).value_or(kMaxTop); }

// What both lists of findings take, and the argument by which one of them is paged.
Arguments of_a_list(std::string_view paging) {
  return of_a_read({{"kind"},
                    {"host", Argument::kList},
                    {"port"},
                    {"since"},
                    {"component"},
                    {"hide", Argument::kListOrNone},
                    {"top"},
                    {"limit"},
                    {paging}});
}

void get_findings(const Services& services, Call& call) {
  const Selection selection(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  const uint64_t offset = call.integer("offset", 0, findings::kPolicy.most_current).value_or(0);
  const auto view = services.versions.view(call.query());
  const VersionInfo& info = view->info();
  std::vector<Shared<Finding>> passed;
  size_t listed = 0;
  bool has_details = false;
  std::array<uint64_t, findings::kKindNames.size()> by_kind{};
  for (const Book::Revision& revision : view->findings().revisions) {
    if (!revision.is_in(info.version)) continue;
    ++listed;
    has_details |= !revision.finding->detail.value->is_missing();
    const auto finding = selection.pass(revision.finding);
    if (!finding) continue;
    ++by_kind.at(static_cast<size_t>((*finding)->kind));
    if (selection.has_kind(**finding)) passed.push_back(*finding);
  }
  // To hide a caller may lower a score.
  std::ranges::stable_sort(passed, std::greater(), [](const auto& it) { return it->score; });
  const uint64_t total = passed.size();
  json::array list;
  for (uint64_t i = offset; i < std::min(offset + limit, total); ++i) {
    list.push_back(finding_json(*view, *passed[i], top));
  }
  json::object kinds;
  for (size_t kind = 0; kind < by_kind.size(); ++kind)
    kinds[findings::kKindNames[kind]] = by_kind[kind];
  const uint64_t surveyed = services.cluster.settings().schema.is_flows()
                                ? view->findings().surveyed_batches(info.version)
                                : info.batches;
  json::object reply{{"version", info.version},
                     {"batches", info.batches},
                     {"surveyed_batches", surveyed},
                     {"total", total},
                     {"kinds", std::move(kinds)},
                     {"next", offset + limit < total ? json::value(offset + limit) : json::value()},
                     {"findings", std::move(list)}};
  if (has_details && listed >= findings::kPolicy.most_current) reply["is_full"] = true;
  call.reply(*view, std::move(reply));
}

void get_history(const Services& services, Call& call) {
  const Selection selection(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  uint64_t after = call.integer("after").value_or(0);
  const auto view = services.versions.view(call.query());
  json::array list;
  for (const Book::Revision* revision : view->findings().history()) {
    if (list.size() == limit) break;
    if (revision->finding->id <= after) continue;
    after = revision->finding->id;
    const auto finding = selection.pass(revision->finding);
    if (finding && selection.has_kind(**finding)) {
      list.push_back(history_json(*view, *revision, **finding, top));
    }
  }
  call.reply(*view, json::object{{"version", view->info().version},
                                 {"after", after},
                                 {"findings", std::move(list)}});
}

void get_finding(const Services& services, Call& call) {
  const uint64_t id = *call.integer("id");
  const auto view = services.versions.view(call.query());
  for (const Book::Revision& revision : view->findings().revisions) {
    if (!revision.is_last || revision.finding->id != id) continue;
    json::object item = history_json(*view, revision, *revision.finding, SIZE_MAX);
    item["version"] = view->info().version;
    return call.reply(*view, std::move(item));
  }
  call.stamp(*view);
  if (id == 0 || id >= view->findings().next_id)
    throw Error(Code::kNotFound, "there is no finding {}", id);
  throw Error(Code::kGone, "finding {} ended too long ago", id);
}

void reply_known_good(Call& call, const std::set<std::string>& hosts) {
  call.reply(json::object{{"known_good", json::array(hosts.begin(), hosts.end())}});
}

void change_known_good(const Services& services, Call& call) {
  // An entry is one network however it is written, and is listed as it was last added.
  ledger::Trust change{.remove = call.list("remove")};
  std::map<findings::KeyRange, std::string> added;
  std::set<findings::KeyRange> removed;
  for (const std::string& host : call.list("add")) added[findings::parse_network(host)] = host;
  for (const std::string& host : change.remove) removed.insert(findings::parse_network(host));
  if (added.empty() && removed.empty()) {
    throw Error(Code::kInvalid, "give the change as ?add=A,B&remove=C");
  }
  for (const auto& [network, host] : added) {
    if (removed.contains(network))
      throw Error(Code::kInvalid, "{} is both added and removed", host);
    change.add.push_back(host);
  }
  for (const std::string& host : services.findings.known_good({})) {
    const findings::KeyRange network = findings::parse_network(host);
    if (removed.contains(network) || added.contains(network)) change.remove.push_back(host);
  }
  const std::set<std::string> hosts = services.findings.known_good(change);
  const auto is_listed = [&](const std::string& host) { return hosts.contains(host); };
  if (!std::ranges::all_of(change.add, is_listed)) {
    throw Error(Code::kInvalid, "the list would pass {} hosts and networks, so it is unchanged",
                findings::kPolicy.most_known_good);
  }
  reply_known_good(call, hosts);
}

}  // namespace

Routes finding_routes(const Services& services) {
  return {
      {"GET", "/v1/versions/{version}/findings", of_a_list("offset"), Audience::kReader,
       std::bind_front(get_findings, services), Work::kList},
      {"GET", "/v1/findings", of_a_list("after"), Audience::kReader,
       std::bind_front(get_history, services), Work::kList},
      {"GET", "/v1/findings/{id}", of_a_read(), Audience::kReader,
       std::bind_front(get_finding, services)},
      {"GET", "/v1/known-good", no_arguments(), Audience::kReader,
       [services](Call& call) { reply_known_good(call, services.findings.known_good({})); }},
      {"POST", "/v1/known-good",
       taking({{"add", Argument::kListOrNone}, {"remove", Argument::kListOrNone}}),
       Audience::kAdmin, std::bind_front(change_known_good, services)},
  };
}

}  // namespace tidecp::serve

#include <algorithm>

#include "base/error.h"
#include "findings/networks.h"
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
    if ((since_ && finding->born <= *since_) ||
        (!hosts_.empty() && !hosts_.is_named_by(*finding)) ||
        (component_ && std::ranges::count(finding->components, *component_) == 0)) {
      return std::nullopt;
    }
    if (!hidden_.is_named_by(*finding)) return finding;
    Finding rest = *finding;
    return findings::hide(rest, hidden_) ? std::optional(Shared(std::move(rest))) : std::nullopt;
  }

 private:
  findings::Networks hidden_;
  findings::Networks hosts_;
  std::optional<std::string> kind_;
  std::optional<Version> since_;
  std::optional<uint64_t> component_;
};

json::object finding_json(const VersionInfo& info, const Finding& finding, size_t top) {
  const flows::Schema schema;
  const auto first = [&](int mode, std::span<const Key> keys) {
    return labels_json(schema, mode, keys.first(std::min(top, keys.size())));
  };
  json::array components;  // Some may have been retired since the survey.
  for (const uint64_t id : finding.components) {
    if (std::ranges::count(info.components, id, &Component::id) > 0) components.push_back(id);
  }
  return {{"id", finding.id},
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
          {"hours", labels_json(schema, flows::kHour, finding.hours)},
          {"first_seen", finding.first_seen.low},
          {"last_seen", finding.hours.back().low}};
}

json::object history_json(const VersionInfo& info, const Book::Revision& revision,
                          const Finding& finding, size_t top) {
  json::object item = finding_json(info, finding, top);
  item["ended"] = revision.until == Book::kStill ? json::value() : json::value(revision.until);
  return item;
}

size_t top_of(const Call& call) {
  return call.integer("top", 1, findings::kPolicy.listed_sources).value_or(20);
}

size_t limit_of(const Call& call) { return call.integer("limit", 1, kMaxTop).value_or(kMaxTop); }

void get_findings(Service& service, Call& call) {
  const Selection selection(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  const uint64_t offset = call.integer("offset", 0, findings::kPolicy.most_current).value_or(0);
  const auto view = service.view(call.query());
  const VersionInfo& info = view->info();
  json::array list;
  uint64_t total = 0;
  std::array<uint64_t, findings::kKindNames.size()> by_kind{};
  for (const Book::Revision& revision : view->findings().revisions) {
    const auto finding =
        revision.is_in(info.version) ? selection.pass(revision.finding) : std::nullopt;
    if (!finding) continue;
    ++by_kind.at(static_cast<size_t>((*finding)->kind));
    if (!selection.has_kind(**finding)) continue;
    if (total++ >= offset && list.size() < limit)
      list.push_back(finding_json(info, **finding, top));
  }
  json::object kinds;
  for (size_t kind = 0; kind < by_kind.size(); ++kind)
    kinds[findings::kKindNames[kind]] = by_kind[kind];
  const uint64_t surveyed = service.settings().schema.is_flows()
                                ? view->findings().surveyed_batches(info.version)
                                : info.batches;
  call.reply(*view, json::object{{"version", info.version},
                                 {"batches", info.batches},
                                 {"surveyed_batches", surveyed},
                                 {"total", total},
                                 {"kinds", std::move(kinds)},
                                 {"next", offset + limit < total ? json::value(offset + limit)
                                                                 : json::value()},
                                 {"findings", std::move(list)}});
}

void get_history(Service& service, Call& call) {
  const Selection selection(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  uint64_t after = call.integer("after").value_or(0);
  const auto view = service.view(call.query());
  json::array list;
  for (const Book::Revision* revision : view->findings().history()) {
    if (list.size() == limit) break;
    if (revision->finding->id <= after) continue;
    after = revision->finding->id;
    const auto finding = selection.pass(revision->finding);
    if (finding && selection.has_kind(**finding)) {
      list.push_back(history_json(view->info(), *revision, **finding, top));
    }
  }
  call.reply(*view, json::object{{"after", after}, {"findings", std::move(list)}});
}

void get_finding(Service& service, Call& call) {
  const uint64_t id = *call.integer("id");
  const auto view = service.view(call.query());
  for (const Book::Revision& revision : view->findings().revisions) {
    if (!revision.is_last || revision.finding->id != id) continue;
    return call.reply(*view, history_json(view->info(), revision, *revision.finding, SIZE_MAX));
  }
  call.stamp(*view);
  if (id == 0 || id >= view->findings().next_id)
    throw Error(Code::kNotFound, "there is no finding {}", id);
  throw Error(Code::kGone, "finding {} ended too long ago", id);
}

void reply_known_good(Call& call, const std::set<std::string>& hosts) {
  call.reply(json::object{{"known_good", json::array(hosts.begin(), hosts.end())}});
}

void change_known_good(Service& service, Call& call) {
  const ledger::Trust change{call.list("add"), call.list("remove")};
  for (const auto* hosts : {&change.add, &change.remove}) {
    const findings::Networks checked(*hosts);
  }
  const std::set<std::string> hosts = service.known_good(change);
  const auto is_listed = [&](const std::string& host) { return hosts.contains(host); };
  if (!std::ranges::all_of(change.add, is_listed)) {
    throw Error(Code::kInvalid, "the list would pass {} hosts and networks, so it is unchanged",
                findings::kPolicy.most_known_good);
  }
  reply_known_good(call, hosts);
}

}  // namespace

Routes finding_routes(Service& service) {
  const auto self = std::ref(service);
  return {
      {"GET", "/v1/versions/{version}/findings", Audience::kReader,
       std::bind_front(get_findings, self), Work::kList},
      {"GET", "/v1/findings", Audience::kReader, std::bind_front(get_history, self), Work::kList},
      {"GET", "/v1/findings/{id}", Audience::kReader, std::bind_front(get_finding, self)},
      {"GET", "/v1/known-good", Audience::kReader,
       [&service](Call& call) { reply_known_good(call, service.known_good({})); }},
      {"POST", "/v1/known-good", Audience::kAdmin, std::bind_front(change_known_good, self)},
  };
}

}  // namespace tidecp::serve

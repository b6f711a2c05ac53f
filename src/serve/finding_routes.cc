#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.h"
#include "findings/book/format5.h"
#include "findings/policy.h"
#include "serve/decisions.h"
#include "serve/event_matches.h"
#include "serve/finding_documents.h"
#include "serve/finding_filter.h"
#include "serve/page.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

using findings::Book;
using findings::Packed;
using findings::Revision;

size_t top_of(const Call& call) {
  return call.integer("top", 1, findings::kPolicy.listed_sources).value_or(20);
}

size_t limit_of(const Call& call) { return call.integer("limit", 1, kMaxTop).value_or(kMaxTop); }

// A finding matters more than its names, so it is shown without those that the node cannot read.
Shared<networks::Table> names_of(const Services& services) try {
  return services.networks.known();
} catch (const Error& error) {
  if (error.code() != Code::kUnavailable) throw;
  return {};
}

// A finding's place in a list, which stays the same whichever others pass the filters.
using Rank = std::pair<float, uint64_t>;

Rank rank(const FindingFilter::Passed& it) { return {-it.score, it.finding->id}; }

std::string text_of(Rank rank) { return fmt::format("{}_{}", -rank.first, rank.second); }

std::optional<Rank> rank_after(const Call& call) {
  const std::optional<std::string> text = call.text("after");
  if (!text) return std::nullopt;
  const std::pair<std::string, std::string> parts = absl::StrSplit(*text, absl::MaxSplits('_', 1));
  Rank rank;
  if (!absl::SimpleAtof(parts.first, &rank.first) || !absl::SimpleAtoi(parts.second, &rank.second))
    throw Error(Code::kInvalid, "after must be an earlier page's, not {}", flows::excerpt(*text));
  return Rank{-rank.first, rank.second};
}

// Puts those from `offset` on in order, as far as the page goes, and returns them.
std::span<const FindingFilter::Passed> page_of(std::vector<FindingFilter::Passed>& passed,
                                               size_t offset, size_t limit) {
  const auto at = [&](size_t i) {
    return passed.begin() + static_cast<ptrdiff_t>(std::min(i, passed.size()));
  };
  std::ranges::nth_element(passed, at(offset + limit), {}, rank);
  std::ranges::nth_element(passed.begin(), at(offset), at(offset + limit), {}, rank);
  std::ranges::sort(at(offset), at(offset + limit), {}, rank);
  return {at(offset), at(offset + limit)};
}

void get_findings(const Services& services, Call& call) {
  FindingFilter::check(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  uint64_t offset = call.integer("offset", 0, UINT32_MAX).value_or(0);
  const std::optional<Rank> after = rank_after(call);
  const auto view = services.versions.view(call.query());
  const FindingFilter filter(call, view->notation().sites(), services);
  const VersionInfo& info = view->info();
  const Book& book = view->findings();
  std::vector<FindingFilter::Passed> passed;
  findings::ByKind by_kind;
  size_t listed = 0;
  book.for_each_in(info.version, [&](const Packed& finding) {
    ++listed;
    const std::optional<FindingFilter::Passed> it = filter.pass(finding);
    if (!it) return;
    ++by_kind[finding.kind];
    if (filter.has_kind(finding)) passed.push_back(*it);
  });
  const uint64_t total = passed.size();
  const FindingWriter writer{view->notation(),   top,           &info, &filter.triage(),
                             names_of(services), filter.scope()};
  if (after) offset += std::ranges::count_if(passed, [&](auto& it) { return rank(it) <= *after; });
  Page page(limit);
  const std::span wanted = page_of(passed, offset, limit);
  for (const auto& [score, finding] : wanted) {
    if (!page.is_full()) page.add(writer.listed(filter.shown(*finding)));
  }
  const uint64_t next = offset + page.size();
  const findings::Extent extent = book.extent(info.version);
  const bool is_flows = services.cluster.settings().schema.is_flows();
  json::object reply{
      {"version", info.version},
      {"batches", info.batches},
      {"surveyed_batches",
       is_flows ? extent.surveyed_of(info.batches, info.window_start) : info.batches},
      {"total", total},
      {"kinds", kinds_json(by_kind)},
      {"next", next < total ? json::value(next) : json::value()},
      {"findings", page.take()}};
  if (next < total) reply["after"] = text_of(rank(wanted[next - offset - 1]));
  if (extent.unlisted.total() > 0 && filter.scope() == nullptr)
    reply["unlisted"] = kinds_json(extent.unlisted);
  if (extent.unlisted.total() > 0 ||
      (extent.is_of_format5 && listed >= findings::format5::kMostCurrent)) {
    reply["is_full"] = true;
  }
  if (filter.has_doubtful_hosts()) {
    reply["warning"] = "a site has too many subnets, so its hashed hosts may be of other networks";
  }
  call.reply(*view, std::move(reply));
}

void get_history(const Services& services, Call& call) {
  FindingFilter::check(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  uint64_t after = call.integer("after").value_or(0);
  const auto view = services.versions.view(call.query());
  const FindingFilter filter(call, view->notation().sites(), services);
  std::vector<std::pair<uint64_t, const Revision*>> waiting;
  for (const Revision& it : view->findings().history().all()) {
    if (it.news > after) waiting.emplace_back(it.news, &it);
  }
  std::ranges::sort(waiting);
  const FindingWriter writer{view->notation(),   top,           &view->info(), &filter.triage(),
                             names_of(services), filter.scope()};
  Page page(limit);
  for (const auto& [news, revision] : waiting) {
    if (page.is_full()) break;
    after = news;
    if (!filter.passes(revision->finding)) continue;
    page.add(writer.in_history(*revision, filter.shown(revision->finding)));
  }
  call.reply(
      *view,
      json::object{{"version", view->info().version}, {"after", after}, {"findings", page.take()}});
}

// One finding as its caller sees it. It borrows from the view.
struct Found {
  const Revision& revision;
  std::optional<SiteScope> scope;
  FindingView shown;
};

Found find_in(const Services& services, const View& view, Call& call) {
  const uint64_t id = *call.integer("id");
  const Book& book = view.findings();
  const Revision* revision = book.history().find(id);
  auto scope = SiteScope::of(call.caller(), services.networks, view.notation().sites());
  if (revision != nullptr) {
    auto shown = view_of(revision->finding, scope ? &*scope : nullptr);
    if (shown) return {*revision, std::move(scope), *std::move(shown)};
  }
  call.stamp(view);
  const std::optional event = book.events().kept().find(id);
  if (id == 0 || id >= book.next_id() || (event && event->finding.id != id) || revision != nullptr)
    throw Error(Code::kNotFound, "there is no finding {}", id);
  throw Error(Code::kGone, "finding {} ended too long ago", id);
}

void reply_with(const Services& services, const Found& found, Shared<findings::Triage> stored,
                const View& view, Call& call) {
  const SiteScope* scope = found.scope ? &*found.scope : nullptr;
  const TriageView triage(std::move(stored), services, view.notation().sites(), scope);
  const FindingWriter writer{.notation = view.notation(),
                             .version = &view.info(),
                             .triage = &triage,
                             .networks = names_of(services),
                             .scope = scope};
  json::object item = writer.in_history(found.revision, found.shown);
  item["version"] = view.info().version;
  call.reply(view, std::move(item));
}

void get_finding(const Services& services, Call& call) {
  const auto view = services.versions.view(call.query());
  reply_with(services, find_in(services, *view, call), services.findings.triage(), *view, call);
}

void judge_finding(const Services& services, Call& call) {
  const findings::Decision decision = decision_of(call);
  const auto view = services.versions.view({});
  const Found found = find_in(services, *view, call);
  if (found.scope &&
      TriageView({}, services, view->notation().sites(), &*found.scope).is_shared(found.shown))
    throw Rejection(403, "this finding has hosts of others too, and all share its triage");
  const auto triage = services.findings.judge({found.shown.case_key, decision});
  insist_on_room(*triage, found.shown.case_key, decision);
  reply_with(services, found, triage, *view, call);
}

// Null before the first version, which a backlog may put off for long while scans are found.
std::shared_ptr<const View> latest_if_any(const Services& services, const Call& call) {
  try {
    return services.versions.view(call.query());
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    return nullptr;
  }
}

void get_events(const Services& services, Call& call) {
  FindingFilter::check(call);
  const size_t top = top_of(call);
  const size_t limit = limit_of(call);
  const uint64_t after = call.integer("after", 0, INT64_MAX).value_or(0);
  const auto view = latest_if_any(services, call);
  const auto [events, sites] = services.findings.events();
  FindingFilter filter(call, sites, services);
  const FindingWriter writer{.notation = {flows::Schema(), sites},
                             .top = top,
                             .networks = names_of(services),
                             .scope = filter.scope()};
  if (view) filter.add_components_of(view->findings());
  if (after > 0 && after < events.forgotten()) {
    if (view) call.stamp(*view);
    throw Error(Code::kGone,
                "events after {} are no longer kept: read the list of findings again, and go on "
                "with after={}",
                after, events.forgotten());
  }
  Page page(limit);
  Page other_ends(limit);
  const auto add = [&](const MatchedEvent& it) {
    // To hide hosts may leave nothing of a finding that no longer passes, so its end shows them.
    const auto& [event, match, finding, passes, growth] = it;
    json::object item =
        writer.event(event, passes ? filter.shown(finding) : filter.unfiltered(finding), growth);
    if (match == Match::kFirst) item["first_match"] = true;
    (match == Match::kUnknown ? other_ends : page).add(std::move(item));
    return !page.is_full() && !other_ends.is_full();
  };
  const uint64_t next = visit_matches(events, filter, after, add);
  json::object reply{{"events", page.take()},
                     {"after", next},
                     {"last", events.last()},
                     {"forgotten", events.forgotten()}};
  const Identity identity = services.cluster.identity();
  if (identity.branch != 0) reply["branch"] = identity.branch;
  if (other_ends.size() > 0) reply["other_ends"] = other_ends.take();
  call.exchange().set_header(kLineageHeader, lineage_text(identity.lineage));
  view ? call.reply(*view, reply) : call.reply(reply);
}

}  // namespace

Routes finding_routes(const Services& services) {
  return {
      narrowed({"GET", "/v1/versions/{version}/findings",
                FindingFilter::arguments({{"offset"}, {"after"}}), Audience::kReader,
                std::bind_front(get_findings, services), Work::kList}),
      narrowed({"GET", "/v1/findings", FindingFilter::arguments({{"after"}}), Audience::kReader,
                std::bind_front(get_history, services), Work::kList}),
      narrowed({"GET", "/v1/events", FindingFilter::arguments({{"after"}}), Audience::kReader,
                std::bind_front(get_events, services), Work::kList}),
      narrowed({"GET", "/v1/findings/{id}", of_a_read(), Audience::kReader,
                std::bind_front(get_finding, services)}),
      narrowed({"PATCH", "/v1/findings/{id}", with_body({"status", "owner", "note"}),
                Audience::kAnalyst, std::bind_front(judge_finding, services)}),
  };
}

}  // namespace tidecp::serve

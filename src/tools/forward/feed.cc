#include "tools/forward/feed.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "base/error.h"
#include "tools/forward/policy.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;

constexpr std::string_view kBrief = "&top=1";
constexpr Duration kDiscoveryLimit = 2s;
constexpr uint64_t kLeastJump = 1'000'000'000;  // Of the ids, in a restore.
constexpr uint64_t kIdsOfNoEvent = uint64_t{1} << 52;

uint64_t number(const json::value& document, std::string_view name) {
  return document.at(name).to_number<uint64_t>();
}

bool try_discover(client::Cluster& cluster) try {
  cluster.discover(true, kDiscoveryLimit);
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kUnavailable) throw;
  return false;
}

// The one cluster that answers at all of those URLs, if there is one.
std::unique_ptr<client::Cluster> sole_cluster_at(const Selection& selection) {
  auto cluster = std::make_unique<client::Cluster>(selection.urls, selection.credentials);
  if (!try_discover(*cluster)) return nullptr;
  for (const client::Probe& probe :
       probe_all(selection.urls, cluster->credentials(), kDiscoveryLimit)) {
    if (probe.response.status != 200) return nullptr;
  }
  return cluster;
}

}  // namespace

Feed::Feed(Selection selection) : selection_(std::move(selection)) {}

void Feed::connect() {
  if (!cluster_) {
    auto first = std::make_unique<client::Cluster>(selection_.urls, selection_.credentials);
    first->discover(true, kDiscoveryLimit);
    if (first->lineage().empty()) throw Error(Code::kNotFound, "its release has no events");
    cluster_ = std::move(first);
  } else if (!try_discover(*cluster_)) {
    if (left_ && try_discover(*left_)) {
      cluster_ = std::move(left_);
    } else if (std::unique_ptr<client::Cluster> other = sole_cluster_at(selection_)) {
      // Its own client follows whatever has taken the cluster's place, so this has not.
      const Kinship kin = kinship(cluster_->credentials().cluster, other->lineage());
      if (kin != Kinship::kForeign && kin != Kinship::kAncestor) return;
      std::swap(cluster_, other);
      if (!left_) left_ = std::move(other);
    } else {
      return;
    }
  }
  note_lineage(cluster_->lineage());
}

void Feed::note_lineage(Lineage lineage) {
  if (!lineage.empty()) lineage_ = std::move(lineage);
}

// Nothing if the next are forgotten.
std::optional<json::value> Feed::events_after(uint64_t after, std::string_view arguments) try {
  const client::Response response =
      cluster_->get(fmt::format("/v1/events?after={}{}", after, arguments));
  note_lineage(response.lineage());
  return response.json();
} catch (const Error& error) {
  if (error.code() != Code::kGone || after == 0) throw;
  return std::nullopt;
}

Feed::Page Feed::read(const Progress& progress) {
  const Lineage known = lineage_;
  std::optional<json::value> next = events_after(progress.after, selection_.filters);
  const bool is_gone = !next;
  json::value reply = *(is_gone ? events_after(0, "&limit=1") : std::move(next));
  if (lineage_ != known) return {};
  const uint64_t branch = reply.as_object().contains("branch") ? number(reply, "branch") : 0;
  name_ = progress.cluster.empty() ? lineage_text({lineage_.front() ^ branch}) : progress.cluster;
  if (progress.is_own && progress.after > number(reply, "last")) {
    spdlog::warn(
        "the cluster lacks event {}, which was delivered, so all its events are sent again",
        progress.after);
    return {.open = std::vector<Event>()};
  }
  const uint64_t forgotten = number(reply, "forgotten");
  if (is_gone || progress.after < forgotten) return bridge(progress, forgotten);
  if (!progress.is_own && progress.open &&
      (progress.was_of_fork || (progress.after > 0 && !event_of(progress.after)))) {
    if (Page page = amends(progress, number(reply, "last")); !page.events.empty()) return page;
  }
  if (progress.is_own && progress.open && std::chrono::steady_clock::now() >= next_listing_) {
    if (Page page = silent_changes(progress); !page.events.empty()) return page;
  }
  return page_of(std::move(reply.as_object()), progress);
}

// Of every finding, in a short form. It goes on at the oldest if the next are forgotten.
void Feed::visit_events(uint64_t after, uint64_t through,
                        absl::FunctionRef<void(const Event&)> visit) {
  while (after < through) {
    const std::optional<json::value> reply = events_after(std::exchange(after, 0), kBrief);
    if (!reply) continue;
    for (const json::value& event : reply->at("events").as_array()) {
      if (id_of(event.as_object()) <= through) visit(event.as_object());
    }
    after = number(*reply, "after");
    through = std::min(through, number(*reply, "last"));
  }
}

std::optional<Event> Feed::event_of(uint64_t id) {
  const std::optional<json::value> reply = events_after(id - 1, "&limit=1");
  if (!reply) return std::nullopt;
  for (const json::value& event : reply->at("events").as_array()) {
    if (number(event, "id") == id) return event.as_object();
  }
  return std::nullopt;
}

// The list lags the events, so it counts only for findings whose events are all forgotten.
Feed::Outcome Feed::outcome_after(uint64_t event) {
  Outcome outcome;
  for (const Event& it : list(kBrief).events) outcome.open.insert(finding_id(it));
  visit_events(0, UINT64_MAX, [&](const Event& it) {
    const bool is_later = id_of(it) > event;
    if (is_later && !outcome.unsettled.insert(finding_id(it)).second) return;
    if (is_later ? it.at("type") != "grew" : is_end(it)) {
      outcome.open.erase(finding_id(it));
    } else {
      outcome.open.insert(finding_id(it));
    }
  });
  return outcome;
}

// They have no ids yet.
std::vector<Event> Feed::missed_ends(const Progress& progress, const Outcome& outcome,
                                     Version version, std::string_view cause) {
  std::vector<Event> ends;
  for (const uint64_t id : *progress.open) {
    if (outcome.open.contains(id) || outcome.unsettled.contains(id)) continue;
    ends.push_back({{"type", "ended"},
                    {"version", version},
                    {"cause", cause},
                    {"finding", json::object{{"id", id}}}});
  }
  return ends;
}

Feed::Page Feed::amends(const Progress& progress, uint64_t last) {
  Listing listing = list();
  const Outcome outcome = outcome_after(progress.after);
  Page page{.events = missed_ends(progress, outcome, listing.version, "restored"),
            .after = std::min(progress.after, last),
            .is_amends = true};
  for (Event& event : listing.events) {
    const uint64_t id = finding_id(event);
    if (outcome.open.contains(id) && !progress.open->contains(id))
      page.events.push_back(std::move(event));
  }
  // Two restores may go on from one bookmark, so each takes its ids from another place in the jump.
  const uint64_t first = progress.after + kLeastJump / 4 + lineage_.back() % (kLeastJump / 2);
  for (uint64_t id = first; Event & event : page.events) event["id"] = id++;
  return page;
}

Feed::Page Feed::page_of(json::object reply, const Progress& progress) {
  // After a restore, the cluster's last event may be earlier than the last that was delivered.
  const auto last = reply.at("last").to_number<uint64_t>();
  Page page{.after = std::min(reply.at("after").to_number<uint64_t>(), last)};
  page.is_last = page.after == last;
  for (json::value& event : reply.at("events").as_array()) {
    page.events.push_back(std::move(event.as_object()));
  }
  if (progress.open) {
    fit_to_receiver(page, progress);
    return page;
  }
  if (json::value* ends = reply.if_contains("other_ends")) {
    for (json::value& end : ends->as_array()) page.events.push_back(std::move(end.as_object()));
    std::ranges::sort(page.events, {}, id_of);
  }
  if (page.is_last) page.open = list_if_published();
  return page;
}

// The cluster judges a finding's past by its events and by today's table of networks, so it cannot
// know what a receiver was told. That decides which growths are openings, and which ends are due.
void Feed::fit_to_receiver(Page& page, const Progress& progress) {
  std::map<uint64_t, Event> events;
  for (Event& event : page.events) events.emplace(id_of(event), std::move(event));
  std::set<uint64_t> ended;
  const bool may_lack_ends = !selection_.filters.empty() && !progress.open->empty();
  visit_events(progress.after, may_lack_ends ? page.after : 0, [&](const Event& brief) {
    const uint64_t id = id_of(brief);
    const uint64_t finding = finding_id(brief);
    if (id <= progress.after || !is_end(brief) || !progress.open->contains(finding)) return;
    if (ended.insert(finding).second && !events.contains(id))
      events.emplace(id, event_of(id).value_or(brief));
  });
  page.events.clear();
  std::map<uint64_t, bool> is_open;
  for (Event& event : std::views::values(events)) {
    const uint64_t finding = finding_id(event);
    bool& was_open = is_open.try_emplace(finding, progress.open->contains(finding)).first->second;
    event.erase("first_match");
    if (!was_open && event.at("type") == "grew") event["first_match"] = true;
    was_open = !is_end(event);
    page.events.push_back(std::move(event));
  }
}

// What has changed with no event: a score has risen, or the table of networks is new.
Feed::Page Feed::silent_changes(const Progress& progress) try {
  const auto now = std::chrono::steady_clock::now;
  const absl::Cleanup schedule = [&, began = now()] {
    next_listing_ = now() + std::max<Duration>(10 * (now() - began), kPolicy.listing_interval);
  };
  Listing listing = list();
  Page page{.events = lost_from_sight(progress, listing), .after = progress.after};
  page.is_amends = !page.events.empty();
  if (!page.is_amends) page.events = newcomers(progress, std::move(listing));
  return page;
} catch (const Error& error) {
  if (error.code() != Code::kNotFound) throw;
  return {};  // There is no version yet.
}

// Each opening takes the id of its finding's last event, which the receiver never got.
std::vector<Event> Feed::newcomers(const Progress& progress, Listing listing) {
  std::map<uint64_t, Event> unknown;
  for (Event& event : listing.events) {
    const uint64_t finding = finding_id(event);
    if (finding <= progress.after && !progress.open->contains(finding))
      unknown.emplace(finding, std::move(event));
  }
  if (unknown.empty()) return {};
  std::set<uint64_t> outdated;  // The list may be behind the receiver's events, or ahead of them.
  visit_events(unknown.begin()->first - 1, UINT64_MAX, [&](const Event& it) {
    const auto opening = unknown.find(finding_id(it));
    if (opening == unknown.end()) return;
    opening->second["id"] = id_of(it);
    outdated.erase(opening->first);
    if (is_end(it) || id_of(it) > progress.after) outdated.insert(opening->first);
  });
  std::vector<Event> openings;
  for (auto& [finding, event] : unknown) {
    if (!outdated.contains(finding)) openings.push_back(std::move(event));
  }
  std::ranges::sort(openings, {}, id_of);
  return openings;
}

// The ends of findings that a bound token may no longer see. Only one that two listings lack, also
// with no filter, is worth reading all events for.
std::vector<Event> Feed::lost_from_sight(const Progress& progress, const Listing& listing) {
  std::set<uint64_t> unlisted = *progress.open;
  for (const Event& it : listing.events) unlisted.erase(finding_id(it));
  if (!unlisted.empty() && !selection_.filters.empty()) {
    for (const Event& it : list(kBrief).events) unlisted.erase(finding_id(it));
  }
  const std::set<uint64_t> before = std::exchange(unlisted_, std::move(unlisted));
  if (std::ranges::none_of(unlisted_, [&](uint64_t it) { return before.contains(it); })) return {};
  std::vector<Event> ends =
      missed_ends(progress, outcome_after(progress.after), listing.version, "forgotten");
  for (Event& end : ends) end["id"] = kIdsOfNoEvent + finding_id(end);
  return ends;
}

// A finding has the id of the event that first opened it, and a receiver may drop that as a repeat.
// So one that has opened again takes the id of a forgotten event, which the receiver never got.
Feed::Page Feed::bridge(const Progress& progress, uint64_t forgotten) {
  Listing listing = list();
  Page page{.events = std::move(listing.events), .after = forgotten};
  std::erase_if(page.events, [&](const Event& it) { return id_of(it) > forgotten; });
  const size_t listed = page.events.size();
  uint64_t spare = forgotten;
  const auto give_spare_id = [&](Event& event) {
    while (std::ranges::binary_search(std::span(page.events).first(listed), spare, {}, finding_id))
      --spare;
    if (spare > progress.after) event["id"] = spare--;
  };
  for (Event& event : page.events) {
    const uint64_t id = finding_id(event);
    if (id <= progress.after && !(progress.open && progress.open->contains(id)))
      give_spare_id(event);
  }
  if (progress.open && !progress.open->empty()) {
    for (Event& end :
         missed_ends(progress, outcome_after(forgotten), listing.version, "forgotten")) {
      give_spare_id(end);
      if (end.contains("id")) page.events.push_back(std::move(end));
    }
  }
  std::ranges::sort(page.events, {}, id_of);
  spdlog::warn(
      "events {} to {} are no longer kept, so the {} findings of that time that are still listed "
      "go in their place",
      progress.after + 1, forgotten, listed);
  return page;
}

std::optional<std::vector<Event>> Feed::list_if_published() try {
  return list().events;
} catch (const Error&) {
  return std::nullopt;  // Events must not wait for a version.
}

// A version may expire before its list has been read. The history's pages need none, since a
// finding keeps its place there until it grows, and then moves to the end.
Listing Feed::list(std::string_view filters) {
  const uint64_t last_event = number(cluster_->get_json("/v1/events?limit=1"), "last");
  Listing listing;
  std::map<uint64_t, json::value> findings;
  for (uint64_t after = 0;;) {
    json::value reply = cluster_->get_json(fmt::format("/v1/findings?after={}{}", after, filters));
    if (after == 0) listing.version = number(reply, "version");
    json::array& page = reply.at("findings").as_array();
    for (json::value& finding : page) {
      const uint64_t id = number(finding, "id");
      findings.erase(id);
      if (finding.at("ended").is_null()) findings.emplace(id, std::move(finding));
    }
    if (page.empty() || after >= last_event) break;
    after = number(reply, "after");
  }
  for (auto& [id, finding] : findings) {
    Event event{{"id", id}, {"type", "opened"}, {"version", listing.version}};
    event["finding"] = std::move(finding);
    listing.events.push_back(completed(std::move(event)));
  }
  return listing;
}

// The event by which a finding grew into the filter is its opening, to a receiver that wants those.
std::optional<Event> Feed::wanted(Event event) const {
  const auto is_wanted = [&](std::string_view type) {
    const auto& types = selection_.types;
    return types.empty() || std::ranges::count(types, type) > 0;
  };
  if (event.erase("first_match") > 0 && is_wanted("opened")) event["type"] = "opened";
  if (!is_wanted(plain(event.at("type")))) return std::nullopt;
  return completed(std::move(event));
}

Event Feed::completed(Event event) const {
  event["cluster"] = name_;
  event["summary"] = summary_of(event);
  event["link"] =
      fmt::format("{}/#/findings/{}", selection_.console, number(event.at("finding"), "id"));
  return event;
}

}  // namespace tidecp::forward

#include "tools/forward/feed.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "base/error.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;

uint64_t number(const json::value& document, std::string_view name) {
  return document.at(name).to_number<uint64_t>();
}

}  // namespace

Feed::Feed(Selection selection) : selection_(std::move(selection)) {}

const std::string& Feed::connect() try {
  auto cluster = std::make_unique<client::Cluster>(selection_.urls, selection_.credentials);
  cluster->discover(true, 2s);
  cluster_ = std::move(cluster);
  return cluster_id_ = cluster_->first_id();
} catch (const Error& error) {
  if (!cluster_ || error.code() != Code::kUnavailable) throw;
  return cluster_id_;
}

Feed::Page Feed::read(uint64_t after) try {
  json::value reply =
      cluster_->get_json(fmt::format("/v1/events?after={}{}", after, selection_.filters));
  if (after < number(reply, "forgotten")) return bridge(after, number(reply, "forgotten"));
  // After a restore, the cluster's last event may be earlier than the last that was delivered.
  const uint64_t last = number(reply, "last");
  Page page{.after = std::min(number(reply, "after"), last)};
  page.is_last = page.after == last;
  for (json::value& event : reply.at("events").as_array())
    add(std::move(event.as_object()), page.events);
  return page;
} catch (const Error& error) {
  if (error.code() != Code::kGone) throw;
  return bridge(after, number(cluster_->get_json("/v1/events?limit=1"), "forgotten"));
}

Feed::Page Feed::bridge(uint64_t after, uint64_t forgotten) {
  Page page{.events = list().events, .after = forgotten, .is_in_order = false};
  std::erase_if(page.events,
                [&](const Event& it) { return it.at("id").to_number<uint64_t>() > forgotten; });
  spdlog::warn(
      "events {} to {} are no longer kept, so the {} findings of that time that are still listed "
      "go in their place",
      after + 1, forgotten, page.events.size());
  return page;
}

Listing Feed::list() {
  Listing listing;
  for (std::string place = "latest/findings?offset=0";;) {
    json::value reply =
        cluster_->get_json(fmt::format("/v1/versions/{}{}", place, selection_.filters));
    listing.version = number(reply, "version");
    for (json::value& finding : reply.at("findings").as_array()) {
      // A finding has the id of the event that first opened it.
      Event event{{"id", finding.at("id")}, {"type", "opened"}, {"version", listing.version}};
      event["finding"] = std::move(finding);
      add(std::move(event), listing.events);
    }
    if (reply.at("next").is_null()) return listing;
    place = fmt::format("{}/findings?offset={}", listing.version, number(reply, "next"));
  }
}

void Feed::add(Event event, std::vector<Event>& events) const {
  const auto& types = selection_.types;
  if (!types.empty() && std::ranges::count(types, plain(event.at("type"))) == 0) return;
  event["cluster"] = cluster_id_;
  event["summary"] = summary_of(event);
  event["link"] =
      fmt::format("{}/#/findings/{}", selection_.console, number(event.at("finding"), "id"));
  events.push_back(std::move(event));
}

}  // namespace tidecp::forward

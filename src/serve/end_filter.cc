#include "serve/end_filter.h"

#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

Names list_of(const Body& body, std::string_view name) {
  const std::optional<Names> items = body.list(name);
  if (items && items->empty())
    throw Error(Code::kInvalid, "{} is empty: list some, or leave it out for any", name);
  return items.value_or(Names());
}

}  // namespace

EndFilter::EndFilter(const Call& call)
    : EndFilter(call.caller(), call.list("site"), call.list("tag"), call.text("direction")) {}

EndFilter::EndFilter(const Body& body, const Caller& caller)
    : EndFilter(caller, list_of(body, "site"), list_of(body, "tag"), body.text("direction")) {}

EndFilter::EndFilter(const Caller& caller, Names sites, const Names& tags,
                     const std::optional<std::string>& direction)
    : sites_(std::move(sites)) {
  std::ranges::for_each(sites_, flows::check_site_name);
  for (const std::string& site : sites_) insist_on_site(caller, site);
  for (const std::string& text : tags) {
    const std::vector<std::string_view> words = networks::tags_in(text);
    if (words.empty()) throw Error(Code::kInvalid, "{} is no tag", flows::excerpt(text));
    tags_.insert(tags_.end(), words.begin(), words.end());
  }
  findings::make_distinct(sites_);
  findings::make_distinct(tags_);
  if (!direction) return;
  for (const Direction& it : {Direction{"inbound", false, true},
                              {"outbound", true, false},
                              {"internal", true, true},
                              {"external", false, false}}) {
    if (it.name == *direction) direction_ = it;
  }
  if (!direction_) {
    throw Error(Code::kInvalid, "direction must be inbound, outbound, internal or external, not {}",
                flows::excerpt(*direction));
  }
}

EndFilter::Sets EndFilter::sets(const Caller& caller, NetworkService& networks,
                                const flows::Sites& sites) const {
  if (empty()) return {};
  const HostSets hosts = networks.host_sets(sites);
  Sets sets;
  if (!sites_.empty()) sets.at_either.push_back(hosts.of_sites(sites_));
  if (!tags_.empty()) sets.at_either.push_back(hosts.tagged(tags_, caller.sites));
  if (direction_) {
    sets.sources = hosts.side(direction_->is_from_inside);
    sets.destinations = hosts.side(direction_->is_to_inside);
  }
  return sets;
}

}  // namespace tidecp::serve

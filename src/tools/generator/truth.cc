#include "tools/generator/truth.h"

#include <boost/json.hpp>

#include "flows/address.h"

namespace tidecp::generator {
namespace {

namespace json = boost::json;

json::array addresses(const Hosts& hosts, size_t most) {
  json::array list;
  for (size_t i = 0; i < std::min(hosts.count, most); ++i) {
    list.emplace_back(flows::format_address(hosts[i]));
  }
  return list;
}

json::object describe(const Campaign& campaign, uint64_t first_batch, size_t most) {
  const auto seconds = [&](uint64_t hour) {
    return kStartSeconds + 3600 * (hour - campaign.lag_hours);
  };
  json::object object{
      {"kind", kind_name(campaign.kind)},           {"first_batch", first_batch},
      {"first_hour", seconds(campaign.first_hour)}, {"last_hour", seconds(campaign.end_hour - 1)},
      {"sources", campaign.sources.count},          {"src", addresses(campaign.sources, most)}};
  if (is_planted(campaign.kind)) {
    object["destinations"] = campaign.destinations.count;
    object["dst"] = addresses(campaign.destinations, most);
    object["ports"] = campaign.ports.size();
    object["port"] = json::array(campaign.ports.begin(),
                                 campaign.ports.begin() + std::min(campaign.ports.size(), most));
  }
  return object;
}

}  // namespace

json::object truth(const Stream& stream, size_t most_labels) {
  json::array campaigns;
  for (const Campaign& campaign : stream.campaigns()) {
    if (campaign.kind == Kind::kChatter) continue;
    if (const auto first_batch = stream.first_batch(campaign)) {
      campaigns.push_back(describe(campaign, *first_batch, most_labels));
    }
  }
  const Spec& spec = stream.spec();
  return {{"scenario", scenario_name(spec.scenario)},
          {"seed", spec.seed},
          {"entries", spec.entries},
          {"batch_entries", spec.batch_entries},
          {"hours", spec.hours},
          {"batches", stream.batches()},
          {"nonzeros", stream.cells_before(stream.batches())},
          {"campaigns", std::move(campaigns)}};
}

}  // namespace tidecp::generator

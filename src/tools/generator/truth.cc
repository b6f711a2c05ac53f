#include "tools/generator/truth.h"

#include <boost/json.hpp>

#include "flows/address.h"

namespace tidecp::generator {
namespace {

namespace json = boost::json;

json::array addresses(const Hosts& hosts, uint64_t bin, size_t most) {
  json::array list;
  for (size_t i = 0; i < std::min(hosts.count, most); ++i) {
    list.emplace_back(flows::format_address(hosts.at(i, bin)));
  }
  return list;
}

json::object describe(const Spec& spec, const Campaign& campaign, uint64_t first_batch,
                      size_t most) {
  const auto seconds = [&](uint64_t bin) {
    return kStartSeconds + bin_seconds(spec) * (bin - campaign.lag_hours);
  };
  json::object object{{"kind", kind_name(campaign.kind)},
                      {"first_batch", first_batch},
                      {"first_hour", seconds(campaign.first_bin)},
                      {"last_hour", seconds(std::min(campaign.end_bin, bin_count(spec)) - 1)},
                      {"sources", campaign.sources.count},
                      {"src", addresses(campaign.sources, campaign.first_bin, most)}};
  if (!campaign.name.empty()) object["name"] = campaign.name;
  if (is_planted(campaign.kind)) {
    object["destinations"] = campaign.destinations.count;
    object["dst"] = addresses(campaign.destinations, campaign.first_bin, most);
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
      campaigns.push_back(describe(stream.spec(), campaign, *first_batch, most_labels));
    }
  }
  const Spec& spec = stream.spec();
  return {{"scenario", scenario_name(spec.scenario)},
          {"seed", spec.seed},
          {"entries", spec.entries},
          {"batch_entries", spec.batch_entries},
          {"hours", spec.hours},
          {"bin_seconds", bin_seconds(spec)},
          {"batches", stream.batches()},
          {"nonzeros", stream.cells_before(stream.batches())},
          {"campaigns", std::move(campaigns)}};
}

}  // namespace tidecp::generator

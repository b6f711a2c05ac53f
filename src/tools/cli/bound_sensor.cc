#include "tools/cli/bound_sensor.h"

#include <utility>

#include "access/tokens.h"
#include "tools/client/plain.h"
#include "tools/kafka/topic.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

// Empty unless the token is bound.
std::string first_site_of_token(client::Cluster& cluster, Duration patience) {
  if (!access::name_in(cluster.credentials().token)) return {};
  const json::value caller = cluster.get_json("/v1/whoami", patience);
  const json::value* const sites = caller.as_object().if_contains("sites");
  return sites == nullptr ? "" : client::plain(sites->at(0));
}

// Of the sensors that the shared token makes for one map's sites.
std::string prefix_for_maps(const ingest::Plan& plan) { return plan.sensor + ".map-"; }

// A sensor that some token may have chosen for the same command.
struct Candidate {
  std::string name;
  bool is_usable = false;
  bool has_all_sites = false;  // Of those that this run may send for.
};

std::vector<Candidate> candidates(const json::value& sensors, std::string_view topic,
                                  const ingest::Plan& plan) {
  const auto is_sent_for = [&](const json::value& it) {
    const std::string site = client::plain(it);
    return plan.options.site_map ? plan.options.site_map->has_site(site) : site == plan.site;
  };
  std::vector<Candidate> found;
  for (const json::value& it : sensors.as_array()) {
    const std::string name = client::plain(it.at("name"));
    const std::string sensor = name.substr(0, name.find('/'));
    if (name != (topic.empty() ? sensor : kafka::feed_name(sensor, topic))) continue;
    const json::array& sites = it.at("sites").as_array();
    const bool is_usable = !it.at("entries").is_null();
    const auto is_named = [&](const json::value& site) {
      return sensor == plan.sensor + "." + client::plain(site);
    };
    // With a map, the name has any site that the token had, and it may no longer see that one.
    const bool may_be_of_map = plan.options.site_map && sensor.starts_with(plan.sensor + ".") &&
                               (!is_usable || sensor.starts_with(prefix_for_maps(plan)) ||
                                std::ranges::any_of(sites, is_named));
    const bool is_of_site = may_be_of_map || sensor == plan.sensor + "." + plan.site;
    if (sensor == plan.sensor || (is_of_site && std::ranges::any_of(sites, is_sent_for))) {
      const size_t wanted = plan.options.site_map ? plan.options.site_map->site_count() : 1;
      found.push_back(
          {sensor, is_usable, std::cmp_equal(std::ranges::count_if(sites, is_sent_for), wanted)});
    }
  }
  return found;
}

}  // namespace

void choose_sensors(client::Cluster& cluster, std::string_view topic, Duration patience,
                    ingest::Plan& plan) {
  const std::string bound = first_site_of_token(cluster, patience);
  const std::string own =
      bound.empty() ? plan.sensor : plan.sensor + "." + (plan.site.empty() ? bound : plan.site);
  if (plan.site.empty() && !plan.options.site_map) {
    plan.sensor = own;
    return;
  }
  std::vector<Candidate> all =
      candidates(cluster.get_json("/v1/sensors", patience).at("sensors"), topic, plan);
  // Where a bound token has sent these logs, any other goes on too, so that it can come back. But a
  // map's further sites would lock that token out.
  const auto is_first_choice = [&](const Candidate& it) {
    if (!bound.empty() || !topic.empty()) return it.name == own;
    return it.name != own && it.has_all_sites;
  };
  std::ranges::stable_sort(
      all, {}, [&](const Candidate& it) { return std::pair(!is_first_choice(it), !it.is_usable); });
  if (!all.empty() && !all.front().is_usable) {
    throw Error(
        Code::kInvalid,
        "the sensor '{}' may have these logs, and has sent rows that are not of this token's "
        "sites. Take a token for all its sites, or give another --sensor and send no old rows "
        "again",
        all.front().name);
  }
  const bool keeps_own =
      all.empty() || (bound.empty() && topic.empty() && !is_first_choice(all.front()));
  // The usual sensor gathers the rows of any sites, so a bound token may not see its logs there.
  const bool may_be_bound_tokens =
      bound.empty() && topic.empty() && plan.options.site_map &&
      std::ranges::any_of(all, [&](const Candidate& it) { return it.name != own; });
  plan.sensor = !keeps_own            ? all.front().name
                : may_be_bound_tokens ? fmt::format("{}{:08x}", prefix_for_maps(plan),
                                                    plan.options.site_map->hash_of_sites())
                                      : own;
  for (const Candidate& it : all) {
    if (it.name != plan.sensor && it.is_usable) plan.other_sensors.push_back(it.name);
  }
}

}  // namespace tidecp::cli

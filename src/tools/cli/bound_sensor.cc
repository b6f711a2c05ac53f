#include "tools/cli/bound_sensor.h"

#include "access/tokens.h"
#include "tools/client/plain.h"

namespace tidecp::cli {

std::string sensor_for(client::Cluster& cluster, const std::string& usual, const std::string& site,
                       Duration patience) {
  if (!access::name_in(cluster.credentials().token)) return usual;
  const boost::json::value caller = cluster.get_json("/v1/whoami", patience);
  const boost::json::value* const sites = caller.as_object().if_contains("sites");
  if (sites == nullptr) return usual;
  const boost::json::value known = cluster.get_json("/v1/sensors", patience);
  const auto is_known = [&](const std::string& sensor) {
    return std::ranges::any_of(known.at("sensors").as_array(), [&](const boost::json::value& it) {
      const std::string name = client::plain(it.at("name"));
      return name.substr(0, name.find('/')) == sensor;  // A topic's name follows a slash.
    });
  };
  const std::string own = usual + "." + (site.empty() ? client::plain(sites->at(0)) : site);
  return is_known(usual) && !is_known(own) ? usual : own;
}

}  // namespace tidecp::cli

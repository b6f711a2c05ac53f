#include "tools/bench/rolling_restart.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "base/error.h"
#include "tools/bench/clock.h"
#include "tools/bench/figures.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

constexpr Duration kPatience = 10min;

bool are_all_up(client::Connection connection) {
  try {
    const client::Response response = connection.get("/v1/cluster");
    response.require_success();
    const json::value status = response.json();
    return std::ranges::all_of(status.at("nodes").as_array(),
                               [](const json::value& node) { return node.at("up").as_bool(); });
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

json::object restart_in_turn(LocalCluster& local, client::Cluster& cluster,
                             const std::stop_token& stop) {
  const auto connect = [&](size_t node) {
    return client::Connection(local.urls()[node], cluster.credentials(), 10s);
  };
  const client::Response pinned = connect(0).post("/v1/versions/latest/pin?seconds=3600");
  pinned.require_success();
  const std::string factor = fmt::format("/v1/versions/{}/factors/hour?format=csv",
                                         pinned.json().at("version").to_number<Version>());
  const client::Response before = connect(0).get(factor);
  before.require_success();

  const Time began = now();
  std::vector<double> stops;
  std::vector<double> starts;
  for (size_t node = 0; node < local.urls().size() && !stop.stop_requested(); ++node) {
    const Time signalled = now();
    local.terminate(node);
    const Time ended = now();
    local.start_again(node);
    for (; !are_all_up(connect(node)); std::this_thread::sleep_for(100ms)) {
      if (now() > ended + kPatience) throw Error(Code::kUnavailable, "node {} is not up", node);
    }
    stops.push_back(to_seconds(ended - signalled));
    starts.push_back(to_seconds(now() - ended));
    spdlog::info("node {} ended in {:.1f} s, and was up {:.1f} s later", node, stops.back(),
                 starts.back());
  }
  return {{"nodes", stops.size()},
          {"seconds", to_seconds(now() - began)},
          {"stop_seconds", percentiles(stops)},
          {"start_seconds", percentiles(starts)},
          {"pin", connect(0).get(factor).body == before.body ? "kept" : "lost"}};
}

}  // namespace tidecp::bench

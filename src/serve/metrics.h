#pragma once

#include <absl/functional/function_ref.h>
#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "env/os/credentials.h"
#include "serve/json.h"
#include "serve/sensors.h"
#include "serve/services.h"

namespace tidecp::serve {

// Adds each of a node's figures to its entry in /v1/cluster.
void add_metrics(json::object& node, const NodeMetrics& metrics);

// What /metrics shows. Thread-safe.
class Metrics {
 public:
  static constexpr std::string_view kContentType = "text/plain; version=0.0.4";

  Metrics();

  // Starts its count of 503 at 0, since an alert on a rise misses the first value of a series.
  void expect_failures_of(const std::string& route);
  void count_request(const std::string& route, int status, Duration took);
  Sensors& sensors() { return sensors_; }

  // Works without a leader, which is when it is needed most. `tls` may be null.
  std::string scrape(const Services& services, const os::Tls* tls, size_t connections) const;

 private:
  static constexpr size_t kMostSensors = 10'000;

  Sensors sensors_{kMostSensors};
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& requests_;
  prometheus::Family<prometheus::Histogram>& request_seconds_;
};

}  // namespace tidecp::serve

#include <fmt/ranges.h>

#include <boost/json.hpp>

#include "tools/forward/endpoint.h"
#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;

uint64_t finding_id(const Event& event) {
  return event.at("finding").at("id").to_number<uint64_t>();
}
bool is_end(const Event& event) { return event.at("type") == "ended"; }

std::string joined(const json::value& labels) {
  std::vector<std::string> texts;
  for (const json::value& label : labels.as_array()) texts.push_back(plain(label));
  return fmt::format("{}", fmt::join(texts, ","));
}

// Alertmanager knows an alert by its labels, so they hold only what a finding is known by.
json::object labels_of(const Event& event) {
  const json::value& finding = event.at("finding");
  const std::string kind = plain(finding.at("kind"));
  json::object labels{{"alertname", "TidecpFinding"},
                      {"tidecp_cluster", event.at("cluster")},
                      {"finding", plain(finding.at("id"))},
                      {"kind", kind}};
  if (kind == "port_scan" || kind == "host_scan") labels["src"] = joined(finding.at("src"));
  const auto add_first = [&](const char* mode) { labels[mode] = plain(finding.at(mode).at(0)); };
  if (kind == "beacon") {
    add_first(finding.at("counts").at("destinations") == 1 ? "dst" : "src");
    add_first("port");
  }
  if (kind == "distributed_scan") add_first(finding.at("counts").at("ports") == 1 ? "port" : "dst");
  return labels;
}

// One finding, as of the first version that showed it so.
struct Alert {
  explicit Alert(const Event& event)
      : version(event.at("version").to_number<Version>()), has_ended(is_end(event)) {
    const json::value& finding = event.at("finding");
    json::object notes{{"summary", event.at("summary")},
                       {"description", finding.at("reason")},
                       {"event", plain(event.at("id"))}};
    for (const char* mode : {"src", "dst", "port"}) notes[mode] = joined(finding.at(mode));
    document = {{"labels", labels_of(event)},
                {"annotations", std::move(notes)},
                {"generatorURL", event.at("link")}};
  }

  json::object document;
  Version version;
  bool has_ended;
};

// Each finding is one alert. Events change it at once, and the list of findings makes up for what
// either side forgot in a restart, or the cluster in a restore.
class Alertmanager final : public Receiver {
 public:
  explicit Alertmanager(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  size_t deliver(std::span<const Event> events) override {
    Alerts changed;
    for (const Event& event : events) {
      if (!changed.try_emplace(finding_id(event), event).second) break;
    }
    post(changed);
    for (auto& [id, alert] : changed) alerts_.insert_or_assign(id, std::move(alert));
    return changed.size();
  }

  void rest(absl::FunctionRef<std::optional<Listing>()> list) override {
    const Time began = std::chrono::steady_clock::now();
    if (began < due_) return;
    const std::optional<Listing> listing = list();
    if (listing) agree_with(*listing);
    post(alerts_);
    std::erase_if(alerts_, [&](const auto& it) {
      return it.second.has_ended && listing && it.second.version <= listing->version;
    });
    due_ = began + std::max<Duration>(kPolicy.alert_interval,
                                      10 * (std::chrono::steady_clock::now() - began));
  }

 private:
  using Alerts = std::map<uint64_t, Alert>;  // By the id of the finding.

  // Events come before their version, so an alert may be newer than the list.
  void agree_with(const Listing& listing) {
    for (auto& [id, alert] : alerts_) alert.has_ended |= alert.version <= listing.version;
    for (const Event& event : listing.events) {
      Alert& alert = alerts_.try_emplace(finding_id(event), event).first->second;
      if (alert.version <= listing.version) alert.has_ended = false;
    }
  }

  void post(const Alerts& alerts) {
    for (auto it = alerts.begin(); it != alerts.end();) {
      json::array part;
      for (; it != alerts.end() && part.size() < kPolicy.alerts_in_request; ++it) {
        const Alert& alert = it->second;
        part.emplace_back(alert.document).as_object()["endsAt"] =
            time_text(alert.has_ended ? 0s : kPolicy.alert_lifetime);
      }
      endpoint_.post(part);
    }
  }

  Endpoint endpoint_;
  Alerts alerts_;
  Time due_;
};

}  // namespace

std::unique_ptr<Receiver> to_alertmanager(std::string_view url,
                                          const client::Credentials& credentials) {
  constexpr std::string_view kPath = "/api/v2/alerts";
  if (url.ends_with('/')) url.remove_suffix(1);
  if (url.ends_with(kPath)) url.remove_suffix(kPath.size());
  return std::make_unique<Alertmanager>(Endpoint(fmt::format("{}{}", url, kPath), credentials));
}

}  // namespace tidecp::forward

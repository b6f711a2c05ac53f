#include <fmt/ranges.h>

#include <boost/json.hpp>
#include <ranges>

#include "tools/forward/endpoint.h"
#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/warnings.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;

constexpr std::string_view kLooksLike = "looks_like";

std::string joined(const json::value& labels) {
  std::vector<std::string> texts;
  for (const json::value& label : labels.as_array()) texts.push_back(plain(label));
  return fmt::format("{}", fmt::join(texts, ","));
}

// Alertmanager knows an alert by its labels, so they hold only what a finding is known by, and
// `looks_like`, since routes and silences can match nothing else. See journal/only-the-score.md.
json::object labels_of(const Event& event) {
  const json::value& finding = event.at("finding");
  const std::string kind = plain(finding.at("kind"));
  json::object labels{{"alertname", "TidecpFinding"},
                      {"tidecp_cluster", event.at("cluster")},
                      {"finding", plain(finding.at("id"))},
                      {"kind", kind}};
  if (kind == "port_scan" || kind == "host_scan") labels["src"] = joined(finding.at("src"));
  const auto add_first = [&](const char* mode) {
    // A token that is bound to sites may see no label of a mode.
    if (!finding.at(mode).as_array().empty()) labels[mode] = plain(finding.at(mode).at(0));
  };
  if (kind == "beacon") {
    add_first(finding.at("counts").at("destinations") == 1 ? "dst" : "src");
    add_first("port");
  }
  if (kind == "distributed_scan") add_first(finding.at("counts").at("ports") == 1 ? "port" : "dst");
  if (const json::value* likeness = finding.as_object().if_contains(kLooksLike))
    labels[kLooksLike] = *likeness;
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
  bool was_rejected = false;            // When it was last sent.
  std::string starts_at = time_text();  // Alertmanager keeps the earliest that it has been given.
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
    post(std::views::values(changed));
    for (auto& [id, alert] : changed) keep(id, std::move(alert));
    since_rejection_ += changed.size();
    note_rejections();
    return changed.size();
  }

  // After a restart, only its event could bring back a rejected end.
  size_t unconfirmed() const override { return since_rejection_; }

  void note_other_cluster() override {
    for (Alert& alert : std::views::values(alerts_)) alert.version = 0;
    listing_.reset();
    due_ = {};
  }

  void rest(absl::FunctionRef<std::optional<Listing>()> list) override {
    resolve_relabelled();
    const auto now = std::chrono::steady_clock::now;
    if (!began_) {
      if (now() < due_) return;
      began_ = now();
      listing_ = list();
      return;  // The events of that time come first, since the listing may lack their findings.
    }
    const Time began = *std::exchange(began_, {});
    const std::optional<Listing> listing = std::exchange(listing_, {});
    if (listing) agree_with(*listing);
    post(std::views::values(alerts_));
    std::erase_if(alerts_, [&](const auto& it) {
      return it.second.has_ended && !it.second.was_rejected && listing &&
             it.second.version <= listing->version;
    });
    note_rejections();
    due_ = now() + std::clamp<Duration>(10 * (now() - began - kPolicy.poll_interval),
                                        kPolicy.listing_interval, kPolicy.alert_lifetime / 4);
  }

 private:
  using Alerts = std::map<uint64_t, Alert>;  // By the id of the finding.

  // Events come before their version, so an alert may be newer than the list.
  void agree_with(const Listing& listing) {
    for (auto& [id, alert] : alerts_) alert.has_ended |= alert.version <= listing.version;
    for (const Event& event : listing.events) {
      if (!alerts_.contains(finding_id(event))) keep(finding_id(event), Alert(event));
      Alert& alert = alerts_.at(finding_id(event));
      if (alert.version > listing.version) continue;
      alert.has_ended = false;
      if (alert.document.at("labels") != labels_of(event)) keep(finding_id(event), Alert(event));
    }
  }

  // With other labels it is another alert to Alertmanager, and the earlier one has to be resolved.
  void keep(uint64_t id, Alert next) {
    const auto is_alike = [&](const Alert& it) {
      return it.document.at("labels") == next.document.at("labels");
    };
    if (const auto known = alerts_.find(id); known != alerts_.end()) {
      if (!known->second.has_ended) next.starts_at = known->second.starts_at;
      if (!is_alike(known->second)) {
        relabelled_.emplace(id, std::move(known->second))->second.has_ended = true;
      }
    } else if (next.document.at("labels").as_object().contains(kLooksLike)) {
      // An earlier run may have raised it before it looked ordinary.
      Alert& former = relabelled_.emplace(id, next)->second;
      former.document.at("labels").as_object().erase(kLooksLike);
      former.has_ended = true;
    }
    for (auto [it, end] = relabelled_.equal_range(id); it != end;) {
      it = is_alike(it->second) ? relabelled_.erase(it) : std::next(it);
    }
    alerts_.insert_or_assign(id, std::move(next));
  }

  void note_rejections() {
    if (std::ranges::none_of(std::views::values(alerts_), &Alert::was_rejected))
      since_rejection_ = 0;
  }

  void resolve_relabelled() {
    post(std::views::values(relabelled_));
    std::erase_if(relabelled_, [](const auto& it) { return !it.second.was_rejected; });
  }

  void post(std::ranges::range auto alerts) {
    std::vector<Alert*> all;
    for (Alert& alert : alerts) all.push_back(&alert);
    for (size_t at = 0; at < all.size(); at += kPolicy.alerts_in_request) {
      post_part(std::span(all).subspan(at, std::min(kPolicy.alerts_in_request, all.size() - at)));
    }
  }

  // One alert, or their size together, can have a whole request rejected. So that is split.
  void post_part(std::span<Alert*> alerts) {
    json::array documents;
    for (Alert* alert : alerts) {
      const std::string ends_at = time_text(alert->has_ended ? 0s : kPolicy.alert_lifetime);
      json::object& document = documents.emplace_back(alert->document).as_object();
      document["startsAt"] = std::min(alert->starts_at, ends_at);  // The clock may be set back.
      document["endsAt"] = ends_at;
      alert->was_rejected = false;
    }
    try {
      endpoint_.post(documents);
    } catch (const Error& error) {
      if (error.code() != Code::kInvalid && error.code() != Code::kTooLarge) throw;
      if (alerts.size() == 1) {
        alerts.front()->was_rejected = true;
        return warnings_.add("an alert is rejected, and is kept while the others go on", error);
      }
      post_part(alerts.first(alerts.size() / 2));
      post_part(alerts.subspan(alerts.size() / 2));
    }
  }

  Endpoint endpoint_;
  Alerts alerts_;
  std::multimap<uint64_t, Alert> relabelled_;  // Their former selves, until those are resolved.
  size_t since_rejection_ = 0;  // Events, from the last time at which no alert stood rejected.
  Time due_;
  std::optional<Time> began_;  // Of a renewal, between its listing and its posts.
  std::optional<Listing> listing_;
  Warnings warnings_;
};

}  // namespace

std::unique_ptr<Receiver> to_alertmanager(std::string_view url, const HttpOptions& options) {
  constexpr std::string_view kPath = "/api/v2/alerts";
  if (url.ends_with('/')) url.remove_suffix(1);
  if (url.ends_with(kPath)) url.remove_suffix(kPath.size());
  return std::make_unique<Alertmanager>(Endpoint(fmt::format("{}{}", url, kPath), options));
}

}  // namespace tidecp::forward

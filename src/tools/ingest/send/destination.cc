#include "tools/ingest/send/destination.h"

#include <boost/json.hpp>
#include <thread>

#include "flows/batch.h"
#include "flows/unsure.h"
#include "tools/client/sender.h"

namespace tidecp::ingest {
namespace {

namespace json = boost::json;
using client::percent_encode;

constexpr std::string_view kNoCursors = "/v1/cursors?prefix=::";
constexpr Duration kRetryPause = 200ms;
constexpr Duration kQuickPatience = 1s;

// Returns where the next page begins, or empty.
std::string read_page(const json::value& document, Slots& into) try {
  for (const json::value& slot : document.at("cursors").as_array()) {
    into.slots.push_back({json::value_to<std::string>(slot.at("producer")),
                          json::value_to<std::string>(slot.at("cursor")),
                          slot.at("next_seq").to_number<uint64_t>()});
  }
  if (into.epoch.empty()) into.serial = document.at("serial").to_number<uint64_t>();
  into.epoch = json::value_to<std::string>(document.at("epoch"));
  const auto number = [&](std::string_view name) {
    return document.at(name).is_null() ? 0 : document.at(name).to_number<uint64_t>();
  };
  into.first_seq = number("first_seq");
  into.retained = {number("history_start"), number("complete_from")};
  const json::value& next = document.at("next");
  return next.is_null() ? "" : json::value_to<std::string>(next);
} catch (const std::exception&) {
  throw Error(Code::kCorrupt, "the cluster's list of cursors is malformed");
}

class ToCluster final : public Destination {
 public:
  ToCluster(client::Cluster& cluster, ClusterSettings settings)
      : cluster_(cluster), settings_(std::move(settings)) {}

  Slots cursors(const std::string& prefix, std::optional<Period> period) override {
    std::string target = "/v1/cursors?prefix=" + percent_encode(prefix);
    if (period) target += fmt::format("&from={}&to={}", period->from, period->to);
    if (period && period->since) target += fmt::format("&since={}", *period->since);
    Slots slots;
    for (std::string next = read_page(get(target), slots); !next.empty();) {
      next = read_page(get(fmt::format("{}&after={}", target, percent_encode(next))), slots);
    }
    return slots;
  }

  std::optional<std::string> quick_epoch() override try {
    Slots slots;
    read_page(cluster_.get_json(kNoCursors, kQuickPatience), slots);
    return slots.epoch;
  } catch (const Error&) {
    return {};
  }

  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override try {
    std::string query = "cursor=" + cursor;
    if (!slot.cursor.empty()) query += "&previous=" + slot.cursor;
    if (!slot.epoch.empty()) query += "&epoch=" + percent_encode(slot.epoch);
    if (settings_.keep && slot.cursor.empty()) query += "&keep=true";
    if (time) query += fmt::format("&time={}", *time);
    if (!settings_.site.empty()) query += "&site=" + settings_.site;
    if (count_unsure(settings_.schema, entries) > 0) query += "&unsure=true";
    flows::BatchSites sites;
    if (settings_.site_map && !entries.empty()) sites = settings_.site_map->sites_of(entries);
    const tensor::Entries none(settings_.schema.modes());
    const client::Ack ack =
        client::Sender(cluster_, {.patience = settings_.patience, .can_split = can_split})
            .send(slot.producer, slot.next_seq, flows::kBinaryType,
                  flows::encode_binary(settings_.schema, entries.empty() ? none : entries, sites),
                  query);
    if (settings_.acknowledged) settings_.acknowledged();
    return {ack.outside_window, ack.outside_history};
  } catch (const Error& error) {
    if (error.code() != Code::kGone) throw;
    throw Error(Code::kConflict, "{}", error.what());
  }

  std::vector<std::string> producers(const std::string& prefix) override {
    const json::value document = get("/v1/producers?prefix=" + percent_encode(prefix));
    try {
      return json::value_to<std::vector<std::string>>(document.at("producers"));
    } catch (const std::exception&) {
      throw Error(Code::kCorrupt, "the cluster's list of producers is malformed");
    }
  }

  std::vector<Receipt> receipts(const std::string& producer) override {
    const json::value document = get("/v1/producers/" + percent_encode(producer));
    std::vector<Receipt> receipts;
    try {
      for (const json::value& receipt : document.at("receipts").as_array()) {
        const auto number = [&](const char* name) {
          return receipt.at(name).to_number<uint64_t>();
        };
        receipts.push_back({number("first"), number("last"), number("entries"),
                            std::stoull(receipt.at("digest").as_string().c_str(), nullptr, 16)});
      }
    } catch (const std::exception&) {
      throw Error(Code::kCorrupt, "the cluster's receipts for {} are malformed", producer);
    }
    return receipts;
  }

 private:
  // One attempt may take all the time that it is given, on a connection that has gone dead.
  json::value get(std::string_view target) {
    if (settings_.before_request) settings_.before_request();
    const Time deadline = std::chrono::steady_clock::now() + settings_.patience;
    for (Duration left = settings_.patience;;) {
      try {
        return cluster_.get_json(target, std::min(left, settings_.round));
      } catch (const Error& error) {
        left = deadline - std::chrono::steady_clock::now();
        const bool may_pass = error.code() == Code::kUnavailable || error.code() == Code::kBusy;
        if (!may_pass || left <= 0s) throw;
        std::this_thread::sleep_for(kRetryPause);
      }
    }
  }

  client::Cluster& cluster_;
  const ClusterSettings settings_;
};

}  // namespace

uint64_t count_unsure(const flows::Schema& schema, const tensor::Entries& entries) {
  if (!schema.is_flows() || entries.empty()) return 0;
  return std::ranges::count_if(entries.keys[flows::kPort], flows::is_unsure);
}

std::unique_ptr<Destination> to_cluster(client::Cluster& cluster, ClusterSettings settings) {
  return std::make_unique<ToCluster>(cluster, std::move(settings));
}

}  // namespace tidecp::ingest

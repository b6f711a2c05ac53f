#include "tools/ingest/destination.h"

#include <absl/strings/str_join.h>

#include <atomic>
#include <boost/json.hpp>
#include <mutex>

#include "flows/batch.h"
#include "tools/client/sender.h"

namespace tidecp::ingest {
namespace {

constexpr Duration kForEver = 1'000'000'000s;

class ToCluster final : public Destination {
 public:
  ToCluster(client::Cluster& cluster, flows::Schema schema, Duration patience, Duration round,
            std::function<void()> acknowledged)
      : cluster_(cluster),
        schema_(schema),
        patience_(patience),
        round_(std::min(round, patience)),
        acknowledged_(std::move(acknowledged)),
        ids_(cluster.credentials().cluster) {}

  void wait_for_ever() override { patience_ = kForEver; }

  std::vector<std::string> producers(const std::string& prefix) override {
    const auto document = get("/v1/producers?prefix=" + client::percent_encode(prefix));
    try {
      return boost::json::value_to<std::vector<std::string>>(document.at("producers"));
    } catch (const std::exception&) {
      throw Error(Code::kCorrupt, "the cluster's list of producers is malformed");
    }
  }

  std::vector<Receipt> receipts(const std::string& producer) override {
    const auto document = get("/v1/producers/" + client::percent_encode(producer));
    std::vector<Receipt> receipts;
    try {
      for (const boost::json::value& receipt : document.at("receipts").as_array()) {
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

  void require_all_before(const std::string& producer, uint64_t seq) override {
    if (seq == 0) return;
    const auto document =
        get(fmt::format("/v1/producers/{}?receipts=false", client::percent_encode(producer)));
    boost::json::error_code absent;
    const boost::json::value* const last = document.find_pointer("/admitted/0/1", absent);
    if (last == nullptr || last->to_number<uint64_t>(absent) < seq - 1) {
      throw Error(Code::kConflict, "the cluster no longer has the batches of {}", producer);
    }
  }

  std::string known_ids() override {
    const std::lock_guard lock(mutex_);
    return ids_;
  }

  std::string current_ids() override {
    const auto document = get("/v1/cluster");
    std::vector<std::string> ids;
    try {
      if (const boost::json::value* const list = document.as_object().if_contains("ids")) {
        ids = boost::json::value_to<std::vector<std::string>>(*list);
      }
    } catch (const std::exception&) {
      throw Error(Code::kCorrupt, "the cluster's list of ids is malformed");
    }
    const std::lock_guard lock(mutex_);
    if (!ids.empty()) ids_ = absl::StrJoin(ids, ",");
    return ids_;
  }

  // The cluster may be restored from a backup between two attempts.
  uint64_t put(const std::string& producer, uint64_t seq, const tensor::Entries& entries) override {
    const auto after_failure = [&, ids = known_ids()] {
      require_all_before(producer, seq);
      if (seq > 0 && current_ids() != ids) {
        throw Error(Code::kConflict, "the cluster may have been restored from a backup");
      }
    };
    const uint64_t outside_window =
        client::Sender(cluster_, {.patience = patience_,
                                  .can_split = entries.size() >= kParts,
                                  .after_failure = after_failure})
            .send(producer, seq, flows::kBinaryType, flows::encode_binary(schema_, entries))
            .outside_window;
    if (acknowledged_) acknowledged_();
    return outside_window;
  }

 private:
  // One attempt may take all the time that it is given, on a connection that has gone dead.
  boost::json::value get(std::string_view target) {
    const Time deadline = std::chrono::steady_clock::now() + patience_.load();
    for (Duration left = patience_;;) {
      try {
        return cluster_.get_json(target, std::min(left, round_));
      } catch (const Error& error) {
        left = deadline - std::chrono::steady_clock::now();
        if (error.code() != Code::kUnavailable || left <= 0s) throw;
      }
    }
  }

  client::Cluster& cluster_;
  const flows::Schema schema_;
  std::atomic<Duration> patience_;
  const Duration round_;
  const std::function<void()> acknowledged_;
  std::mutex mutex_;
  std::string ids_;
};

class ToStandardOutput final : public Destination {
 public:
  explicit ToStandardOutput(flows::Schema schema) : schema_(schema) {}

  std::vector<std::string> producers(const std::string& /*prefix*/) override { return {}; }

  std::vector<Receipt> receipts(const std::string& /*producer*/) override { return {}; }

  uint64_t put(const std::string& /*producer*/, uint64_t /*seq*/,
               const tensor::Entries& entries) override {
    const std::lock_guard lock(mutex_);
    const std::string csv = flows::encode_csv(schema_, entries, std::exchange(is_first_, false));
    if (std::fwrite(csv.data(), 1, csv.size(), stdout) != csv.size() || std::fflush(stdout) != 0) {
      throw Error(Code::kFull, "cannot print its entries: {}",
                  std::generic_category().message(errno));
    }
    return 0;
  }

 private:
  const flows::Schema schema_;
  std::mutex mutex_;
  bool is_first_ = true;
};

}  // namespace

std::unique_ptr<Destination> to_cluster(client::Cluster& cluster, flows::Schema schema,
                                        Duration patience, Duration round,
                                        std::function<void()> acknowledged) {
  return std::make_unique<ToCluster>(cluster, schema, patience, round, std::move(acknowledged));
}

std::unique_ptr<Destination> to_standard_output(flows::Schema schema) {
  return std::make_unique<ToStandardOutput>(schema);
}

}  // namespace tidecp::ingest

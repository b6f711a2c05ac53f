#pragma once

// For tests: a service with one small version, whose components are a beacon and a port scan.

#include <algorithm>
#include <cmath>
#include <mutex>

#include "base/error.h"
#include "flows/address.h"
#include "serve/service.h"

namespace tidecp::serve {

// Each page has one row.
class FakePages final : public FactorPages {
 public:
  using Rows = std::map<Key, std::vector<float>>;

  explicit FakePages(const Rows& rows) : rows_(rows), next_(rows.begin()) {}

  size_t rows() const override { return rows_.size(); }

  bool visit_next(Visit visit) override {
    visit(next_->first, next_->second);
    return ++next_ != rows_.end();
  }

 private:
  const Rows& rows_;
  Rows::const_iterator next_;
};

class FakeView final : public View {
 public:
  static constexpr uint64_t kFirstHour = 1'700'002'800;

  FakeView() {
    list(findings::Kind::kBeacon, flows::ipv4(0x0a000001), flows::ipv4(0xc0000201), 1);
    list(findings::Kind::kPortScan, *flows::parse_address("2001:db8::1"), flows::ipv4(0xc0000202),
         40);
    factors_[flows::kSrc] = {{flows::ipv4(0x0a000001), {1, 0}},
                             {*flows::parse_address("2001:db8::1"), {0, 1}}};
    factors_[flows::kDst] = {{flows::ipv4(0xc0000201), {1, 0}}, {flows::ipv4(0xc0000202), {0, 1}}};
    for (uint64_t port = 1; port <= 100; ++port) {
      factors_[flows::kPort][{0, port}] = {port == 80 ? 1.0F : 0.0F, 0.1F};
    }
    for (uint64_t hour = 0; hour < 25; ++hour) {
      factors_[flows::kHour][{0, kFirstHour + hour * 3600}] = {0.2F, hour == 3 ? 1.0F : 0.0F};
    }
  }

  const VersionInfo& info() const override { return info_; }
  Coverage coverage(Version) const override { return {{"sensor-a", {{0, 118}, {120, 120}}}}; }
  bool may_be_skipped(Version version) const override { return version == 13; }
  Staleness staleness() const override { return {.seconds = 0.2501, .batches_behind = 2}; }

  std::optional<std::vector<float>> row(int mode, Key key) const override {
    return factors_[mode].contains(key) ? std::optional(factors_[mode].at(key)) : std::nullopt;
  }

  std::unique_ptr<FactorPages> open_factor(int mode) const override {
    if (mode == flows::kDst) throw Error(Code::kGone, "these rows were lost");
    return std::make_unique<FakePages>(factors_[mode]);
  }

  Profile top(size_t column, size_t k) const override {
    Profile profile;
    for (const auto& factor : factors_) {
      std::vector<Loading>& list = profile.emplace_back();
      for (const auto& [key, values] : factor) list.push_back({key, values[column]});
      std::ranges::stable_sort(list, std::greater(), &Loading::value);
      list.resize(std::min(list.size(), k));
    }
    return profile;
  }

  std::vector<Profile> top_of_all(size_t k) const override { return {top(0, k), top(1, k)}; }

  // One cell at the first of the labels, and a larger one at the last.
  std::vector<Cell> cells(const std::vector<std::vector<Key>>& among, size_t,
                          const std::optional<std::vector<Key>>&) const override {
    std::vector<Cell> cells = {{.count = 1}, {.count = 12}};
    for (const std::vector<Key>& keys : among) {
      cells[0].keys.push_back(keys.front());
      cells[1].keys.push_back(keys.back());
    }
    return cells;
  }

  const findings::Book& findings() const override { return book_; }

 private:
  void list(findings::Kind kind, Key src, Key dst, Version born) {
    const Key hour{0, kFirstHour};
    book_.apply({.put = {{.kind = kind,
                          .src = {src},
                          .dst = {dst},
                          .port = {{0, 80}},
                          .hours = {hour},
                          .sources = 1}}},
                born, {});
  }

  findings::Book book_;
  VersionInfo info_{.version = 42,
                    .components = {{7, 12.5, 1}, {9, 7, 40}},
                    .retired = {{3, 1, 40}, {8, 35, 38}},
                    .nonzeros = 125,
                    .fit = 0.47};
  std::array<std::map<Key, std::vector<float>>, flows::kFlowModes> factors_;
};

class FakeService final : public Service {
 public:
  Settings settings() override { return {.rank = 2}; }

  // The producers "busy" and "unsure" are always refused.
  void check_memory(const std::string& /*producer*/, uint64_t /*seq*/, size_t /*held*/,
                    size_t /*total*/) override {}

  Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                      Packed /*packed*/) override {
    if (producer == "busy") throw Error(Code::kBusy, "the backlog is full");
    if (producer == "unsure") throw Error(Code::kUnavailable, "there is no leader");
    const std::lock_guard lock(mutex_);
    if (batches_.try_emplace({producer, seq}, entries).first->second != entries) {
      throw Error(Code::kConflict, "that batch has other content");
    }
    return {entries.size(), 43};
  }

  std::vector<ledger::Account> receipts(const std::string& producer) override {
    const std::lock_guard lock(mutex_);
    std::vector<ledger::Account> accounts;
    for (const auto& [id, entries] : batches_) {
      if (id.first == producer) accounts.push_back({id.second, id.second, entries.size(), 255});
    }
    return accounts;
  }

  std::vector<std::string> producers(const std::string& prefix) override { return {prefix + "a"}; }

  std::shared_ptr<const View> view(const Query& query) override {
    if (query.version.value_or(42) < 42) throw Error(Code::kGone, "that version has expired");
    if (query.version > 42U) throw Error(Code::kNotFound, "that version is not published");
    if (query.min_version > 42) throw Error(Code::kUnavailable, "this node is behind");
    return view_;
  }

  std::shared_ptr<const View> pin(Duration, const std::string&) override { return view_; }
  void unpin(const std::string&) override {}

  std::set<std::string> known_good(const ledger::Trust& change) override {
    return {change.add.begin(), change.add.end()};
  }

  ClusterStatus cluster() override {
    return {settings(), 0, 42, "", {{0, "http://a:1", "a:2", true, "up", metrics()}}};
  }

  NodeMetrics metrics() override {
    return {.nonzeros = 125, .control_bytes_sent = 1, .round_bytes_sent = 2, .bulk_bytes_sent = 4};
  }

  Lineage lineage() override { return {1}; }
  bool is_ready() override { return false; }
  Verification verify(uint64_t seed) override { return {.version = seed, .seeded_fit = 0.5}; }

  void found() override { throw Error(Code::kConflict, "the cluster exists already"); }
  std::optional<consensus::Shortfall> resume(bool) override { return std::nullopt; }

  NodeId add_node(const std::string&, std::optional<NodeId> replaces) override {
    return replaces.value_or(1);
  }

  void remove_node(NodeId id) override {
    if (id != 0) throw Error(Code::kNotFound, "there is no node {}", id);
  }

 private:
  const std::shared_ptr<const View> view_ = std::make_shared<FakeView>();
  std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, tensor::Entries> batches_;
};

}  // namespace tidecp::serve

#pragma once

// For tests: one small version, whose components are a beacon and a port scan.

#include <algorithm>
#include <array>
#include <map>

#include "base/error.h"
#include "flows/address.h"
#include "flows/schema.h"
#include "serve/version_service.h"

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

class FakeView final : public View, public std::enable_shared_from_this<FakeView> {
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
  const flows::Notation& notation() const override { return notation_; }
  Coverage coverage() const override { return {{"sensor-a", {{0, 118}, {120, 120}}}}; }
  ledger::SeqRanges ranges_of(const std::string& name) const override { return coverage()[name]; }
  std::optional<Coverage> coverage_changes(Version) const override { return std::nullopt; }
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
  std::vector<bool> cancelled() const override { return {false, false}; }

  // One cell at the first of the labels, and a larger one at the last.
  Cells cells(const std::vector<std::vector<Key>>& among, size_t,
              const std::optional<std::vector<Key>>&) const override {
    std::vector<Cell> cells = {{.count = 1}, {.count = 12}};
    for (const std::vector<Key>& keys : among) {
      cells[0].keys.push_back(keys.front());
      cells[1].keys.push_back(keys.back());
    }
    return {shared_from_this(), cells};
  }

  const findings::Book& findings() const override { return book_; }
  Shared<patterns::List> patterns() const override { return {}; }
  std::shared_ptr<const View> without_findings() const override { return shared_from_this(); }

 private:
  void list(findings::Kind kind, Key src, Key dst, Version born) {
    const Key hour{0, kFirstHour};
    const findings::Finding finding{
        .kind = kind, .src = {src}, .dst = {dst}, .port = {{0, 80}}, .hours = {hour}, .sources = 1};
    book_.apply({.put = {{findings::Packed::of(finding)}}}, born);
  }

  flows::Notation notation_{flows::Schema(), flows::Sites()};
  findings::Book book_;
  VersionInfo info_{.version = 42,
                    .components = {{7, 12.5, 1}, {9, 7, 40}},
                    .retired = {{3, 1, 40}, {8, 35, 38}},
                    .nonzeros = 125,
                    .fit = 0.47};
  std::array<std::map<Key, std::vector<float>>, flows::kFlowModes> factors_;
};

class FakeVersions final : public VersionService {
 public:
  std::shared_ptr<const View> view(const Query& query) override {
    if (query.version.value_or(42) < 42) throw Error(Code::kGone, "that version has expired");
    if (query.version > 42U) throw Error(Code::kNotFound, "that version is not published");
    if (query.min_version > 42) throw Error(Code::kUnavailable, "this node is behind");
    return view_;
  }

  std::shared_ptr<const View> pin(Duration, const std::string&) override { return view_; }
  void unpin(const std::string&) override {}
  std::optional<history::KeptModel> kept_model(Key) override { return std::nullopt; }

 private:
  const std::shared_ptr<const View> view_ = std::make_shared<FakeView>();
};

}  // namespace tidecp::serve

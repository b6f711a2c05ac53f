#include "tools/generator/classic_cast.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

namespace tidecp::generator {
namespace {

constexpr double kCellsPerEntry = 0.66;
constexpr double kNewSourcesPerHour = 0.15;
constexpr double kNoiseRepeats = 0.25;

// What sets a scenario apart. A share is of one hour's cells.
struct Recipe {
  int services = 10;
  double service_share = 0.036;
  int late_services = 4;
  double late_service_share = 0.022;
  int scans = 4;  // Of each kind.
  double scan_share = 0.025;
  bool all_start_at_once = false;
  uint64_t heavy_stints = 2;  // How many hosts take a heavy role in turn.
  double heavy_share = 0.04;
};

Recipe recipe_for(Scenario scenario) {
  switch (scenario) {
    case Scenario::kSteady:
      return {
          .scan_share = 0.008, .all_start_at_once = true, .heavy_stints = 1, .heavy_share = 0.03};
    case Scenario::kManyCampaigns:
      return {.service_share = 0.025,
              .late_services = 72,
              .late_service_share = 0.0035,
              .scans = 30,
              .scan_share = 0.005};
    case Scenario::kShiftingHeavyHosts:
      return {.service_share = 0.033, .scan_share = 0.02, .heavy_stints = 8, .heavy_share = 0.1};
    case Scenario::kBackfill:
    case Scenario::kOneOffFlood:
      return {.service_share = 0.025, .late_service_share = 0.02, .scan_share = 0.015};
    default:
      return {};
  }
}

class Caster {
 public:
  explicit Caster(const Spec& spec)
      : spec_(spec), recipe_(recipe_for(spec.scenario)), dice_(mix(spec.seed)) {
    cells_ = kCellsPerEntry * spec.entries / spec.hours;
    // Small streams cannot name a million hosts, and get one for each 18 entries.
    const double hosts =
        std::max({200.0, std::min(spec.entries / 18.0, 1.12e6), spec.entries / 1500.0});
    const double sources = 0.5 * hosts / (1 + kNewSourcesPerHour * (spec.hours - 1));
    sources_ = std::max(20.0, std::min(sources, cells_ / 5));
    residents_ = take(Pool::kInside, sources_ * 0.5);
    joiners_ = take(Pool::kInside, residents_.count / 4 + 1);
    sites_ = take(Pool::kSites, 0.58 * hosts);
  }

  std::vector<Campaign> run() && {
    const std::vector<uint64_t> starts = start_hours(2 + recipe_.late_services + 2 * recipe_.scans);
    auto start = starts.begin();
    for (int i = 0; i < 4; ++i) add_beacon(i < 2 ? 0 : *start++, i % 2 == 1);
    for (int i = 0; i < recipe_.services; ++i) add_service(0, recipe_.service_share);
    for (int i = 0; i < recipe_.late_services; ++i)
      add_service(*start++, recipe_.late_service_share);
    for (int i = 0; i < 2 * recipe_.scans; ++i) add_scan(*start++, i % 2 == 0);
    add_heavy_hosts();
    add_late_sensors();
    if (spec_.scenario == Scenario::kBackfill) add_backfill();
    if (spec_.scenario == Scenario::kOneOffFlood) add_flood();
    add_chatter();
    return std::move(campaigns_);
  }

 private:
  Hosts take(Pool pool, uint64_t count) {
    uint64_t& taken = taken_[static_cast<size_t>(pool)];
    return {pool, std::exchange(taken, taken + count), count};
  }

  Hosts some_residents(uint64_t count) {
    count = std::clamp<uint64_t>(count, 1, residents_.count);
    return {Pool::kInside, dice_.below(residents_.count - count + 1), count};
  }

  // Evenly spread from the second hour to the last, in random order.
  std::vector<uint64_t> start_hours(size_t count) {
    std::vector<uint64_t> hours(count);
    if (recipe_.all_start_at_once) return hours;
    for (size_t i = 0; i < count; ++i) {
      hours[i] = ((i + 1) * (spec_.hours - 1) + count - 1) / count;
      std::swap(hours[i], hours[dice_.below(i + 1)]);
    }
    return hours;
  }

  Campaign& add(Kind kind, uint64_t first_hour) {
    return campaigns_.emplace_back(Campaign{
        .kind = kind, .dice = Dice(dice_.bits()), .first_bin = first_hour, .end_bin = spec_.hours});
  }

  Campaign& add_noise(Kind kind, uint64_t first_hour, Hosts sources, double share) {
    Campaign& noise = add(kind, first_hour);
    noise.sources = sources;
    noise.destinations = sites_;
    noise.cells = std::max<uint64_t>(sources.count, share * cells_);
    noise.repeats = kNoiseRepeats;
    return noise;
  }

  // A few sources make too few cells to earn a component in a large stream. A botnet grows with it.
  void add_beacon(uint64_t first_hour, bool is_botnet) {
    constexpr std::array<uint16_t, 5> kPorts = {443, 8443, 4444, 53, 8080};
    Campaign& beacon = add(Kind::kBeacon, first_hour);
    const uint64_t bots = is_botnet ? std::min(0.001 * cells_, residents_.count / 4.0) : 0;
    beacon.sources = some_residents(1 + dice_.below(3) + bots);
    beacon.destinations = take(Pool::kActors, 1);
    beacon.ports = {kPorts[dice_.below(kPorts.size())]};
    beacon.level = dice_.between(5, 7);
  }

  Campaign& add_service(uint64_t first_hour, double share) {
    const std::vector<std::vector<uint16_t>> ports = {
        {443}, {443}, {443}, {80, 443}, {53}, {445}, {88, 389}, {993}, {5432}, {3128}, {123}};
    const double cells = share * cells_ * sizes_.next();
    Campaign& service = add(Kind::kService, first_hour);
    service.ports = ports[dice_.below(ports.size())];
    const double callers = cells / service.ports.size();
    const uint64_t servers = std::min<uint64_t>(2 + dice_.below(5), 1 + callers / 20);
    service.destinations =
        take(Pool::kServers, std::max<uint64_t>(servers, 1 + 2 * callers / residents_.count));
    service.sources = some_residents(callers / service.destinations.count);
    service.joiners = {Pool::kInside, joiners_.first, service.sources.count / 16};
    service.level = levels_.next();
    service.repeats = 0.85;
    return service;
  }

  void add_scan(uint64_t first_hour, bool of_ports) {
    constexpr std::array<uint16_t, 6> kSweptPorts = {22, 23, 445, 1433, 3389, 5900};
    const uint64_t cells = at_least_one(recipe_.scan_share * cells_ * sizes_.next());
    Campaign& scan = add(of_ports ? Kind::kPortScan : Kind::kHostScan, first_hour);
    if (!recipe_.all_start_at_once) {
      const uint64_t hours = at_least_one(spec_.hours * dice_.between(0.2, 0.36));
      scan.end_bin = std::min(spec_.hours, first_hour + hours);
    }
    scan.level = dice_.between(1.4, 1.9);
    if (of_ports) {
      const uint64_t targets = std::min<uint64_t>(1 + dice_.below(4), 1 + cells / 200);
      scan.ports.resize(std::min<uint64_t>(cells / targets, 65535));
      std::iota(scan.ports.begin(), scan.ports.end(), 1);
      scan.destinations = some_residents(cells / scan.ports.size());
    } else {
      scan.ports = {kSweptPorts[dice_.below(kSweptPorts.size())]};
      scan.destinations = some_residents(cells);
    }
    scan.sources = take(Pool::kActors, cells / (scan.destinations.count * scan.ports.size()));
  }

  // Two are heavy at any time, and they are replaced in turn.
  void add_heavy_hosts() {
    const uint64_t halves = 2 * recipe_.heavy_stints;
    for (uint64_t role = 0; role < 2; ++role) {
      const uint64_t stagger = recipe_.heavy_stints > 1 ? role : 0;
      for (uint64_t from = 0, to = 2 - stagger; from < halves; from = to, to += 2) {
        add_noise(Kind::kHeavyHost, spec_.hours * from / halves, take(Pool::kActors, 1),
                  recipe_.heavy_share)
            .end_bin = spec_.hours * std::min(to, halves) / halves;
      }
    }
  }

  void add_late_sensors() {
    for (const auto& [lag, share] : {std::pair(1, 0.0045), {2, 0.0015}, {5, 0.001}}) {
      Campaign& late = add_noise(Kind::kChatter, lag,
                                 take(Pool::kInside, at_least_one(share * sources_)), share);
      late.lag_hours = lag;
    }
  }

  // A site that was offline sends its first hours, with services of its own, in mid-stream.
  void add_backfill() {
    const uint64_t lag = spec_.hours / 2;
    const size_t first = campaigns_.size();
    for (int i = 0; i < 4; ++i) add_service(lag, 0.06);
    add_noise(Kind::kChatter, lag, take(Pool::kInside, at_least_one(sources_ / 10.0)), 0.08);
    for (size_t i = first; i < campaigns_.size(); ++i) {
      campaigns_[i].lag_hours = lag;
      campaigns_[i].end_bin = std::min(spec_.hours, 2 * lag - lag / 4);
    }
  }

  void add_flood() {
    constexpr uint64_t kFarFromOtherVisitors = uint64_t{1} << 40;
    const Hosts hosts{Pool::kVisitors, kFarFromOtherVisitors, at_least_one(0.45 * cells_)};
    Campaign& flood = add_noise(Kind::kChatter, spec_.hours / 3, hosts, 0);
    flood.end_bin = flood.first_bin + at_least_one(spec_.hours / 4.0);
    flood.turnover = hosts.count;
    flood.repeats = 0;
  }

  // Residents talk in three tiers of appetite. Visitors come, stay a few hours, and go.
  void add_chatter() {
    const uint64_t count = residents_.count;
    const std::array<uint64_t, 4> cuts = {0, count / 256 + 1, count / 16 + 2, count};
    for (size_t tier = 0; tier < 3; ++tier) {
      add_noise(Kind::kChatter, 0, {Pool::kInside, cuts[tier], cuts[tier + 1] - cuts[tier]}, 0.025);
    }
    add_noise(Kind::kChatter, 0, take(Pool::kVisitors, sources_ - count), 0).turnover =
        std::lround(kNewSourcesPerHour * sources_);
  }

  const Spec& spec_;
  const Recipe recipe_;
  Dice dice_;
  EvenDraws sizes_{0.5, 1.5, 0.618034, dice_};
  EvenDraws levels_{1.9, 2.6, 0.414214, dice_};
  double cells_ = 0;      // In an hour.
  uint64_t sources_ = 0;  // In an hour.
  std::array<uint64_t, 5> taken_{};
  Hosts residents_;
  Hosts joiners_;
  Hosts sites_;
  std::vector<Campaign> campaigns_;
};

}  // namespace

std::vector<Campaign> classic_cast(const Spec& spec) { return Caster(spec).run(); }

}  // namespace tidecp::generator

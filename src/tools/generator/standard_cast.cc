#include "tools/generator/standard_cast.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "tools/generator/hunt_cast.h"
#include "tools/generator/office_cast.h"

namespace tidecp::generator {
namespace {

// The mix of the standard stream. A share is of one bin's cells.
struct Mix {
  double cells_per_entry = 0.69;
  uint64_t window_hours = 8;  // Any this many hours have enough hosts, and one attack of each name.
  double new_sources = 0.15;  // Of an hour's sources.
  uint64_t resident_stay_hours = 100;
  uint64_t site_stay_hours = 48;

  uint64_t services = 300;
  double service_share = 0.52;  // Of all together.
  double service_repeats = 0.6;
  uint64_t passing_hours = 24;  // One service in four is replaced this often.

  double proxy_share = 0.02;  // Of each of the three large ones.
  double tier_share = 0.035;  // Of each tier of residents.
  double noise_repeats = 0.25;
  double most_attack_share = 0.1;  // A stream that is too small for an attack goes without it.
};
constexpr Mix kMix;

struct Attack {
  std::string_view name;
  Kind kind;
  uint64_t size;  // The ports or hosts of a scan, or the sources of a beacon.
  uint64_t hours;
  double jitter = 0;
};

constexpr std::array<Attack, 8> kAttacks = {{{"1000-ports", Kind::kPortScan, 1000, 1},
                                             {"all-ports", Kind::kPortScan, 65535, 1},
                                             {"40-ports-an-hour", Kind::kPortScan, 480, 12},
                                             {"sweep-24", Kind::kHostScan, 254, 1},
                                             {"sweep-16", Kind::kHostScan, 65534, 1},
                                             {"steady", Kind::kBeacon, 1, 12},
                                             {"jittered", Kind::kBeacon, 1, 12, 0.5},
                                             {"botnet", Kind::kBeacon, 50, 12}}};

// The upper part of a pool is kept for hosts that have a role of their own.
constexpr uint64_t kFirstNamedResident = 15 << 20;
constexpr uint64_t kFirstNamedRemote = 1 << 26;

// The dice of a stream, by use.
enum Use : uint8_t { kLasting, kPassing, kAttackers, kHunt, kOffice };

template <size_t N>
uint16_t one_of(const uint16_t (&choices)[N], Dice& dice) {  // NOLINT(*-avoid-c-arrays)
  return choices[dice.below(N)];
}

uint16_t service_port(Dice& dice) {
  return one_of({443, 443, 443, 443, 443, 443, 80, 53, 445, 88, 389, 993, 5432, 3128, 8080, 22},
                dice);
}

class Caster {
 public:
  explicit Caster(const Spec& spec)
      : spec_(spec),
        seed_(mix(spec.seed)),
        dice_(seed_[kLasting]),
        hour_(3600 / bin_seconds(spec)) {
    const double hour_entries = static_cast<double>(spec.entries) / spec.hours;
    all_cells_ = kMix.cells_per_entry * hour_entries / hour_;
    const bool halved =
        spec.scenario == Scenario::kHotDestination || spec.scenario == Scenario::kSpoofedFlood;
    cells_ = halved ? all_cells_ / 2 : all_cells_;

    // A window has a million hosts, or one for 1,500 cells. Small streams cannot name so many.
    const double hosts = std::max(
        {400.0, std::min(hour_entries, 1.1e6), all_cells_ * hour_ * kMix.window_hours / 1400});
    sources_ = std::max(40.0, std::min(0.2 * hosts, cells_ / 6));
    residents_ =
        ring(Pool::kResidents, sources_ / 2, kMix.resident_stay_hours, kFirstNamedResident);
    sites_ = ring(Pool::kRemotes, 0.6 * hosts, kMix.site_stay_hours, kFirstNamedRemote);
  }

  std::vector<Campaign> run() && {
    add_services();
    add_pollers();
    // Servers keep their addresses, also where noise calls them.
    sites_.churn.fixed = std::max(sites_.churn.fixed, 2 * served_->size());
    for (uint64_t window = 0; window * kMix.window_hours < spec_.hours; ++window) {
      for (size_t i = 0; i < kAttacks.size(); ++i) {
        add_attack(kAttacks[i], window, seed_[kAttackers][window][i]);
      }
    }
    if (spec_.scenario == Scenario::kHunt) add_hunt();
    add_proxies();
    if (spec_.scenario == Scenario::kHotDestination) add_hot_destination();
    if (spec_.scenario == Scenario::kSpoofedFlood) add_flood();
    add_chatter();
    return std::move(campaigns_);
  }

 private:
  Hosts ring(Pool pool, uint64_t places, uint64_t stay_hours, uint64_t room) const {
    return {.pool = pool,
            .count = places,
            .churn = {places, places / 4, stay_hours * hour_, room / places}};
  }

  Hosts named_residents(uint64_t count) {
    return {Pool::kResidents, std::exchange(named_, named_ + count), count};
  }

  // Hosts that nothing else calls. Each `role` has up to 4,096, whatever the stream's length.
  static Hosts named_remotes(uint64_t role, uint64_t count) {
    return {Pool::kRemotes, kFirstNamedRemote + role * 4096, std::min<uint64_t>(count, 4096)};
  }

  Hosts new_servers(uint64_t count, uint16_t port) {
    const Hosts servers{Pool::kRemotes, 2 * served_->size() + 1, count, 2};
    served_->insert(served_->end(), count, port);
    return servers;
  }

  Hosts some_residents(uint64_t count, Dice& dice) const {
    Hosts some = residents_;
    some.first = dice.below(residents_.count);
    some.count = std::clamp<uint64_t>(count, 1, residents_.count / 2);
    return some;
  }

  // Residents that keep their addresses, so that the truth can name them.
  Hosts fixed_residents(uint64_t count, Dice& dice) const {
    count = std::min(count, residents_.churn.fixed);
    return {Pool::kResidents, dice.below(residents_.churn.fixed - count + 1), count};
  }

  Campaign& add(Kind kind, Dice& dice) {
    return campaigns_.emplace_back(
        Campaign{.kind = kind, .dice = Dice(dice.bits()), .end_bin = bin_count(spec_)});
  }

  // The service of rank i has cells in proportion to 1 / (i + 3), and larger ones are also busier,
  // so the strengths of the components fall off with no gap. They come in fours: three that overlap
  // in a chain, and one that passes.
  void add_services() {
    double sum = 0;
    for (uint64_t rank = 0; rank < kMix.services; ++rank) sum += 1.0 / (rank + 3);
    const double unit = kMix.service_share * cells_ / sum;
    const double breadth = std::max(1.0, unit / 3 / (2.0 * residents_.count));
    EvenDraws densities(0.8, 0.98, 0.618034, dice_);
    EvenDraws widths(4, 12, 0.414214, dice_);
    for (uint64_t rank = 0; rank < kMix.services && unit / (rank + 3) >= 4; ++rank) {
      Campaign service{.kind = Kind::kService, .repeats = kMix.service_repeats};
      service.density = densities.next();
      service.level = 1.2 + 2.2 / std::sqrt(1 + rank / 12.0);
      const double block = unit / (rank + 3) / service.density;
      service.destinations.count =
          at_least_one(std::min(widths.next() * breadth, std::sqrt(block)));
      service.sources.count = block / service.destinations.count;
      if (rank % 4 == 3) {
        add_passing_services(service, rank);
      } else {
        add_lasting_service(service, rank % 4 != 0);
      }
    }
  }

  Campaign& add_service(const Campaign& shape, Dice& dice) {
    Campaign& service = campaigns_.emplace_back(shape);
    service.dice = Dice(dice.bits());
    service.end_bin = bin_count(spec_);
    service.sources = some_residents(shape.sources.count, dice);
    service.ports = {service_port(dice)};
    if (spec_.scenario == Scenario::kDrift) service.turnover = divide_up(service.sources.count, 20);
    return service;
  }

  void add_lasting_service(const Campaign& shape, bool overlaps) {
    Campaign& service = add_service(shape, dice_);
    Overlap& overlap = service.overlap;
    if (overlaps) {
      const Campaign& before = *std::prev(campaigns_.end(), 2);
      overlap = {std::min(before.sources.count, service.sources.count) / 2,
                 std::min(before.destinations.count, service.destinations.count) / 3};
      service.sources.first = before.sources.first + before.sources.count - overlap.sources;
      service.ports = before.ports;
      service.turnover = before.turnover;
    }
    service.destinations =
        new_servers(shape.destinations.count - overlap.destinations, service.ports.front());
    service.destinations.first -= overlap.destinations * service.destinations.step;
    service.destinations.count += overlap.destinations;
  }

  // One after another, each with clients and servers of its own. Their starts are staggered.
  void add_passing_services(const Campaign& shape, uint64_t rank) {
    const uint64_t life = kMix.passing_hours * hour_ / (spec_.scenario == Scenario::kDrift ? 4 : 1);
    uint64_t end = 1 + (3 * hour_ + rank / 4 * 7 * hour_) % life;
    for (uint64_t era = 0, first = 0; first < bin_count(spec_); ++era, end += life) {
      Dice dice = seed_[kPassing][rank][era];
      Campaign& service = add_service(shape, dice);
      service.name = "passing";
      service.first_bin = std::exchange(first, end);
      service.end_bin = end;
      service.destinations =
          named_remotes(2 * ((era * kMix.services + rank) / 4), shape.destinations.count);
    }
  }

  void add_poller(std::string_view name, Hosts sources, Hosts destinations, uint16_t port) {
    const uint64_t period = one_of({60, 300, 300, 600, 900, 1800}, dice_);
    const double calls = sources.count * destinations.count * 3600.0 / hour_ / period;
    Campaign& poller = add(Kind::kPoller, dice_);
    poller.name = name;
    poller.sources = sources;
    poller.destinations = destinations;
    poller.ports = {port};
    poller.period = period;
    poller.jitter = dice_.below(2) * 0.2;
    if (calls > 0.01 * cells_) campaigns_.pop_back();
  }

  // All are as regular as a beacon. But fleets are large, monitors watch many servers, and the
  // servers of lone pollers have other callers.
  void add_pollers() {
    const uint64_t servers = served_->size();
    for (const uint64_t size : {30, 100, 300, 1000}) {
      if (size > servers) break;
      add_poller("monitor", named_residents(1), {Pool::kRemotes, 1, size, 2}, 161);
    }
    for (const uint64_t size : {100, 200, 400, 800, 1600, 3200}) {
      const uint16_t port = one_of({123, 443, 443, 8443}, dice_);
      add_poller("fleet", fixed_residents(size, dice_), new_servers(1, port), port);
    }
    for (uint64_t i = 0; i < 40; ++i) {
      const uint16_t port = one_of({443, 443, 443, 993, 80, 8080, 5223}, dice_);
      add_poller("lone", fixed_residents(1 + i % 4, dice_), new_servers(1, port), port);
    }
  }

  // Those that last for hours start in the first half of their window.
  void add_attack(const Attack& attack, uint64_t window, Dice dice) {
    const bool is_beacon = attack.kind == Kind::kBeacon;
    const uint64_t hour_entries = is_beacon ? 12 * attack.size : attack.size / attack.hours;
    if (hour_entries > kMix.most_attack_share * spec_.entries / spec_.hours) return;
    const uint64_t start =
        window * kMix.window_hours + dice.below(kMix.window_hours / (attack.hours > 1 ? 2 : 1));
    const Hosts own =
        named_remotes(2 * (window * kAttacks.size() + (&attack - kAttacks.data())) + 3, 1);
    Campaign& campaign = add(attack.kind, dice);
    campaign.name = attack.name;
    campaign.first_bin = start * hour_;
    campaign.end_bin = (start + attack.hours) * hour_;
    campaign.sources = own;
    if (is_beacon) {
      campaign.sources = fixed_residents(attack.size, dice);
      campaign.destinations = own;
      campaign.ports = {one_of({443, 443, 8443, 4444, 53, 8080}, dice)};
      campaign.period = 300;
      campaign.jitter = attack.jitter;
    } else if (attack.kind == Kind::kPortScan) {
      campaign.destinations = fixed_residents(1, dice);
      campaign.ports.resize(attack.size);
      std::iota(campaign.ports.begin(), campaign.ports.end(), 1);
    } else {
      const uint64_t network = attack.size + 2;
      campaign.destinations = {Pool::kInside, dice.below((1 << 24) / network) * network,
                               attack.size};
      campaign.ports = {one_of({22, 23, 445, 1433, 3389, 5900}, dice)};
    }
  }

  void add_hunt() {
    const Hosts residents{residents_.pool, 0, residents_.churn.fixed};
    std::ranges::move(
        hunt_cast(spec_, residents, {sites_.pool, 0, sites_.churn.fixed}, seed_[kHunt]),
        std::back_inserter(campaigns_));
    std::ranges::move(office_cast(spec_, residents, seed_[kOffice]),
                      std::back_inserter(campaigns_));
  }

  Campaign& add_noise(Kind kind, Hosts sources, double cells) {
    Campaign& noise = add(kind, dice_);
    noise.sources = sources;
    noise.destinations = sites_;
    noise.served = served_;
    noise.cells = std::max<uint64_t>(sources.count, cells);
    noise.repeats = kMix.noise_repeats;
    return noise;
  }

  void add_proxies() {
    for (int i = 0; i < 3; ++i)
      add_noise(Kind::kProxy, named_residents(1), kMix.proxy_share * cells_);
    for (int i = 0; i < 8; ++i)
      add_noise(Kind::kProxy, named_residents(1), 0.004 * cells_ / (1 << i));
  }

  void add_hot_destination() {
    const double entries = all_cells_ / kMix.cells_per_entry / 2;
    Campaign& hot = add_noise(Kind::kChatter, residents_, entries / (1 + kMix.noise_repeats));
    hot.destinations = named_remotes(1, 1);
    hot.served = nullptr;
  }

  void add_flood() {
    constexpr uint64_t kFarFromOtherGuests = uint64_t{1} << 50;
    const uint64_t cells = at_least_one(all_cells_ / kMix.cells_per_entry / 2);
    Campaign& flood = add_noise(Kind::kChatter, {Pool::kGuests, kFarFromOtherGuests, cells}, 0);
    flood.turnover = cells;
    flood.repeats = 0;
  }

  // Each tier of residents is four times as large as the last, and has as many cells. Guests come,
  // stay a few hours, and go.
  void add_chatter() {
    Hosts tier = residents_;
    for (int shift = 10; shift >= 0; shift -= 2) {
      tier.count = (residents_.count >> shift) - tier.first;
      if (tier.count > 0) add_noise(Kind::kChatter, tier, kMix.tier_share * cells_);
      tier.first += tier.count;
    }
    Hosts guests{Pool::kGuests, 0, sources_ - residents_.count};
    const uint64_t addresses = uint64_t{1} << address_bits(Pool::kGuests);
    guests.churn = {.places = addresses, .fixed = addresses};
    const double replaced = 0.75 * residents_.count / kMix.resident_stay_hours;
    add_noise(Kind::kChatter, guests, 0).turnover =
        std::lround((kMix.new_sources * sources_ - replaced) / hour_);
  }

  const Spec& spec_;
  const Dice seed_;
  Dice dice_;
  const uint64_t hour_;   // In bins.
  double all_cells_ = 0;  // In a bin.
  double cells_ = 0;      // Those that are left for ordinary traffic.
  uint64_t sources_ = 0;  // In a bin.
  uint64_t named_ = kFirstNamedResident;
  Hosts residents_;
  Hosts sites_;
  std::shared_ptr<std::vector<uint16_t>> served_ = std::make_shared<std::vector<uint16_t>>();
  std::vector<Campaign> campaigns_;
};

}  // namespace

std::vector<Campaign> standard_cast(const Spec& spec) { return Caster(spec).run(); }

}  // namespace tidecp::generator

#include "tools/generator/office_cast.h"

#include <cmath>
#include <utility>

namespace tidecp::generator {
namespace {

constexpr uint64_t kDay = 24;
constexpr uint64_t kFirstHost = 3 << 25;  // Above those of the rest of the scenario.

// A stream goes without the campaigns that would take a greater share of an hour's entries.
constexpr double kMostShare = 0.02;

// When a campaign's sources and destinations take part.
enum class Course : uint8_t {
  kSteady,
  kDiurnal,    // More of them by day.
  kAdopted,    // The sources join over the first day.
  kEachOnce,   // Each source has one of the bins.
  kSpreading,  // Each destination has one of the bins.
};

bool has_turn(const Campaign& campaign, uint64_t bin, Dice host) {
  return bin == campaign.first_bin + host.below(campaign.end_bin - campaign.first_bin);
}

// Each source has an appetite of its own, and each count strays from that.
template <Course kCourse>
std::vector<Flow> flows_of(const Campaign& campaign, uint64_t bin) {
  using enum Course;
  const bool is_diurnal = kCourse == kDiurnal || kCourse == kAdopted;
  const double density = campaign.density * (is_diurnal ? daily_level(bin) : 1);
  std::vector<Flow> flows;
  for (uint64_t source = 0; source < campaign.sources.count; ++source) {
    Dice own = campaign.dice[0][source];
    const double level = campaign.level + own.between(-0.5, 0.5);
    if (kCourse == kAdopted && bin < campaign.first_bin + own.below(kDay)) continue;
    if (kCourse == kEachOnce && !has_turn(campaign, bin, own)) continue;
    Dice dice = own[bin];
    for (uint64_t place = 0; place < campaign.destinations.count; ++place) {
      if (kCourse == kSpreading && !has_turn(campaign, bin, campaign.dice[1][place])) continue;
      if (dice.between(0, 1) >= density) continue;
      for (const uint16_t port : campaign.ports) {
        flows.push_back({campaign.sources[source], campaign.destinations[place], port,
                         count_for(std::max(0.0, level + dice.between(-0.6, 0.6)))});
      }
    }
  }
  return flows;
}

// It is built in braces, which throw the dice in the same order with every compiler.
struct Traffic {
  std::string_view name;
  Hosts sources;
  Hosts destinations;
  std::vector<uint16_t> ports;
  uint64_t flows;  // Of a typical cell.
  uint64_t hours = 0;
  double density = 1;
  Campaign::Listing listing = flows_of<Course::kSteady>;
};

// No two campaigns may share a cell. So each has sources or destinations that no other has on its
// ports in that hour.
class OfficeCaster {
 public:
  OfficeCaster(const Spec& spec, Hosts residents) : spec_(spec), residents_(residents) {}

  std::vector<Campaign> run(Dice seed) && {
    dice_ = seed[0];
    add_usual_traffic();
    for (; day_ * kDay < spec_.hours; ++day_) {
      dice_ = seed[1][day_];
      for (uint64_t copy = 0; copy < 2; ++copy) {
        add_attacks_from_outside(copy);
        add_attacks_from_within(copy);
        add_new_services(copy);
      }
      add_sessions();
    }
    return std::move(campaigns_);
  }

 private:
  uint64_t between(uint64_t least, uint64_t most) { return least + dice_.below(most - least + 1); }
  uint16_t one_of(std::initializer_list<uint16_t> some) {
    return some.begin()[dice_.below(some.size())];
  }

  Hosts new_hosts(Pool pool, uint64_t count) {
    return {pool, std::exchange(next_host_, next_host_ + count), count};
  }
  Hosts strangers(uint64_t count) { return new_hosts(Pool::kGuests, count); }
  Hosts outsiders(uint64_t count) { return new_hosts(Pool::kRemotes, count); }
  Hosts servers(uint64_t count) {
    return {Pool::kServers, std::exchange(next_server_, next_server_ + count), count};
  }
  Hosts staff(uint64_t count) {
    count = std::min(count, residents_.count);
    return {residents_.pool, dice_.below(residents_.count - count + 1), count};
  }
  static Hosts part(Hosts all, uint64_t first, uint64_t count = 1) {
    return {all.pool, all.first + first, count};
  }

  void add(Kind kind, const Traffic& traffic, uint64_t first_bin, uint64_t end_bin) {
    const Campaign campaign{.kind = kind,
                            .name = traffic.name,
                            .dice = Dice(dice_.bits()),
                            .first_bin = first_bin,
                            .end_bin = end_bin,
                            .sources = traffic.sources,
                            .destinations = traffic.destinations,
                            .ports = traffic.ports,
                            .level = std::log1p(traffic.flows),
                            .density = traffic.density,
                            .listing = traffic.listing};
    const double cells =
        traffic.density * traffic.sources.count * traffic.destinations.count * traffic.ports.size();
    if (cells > 0 && cells <= kMostShare * spec_.entries / spec_.hours)
      campaigns_.push_back(campaign);
  }

  // It begins today, after the three hours that show what is usual. A short one also ends today.
  void add_today(Kind kind, const Traffic& traffic) {
    const uint64_t start = day_ * kDay + between(3, kDay - std::min(traffic.hours, kDay / 2));
    add(kind, traffic, start, start + traffic.hours);
  }
  void add_attack(const Traffic& traffic) { add_today(Kind::kOtherAttack, traffic); }
  void add_novelty(const Traffic& traffic) { add_today(Kind::kNovelty, traffic); }

  void add_usual(Traffic traffic) {
    traffic.listing = flows_of<Course::kDiurnal>;
    add(Kind::kPoller, traffic, 0, spec_.hours);
  }

  void add_usual_traffic() {
    add_usual({"web-visitors", outsiders(1000), web_, {443}, 4, 0, 0.1});
    add_usual({"remote-staff", outsiders(300), portals_, {443}, 2, 0, 0.02});
    add_usual({"administrators", outsiders(20), gateways_, {22}, 1, 0, 0.1});
    add_usual({"file-shares", staff(300), files_, {445}, 3, 0, 0.05});
    add_usual({"name-lookups", staff(500), resolver_, {53}, 30, 0, 0.7});
  }

  void add_attacks_from_outside(uint64_t copy) {
    add_attack({"flood",
                outsiders(between(300, 1000)),
                part(web_, copy),
                {443},
                between(50, 500),
                between(1, 2),
                0.9});
    add_attack({"flood-by-one", outsiders(1), part(web_, copy), {443}, between(4000, 9000), 1});
    add_attack(
        {"guessing", outsiders(1), part(gateways_, copy), {22}, between(200, 2000), between(1, 4)});
    add_attack({"shared-guessing",
                outsiders(between(30, 100)),
                part(gateways_, copy),
                {22},
                between(4, 15),
                between(3, 8),
                0.6});
    // It keeps below the number of tries at which accounts lock.
    add_attack(
        {"spray", outsiders(between(1, 3)), portals_, {443}, between(3, 8), between(3, 8), 0.7});
  }

  void add_attacks_from_within(uint64_t copy) {
    const Hosts peers{residents_.pool, 2 * dice_.below(residents_.count / 2 + 1) + copy, 25, 2};
    add_attack({"smb",
                staff(1),
                peers,
                {445},
                between(2, 6),
                between(1, 3),
                1,
                flows_of<Course::kSpreading>});
    add_attack({"remote-commands",
                staff(1),
                part(files_, 10 * copy, between(5, 10)),
                {135, 5985},
                between(3, 10),
                between(1, 3),
                0.7});
    add_attack({"upload",
                staff(1),
                strangers(1),
                {one_of({443, 22, 21})},
                between(500, 4000),
                between(1, 3)});
    add_attack({"tunnel", staff(1), strangers(1), {53}, between(2000, 9000), between(1, 3)});
    add_attack(
        {"spam", staff(1), strangers(between(20, 60)), {25}, between(5, 30), between(2, 5), 0.6});
  }

  void add_new_services(uint64_t copy) {
    constexpr Campaign::Listing kAdopted = flows_of<Course::kAdopted>;
    add_novelty({"new-server",
                 staff(between(50, 400)),
                 servers(between(1, 3)),
                 {one_of({443, 8443, 8080, 5432})},
                 between(3, 20),
                 3 * kDay,
                 0.5,
                 kAdopted});
    add_novelty({"new-provider",
                 staff(between(20, 150)),
                 strangers(between(2, 6)),
                 {443},
                 between(2, 10),
                 3 * kDay,
                 0.3,
                 kAdopted});
    add_novelty({"update",
                 staff(between(300, 1000)),
                 strangers(3),
                 {80},
                 between(2, 6),
                 between(2, 6),
                 0.5,
                 flows_of<Course::kEachOnce>});
    add_novelty({"crowd",
                 outsiders(between(300, 1000)),
                 part(web_, 2 + copy),
                 {443},
                 4,
                 between(2, 4),
                 1,
                 flows_of<Course::kEachOnce>});
    add_novelty({"migration",
                 servers(1),
                 part(files_, 0, between(5, 20)),
                 {873},
                 between(1, 4),
                 between(1, 4),
                 1,
                 flows_of<Course::kSpreading>});
    for (int i = 0; i < 3; ++i) {
      add_novelty({"new-workstation",
                   servers(1),
                   files_,
                   {445},
                   3,
                   3 * kDay,
                   0.1,
                   flows_of<Course::kDiurnal>});
    }
  }

  void add_sessions() {
    for (uint64_t i = 0; i < files_.count; ++i) {
      add_novelty({"session",
                   staff(1),
                   part(files_, i),
                   {one_of({22, 3389})},
                   between(1, 4),
                   between(1, 3)});
    }
    for (int i = 0; i < 10; ++i) {
      add_novelty({"video-call",
                   staff(between(2, 12)),
                   strangers(1),
                   {one_of({3478, 8801})},
                   between(2, 8),
                   between(1, 2)});
      add_novelty({"download", staff(1), strangers(1), {443}, between(20, 300), 1});
      add_novelty({"traveller",
                   outsiders(1),
                   part(portals_, dice_.below(portals_.count)),
                   {443},
                   between(2, 20),
                   between(1, 8),
                   0.8});
    }
  }

  const Spec& spec_;
  const Hosts residents_;
  uint64_t day_ = 0;
  Dice dice_{0};
  uint64_t next_host_ = kFirstHost;
  uint64_t next_server_ = 0;
  const Hosts web_ = servers(4);
  const Hosts portals_ = servers(16);
  const Hosts gateways_ = servers(2);
  const Hosts files_ = servers(20);
  const Hosts resolver_ = servers(1);
  std::vector<Campaign> campaigns_;
};

}  // namespace

std::vector<Campaign> office_cast(const Spec& spec, Hosts residents, Dice dice) {
  return OfficeCaster(spec, residents).run(dice);
}

}  // namespace tidecp::generator

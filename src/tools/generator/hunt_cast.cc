#include "tools/generator/hunt_cast.h"

#include <numeric>
#include <utility>

namespace tidecp::generator {
namespace {

constexpr uint64_t kDay = 24;
constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kHostsOfDay = 1 << 18;

// A stream goes without the campaigns that would take a greater share of an hour's entries.
constexpr double kMostShare = 0.02;

// How a timer chooses among its destinations.
enum class Choice : uint8_t { kEach, kInTurn, kRandom, kByTheHour };

// The calls that one source's timer makes in a bin, by their numbers. Each strays from its time.
std::vector<uint64_t> calls_in(const Campaign& timer, uint64_t bin, Dice dice) {
  const uint64_t phase = dice.below(timer.period);
  std::vector<uint64_t> calls;
  for (uint64_t call = std::max<uint64_t>(bin * kHourSeconds / timer.period, 2) - 2;
       call * timer.period < (bin + 1) * kHourSeconds; ++call) {
    const double time = phase + timer.period * (call + dice[call].between(0, timer.jitter));
    if (static_cast<uint64_t>(time) / kHourSeconds == bin) calls.push_back(call);
  }
  return calls;
}

template <Choice kChoice>
std::vector<Flow> timed_flows(const Campaign& timer, uint64_t bin) {
  const uint64_t addresses = timer.destinations.count;
  const uint64_t stay = 1 + timer.dice[0].below(3);
  std::vector<uint32_t> counts(addresses);
  for (uint64_t own = 0; own < (kChoice == Choice::kEach ? addresses : 1); ++own) {
    for (const uint64_t call : calls_in(timer, bin, timer.dice[1][own])) {
      const std::array choices{own, call, timer.dice[2][call].bits(), bin / stay};
      ++counts[choices[static_cast<size_t>(kChoice)] % addresses];
    }
  }
  std::vector<Flow> flows;
  for (uint64_t i = 0; i < addresses; ++i) {
    if (counts[i] > 0)
      flows.push_back({timer.sources[0], timer.destinations[i], timer.ports.front(), counts[i]});
  }
  return flows;
}

// The sources divide the destinations and ports between them, and the bins of the campaign's life.
std::vector<Flow> divided_flows(const Campaign& scan, uint64_t bin) {
  const uint64_t targets = scan.destinations.count * scan.ports.size();
  const uint64_t life = scan.end_bin - scan.first_bin;
  const uint64_t age = bin - scan.first_bin;
  std::vector<Flow> flows;
  for (uint64_t i = targets * age / life; i < targets * (age + 1) / life; ++i) {
    const uint64_t target = permute(i, targets, scan.dice[0].bits());
    flows.push_back({scan.sources[i % scan.sources.count],
                     scan.destinations[target / scan.ports.size()],
                     scan.ports[target % scan.ports.size()], 1});
  }
  return flows;
}

// Each source calls `cells` of the destinations in a bin, which it picks by itself.
std::vector<Flow> picked_flows(const Campaign& clients, uint64_t bin) {
  const uint64_t choices = clients.destinations.count;
  std::vector<Flow> flows;
  for (uint64_t source = 0; source < clients.sources.count; ++source) {
    Dice dice = clients.dice[bin][source];
    const uint64_t order = dice.bits();
    for (uint64_t i = 0; i < std::min(clients.cells, choices); ++i) {
      flows.push_back({clients.sources[source], clients.destinations[permute(i, choices, order)],
                       clients.ports.front(), small_count(dice)});
    }
  }
  return flows;
}

std::vector<uint16_t> ports_from(uint16_t first, uint64_t count) {
  std::vector<uint16_t> ports(count);
  std::iota(ports.begin(), ports.end(), first);
  return ports;
}

// These are built in braces, which throw the dice in the same order with every compiler.
struct Timer {
  Campaign campaign;
  Hosts destinations;
  uint16_t port;
  uint64_t period;
  Campaign::Listing listing = timed_flows<Choice::kEach>;
};

struct Scan {
  Campaign campaign;
  Hosts sources;
  Hosts destinations;
  std::vector<uint16_t> ports;
};

struct Clients {
  Campaign campaign;
  Hosts sources;
  Hosts destinations;
  uint64_t picks;
};

class HuntCaster {
 public:
  HuntCaster(const Spec& spec, Hosts residents, Hosts sites)
      : spec_(spec), residents_(residents), sites_(sites) {}

  std::vector<Campaign> run(Dice seed) && {
    begin_day(0, 0, seed[0]);
    add_harmless_timers();
    for (uint64_t day = 0; day * kDay < spec_.hours; ++day) {
      begin_day(day, 1, seed[1]);
      add_daily_routines();
      begin_day(day, 2 + day, seed[2][day]);
      add_beacons();
      add_scans();
    }
    return std::move(campaigns_);
  }

 private:
  // Days with the same `troupe` and dice have the same hosts.
  void begin_day(uint64_t day, uint64_t troupe, Dice dice) {
    day_ = day;
    dice_ = dice;
    next_host_ = (1 << 26) + troupe * kHostsOfDay;
  }

  uint64_t between(uint64_t least, uint64_t most) { return least + dice_.below(most - least + 1); }
  uint16_t one_of(std::initializer_list<uint16_t> some) {
    return some.begin()[dice_.below(some.size())];
  }

  // The standard stream calls no guest, and has next to no calls from remote hosts.
  Hosts new_hosts(Pool pool, uint64_t count) {
    return {pool, std::exchange(next_host_, next_host_ + count), count};
  }
  Hosts strangers(uint64_t count) { return new_hosts(Pool::kGuests, count); }
  Hosts outsiders(uint64_t count) { return new_hosts(Pool::kRemotes, count); }
  Hosts resident() { return {residents_.pool, dice_.below(residents_.count), 1}; }

  // Hosts that are spread over one /16.
  Hosts network(uint64_t count) {
    return {Pool::kInside, dice_.below(256) << 16, count, between(1, 65'000 / count)};
  }

  void add(Campaign campaign, uint64_t hour_entries) {
    campaign.dice = Dice(dice_.bits());
    if (hour_entries <= kMostShare * spec_.entries / spec_.hours)
      campaigns_.push_back(std::move(campaign));
  }

  // It lasts for so many hours of the day. The first three hours show what is usual.
  Campaign during(Kind kind, std::string_view name, uint64_t hours) {
    const uint64_t start = day_ * kDay + between(3, kDay - hours);
    return {.kind = kind, .name = name, .first_bin = start, .end_bin = start + hours};
  }
  Campaign always(std::string_view name) const {
    return {.kind = Kind::kPoller, .name = name, .end_bin = spec_.hours};
  }

  void add_timer(Timer timer) {
    Campaign& it = timer.campaign;
    it.sources = resident();
    it.destinations = timer.destinations;
    it.ports = {timer.port};
    it.period = timer.period;
    it.jitter = dice_.between(0, timer.period > kHourSeconds ? 0.2 : 0.9);
    it.listing = timer.listing;
    add(std::move(it), timer.destinations.count);
  }

  void add_divided(Scan scan) {
    Campaign& it = scan.campaign;
    it.sources = scan.sources;
    it.destinations = scan.destinations;
    it.ports = scan.ports;
    it.listing = divided_flows;
    const uint64_t hours = it.end_bin - it.first_bin;
    add(std::move(it), scan.destinations.count * scan.ports.size() / hours);
  }

  void add_clients(Clients clients) {
    Campaign& it = clients.campaign;
    it.sources = clients.sources;
    it.destinations = clients.destinations;
    it.ports = {443};
    it.cells = clients.picks;
    it.listing = picked_flows;
    add(std::move(it), clients.sources.count * clients.picks);
  }

  void add_harmless_timers() {
    for (int i = 0; i < 2; ++i)
      add_timer({always("resolver"), strangers(80), 53, between(120, 900)});
    for (int i = 0; i < 20; ++i) add_timer({always("agent"), strangers(1), 443, between(30, 900)});
    for (int i = 0; i < 10; ++i)
      add_timer({always("updater"), strangers(1), 443, between(2, 4) * kHourSeconds});
    for (int i = 0; i < 5; ++i) {
      add_timer({always("pool-client"), strangers(4), one_of({123, 443}), between(64, 600),
                 timed_flows<Choice::kRandom>});
    }
    add_clients({always("web-proxy"),
                 outsiders(1),
                 {sites_.pool, 0, std::min(sites_.count, 8000UL)},
                 2000});
  }

  void add_daily_routines() {
    const auto routine = [&](std::string_view name) { return during(Kind::kPoller, name, 2); };
    for (int i = 0; i < 3; ++i) {
      add_divided({routine("audit"), outsiders(1), resident(), ports_from(1, between(1000, 4000))});
      add_divided({routine("inventory"),
                   outsiders(1),
                   {Pool::kInside, dice_.below(256) << 16, between(500, 4000)},
                   {445}});
    }
    add_divided({routine("crawler"), outsiders(1), strangers(5000), {443}});
    add_divided({routine("passive-ftp"), outsiders(100), resident(), ports_from(50'000, 1000)});
    add_clients({during(Kind::kPoller, "cdn-clients", 1), outsiders(200), network(400), 20});
  }

  void add_beacons() {
    const auto beacon = [&](std::string_view name, uint64_t least_hours) {
      return during(Kind::kBeacon, name, between(least_hours, 21));
    };
    const auto port = [&] { return one_of({443, 443, 80, 8443, 53}); };
    for (int i = 0; i < 4; ++i) {
      const Hosts controller = strangers(1);
      add_timer({beacon("shared", 8), controller, port(), between(60, 900)});
      add_clients({during(Kind::kPoller, "passers-by", 1), outsiders(3), controller, 1});
    }
    // No other campaign has this port.
    for (uint64_t i = 0; i < 3; ++i) {
      add_timer({beacon("busy-server", 18),
                 {sites_.pool, (3 * day_ + i) % sites_.count, 1},
                 4443,
                 between(60, 350)});
    }
    for (int i = 0; i < 3; ++i) {
      for (const Campaign::Listing listing :
           {timed_flows<Choice::kInTurn>, timed_flows<Choice::kRandom>,
            timed_flows<Choice::kByTheHour>}) {
        add_timer(
            {beacon("moving", 12), strangers(between(2, 8)), port(), between(60, 600), listing});
      }
    }
    for (int i = 0; i < 6; ++i)
      add_timer({beacon("slow", 21), strangers(1), port(), between(7200, 14'400)});
  }

  void add_scans() {
    for (int i = 0; i < 4; ++i) {
      add_divided({during(Kind::kHostScan, "web", between(4, 12)),
                   outsiders(1),
                   strangers(30'000),
                   {one_of({80, 443})}});
      add_divided({during(Kind::kHostScan, "some-hosts", between(1, 12)),
                   outsiders(1),
                   {Pool::kInside, dice_.below(256) << 16, between(100, 3000)},
                   {one_of({22, 443, 445})}});
      add_divided({during(Kind::kPortScan, "some-ports", between(1, 12)), outsiders(1), resident(),
                   ports_from(1, between(100, 3000))});
    }
    for (int i = 0; i < 6; ++i) {
      add_divided({during(Kind::kDistributedScan, "of-a-network", between(2, 12)),
                   outsiders(200),
                   network(200UL * 50),
                   {one_of({22, 23, 443, 445, 3389})}});
      add_divided({during(Kind::kDistributedScan, "of-a-host", between(1, 12)), outsiders(100),
                   resident(), ports_from(1, between(500, 1900))});
    }
  }

  const Spec& spec_;
  const Hosts residents_;
  const Hosts sites_;
  uint64_t day_ = 0;
  Dice dice_{0};
  uint64_t next_host_ = 0;
  std::vector<Campaign> campaigns_;
};

}  // namespace

std::vector<Campaign> hunt_cast(const Spec& spec, Hosts residents, Hosts sites, Dice dice) {
  return HuntCaster(spec, residents, sites).run(dice);
}

}  // namespace tidecp::generator

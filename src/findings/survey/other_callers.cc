#include "findings/survey/other_callers.h"

#include <bit>

#include "findings/rules/scans.h"
#include "findings/survey/busy_hosts.h"

namespace tidecp::findings {
namespace {

using Marks = BusyHosts::Marks;

constexpr Key kAnyPort{1, 0};

// A host and port, as one circle of callers sees it.
struct Service {
  Key host;
  Key port;
  uint64_t circle = 0;

  friend auto operator<=>(const Service&, const Service&) = default;
};

struct Callers {
  uint32_t bits = 0;

  Marks marks() const { return std::bit_cast<Marks>(bits); }
  void add(Marks more) { bits = std::bit_cast<uint32_t>(marks() | more); }
  void add(Callers other) { add(other.marks()); }
};

using Services = Sums<Service, Callers>;

Services count_callers(const FibreReader& reader, const std::map<Service, Callers>& asked) {
  std::vector<Key> hosts;
  std::ranges::transform(std::views::keys(asked), std::back_inserter(hosts), &Service::host);
  make_distinct(hosts);
  std::vector<Services> by_slot(thread_count());
  reader.read_destinations(hosts, std::nullopt, [&](int slot, const Bundle& bundle) {
    for (const Fibre& fibre : bundle.fibres) {
      const Key host = bundle.host_of(fibre);
      const Key port = bundle.port_of(fibre);
      for (const Key asked_port : {port, kAnyPort}) {
        const Service service{host, asked_port, circle_of(bundle.source, host)};
        if (!asked.contains(service)) continue;
        Callers& callers = by_slot[slot].values[service];
        for (const Beat& it : fibre.beats) callers.add(Marks::of(bundle.source, port, it.flows));
      }
    }
  });
  Services all;
  for (const Services& it : by_slot) all.add(it);
  return all;
}

}  // namespace

void find_busy(Team& team, const FibreReader& reader, std::map<Key, Tally>& tallies) {
  std::vector<std::pair<Fan::Spread*, Service>> sampled;
  Services mine;
  for (auto& [source, tally] : tallies) {
    for (const auto [port, site] : excusable(source, tally)) {
      Fan::Spread& spread = tally.counts.by_port.at(port).by_site.at(site);
      for (const Key host : spread.sample) {
        const Service service{host, kPolicy.is_monitoring(port) ? kAnyPort : port,
                              circle_of(source, host)};
        sampled.emplace_back(&spread, service);
        mine.values[service];
      }
    }
  }
  const Services asked = team.agree(sum(team, mine));
  if (asked.values.empty()) return;
  Services busy = sum(team, count_callers(reader, asked.values));
  std::erase_if(busy.values, [](const auto& it) { return !it.second.marks().are_busy(); });
  busy = team.agree(busy);
  for (const auto& [spread, service] : sampled) spread->busy += busy.values.contains(service);
}

}  // namespace tidecp::findings

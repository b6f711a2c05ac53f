#include "query/similar.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "flows/schema.h"
#include "flows/sites.h"
#include "query/boxes.h"

namespace tidecp::query {
namespace {

using flows::kDst;
using flows::KeyRange;
using flows::KeyRanges;
using flows::kHour;
using flows::kPort;
using flows::kSrc;

constexpr size_t kMostOwnCells = 20'000;  // Those with the most flows.
constexpr size_t kLeastNetworkHosts = 8;
constexpr size_t kMostNetworkPasses = 4;
constexpr size_t kMostCandidates = 2000;
constexpr size_t kMostShared = 3;

// A target that was called in this first share of the host's time is old, and counts for less.
constexpr double kSettlingShare = 0.1;
constexpr double kOldTargetWeight = 0.3;

struct Cell {
  Key src, dst, port, hour;
  double flows = 0;
};

void for_each_cell(const Result& rows, absl::FunctionRef<void(const Cell&)> visit) {
  rows.page(0, rows.size()).for_each([&](std::span<const Key> keys, const Total& total) {
    const double flows = total.count.value() + total.unsure.value();
    if (flows > 0) visit({keys[kSrc], keys[kDst], keys[kPort], keys[kHour], flows});
  });
}

// A /16 of IPv4, or a /64 of IPv6. A hashed key does not tell its network.
KeyRange network_of(Key host) {
  if (flows::is_hashed(host)) return {host, host};
  const bool is_ipv4 =
      flows::is_ipv4({flows::is_sited(host) ? host.high & 0xffff : host.high, host.low});
  const uint64_t free_bits = is_ipv4 ? 0xffff : UINT64_MAX;
  return {{host.high, host.low & ~free_bits}, {host.high, host.low | free_bits}};
}

using Place = std::pair<Key, Key>;  // The start of a network, and a port.

KeyRanges only(Key key) { return {{key, key}}; }
KeyRanges any() { return {{Key(), Key{UINT64_MAX, UINT64_MAX}}}; }
Box box_of(const Target& network) { return {any(), {network.hosts}, only(*network.port), any()}; }

// How a source's flows on one target are spread over the labels of one mode.
class Spread {
 public:
  void add(Key label, double flows) { flows_[label] += flows; }

  // The weighted Jaccard index, of log1p of the flows.
  double overlap(const Spread& other, double other_sum) const {
    double common = 0;
    for (const auto& [label, flows] : flows_) {
      const auto found = other.flows_.find(label);
      if (found != other.flows_.end()) common += std::log1p(std::min(flows, found->second));
    }
    return common / (sum() + other_sum - common);
  }

  Key first() const { return flows_.begin()->first; }

  double sum() const {
    double sum = 0;
    for (const double flows : std::views::values(flows_)) sum += std::log1p(flows);
    return sum;
  }

 private:
  std::map<Key, double> flows_;  // Ordered, so that every node rounds alike.
};

// What one source does on one target.
struct Behaviour {
  double flows = 0;
  Spread places;  // The ports of a destination, or the hosts of a network.
  Spread hours;

  void add(const Target& target, const Cell& cell) {
    flows += cell.flows;
    places.add(target.port ? cell.dst : cell.port, cell.flows);
    hours.add(cell.hour, cell.flows);
  }
};

// The least hashes of a set. Sets that are much alike mostly have the same.
using Signature = std::pair<uint64_t, uint64_t>;

struct Feature {
  Target target;
  uint64_t cells = 0;    // Of all sources.
  uint64_t sources = 0;  // The host is one.
  Behaviour own;
  double own_places = 0;  // The sums of its spreads.
  double own_hours = 0;
  double weight = 0;
  uint64_t first_hour = UINT64_MAX;
  Signature callers{UINT64_MAX, UINT64_MAX};

  void note(Key source, const Behaviour& behaviour) {
    ++sources;
    first_hour = std::min(first_hour, behaviour.hours.first().low);
    callers = {std::min(callers.first, hash(source, 1)), std::min(callers.second, hash(source, 2))};
  }

  // To have the target counts for a third, and so do the same places and the same hours.
  double likeness(const Behaviour& other) const {
    return (1 + other.places.overlap(own.places, own_places) +
            other.hours.overlap(own.hours, own_hours)) /
           3;
  }
};

// Leaves the best, in order.
void keep_best(std::vector<SimilarHost>& hosts, size_t most) {
  std::ranges::sort(hosts, {}, [](const SimilarHost& it) { return std::pair(-it.score, it.host); });
  hosts.resize(std::min(hosts.size(), most));
}

class Search {
 public:
  Search(Key host, const Query& scope, Ask ask, const Policy& policy)
      : host_(host),
        scope_(scope),
        ask_(ask),
        budget_(std::min(policy.similar_cells, policy.most_rows / 4)) {}

  std::vector<SimilarHost> run(size_t top) {
    Query own = where(kSrc, only(host_), {kSrc, kDst, kPort, kHour});
    for_each_cell(ask_({std::move(own), Order::kCount, std::min(kMostOwnCells, budget_)}),
                  [&](const Cell& cell) { own_.push_back(cell); });
    if (own_.empty()) return {};
    choose_networks();
    choose_destinations();
    const Result cells = read_targets();
    weigh(cells);
    std::vector<SimilarHost> hosts = score(cells);
    discount_busy(hosts);
    keep_best(hosts, top);
    return hosts;
  }

 private:
  Query where(int mode, const KeyRanges& keys, std::vector<uint8_t> group_by) const {
    Query query = scope_;
    query.narrow(mode, keys);
    query.group_by = std::move(group_by);
    return query;
  }

  // How many cells each of these hosts has as that mode, in the order of the hosts.
  std::map<Key, uint64_t> count_cells(int mode, std::vector<KeyRange> hosts) const {
    const size_t most = hosts.size();
    std::map<Key, uint64_t> counts;
    if (most == 0) return counts;
    const Query query = where(mode, KeyRanges(std::move(hosts)), {static_cast<uint8_t>(mode)});
    ask_({query, Order::kLabels, most}).page(0, most).for_each([&](auto keys, const Total& total) {
      counts[keys[0]] = std::max<int64_t>(total.cells, 1);
    });
    return counts;
  }

  void add_feature(Target target, uint64_t cells) {
    (target.port ? networks_[{target.hosts.first, *target.port}]
                 : destinations_[target.hosts.first]) = features_.size();
    features_.push_back({target, cells});
    chosen_cells_ += cells;
  }

  std::optional<size_t> feature_of(const Cell& cell) const {
    const auto network = networks_.find({network_of(cell.dst).first, cell.port});
    if (network != networks_.end()) return network->second;
    const auto destination = destinations_.find(cell.dst);
    return destination == destinations_.end() ? std::nullopt : std::optional(destination->second);
  }

  // The cells of all sources on each of these networks, which ascend. One pass counts them all,
  // unless they have too many hosts. The next then goes on from the network at which that stopped,
  // or from the one after it if that alone had too many.
  std::map<Place, uint64_t> count_networks(std::span<const Target> networks) const {
    const uint64_t most_rows = budget_ / 2 + 1;
    std::map<Place, uint64_t> counts;
    for (size_t pass = 0; pass < kMostNetworkPasses && !networks.empty(); ++pass) {
      std::vector<Box> boxes;
      for (const Target& it : networks) boxes.push_back(box_of(it));
      Query query = scope_;
      query.group_by = {kDst, kPort};
      keep_to(std::move(boxes), kHour + 1, query);
      const Result rows = ask_({std::move(query), Order::kLabels, most_rows});
      rows.page(0, rows.size()).for_each([&](auto keys, const Total& total) {
        counts[{network_of(keys[0]).first, keys[1]}] += total.cells;
      });
      if (rows.size() < most_rows) break;
      const Key last = counts.rbegin()->first.first;
      counts.erase(counts.lower_bound({last, Key()}), counts.end());
      const auto start_of = [](const Target& it) { return it.hosts.first; };
      const auto [first, end] = std::ranges::equal_range(networks, last, {}, start_of);
      networks = {first == networks.begin() ? end : first, networks.end()};
    }
    return counts;
  }

  // Bots that share out a network have no destination in common. The widest come first.
  void choose_networks() {
    std::map<Place, std::set<Key>> called;
    for (const Cell& cell : own_) called[{network_of(cell.dst).first, cell.port}].insert(cell.dst);
    std::vector<Target> wide;
    for (const auto& [where, hosts] : called) {
      if (hosts.size() >= kLeastNetworkHosts)
        wide.push_back({network_of(*hosts.begin()), where.second});
    }
    const std::map<Place, uint64_t> counts = count_networks(wide);
    const auto place_of = [](const Target& it) { return Place(it.hosts.first, *it.port); };
    std::ranges::stable_sort(wide, std::greater(),
                             [&](const Target& it) { return called.at(place_of(it)).size(); });
    for (const Target& target : wide) {
      const auto cells = counts.find(place_of(target));
      if (cells != counts.end() && chosen_cells_ + cells->second <= budget_ / 2)
        add_feature(target, cells->second);
    }
  }

  // The rarest first. A host whose only destination is busy, as in a flood, still gets that one.
  void choose_destinations() {
    std::set<Key> hosts;
    for (const Cell& cell : own_) {
      if (!feature_of(cell)) hosts.insert(cell.dst);
    }
    std::vector<KeyRange> ranges;
    ranges.reserve(hosts.size());
    for (const Key host : hosts) ranges.push_back({host, host});
    std::vector<std::pair<uint64_t, Key>> rarest;
    for (const auto& [host, cells] : count_cells(kDst, std::move(ranges)))
      rarest.emplace_back(cells, host);
    std::ranges::sort(rarest);
    for (const auto& [cells, host] : rarest) {
      if (chosen_cells_ + cells > budget_ && !features_.empty()) break;
      add_feature({{host, host}}, cells);
    }
  }

  // In the order of their sources.
  Result read_targets() const {
    std::vector<Box> boxes;
    std::vector<KeyRange> destinations;
    for (const Feature& feature : features_) {
      const Target& it = feature.target;
      it.port ? boxes.push_back(box_of(it)) : destinations.push_back(it.hosts);
    }
    const KeyRanges hosts(std::move(destinations));
    Query query = scope_;
    query.group_by = {kSrc, kDst, kPort, kHour};
    if (boxes.empty()) {
      query.narrow(kDst, hosts);
    } else {
      if (!hosts.all().empty()) boxes.push_back({any(), hosts, any(), any()});
      keep_to(std::move(boxes), kHour + 1, query);
    }
    return ask_({std::move(query), Order::kLabels, budget_, chosen_cells_});
  }

  // Visits each other source with what it does on each feature.
  using Behaviours = std::map<size_t, Behaviour>;
  void for_each_source(const Result& cells,
                       absl::FunctionRef<void(Key, const Behaviours&)> visit) const {
    Key source;
    Behaviours behaviours;
    for_each_cell(cells, [&](const Cell& cell) {
      const std::optional<size_t> feature = feature_of(cell);
      if (cell.src == host_ || !feature) return;
      if (cell.src != source && !behaviours.empty()) visit(source, std::exchange(behaviours, {}));
      source = cell.src;
      behaviours[*feature].add(features_[*feature].target, cell);
    });
    if (!behaviours.empty()) visit(source, behaviours);
  }

  // A target is rare if few of the sources that were read have it. Those with the same callers,
  // such as the servers of one service, share one weight. The weights add up to 1.
  void weigh(const Result& cells) {
    uint64_t start = UINT64_MAX;
    uint64_t end = 0;
    for (const Cell& cell : own_) {
      start = std::min(start, cell.hour.low);
      end = std::max(end, cell.hour.low);
      if (const auto it = feature_of(cell)) features_[*it].own.add(features_[*it].target, cell);
    }
    double sources = 1;
    for_each_source(cells, [&](Key source, const Behaviours& behaviours) {
      ++sources;
      for (const auto& [feature, behaviour] : behaviours)
        features_[feature].note(source, behaviour);
    });
    absl::flat_hash_map<Signature, size_t> alike;
    for (Feature& it : features_) {
      it.own_places = it.own.places.sum();
      it.own_hours = it.own.hours.sum();
      it.note(host_, it.own);
      ++alike[it.callers];
    }
    double sum = 0;
    for (Feature& it : features_) {
      const double tf_idf = std::log1p(it.own.flows) * std::log1p(sources / it.sources);
      const double lateness = (std::max(it.first_hour, start) - start) / (end - start + 1.0);
      const double novelty = std::clamp(lateness / kSettlingShare, kOldTargetWeight, 1.0);
      sum += it.weight = tf_idf * tf_idf * novelty / alike[it.callers];
    }
    for (Feature& it : features_) it.weight /= sum;
  }

  std::vector<SimilarHost> score(const Result& cells) const {
    std::vector<SimilarHost> hosts;
    for_each_source(cells, [&](Key source, const Behaviours& behaviours) {
      SimilarHost& host = hosts.emplace_back(SimilarHost{source});
      std::vector<std::pair<double, size_t>> parts;
      for (const auto& [place, behaviour] : behaviours) {
        const double part = features_[place].weight * features_[place].likeness(behaviour);
        host.score += part;
        parts.emplace_back(-part, place);
      }
      std::ranges::sort(parts);
      for (const size_t place : parts | std::views::values | std::views::take(kMostShared))
        host.shared.push_back(features_[place].target);
      if (hosts.size() == 2 * kMostCandidates) keep_best(hosts, kMostCandidates);
    });
    keep_best(hosts, kMostCandidates);
    return hosts;
  }

  // A proxy has something in common with everyone. This is what a cosine would do to it.
  void discount_busy(std::vector<SimilarHost>& hosts) const {
    if (hosts.empty()) return;
    std::vector<KeyRange> ranges{{host_, host_}};
    for (const SimilarHost& it : hosts) ranges.push_back({it.host, it.host});
    std::map<Key, uint64_t> cells = count_cells(kSrc, std::move(ranges));
    const auto own = static_cast<double>(cells[host_]);
    for (SimilarHost& it : hosts) it.score *= std::sqrt(std::min(own / cells[it.host], 1.0));
  }

  const Key host_;
  const Query& scope_;
  const Ask ask_;
  const uint64_t budget_;  // Of the cells on all targets.
  std::vector<Cell> own_;
  std::vector<Feature> features_;
  uint64_t chosen_cells_ = 0;
  absl::flat_hash_map<Place, size_t> networks_;  // Places among the features.
  absl::flat_hash_map<Key, size_t> destinations_;
};

}  // namespace

std::vector<SimilarHost> find_similar(Key host, size_t top, const Query& scope, Ask ask,
                                      const Policy& policy) {
  return Search(host, scope, ask, policy).run(top);
}

}  // namespace tidecp::query

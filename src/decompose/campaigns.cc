#include "decompose/campaigns.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bit>
#include <map>
#include <numeric>
#include <set>

#include "findings/key_set.h"
#include "tensor/runs/run.h"

namespace tidecp::decompose {
namespace {

// Two findings whose targets have a cosine of c gain 1 - c from a second component. So one proposes
// both from a cosine of about 0.4.
constexpr double kLeastGain = 0.6;    // Of one finding's energy.
constexpr double kLeastShare = 0.2;   // Of a finding's energy, for a component to propose it.
constexpr double kLeastCosine = 0.5;  // Between the targets of any two findings of a campaign.
constexpr int kTimeSolves = 4;

// The tensor of finding, destination and port, in which each finding has an energy of 1. It has no
// times, since scanners may take turns, and no sources, since one source may do unrelated things.
tensor::Cells targets_by_finding(const Members& members) {
  tensor::Entries energies(3);
  for (uint64_t finding = 0; finding < members.fibres_by_finding.size(); ++finding) {
    double all = 0;
    for (const uint32_t it : members.fibres_by_finding[finding]) all += members.fibres[it].energy;
    for (const uint32_t it : members.fibres_by_finding[finding]) {
      const Fibre& fibre = members.fibres[it];
      if (fibre.energy == 0) continue;
      energies.keys[0].push_back({0, finding});
      for (const int mode : {1, 2}) energies.keys[mode].push_back(fibre.labels[mode]);
      energies.counts.push_back(std::max(fibre.energy / all, 1e-30));
    }
  }
  auto norms = tensor::Cells::of(std::exchange(energies, {}), tensor::Values::kCount).entries();
  for (double& value : norms.counts) value = std::sqrt(value);
  return tensor::Cells::of(norms, tensor::Values::kCount);
}

// For each component the findings X with a large share <X, component>, the largest first.
std::vector<Campaign> proposals_of(const tensor::Cells& cells, const cp::Factors& factors) {
  std::map<uint32_t, Eigen::ArrayXd> shares;
  Eigen::ArrayXf terms(factors.width());
  const auto add = [&](const tensor::Piece& piece) {
    terms = static_cast<float>(piece.after);
    for (int mode = 0; mode < cells.modes(); ++mode)
      terms *=
          Eigen::ArrayXf::Map(factors.rows.own[mode].row(piece.cell[mode]).data(), terms.size());
    const uint32_t finding = cells.labels(0)[piece.cell[0]].low;
    shares.try_emplace(finding, Eigen::ArrayXd::Zero(terms.size())).first->second +=
        terms.cast<double>();
  };
  for (const tensor::RunPointer& run : cells.runs()) run->for_each(add);
  std::vector<Campaign> proposals(terms.size());
  for (Eigen::Index column = 0; column < terms.size(); ++column) {
    for (const auto& [finding, share] : shares) {
      if (share[column] >= kLeastShare) proposals[column].push_back(finding);
    }
    std::ranges::stable_sort(proposals[column], std::greater(),
                             [&](uint32_t it) { return shares.at(it)[column]; });
  }
  return proposals;
}

// Parts findings by their real targets. A component may join two that have none in common, by way
// of a third.
class Splitter {
 public:
  explicit Splitter(const Members& members) {
    absl::flat_hash_map<std::pair<Key, Key>, uint32_t> numbers;
    std::vector<std::vector<uint32_t>> lists;
    std::vector<uint32_t> users;  // By number.
    for (const std::vector<uint32_t>& fibres : members.fibres_by_finding) {
      std::vector<uint32_t>& own = lists.emplace_back();
      for (const uint32_t fibre : fibres) {
        const auto& [source, host, port] = members.fibres[fibre].labels;
        own.push_back(numbers.try_emplace({host, port}, numbers.size()).first->second);
      }
      findings::make_distinct(own);
      users.resize(numbers.size());
      for (const uint32_t number : own) ++users[number];
    }
    std::vector<uint32_t> by_use(users.size());
    std::iota(by_use.begin(), by_use.end(), 0);
    std::ranges::stable_sort(by_use, std::greater(), [&](uint32_t it) { return users[it]; });
    std::vector<uint32_t> places(users.size());
    for (uint32_t place = 0; place < places.size(); ++place) places[by_use[place]] = place;
    for (const std::vector<uint32_t>& own : lists) {
      std::map<uint32_t, uint64_t> words;
      for (const uint32_t it : own) words[places[it] / 64] |= uint64_t{1} << places[it] % 64;
      targets_.push_back(&*distinct_.insert({own.size(), {words.begin(), words.end()}}).first);
    }
  }

  // Each finding joins the first group that it suits, or begins one while there are under `most`.
  std::vector<Campaign> split(std::span<const uint32_t> findings, size_t most,
                              query::Effort& effort) const {
    constexpr size_t kFindingsOfStep = 64;
    std::vector<Campaign> groups;
    std::vector<absl::flat_hash_set<const Targets*>> targets(most);
    const auto place = [&](uint32_t finding) {
      const Targets* own = targets_[finding];
      const size_t group =
          std::ranges::find_if(targets,
                               [&](const auto& others) {
                                 return std::ranges::all_of(
                                     others, [&](const Targets* it) { return overlap(*own, *it); });
                               }) -
          targets.begin();
      if (own->count == 0 || group == most) return;
      if (group == groups.size()) groups.emplace_back();
      groups[group].push_back(finding);
      targets[group].insert(own);
    };
    for (size_t i = 0; i < findings.size(); i += kFindingsOfStep)
      effort.step([&] {
        std::ranges::for_each(findings.subspan(i) | std::views::take(kFindingsOfStep), place);
      });
    return groups;
  }

 private:
  // A bit for each. The most shared come first, so that a few words settle most comparisons.
  struct Targets {
    size_t count = 0;
    std::vector<std::pair<uint32_t, uint64_t>> words;  // Those that are not zero, by their places.

    auto operator<=>(const Targets&) const = default;
  };

  static bool overlap(const Targets& a, const Targets& b) {
    double lacking = kLeastCosine * std::sqrt(1.0 * a.count * b.count);
    if (lacking > std::min(a.count, b.count)) return false;
    for (auto i = a.words.begin(), j = b.words.begin();
         lacking > 0 && i != a.words.end() && j != b.words.end();) {
      if (i->first == j->first) lacking -= std::popcount(i->second & j->second);
      ++(i->first <= j->first ? i : j);
    }
    return lacking <= 0;
  }

  std::set<Targets> distinct_;
  std::vector<const Targets*> targets_;  // By finding.
};

}  // namespace

std::vector<Campaign> find_campaigns(const Members& members, int rank, query::Effort& effort) {
  tensor::Cells cells;
  effort.step([&] { cells = targets_by_finding(members); });
  Solo solo(cells, rank);
  const cp::Factors factors = fit(solo.als, {kLeastGain, kLeastShare}, effort);
  std::vector<Campaign> proposals;
  std::optional<Splitter> splitter;
  effort.step([&] {
    proposals = proposals_of(cells, factors);
    splitter.emplace(members);
  });

  // A proposal gives its largest group. Whatever is left over is then grouped by itself.
  std::vector<Campaign> campaigns;
  std::vector<bool> is_placed(members.fibres_by_finding.size());
  for (const Campaign& proposal : proposals) {
    if (proposal.empty()) continue;
    Campaign largest =
        std::ranges::max(splitter->split(proposal, rank, effort), {}, &Campaign::size);
    if (std::ranges::all_of(largest, [&](uint32_t it) -> bool { return is_placed[it]; })) continue;
    for (const uint32_t finding : largest) is_placed[finding] = true;
    campaigns.push_back(std::move(largest));
  }
  Campaign rest;
  for (uint32_t finding = 0; finding < is_placed.size(); ++finding) {
    if (!is_placed[finding]) rest.push_back(finding);
  }
  std::ranges::move(splitter->split(rest, rank, effort), std::back_inserter(campaigns));
  std::ranges::stable_sort(
      campaigns, {}, [](const Campaign& it) { return std::pair(-std::ssize(it), it.front()); });
  campaigns.resize(std::min<size_t>(campaigns.size(), rank));
  return campaigns;
}

// A label's entry is the norm of the campaign's cells there, which is exact if they have rank one.
// The least squares would instead keep only one source of a distributed scan.
cp::Factors model_of(std::span<const Campaign> campaigns, const Members& members, cp::Als& als) {
  cp::Shards rows = als.random(static_cast<int>(campaigns.size()), 1).rows;
  std::vector<std::vector<uint32_t>> fibres(campaigns.size());
  for (size_t column = 0; column < campaigns.size(); ++column) {
    for (const uint32_t finding : campaigns[column])
      std::ranges::copy(members.fibres_by_finding[finding], std::back_inserter(fibres[column]));
    findings::make_distinct(fibres[column]);
  }
  for (int mode = 0; mode + 1 < als.layout().modes(); ++mode) {
    for (size_t column = 0; column < campaigns.size(); ++column) {
      absl::flat_hash_map<Key, double> energies;
      double all = 0;
      for (const uint32_t it : fibres[column]) {
        energies[members.fibres[it].labels[mode]] += members.fibres[it].energy;
        all += members.fibres[it].energy;
      }
      for (size_t row = 0; const Key key : als.layout().keys(mode)) {
        const auto found = energies.find(key);
        rows.own[mode](row++, column) =
            found == energies.end() ? 0 : static_cast<float>(std::sqrt(found->second / all));
      }
    }
  }
  cp::Factors factors = als.factors(std::move(rows));
  for (int i = 0; i < kTimeSolves; ++i) als.solve_time(factors);
  als.measure(factors);
  return factors;
}

}  // namespace tidecp::decompose

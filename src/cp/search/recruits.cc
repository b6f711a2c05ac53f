#include "cp/search/recruits.h"

#include <algorithm>
#include <numeric>

#include "cp/search/fold.h"
#include "cp/search/groups.h"

namespace tidecp::cp {
namespace {

constexpr double kSameHosts = 0.5;    // The cosine of two columns, of either sign.
constexpr double kSameFamily = 0.25;  // The same for the congruence of two terms.
constexpr double kLeastStake = 0.5;   // Of the recruits' prices. Finds show only a part of a gain.

float uniform(uint64_t seed) { return (mix(seed) >> 40) * 0x1p-24F; }

std::vector<double> prices_of_components(const PerMode& terms, Eigen::Index rank) {
  PerMode model;
  for (const Small& gram : terms) model.emplace_back(gram.topLeftCorner(rank, rank));
  return price_of_each(model);
}

}  // namespace

std::vector<Draft> drafts(const PerMode& terms, Eigen::Index rank, double least, uint64_t seed) {
  const PerMode cosines = cosines_of(terms);
  const Small congruence = hadamard(cosines).cwiseAbs();
  const Small hosts = cosines[0].cwiseAbs().cwiseMax(cosines[1].cwiseAbs());
  const Eigen::VectorXd energy = hadamard(terms).diagonal();
  const std::vector<double> price = prices_of_components(terms, rank);
  Terms cheapest(rank);
  std::iota(cheapest.begin(), cheapest.end(), 0);
  std::ranges::stable_sort(cheapest, {}, [&](Eigen::Index r) { return price[r]; });

  std::vector<std::pair<double, Draft>> race;
  for (Eigen::Index anchor = 0; anchor < energy.size(); ++anchor) {
    const bool is_find = anchor >= rank;
    if (is_find && hosts.col(anchor).head(rank).maxCoeff() > kSameHosts) continue;
    Draft draft{.anchor = anchor};
    double stake = is_find ? energy[anchor] : 0;
    for (Eigen::Index find = rank; find < energy.size(); ++find) {
      if (!(hosts(anchor, find) > kSameHosts) || congruence(anchor, find) > kSameHosts) continue;
      stake += energy[find];
      draft.partners.push_back(find);
    }
    const size_t needed = is_find ? 2 : 1;
    for (const Eigen::Index r : cheapest) {
      if (draft.recruits.size() < needed && r != anchor && congruence(anchor, r) < kSameFamily)
        draft.recruits.push_back(r);
    }
    const double cost = kLeastStake * worth_of(draft.recruits, price);
    const bool matters = (energy(draft.partners).array() > least).any();
    if (draft.recruits.size() < needed || !matters || !(stake > cost)) continue;
    race.emplace_back(-std::log1p(-uniform(mix(seed) + anchor)) * cost / stake, std::move(draft));
  }

  std::ranges::stable_sort(race, {}, &std::pair<double, Draft>::first);
  std::vector<Draft> chosen;
  for (auto& entrant : race) {
    const auto is_near = [&](const Draft& other) {
      return hosts(other.anchor, entrant.second.anchor) > kSameHosts;
    };
    if (std::ranges::none_of(chosen, is_near)) chosen.push_back(std::move(entrant.second));
  }
  return chosen;
}

// The anchor becomes the blend too. By itself it is a saddle, at which ALS never meets the
// partners' cells. One copy is blurred, so that the two can part.
Shards with_recruits(const Factors& terms, Eigen::Index rank, const Draft& draft, uint64_t seed) {
  Shards rows{.own = std::vector<tensor::Matrix>(terms.grams.size())};
  for (size_t mode = 0; mode < rows.own.size(); ++mode) {
    const Small& gram = terms.grams[mode];
    const Eigen::VectorXd scale =
        inverse_norms(gram) * std::sqrt(gram(draft.anchor, draft.anchor) / draft.partners.size());
    Eigen::VectorXd blend = Eigen::VectorXd::Unit(scale.size(), draft.anchor);
    for (const Eigen::Index partner : draft.partners)
      blend[partner] = std::copysign(scale[partner], gram(partner, draft.anchor));
    Small mixing = Small::Identity(scale.size(), rank);
    if (draft.anchor < rank) mixing.col(draft.anchor) = blend;
    for (const Eigen::Index recruit : draft.recruits) mixing.col(recruit) = blend;
    tensor::Matrix& own = rows.own[mode];
    tensor::multiply(terms.rows.own[mode], mixing, own);
    for (size_t i = 0; i < own.rows(); ++i)
      own(i, draft.recruits[0]) *= 2 * uniform(mix(seed + mode) + i);
  }
  return rows;
}

}  // namespace tidecp::cp

#include "cp/model.h"

#include <algorithm>
#include <cmath>

#include "cp/search_policy.h"

namespace tidecp::cp {

constinit const SearchPolicy kSearchPolicy;

Model empty_model(Settings settings) {
  const size_t rank = settings.rank;
  Summary summary;
  summary.grams.assign(settings.modes, std::vector<double>(rank * rank));
  summary.scales.assign(settings.modes, std::vector<double>(rank, 1));
  summary.ids.assign(rank, kNoComponent);
  return {std::move(summary), factors::Rows(settings.modes, rank)};
}

void expect_shape(std::span<const std::vector<double>> parts, size_t count, size_t size) {
  const auto fits = [size](const std::vector<double>& part) { return part.size() == size; };
  if (parts.size() != count || !std::ranges::all_of(parts, fits)) {
    throw Error(Code::kCorrupt, "a peer's matrices have the wrong shape");
  }
}

void expect_shape(const Summary& summary, Settings settings) {
  const size_t rank = settings.rank;
  expect_shape(summary.grams, settings.modes, rank * rank);
  expect_shape(summary.scales, settings.modes, rank);
  if (!summary.usual_bin.empty()) expect_shape({&summary.usual_bin, 1}, 1, rank);
  if (summary.ids.size() != rank) throw Error(Code::kCorrupt, "a summary has the wrong rank");
}

Model distrust(Model model, ComponentId least_new_id) {
  ++model.summary.accounts.now.doubts;
  model.summary.next_id = std::max(model.summary.next_id, least_new_id);
  model.summary.exact = false;
  model.watch.reset();
  model.waiting.reset();
  model.settled.reset();
  model.open.reset();
  model.upkeep = {};
  model.patience = 1;
  return model;
}

bool is_unsearched(const Summary& summary) {
  return (summary.accounts.swept.doubts & Accounts::kSearched) != Accounts::kSearched &&
         std::ranges::any_of(summary.ids, [](ComponentId id) { return id != kNoComponent; });
}

bool is_inherited(const Summary& summary) {
  return is_unsearched(summary) &&
         (summary.accounts.swept.doubts & Accounts::kSearchedSince050) == 0;
}

double residual_estimate(const Summary& summary) {
  const size_t rank = summary.ids.size();
  double model_energy = 0;
  for (size_t i = 0; i < rank * rank; ++i) {
    double product = 1;
    for (const auto& gram : summary.grams) product *= gram[i];
    model_energy += product;
  }
  return summary.energy - 2 * summary.inner + model_energy;
}

double residual_energy(const Summary& summary) { return std::max(residual_estimate(summary), 0.0); }

double fit(double residual_energy, double energy) {
  return energy > 0 ? 1 - std::sqrt(std::max(residual_energy, 0.0) / energy) : 1;
}

double fit(const Summary& summary) { return fit(residual_energy(summary), summary.energy); }

double unit_energy(double energy, double nonzeros) {
  return std::clamp(energy / std::max(nonzeros, 1.0), 0.0, 1.0);
}

double mean_energy(const Summary& summary) {
  return summary.energy / std::max<double>(summary.nonzeros, 1);
}

Description describe(const Summary& summary) {
  const size_t rank = summary.ids.size();
  Description description{{}, fit(summary), summary.exact, summary.nonzeros};
  for (size_t r = 0; r < rank; ++r) {
    Component component{summary.ids[r], 1};
    for (size_t mode = 0; mode < summary.grams.size(); ++mode) {
      const double norm = std::sqrt(std::max(summary.grams[mode][r * rank + r], 0.0));
      component.weight *= norm;
      component.scales.push_back(norm > 0 ? static_cast<float>(summary.scales[mode][r] / norm) : 0);
    }
    if (component.id == kNoComponent || component.weight == 0) {
      component = {kNoComponent, 0, std::vector<float>(summary.grams.size())};
    }
    description.components.push_back(std::move(component));
  }
  return description;
}

}  // namespace tidecp::cp

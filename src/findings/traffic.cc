#include "findings/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidecp::findings {
namespace {

// In the tensor's units. A component with less at a destination and port says nothing of them.
constexpr double kNegligible = 0.01;

void sort_by_magnitude(std::vector<Loading>& loadings) {
  std::ranges::sort(loadings, std::greater(),
                    [](const Loading& it) { return std::pair(std::abs(it.value), it.key); });
}

}  // namespace

Traffic::Traffic(const Model& model) : model_(model) {
  const size_t rank = model.components.size();
  for (size_t column = 0; column < rank; ++column) {
    for (size_t mode = 0; mode < rows_.size(); ++mode) {
      for (const auto& [key, value] : model.components[column].top[mode]) {
        rows_[mode][key].push_back({column, value});
      }
    }
  }
  const Square dst = overlaps(flows::kDst);
  const Square port = overlaps(flows::kPort);
  hour_overlaps_ = pattern_overlaps_ = dst;
  for (size_t i = 0; i < rank; ++i) {
    const std::vector<float>& hours = model.components[i].hours;
    for (size_t j = 0; j < rank; ++j) {
      hour_overlaps_[i][j] =
          std::inner_product(hours.begin(), hours.end(), model.components[j].hours.begin(), 0.0);
      pattern_overlaps_[i][j] = dst[i][j] * port[i][j] * hour_overlaps_[i][j];
    }
  }
}

Traffic::Square Traffic::overlaps(int mode) const {
  const size_t rank = model_.components.size();
  Square products(rank, std::vector<double>(rank));
  for (const auto& [key, row] : rows_[mode]) {
    for (const Term& a : row) {
      for (const Term& b : row) products[a.column][b.column] += a.value * b.value;
    }
  }
  for (size_t i = 0; i < rank; ++i) products[i][i] = 1;
  return products;
}

std::vector<double> Traffic::dense_row(int mode, Key key) const {
  std::vector<double> values(model_.components.size());
  for (const Term& term : rows_[mode].at(key)) values[term.column] = term.value;
  return values;
}

std::vector<Traffic::Caller> Traffic::callers(Key dst, Key port, size_t most) const {
  std::vector<double> scales = dense_row(flows::kDst, dst);
  const std::vector<double> of_port = dense_row(flows::kPort, port);
  for (size_t column = 0; column < scales.size(); ++column) {
    scales[column] *= of_port[column] * model_.components[column].weight;
    if (std::abs(scales[column]) < kNegligible) scales[column] = 0;
  }
  std::vector<Loading> norms;
  for (const auto& [source, row] : rows_[flows::kSrc]) {
    double energy = 0;
    for (const Term& a : row) {
      if (scales[a.column] == 0) continue;
      for (const Term& b : row) {
        energy += scales[a.column] * a.value * scales[b.column] * b.value *
                  hour_overlaps_[a.column][b.column];
      }
    }
    if (energy > 0) norms.push_back({source, static_cast<float>(std::sqrt(energy))});
  }
  sort_by_magnitude(norms);
  std::vector<Caller> callers(std::min(norms.size(), most));
  for (size_t i = 0; i < callers.size(); ++i) {
    callers[i] = describe(norms[i].key, norms[i].value, scales);
  }
  return callers;
}

Traffic::Caller Traffic::describe(Key source, double norm,
                                  const std::vector<double>& scales) const {
  Caller caller{source, norm, std::vector<double>(model_.hours.size())};
  double most = 0;
  for (const auto& [column, value] : rows_[flows::kSrc].at(source)) {
    if (scales[column] == 0) continue;
    double added = 0;
    for (size_t hour = 0; hour < caller.levels.size(); ++hour) {
      const double part = scales[column] * value * model_.components[column].hours[hour];
      caller.levels[hour] += part;
      added += part;
    }
    if (added > most) std::tie(most, caller.column) = std::pair(added, column);
  }
  for (double& level : caller.levels) {
    level = std::max(level, 0.0);
    if (model_.values != tensor::Values::kLog1p) level = std::log1p(level);
  }
  return caller;
}

std::vector<Loading> Traffic::net_sources(size_t column) const {
  std::vector<Loading> sources = model_.components[column].top[flows::kSrc];
  for (Loading& source : sources) {
    double net = 0;
    for (const auto& [other, value] : rows_[flows::kSrc].at(source.key)) {
      net += model_.components[other].weight * value * pattern_overlaps_[column][other];
    }
    source.value = static_cast<float>(net);
  }
  sort_by_magnitude(sources);
  return sources;
}

}  // namespace tidecp::findings

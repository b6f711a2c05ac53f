#include "findings/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidecp::findings {
namespace {

// In the tensor's units. A component with less at a destination and port says nothing of them.
constexpr double kNegligible = 0.01;

constexpr int kSweeps = 3;

void sort_by_magnitude(std::vector<Loading>& loadings) {
  std::ranges::sort(loadings, std::greater(),
                    [](const Loading& it) { return std::pair(std::abs(it.value), it.key); });
}

double energy_of(const std::vector<Loading>& loadings) {
  double energy = 0;
  for (const Loading& loading : loadings) energy += double{loading.value} * loading.value;
  return energy;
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
  hour_overlaps_.assign(rank, std::vector<double>(rank));
  for (size_t i = 0; i < rank; ++i) {
    const std::vector<float>& hours = model.components[i].hours;
    for (size_t j = 0; j < rank; ++j) {
      hour_overlaps_[i][j] =
          std::inner_product(hours.begin(), hours.end(), model.components[j].hours.begin(), 0.0);
    }
  }
  for (size_t column = 0; column < rank; ++column) net_components_.push_back(net_component(column));
}

// The inner products of a column with each component's. Beyond the list it is taken to meet only
// that of the component that it came from, where it adds `unlisted`.
std::vector<double> Traffic::overlaps(int mode, size_t column, const std::vector<Loading>& top,
                                      double unlisted) const {
  std::vector<double> products(model_.components.size());
  products[column] = unlisted;
  for (const Loading& loading : top) {
    for (const Term& term : rows_[mode].at(loading.key)) {
      products[term.column] += loading.value * term.value;
    }
  }
  return products;
}

Component Traffic::net_component(size_t column) const {
  Component net = model_.components[column];
  std::array<double, flows::kHour> unlisted;
  std::array<std::vector<double>, flows::kHour> along;
  for (int mode = 0; mode < flows::kHour; ++mode) {
    unlisted[mode] = std::max(0.0, 1 - energy_of(net.top[mode]));
    along[mode] = overlaps(mode, column, net.top[mode], unlisted[mode]);
  }
  // Sources come last, so that those named do send to the destinations and ports named.
  for (int step = 0; step < kSweeps * flows::kHour; ++step) {
    const int mode = flows::kPort - step % flows::kHour;
    const auto scale = [&](size_t other) {
      return model_.components[other].weight * hour_overlaps_[column][other] *
             along[(mode + 1) % flows::kHour][other] * along[(mode + 2) % flows::kHour][other];
    };
    std::vector<Loading>& top = net.top[mode];
    for (Loading& loading : top) {
      double sum = 0;
      for (const Term& term : rows_[mode].at(loading.key)) sum += scale(term.column) * term.value;
      loading.value = static_cast<float>(sum);
    }
    net.weight = std::sqrt(energy_of(top) + scale(column) * scale(column) * unlisted[mode]);
    if (net.weight == 0) return {.id = net.id};
    for (Loading& loading : top) loading.value = static_cast<float>(loading.value / net.weight);
    sort_by_magnitude(top);
    along[mode] = overlaps(mode, column, top, unlisted[mode] * scale(column) / net.weight);
  }
  return net;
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

}  // namespace tidecp::findings

#include "findings/traffic.h"

#include <algorithm>
#include <cmath>

namespace tidecp::findings {

Traffic::Traffic(const Model& model) : model_(model) {
  for (const Component& component : model.components) {
    auto& columns = columns_.emplace_back();
    for (size_t mode = 0; mode < columns.size(); ++mode) {
      for (const auto& [key, value] : component.top[mode]) columns[mode].emplace(key, value);
    }
  }
}

std::vector<double> Traffic::levels(Key src, Key dst, Key port) const {
  const std::array<Key, flows::kHour> keys = {src, dst, port};
  std::vector<double> series(model_.hours.size());
  for (size_t column = 0; column < columns_.size(); ++column) {
    const Component& component = model_.components[column];
    double scale = component.weight;
    for (size_t mode = 0; mode < keys.size() && scale != 0; ++mode) {
      const auto found = columns_[column][mode].find(keys[mode]);
      scale *= found == columns_[column][mode].end() ? 0 : found->second;
    }
    if (scale == 0) continue;
    for (size_t hour = 0; hour < series.size(); ++hour)
      series[hour] += scale * component.hours[hour];
  }
  for (double& value : series) {
    value = std::max(value, 0.0);
    if (model_.values != tensor::Values::kLog1p) value = std::log1p(value);
  }
  return series;
}

}  // namespace tidecp::findings

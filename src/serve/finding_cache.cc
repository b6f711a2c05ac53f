#include "serve/finding_cache.h"

#include <algorithm>

namespace tidecp::serve {
namespace {

constexpr size_t kCachedVersions = 8;

findings::Model read_model(const Settings& settings, const View& view) {
  findings::Model model{.bin_seconds = settings.schema.bin_seconds(), .values = settings.values};
  const std::vector<Profile> profiles = view.top_of_all(findings::kTopLabels);
  for (size_t column = 0; column < profiles.size(); ++column) {
    const Component& source = view.info().components[column];
    findings::Component component{.id = source.id, .weight = source.weight};
    for (size_t mode = 0; mode < component.top.size(); ++mode) {
      for (const auto& [key, value] : profiles[column][mode]) {
        component.top[mode].push_back({key, value});
      }
    }
    model.components.push_back(std::move(component));
  }
  view.factor(
      flows::kHour, [&](size_t rows) { model.hours.reserve(rows); },
      [&](Key hour, std::span<const float> values) {
        model.hours.push_back(hour);
        for (size_t column = 0; column < model.components.size(); ++column) {
          model.components[column].hours.push_back(values[column]);
        }
      });
  return model;
}

}  // namespace

std::vector<findings::Finding> FindingCache::get(const Settings& settings, const View& view) {
  if (!settings.schema.is_flows()) return {};
  const std::shared_ptr<Entry> entry = entry_for(view.info().version);
  const std::lock_guard lock(entry->mutex);
  if (!entry->findings) entry->findings = findings::find_all(read_model(settings, view));
  return *entry->findings;
}

std::shared_ptr<FindingCache::Entry> FindingCache::entry_for(Version version) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Entry>& entry = entries_[version];
  if (!entry) entry = std::make_shared<Entry>();
  entry->last_use = ++uses_;
  if (entries_.size() > kCachedVersions) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& it) { return it.second->last_use; }));
  }
  return entry;
}

}  // namespace tidecp::serve

#include "serve/host_sets.h"

#include <fmt/ranges.h>

namespace tidecp::serve {
namespace {

using findings::Networks;

constexpr size_t kLeastCacheBytes = size_t{4} << 20;
constexpr size_t kMostSets = 1024;

bool is_any(std::string_view /*site*/) { return true; }

}  // namespace

std::shared_ptr<HostSetCache::Entry> HostSetCache::entry_for(const Shared<networks::Table>& table,
                                                             const flows::Sites& sites,
                                                             const std::string& name) {
  const std::lock_guard lock(mutex_);
  entries_.remove_if([](const auto& it) { return it->table.expired(); });
  const auto found = std::ranges::find_if(entries_, [&](const auto& it) {
    return it->name == name && it->site_numbers == sites.numbers() &&
           it->table.lock() == table.pointer();
  });
  if (found != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, found);
  } else {
    entries_.emplace_front(new Entry{table.pointer(), sites.numbers(), name});
  }
  return entries_.front();
}

// The last used stays, however large. A large set pushes out no smaller one that would still fit.
void HostSetCache::trim(size_t most_bytes) {
  size_t bytes = 0;
  size_t count = 0;
  entries_.remove_if([&](const auto& it) {
    if (count > 0 && (bytes + it->bytes > most_bytes || count == kMostSets)) return true;
    bytes += it->bytes;
    ++count;
    return false;
  });
}

HostSet HostSetCache::get(const Shared<networks::Table>& table, const flows::Sites& sites,
                          const std::string& name, absl::FunctionRef<Networks()> make) {
  const std::shared_ptr<Entry> entry = entry_for(table, sites, name);
  const std::lock_guard making(entry->mutex);
  if (entry->set) return entry->set;
  entry->set = std::make_shared<Networks>(make());
  const std::lock_guard lock(mutex_);
  entry->bytes = name.size() + entry->set->ranges().size() * sizeof(flows::KeyRange);
  trim(kLeastCacheBytes + table->bytes());
  return entry->set;
}

HostSet HostSets::of_sites(const Names& names) const {
  return cache_.get(table_, sites_, fmt::format("sites {}", names), [&] {
    const auto is_wanted = [&](std::string_view it) {
      return std::ranges::binary_search(names, it);
    };
    std::vector<flows::Network> whole;
    whole.reserve(names.size());
    for (const std::string& name : names) whole.push_back({kAllKeys, name});
    return Networks::of(Networks::of({kSitedKeys}).left_of(table_->addresses_of(is_wanted)))
        .with(sites_.keys_of(std::move(whole)));
  });
}

HostSet HostSets::of_any_site() const {
  return cache_.get(table_, {}, "any site", [&] {
    std::vector<flows::KeyRange> ranges = table_->addresses_of(is_any);
    ranges.push_back(kSitedKeys);
    return Networks::of(std::move(ranges));
  });
}

HostSet HostSets::tagged(const Names& tags, const Names& bound) const {
  return cache_.get(table_, sites_, fmt::format("tags {} {}", tags, bound), [&] {
    const auto is_shown = [&](std::string_view site) {
      return bound.empty() || std::ranges::binary_search(bound, site);
    };
    const std::lock_guard lock(cache_.tag_mutex());
    std::vector<flows::KeyRange> ranges = table_->keys_tagged(tags, is_shown, sites_);
    if (bound.empty()) return Networks::of(std::move(ranges));
    const Networks nameless = Networks::of(of_sites(bound)->left_of(side(true)->ranges()));
    return Networks::of(nameless.left_of(std::exchange(ranges, {})));
  });
}

HostSet HostSets::side(bool is_inside) const {
  return cache_.get(table_, {}, is_inside ? "inside" : "outside", [&] {
    std::vector<flows::KeyRange> ranges = table_->addresses_of(is_any);
    std::ranges::copy(flows::private_networks(), std::back_inserter(ranges));
    ranges.push_back(kSitedKeys);
    const Networks inside = Networks::of(std::move(ranges));
    return is_inside ? inside : Networks::of(inside.left_of({&kAllKeys, 1}));
  });
}

}  // namespace tidecp::serve

#include "serve/host_sets.h"

#include <fmt/ranges.h>

namespace tidecp::serve {
namespace {

using findings::Networks;

constexpr size_t kLeastCacheBytes = size_t{4} << 20;
constexpr size_t kMostSets = 1024;

bool is_any(std::string_view /*site*/) { return true; }

}  // namespace

HostSet HostSetCache::get(const Shared<networks::Table>& table, const flows::Sites& sites,
                          const std::string& name, absl::FunctionRef<Networks()> make) {
  // Requests that come together wait for one of them to make their set.
  const std::lock_guard lock(mutex_);
  kept_.remove_if([](const Kept& it) { return it.table.expired(); });
  const auto found = std::ranges::find_if(kept_, [&](const Kept& it) {
    return it.name == name && it.site_numbers == sites.numbers() &&
           it.table.lock() == table.pointer();
  });
  if (found != kept_.end()) {
    kept_.splice(kept_.begin(), kept_, found);
    return kept_.front().set;
  }
  kept_.push_front({table.pointer(), sites.numbers(), name, std::make_shared<Networks>(make())});
  size_t bytes = 0;
  size_t count = 0;
  for (const Kept& it : kept_) {
    bytes += it.name.size() + it.set->ranges().size() * sizeof(flows::KeyRange);
    if (count > 0 && (bytes > kLeastCacheBytes + table->bytes() || count == kMostSets)) break;
    ++count;
  }
  kept_.resize(count);
  return kept_.front().set;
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

HostSet HostSets::of_other_sites(const Names& names) const {
  const HostSet own = of_sites(names);
  return cache_.get(table_, sites_, fmt::format("other sites {}", names), [&] {
    std::vector<flows::KeyRange> all = table_->addresses_of(is_any);
    all.push_back(kSitedKeys);
    return Networks::of(own->left_of(all));
  });
}

HostSet HostSets::tagged(const Names& tags, const Names& bound) const {
  const HostSet foreign = bound.empty() ? nullptr : of_other_sites(bound);
  return cache_.get(table_, sites_, fmt::format("tags {} {}", tags, bound), [&] {
    const auto is_shown = [&](std::string_view site) {
      return bound.empty() || std::ranges::binary_search(bound, site);
    };
    std::vector<flows::KeyRange> ranges = table_->keys_tagged(tags, is_shown, sites_);
    return Networks::of(foreign ? foreign->left_of(ranges) : std::move(ranges));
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

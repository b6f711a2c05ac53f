#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "flows/batch.h"
#include "flows/network.h"

namespace tidecp::parsers {

// With a map, a flow's cell has its site's key in this further mode, or 0 for no site.
inline constexpr int kSiteMode = flows::kFlowModes;

// Which site each exporter belongs to. An immutable value.
class SiteMap {
 public:
  // From a table of `exporter,site`. Throws kInvalid, naming the line.
  static SiteMap parse(std::string_view text);

  // The key of the site of an exporter with these names, by the first that is listed, or nothing. A
  // site's key follows from its name alone, since other runs' rosters have it.
  std::optional<Key> find(std::span<const std::string_view> names) const;

  bool has_site(std::string_view name) const;
  size_t site_count() const { return names_.size(); }
  uint32_t hash_of_sites() const;

  const std::string& name_of(Key site) const { return names_.at(site.low); }

  // For entries that have kSiteMode.
  flows::BatchSites sites_of(const tensor::Entries& entries) const;

 private:
  void add(std::string_view exporter, std::string_view site);
  Key& place_of(std::string_view exporter, Key site);
  std::optional<Key> find_listed(std::string_view name) const;

  absl::flat_hash_map<Key, Key> sites_;  // By the exporter's address, or a hash of its name.
  std::map<flows::KeyRange, Key> networks_;
  std::optional<Key> others_;
  absl::flat_hash_map<uint64_t, std::string> names_;
};

// What tells a private host from those of other sites with its address. Otherwise 0.
inline uint64_t site_of_host(std::span<const Key> cell, int mode) {
  return cell[kSiteMode].low != 0 && flows::is_private(cell[mode]) ? cell[kSiteMode].low : 0;
}

}  // namespace tidecp::parsers

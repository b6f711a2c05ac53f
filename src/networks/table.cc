#include "networks/table.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <ranges>

#include "flows/text.h"

namespace tidecp::networks {
namespace {

using flows::KeyRange;

absl::uint128 number_of(Key key) { return absl::MakeUint128(key.high, key.low); }
Key key_of(absl::uint128 it) { return {absl::Uint128High64(it), absl::Uint128Low64(it)}; }

}  // namespace

std::vector<std::string_view> tags_in(std::string_view field) {
  std::vector<std::string_view> tags;
  flows::split_into(tags, field, absl::ByAnyChar(" ,;|"), absl::SkipEmpty());
  return tags;
}

KeyRange Table::Entry::addresses() const {
  const absl::uint128 hosts = host_bits == 0 ? 0 : absl::Uint128Max() >> (128 - host_bits);
  return {first, key_of(number_of(first) | hosts)};
}

size_t Table::bytes() const {
  constexpr size_t kSiteBytes = 256;
  return entries_.size() * sizeof(Entry) + index_.size() * sizeof(uint32_t) + texts_.size() +
         sites_.size() * kSiteBytes;
}

std::span<const Table::Entry> Table::entries_near(uint16_t scope, Key address) const {
  if (scope != 0 || !flows::is_ipv4(address) || index_.empty()) return entries_;
  const size_t block = address.low >> 16 & 0xffff;
  return std::span(entries_).subspan(index_[block], index_[block + 1] - index_[block]);
}

void Table::prefetch(Key host) const {
  constexpr size_t kMostEntries = 64;
  const std::span<const Entry> near = entries_near(0, host);
  if (near.size() > kMostEntries) return;
  for (size_t i = 0; i < near.size(); i += 2) __builtin_prefetch(&near[i]);
}

uint32_t Table::first_after(uint16_t scope, Key address) const {
  const std::span<const Entry> among = entries_near(scope, address);
  const auto start = [](const Entry& it) { return std::pair(it.scope(), it.first); };
  const auto found = std::ranges::upper_bound(among, std::pair(scope, address), {}, start);
  return std::to_address(found) - entries_.data();
}

uint32_t Table::Finder::longest_match(flows::Host host) {
  const std::vector<Entry>& entries = table_.entries_;
  if (host.site != site_) {
    const auto found = table_.site_numbers_.find(flows::to_absl(host.site));
    if (found == table_.site_numbers_.end() && !host.site.empty()) return kNone;
    scope_ = host.site.empty() ? 0 : found->second;
    site_ = table_.sites_[scope_];
  }
  const auto starts_later = [&](uint32_t place) {
    return std::pair(scope_, host.address) <
           std::pair(entries[place].scope(), entries[place].first);
  };
  if ((after_ > 0 && starts_later(after_ - 1)) ||
      (after_ < entries.size() && !starts_later(after_))) {
    after_ = table_.first_after(scope_, host.address);
  }
  if (after_ == 0 || entries[after_ - 1].scope() != scope_) return kNone;
  uint32_t place = after_ - 1;
  while (place != kNone && entries[place].addresses().last < host.address)
    place = entries[place].parent;
  return place;
}

// A customer's network is not named after that of another, within which it lies.
std::string_view Table::Finder::name_of(flows::Host host) {
  uint16_t site = 0;
  for (uint32_t place = longest_match(host); place != kNone;) {
    const Entry& entry = table_.entries_[place];
    if (site == 0) site = entry.site;
    if (entry.name != 0 && (entry.site == 0 || entry.site == site))
      return table_.text_at(entry.name);
    place = entry.parent;
  }
  return {};
}

std::string_view Table::Finder::site_of(Key address) {
  uint32_t place = longest_match({address});
  while (place != kNone && table_.entries_[place].site == 0) place = table_.entries_[place].parent;
  return table_.sites_[place == kNone ? 0 : table_.entries_[place].site];
}

Description Table::Finder::describe(flows::Host host, SiteTest is_shown) {
  Description it{name_of(host), host.site};
  for (uint32_t place = longest_match(host); place != kNone;) {
    const Entry& entry = table_.entries_[place];
    if (it.site.empty()) it.site = table_.sites_[entry.site];
    if (entry.tags != 0 && (entry.site == 0 || is_shown(table_.sites_[entry.site])))
      std::ranges::copy(tags_in(table_.text_at(entry.tags)), std::back_inserter(it.tags));
    place = entry.parent;
  }
  std::ranges::sort(it.tags);
  it.tags.erase(std::ranges::unique(it.tags).begin(), it.tags.end());
  return it;
}

std::optional<size_t> Table::visit_rows(size_t place,
                                        absl::FunctionRef<bool(const Row&)> visit) const {
  while (place < entries_.size()) {
    const Entry& it = entries_[place++];
    if (!it.is_copy && !visit({it.addresses(), it.is_address, it.has_at, text_at(it.name),
                               sites_[it.site], text_at(it.tags)})) {
      return place;
    }
  }
  return std::nullopt;
}

std::vector<KeyRange> Table::addresses_of(SiteTest is_wanted) const {
  std::vector<bool> wanted(sites_.size());
  for (size_t site = 1; site < sites_.size(); ++site) wanted[site] = is_wanted(sites_[site]);
  std::vector<KeyRange> ranges;
  std::vector<const Entry*> open;  // Each holds the next.
  std::optional<Key> next;         // The first address that is not settled, unless all are.
  const auto settle_through = [&](Key last) {
    if (!next || last < *next) return;
    if (wanted[open.back()->site]) ranges.push_back({*next, last});
    next = last == Key{UINT64_MAX, UINT64_MAX} ? std::nullopt
                                               : std::optional(key_of(number_of(last) + 1));
  };
  const auto close_before = [&](std::optional<Key> address) {
    for (; !open.empty() && (!address || open.back()->addresses().last < *address); open.pop_back())
      settle_through(open.back()->addresses().last);
  };
  for (const Entry& entry : entries_) {
    if (entry.has_at) break;
    if (entry.site == 0) continue;
    close_before(entry.first);
    if (!open.empty() && entry.first != Key()) settle_through(key_of(number_of(entry.first) - 1));
    next = entry.first;
    open.push_back(&entry);
  }
  close_before(std::nullopt);
  return ranges;
}

std::vector<KeyRange> Table::keys_tagged(std::span<const std::string> tags, SiteTest is_shown,
                                         const flows::Sites& sites) const {
  absl::flat_hash_map<uint32_t, bool> has_any;  // By the place of a row's tags.
  std::vector<KeyRange> ranges;
  std::vector<flows::Network> others;  // Those whose keys are not simply their addresses.
  const KeyRange sited{{flows::kSiteMark << 32, 0}, {(flows::kSiteMark + 1) << 32, 0}};
  for (const Entry& entry : entries_) {
    const auto [known, is_new] = has_any.try_emplace(entry.tags);
    if (is_new) {
      const std::vector<std::string_view> own = tags_in(text_at(entry.tags));
      known->second = std::ranges::any_of(own, [&](std::string_view it) {
        return std::ranges::binary_search(tags, it, std::less());
      });
    }
    if (!known->second || (entry.site != 0 && !is_shown(sites_[entry.site]))) continue;
    if (entry.has_at || entry.addresses().meets(sited)) {
      others.push_back({entry.addresses(), sites_[entry.scope()]});
    } else {
      ranges.push_back(entry.addresses());
    }
  }
  std::ranges::copy(sites.keys_of(std::move(others)), std::back_inserter(ranges));
  return ranges;
}

}  // namespace tidecp::networks

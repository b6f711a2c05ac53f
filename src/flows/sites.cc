#include "flows/sites.h"

#include <algorithm>
#include <numeric>

namespace tidecp::flows {
namespace {

constexpr uint64_t kAllOnes = ~uint64_t{0};

constexpr uint64_t upper_half(uint64_t site, uint64_t subnet) {
  return kSiteMark << 32 | site << 16 | subnet;
}

constexpr uint64_t subnet_of(Key key) { return key.high & 0xffff; }

constexpr uint64_t prefix_of(uint64_t subnet) { return subnet >> 16; }

// Of a hashed key, below its subnet.
constexpr int kHostBits = 28;
constexpr uint64_t kHostMask = (uint64_t{1} << kHostBits) - 1;

// Stored keys depend on it. Neighbours stay neighbours, and an address such as fd00::1 keeps its
// end.
constexpr Key hashed(uint64_t site, Key address) {
  const uint64_t of_prefix =
      (address.high >> 56 << 62 | mix(prefix_of(address.high)) >> 2) & ~uint64_t{0xffff};
  const uint64_t of_host = (address.low ^ mix(address.low >> kHostBits)) & kHostMask;
  return {upper_half(0, site), of_prefix ^ subnet_of(address) << kHostBits ^ of_host};
}

// Whether it is a /48 to a /63.
constexpr bool is_part_of_prefix(KeyRange addresses) {
  const auto [first, last] = addresses;
  return first.high != last.high && prefix_of(first.high) == prefix_of(last.high);
}

// Whether the ten digits that RFC 4193 wants random are mostly zeros, repeats or a count upwards,
// as in fd00:: and fd12:3456:789a::. These are the prefixes that sites have in common. One random
// prefix in about 30,000 passes.
bool is_made_up(uint64_t prefix) {
  int odd_digits = 0;
  for (int left = 10; left > 0; --left, prefix >>= 4) {
    const uint64_t digit = prefix & 15;
    odd_digits += digit == 0 || digit - (prefix >> 4 & 15) <= 1 ? 0 : 1;
  }
  return odd_digits <= 2;
}

// Those that lie within no other. Two networks of a site are either nested or apart.
std::vector<Network> outermost(std::vector<Network> networks) {
  std::ranges::sort(networks, [](const Network& a, const Network& b) {
    return std::tie(a.site, a.addresses.first, b.addresses.last) <
           std::tie(b.site, b.addresses.first, a.addresses.last);
  });
  size_t kept = 0;
  for (Network& network : networks) {
    if (kept > 0 && networks[kept - 1].site == network.site &&
        networks[kept - 1].addresses.meets(network.addresses))
      continue;
    std::swap(networks[kept++], network);
  }
  networks.resize(kept);
  return networks;
}

std::vector<KeyRange> without_sited(KeyRange addresses) {
  const Key before{upper_half(0, 0) - 1, kAllOnes};
  const Key after{upper_half(0xffff, 0xffff) + 1, 0};
  std::vector<KeyRange> ranges;
  if (addresses.first <= before)
    ranges.push_back({addresses.first, std::min(addresses.last, before)});
  if (addresses.last >= after) ranges.push_back({std::max(addresses.first, after), addresses.last});
  return ranges;
}

}  // namespace

template <class T>
void Sites::Numbered<T>::append(std::span<const T> more, auto key) {
  const size_t known = values.size();
  values.insert(values.end(), more.begin(), more.end());
  ascending.resize(values.size());
  const auto added = std::span(ascending).subspan(known);
  std::iota(added.begin(), added.end(), known + 1);
  const auto key_of = [&](uint16_t number) { return key((*this)[number]); };
  std::ranges::sort(added, {}, key_of);
  std::ranges::inplace_merge(ascending, ascending.begin() + known, {}, key_of);
}

template <class T>
uint16_t Sites::Numbered<T>::find(const auto& wanted, auto key) const {
  const auto key_of = [&](uint16_t number) { return key((*this)[number]); };
  const auto found = std::ranges::lower_bound(ascending, wanted, {}, key_of);
  return found != ascending.end() && key_of(*found) == wanted ? *found : 0;
}

size_t Sites::Site::subnets_below(uint64_t subnet) const {
  const auto value = [&](uint16_t number) { return subnets[number]; };
  return std::ranges::lower_bound(subnets.ascending, subnet, {}, value) - subnets.ascending.begin();
}

bool Sites::Site::has_prefix_of(uint64_t subnet) const {
  return subnets_below(prefix_of(subnet) << 16) < subnets_below((prefix_of(subnet) + 1) << 16);
}

uint16_t Sites::number_of(std::string_view site) const { return sites_->find(site, name_of); }

std::optional<Key> Sites::numbered(uint16_t site, Key address) const {
  if (site == 0) return std::nullopt;
  if (address.high == 0) return Key{upper_half(site, 0), address.low};
  const uint16_t subnet = (*sites_)[site]->subnets.find(address.high, std::identity());
  return subnet == 0 ? std::nullopt : std::optional(Key{upper_half(site, subnet), address.low});
}

size_t Sites::room_of(uint16_t site, size_t sixteenths) const {
  const size_t own = site == 0 ? 0 : (*sites_)[site]->subnets.values.size();
  const size_t in_all = kMostSubnetsInAll * sixteenths / 16;
  const size_t free_in_all = in_all - std::min(subnets_, in_all);
  const size_t most = std::clamp(own + free_in_all, kSureSubnets, kMostSubnets * sixteenths / 16);
  return most - std::min(own, most);
}

// Whether it refuses some subnets. That never ends.
bool Sites::is_full(uint16_t site) const {
  return site != 0 && site <= sites_->values.size() && room_of(site, 15) == 0;
}

bool Sites::has_all(const Enrolment& wanted) const {
  const uint16_t site = number_of(wanted.site);
  return std::ranges::all_of(
      wanted.subnets, [&](uint64_t subnet) { return numbered(site, {subnet, 0}).has_value(); });
}

std::optional<Enrolment> Sites::lacking(const Enrolment& wanted, Reserve reserve) const {
  const uint16_t site = number_of(wanted.site);
  if (site == 0 && sites_->values.size() == kMostSites) return std::nullopt;
  const size_t room = room_of(site, 16);
  const size_t room_for_any = reserve == Reserve::kKept ? room_of(site, 15) : room;
  Enrolment lacks{wanted.site};
  const auto is_planned = [&](uint64_t subnet) {
    return is_made_up(prefix_of(subnet)) || (site != 0 && (*sites_)[site]->has_prefix_of(subnet)) ||
           (!lacks.subnets.empty() && prefix_of(lacks.subnets.back()) == prefix_of(subnet));
  };
  for (const uint64_t subnet : wanted.subnets) {
    if (lacks.subnets.size() == room) break;
    if (numbered(site, {subnet, 0})) continue;
    if (lacks.subnets.size() < room_for_any || is_planned(subnet)) lacks.subnets.push_back(subnet);
  }
  return site != 0 && lacks.subnets.empty() ? std::nullopt : std::optional(std::move(lacks));
}

Sites Sites::with(const Enrolment& wanted, Reserve reserve) const {
  const std::optional<Enrolment> lacks = lacking(wanted, reserve);
  if (!lacks) return *this;
  const uint16_t number = number_of(wanted.site);
  Site site = number == 0 ? Site{wanted.site} : *(*sites_)[number];
  site.subnets.append(lacks->subnets, std::identity());
  const Shared<Site> made(std::move(site));
  Numbered<Shared<Site>> all = *sites_;
  if (number == 0) {
    all.append({&made, 1}, name_of);
  } else {
    all.values[number - 1] = made;
  }
  Sites next;
  next.sites_ = Shared(std::move(all));
  next.subnets_ = subnets_ + lacks->subnets.size();
  return next;
}

void Sites::place(std::string_view site, std::span<Key> addresses, Unnumbered unnumbered) const {
  const uint16_t number = number_of(site);
  check(number != 0, "the site is known");
  for (Key& address : addresses) {
    if (address.high == 0) {
      address.high = is_private(address) ? upper_half(number, 0) : 0;
    } else if (is_private(address)) {
      address = numbered(number, address)
                    .value_or(unnumbered == Unnumbered::kKept ? address : hashed(number, address));
    }
  }
}

Key Sites::key_of(Key address, std::string_view site) const {
  const uint16_t number = number_of(site);
  if (const std::optional<Key> key = numbered(number, address)) return *key;
  if (!is_full(number)) return {upper_half(0, 0), address.low};
  return is_hashed(address) ? Key{upper_half(0, number), address.low} : hashed(number, address);
}

// A key that has the mark and no number is an address that release 0.5.0 or earlier stored.
const Sites::Site* Sites::site_with(Key key) const {
  const uint64_t number = numbered_site_of(key);
  if (number == 0 || number > sites_->values.size()) return nullptr;
  const Site& site = *(*sites_)[number];
  return subnet_of(key) <= site.subnets.values.size() ? &site : nullptr;
}

Key Sites::in_order(Key key) const {
  const Site* site = subnet_of(key) == 0 ? nullptr : site_with(key);
  if (site == nullptr) return key;
  const uint64_t place = site->subnets_below(site->subnets[subnet_of(key)]) + 1;
  return {upper_half(site_of(key), place), key.low};
}

std::vector<KeyRange> Sites::in_order(const Network& network) const {
  if (network.site.empty()) return without_sited(network.addresses);
  const uint16_t number = number_of(network.site);
  if (number == 0) return {};
  const Site& site = *(*sites_)[number];
  const auto [first, last] = network.addresses;
  const uint64_t first_place = first.high == 0 ? 0 : site.subnets_below(first.high) + 1;
  // No private subnet is all ones.
  const uint64_t last_place = site.subnets_below(std::min(last.high, kAllOnes - 1) + 1);
  std::vector<KeyRange> ranges = hashed_within(number, network.addresses);
  if (last_place < first_place) return ranges;
  ranges.push_back(
      {{upper_half(number, first_place), first.low}, {upper_half(number, last_place), last.low}});
  return ranges;
}

std::vector<KeyRange> Sites::hashed_within(uint16_t site, KeyRange addresses) const {
  if (!is_full(site)) return {};
  const auto [first, last] = addresses;
  const auto around = [&](uint64_t low, uint64_t free_bits) {
    return KeyRange{{upper_half(0, site), low & ~free_bits},
                    {upper_half(0, site), low | free_bits}};
  };
  const uint64_t free_bits = first.low ^ last.low;
  std::vector<KeyRange> ranges;
  if (is_part_of_prefix(addresses) && is_private(first) && first.high != 0) {
    ranges.push_back(
        around(hashed(site, first).low, (first.high ^ last.high) << kHostBits | kHostMask));
  } else if (first.high != last.high) {
    for (const uint64_t byte : {0xfc, 0xfd, 0xfe}) {
      // Only the upper half of fe00::/8 is private.
      const Key start{byte << 56 | (byte == 0xfe ? uint64_t{1} << 55 : 0), 0};
      if (first <= start && last.high >= (start.high | kAllOnes >> 8))
        ranges.push_back(around(byte << 62, kAllOnes >> 2));
    }
  } else if (first.high == upper_half(0, 0)) {
    ranges.push_back(around(first.low, free_bits));
  } else if (!numbered(site, first) && (free_bits == kAllOnes || free_bits <= kHostMask)) {
    ranges.push_back(around(hashed(site, first).low, free_bits & kHostMask));
  }
  return ranges;
}

std::vector<KeyRange> Sites::doubtful_keys_of(const Network& network) const {
  const uint16_t site = number_of(network.site);
  const auto [first, last] = network.addresses;
  if (!is_private(first) || first.high == 0) return {};
  if (is_part_of_prefix(network.addresses)) return hashed_within(site, network.addresses);
  if (!hashed_within(site, network.addresses).empty()) return {};
  const uint64_t free_bits = first.high == last.high ? 0 : kAllOnes >> 8;
  return hashed_within(site, {{first.high & ~free_bits, 0}, {first.high | free_bits, kAllOnes}});
}

KeyRange Sites::stretch_from(Key place) const {
  const auto is_moved = [](const Site& site, uint64_t subnet) {
    return subnet != 0 && site.subnets.ascending[subnet - 1] != subnet;
  };
  if (const Site* site = site_with(place); site != nullptr && is_moved(*site, subnet_of(place))) {
    const uint64_t high = upper_half(site_of(place), site->subnets.ascending[subnet_of(place) - 1]);
    return {{high, place.low}, {high, kAllOnes}};
  }
  const Key from = std::max(place, Key{upper_half(1, 0), 0});
  uint64_t subnet = subnet_of(from);
  for (uint64_t number = site_of(from); number != 0 && number <= sites_->values.size(); ++number) {
    const Site& site = *(*sites_)[number];
    for (; subnet <= site.subnets.values.size(); ++subnet) {
      if (is_moved(site, subnet)) return {place, {upper_half(number, subnet) - 1, kAllOnes}};
    }
    subnet = 0;
  }
  return {place, {kAllOnes, kAllOnes}};
}

std::vector<KeyRange> Sites::keys_of(std::vector<Network> networks) const {
  std::vector<KeyRange> ranges;
  for (const Network& network : outermost(std::move(networks))) {
    for (const auto [first, last] : in_order(network)) {
      if (network.site.empty() || is_hashed(first)) {
        ranges.push_back({first, last});
        continue;
      }
      const std::vector<uint16_t>& subnets = site_with(first)->subnets.ascending;
      for (uint64_t place = subnet_of(first); place <= subnet_of(last); ++place) {
        const uint64_t high = upper_half(site_of(first), place == 0 ? 0 : subnets[place - 1]);
        ranges.push_back({{high, first.low}, {high, last.low}});
      }
    }
  }
  return ranges;
}

Host Sites::host_of(Key key) const {
  if (is_hashed(key) && is_full(site_of(key)))
    return {{upper_half(0, 0), key.low}, (*sites_)[site_of(key)]->name};
  const Site* site = site_with(key);
  if (site == nullptr) return {key};
  return {{subnet_of(key) == 0 ? 0 : site->subnets[subnet_of(key)], key.low}, site->name};
}

void Sites::append_host(std::string& out, Key key) const {
  const auto [address, site] = host_of(key);
  append_address(out, address);
  if (!site.empty()) out.append("@").append(site);
}

void Sites::write(wire::Writer& writer) const {
  writer.varint(sites_->values.size());
  for (const Shared<Site>& site : sites_->values) {
    writer.put(site->name);
    writer.put(site->subnets.values);
  }
}

Sites Sites::read(wire::Reader& reader) {
  Sites sites;
  std::vector<Shared<Site>> listed;
  for (size_t left = reader.count(); left > 0; --left) {
    Site site{reader.get<std::string>()};
    const auto subnets = reader.get<std::vector<uint64_t>>();
    if (subnets.size() > kMostSubnets || listed.size() == kMostSites) {
      throw Error(Code::kCorrupt, "there are too many sites or subnets");
    }
    site.subnets.append(subnets, std::identity());
    sites.subnets_ += subnets.size();
    listed.emplace_back(std::move(site));
  }
  Numbered<Shared<Site>> all;
  all.append(listed, name_of);
  sites.sites_ = Shared(std::move(all));
  return sites;
}

std::optional<Enrolment> enrolment_for(std::string_view site, std::span<const Key> sources,
                                       std::span<const Key> destinations) {
  bool has_private = false;
  std::vector<uint64_t> subnets;
  for (const std::span<const Key> addresses : {sources, destinations}) {
    for (const Key address : addresses) {
      if (address.high == 0 && has_private) continue;
      if (!is_private(address)) continue;
      has_private = true;
      if (address.high != 0) subnets.push_back(address.high);
    }
  }
  if (!has_private) return std::nullopt;
  std::ranges::sort(subnets);
  subnets.erase(std::ranges::unique(subnets).begin(), subnets.end());
  return Enrolment{std::string(site), std::move(subnets)};
}

}  // namespace tidecp::flows

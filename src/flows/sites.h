#pragma once

// A site is a network whose private addresses are its own, such as one customer's. A private host
// of a site has a key in a part of the address space that no packet may use:
//
//   high: kSiteMark (32 bits), the site's number (16), the number of its subnet (16)
//   low:  the lower half of the address
//
// A subnet is the upper half of an address. Number 0 is that of IPv4. Once a site is *full*, a host
// in a further subnet gets a *hashed* key:
//
//   high: kSiteMark (32 bits), zeros (16), the site's number (16)
//   low:  the last 2 bits of the address's first byte, a hash of its /48 (18), the next 16 bits,
//         and its last 28. Each of those two parts is mixed with a hash of the bits before it.
//
// journal/sites.md has the reasons.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/shared.h"
#include "flows/address.h"
#include "flows/network.h"

namespace tidecp::flows {

constexpr bool is_hashed(Key host) { return host.high >> 16 == kSiteMark << 16; }

// The same as site_of(), but zero for a hashed key. The keys with any other result are adjacent.
constexpr uint64_t numbered_site_of(Key host) {
  return is_sited(host) ? host.high >> 16 & 0xffff : 0;
}

// The number of the site that a host belongs to, or zero for none.
constexpr uint64_t site_of(Key host) {
  return is_hashed(host) ? host.high & 0xffff : numbered_site_of(host);
}

// What a batch needs to be known before its hosts can get their keys. Control records store it.
struct Enrolment {
  std::string site;
  std::vector<uint64_t> subnets;  // Those of IPv6, ascending.

  bool operator==(const Enrolment&) const = default;
};

// The sites and subnets that have a number. None is ever dropped or renumbered, so a key means the
// same in every later value. An immutable value, and cheap to copy.
class Sites {
 public:
  static constexpr size_t kMostSites = 0xffff;

  // A site gets no more subnets once it has kMostSubnets, or once it has kSureSubnets and all
  // together have kMostSubnetsInAll. Its hosts in further subnets then get hashed keys.
  static constexpr size_t kMostSubnets = 0xffff;
  static constexpr size_t kSureSubnets = 16;
  static constexpr size_t kMostSubnetsInAll = 1'000'000;

  // The last sixteenth of both limits can be kept from a flood of random sources. It then goes only
  // to subnets in a /48 that the site has already, or in one that a person would make up.
  enum class Reserve : uint8_t { kNone, kKept };

  bool empty() const { return sites_->values.empty(); }
  size_t numbers() const { return sites_->values.size() + subnets_; }  // It only grows.
  bool has(std::string_view site) const { return number_of(site) != 0; }

  // The part of `wanted` that with() would add, if any.
  std::optional<Enrolment> lacking(const Enrolment& wanted, Reserve reserve = Reserve::kNone) const;
  [[nodiscard]] Sites with(const Enrolment& wanted, Reserve reserve = Reserve::kNone) const;

  bool has_all(const Enrolment& wanted) const;  // Whether none of its hosts would be hashed.

  // Replaces each private address by the key of that host at a site that is known.
  // Releases before 0.8.0 left a host as it was where it is now hashed.
  enum class Unnumbered : uint8_t { kHashed, kKept };
  void place(std::string_view site, std::span<Key> addresses,
             Unnumbered unnumbered = Unnumbered::kHashed) const;

  // The key of a private address at a site. It also takes what append_host() writes for a
  // hashed key. If the site has no number, no stored host has the key.
  Key key_of(Key address, std::string_view site) const;

  // The keys of some networks' hosts. A network without a site includes no host of any site. They
  // are at most about as many as the networks and subnets.
  std::vector<KeyRange> keys_of(std::vector<Network> networks) const;

  // Whether keys_of() may be wrong about the hashed hosts of that network. It is right for a /8 or
  // a wider one, a /64, and a /100 or a narrower one. For a /48 to a /63 it has them all, and one
  // in 262,144 of those of other /48s. For the rest it has none.
  bool is_rough_for(const Network& network) const { return !doubtful_keys_of(network).empty(); }

  // The hashed keys among which those of such a network are.
  std::vector<KeyRange> doubtful_keys_of(const Network& network) const;

  // A key with its subnet's place in the order of addresses, in place of that subnet's number. Any
  // network is at most a few ranges of such keys. They change as subnets are added.
  Key in_order(Key key) const;
  std::vector<KeyRange> in_order(const Network& network) const;

  // The keys that in_order() takes to `place` and the places after it, for as long as they ascend
  // with no gap.
  KeyRange stretch_from(Key place) const;

  Host host_of(Key key) const;  // It borrows the name of its site.
  void append_host(std::string& out, Key key) const;

  void write(wire::Writer& writer) const;
  static Sites read(wire::Reader& reader);
  bool operator==(const Sites&) const = default;

 private:
  // Values that are numbered from 1 in the order of their arrival.
  template <class T>
  struct Numbered {
    std::vector<T> values;
    std::vector<uint16_t> ascending;  // The numbers, in the order of their values.

    const T& operator[](size_t number) const { return values[number - 1]; }
    void append(std::span<const T> more, auto key);
    uint16_t find(const auto& wanted, auto key) const;  // Zero if it is absent.
    bool operator==(const Numbered&) const = default;
  };

  struct Site {
    std::string name;
    Numbered<uint64_t> subnets;

    size_t subnets_below(uint64_t subnet) const;
    bool has_prefix_of(uint64_t subnet) const;
    bool operator==(const Site&) const = default;
  };

  static std::string_view name_of(const Shared<Site>& site) { return site->name; }
  uint16_t number_of(std::string_view site) const;
  size_t room_of(uint16_t site, size_t sixteenths) const;  // Within that share of the limits.
  bool is_full(uint16_t site) const;
  std::vector<KeyRange> hashed_within(uint16_t site, KeyRange addresses) const;
  std::optional<Key> numbered(uint16_t site, Key address) const;
  const Site* site_with(Key key) const;  // Null unless its site and subnet have a number.

  Shared<Numbered<Shared<Site>>> sites_;
  size_t subnets_ = 0;  // Of all sites.
};

// What a site needs to be known for these addresses, or nothing if none of them is private.
std::optional<Enrolment> enrolment_for(std::string_view site, std::span<const Key> sources,
                                       std::span<const Key> destinations);

}  // namespace tidecp::flows

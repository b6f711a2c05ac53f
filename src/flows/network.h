#pragma once

// Addresses and networks as users write them: 10.0.0.1, 10.0.0.0/8, or either with @SITE after it.

#include <span>
#include <string>
#include <string_view>

#include "base/key.h"

namespace tidecp::flows {

// The keys from `first` to `last`, both included.
struct KeyRange {
  Key first;
  Key last;

  bool contains(Key key) const { return first <= key && key <= last; }
  bool meets(KeyRange other) const { return first <= other.last && other.first <= last; }
  friend auto operator<=>(const KeyRange&, const KeyRange&) = default;
};

// Two networks are equal however they were written.
struct Network {
  KeyRange addresses;
  std::string site;  // Empty for none.

  friend auto operator<=>(const Network&, const Network&) = default;
};

// A host as users know it.
struct Host {
  Key address;
  std::string_view site;  // Empty for none.
};

// Takes a single address too. Throws kInvalid, also if it names a site and has no private address.
Network parse_network(std::string_view text);

// Throws kInvalid unless a site may have that name.
void check_site_name(std::string_view name);

// Whether different sites may use that address for different hosts.
bool is_private(Key address);
bool has_private(KeyRange addresses);
std::span<const KeyRange> private_networks();

}  // namespace tidecp::flows

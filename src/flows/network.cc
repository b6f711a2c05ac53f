#include "flows/network.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "flows/address.h"
#include "flows/number.h"
#include "flows/schema.h"

namespace tidecp::flows {
namespace {

constexpr size_t kMostNameBytes = 64;

constexpr uint64_t leading_ones(int count) {
  return count <= 0 ? 0 : ~uint64_t{0} << (64 - std::min(count, 64));
}

// The addresses that share their first `bits` of 128 with this one.
constexpr KeyRange around(Key address, int bits) {
  const Key mask{leading_ones(bits), leading_ones(bits - 64)};
  return {{address.high & mask.high, address.low & mask.low},
          {address.high | ~mask.high, address.low | ~mask.low}};
}

constexpr KeyRange ipv4_network(uint32_t first, uint32_t second, int bits) {
  return around(ipv4(first << 24 | second << 16), 96 + bits);
}

constexpr KeyRange ipv6_network(uint64_t first_group, int bits) {
  return around({first_group << 48, 0}, bits);
}

// Stored keys depend on this list, so it never changes.
constexpr std::array kPrivate = {
    ipv4_network(10, 0, 8),     ipv4_network(172, 16, 12),
    ipv4_network(192, 168, 16), ipv4_network(100, 64, 10),  // Shared address space.
    ipv4_network(169, 254, 16),                             // Link-local.
    ipv4_network(127, 0, 8),                                // Loopback.
    around({0, 1}, 128),                                    // Loopback.
    ipv6_network(0xfc00, 7),                                // Unique local.
    ipv6_network(0xfe80, 9),  // Link-local, and the former site-local.
};

std::optional<KeyRange> parse_addresses(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<Key> address = parse_address(text.substr(0, slash));
  if (!address) return std::nullopt;
  if (slash == text.npos) return KeyRange{*address, *address};
  const int most = text.find(':') < slash ? 128 : 32;
  const std::optional<uint8_t> bits = parse_number<uint8_t>(text.substr(slash + 1));
  if (!bits || *bits > most) return std::nullopt;
  return around(*address, *bits + 128 - most);
}

}  // namespace

Network parse_network(std::string_view text) {
  const size_t at = text.find('@');
  const std::optional<KeyRange> addresses = parse_addresses(text.substr(0, at));
  if (!addresses) {
    throw Error(Code::kInvalid, "{} is neither an address nor a CIDR network", excerpt(text));
  }
  if (at == text.npos) return {*addresses, ""};
  check_site_name(text.substr(at + 1));
  const KeyRange hashed = around({kSiteMark << 32, 0}, 64);  // As such hosts are written.
  if (!(hashed.contains(addresses->first) && hashed.contains(addresses->last)) &&
      !has_private(*addresses)) {
    throw Error(Code::kInvalid, "{} is public, so all sites share it: leave out {}",
                excerpt(text.substr(0, at)), text.substr(at));
  }
  return {*addresses, std::string(text.substr(at + 1))};
}

void check_site_name(std::string_view name) {
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  if (name.empty() || name.size() > kMostNameBytes || !std::ranges::all_of(name, is_allowed)) {
    throw Error(
        Code::kInvalid,
        "a site's name is 1 to {} ASCII letters, digits, dots, hyphens or underscores, not {}",
        kMostNameBytes, excerpt(name));
  }
}

std::span<const KeyRange> private_networks() { return kPrivate; }

bool has_private(KeyRange addresses) {
  return std::ranges::any_of(kPrivate, [&](KeyRange it) { return it.meets(addresses); });
}

bool is_private(Key address) {
  // Private and public hosts alternate at random, so no branch depends on the address.
  bool found = false;
  for (const auto& [first, last] : kPrivate) {
    found |= (address.high - first.high <= last.high - first.high) &
             (address.low - first.low <= last.low - first.low);
  }
  return found;
}

}  // namespace tidecp::flows

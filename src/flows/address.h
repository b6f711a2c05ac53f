#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/key.h"

namespace tidecp::flows {

// A host's key is its IPv6 address as a big-endian number. IPv4 hosts are ::ffff:a.b.c.d.
constexpr Key ipv4(uint32_t address) { return {0, 0xffff00000000U | address}; }
constexpr bool is_ipv4(Key key) { return key.high == 0 && key.low >> 32 == 0xffff; }

// The keys of sites' hosts begin with these 32 bits (see sites.h), so no batch may hold such an
// address. It would be multicast with a reserved flag and the reserved scope, which hosts must
// drop.
inline constexpr uint64_t kSiteMark = 0xfff0'71de;
inline constexpr const char* kHasSiteMark =
    "is in fff0:71de::/32, which is kept for the hosts of sites";
constexpr bool is_sited(Key key) { return key.high >> 32 == kSiteMark; }

std::optional<uint32_t> parse_ipv4(std::string_view text);
std::optional<Key> parse_ipv6(std::string_view text);

// Inline, so that the usual key stays in registers. Written to memory in halves and then read
// whole, it would stall the processor.
inline std::optional<Key> parse_address(std::string_view text) {
  if (const auto address = parse_ipv4(text)) return ipv4(*address);
  return parse_ipv6(text);
}

// The canonical text of RFC 5952, except that an IPv4-mapped address prints as IPv4.
void append_address(std::string& out, Key key);
std::string format_address(Key key);

}  // namespace tidecp::flows

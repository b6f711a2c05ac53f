#include "flows/address.h"

#include <arpa/inet.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "flows/number.h"

namespace tidecp::flows {
namespace {

// Several times as fast as inet_pton, and as strict: a leading zero could mean octal.
std::optional<Key> parse_ipv4(std::string_view text) {
  uint32_t address = 0;
  size_t at = 0;
  for (int part = 0; part < 4; ++part) {
    if (part > 0) {
      if (at == text.size() || text[at] != '.') return std::nullopt;
      ++at;
    }
    const size_t start = at;
    uint32_t octet = 0;
    for (; at < text.size() && at < start + 3 && text[at] >= '0' && text[at] <= '9'; ++at) {
      octet = octet * 10 + (text[at] - '0');
    }
    if (at == start || octet > 255 || (text[start] == '0' && at > start + 1)) return std::nullopt;
    address = address << 8 | octet;
  }
  if (at != text.size()) return std::nullopt;
  return ipv4(address);
}

std::optional<Key> parse_ipv6(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  std::array<unsigned char, 16> bytes{};
  if (text.size() >= terminated.size() || text.find('\0') != text.npos) return std::nullopt;
  text.copy(terminated.data(), text.size());
  if (inet_pton(AF_INET6, terminated.data(), bytes.data()) != 1) return std::nullopt;
  return Key{boost::endian::load_big_u64(&bytes[0]), boost::endian::load_big_u64(&bytes[8])};
}

}  // namespace

std::optional<Key> parse_address(std::string_view text) {
  if (const auto key = parse_ipv4(text)) return key;
  return parse_ipv6(text);
}

// Not inet_ntop, whose text for some addresses depends on the C library.
void append_address(std::string& out, Key key) {
  if (is_ipv4(key)) {
    for (int shift = 24; shift >= 0; shift -= 8) {
      append_number(out, static_cast<unsigned>(key.low >> shift & 0xff));
      if (shift > 0) out += '.';
    }
    return;
  }
  const auto group = [key](int i) {
    return static_cast<uint16_t>((i < 4 ? key.high : key.low) >> (48 - 16 * (i % 4)));
  };
  int gap_start = -1;
  int gap_size = 1;  // A single zero is not shortened.
  for (int i = 0, zeros = 0; i < 8; ++i) {
    zeros = group(i) == 0 ? zeros + 1 : 0;
    if (zeros <= gap_size) continue;
    gap_size = zeros;
    gap_start = i + 1 - zeros;
  }
  for (int i = 0; i < 8; ++i) {
    if (i == gap_start) {
      out += i == 0 ? "::" : ":";
      i += gap_size - 1;
      continue;
    }
    char digits[4];
    out.append(digits, std::to_chars(digits, digits + 4, group(i), 16).ptr - digits);
    if (i < 7) out += ':';
  }
}

std::string format_address(Key key) {
  std::string text;
  append_address(text, key);
  return text;
}

}  // namespace tidecp::flows

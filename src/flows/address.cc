#include "flows/address.h"

#include <arpa/inet.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "flows/number.h"
#include "flows/scan.h"

namespace tidecp::flows {

// Far faster than inet_pton, and as strict: a leading zero could mean octal. The first eight bytes
// hold two octets with the dots after them, and the last eight the other two with the dots before.
// The lengths of octets cannot be predicted, so no branch depends on them.
std::optional<uint32_t> parse_ipv4(std::string_view text) {
  const int size = static_cast<int>(text.size());
  if (text.size() < 7 || text.size() > 15) return std::nullopt;
  const char* const end = text.data() + size;
  const uint64_t zeros = in_each_byte('0');
  uint64_t front = load<uint32_t>(&text[0]) | uint64_t{load<uint32_t>(&text[3])} << 24;
  uint64_t back = front << 8;
  if (size > 7) [[likely]] {
    front = load<uint64_t>(&text[0]);
    back = load<uint64_t>(end - 8);
  }
  const uint64_t early = non_digits(front ^ zeros);
  const uint64_t late = non_digits(back ^ zeros);
  const int dot1 = std::countr_zero(early) / 8;
  const int dot2 = std::countr_zero(early & (early - 1)) / 8;
  const int size4 = std::countl_zero(late) / 8;
  const int size3 = std::countl_zero(late ^ std::bit_floor(late)) / 8 - size4 - 1;
  const int size2 = dot2 - dot1 - 1;
  const auto longest = std::max<unsigned>({dot1 - 1U, size2 - 1U, size3 - 1U, size4 - 1U}) + 1ULL;
  if (longest > 3 || dot2 + size3 + size4 + 2 != size) {
    return std::nullopt;
  }

  uint32_t address = 0;
  uint32_t faults = (text[dot1] ^ '.') | (text[dot2] ^ '.') | (end[-size4 - 1] ^ '.');
  const auto take_octet = [&](uint64_t word, int digits) {
    const auto first = static_cast<uint32_t>(word ^ zeros);
    const uint32_t aligned = first << 8 * (4 - digits);
    const uint32_t octet =
        (aligned >> 8 & 0xff) * 100 + (aligned >> 16 & 0xff) * 10 + (aligned >> 24);
    faults |= (octet >> 8) | (((first & 0xff) == 0) & (digits > 1));
    address = address << 8 | octet;
  };
  take_octet(front, dot1);
  take_octet(front >> 8 * (dot1 + 1), size2);
  take_octet(back >> 8 * (7 - size4 - size3), size3);
  take_octet(back >> 8 * (8 - size4), size4);
  if (faults != 0) return std::nullopt;
  return address;
}

std::optional<Key> parse_ipv6(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  std::array<unsigned char, 16> bytes{};
  if (text.size() >= terminated.size() || text.find('\0') != text.npos) return std::nullopt;
  text.copy(terminated.data(), text.size());
  if (inet_pton(AF_INET6, terminated.data(), bytes.data()) != 1) return std::nullopt;
  return Key{boost::endian::load_big_u64(&bytes[0]), boost::endian::load_big_u64(&bytes[8])};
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

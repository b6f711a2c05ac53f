#pragma once

// Looks at text many bytes at a time. Nothing here reads outside the text that it is given.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

namespace tidecp::flows {

static_assert(std::endian::native == std::endian::little, "the first byte of a word is its lowest");

inline constexpr size_t kBlockBytes = 16;
using Block = unsigned char __attribute__((ext_vector_type(kBlockBytes)));

template <class Word>
Word load(const char* from) {
  Word word;
  std::memcpy(&word, from, sizeof word);
  return word;
}

// Bit i is set if `test` holds for byte i of the block that begins at `at`. `test` compares a whole
// Block. Bytes past the end of the text give no bit.
template <class Test>
uint32_t matches(std::string_view text, size_t at, Test test) {
  const auto bits = [&](const char* from) {
    using Mask = bool __attribute__((ext_vector_type(kBlockBytes)));
    const Mask mask = __builtin_convertvector(test(load<Block>(from)), Mask);
    return uint32_t{__builtin_bit_cast(uint16_t, mask)};
  };
  if (text.size() >= kBlockBytes) [[likely]] {
    const size_t from = std::min(at, text.size() - kBlockBytes);
    return bits(text.data() + from) >> (at - from);
  }
  char padded[kBlockBytes] = {};
  text.copy(padded, text.size());
  return bits(padded) & ((1U << text.size()) - 1);
}

// The position of the first byte for which `test` holds, or the size of the text.
template <class Test>
size_t find_byte(std::string_view text, Test test) {
  for (size_t at = 0; at < text.size(); at += kBlockBytes) {
    if (const uint32_t bits = matches(text, at, test)) return at + std::countr_zero(bits);
  }
  return text.size();
}

constexpr uint64_t in_each_byte(uint8_t byte) { return 0x0101010101010101U * byte; }

// Of a word of text from which '0' was taken by exclusive or: the top bit of each byte that was no
// digit. A byte outside ASCII may also mark the next one.
constexpr uint64_t non_digits(uint64_t word) {
  return ((word + in_each_byte(0x80 - 10)) | word) & in_each_byte(0x80);
}

// The number that one to eight digits spell.
inline std::optional<uint32_t> parse_few_digits(std::string_view text) {
  const size_t size = text.size();
  if (size - 1 >= 8) return std::nullopt;
  // Loads that overlap cover every length.
  const auto byte = [&](size_t at) { return uint64_t{load<uint8_t>(&text[at])} << 8 * at; };
  const auto four = [&](size_t at) { return uint64_t{load<uint32_t>(&text[at])} << 8 * at; };
  uint64_t word = size >= 4 ? four(0) | four(size - 4) : byte(0) | byte(size / 2) | byte(size - 1);
  word = (word ^ in_each_byte('0')) << 8 * (8 - size);
  if (non_digits(word) != 0) return std::nullopt;
  // Neighbours are joined into numbers of two digits, then four, then eight.
  word = (word * 10 + (word >> 8)) & 0x00ff00ff00ff00ff;
  word = (word * 100 + (word >> 16)) & 0x0000ffff0000ffff;
  return static_cast<uint32_t>(word * 10'000 + (word >> 32));
}

}  // namespace tidecp::flows

#include "tensor/columns/planes.h"

#include <algorithm>
#include <bitset>

#include "base/bytes.h"

namespace tidecp::tensor {
namespace {

enum class Form : uint8_t { kConstant, kPlain, kCompressed };

// So many random bytes have 162 different values, give or take five.
constexpr size_t kSample = 256;
constexpr size_t kRandomValues = 140;

bool seems_random(BytesView plane) {
  std::bitset<256> seen;
  for (size_t i = 0; i < kSample; ++i)
    seen.set(static_cast<uint8_t>(plane[i * plane.size() / kSample]));
  return seen.count() > kRandomValues;
}

}  // namespace

void write_planes(wire::Writer& writer, std::span<const uint32_t> numbers) {
  if (numbers.empty()) return;
  uint32_t varying = 0;
  for (const uint32_t number : numbers) varying |= number ^ numbers[0];
  Bytes plane(numbers.size(), '\0');
  for (int shift = 0; shift < 32; shift += 8) {
    if (static_cast<uint8_t>(varying >> shift) == 0) {
      writer.put(Form::kConstant);
      writer.put(static_cast<uint8_t>(numbers[0] >> shift));
      continue;
    }
    std::ranges::transform(numbers, plane.begin(),
                           [shift](uint32_t number) { return static_cast<char>(number >> shift); });
    const bool is_plain = plane.size() < kSample || seems_random(plane);
    writer.put(is_plain ? Form::kPlain : Form::kCompressed);
    is_plain ? writer.put(plane) : writer.put(compress(plane));
  }
}

void read_planes(wire::Reader& reader, std::span<uint32_t> numbers) {
  if (numbers.empty()) return;
  std::ranges::fill(numbers, 0);
  for (int shift = 0; shift < 32; shift += 8) {
    const auto form = reader.get<Form>();
    if (form == Form::kConstant) {
      const uint32_t bits = uint32_t{reader.get<uint8_t>()} << shift;
      if (bits == 0) continue;
      for (uint32_t& number : numbers) number |= bits;
      continue;
    }
    BytesView plane = reader.raw(reader.count());
    Bytes decompressed;
    if (form == Form::kCompressed) plane = decompressed = decompress(plane, numbers.size());
    if (form > Form::kCompressed || plane.size() != numbers.size())
      throw Error(Code::kCorrupt, "a plane does not fit its column");
    std::ranges::transform(numbers, plane, numbers.begin(), [shift](uint32_t number, char byte) {
      return number | uint32_t{static_cast<uint8_t>(byte)} << shift;
    });
  }
}

}  // namespace tidecp::tensor

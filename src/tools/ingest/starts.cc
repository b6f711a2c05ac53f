#include "tools/ingest/starts.h"

#include <charconv>

namespace tidecp::ingest {
namespace {

constexpr size_t kNameDigits = 16;

}  // namespace

void Starts::learn(Destination& destination, const std::string& sensor) {
  for (const std::string& producer : destination.producers(sensor + '-')) {
    const std::string_view digits = std::string_view(producer).substr(sensor.size() + 1);
    uint64_t name = 0;
    const auto parsed = std::from_chars(digits.data(), digits.data() + digits.size(), name, 16);
    if (parsed.ptr == digits.data() + kNameDigits) known.insert(name);
  }
}

std::string producer_of(std::string_view sensor, uint64_t name, size_t rival) {
  const std::string producer = fmt::format("{}-{:0{}x}", sensor, name, kNameDigits);
  return rival == 0 ? producer : fmt::format("{}-{}", producer, rival);
}

}  // namespace tidecp::ingest

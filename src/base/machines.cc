#include "base/machines.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/bytes.h"

namespace tidecp {

std::string machine_at(std::string_view address) {
  return fmt::format("{:08x}", static_cast<uint32_t>(checksum(address)));
}

std::string machines_text(const Machines& machines) {
  const auto end = std::ranges::next(machines.begin(), kMachinesInHeader, machines.end());
  return fmt::format("{}", fmt::join(machines.begin(), end, ","));
}

Machines parse_machines(std::string_view text) {
  Machines machines;
  for (const auto name : std::views::split(text, ',')) machines.emplace(name.begin(), name.end());
  return machines;
}

}  // namespace tidecp

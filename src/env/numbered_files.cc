#include "env/numbered_files.h"

#include <algorithm>
#include <charconv>

namespace tidecp {

std::vector<uint64_t> numbered_files(Disk& disk, std::string_view prefix) {
  std::vector<uint64_t> numbers;
  for (std::string_view name : disk.list()) {
    if (!name.starts_with(prefix)) continue;
    name.remove_prefix(prefix.size());
    uint64_t number = 0;
    std::from_chars(name.begin(), name.end(), number);
    if (name == std::to_string(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace tidecp

#include "testing/fuzz/target.h"

#include <algorithm>

#include "base/error.h"

// Every checksum is zero in these programs, so that mutated files reach the decoders behind them.
// NOLINTBEGIN(bugprone-reserved-identifier): the linker's --wrap fixes the name.
extern "C" uint64_t __wrap_XXH3_64bits_withSeed(const void*, size_t, uint64_t) { return 0; }
extern "C" uint64_t __wrap_XXH3_64bits_withSeed_dispatch(const void*, size_t, uint64_t) {
  return 0;
}
// NOLINTEND(bugprone-reserved-identifier)

namespace tidecp::fuzz {

bool Target::run(BytesView input) const {
  try {
    consume(input);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt && error.code() != Code::kInvalid) throw;
    return false;
  }
}

Targets all_targets() {
  Targets all;
  for (const auto group : {message_targets, cluster_targets, parcel_targets, file_targets,
                           sealed_targets, value_targets, text_targets, parser_targets}) {
    std::ranges::move(group(), std::back_inserter(all));
  }
  return all;
}

}  // namespace tidecp::fuzz

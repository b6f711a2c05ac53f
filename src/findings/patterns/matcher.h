#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// Finds the pattern of its site that a block belongs to. Their sum should be nearly of rank one, so
// they share an anchor or are alike in two modes, and have cells of much the same size.
class Matcher {
 public:
  explicit Matcher(uint64_t period_seconds) : period_seconds_(period_seconds) {}

  // Gives the block of a pattern by its number, or null if that is no longer to be matched.
  using Blocks = absl::FunctionRef<const Block*(size_t number)>;

  // The pattern has gained this block.
  void add(size_t number, uint64_t site, const Block& block);

  std::optional<size_t> find(uint64_t site, const Block& block, Blocks blocks) const;

 private:
  uint64_t period_seconds_;
  absl::flat_hash_map<uint64_t, std::vector<size_t>> numbers_;  // By signature.
};

}  // namespace tidecp::patterns

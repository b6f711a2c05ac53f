#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// Finds the pattern that a block belongs to: one of its site that has one of its anchors, or whose
// labels are much alike in two modes.
class Matcher {
 public:
  // Gives the block of a pattern by its number, or null if that is no longer to be matched.
  using Blocks = absl::FunctionRef<const Block*(size_t number)>;

  // The pattern has gained this block.
  void add(size_t number, uint64_t site, const Block& block);

  std::optional<size_t> find(uint64_t site, const Block& block, Blocks blocks) const;

 private:
  absl::flat_hash_map<uint64_t, std::vector<size_t>> by_anchor_;
  absl::flat_hash_map<uint64_t, std::vector<size_t>> by_labels_;
};

}  // namespace tidecp::patterns

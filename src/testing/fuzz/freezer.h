#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::fuzz {

// Keeps copies of this process, each frozen at one moment of a long run. An input then costs a fork
// and what follows that moment, and not the run up to it. The copies end with this process.
class Freezer {
 public:
  Freezer();
  Freezer(const Freezer&) = delete;

  // Leaves a copy frozen here, and returns nothing. In each thawed copy it returns the input.
  std::optional<BytesView> freeze();

  // Ends a thawed copy.
  [[noreturn]] void finish();

  // Thaws a copy of the n-th moment, waits for its finish(), and takes over the coverage that it
  // reached. Aborts if it ends in any other way.
  void thaw(size_t moment, BytesView input);

 private:
  struct Board;

  Board& board_;
  size_t moments_ = 0;
};

}  // namespace tidecp::fuzz

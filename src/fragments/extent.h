#pragma once

#include "fragments/receipt.h"

namespace tidecp::fragments {

// Some bytes of an object in the ledger's ObjectBook, such as one file. It stays right however the
// object is repaired or coded again.
struct Extent {
  ObjectId object;
  uint64_t offset = 0;
  uint64_t bytes = 0;

  friend auto operator<=>(const Extent&, const Extent&) = default;
};

}  // namespace tidecp::fragments

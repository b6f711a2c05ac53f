#pragma once

#include "base/bytes.h"
#include "base/error.h"

namespace tidecp {

// Some bytes of a cold block of spill.h. They may lie on the disk for months, and rot there. That
// ends the process, whose next start reads them from a file with checksums, or from other nodes.
class ColdView {
 public:
  ColdView() : ColdView(BytesView()) {}
  explicit ColdView(BytesView bytes) : bytes_(bytes), checksum_(checksum(bytes)) {}

  size_t size() const { return bytes_.size(); }
  BytesView checked() const {
    check(checksum(bytes_) == checksum_, "the disk gives back the bytes that spilled to it");
    return bytes_;
  }

 private:
  BytesView bytes_;
  uint64_t checksum_;
};

}  // namespace tidecp

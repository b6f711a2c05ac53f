#pragma once

#include "base/error.h"
#include "env/env.h"

namespace tidecp {

// The base of a File that is only ever read.
class ReadOnlyFile : public File {
 public:
  void write(uint64_t /*offset*/, BytesView /*bytes*/) final { refuse(); }
  void truncate(uint64_t /*size*/) final { refuse(); }
  void reserve(uint64_t /*size*/) final { refuse(); }
  void sync() final {}

 private:
  static void refuse() { crash("a read-only file is not written"); }
};

}  // namespace tidecp

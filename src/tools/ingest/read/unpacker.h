#pragma once

#include <memory>

#include "base/types.h"

namespace tidecp::ingest {

// Unpacks gzip or zstd, in any number of members one after another.
class Unpacker {
 public:
  // So many bytes at the start of a file tell whether it is packed.
  static constexpr size_t kMagicBytes = 4;

  // Whether more bytes may yet show that a file which begins with `start` is packed.
  static bool may_become_magic(BytesView start);

  // Null if a file that begins with `start` is not packed.
  static std::unique_ptr<Unpacker> of(BytesView start);

  virtual ~Unpacker() = default;

  // Takes some bytes from the front of `packed`, and appends their text to `out`. Returns whether
  // it did either. Throws kCorrupt.
  virtual bool unpack(Bytes& packed, Bytes& out) = 0;

  // Whether to end here would be to end early.
  virtual bool is_in_member() const = 0;

  virtual std::string_view name() const = 0;
};

}  // namespace tidecp::ingest

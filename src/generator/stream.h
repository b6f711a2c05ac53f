#pragma once

#include <memory>
#include <vector>

#include "generator/spec.h"
#include "tensor/entries.h"

namespace tidecp::generator {

// A stream of flows in which each entry is a function of the spec and the entry's number, so that
// batches can be made in any order, on any machine. Immutable and thread-safe.
class Stream {
 public:
  // Throws kInvalid if the spec is out of range.
  explicit Stream(const Spec& spec);

  const Spec& spec() const { return spec_; }
  uint64_t batches() const {
    return (spec_.entries + spec_.batch_entries - 1) / spec_.batch_entries;
  }

  // Keys are those of flows::Schema(): src, dst, port and the start of the hour.
  tensor::Entries batch(uint64_t number) const;

 private:
  Spec spec_;
};

}  // namespace tidecp::generator

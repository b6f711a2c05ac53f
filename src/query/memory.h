#pragma once

#include <atomic>
#include <utility>

#include "base/error.h"

namespace tidecp::query {

// The bytes that a node's queries share. Thread-safe.
class Memory {
 public:
  // A part of them, which starts empty. It borrows the memory.
  class Lease {
   public:
    explicit Lease(Memory& memory) : memory_(memory) {}
    Lease(Lease&& other) noexcept
        : memory_(other.memory_), bytes_(std::exchange(other.bytes_, 0)) {}
    ~Lease() { memory_.used_ -= bytes_; }

    // Throws kBusy if all leases would then be more than the memory.
    void resize(size_t bytes) {
      if (bytes == bytes_) return;
      const size_t before = std::exchange(bytes_, bytes);
      memory_.used_ += bytes - before;
      if (memory_.used_ > memory_.capacity_ && bytes > before) {
        throw Error(Code::kBusy,
                    "a node has no memory left for queries: try again, or narrow this one");
      }
    }

   private:
    Memory& memory_;
    size_t bytes_ = 0;
  };

  explicit Memory(size_t capacity) : capacity_(capacity) {}

  size_t used() const { return used_; }
  void set_capacity(size_t bytes) { capacity_ = bytes; }

 private:
  std::atomic<size_t> capacity_;
  std::atomic<size_t> used_ = 0;
};

}  // namespace tidecp::query

#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace tidecp::tensor {

// Aligned to a cache line. Large blocks ask for huge pages, because they are read at random.
void* allocate_aligned(size_t bytes);
void free_aligned(void* memory);

template <class T>
struct BufferAllocator {
  using value_type = T;

  BufferAllocator() = default;
  template <class U>
  explicit BufferAllocator(const BufferAllocator<U>& /*other*/) {}

  T* allocate(size_t items) { return static_cast<T*>(allocate_aligned(items * sizeof(T))); }
  void deallocate(T* items, size_t /*size*/) { free_aligned(items); }

  template <class U>
  void construct(U* item) {
    ::new (static_cast<void*>(item)) U;
  }

  bool operator==(const BufferAllocator&) const = default;
};

// A vector for bulk data. Unless given a value, new items are left uninitialised.
template <class T>
using Buffer = std::vector<T, BufferAllocator<T>>;

}  // namespace tidecp::tensor

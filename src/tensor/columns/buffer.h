#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace tidecp::tensor {

// Aligned to a cache line. Large blocks ask for huge pages, because they are read at random.
void* allocate_buffer(size_t bytes);
void free_buffer(void* memory, size_t bytes);

template <class T>
struct BufferAllocator {
  using value_type = T;

  BufferAllocator() = default;
  template <class U>
  explicit BufferAllocator(const BufferAllocator<U>& /*other*/) {}

  T* allocate(size_t items) { return static_cast<T*>(allocate_buffer(items * sizeof(T))); }
  void deallocate(T* items, size_t size) { free_buffer(items, size * sizeof(T)); }

  template <class U>
  void construct(U* item) {
    ::new (static_cast<void*>(item)) U;
  }

  bool operator==(const BufferAllocator&) const = default;
};

// A vector for bulk data. Unless given a value, new items are left uninitialised.
template <class T>
using Buffer = std::vector<T, BufferAllocator<T>>;

// Uninitialised bytes, aligned to a cache line. A large block that is to live long is a mapping of
// its own. Among the allocator's huge pages it would leave a hole when freed, which counts as free
// memory until the kernel makes those pages whole again.
class Pages {
 public:
  explicit Pages(size_t bytes, bool lives_long = true);
  Pages(const Pages&) = delete;
  ~Pages();

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

  // Of all blocks in this process that are mappings of their own.
  static size_t mapped_bytes();

 private:
  std::byte* data_ = nullptr;
  size_t size_;
  bool mapped_ = false;
};

}  // namespace tidecp::tensor

#include "tensor/buffer.h"

#include <sys/mman.h>

#include <cstdlib>
#include <memory>
#include <new>

namespace tidecp::tensor {

void* allocate_aligned(size_t bytes) {
  constexpr size_t kCacheLine = 64;
  constexpr size_t kHugePage = size_t{2} << 20;
  void* memory = nullptr;
  // Asking for the alignment of a huge page would keep jemalloc from reusing freed memory.
  if (posix_memalign(&memory, kCacheLine, bytes) != 0) throw std::bad_alloc();
  void* pages = memory;
  if (std::align(kHugePage, kHugePage, pages, bytes) != nullptr) {
    madvise(pages, bytes - bytes % kHugePage, MADV_HUGEPAGE);  // Only a hint.
  }
  return memory;
}

void free_aligned(void* memory) { std::free(memory); }

}  // namespace tidecp::tensor

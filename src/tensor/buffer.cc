#include "tensor/buffer.h"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

namespace tidecp::tensor {

void* allocate_aligned(size_t bytes) {
  constexpr size_t kCacheLine = 64;
  constexpr size_t kHugePage = size_t{2} << 20;
  const bool huge = bytes >= kHugePage;
  void* memory = nullptr;
  if (posix_memalign(&memory, huge ? kHugePage : kCacheLine, bytes) != 0) throw std::bad_alloc();
  if (huge) madvise(memory, bytes - bytes % kHugePage, MADV_HUGEPAGE);  // Only a hint.
  return memory;
}

void free_aligned(void* memory) { std::free(memory); }

}  // namespace tidecp::tensor

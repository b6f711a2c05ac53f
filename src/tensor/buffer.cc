#include "tensor/buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <memory>
#include <new>

namespace tidecp::tensor {
namespace {

constexpr size_t kHugePage = size_t{2} << 20;
constexpr size_t kLeastMappedBytes = size_t{512} << 10;

// Half of what Linux usually allows a process.
constexpr int kMostMappings = 32'768;
std::atomic<int> mappings = 0;

// It starts at a huge page, and its last part gets small ones. Null if there is no room.
std::byte* map(size_t bytes) {
  const size_t page = getpagesize();
  bytes = (bytes + page - 1) / page * page;
  size_t room = bytes < kHugePage ? bytes : bytes + kHugePage;
  void* const start =
      mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  void* aligned = start;
  if (bytes >= kHugePage) {
    std::align(kHugePage, bytes, aligned, room);
    if (aligned != start) munmap(start, bytes + kHugePage - room);
    munmap(static_cast<std::byte*>(aligned) + bytes, room - bytes);
  }
  madvise(aligned, bytes, MADV_HUGEPAGE);  // Both are only hints.
  madvise(aligned, bytes, MADV_POPULATE_WRITE);
  return static_cast<std::byte*>(aligned);
}

}  // namespace

void* allocate_aligned(size_t bytes) {
  constexpr size_t kCacheLine = 64;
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

Pages::Pages(size_t bytes, bool lives_long) : size_(bytes) {
  if (lives_long && bytes >= kLeastMappedBytes && mappings < kMostMappings) data_ = map(bytes);
  mapped_ = data_ != nullptr;
  if (mapped_) {
    ++mappings;
  } else {
    data_ = static_cast<std::byte*>(allocate_aligned(bytes));
  }
}

Pages::~Pages() {
  if (mapped_) {
    munmap(data_, size_);
    --mappings;
  } else {
    free_aligned(data_);
  }
}

}  // namespace tidecp::tensor

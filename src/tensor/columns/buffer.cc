#include "tensor/columns/buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <new>

#include "base/parallel.h"
#include "base/spill.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kHugePage = size_t{2} << 20;
constexpr size_t kLeastMappedBytes = size_t{512} << 10;

// Half of what Linux usually allows a process.
constexpr int kMostMappings = 32'768;
std::atomic<int> mappings = 0;
std::atomic<size_t> bytes_in_mappings = 0;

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

// Freed buffers of one size. Those from 16 KiB to 512 KiB are mostly scratch columns, which come
// and go many times in a loop. The allocator takes a shared lock and about a microsecond for each,
// and gives back memory that has left the processor's cache.
struct alignas(64) Spares {
  static constexpr int kLeastBits = 15;
  static constexpr int kMostBits = 19;
  static constexpr size_t kBytesPerThread = size_t{1} << 20;

  // Null if buffers of that size are not kept.
  static Spares* of(size_t bytes) {
    // They are never destroyed, since threads may outlive main().
    static auto& all = *new std::array<Spares, kMostBits - kLeastBits + 1>;
    const size_t place = std::bit_width(bytes - 1) - kLeastBits;
    return place < all.size() ? &all[place] : nullptr;
  }

  std::mutex mutex;
  std::vector<void*> buffers;
};

}  // namespace

// Nobody waits for the lock, since a thread of the lowest priority may hold it.
void* allocate_buffer(size_t bytes) {
  if (void* const spilled = spill::allocate(bytes)) return spilled;
  Spares* const spares = Spares::of(bytes);
  if (spares == nullptr) return allocate_aligned(bytes);
  if (const std::unique_lock lock(spares->mutex, std::try_to_lock);
      lock && !spares->buffers.empty()) {
    void* const memory = spares->buffers.back();
    spares->buffers.pop_back();
    return memory;
  }
  return allocate_aligned(std::bit_ceil(bytes));
}

void free_buffer(void* memory, size_t bytes) {
  if (Spares* const spares = Spares::of(bytes)) {
    const size_t most = Spares::kBytesPerThread * thread_count() / std::bit_ceil(bytes);
    const std::unique_lock lock(spares->mutex, std::try_to_lock);
    if (lock && spares->buffers.size() < most) return spares->buffers.push_back(memory);
  }
  if (bytes < spill::kLeastBlockBytes || !spill::release(memory)) std::free(memory);
}

Pages::Pages(size_t bytes, bool lives_long)
    : data_(static_cast<std::byte*>(spill::allocate(bytes))), size_(bytes) {
  if (data_ != nullptr) return;
  if (lives_long && bytes >= kLeastMappedBytes && mappings < kMostMappings) data_ = map(bytes);
  mapped_ = data_ != nullptr;
  if (mapped_) {
    ++mappings;
    bytes_in_mappings += size_;
  } else {
    data_ = static_cast<std::byte*>(allocate_aligned(bytes));
  }
}

size_t Pages::mapped_bytes() { return bytes_in_mappings; }

Pages::~Pages() {
  if (mapped_) {
    munmap(data_, size_);
    --mappings;
    bytes_in_mappings -= size_;
  } else if (size_ < spill::kLeastBlockBytes || !spill::release(data_)) {
    std::free(data_);
  }
}

}  // namespace tidecp::tensor

#pragma once

// Large blocks *spill* when the process has no memory left for them: each becomes a mapping of a
// file with no name. Its pages are then page cache, which the kernel writes out instead of killing
// the process. Nothing spills until start() is called. All functions are thread-safe.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

namespace tidecp::spill {

inline constexpr size_t kLeastBlockBytes = size_t{1} << 20;

// Call it once, before any other thread allocates a large block. The files go in `folder`, as
// long as `is_within_quota` says that it may hold bytes(). Any thread may ask that, under any lock.
// `heap_bytes` is what the allocator has given out, of which some may not be resident yet.
void start(const std::string& folder, size_t most_resident_bytes,
           std::function<bool()> is_within_quota, size_t (*heap_bytes)() = nullptr);

// Arrays of cells and rows spill first, since they are worked on in order.
enum Kind : uint8_t { kArray, kOther };

struct Ceilings {
  // A block spills if it would take the memory that has no file behind it past that of its kind.
  size_t arrays = SIZE_MAX;
  size_t others = SIZE_MAX;

  size_t cold = SIZE_MAX;  // Likewise, for those that are cold.
};
void set_ceilings(const Ceilings& ceilings);

// Says what the blocks are for that this thread allocates while it lives.
class Scope {
 public:
  enum Purpose : uint8_t {
    kNeeded,
    kCold,      // They are kept for long, and seldom read.
    kOptional,  // For an array that can neither fit nor spill, allocate() throws NoRoom.
  };

  explicit Scope(Purpose purpose);
  Scope(const Scope&) = delete;
  ~Scope();

 private:
  Purpose outer_;
};

struct NoRoom : std::exception {};

// Returns null if the block should lie in memory, or must because the disk has no room for it.
void* allocate(size_t bytes, Kind kind = kArray);

// Returns false if that block did not come from allocate().
bool release(void* block);

// Hands the spilled pages back to the page cache if the process is too large. They keep their
// content. It costs nothing unless something has spilled, so call it between small steps of work.
// A thread of its own calls it during the longer ones.
void trim();

// The *reserve* is room on the disk that is set aside in a file, and lent to needed blocks when the
// disk is full. This sets its size, but adds at most `spare_bytes` to it. It waits for the disk.
void set_reserve(size_t bytes, size_t spare_bytes);

bool has_started();
size_t bytes();  // On the disk: the blocks that have spilled, and the rest of the reserve.

}  // namespace tidecp::spill

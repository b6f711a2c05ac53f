#include "base/spill.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <sstream>
#include <thread>
#include <utility>

#include "base/error.h"

namespace tidecp::spill {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::microseconds kBetweenTrims{250};
constexpr size_t kLeastGainOneIn = 32;  // A trim waits until it can free this part of the memory.

// A caller may reserve so many blocks before it fills any. Only the allocator knows of those, and
// to ask it takes time.
constexpr size_t kMostUnfilledBlocks = 64;

constexpr size_t kMostHeadroom = 64 << 20;
constexpr size_t kMostProgramGrowth = 256 << 10;  // From one trim to the next.

// The thread that trims sleeps for as long as the process needs to reach its limit at this speed.
constexpr size_t kBytesMappedInMicrosecond = 16 << 10;
constexpr std::chrono::microseconds kLeastSleep{500};

// Few other blocks start at a multiple of this, so freeing those takes no lock.
constexpr size_t kAlignment = size_t{2} << 20;

thread_local Scope::Purpose purpose = Scope::kNeeded;

struct Size {
  size_t resident = 0;
  size_t anonymous = 0;
};

int open_nameless(const std::string& folder) {
  return open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR);
}

// Its file is cut just before a block's is made, and grows again as soon as that is gone.
class Reserve {
 public:
  explicit Reserve(const std::string& folder) : file_(open_nameless(folder)) {}

  size_t held() const { return held_; }

  void set(size_t bytes, size_t spare_bytes) {
    const std::scoped_lock lock(mutex_);
    resize(std::min(bytes - std::min(bytes, lent_), held_ + spare_bytes));
  }

  // Returns how much it has freed, which may be less.
  size_t lend(size_t bytes) {
    const std::scoped_lock lock(mutex_);
    const size_t before = held_;
    resize(before - std::min(before, bytes + kFileOverhead));
    lent_ += before - held_;
    return before - held_;
  }

  void take_back(size_t bytes) {
    if (bytes == 0) return;
    const std::scoped_lock lock(mutex_);
    lent_ -= bytes;
    resize(held_ + bytes);
  }

 private:
  static constexpr size_t kFileOverhead = 64 << 10;

  void resize(size_t bytes) {
    if (bytes == held_) return;
    // An allocation that fails may keep a part.
    if (bytes > held_ && fallocate(file_, 0, held_, bytes - held_) != 0) bytes = held_;
    if (ftruncate(file_, static_cast<off_t>(bytes)) == 0) held_ = bytes;
  }

  const int file_;
  std::mutex mutex_;
  std::atomic<size_t> held_ = 0;
  size_t lent_ = 0;
};

class Spill {
 public:
  Spill(std::string folder, size_t most_resident, std::function<bool()> is_within_quota,
        size_t (*heap_bytes)())
      : folder_(std::move(folder)),
        is_within_quota_(std::move(is_within_quota)),
        heap_bytes_(heap_bytes),
        most_resident_(most_resident) {
    set_ceilings({most_resident, most_resident, most_resident});
    check(statm_ >= 0, "a process can read its own size");
  }

  void set_ceilings(const Ceilings& ceilings) {
    ceilings_[kArray] = ceilings.arrays;
    ceilings_[kOther] = ceilings.others;
    cold_ceiling_ = ceilings.cold;
  }

  size_t bytes() const { return bytes_; }
  Reserve& reserve() { return reserve_; }

  void* allocate(size_t bytes, Kind kind) {
    const Size size = process_size();
    make_room(size, bytes);  // Most blocks are filled at once.
    const size_t most = ceiling(bytes, kind);
    size_t wanted = size.anonymous + bytes;
    if (heap_bytes_ != nullptr && wanted <= most && wanted + kMostUnfilledBlocks * bytes > most)
      wanted = std::max(wanted, heap_bytes_() + bytes);
    if (wanted <= most) return nullptr;
    // Optional work leaves some of the disk to the blocks that are needed meanwhile.
    const bool is_optional = purpose == Scope::kOptional && kind == kArray;
    size_t slack = is_optional ? std::min(most_resident_ / 4, kMostHeadroom) : 0;
    // A cold block never comes back, so while it fits in memory it leaves checkpoints their room.
    if (purpose == Scope::kCold && wanted <= ceilings_[kArray]) slack = kMostHeadroom;
    bytes_ += bytes + slack;
    const bool has_disk = fits_disk(bytes + slack);
    bytes_ -= slack;
    const size_t lent = has_disk || is_optional || slack > 0 ? 0 : reserve_.lend(bytes);
    const bool has_room = has_disk || lent >= bytes || (lent > 0 && fits_disk(bytes));
    void* const block = has_room ? map_new_file(bytes, kind) : nullptr;
    if (block == nullptr) {
      bytes_ -= bytes;
      reserve_.take_back(lent);
      if (is_optional && wanted > ceilings_[kArray]) throw NoRoom();
      return nullptr;
    }
    bytes_.notify_one();
    const std::scoped_lock lock(mutex_);
    blocks_[block] = {bytes, lent};
    return block;
  }

  bool release(void* block) {
    std::unique_lock lock(mutex_);
    const auto found = blocks_.extract(block);
    lock.unlock();
    if (!found) return false;
    munmap(block, found.mapped().bytes);
    reserve_.take_back(found.mapped().lent);
    bytes_ -= found.mapped().bytes;
    return true;
  }

  void trim() {
    const Clock::time_point now = Clock::now();
    if (now < next_trim_.load()) return;
    next_trim_ = now + kBetweenTrims;
    make_room(process_size(), 0);
  }

  [[noreturn]] void trim_forever() {
    while (true) {
      bytes_.wait(0);
      const Size size = process_size();
      make_room(size, 0);
      const size_t left = most_resident_ - std::min(size.resident, most_resident_);
      std::this_thread::sleep_for(kLeastSleep +
                                  std::chrono::microseconds(left / kBytesMappedInMicrosecond));
    }
  }

 private:
  struct Block {
    size_t bytes = 0;
    size_t lent = 0;  // By the reserve.
  };

  // Pages are mapped faster than any trim can follow, so arrays leave room for those of the blocks
  // that have spilled, and of one more like this.
  size_t ceiling(size_t bytes, Kind kind) const {
    if (purpose == Scope::kCold) return cold_ceiling_;
    const size_t most = ceilings_[kind];
    return kind == kOther ? most : most - std::min({bytes_ + bytes, most / 4, kMostHeadroom});
  }

  bool fits_disk(size_t bytes) const {
    struct statvfs drive{};
    return is_within_quota_() && statvfs(folder_.c_str(), &drive) == 0 &&
           drive.f_bavail * drive.f_frsize >= bytes;
  }

  Size process_size() const {
    std::array<char, 256> text{};
    check(pread(statm_, text.data(), text.size() - 1, 0) > 0, "a process can read its own size");
    size_t mapped = 0;
    size_t resident = 0;
    size_t of_files = 0;
    std::istringstream(text.data()) >> mapped >> resident >> of_files;
    const size_t page = getpagesize();
    return {resident * page, (resident - of_files) * page};
  }

  void make_room(Size size, size_t bytes) {
    const size_t mapped = size.resident - size.anonymous;
    if (size.resident + bytes <= most_resident_ || bytes_ == 0 ||
        mapped < program_bytes_ + most_resident_ / kLeastGainOneIn) {
      return;
    }
    const std::scoped_lock lock(mutex_);
    for (const auto& [start, block] : blocks_) madvise(start, block.bytes, MADV_DONTNEED);
    const Size after = process_size();
    // Other threads may have mapped spilled pages again meanwhile.
    program_bytes_ =
        std::min(after.resident - after.anonymous, program_bytes_ + kMostProgramGrowth);
  }

  // The file gets all its room first, since a write to a mapping cannot report a full disk.
  void* map_new_file(size_t bytes, Kind kind) const {
    const int file = open_nameless(folder_);
    if (file < 0) return nullptr;
    void* const block =
        fallocate(file, 0, 0, static_cast<off_t>(bytes)) == 0 ? map_aligned(file, bytes) : nullptr;
    if (block != nullptr && kind == kArray) cache_in_small_pages(file, bytes);
    close(file);
    return block;
  }

  // A fault would bring in large pages. Reading an array of those at random maps all of it at once.
  static void cache_in_small_pages(int file, size_t bytes) {
    constexpr off_t kStep = 128 << 10;  // The kernel may ignore the rest of a longer request.
    for (off_t first = 0; first < bytes; first += kStep)
      posix_fadvise(file, first, kStep, POSIX_FADV_WILLNEED);
  }

  static void* map_aligned(int file, size_t bytes) {
    const size_t page = getpagesize();
    bytes = (bytes + page - 1) / page * page;
    const size_t reserved = bytes + kAlignment;
    void* const start = mmap(nullptr, reserved, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) return nullptr;
    void* block = start;
    size_t left = reserved;
    std::align(kAlignment, bytes, block, left);
    if (mmap(block, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED) {
      munmap(start, reserved);
      return nullptr;
    }
    if (block != start) munmap(start, reserved - left);
    munmap(static_cast<std::byte*>(block) + bytes, left - bytes);
    return block;
  }

  const std::string folder_;
  const std::function<bool()> is_within_quota_;
  size_t (*const heap_bytes_)();
  const size_t most_resident_;
  const int statm_ = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<std::atomic<size_t>, 2> ceilings_;  // By kind.
  std::atomic<size_t> cold_ceiling_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<size_t> program_bytes_ = 0;  // The mapped pages of files that the last trim left.
  std::atomic<Clock::time_point> next_trim_;
  std::mutex mutex_;
  std::map<void*, Block> blocks_;
  Reserve reserve_{folder_};
};

// It is never destroyed, since threads may outlive main().
std::atomic<Spill*> instance = nullptr;

}  // namespace

void start(const std::string& folder, size_t most_resident_bytes,
           std::function<bool()> is_within_quota, size_t (*heap_bytes)()) {
  if (most_resident_bytes == 0) return;
  instance = new Spill(folder, most_resident_bytes, std::move(is_within_quota), heap_bytes);
  std::thread(&Spill::trim_forever, instance.load()).detach();
}

void set_ceilings(const Ceilings& ceilings) {
  if (Spill* const it = instance) it->set_ceilings(ceilings);
}

Scope::Scope(Purpose purpose) : outer_(std::exchange(spill::purpose, purpose)) {}

Scope::~Scope() { purpose = outer_; }

void* allocate(size_t bytes, Kind kind) {
  Spill* const it = instance;
  return it != nullptr && bytes >= kLeastBlockBytes ? it->allocate(bytes, kind) : nullptr;
}

bool release(void* block) {
  return block != nullptr && reinterpret_cast<uintptr_t>(block) % kAlignment == 0 && bytes() > 0 &&
         instance.load()->release(block);
}

void trim() {
  if (Spill* const it = instance; it != nullptr && it->bytes() > 0) it->trim();
}

void set_reserve(size_t bytes, size_t spare_bytes) {
  if (Spill* const it = instance) it->reserve().set(bytes, spare_bytes);
}

bool has_started() { return instance != nullptr; }

size_t bytes() {
  Spill* const it = instance;
  return it != nullptr ? it->bytes() + it->reserve().held() : 0;
}

}  // namespace tidecp::spill

#include "serve/spool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/error.h"

namespace tidecp::serve {
namespace {

constexpr size_t kBlockBytes = size_t{32} << 10;
constexpr size_t kFreeForCapacity = 4;

void expect_moved(ssize_t moved, size_t bytes) {
  if (std::cmp_not_equal(moved, bytes))
    throw Error(Code::kUnavailable, "this node is busy, and its disk cannot keep the body");
}

}  // namespace

Spool::Body::~Body() {
  // A body with blocks never finds the lock held by a shrink() that waits for the disk.
  if (blocks_.empty()) return;
  const std::lock_guard lock(spool_.mutex_);
  spool_.free_blocks_.insert(spool_.free_blocks_.end(), blocks_.rbegin(), blocks_.rend());
}

void Spool::Body::append(BytesView bytes) {
  while (!bytes.empty()) {
    const size_t used = size_ % kBlockBytes;
    if (used == 0) blocks_.push_back(spool_.take_block());
    const BytesView piece = bytes.substr(0, kBlockBytes - used);
    expect_moved(pwrite(spool_.file_, piece.data(), piece.size(), blocks_.back() + used),
                 piece.size());
    size_ += piece.size();
    bytes.remove_prefix(piece.size());
  }
}

Bytes Spool::Body::read() const {
  Bytes bytes(size_, '\0');
  for (size_t done = 0; done < size_; done += kBlockBytes) {
    const size_t piece = std::min(kBlockBytes, size_ - done);
    expect_moved(pread(spool_.file_, &bytes[done], piece, blocks_[done / kBlockBytes]), piece);
  }
  return bytes;
}

Spool::Spool(const std::filesystem::path& folder, size_t most_bytes) {
  if (folder.empty()) return;
  file_ = open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file_ < 0) {
    spdlog::warn("uploads that stall will hold memory, since {} takes no temporary file: {}",
                 folder.native(), std::generic_category().message(errno));
  }
  capacity_ = std::min(most_bytes, free_bytes() / (2 * kFreeForCapacity));
}

Spool::~Spool() {
  if (file_ >= 0) close(file_);
}

size_t Spool::free_bytes() const {
  struct statvfs disk{};
  return fstatvfs(file_, &disk) == 0 ? disk.f_bavail * disk.f_frsize : 0;
}

bool Spool::has_room() const {
  return capacity_ > 0 && free_bytes() >= kFreeForCapacity * capacity_;
}

void Spool::shrink() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.size() < block_count_ || ftruncate(file_, 0) != 0) return;
  free_blocks_ = {};
  block_count_ = 0;
}

off_t Spool::take_block() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.empty()) return kBlockBytes * block_count_++;
  const off_t block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

}  // namespace tidecp::serve

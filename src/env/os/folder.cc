#include "env/os/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/spill.h"
#include "base/timeline.h"
#include "env/os/durable.h"
#include "env/os/seal.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCachedTailBytes = uint64_t{256} << 10;

// A large cluster's fragments are so small that dozens share a page. A recovery asks for them one
// by one, so such pages stay cached until this much has been read.
constexpr size_t kPageBytes = 4096;
constexpr uint64_t kMostSmallReadBytes = uint64_t{4} << 20;

constexpr size_t kMostBlindBytes = size_t{1} << 20;

constexpr Duration kBetweenRefunds = 5s;

}  // namespace

class Folder::PosixFile final : public File {
 public:
  PosixFile(Folder& folder, const std::string& name, bool stays_cached = false)
      : folder_(folder),
        env_(folder.env_),
        name_(name),
        stays_cached_(stays_cached),
        fd_(openat(folder.descriptor_.get(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
            name),
        charge_(folder.charges_.try_emplace(name, std::make_shared<Charge>()).first->second) {
    posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM);  // What it read ahead would be dropped.
  }

  uint64_t size() override {
    struct stat status{};
    folder_.call([&] { checked(fstat(fd_.get(), &status), "measure", name_); });
    return status.st_size;
  }

  Bytes read(uint64_t offset, size_t size) override {
    return unlocked(env_, [&] {
      // Asking for the size only guards against a huge buffer, and costs a tenth of a small read.
      const uint64_t end = stays_cached_ && size <= kMostBlindBytes ? offset + size : this->size();
      Bytes bytes(std::min(size, end - std::min(end, offset)), '\0');
      for (size_t done = 0; done < bytes.size();) {
        const Waits::Wait wait(folder_.calls_);
        const timeline::Wait timed(timeline::Cause::kDisk);
        const ssize_t got = pread(fd_.get(), &bytes[done], bytes.size() - done, offset + done);
        if (got == 0) bytes.resize(done);
        done += checked(got, "read", name_);
      }
      // The caller keeps what it needs, and a memory limit counts the page cache too.
      small_reads_ += size;
      if (size >= kPageBytes || small_reads_ >= kMostSmallReadBytes) drop_cache(end);
      return bytes;
    });
  }

  void write(uint64_t offset, BytesView bytes) override {
    folder_.call([&] {
      folder_.charge_at_least(*charge_, offset + bytes.size());
      for (size_t done = 0; done < bytes.size();) {
        const timeline::Wait timed(timeline::Cause::kDisk);
        const ssize_t put = pwrite(fd_.get(), &bytes[done], bytes.size() - done, offset + done);
        done += checked(put, "write", name_);
      }
    });
  }

  void truncate(uint64_t size) override {
    folder_.call([&] {
      folder_.charge_at_least(*charge_, size);
      checked(ftruncate(fd_.get(), size), "truncate", name_);
      folder_.charge_at_most(*charge_, size);
    });
  }

  void reserve(uint64_t size) override {
    folder_.call([&] {
      folder_.charge_at_least(*charge_, size);
      if (size == 0 || fallocate(fd_.get(), FALLOC_FL_KEEP_SIZE, 0, size) == 0) return;
      if (errno != EOPNOTSUPP) checked(-1, "reserve room in", name_);
    });
  }

  // Synced bytes are seldom read again, so they leave the page cache. The tail stays, for appends.
  void sync() override {
    folder_.call([&] {
      const timeline::Wait timed(timeline::Cause::kDisk);
      folder_.die_unless_synced(fdatasync(fd_.get()), name_);
      drop_cache(size());
    });
  }

  void uncache() override {
    folder_.call([&] { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); });
  }

  void read_ahead(uint64_t offset, size_t size) override {
    posix_fadvise(fd_.get(), offset, size, POSIX_FADV_WILLNEED);
  }

 private:
  void drop_cache(uint64_t size) {
    small_reads_ = 0;
    const uint64_t head = size / kCachedTailBytes * kCachedTailBytes;
    if (head > 0 && !stays_cached_) posix_fadvise(fd_.get(), 0, head, POSIX_FADV_DONTNEED);
  }

  Folder& folder_;
  Env& env_;
  const std::string name_;
  const bool stays_cached_;
  const Descriptor fd_;
  const std::shared_ptr<Charge> charge_;
  std::atomic<uint64_t> small_reads_ = 0;  // Bytes, since the cache was last dropped.
};

Folder::Folder(Env& env, const fs::path& path, uint64_t quota_bytes)
    : env_(env),
      path_(make_folder(path)),
      descriptor_(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path_.native()),
      quota_bytes_(quota_bytes == 0 ? ~uint64_t{0} : quota_bytes) {
  if (flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) checked(-1, "lock", path_.native());
    throw Error(Code::kConflict, "another node is using {}", path_.native());
  }
  refuse_nested_copies(path_);
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (!entry.is_regular_file()) continue;
    const auto charge = std::make_shared<Charge>(Charge{entry.file_size()});
    charges_[entry.path().filename()] = charge;
    used_bytes_ += charge->bytes;
  }
}

std::vector<std::string> Folder::list() {
  return unlocked(env_, [&] {
    const Waits::Wait wait(calls_);
    const std::lock_guard lock(names_mutex_);
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
      if (entry->is_regular_file(error)) names.push_back(entry->path().filename());
    }
    if (error) throw Error(Code::kIo, "cannot list {}: {}", path_.native(), error.message());
    std::ranges::sort(names);
    return names;
  });
}

std::shared_ptr<File> Folder::open(const std::string& name) {
  return unlocked(env_, [&] {
    const Waits::Wait wait(calls_);
    const std::lock_guard lock(names_mutex_);
    return std::make_shared<PosixFile>(*this, name);
  });
}

std::shared_ptr<File> Folder::open_vital(const std::string& name) {
  std::shared_ptr<File> file = open(name);
  call([&] {
    const std::scoped_lock lock(names_mutex_, quota_mutex_);
    charges_.at(name)->vital = true;
  });
  return file;
}

std::shared_ptr<File> Folder::open_cached(const std::string& name) {
  return unlocked(env_, [&] {
    const Waits::Wait wait(calls_);
    const std::lock_guard lock(names_mutex_);
    const bool is_missing =
        faccessat(descriptor_.get(), name.c_str(), F_OK, 0) != 0 && errno == ENOENT;
    return is_missing ? nullptr : std::make_shared<PosixFile>(*this, name, /*stays_cached=*/true);
  });
}

void Folder::rename(const std::string& from, const std::string& to) {
  call([&] {
    const std::lock_guard lock(names_mutex_);
    const int folder = descriptor_.get();
    checked(renameat(folder, from.c_str(), folder, to.c_str()), "rename", from);
    auto moved = charges_.extract(from);
    forget(to);
    if (moved) charges_[to] = std::move(moved.mapped());
  });
}

void Folder::remove(const std::string& name) {
  call([&] {
    // Freeing a large file is slow. Keeping it open puts that off until the mutex is released.
    const int kept = openat(descriptor_.get(), name.c_str(), O_PATH | O_CLOEXEC);
    if (kept < 0 && errno == ENOENT) return;
    const Descriptor keeper(kept, name);
    const std::lock_guard lock(names_mutex_);
    if (unlinkat(descriptor_.get(), name.c_str(), 0) != 0 && errno != ENOENT) {
      checked(-1, "remove", name);
    }
    forget(name);
  });
}

void Folder::sync_names() {
  call([&] { die_unless_synced(fsync(descriptor_.get()), path_.native()); });
}

uint64_t Folder::free_bytes() {
  struct statvfs status{};
  call([&] {
    refund_what_others_freed();
    checked(fstatvfs(descriptor_.get(), &status), "measure", path_.native());
  });
  return std::min(status.f_bavail * status.f_frsize,
                  quota_bytes_ - std::min(quota_bytes_, used_bytes()));
}

uint64_t Folder::used_bytes() const {
  const std::lock_guard lock(quota_mutex_);
  return used_bytes_ + spill::bytes();
}

bool Folder::is_copy() {
  return unlocked(env_, [&] { return has_broken_seal(path_); });
}

void Folder::seal() {
  env_.unlocked([&] { renew_seal(path_); });
}

void Folder::call(absl::FunctionRef<void()> body) {
  env_.unlocked([&] {
    const Waits::Wait wait(calls_);
    body();
  });
}

void Folder::charge_at_least(Charge& charge, uint64_t bytes) {
  const std::lock_guard lock(quota_mutex_);
  if (charge.removed || bytes <= charge.bytes) return;
  if (!charge.vital && used_bytes_ + spill::bytes() + (bytes - charge.bytes) > quota_bytes_) {
    throw Error(Code::kFull, "{} is at its quota of {} bytes", path_.native(), quota_bytes_);
  }
  used_bytes_ += bytes - std::exchange(charge.bytes, bytes);
}

void Folder::charge_at_most(Charge& charge, uint64_t bytes) {
  const std::lock_guard lock(quota_mutex_);
  if (bytes < charge.bytes) used_bytes_ -= std::exchange(charge.bytes, bytes) - bytes;
}

void Folder::forget(const std::string& name) {
  const auto entry = charges_.extract(name);
  if (!entry) return;
  const std::lock_guard lock(quota_mutex_);
  used_bytes_ -= std::exchange(*entry.mapped(), {.removed = true}).bytes;
}

// An operator may delete or empty a file. One that the node has open still takes its room.
void Folder::refund_what_others_freed() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_refund_.load()) return;
  next_refund_ = now + kBetweenRefunds;
  for (std::string name;;) {
    const std::lock_guard lock(names_mutex_);
    const auto next = charges_.upper_bound(name);
    if (next == charges_.end()) return;
    name = next->first;
    if (next->second.use_count() > 1) continue;
    struct stat status{};
    if (fstatat(descriptor_.get(), name.c_str(), &status, 0) == 0) {
      charge_at_most(*next->second,
                     std::max<uint64_t>(status.st_size, status.st_blocks * S_BLKSIZE));
    } else if (errno == ENOENT) {
      forget(name);
    }
  }
}

// After a failed sync Linux may mark the unwritten pages clean, so a second try would lie.
void Folder::die_unless_synced(int result, std::string_view name) {
  if (result == 0) return;
  env_.die(fmt::format("cannot sync {}: {}", name, std::system_category().message(errno)));
}

}  // namespace tidecp::os

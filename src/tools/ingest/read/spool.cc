#include "tools/ingest/read/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "base/error.h"
#include "tools/ingest/read/handle.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kReadBytes = 256 << 10;
constexpr Duration kPause = 1s;

// Null if there is no place for one.
FILE* open_temporary_file() {
  std::error_code ignored;
  std::string path = std::filesystem::temp_directory_path(ignored) / "tidecp-spool-XXXXXX";
  const int fd = ignored ? -1 : mkstemp(path.data());
  if (fd < 0) return nullptr;
  unlink(path.c_str());
  return fdopen(fd, "w+");
}

}  // namespace

Spool::Spool(std::shared_ptr<Usage> usage, uint64_t max_disk_bytes)
    : usage_(std::move(usage)),
      max_disk_bytes_(max_disk_bytes),
      file_(open_temporary_file(), fclose) {
  ++usage_->spools;
}

Spool::~Spool() {
  abandon();
  --usage_->spools;
}

void Spool::append(BytesView bytes) {
  const std::lock_guard lock(mutex_);
  const bool fits =
      file_ && file_bytes_ == size_ && usage_->on_disk + bytes.size() <= max_disk_bytes_ &&
      std::cmp_equal(pwrite(fileno(file_.get()), bytes.data(), bytes.size(), size_), bytes.size());
  if (fits) {
    file_bytes_ += bytes.size();
    usage_->on_disk += bytes.size();
  } else if (!is_abandoned_) {
    chunks_.emplace_back(bytes);
    usage_->in_memory += bytes.size();
  }
  size_ += bytes.size();
  changed_.notify_all();
}

void Spool::end(State state) {
  const std::lock_guard lock(mutex_);
  state_ = state;
  changed_.notify_all();
}

size_t Spool::read(uint64_t offset, Bytes& out, Duration patience) {
  std::unique_lock lock(mutex_);
  if (offset == 0 && has_dropped_bytes_) {
    throw Error(Code::kGone,
                "another run is sending the same log, or the cluster was restored from a backup. "
                "The rest is not sent, since the pipe is too long to be read again. Send the whole "
                "log again");
  }
  changed_.wait_for(lock, patience, [&] { return size_ > offset || state_ != State::kOpen; });
  if (offset < file_bytes_) {
    const size_t size = std::min<uint64_t>(kReadBytes, file_bytes_ - offset);
    lock.unlock();  // Only this thread closes the file.
    const size_t old = out.size();
    out.resize(old + size);
    out.resize(old +
               checked(pread(fileno(file_.get()), &out[old], size, offset), "read its spool"));
    return out.size() - old;
  }
  if (chunks_.empty()) return 0;
  drop_file();
  const Bytes chunk = std::move(chunks_.front());
  chunks_.pop_front();
  usage_->in_memory -= chunk.size();
  lock.unlock();
  out += chunk;
  return chunk.size();
}

bool Spool::await_end() {
  std::unique_lock lock(mutex_);
  while (state_ == State::kOpen && file_bytes_ == size_ &&
         changed_.wait_for(lock, kPause) == std::cv_status::no_timeout) {
  }
  return state_ != State::kOpen && file_bytes_ == size_;
}

void Spool::abandon() {
  const std::lock_guard lock(mutex_);
  is_abandoned_ = true;
  drop_file();
  for (const Bytes& chunk : std::exchange(chunks_, {})) usage_->in_memory -= chunk.size();
}

Spool::State Spool::state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

uint64_t Spool::size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

bool Spool::can_rewind() const {
  const std::lock_guard lock(mutex_);
  return !has_dropped_bytes_;
}

void Spool::drop_file() {
  has_dropped_bytes_ = true;
  file_.reset();
  usage_->on_disk -= std::exchange(file_bytes_, 0);
}

}  // namespace tidecp::ingest

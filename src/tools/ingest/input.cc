#include "tools/ingest/input.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <system_error>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

using namespace std::string_view_literals;

constexpr size_t kChunkBytes = 128 << 10;
constexpr size_t kLeastChunkBytes = 4 << 10;
constexpr size_t kTailBytes = 256;
constexpr int kPipeBytes = 1 << 20;
constexpr int kPipeWaitMs = 200;
constexpr time_t kRecentSeconds = 60;
constexpr auto kGzipMagic = "\x1f\x8b"sv;

size_t checked(ssize_t result, std::string_view doing) {
  if (result >= 0) return result;
  throw Error(Code::kIo, "cannot {}: {}", doing, std::generic_category().message(errno));
}

}  // namespace

Input::Input(const std::string& path, uint64_t limit)
    : Input(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY), limit) {}

Input::Input(int fd, uint64_t limit)
    : fd_(checked(fd, "open it")), limit_(limit), gzip_(std::make_unique<z_stream>()) {
  is_pipe_ = !S_ISREG(status().st_mode) || lseek(fd_, 0, SEEK_CUR) != 0;
  if (is_pipe_) fcntl(fd_, F_SETPIPE_SZ, kPipeBytes);  // So its writer need not wait as often.
  check(inflateInit2(gzip_.get(), MAX_WBITS + 16) == Z_OK, "zlib starts");
}

Input::~Input() {
  inflateEnd(gzip_.get());
  close(fd_);
}

struct stat Input::status() const {
  struct stat status{};
  checked(fstat(fd_, &status), "look at it");
  return status;
}

// Linux grants a lease only on a file that nobody has open for writing. It tells only the file's
// owner, so another user's file is taken to have a writer for a while after each write.
bool Input::ends_in_unfinished_line() const {
  const struct stat now = status();
  char last = '\n';
  if (is_pipe_ || is_gzip() || now.st_size == 0) return false;
  checked(pread(fd_, &last, 1, now.st_size - 1), "read it");
  if (last == '\n' || last == '\r') return false;
  fcntl(fd_, F_SETSIG, SIGURG);  // A writer that came meanwhile would end this process with SIGIO.
  if (fcntl(fd_, F_SETLEASE, F_RDLCK) != 0) {
    return errno == EAGAIN || now.st_mtime + kRecentSeconds > std::time(nullptr);
  }
  fcntl(fd_, F_SETLEASE, F_UNLCK);
  return false;
}

bool Input::read(Bytes& out, bool wait) {
  if (packing_ == Packing::kPlain) return fill(out, wait);
  const size_t before = out.size();
  for (bool more = true; more && out.size() == before;) {
    more = packing_ == Packing::kGzip && !raw_.empty() ? true : fill(raw_, wait);
    if (packing_ == Packing::kUnknown) {
      // A writer that keeps its place in a truncated file leaves a hole of zeros before its rows.
      raw_.erase(0, raw_.find_first_not_of('\0'));
      if (kGzipMagic.starts_with(raw_)) continue;
      packing_ = raw_.starts_with(kGzipMagic) ? Packing::kGzip : Packing::kPlain;
    }
    if (packing_ == Packing::kGzip) {
      inflate_into(out);
    } else {
      out += raw_;
      raw_.clear();
    }
  }
  return out.size() > before;
}

bool Input::fill(Bytes& into, bool wait) {
  if (offset_ >= limit_) return false;
  const size_t old = into.size();
  // A thousand small files may be open at once, so each gets no more room than it needs.
  const uint64_t end = is_pipe_ ? UINT64_MAX : status().st_size;
  size_t size = std::clamp<uint64_t>(end - std::min(end, offset_), kLeastChunkBytes, kChunkBytes);
  into.resize(old + size);
  size = is_pipe_ ? read_pipe(&into[old], size, wait)
                  : checked(pread(fd_, &into[old], size, offset_), "read it");
  // The look comes after the read, so that bytes of the file's next life are never taken.
  if (size > 0 && was_rewritten()) size = 0;
  into.resize(old + size);
  offset_ += size;
  tail_.append(into, into.size() - std::min(size, kTailBytes));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kTailBytes));
  return size > 0;
}

size_t Input::read_pipe(char* into, size_t size, bool wait) {
  if (offset_ < piped_)
    return checked(pread(fileno(kept_.get()), into, size, offset_), "reread it");
  if (!keeping_) kept_.reset();
  pollfd readable{fd_, POLLIN, 0};
  if (poll(&readable, 1, wait ? kPipeWaitMs : 0) <= 0) return 0;
  size = checked(::read(fd_, into, size), "read it");
  closed_ = size == 0;
  piped_ += size;
  if (keeping_) {
    if (!kept_) kept_.reset(tmpfile());
    const bool kept =
        kept_ && fwrite(into, 1, size, kept_.get()) == size && fflush(kept_.get()) == 0;
    checked(kept ? 0 : -1, "keep it in a temporary file");
  }
  return size;
}

// Logs that were gzipped apart and then joined are one stream of several members.
void Input::inflate_into(Bytes& out) {
  if (!in_member_) {
    raw_.erase(0, raw_.find_first_not_of('\0'));  // Padding, which gzip allows.
    if (raw_.empty()) return;
    inflateReset(gzip_.get());
  }
  const size_t old = out.size();
  out.resize(old + 8 * std::clamp(raw_.size(), kLeastChunkBytes, kChunkBytes));
  gzip_->next_in = reinterpret_cast<Bytef*>(raw_.data());
  gzip_->avail_in = raw_.size();
  gzip_->next_out = reinterpret_cast<Bytef*>(&out[old]);
  gzip_->avail_out = out.size() - old;
  const int result = inflate(gzip_.get(), Z_NO_FLUSH);
  out.resize(out.size() - gzip_->avail_out);
  raw_.erase(0, raw_.size() - gzip_->avail_in);
  in_member_ = result != Z_STREAM_END;
  if (result != Z_OK && result != Z_STREAM_END && result != Z_BUF_ERROR) {
    throw Error(Code::kCorrupt, "its gzip data is damaged: {}", gzip_->msg ? gzip_->msg : "");
  }
}

void Input::rewind() {
  if (is_pipe_ && !keeping_) {
    throw Error(Code::kConflict, "another ingest is sending the same log; run this one again");
  }
  offset_ = 0;
  raw_.clear();
  tail_.clear();
  packing_ = Packing::kUnknown;
  closed_ = in_member_ = false;
}

bool Input::holds_what_was_read(int fd) const {
  Bytes now(tail_.size(), '\0');
  now.resize(checked(pread(fd, now.data(), now.size(), offset_ - now.size()), "read it"));
  return now == tail_;
}

bool Input::move_to(const std::string& path) {
  Input copy(path);
  if (!holds_what_was_read(copy.fd_)) return false;
  std::swap(fd_, copy.fd_);
  return true;
}

std::unique_ptr<Input> Input::reopen() const {
  return std::unique_ptr<Input>(new Input(dup(fd_), limit_));
}

uint64_t Input::text_bytes() const {
  const uint64_t bytes = status().st_size;
  uint32_t trailer = 0;
  if (!is_gzip() || bytes < sizeof trailer) return bytes;
  checked(pread(fd_, &trailer, sizeof trailer, bytes - sizeof trailer), "read it");
  return trailer;
}

}  // namespace tidecp::ingest

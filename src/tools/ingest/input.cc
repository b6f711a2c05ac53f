#include "tools/ingest/input.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

using namespace std::string_view_literals;

constexpr size_t kChunkBytes = 128 << 10;
constexpr size_t kLeastChunkBytes = 4 << 10;
constexpr int kPipeBytes = 1 << 20;
constexpr uint64_t kMaxKeptBytes = 1 << 30;
constexpr int kPipeWaitMs = 200;
constexpr auto kGzipMagic = "\x1f\x8b"sv;

}  // namespace

Input::Input(SharedHandle handle)
    : handle_(std::move(handle)),
      is_pipe_(handle_->is_pipe()),
      gzip_(std::make_unique<z_stream>()) {
  // Its writer then need not wait as often.
  if (is_pipe_) fcntl(handle_->fd(), F_SETPIPE_SZ, kPipeBytes);
  check(inflateInit2(gzip_.get(), MAX_WBITS + 16) == Z_OK, "zlib starts");
}

Input::~Input() { inflateEnd(gzip_.get()); }

void Input::reach(Mark mark) {
  if (!is_pipe_) limit_ = std::move(mark);
}

// Data that only ends early has no checksum yet, and is right as far as it goes. But damage can
// hide the end of the data too, and then the file ends with about the size of its text.
void Input::test_gzip() {
  if (is_pipe_ || handle_->read(0, kGzipMagic.size()) != kGzipMagic) return;
  if (!tester_) tester_ = std::make_unique<Input>(handle_);
  tester_->reach(limit_);
  for (Bytes text; tester_->read(text, false);) text.clear();
  const uint64_t size = tester_->gzip_->total_out;
  const uint64_t stated = tester_->text_bytes();
  if (tester_->in_member_ && stated > 0 && writer() != Writer::kLikely &&
      std::max(size, stated) - std::min(size, stated) < kChunkBytes) {
    throw Error(Code::kCorrupt, "its gzip data is damaged, or ends early");
  }
}

Writer Input::writer() const {
  if (is_pipe_) return closed_ ? Writer::kNone : Writer::kLikely;
  if (std::cmp_greater(handle_->status().st_size, limit_.end)) return Writer::kLikely;
  return suffix_.empty() ? handle_->writer() : Writer::kNone;
}

bool Input::was_rewritten() const {
  return !is_pipe_ && !(handle_->holds({offset_, tail_}) && handle_->holds(limit_));
}

// A writer that keeps its place in a truncated file leaves a hole of zeros before its rows.
bool Input::read(Bytes& out, bool wait) {
  const size_t before = out.size();
  while (read_own(out, wait)) {
    if (!has_begun_) out.erase(before, out.find_first_not_of('\0', before) - before);
    if (out.size() > before) return has_begun_ = true;
  }
  if (suffix_.empty() || is_suffix_read_ || is_cut_off()) return false;
  out += suffix_;
  return is_suffix_read_ = true;
}

bool Input::read_own(Bytes& out, bool wait) {
  if (packing_ == Packing::kPlain) return fill(out, wait);
  const size_t before = out.size();
  for (bool more = true; more && out.size() == before;) {
    more = packing_ == Packing::kGzip && !raw_.empty() ? true : fill(raw_, wait);
    if (packing_ == Packing::kUnknown) {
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
  if (offset_ >= limit_.end) return false;
  const size_t old = into.size();
  // A thousand small files may be open at once, so each gets no more room than it needs.
  const uint64_t end = is_pipe_ ? UINT64_MAX : handle_->status().st_size;
  size_t size = std::clamp<uint64_t>(end - std::min(end, offset_), kLeastChunkBytes, kChunkBytes);
  size = std::min<uint64_t>(size, limit_.end - offset_);
  into.resize(old + size);
  size = is_pipe_ ? read_pipe(&into[old], size, wait)
                  : checked(pread(handle_->fd(), &into[old], size, offset_), "read it");
  // The look comes after the read, so that bytes of the file's next life are never taken.
  if (size > 0 && was_rewritten()) size = 0;
  into.resize(old + size);
  offset_ += size;
  tail_.append(into, into.size() - std::min(size, Mark::kBytes));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), Mark::kBytes));
  return size > 0;
}

size_t Input::read_pipe(char* into, size_t size, bool wait) {
  if (offset_ < piped_)
    return checked(pread(fileno(kept_.get()), into, size, offset_), "reread it");
  if (!keeping_) kept_.reset();
  if (has_met_end_) {
    closed_ = true;
    return 0;
  }
  pollfd readable{handle_->fd(), POLLIN, 0};
  if (poll(&readable, 1, wait ? kPipeWaitMs : 0) <= 0) return 0;
  const ssize_t result = ::read(handle_->fd(), into, size);
  if (result < 0 && errno == EAGAIN) return 0;  // A writer has come since the last one left.
  size = checked(result, "read it");
  closed_ = has_met_end_ = size == 0;
  piped_ += size;
  if (keeping_) {
    if (!kept_) kept_.reset(tmpfile());
    keeping_ = kept_ && piped_ <= kMaxKeptBytes && fwrite(into, 1, size, kept_.get()) == size &&
               fflush(kept_.get()) == 0;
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
    throw Error(Code::kConflict,
                "another ingest is sending the same log, or the cluster was restored from a "
                "backup. The rest is not sent, since a pipe cannot be read again. Send the whole "
                "log again");
  }
  offset_ = 0;
  raw_.clear();
  tail_.clear();
  packing_ = Packing::kUnknown;
  closed_ = in_member_ = is_suffix_read_ = has_begun_ = false;
}

uint64_t Input::text_bytes() const {
  const uint64_t bytes = handle_->status().st_size;
  uint32_t trailer = 0;
  if (!is_gzip() || bytes < sizeof trailer) return bytes;
  checked(pread(handle_->fd(), &trailer, sizeof trailer, bytes - sizeof trailer), "read it");
  return trailer;
}

}  // namespace tidecp::ingest

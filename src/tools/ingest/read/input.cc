#include "tools/ingest/read/input.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kChunkBytes = 128 << 10;
constexpr size_t kLeastChunkBytes = 4 << 10;
constexpr Duration kPipeWait = 200ms;

}  // namespace

// Data that only ends early has no checksum yet, and is right as far as it goes. But damage can
// hide the end of gzip data too, and then the file ends with about the size of its text.
void Input::test_packing() {
  if (spool_) {
    if (offset_ > 0 || !fill(raw_, true) || !Unpacker::of(raw_) || !spool_->await_end()) return;
    Input tester(spool_);
    for (Bytes text; tester.read(text, false);) text.clear();
    return;
  }
  if (!Unpacker::of(handle_->read(0, Unpacker::kMagicBytes))) return;
  if (!tester_) tester_ = std::make_unique<Input>(handle_);
  tester_->reach(limit_);
  for (Bytes text; tester_->read(text, false);) text.clear();
  const uint64_t size = tester_->text_read_;
  const uint64_t stated = tester_->text_bytes();
  if (tester_->is_cut_off() && !was_rewritten() && stated > 0 && writer() != Writer::kLikely &&
      std::max(size, stated) - std::min(size, stated) < kChunkBytes) {
    throw Error(Code::kCorrupt, "its gzip data is damaged, or ends early");
  }
}

bool Input::is_cut_off() const {
  return (unpacker_ && unpacker_->is_in_member()) || was_rewritten();
}

Writer Input::writer() const {
  if (spool_) {
    const bool has_ended = spool_->state() != Spool::State::kOpen;
    return has_ended && offset_ == spool_->size() ? Writer::kNone : Writer::kLikely;
  }
  if (std::cmp_greater(handle_->status().st_size, limit_.end)) return Writer::kLikely;
  return suffix_.empty() ? handle_->writer() : Writer::kNone;
}

bool Input::was_rewritten() const {
  return handle_ &&
         !(handle_->holds({offset_, tail_}) && handle_->holds(limit_) && handle_->holds(hole_));
}

// A writer that keeps its place in a truncated file leaves a hole of zeros before its rows.
bool Input::read(Bytes& out, bool wait) {
  const size_t before = out.size();
  while (read_own(out, wait)) {
    if (text_read_ == 0 && out[before] == '\0') {
      if (is_plain_) hole_ = {1, Bytes(1, '\0')};
      out.erase(before, out.find_first_not_of('\0', before) - before);
    }
    text_read_ += out.size() - before;
    if (out.size() > before) return true;
  }
  if (suffix_.empty() || is_suffix_read_ || is_cut_off()) return false;
  out += suffix_;
  return is_suffix_read_ = true;
}

bool Input::read_own(Bytes& out, bool wait) {
  if (is_plain_) return fill(out, wait);
  while (!unpacker_) {
    if (Unpacker::may_become_magic(raw_)) {
      if (!fill(raw_, wait)) return false;
    } else if (unpacker_ = Unpacker::of(raw_); !unpacker_) {
      out += std::exchange(raw_, {});
      return is_plain_ = true;
    }
  }
  for (const size_t before = out.size(); out.size() == before;) {
    if (!unpacker_->unpack(raw_, out) && !fill(raw_, wait)) return false;
  }
  return true;
}

bool Input::fill(Bytes& into, bool wait) {
  if (spool_) {
    const size_t size = spool_->read(offset_, into, wait ? kPipeWait : 0s);
    offset_ += size;
    return size > 0;
  }
  if (offset_ >= limit_.end) return false;
  const size_t old = into.size();
  // A thousand small files may be open at once, so each gets no more room than it needs.
  const uint64_t end = handle_->status().st_size;
  size_t size = std::clamp<uint64_t>(end - std::min(end, offset_), kLeastChunkBytes, kChunkBytes);
  size = std::min<uint64_t>(size, limit_.end - offset_);
  into.resize(old + size);
  size = checked(pread(handle_->fd(), &into[old], size, offset_), "read it");
  // The look comes after the read, so that bytes of the file's next life are never taken.
  if (size > 0 && was_rewritten()) size = 0;
  into.resize(old + size);
  offset_ += size;
  tail_.append(into, into.size() - std::min(size, Mark::kBytes));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), Mark::kBytes));
  return size > 0;
}

uint64_t Input::text_bytes() const {
  const uint64_t bytes = handle_->status().st_size;
  if (!unpacker_) return bytes;
  uint32_t trailer = UINT32_MAX;
  if (packing() == "gzip" && bytes >= sizeof trailer) {
    checked(pread(handle_->fd(), &trailer, sizeof trailer, bytes - sizeof trailer), "read it");
  }
  return trailer;
}

}  // namespace tidecp::ingest

#include "tools/ingest/read/pipe.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr int kPipeBytes = 1 << 20;  // With a large pipe its writer need not wait as often.
constexpr size_t kChunkBytes = 256 << 10;
constexpr int kWaitMs = 100;
constexpr Duration kNap = 2ms;
constexpr int kLastChunks = 4 * kPipeBytes / kChunkBytes;

}  // namespace

Pipe::Pipe(const Found& file, bool follows, Limits limits)
    : path_(file.path),
      follows_(follows && file.is_fifo && file.path != "-"),
      limits_(limits),
      handle_(std::make_unique<Handle>(file.path, O_NONBLOCK)),
      buffer_(kChunkBytes, '\0') {
  if (FileId::of(handle_->status()) != file.id) {
    throw Error(Code::kIo, "it was moved away before it could be read");
  }
  fcntl(handle_->fd(), F_SETPIPE_SZ, kPipeBytes);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

std::shared_ptr<Spool> Pipe::take() {
  const std::lock_guard lock(mutex_);
  if (untaken_.empty()) return nullptr;
  std::shared_ptr<Spool> next = std::move(untaken_.front());
  untaken_.pop_front();
  return next;
}

bool Pipe::is_spent() const {
  const std::lock_guard lock(mutex_);
  return has_ended_ && untaken_.empty();
}

void Pipe::stop() {
  thread_.request_stop();
  if (thread_.joinable()) thread_.join();
}

void Pipe::run(const std::stop_token& stop) {
  try {
    if (!follows_) begin_spool();
    Outcome last = Outcome::kIdle;
    while (last != Outcome::kOver && !stop.stop_requested()) {
      if (usage_->in_memory >= limits_.memory_bytes ||
          (!filling_ && usage_->spools >= limits_.spools)) {
        std::this_thread::sleep_for(kNap);
      } else {
        last = pour(last == Outcome::kIdle ? kWaitMs : 0);
      }
    }
    // One writer's end may have another's bytes behind it, so it takes two idle looks in a row.
    for (int i = 0, idle = 0; i < kLastChunks && idle < 2 && last != Outcome::kOver; ++i) {
      last = pour(0);
      idle = last == Outcome::kIdle ? idle + 1 : 0;
    }
    end_spool(last == Outcome::kBusy ? Spool::State::kBroken : Spool::State::kStopped);
  } catch (const Error&) {
    if (!filling_) begin_spool();
    end_spool(Spool::State::kBroken);
  }
  handle_.reset();
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
}

// Only a followed pipe is known not to block, and only a read tells that it has no writer.
Pipe::Outcome Pipe::pour(int wait_ms) {
  pollfd readable{handle_->fd(), POLLIN, 0};
  if (poll(&readable, 1, wait_ms) <= 0 && !follows_) return Outcome::kIdle;
  const ssize_t size = ::read(handle_->fd(), buffer_.data(), buffer_.size());
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return Outcome::kIdle;
  if (checked(size, "read it") > 0) {
    if (!filling_) begin_spool();
    filling_->append(BytesView(buffer_).substr(0, size));
    return Outcome::kBusy;
  }
  const bool had_writer = filling_ != nullptr;
  end_spool(Spool::State::kEnded);
  was_removed_ = follows_ && handle_->status().st_nlink == 0;
  if (!follows_ || was_removed_) return Outcome::kOver;
  // poll() reports a writer's end for ever, but not to a reader that came after it.
  if ((readable.revents & POLLHUP) != 0) {
    if (!had_writer) std::this_thread::sleep_for(5 * kNap);  // Unless the pipe has no name.
    handle_ = std::make_unique<Handle>(fmt::format("/proc/self/fd/{}", handle_->fd()), O_NONBLOCK);
  }
  return Outcome::kIdle;
}

void Pipe::begin_spool() {
  filling_ = std::make_shared<Spool>(usage_, limits_.disk_bytes);
  const std::lock_guard lock(mutex_);
  untaken_.push_back(filling_);
}

void Pipe::end_spool(Spool::State state) {
  if (filling_) std::exchange(filling_, nullptr)->end(state);
}

}  // namespace tidecp::ingest

#include "tools/ingest/pipe_source.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxEarlier = 64;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

bool PipeSource::is_due() {
  if (has_given_up_) return false;
  if (!feed_) spool_ = pipe_->take();
  if (!feed_ && spool_) {
    feed_.emplace(run_, nullptr, [this] { return Input(spool_); }, pipe_->path());
  }
  if (!feed_ || is_abandoned_) return false;
  if (feed_->is_overdue()) return true;
  const uint64_t read =
      feed_->stream() != nullptr ? feed_->stream()->scanner().lines().offset() : 0;
  return spool_->size() > read || spool_->state() != Spool::State::kOpen;
}

bool PipeSource::visit(const std::atomic<bool>& stop) {
  // A writer that was stopped may be in the middle of a line.
  const Spool::State state = spool_->state();
  const bool is_cut = state == Spool::State::kStopped || state == Spool::State::kBroken;
  const std::optional<Code> fault =
      feed_->advance(is_cut ? Scanner::End::kCut : Scanner::End::kEnd, stop);
  if (fault) {
    is_abandoned_ = true;
    spool_->abandon();
  }
  const bool is_refused = fault || feed_->stream()->is_refused();
  refused_at_ = is_refused ? std::optional(refused_at_.value_or(now())) : std::nullopt;
  if (!fault) report_end();
  return fault == Code::kUnavailable || fault == Code::kBusy;
}

void PipeSource::report_end() {
  Stream& stream = *feed_->stream();
  if (stream.input().writer() != Writer::kNone) return;
  if (stream.input().is_cut_off()) {
    feed_->fail(fmt::format("its {} data ends early, after line {}", stream.input().packing(),
                            stream.scanner().reader().lines()));
    is_abandoned_ = true;
  } else if (spool_->state() == Spool::State::kBroken ||
             (spool_->state() == Spool::State::kStopped && feed_->tally().left > 0)) {
    feed_->fail("its last rows are not sent, and a pipe cannot give them again");
  }
}

// Only a followed pipe has a next writer that is worth the wait.
void PipeSource::release() {
  if (!feed_) return;
  Stream* const stream = feed_->stream();
  const bool is_open = spool_->state() == Spool::State::kOpen;
  if (is_open && refused_at_ &&
      ((is_abandoned_ && !run_.plan.follow) || now() > *refused_at_ + run_.plan.refused_pipe)) {
    if (run_.plan.follow) feed_->note("its writer has not closed it, so it is followed no further");
    has_given_up_ = true;
    pipe_->stop();
  }
  if (is_abandoned_ ? is_open : stream == nullptr || !stream->scanner().has_ended()) return;
  if (stream != nullptr) std::ranges::copy(stream->parts(), std::back_inserter(earlier_));
  while (earlier_.size() > kMaxEarlier) earlier_.pop_front();
  feed_.reset();
  spool_ = nullptr;
  refused_at_.reset();
  is_abandoned_ = false;
}

void PipeSource::recheck() {
  std::vector<Stream::Part> parts(earlier_.begin(), earlier_.end());
  earlier_.clear();
  if (feed_ && feed_->stream() != nullptr) {
    if (spool_->can_rewind()) {
      feed_->rewind();
    } else {
      std::ranges::copy(feed_->stream()->parts(), std::back_inserter(parts));
    }
  }
  if (std::ranges::none_of(parts, [&](const Stream::Part& it) { return has_lost(it); })) return;
  run_.report.say(fmt::format(
      "{}: error: the cluster was restored from a backup, and has lost rows that the pipe cannot "
      "give again. Send the whole log again",
      pipe_->path()));
  run_.report.add({.failed_files = 1});
}

bool PipeSource::has_lost(const Stream::Part& part) const {
  const auto has_it = [&](const Slot& slot) {
    return slot.producer == part.producer &&
           Cursor::decode(slot.cursor).place.records >= part.stored_records;
  };
  return part.stored_records > 0 &&
         std::ranges::none_of(run_.catalog.destination().cursors(part.producer).slots, has_it);
}

}  // namespace tidecp::ingest

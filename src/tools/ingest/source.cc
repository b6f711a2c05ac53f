#include "tools/ingest/source.h"

#include "tools/ingest/series/zeek_logs.h"

namespace tidecp::ingest {

// How a file begins is decided once, since the files before it may be deleted.
void Source::found(Watched file, Edges edges) {
  Edges& own = log_file_.edges;
  if (!feed_ || file.life != log_file_.file.life) {
    if (feed_) feed_->hand_over();
    feed_.emplace(run_, &log_file_, [this] { return Input(this->file().open()); }, file.path);
    log_file_ = {};
    parts_.clear();
    is_lead_fixed_ = has_date_ = false;
    glanced_at_ = measured_at_ = closed_at_ = caught_up_at_ = std::nullopt;
  }
  if (run_.plan.by_name && file.path != log_file_.file.path) rewind();
  feed_->rename(file.path);
  log_file_.file = std::move(file);
  if (is_lead_fixed_) {
    edges.lead = own.lead;
    edges.fault = own.fault;
    edges.is_ready = true;
  }
  if (!own.suffix.empty()) edges = own;
  if (edges.lead != own.lead) {
    feed_->rewind();
    log_file_.opening = {};
  }
  if (edges != own) glanced_at_ = closed_at_ = caught_up_at_ = std::nullopt;
  own = std::move(edges);
  is_lead_fixed_ = is_ready() && this->file().head.find_first_of("\r\n") != std::string::npos;
}

// The last of its first records may have been cut short.
void Source::glance() {
  const bool is_settled = log_file_.opening.is_full() && !log_file_.first_records.back().is_unended;
  if (is_settled || std::exchange(glanced_at_, file().stamp) == file().stamp) return;
  log_file_.glance(run_.plan.options);
}

void Source::measure() {
  if (!log_file_.has_past || std::exchange(measured_at_, file().stamp) == file().stamp) return;
  log_file_.measure(run_.plan.options);
  // A reader that began before the first row has no memory.
  Stream* const stream = feed_->stream();
  if (stream != nullptr && !stream->scanner().reader().past() && !log_file_.span.is_empty()) {
    feed_->rewind();
  }
}

bool Source::needs_place() const {
  constexpr uint64_t kSmallBytes = 4 << 20;
  const bool awaits_row = log_file_.span.is_empty() && file().stamp.bytes <= kSmallBytes;
  return log_file_.has_past && (awaits_row || feed_->stream() == nullptr || !measured_at_ ||
                                file().stamp.bytes > 2 * measured_at_->bytes);
}

void Source::rewind() {
  feed_->rewind();
  closed_at_ = caught_up_at_ = std::nullopt;
}

bool Source::is_closed() const try {
  return closed_at_ == file().stamp && (!waits_for_ || file().open()->writer() == waits_for_);
} catch (const Error&) {
  return false;
}

bool Source::is_complete() const {
  return !run_.plan.follow ||
         std::chrono::system_clock::now() - file().stamp.written > run_.plan.settle;
}

// A complete file that is still open waits only for its writer to close it.
bool Source::is_due() const {
  if (!is_ready() || is_closed()) return false;
  if (feed_->is_overdue()) return true;
  return !is_caught_up() || closed_at_ ||
         (is_complete() && !(was_complete_ && file().has_writer()));
}

bool Source::visit(bool is_last, const std::atomic<bool>& stop) {
  if (skip()) return false;
  // A reader that began before the first row lacks the date.
  if (log_file_.dates.before && !std::exchange(has_date_, true)) feed_->rewind();
  was_complete_ = is_last || is_complete();
  closed_at_.reset();
  using End = Scanner::End;
  const End end = !was_complete_ ? End::kPause : log_file_.edges.is_cut ? End::kCut : End::kEnd;
  if (const std::optional<Code> fault = feed_->advance(end, stop)) {
    const bool cluster_failed = fault == Code::kUnavailable || fault == Code::kBusy;
    if (!cluster_failed && fault != Code::kIo) close();  // Those faults may pass.
    return cluster_failed;
  }
  Stream& stream = *feed_->stream();
  Input& input = stream.input();
  const uint64_t lines = stream.scanner().reader().lines();
  parts_ = stream.parts();
  if (input.was_rewritten()) {
    // A follower's watcher tells what has become of it.
    if (!run_.plan.follow) {
      feed_->fail(fmt::format("it was truncated during this run, after line {} was read", lines));
    }
    feed_->rewind();
  } else if (stream.scanner().has_ended()) {
    const Writer writer = input.writer();
    close();
    if (feed_->tally().left > 0 && run_.plan.follow) waits_for_ = writer;
  } else if (!stop) {
    caught_up_at_ = file().stamp;
    if (was_complete_ && input.is_cut_off()) {
      feed_->fail(fmt::format("its {} data ends early, after line {}", input.packing(), lines));
      close();
    } else if (stream.is_refused() && stream.is_short()) {
      feed_->rewind();  // Its next rows may show that it is another log.
    }
  }
  return false;
}

// Returns whether the file is not to be read.
bool Source::skip() {
  const parsers::Options& options = run_.plan.options;
  if (!options.all_records && is_long_connections(log_file_, options)) {
    feed_->pass_over();
  } else if (log_file_.edges.is_replaced) {
    feed_->hand_over();
  } else if (unpacked(file().path).ends_with(".tns") && options.schema.is_flows()) {
    feed_->fail("a .tns file needs a cluster that was started with --modes");
  } else if (log_file_.dates.is_in_doubt) {
    feed_->fail(fmt::format(
        "its dates may be of the year after {0}, since another file has the end of {0}. Send it "
        "by itself, with its own --year",
        options.year));
  } else {
    return false;
  }
  close();
  return true;
}

void Source::close() {
  feed_->rewind();
  closed_at_ = caught_up_at_ = file().stamp;
  waits_for_.reset();
}

void Source::stop() try {
  if (Stream* const stream = feed_->stream()) stream->stop();
} catch (const Error& error) {
  feed_->fail(error.what());
}

// To settle the held rows now would send twice the start of a log that is being joined to the file.
void Source::conclude() {
  Stream* const stream = feed_->stream();
  const uint64_t held = stream != nullptr && is_caught_up() ? stream->held_flows() : 0;
  if (held > 0) feed_->count_as_left(held);
  if (held > 0 && run_.plan.follow) {
    feed_->fail("its last rows may begin another log, and are left for the next run");
  }
  if (file().is_rotated && run_.plan.follow && (!is_caught_up() || feed_->tally().left > 0)) {
    feed_->fail("it was rotated away, and not all of it is sent");
  }
  feed_->require_a_row();
}

}  // namespace tidecp::ingest

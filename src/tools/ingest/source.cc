#include "tools/ingest/source.h"

namespace tidecp::ingest {
namespace {

constexpr uint64_t kGlanceBytes = 128 << 10;

bool is_tns(std::string_view path) { return path.ends_with(".tns") || path.ends_with(".tns.gz"); }

}  // namespace

struct Source::Open {
  explicit Open(Source& source)
      : log(*source.input_, source.plan_.options, std::bind_front(&Source::complain, &source)),
        upload(*source.input_, log, source.plan_.options, source.plan_.upload, source.starts_,
               source.destination_, std::bind_front(&Source::say, &source)),
        sent_earlier{source.now_.sent, source.now_.outside_window} {
    log.inherit(source.inherited_header_);
  }

  Log log;
  Upload upload;
  const Upload::Sent sent_earlier;
};

Source::Source(const Plan& plan, const Starts& starts, Destination& destination, Report& report)
    : plan_(plan), starts_(starts), destination_(destination), report_(report) {}

Source::~Source() = default;

void Source::found(Found file) {
  file_ = std::move(file);
  lost_at_.reset();
}

bool Source::lost() {
  if (!input_) return false;
  const Time now = std::chrono::steady_clock::now();
  const Stamp stamp = Stamp::of(input_->status());
  if (std::exchange(file_.stamp, stamp) != stamp || !lost_at_) lost_at_ = now;
  return needs_visit() || now < *lost_at_ + plan_.watch_rotated;
}

bool Source::is_blocked() const { return open_ && open_->upload.is_blocked(); }

bool Source::starts_anew() const { return !open_ || open_->log.tally().entries == 0; }

std::optional<Source::Glance> Source::glance() const {
  if (file_.stamp.bytes == 0 || lost_at_) return {};
  try {
    Input input(file_.path, kGlanceBytes);
    if (input.is_pipe()) return {};
    Log log(input, plan_.options, [](uint64_t, std::string_view) {});
    Pieces::Opening opening;
    while (opening.size() < Pieces::kOpeningEntries) {
      const Entry* const entry = log.next(false);
      if (entry == nullptr) break;
      opening.push_back(entry->name);
    }
    for (const uint64_t name : log.waiting_names()) {
      if (opening.size() < Pieces::kOpeningEntries) opening.push_back(name);
    }
    if (!opening.empty()) return Glance{std::move(opening), input.text_bytes()};
  } catch (const Error&) {
    return {};  // The visit meets the same fault, and reports it.
  }
  return {};
}

bool Source::visit(const std::atomic<bool>& stop) {
  bool cluster_failed = false;
  try {
    now_.failed_files = 0;
    send(stop);
    return false;
  } catch (const Error& error) {
    const bool no_flows =
        error.code() == Code::kInvalid && open_ && open_->log.tally().entries == 0;
    if (no_flows && is_other_zeek_log(file_.path)) {
      now_ = {.bytes = file_.stamp.bytes, .other_logs = 1};
    } else {
      say(fmt::format("error: {}", error.what()));
      now_.failed_files = 1;
    }
    cluster_failed = error.code() == Code::kUnavailable || error.code() == Code::kBusy;
  }
  // A file that is no log has no rows, broken or not.
  if (open_ && open_->log.tally().entries == 0) open_ = nullptr;
  update_report();
  close();
  closed_at_ = cluster_failed || truncated_ ? std::nullopt : std::optional(file_.stamp);
  if (truncated_ && !cluster_failed) begin_again();
  return cluster_failed;
}

void Source::send(const std::atomic<bool>& stop) {
  if (is_long_connections(file_.path) && !plan_.options.all_records) {
    now_ = {.bytes = file_.stamp.bytes, .other_logs = 1};
    closed_at_ = file_.stamp;
    return;
  }
  now_.files = 1;
  if (is_tns(file_.path) && plan_.options.schema.is_flows()) {
    throw Error(Code::kInvalid, "a .tns file needs a cluster that was started with --modes");
  }
  if (!input_) input_ = std::make_unique<Input>(file_.path);
  if (plan_.follow && (truncated_ || input_->was_rewritten())) {
    finish_truncated(stop);
    if (is_blocked() || stop) return;
    begin_again();
  }

  read_at_ = Stamp::of(input_->status());
  const bool is_quiet = std::chrono::system_clock::now() - read_at_.written > plan_.settle;
  drain(!plan_.follow || (is_quiet && !input_->ends_in_unfinished_line()), stop);
  if (!plan_.follow && input_->was_rewritten()) {
    throw Error(Code::kIo, "it was truncated while it was read, after line {}",
                open_->log.line_number());
  }
  if (!open_->log.ended() || is_blocked() || stop) return;
  if (input_->inside_gzip()) {
    throw Error(Code::kCorrupt, "its gzip data ends early, after line {}",
                open_->log.line_number());
  }
  closed_at_ = input_->is_pipe() ? file_.stamp : read_at_;
  close();
}

void Source::drain(bool complete, const std::atomic<bool>& stop) {
  if (!open_) {
    input_->rewind();
    open_ = std::make_unique<Open>(*this);
  }
  for (bool more = true; more && !stop;) {
    more =
        open_->upload.step(complete) || (input_->is_pipe() && !open_->log.ended() && !is_blocked());
    update_report();
  }
}

// Rows that came just before a rotation by copy and truncate are only in the copy.
void Source::finish_truncated(const std::atomic<bool>& stop) {
  if (!truncated_) {
    truncated_ = input_->reopen();
    const auto is_copy = [&](const std::string& path) { return input_->move_to(path); };
    if (std::ranges::none_of(rotated_from(file_.path, read_at_.written), is_copy)) {
      say("it was truncated, and no copy beside it goes on from the last row that was read");
    }
  }
  if (open_ || !input_->was_rewritten()) drain(true, stop);
}

void Source::begin_again() {
  close();
  input_ = std::move(truncated_);
  inherited_header_ = header_;
  now_ = reported_ = {.files = 1, .failed_files = now_.failed_files};
  complained_up_to_ = 0;
}

// Nothing writes to a gzip file again, and a pipe cannot be read again.
void Source::close() {
  if (open_) header_ = open_->log.header();
  open_ = nullptr;
  if (input_ && (!plan_.follow || input_->is_gzip() || input_->is_pipe())) input_ = nullptr;
  if (input_) input_->rest();
}

void Source::say(std::string_view note) { report_.say(fmt::format("{}: {}", file_.path, note)); }

void Source::complain(uint64_t line, std::string_view fault) {
  if (line <= complained_up_to_) return;
  complained_up_to_ = line;
  say(fmt::format("line {}: {}", line, fault));
}

void Source::update_report() {
  if (open_) {
    now_.tally = open_->log.tally();
    now_.sent = open_->sent_earlier.entries + open_->upload.sent().entries;
    now_.outside_window = open_->sent_earlier.outside_window + open_->upload.sent().outside_window;
    now_.safe = open_->upload.safe();
    now_.bytes = input_->offset();
  }
  report_.advance(std::exchange(reported_, now_), now_);
}

}  // namespace tidecp::ingest

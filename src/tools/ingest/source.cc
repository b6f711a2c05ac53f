#include "tools/ingest/source.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

namespace tidecp::ingest {
namespace {

constexpr uint64_t kGlanceBytes = 128 << 10;
constexpr std::string_view kUndrained =
    "its last rows are not sent, and a pipe cannot give them again";

bool is_tns(std::string_view path) { return path.ends_with(".tns") || path.ends_with(".tns.gz"); }

}  // namespace

struct Source::Open {
  explicit Open(Source& source)
      : input(source.pipe_ ? source.pipe_ : source.file_.open()),
        log(input, source.plan_.options, std::bind_front(&Source::complain, &source),
            source.edges_.lead, &source.starts_.known),
        upload(input, log, source.plan_.options, source.plan_.upload, source.starts_,
               source.destination_, std::bind_front(&Source::say, &source)),
        sent_earlier{source.now_.sent, source.now_.outside_window} {}

  Input input;
  Log log;
  Upload upload;
  const Upload::Sent sent_earlier;
};

Source::Source(const Plan& plan, const Starts& starts, Destination& destination, Report& report)
    : plan_(plan), starts_(starts), destination_(destination), report_(report) {}

Source::~Source() = default;

// How a file begins is decided once, since the files before it may be deleted.
void Source::found(Watched file, Edges edges) {
  if (file.life != file_.life) begin_again();
  file_ = std::move(file);
  std::error_code ignored;
  is_followed_pipe_ |=
      plan_.follow && !file_.is_regular && std::filesystem::is_fifo(file_.path, ignored);
  if (is_lead_fixed_) {
    edges.lead = edges_.lead;
    edges.fault = edges_.fault;
    edges.is_ready = true;
  }
  if (!edges_.suffix.empty()) edges = edges_;
  if (edges.lead != edges_.lead) open_ = nullptr;
  if (edges != edges_) closed_at_ = caught_up_at_ = few_flows_at_ = std::nullopt;
  edges_ = std::move(edges);
  is_lead_fixed_ = is_ready() && file_.head.find_first_of("\r\n") != std::string::npos;
}

void Source::precede(const Glance& later) {
  uint64_t sum = later.opening.front().name;
  for (const Entry& entry : later.opening) later_names_.insert(sum += entry.digest);
  if (later.unended) later_names_.insert(sum + later.unended->digest);
}

bool Source::is_blocked() const { return open_ && open_->upload.is_blocked(); }

bool Source::is_closed() const try {
  if (ends_following_) return true;
  if (is_followed_pipe_) return pipe_ && !open_ && !pipe_->has_unread_bytes();
  return closed_at_ == file_.stamp && (!waits_for_ || file_.open()->writer() == waits_for_);
} catch (const Error&) {
  return false;
}

bool Source::starts_anew() const { return !open_ || open_->log.tally().entries == 0; }

// It reads up to the first entry, however late that comes, and a little further.
std::optional<Source::Glance> Source::glance() const {
  if (file_.stamp.bytes == 0 || !file_.is_regular) return {};
  try {
    Input input(file_.open());
    if (input.is_pipe()) return {};
    Log log(input, plan_.options, [](uint64_t, std::string_view) {}, edges_.lead);
    log.expect_other_records(is_other_zeek_log(file_.path));
    std::vector<Entry> opening;
    for (uint64_t limit = kGlanceBytes; opening.empty(); limit += limit / 2) {
      input.reach({std::min(limit, file_.stamp.bytes)});
      if (limit >= file_.stamp.bytes) input.end_with(edges_.suffix);
      while (opening.size() < Pieces::kOpeningEntries) {
        const Entry* const entry = log.next(false);
        if (entry == nullptr) break;
        opening.push_back(*entry);
      }
      for (const Entry& entry : log.waiting()) {
        if (opening.size() < Pieces::kOpeningEntries) opening.push_back(entry);
      }
      if (limit >= file_.stamp.bytes) break;
    }
    if (opening.empty()) return {};
    Glance glance{std::move(opening), input.text_bytes()};
    if (glance.opening.size() < Pieces::kOpeningEntries && file_.stamp.bytes <= kFewFlowsBytes) {
      while (const Entry* const entry = log.next(true)) {
        if (!entry->is_whole) glance.unended = *entry;
      }
    }
    return glance;
  } catch (const Error&) {
    return {};  // The visit meets the same fault, and reports it.
  }
}

const std::vector<Entry>& Source::few_flows() {
  if (std::exchange(few_flows_at_, file_.stamp) == file_.stamp) return few_flows_;
  few_flows_.clear();
  std::optional<Glance> start = file_.stamp.bytes <= kFewFlowsBytes ? glance() : std::nullopt;
  if (start && start->opening.size() < Pieces::kOpeningEntries) {
    few_flows_ = std::move(start->opening);
  }
  return few_flows_;
}

bool Source::visit(const std::atomic<bool>& stop) {
  Code code{};
  try {
    now_.failed_files = has_lost_rows_ ? 1 : 0;
    waiting_.clear();
    send(stop);
    last_failure_.clear();
    return false;
  } catch (const Error& error) {
    code = error.code();
    waiting_.clear();
    const bool no_flows = code == Code::kInvalid && open_ && open_->log.tally().entries == 0;
    if (no_flows && is_other_zeek_log(file_.path)) {
      now_ = {.bytes = file_.stamp.bytes, .other_logs = 1};
    } else {
      fail(error.what());
      has_lost_rows_ |= pipe_ != nullptr;
    }
  }
  // The rest of a failed stream is no log of its own, and its writer should learn of the failure.
  if (pipe_ && open_ && !open_->input.is_closed()) {
    ends_following_ = open_->log.tally().entries > 0 && !pipe_->has_lost_writer();
    if (ends_following_) say("its writer has not closed it, so it is followed no further");
    pipe_ = nullptr;
  }
  // A file that is no log has no rows, broken or not.
  if (open_ && open_->log.tally().entries == 0) open_ = nullptr;
  update_report();
  open_ = nullptr;
  const bool cluster_failed = code == Code::kUnavailable || code == Code::kBusy;
  if (!cluster_failed && code != Code::kIo) close();  // Those faults may pass.
  return cluster_failed;
}

void Source::fail_if_unreadable() {
  if (!open_ || open_->input.is_pipe() || is_other_zeek_log(file_.path)) return;
  if (open_->log.tally().entries > 0 || open_->log.tally().broken == 0) return;
  try {
    open_->log.next(true);  // At its end, a log refuses such rows, with their cause.
  } catch (const Error& error) {
    fail(error.what());
  }
}

// Entries are also held while their batch lacks the file's last rows, which wait for its end.
void Source::fail_if_held() try {
  if (!holds_entries()) return;
  if (open_->input.is_pipe() || !open_->upload.finds_sent(now_.tally.entries)) {
    fail("its last rows may begin another log, and are left for the next run");
    return;
  }
  for (const std::string& fault : open_->log.take_faults()) fail_in_part(fault);
  now_.safe = now_.tally.entries;
  report_.advance(std::exchange(reported_, now_), now_);
} catch (const Error& error) {
  fail(error.what());
}

// Entries that are held may begin a sent log, and would count twice if the log ended with them.
bool Source::end_waiting() {
  if (!pipe_ || !open_ || now_.tally.left == 0 || holds_entries_) return false;
  open_->input.end_here();
  edges_.is_cut = is_last_visit_ = true;
  return true;
}

void Source::fail_if_undrained() {
  if (pipe_ && ((open_ && (has_more_ || now_.tally.left > 0)) || pipe_->has_unread_bytes())) {
    fail(kUndrained);
  }
}

void Source::fail(std::string_view cause) {
  if (std::exchange(last_failure_, cause) != cause) say(fmt::format("error: {}", cause));
  now_.failed_files = 1;
  report_.advance(std::exchange(reported_, now_), now_);
}

// The rest of the file is still sent.
void Source::fail_in_part(std::string_view cause) {
  if (faults_told_.empty()) report_.add({.failed_files = 1});
  if (faults_told_.emplace(cause).second) say(fmt::format("error: {}", cause));
}

void Source::send(const std::atomic<bool>& stop) {
  if (is_long_connections(file_.path) && !plan_.options.all_records) {
    now_ = {.bytes = file_.stamp.bytes, .other_logs = 1};
    update_report();
    close();
    return;
  }
  if (edges_.is_replaced) {
    forget_unsent();
    close();
    return;
  }
  now_.files = 1;
  if (is_tns(file_.path) && plan_.options.schema.is_flows()) {
    throw Error(Code::kInvalid, "a .tns file needs a cluster that was started with --modes");
  }
  if (!edges_.fault.empty()) fail_in_part(edges_.fault);
  if (!open_ && is_followed_pipe_ && !begin_next_writer()) return;
  if (!open_) open_ = std::make_unique<Open>(*this);
  auto& [input, log, upload, sent_earlier] = *open_;
  // The watcher has no mark of a file that it could not open.
  input.reach(file_.mark.end == file_.stamp.bytes ? file_.mark : Mark{file_.stamp.bytes});
  input.end_with(edges_.suffix);
  input.test_gzip();
  log.expect_cut(edges_.is_cut);
  log.precede(later_names_);
  if (!input.is_pipe()) log.come_from({file_.log, file_.stamp.written});
  log.expect_other_records(is_other_zeek_log(file_.path));

  const Writer writer = input.writer();
  const bool is_quiet = std::chrono::system_clock::now() - file_.stamp.written > plan_.settle;
  const bool complete = !plan_.follow || is_quiet || is_last_visit_;
  for (bool more = true; more && !stop;) {
    has_more_ = more = upload.step(complete);
    holds_entries_ = !more && log.tally().entries > upload.safe();
    more |= input.is_pipe() && !log.ended() && !is_blocked();
    for (const std::string& fault : log.take_faults()) fail_in_part(fault);
    update_report();
  }
  if (input.was_rewritten()) {
    if (!plan_.follow) {
      throw Error(Code::kIo, "it was truncated during this run, after line {} was read",
                  log.line_number());
    }
    open_ = nullptr;  // The watcher tells what has become of it.
    return;
  }
  if (is_blocked() || stop) return;
  caught_up_at_ = file_.stamp;
  if (log.tally().entries == 0) waiting_ = log.waiting();
  if (!log.ended()) return;
  if (input.is_cut_off()) {
    throw Error(Code::kCorrupt, "its gzip data ends early, after line {}", log.line_number());
  }
  const bool has_left_rows = log.tally().left > 0;
  if (has_left_rows && is_last_visit_) {
    throw Error(Code::kInvalid, "{}",
                pipe_ ? kUndrained : "it was rotated away, and its last rows are not sent");
  }
  close();
  if (has_left_rows && plan_.follow) waits_for_ = writer;
}

// Returns whether there is one. Each writer's stream is a log of its own.
bool Source::begin_next_writer() {
  if (!pipe_) {
    auto opened = std::make_shared<const Handle>(file_.path, O_NONBLOCK);
    if (FileId::of(opened->status()) != file_.id) {
      throw Error(Code::kIo, "it was moved away before it could be read");
    }
    pipe_ = std::move(opened);
    destination_.wait_for_ever();
  }
  update_report();
  if (!pipe_->has_unread_bytes()) return false;
  now_ = reported_ = {.files = now_.files, .failed_files = now_.failed_files};
  last_failure_.clear();
  complained_up_to_ = 0;
  return true;
}

void Source::close() {
  open_ = nullptr;
  closed_at_ = caught_up_at_ = file_.stamp;
  waits_for_.reset();
}

// The rows that were read and not sent are counted with the copy that has them.
void Source::forget_unsent() {
  open_ = nullptr;
  now_.tally.entries = now_.safe;
  now_.tally.left = 0;
  if (closed_at_ != file_.stamp) now_.failed_files = 0;
  update_report();
}

void Source::begin_again() {
  forget_unsent();
  now_ = reported_ = {.files = now_.files};
  edges_ = {};
  later_names_.clear();
  waiting_.clear();
  closed_at_ = caught_up_at_ = few_flows_at_ = std::nullopt;
  is_lead_fixed_ = holds_entries_ = false;
  faults_told_.clear();
  last_failure_.clear();
  complained_up_to_ = 0;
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
    now_.bytes = open_->input.offset();
  }
  report_.advance(std::exchange(reported_, now_), now_);
}

}  // namespace tidecp::ingest

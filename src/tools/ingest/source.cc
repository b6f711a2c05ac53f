#include "tools/ingest/source.h"

namespace tidecp::ingest {
namespace {

bool is_tns(std::string_view path) { return path.ends_with(".tns") || path.ends_with(".tns.gz"); }

}  // namespace

struct Source::Open {
  explicit Open(Source& source)
      : input(source.file_.path),
        log(input, source.plan_.options, std::bind_front(&Source::complain, &source)),
        upload(input, log, source.plan_.options, source.plan_.upload, source.destination_,
               [&source](std::string_view note) {
                 source.report_.say(fmt::format("{}: {}", source.file_.path, note));
               }),
        sent_earlier(source.now_.sent) {}

  Input input;
  Log log;
  Upload upload;
  const uint64_t sent_earlier;
};

Source::Source(const Plan& plan, Destination& destination, Report& report)
    : plan_(plan), destination_(destination), report_(report) {}

Source::~Source() = default;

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
      report_.say(fmt::format("{}: error: {}", file_.path, error.what()));
      now_.failed_files = 1;
    }
    cluster_failed = error.code() == Code::kUnavailable || error.code() == Code::kBusy;
  }
  // A file that is no log has no rows, broken or not.
  if (open_ && open_->log.tally().entries == 0) open_ = nullptr;
  update_report();
  open_ = nullptr;
  closed_at_ = cluster_failed ? std::nullopt : std::optional(file_.stamp);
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
  if (open_ ? open_->input.was_rewritten() : file_.stamp.bytes < now_.bytes) {
    open_ = nullptr;
    now_ = {.files = 1};
    reported_ = {.files = 1};
    complained_up_to_ = 0;
  }
  if (!open_) open_ = std::make_unique<Open>(*this);

  const Stamp stamp = Stamp::of(open_->input.status());
  const bool complete =
      !plan_.follow || std::chrono::system_clock::now() - stamp.written > plan_.settle;
  for (bool more = true; more && !stop;) {
    more = open_->upload.step(complete) || (open_->input.is_pipe() && !open_->log.ended());
    update_report();
  }
  if (!open_->log.ended()) return;
  if (open_->input.inside_gzip()) {
    throw Error(Code::kCorrupt, "its gzip data ends early, after line {}",
                open_->log.line_number());
  }
  closed_at_ = open_->input.is_pipe() ? file_.stamp : stamp;
  open_ = nullptr;
}

void Source::complain(uint64_t line, std::string_view fault) {
  if (line <= complained_up_to_) return;
  complained_up_to_ = line;
  report_.say(fmt::format("{}: line {}: {}", file_.path, line, fault));
}

void Source::update_report() {
  if (open_) {
    now_.tally = open_->log.tally();
    now_.sent = open_->sent_earlier + open_->upload.sent();
    now_.safe = open_->upload.safe();
    now_.bytes = open_->input.offset();
  }
  report_.advance(std::exchange(reported_, now_), now_);
}

}  // namespace tidecp::ingest

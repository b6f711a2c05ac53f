#include "tools/ingest/feed.h"

#include <random>
#include <thread>

#include "tools/ingest/series/zeek_logs.h"

namespace tidecp::ingest {
namespace {

// Each conflict means that another run has sent a batch, so only a fault makes this many.
constexpr int kMaxConflicts = 1000;
constexpr size_t kMaxRemembered = 1000;

}  // namespace

Feed::Feed(Run& run, const LogFile* file, std::function<Input()> open, std::string path)
    : run_(run), file_(file), open_(std::move(open)), path_(std::move(path)) {}

std::optional<Code> Feed::advance(Scanner::End end, const std::atomic<bool>& stop) {
  for (int conflicts = 1;; ++conflicts) {
    try {
      if (!stream_) begin();
      if (file_ != nullptr) file_->bound(stream_->input());
      stream_->input().test_packing();
      stream_->advance(end, [&] {
        update();
        return !stop;
      });
      short_copies_ = take_short_copies(false);
      update();
      return {};
    } catch (const Error& error) {
      const bool has_flows = stream_ && stream_->scanner().tally().entries > 0;
      if (has_flows) update();
      is_join_ |= stream_ && stream_->was_misled();
      const bool reads_again =
          stream_ && stream_->may_have_old_repeats() && !std::exchange(counts_old_repeats_, true);
      stream_.reset();
      update();
      if (reads_again) continue;
      if (error.code() == Code::kConflict && conflicts < kMaxConflicts) {
        std::this_thread::sleep_for(std::random_device()() % std::min(10 * conflicts, 500) * 1ms);
        continue;
      }
      if (!has_flows) now_.tally = {};  // A file that is no log has no rows, broken or not.
      if (!has_flows && error.code() == Code::kInvalid && is_other_zeek_log()) {
        pass_over();
      } else {
        fail(error.what());
      }
      return error.code();
    }
  }
}

void Feed::begin() {
  now_ = {.files = 1};
  sent_earlier_ = sent_.entries;
  found_ = proven_ = left_ = 0;
  Scanner::Setup setup = file_ != nullptr ? file_->setup() : Scanner::Setup();
  setup.counts_old_repeats = counts_old_repeats_;
  setup.reader.complain = [this](uint64_t line, std::string_view fault) {
    if (line <= complained_up_to_) return;
    complained_up_to_ = line;
    run_.report.say(fmt::format("{}: line {}: {}", path_, line, fault));
  };
  if (file_ != nullptr && !file_->edges.fault.empty()) fail(file_->edges.fault);
  Memory memory = file_ == nullptr || is_join_ ? Memory() : run_.series.take(*file_);
  stream_ = std::make_unique<Stream>(open_(), std::move(setup), std::move(memory), file_, run_,
                                     sent_, *this);
}

bool Feed::is_other_zeek_log() const {
  return file_ != nullptr && ingest::is_other_zeek_log(*file_, run_.plan.options);
}

void Feed::require_a_row() try {
  if (stream_ && !is_other_zeek_log()) stream_->scanner().require_a_row();
} catch (const Error& error) {
  fail(error.what());
}

std::vector<ShortCopy> Feed::take_short_copies(bool is_last) {
  if (stream_)
    std::ranges::move(stream_->take_short_copies(is_last), std::back_inserter(short_copies_));
  return std::exchange(short_copies_, {});
}

void Feed::hand_over() {
  stream_.reset();
  now_.tally.entries = now_.safe;
  now_.tally.left = 0;
  report();
}

void Feed::pass_over() {
  now_ = {.bytes = file_ != nullptr ? file_->file.stamp.bytes : 0, .other_logs = 1};
  report();
}

void Feed::count_as_sent(const ShortCopy& copy) {
  proven_ += copy.flows;
  update();
}

void Feed::count_as_left(uint64_t flows) {
  left_ += flows;
  update();
}

void Feed::fail(std::string_view cause) {
  note(fmt::format("error: {}", cause));
  now_.failed_files = 1;
  report();
}

void Feed::note(std::string_view note) {
  if (said_.size() == kMaxRemembered) said_.clear();
  if (said_.emplace(note).second) run_.report.say(fmt::format("{}: {}", path_, note));
}

void Feed::update() {
  if (stream_) {
    now_.tally = stream_->scanner().tally();
    now_.tally.entries -= left_;
    now_.tally.left += left_;
    now_.bytes = stream_->scanner().lines().offset();
    found_ = stream_->sent_before();
  }
  now_.sent = sent_.entries;
  now_.unsure = sent_.unsure;
  now_.outside_window = sent_.outside_window;
  now_.outside_history = sent_.outside_history;
  now_.safe = std::min(now_.tally.entries, found_ + proven_ + now_.sent - sent_earlier_);
  report();
}

}  // namespace tidecp::ingest

#include "tools/kafka/partition.h"

#include <thread>

#include "tools/kafka/carrier.h"

namespace tidecp::kafka {
namespace {

constexpr Duration kTick = 100ms;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

Partition::Partition(const Source& source, const Run& run, Placement& placement, Lookout& lookout,
                     Client& client, int32_t number)
    : source_(source),
      run_(run),
      placement_(placement),
      lookout_(lookout),
      client_(client),
      number_(number),
      thread_(std::async(std::launch::async, &Partition::work, this)) {}

Partition::~Partition() { tell(Order::kDrop); }

bool Partition::has_ended() {
  if (thread_.wait_for(0s) != std::future_status::ready) return false;
  thread_.get();
  return true;
}

void Partition::work() {
  while (order_ == Order::kCarry) {
    try {
      outlast([&] { carry(); });
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) {
        throw Error(error.code(), "topic {}, partition {}: {}", source_.topic, number_,
                    error.what());
      }
      say("another consumer or a restore has moved its cursor, so it goes on from there");
      std::this_thread::sleep_for(kTick);
    }
  }
}

// Goes on from the cluster's cursor, until somebody else moves that or the partition forks. What
// was read before a gap is sent first, since the brokers may no longer have it.
void Partition::carry() {
  Upload upload(run_, fmt::format("{}:{}", feed_name(source_.sensor, source_.topic), number_));
  if (!upload.stored() && !first_) first_ = first_cursor(source_, run_, client_, number_);
  const Cursor start = upload.stored() ? *upload.stored() : *first_;
  Trail trail(client_, number_, run_.policy, start, std::bind_front(&Partition::meet_gap, this),
              std::bind_front(&Partition::say, this));
  const int32_t partitions = client_.partitions();
  Lookout::Reader lookout(lookout_, number_, partitions,
                          [this] { return order_ == Order::kCarry; });
  Carrier carrier(run_, start, trail, upload, std::bind_front(&Partition::complain, this),
                  KeyCheck(placement_, run_.policy, number_, partitions), lookout);
  std::exception_ptr gap;
  const auto read = [&] {
    try {
      carrier.read();
      if (number_ == 0) watch_topic();
    } catch (const Error& error) {
      if (error.code() != Code::kGone) throw;
      gap = std::current_exception();
      carrier.finish();
    }
  };

  const auto goes_on = [&] { return order_ == Order::kCarry && !gap && !carrier.has_ended(); };
  while (goes_on() || (order_ != Order::kDrop && !upload.is_empty())) {
    const bool reads = goes_on() && !upload.is_full();
    if (reads) outlast(read);
    if (!goes_on()) lookout.rest();
    outlast([&] { upload.advance(reads ? 0s : kTick); });
    if (upload.stored()) next_offset_ = upload.stored()->needed();
    had_flows_ = start.bearings.has_flows || carrier.progress().flow_rows > 0;
    flow_rows_ = carrier.progress().flow_rows;
    other_rows_ = carrier.progress().other_rows;
    broken_since_ = carrier.progress().broken_since;
    if (trail.is_at_end() && upload.is_empty()) has_caught_up_ = true;
    if (is_cut_off_) ask_cluster();
  }
  if (gap) std::rethrow_exception(gap);
}

// A partition that is gone is dealt to nobody, so the one that every topic has looks out for it.
void Partition::watch_topic() {
  if (now() < last_watch_ + run_.policy.cursor_check) return;
  last_watch_ = now();
  const int32_t partitions = client_.partitions();
  if (partitions == partitions_) return;
  meet_lost_partitions(source_, run_, partitions, std::bind_front(&Partition::meet_gap, this));
  partitions_ = partitions;
}

void Partition::ask_cluster() {
  if (now() < last_question_ + run_.policy.cursor_check) return;
  is_cut_off_ = !run_.destination.quick_epoch();
  last_question_ = now();
}

// Returns after a pause if the step fails in a way that may pass.
void Partition::outlast(absl::FunctionRef<void()> step) try { step(); } catch (const Error& error) {
  if (error.code() != Code::kUnavailable && error.code() != Code::kBusy) throw;
  if (now() > last_wait_ + run_.policy.fault_interval) {
    say(fmt::format("waiting: {}", error.what()));
    last_wait_ = now();
  }
  if (error.code() == Code::kUnavailable) ask_cluster();
  std::this_thread::sleep_for(kTick);
}

void Partition::say(std::string_view what) const {
  run_.report.say(fmt::format("topic {}, partition {}: {}", source_.topic, number_, what));
}

void Partition::complain(int64_t offset, std::string_view fault) {
  if (++faults_ <= run_.policy.listed_faults) {
    say(fmt::format("offset {}: {}", offset, fault));
  } else if (now() > last_complaint_ + run_.policy.fault_interval) {
    say(fmt::format("offset {}: {} ({} broken rows so far, not all listed)", offset, fault,
                    faults_));
    last_complaint_ = now();
  }
}

void Partition::meet_gap(const std::string& what) const {
  if (!source_.skips_gaps) throw Error(Code::kGone, "{}; --skip-gaps goes on behind the gap", what);
  say(what + "; going on behind the gap");
}

}  // namespace tidecp::kafka

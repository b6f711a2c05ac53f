#include "intake/headroom.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "intake/policy.h"

namespace tidecp::intake {

using Phase = MemorySample::Phase;

namespace {

double with_new_label(uint32_t rank) {
  return kPolicy.least_entry_bytes + kPolicy.row_copies * rank * sizeof(float);
}

}  // namespace

// No refresh has seen what a load has stored since the latest version, so that counts in full.
double Headroom::Rise::scaled_to(const MemorySample& sample) const {
  const double share = sample.refreshed_bytes();
  const double published = sample.published_share_bytes + sample.unpacked_row_bytes;
  const double seen = std::min(share, std::max(published, share_bytes));
  return bytes * std::min(seen / share_bytes, most_scaling) +
         (share - seen) * std::min(bytes / share_bytes, kPolicy.most_marginal_rise);
}

void Headroom::recall(const Lessons& lessons) {
  rises_ = lessons.rises;
  settled_overhead_ = recalled_overhead_ = lessons.overhead;
  most_guess_bytes_ = lessons.most_guess_bytes;
}

void Headroom::note(const MemorySample& sample) {
  const double resident = sample.resident_bytes;
  if (!last_) fixed_ = resident;
  fixed_ = std::min(fixed_, resident);
  is_upgraded_ |= sample.is_upgraded;

  // A new record was set between two samples, and may be over already.
  const bool has_record = last_ && sample.peak_bytes > last_->peak_bytes;
  const double peak = has_record ? std::max<double>(resident, sample.peak_bytes) : resident;
  const auto after_failure = [&](double bytes) {
    return fixed_ + (bytes - fixed_) * sample.failover;
  };
  if (sample.phase == Phase::kRecovering) {
    overhead_.clear();
    needed_ = std::max(needed_, peak);
    // Reading checkpoints takes buffers too, but never while a refresh runs.
    if (sample.refreshes_to_recover) recovery_peak_ = std::max(recovery_peak_, peak);
    recovered_at_ = sample.at;
    at_rest_ = std::min(at_rest_, resident);
  } else {
    const bool refreshed =
        sample.phase == Phase::kRefreshing || (last_ && last_->phase == Phase::kRefreshing);
    double overhead = resting_overhead(sample);
    if (recalled_overhead_.bytes > 0) {
      overhead = std::max(overhead, fixed_ + recalled_overhead_.scaled_to(sample));
    }
    learn_overhead(sample, overhead);
    const double at_rest = sample.share_bytes + overhead;
    if (sample.at > recovered_at_ + kPolicy.rest_window) recovery_peak_ = 0;
    if ((!known_ && is_upgraded_) || sample.is_inherited) begin_guessing(sample, at_rest);
    learn_rise(sample, std::max(refreshed ? peak : 0, recovery_peak_) - at_rest);
    if (sample.has_refreshed_in_full) most_guess_bytes_ = 0;
    const bool has_had_room = sample.peak_bytes < kPolicy.near_limit_peak * usable_;
    if (sample.is_swept && !refreshed && has_had_room) stop_scaling();
    const double rise =
        std::max({rises_[0].scaled_to(sample), rises_[1].scaled_to(sample), guessed_rise(sample)});
    const double to_hold = at_rest + kPolicy.row_copies * sample.owed_row_bytes;
    first_refresh_bytes_ = most_guess_bytes_ > 0 ? at_rest + most_first_rise(sample) : 0;
    needed_ = std::max(after_failure(std::max(peak, to_hold + kPolicy.rise_margin * rise)),
                       first_refresh_bytes_);
    at_rest_ = at_rest;
    above_rest_ = to_hold + rise - at_rest;
    known_ |= sample.share_bytes > 0;
  }
  judge_fullness(sample);
  last_ = sample;
}

void Headroom::judge_fullness(const MemorySample& sample) {
  if (!known_) started_full_ = sample.cluster_is_full;
  const double least_room = started_full_ ? kPolicy.free_after_start_above_room
                            : full_       ? kPolicy.free_above_room
                                          : kPolicy.full_below_room;
  full_ = needed_ > usable_ * (1 - least_room);
  if (known_) started_full_ &= full_;
}

double Headroom::room_bytes() const { return std::max(usable_ - kPolicy.empty_node_bytes, 1.0); }

double Headroom::taken_bytes() const { return std::max(at_rest_ + above_rest_ - fixed_, 1.0); }

double Headroom::most_growth() const { return (usable_ - fixed_) / taken_bytes(); }

// The least in the last seconds, or in those before the refresh that is running.
double Headroom::resting_overhead(const MemorySample& sample) {
  const double overhead = static_cast<double>(sample.resident_bytes) - sample.share_bytes;
  while (!overhead_.empty() && overhead_.back().second >= overhead) overhead_.pop_back();
  overhead_.emplace_back(sample.at, overhead);
  while (sample.phase != Phase::kRefreshing &&
         overhead_.front().first + kPolicy.rest_window < sample.at) {
    overhead_.pop_front();
  }
  return overhead_.front().second;
}

// While it works, it also holds old versions and freed pages, which a restart rightly ends. The
// lesson is in whole megabytes, so that it seldom changes.
void Headroom::learn_overhead(const MemorySample& sample, double overhead) {
  if (!last_ || sample.phase != Phase::kRounds ||
      sample.entries_applied != last_->entries_applied) {
    worked_at_ = sample.at;
  }
  if (sample.share_bytes == 0 || sample.at < worked_at_ + kPolicy.rest_window) return;
  const double most = std::min(kPolicy.most_overhead_by_share * sample.refreshed_bytes(),
                               kPolicy.most_overhead_of_usable * usable_);
  settled_overhead_ = {1e6 * std::floor(std::clamp(overhead - fixed_, 0.0, most) / 1e6),
                       sample.refreshed_bytes()};
}

// Time forgets nothing, because the next full refresh is as large however long it is in coming.
// Only new entries do, once so many have come that they must have caused one. A load's need not.
void Headroom::learn_rise(const MemorySample& sample, double rise_bytes) {
  if (sample.share_bytes == 0) return;
  if (rises_[0].bytes > 0 &&
      sample.entries_applied - epoch_began_ > kPolicy.epoch_share * sample.cells) {
    rises_ = {Rise(), rises_[0]};
    settled_overhead_ = recalled_overhead_ = {};
    most_guess_bytes_ = 0;
    epoch_began_ = sample.entries_applied;
  }
  const double share = sample.refreshed_bytes();
  const double bytes = std::min(rise_bytes, kPolicy.most_rise * share);
  // Much of the rise of a node that is being refilled is fixed, and its peers know the true one.
  const double most_scaling =
      std::clamp(kPolicy.most_scaling * sample.filled, 1.0, kPolicy.most_scaling);
  if (bytes > rises_[0].scaled_to(sample)) rises_[0] = {bytes, share, most_scaling};
  if (last_ && sample.entries_applied != last_->entries_applied) of_this_share_ = {};
  if (bytes > of_this_share_.bytes) of_this_share_ = {bytes, share, most_scaling};
}

// A cluster may have been full though this node saw no refusal, since that lapses while the node
// that caused it is away. The guess is no more than fills this limit, so that a higher one ends
// the refusal.
void Headroom::begin_guessing(const MemorySample& sample, double at_rest) {
  const bool has_lessons = rises_[0].bytes > 0 || rises_[1].bytes > 0 || most_guess_bytes_ > 0;
  if (sample.share_bytes == 0 || has_lessons) return;
  most_guess_bytes_ = std::max(usable_ - at_rest, 1.0);
}

double Headroom::guessed_rise(const MemorySample& sample) const {
  return std::min(kPolicy.guessed_row_copies * sample.unpacked_row_bytes, most_guess_bytes_);
}

// Unlike the guess, this is not bounded by the limit.
double Headroom::most_first_rise(const MemorySample& sample) const {
  const double live_share = 1 - sample.dead_labels / std::max<double>(sample.labels, 1);
  return live_share * (sample.is_alone ? kPolicy.share_if_alone : 1) *
         std::max(kPolicy.most_row_copies * (sample.unpacked_row_bytes + sample.owed_row_bytes),
                  kPolicy.most_label_bytes * sample.labels);
}

bool Headroom::awaits_refresh() const {
  return known_ && most_guess_bytes_ > 0 && !lacks_room_to_refresh();
}

// A full refresh of this share has been seen, so no rise need be scaled up to it any more. That of
// a young tensor is mostly fixed, and would keep a node with room refusing for good.
void Headroom::stop_scaling() {
  const Rise seen = std::exchange(of_this_share_, {});
  for (Rise& rise : rises_) {
    if (rise.bytes == 0 || rise.share_bytes >= seen.share_bytes) continue;
    rise = {std::max(rise.bytes, seen.bytes), seen.share_bytes, seen.most_scaling};
  }
}

// What a node that is blind will need once it has its share, beyond what it started with.
double Headroom::expected_bytes() const {
  return is_blind() ? kPolicy.rise_margin * last_->expected_bytes * last_->even_failover : 0;
}

// Nobody knows what the next entries are, so each counts at least as a cell with a new label.
double Headroom::entry_bytes(uint32_t rank) const {
  const double expected = expected_bytes();
  const double cells = expected > 0 ? last_->expected_cells : last_ ? last_->cells : 0;
  const double measured = std::max(needed_ - fixed_, expected) / (cells + kPolicy.least_cells);
  return std::max(with_new_label(rank) * (last_ ? last_->failover : 1), measured);
}

uint64_t Headroom::spare_entries(uint32_t rank) const {
  const double usable = has_smaller_peer() ? last_->least_room_bytes : usable_;
  return static_cast<uint64_t>(kPolicy.reserve_memory * usable / entry_bytes(rank));
}

bool Headroom::is_blind() const { return !known_ && last_ && last_->phase == Phase::kRecovering; }

bool Headroom::has_smaller_peer() const {
  return last_ && last_->least_room_bytes > 0 &&
         last_->least_room_bytes < kPolicy.smaller_below_room * room_bytes();
}

// Every owner gets an even part of a batch, so the smallest bounds it. Only that one can tell when
// it is full, so a little is left until it says so.
double Headroom::free_bytes() const {
  const double own = std::max(usable_ - needed_, 0.0);
  if (!has_smaller_peer()) return own;
  const double room = last_->least_room_bytes;
  const double needed = kPolicy.rise_margin * last_->its_share_bytes * last_->failover;
  return std::min(own, std::max(room - needed, kPolicy.blind_room * room));
}

double Headroom::first_step_bytes() const {
  return kPolicy.unmeasured_room * (has_smaller_peer() ? last_->least_room_bytes : room_bytes());
}

uint64_t Headroom::entries_if_empty(uint32_t rank) const {
  const double bytes_each = with_new_label(rank) * (last_ ? last_->even_failover : 1);
  return static_cast<uint64_t>(first_step_bytes() / bytes_each);
}

uint64_t Headroom::entries(uint32_t rank) const { return entries_at(entry_bytes(rank)); }

// What a small share holds is mostly fixed, and says nothing of what a cell costs.
uint64_t Headroom::bare_entries() const {
  const bool is_small = last_ && last_->cells < kPolicy.least_cells;
  return entries_at(is_small ? with_new_label(0) * last_->failover : entry_bytes(0));
}

uint64_t Headroom::entries_at(double bytes_each) const {
  double room = free_bytes();
  if (is_blind()) {
    const double expected_room = expected_bytes() > 0 ? room_bytes() - expected_bytes() : 0;
    room = std::min(room, std::max(expected_room, kPolicy.blind_room * usable_));
  }
  const double entries = room / bytes_each;

  // What a node has seen says little about a share that is much larger, so it grows to that in
  // steps.
  const double near = last_ ? kPolicy.epoch_share * last_->cells : 0;
  return static_cast<uint64_t>(std::clamp(near, kPolicy.unmeasured_room * entries, entries));
}

}  // namespace tidecp::intake

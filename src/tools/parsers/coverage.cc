#include "tools/parsers/coverage.h"

#include <ranges>
#include <utility>

#include "base/key.h"

namespace tidecp::parsers {
namespace {

constexpr size_t kMaxTracks = 8;

// How far a record's end may lie behind that of the one before it. Windows come in no order.
int64_t longest_lag(const Sighting& record) {
  return record.has_windows ? kMaxReportGap / 2 : kFlowAfterlife;
}

}  // namespace

void Coverage::Pace::add(int64_t step) {
  ++records;
  lasted += std::max<int64_t>(step, 0);
  longest_step = std::max(longest_step, step);
}

bool Coverage::Pace::is_steady() const { return records >= kSteadyRecords && lasted > kWindow; }

bool Coverage::take_over(const Device& device) {
  if (device.stretches.empty()) return false;
  Clock& clock = clocks_[device.id];
  if (!clock.tracks.empty() &&
      clock.tracks[clock.current].reached >= device.stretches.back().reached)
    return false;
  clock = {.lost = device.lost, .series = device.series, .is_own = clock.is_own};
  for (const Stretch& stretch : device.stretches) {
    clock.tracks.emplace_back(stretch).is_at_seam = true;
  }
  std::ranges::sort(clock.tracks, {}, &Track::first);
  clock.current = std::ranges::find(clock.tracks, device.stretches.back().first, &Track::first) -
                  clock.tracks.begin();
  if (device.longest_step >= 0) clock.pace = {kSteadyRecords, 2 * kWindow, device.longest_step};
  return true;
}

std::vector<Coverage::Device> Coverage::devices() const {
  std::vector<Device> all;
  for (const auto& [id, known] : clocks_) {
    Clock clock = at_end_of_log(known);
    // The connections of a stretch that was left long ago are not handed over.
    const Stretch current = clock.tracks[clock.current];
    std::erase_if(clock.tracks, [&](const Track& it) {
      return it.first == current.first || it.last_row == 0 || it.last_row + kSteadyRecords < rows_;
    });
    clock.tracks.emplace_back(current);
    all.push_back({id,
                   clock.series,
                   clock.pace.is_steady() ? clock.pace.longest_step : -1,
                   clock.lost,
                   {clock.tracks.begin(), clock.tracks.end()}});
  }
  std::ranges::sort(all, {}, &Device::id);
  return all;
}

bool Coverage::is_own(uint32_t device) const {
  const auto found = clocks_.find(device);
  return found != clocks_.end() && found->second.is_own;
}

Coverage::Clock Coverage::at_end_of_log(Clock clock) const {
  if (!clock.is_in_log) return clock;
  if (clock.is_interface && !log_.clock.tracks.empty()) clock = log_.clock;
  if (lies_before_gap(clock)) cross_gap(clock);
  catch_up(clock);
  Track& track = clock.tracks[clock.current];
  // Each device's rows may lie below those of the last. Their times then do not add up.
  const int64_t covered = elapsed_ - log_.first_elapsed;
  const int64_t lasted = std::min(covered, log_.latest - log_.earliest);
  if (covered > lasted + kWindow)
    track.reached = std::max(track.last, std::min(track.reached, log_.latest));
  // A log of one moment is an exporter's report on a window, and the next comes a window later.
  track.seam = kMaxSkew + (lasted > kMaxSkew ? std::min(2 * log_.pace.longest_step, lasted)
                                             : log_.last_length);
  track.seam =
      std::max(track.seam, clock.is_interface ? kMaxSkew + kWindow : std::min(kWindow, lasted / 2));
  for (Track& it : clock.tracks) {
    it.is_at_seam = true;
    it.is_after_gap = false;
    if (it.seam == 0) it.seam = track.seam;
  }
  clock.series = log_.series;
  clock.is_own = true;
  clock.is_in_log = clock.is_interface = false;
  return clock;
}

void Coverage::begin_log(bool has_late_records) {
  has_late_records_ |= has_late_records;
  for (Clock& clock : std::views::values(clocks_)) {
    if (clock.is_in_log) clock = at_end_of_log(std::move(clock));
  }
  if (clocks_.size() >= kMaxDevices) forget_idle_devices();
  index_lost_copies();
  log_ = {.first_row = rows_ + 1, .first_elapsed = elapsed_, .whole_since = elapsed_};
  log_.clock.is_in_log = log_.clock.is_interface = true;
}

// A device that comes back is then a new one, of which nothing is known before its log.
void Coverage::forget_idle_devices() {
  const auto age = [](const auto& it) {
    return std::pair(it.second.tracks[it.second.current].last, it.first);
  };
  std::vector<std::pair<int64_t, uint32_t>> ages;
  std::ranges::transform(clocks_, std::back_inserter(ages), age);
  const auto oldest_kept = ages.end() - kMaxDevices / 2;
  std::ranges::nth_element(ages, oldest_kept);
  absl::erase_if(clocks_, [&](const auto& it) { return age(it) < *oldest_kept; });
}

void Coverage::add(const Sighting& record) {
  if (++rows_ == log_.first_row) {
    log_.first = log_.earliest = log_.latest = log_.previous = record.end;
    log_.series = hash(Key{record.device, static_cast<uint64_t>(record.end)}) | 1;
  }
  note_descent(record.end);
  has_late_records_ |= record.end + kMaxAnswerTime < log_.previous;
  Clock& clock = clock_of(record);
  const bool is_new = clock.tracks.empty();
  Track& track = track_of(clock, record);
  if (record.has_windows && log_.before && log_.before->since <= record.end &&
      record.end <= log_.before->reached + log_.before->seam) {
    track.since = std::min(track.since, log_.before->since);
  }
  clock.heard_at = elapsed_;
  since_ = track.since;
  reached_ = track.reached;
  for (size_t loss = 0; is_new && loss < lost_.size(); ++loss) {
    if (lost_by_any_[loss]) {
      clock.lost[loss] =
          std::max(clock.lost[loss], std::optional(record.end - (elapsed_ - *lost_by_any_[loss])));
    }
  }
  lost_ = clock.lost;
  log_.earliest = std::min(log_.earliest, record.end);
  log_.latest = std::max(log_.latest, record.end);
  log_.previous = record.end;
  log_.last_length = record.end - record.start;
}

void Coverage::note_descent(int64_t end) {
  auto& [pace, is_unbroken] = log_.descent;
  is_unbroken =
      is_unbroken && end <= log_.earliest + kWindow && !pace.is_silence(log_.earliest - end);
  if (is_unbroken) pace.add(log_.earliest - end);
}

Coverage::Clock& Coverage::clock_of(const Sighting& record) {
  auto found = clocks_.find(record.device);
  if (found == clocks_.end()) {
    const bool has_room = clocks_.size() < kMaxDevices;
    if (record.has_windows && !has_room) return log_.clock;
    found = clocks_.try_emplace(has_room ? record.device : 0).first;
  }
  Clock& clock = found->second;
  if (!clock.is_in_log) {
    if (record.has_windows && !clock.tracks.empty()) {
      const Track& before = clock.tracks[clock.current];
      if (!log_.before || log_.before->reached < before.reached) log_.before = before;
      for (size_t loss = 0; loss < lost_.size(); ++loss) {
        log_.clock.lost[loss] = std::max(log_.clock.lost[loss], clock.lost[loss]);
      }
    }
    clock.is_interface = record.has_windows;
    join_series(clock);
  }
  return record.has_windows ? log_.clock : clock;
}

// The devices that shared the last log of this one are in this log too, though they may be idle.
void Coverage::join_series(Clock& clock) {
  const auto join = [&](Clock& it) {
    it.is_in_log = it.is_own = true;
    it.is_interface = clock.is_interface;
    it.elapsed = log_.first_elapsed;
  };
  join(clock);
  if (clock.series == 0) return;
  for (Clock& other : std::views::values(clocks_)) {
    if (other.series == clock.series && !other.is_in_log) join(other);
  }
}

void Coverage::catch_up(Clock& clock) const {
  clock.tracks[clock.current].reached += elapsed_ - std::exchange(clock.elapsed, elapsed_);
}

bool Coverage::lies_before_gap(const Clock& clock) const {
  return log_.gap && clock.is_in_log && !clock.tracks.empty() && clock.gap_row < log_.gap->row;
}

void Coverage::cross_gap(Clock& clock) const {
  catch_up(clock);
  const int64_t after = elapsed_ - log_.gap->elapsed;
  const Stretch before = clock.tracks[clock.current];
  clock.tracks[clock.current].reached -= after;
  const int64_t since = before.reached - after + log_.gap->length;
  Track& track = begin_track(clock, since, since + kFlowAfterlife);  // That one may have lagged.
  track.latest_since = track.since;
  track.reached += after;
  clock.pace = {.longest_step = clock.pace.longest_step};
}

Coverage::Track& Coverage::track_of(Clock& clock, const Sighting& record) {
  const int64_t end = record.end;
  std::vector<Track>& tracks = clock.tracks;
  if (tracks.empty()) return first_track(clock, end);
  catch_up(clock);
  if (lies_before_gap(clock)) {
    const Track& track = tracks[clock.current];
    const bool goes_on =
        clock.pace.is_steady() && end > track.reached && end < track.last + log_.gap->length / 2;
    if (goes_on) {
      log_.gap.reset();  // Only the other device's time has jumped.
    } else if (end > track.reached - (elapsed_ - log_.gap->elapsed)) {
      cross_gap(clock);
    }
  }
  size_t above = tracks.size();
  while (above > 0 && tracks[above - 1].first > end) --above;
  const auto is_in_use = [&](const Track& it) { return rows_ - it.last_row <= kTellingRows; };
  if (above < tracks.size() && end >= tracks[above].first - longest_lag(record) &&
      (above == 0 || is_in_use(tracks[above]))) {
    // The record has waited in its exporter. A stray one does not stay in use by that.
    if (tracks[above].last > tracks[above].first) tracks[above].last_row = rows_;
    clock.pace.add(0);
    return tracks[above];
  }
  if (above == 0) return begin_track(clock, end, end);
  // The stretch in use may have grown into one that a stray record or a later log has left.
  if (above - 1 == clock.current + 1 && !is_in_use(tracks[above - 1]) &&
      end <= tracks[clock.current].reached + kWindow) {
    Track& own = tracks[clock.current];
    own.last = std::max(own.last, tracks[above - 1].last);
    tracks.erase(tracks.begin() + static_cast<ptrdiff_t>(--above));
  }
  // A late log lacks the connections that later ones have replaced.
  const Track& current = tracks[clock.current];
  const uint64_t last_row = tracks[above - 1].last_row;
  if (above <= clock.current && last_row < current.first_row && last_row + kSteadyRecords < rows_ &&
      current.last > current.first + kMaxSkew) {
    return begin_track(clock, end, end);
  }
  return go_on(clock, above - 1, end);
}

// A new device was idle since the log's last gap, unless its first record ends a gap.
Coverage::Track& Coverage::first_track(Clock& clock, int64_t end) {
  const int64_t latest_since =
      end + kFlowAfterlife - (elapsed_ - (log_.gap ? log_.gap->elapsed : log_.whole_since));
  const bool is_behind = !clock.is_interface && end + kWindow < log_.latest;
  Track& track = begin_track(clock, end, is_behind ? latest_since : std::min(end, latest_since));
  track.latest_since = latest_since;
  if (end > log_.previous + kWindow + 2 * log_.pace.longest_step) {
    track.idle_since = std::exchange(track.since, end);
  }
  return track;
}

Coverage::Track& Coverage::go_on(Clock& clock, size_t index, int64_t end) {
  Track& track = clock.tracks[index];
  if (const std::optional<int64_t> since = std::exchange(track.idle_since, {}))
    track.since = *since;
  int64_t step = end - track.last;
  int64_t ahead = end - track.reached;
  if (ahead > std::max(track.seam, kMaxAnswerTime)) leap_row_ = rows_;
  track.lead = std::min(track.lead, kFlowAfterlife + kMaxAnswerTime + ahead);
  if (clock.pace.is_steady() || clock.is_interface || track.lead < 0) track.lead = 0;
  if (has_late_records_ && ahead > kMaxAnswerTime && ahead <= track.lead &&
      (!track.is_at_seam || log_.goes_on)) {
    track.since = std::max(track.since, std::min(track.since + ahead, track.latest_since));
    track.lead -= ahead;
    step -= std::exchange(ahead, 0);
  }
  // A record that has waited may lie in the middle of a gap, and so part it into two leaps.
  const bool is_own_leap = ahead > kMaxAnswerTime && may_catch_up(clock, ahead);
  const bool is_leap =
      ahead > kMaxAnswerTime && !is_own_leap && (has_late_records_ || log_.pace.is_steady());
  const bool is_second =
      is_leap && has_late_records_ && rows_ - log_.last_leap_row <= kSteadyRecords;
  const int64_t leap = ahead + (is_second ? log_.last_leap : 0);
  // A silence that soon follows another shows that the log has become a quiet one.
  const bool follows_gap = track.is_after_gap && (rows_ - track.first_row <= kSteadyRecords ||
                                                  elapsed_ - track.gap_elapsed <= kWindow);
  const bool is_gap =
      track.is_at_seam && !log_.goes_on ? ahead > track.seam
      : log_.pace.is_steady()
          ? log_.pace.is_silence(leap) && !follows_gap
          : track.seam > 0 && leap > kWindow + track.seam + 2 * log_.pace.longest_step;
  // Records that have waited do not move its time on, but show that it is heard.
  const int64_t unheard = std::min(step, std::max<int64_t>(ahead, 0) + elapsed_ - clock.heard_at);
  const bool is_silence =
      !clock.is_interface && clock.pace.is_silence(track.is_at_seam ? step : unheard);
  if (is_gap || is_silence) return begin_after_gap(clock, end, step, ahead);
  if (log_.gap && index < clock.current && step > 0 &&
      clock.tracks[clock.current].last_row == log_.gap->row) {
    log_.gap.reset();  // One stray record has shown it.
  }
  clock.pace.add(step);
  // One long step may be a gap that was too short to show, so it takes two to make a habit.
  const int64_t habit =
      std::max(log_.pace.longest_step, is_leap ? std::min(ahead, log_.last_leap) : ahead);
  if (!is_own_leap) {
    log_.pace.add(ahead);
    log_.pace.longest_step = habit;
  }
  if (is_leap) std::tie(log_.last_leap, log_.last_leap_row) = std::pair(ahead, rows_);
  // Too little is known to call it a gap, but the records may come back from there.
  if (ahead > kMaxReportGap) return begin_track(clock, end, track.since);
  if (ahead > 0 && index == clock.current && !is_own_leap) elapsed_ += ahead;
  if (step > 0 && std::exchange(track.is_at_seam, false) && !std::exchange(log_.goes_on, true)) {
    log_.whole_since = std::min(log_.whole_since, elapsed_ - (end - track.since));
  }
  clock.current = index;
  clock.elapsed = elapsed_;
  track.last = std::max(track.last, end);
  track.reached = std::max(track.reached, end);
  track.last_row = rows_;
  return track;
}

// An idle device may only have its first prompt record. A busy one will show it if there was a gap.
bool Coverage::may_catch_up(const Clock& clock, int64_t ahead) const {
  const auto is_busy = [](const Clock& it) { return it.is_in_log && it.pace.is_steady(); };
  return !clock.pace.is_steady() && has_late_records_ && ahead <= kFlowAfterlife &&
         std::ranges::any_of(std::views::values(clocks_), is_busy);
}

Coverage::Track& Coverage::begin_after_gap(Clock& clock, int64_t end, int64_t step, int64_t ahead) {
  const bool is_own_leap = may_catch_up(clock, ahead);
  // A device that often pauses while its log goes on has such pauses. But a few late records of
  // others may take a log across a gap in small steps.
  const uint64_t rows = rows_ - std::max(log_.first_row, clock.tracks[clock.current].last_row);
  const bool is_alone =
      ahead < std::min(step / 2, kWindow) && (rows > kSteadyRecords || !has_late_records_);
  const int64_t habit = is_alone ? std::min(step, std::exchange(clock.last_silence, step)) : 0;
  clock.pace = {.longest_step = std::max(clock.pace.longest_step, habit)};
  // A device of an older series may show a gap that the log's others never had.
  const bool is_stale =
      clock.tracks[clock.current].is_at_seam && log_.goes_on && elapsed_in_log() > kWindow;
  if (!is_alone && !is_stale && !is_own_leap) {
    for (Clock& other : std::views::values(clocks_)) {
      if (&other != &clock && lies_before_gap(other)) cross_gap(other);
    }
    log_.gap = {rows_, elapsed_, std::max(ahead, std::min(step, kWindow))};
    gap_rows_.push_back(rows_);
    if (gap_rows_.size() > kTellingRows) gap_rows_.pop_front();
  }
  Track& track = begin_track(clock, end, end);
  track.is_after_gap = true;
  track.gap_elapsed = elapsed_;
  return track;
}

Coverage::Track& Coverage::begin_track(Clock& clock, int64_t end, int64_t since) const {
  std::vector<Track>& tracks = clock.tracks;
  const int64_t seam = tracks.empty() ? 0 : tracks[clock.current].seam;
  if (tracks.size() == kMaxTracks) {
    tracks.erase(std::ranges::min_element(tracks, {}, &Track::last_row));
  }
  const auto place = std::ranges::upper_bound(tracks, end, {}, &Track::first);
  clock.current = place - tracks.begin();
  clock.gap_row = rows_;
  clock.elapsed = elapsed_;
  return *tracks.insert(
      place, {{end, since, end, end, seam, kFlowAfterlife, since + kFlowAfterlife}, rows_, rows_});
}

void Coverage::lose_until(Loss loss, int64_t until) { lose(loss, 0, 0, until); }
void Coverage::lose_older(Loss loss, int64_t age, int64_t lag) { lose(loss, age, lag, INT64_MAX); }

// No device has lost what lies ahead of its own clock.
void Coverage::lose(Loss loss, int64_t age, int64_t lag, int64_t until) {
  const auto raise = [&](Losses& losses, int64_t time) {
    std::optional<int64_t>& latest = losses[static_cast<size_t>(loss)];
    latest = std::max(latest, std::optional(time));
  };
  const auto note = [&](Clock& clock) {
    if (clock.tracks.empty()) return;
    if (clock.is_in_log) catch_up(clock);
    const Track& track = until == INT64_MAX ? clock.tracks[clock.current] : clock.tracks.back();
    raise(clock.lost, std::min(until, track.reached + std::min(track.lead, lag) - age));
  };
  std::ranges::for_each(std::views::values(clocks_), note);
  note(log_.clock);
  index_lost_copies();
  raise(lost_, std::min(until, reached_ - age));
  raise(lost_by_any_,
        elapsed_ - std::max({age - lag, int64_t{0}, reached_ - std::min(until, reached_)}));
}

void Coverage::index_lost_copies() {
  lost_copies_.clear();
  for (const Clock& clock : std::views::values(clocks_)) {
    const std::optional<int64_t> lost = clock.lost[static_cast<size_t>(Loss::kCopied)];
    if (!lost || clock.tracks.empty()) continue;
    const int64_t now = clock.tracks[clock.current].reached;
    if (*lost < now - kFlowAfterlife) continue;
    int64_t& latest = lost_copies_[(now - elapsed_) / kMaxSkew];
    latest = std::max(latest, *lost);
  }
}

// A device that is new, or whose records all wait, lies behind the others by its own account.
bool Coverage::has_any_lost_copy(int64_t time) const {
  return has_lost(Loss::kCopied, time) ||
         std::any_of(lost_copies_.lower_bound((time - elapsed_ - kWindow) / kMaxSkew),
                     lost_copies_.upper_bound((time - elapsed_ + kFlowAfterlife) / kMaxSkew),
                     [&](const auto& it) { return time <= it.second; });
}

bool Coverage::has_gap_below(uint64_t row) const {
  const auto gap = std::ranges::upper_bound(gap_rows_, row);
  return gap != gap_rows_.end() && *gap <= row + kSteadyRecords;
}

std::optional<int64_t> Coverage::time_of(uint32_t device) const {
  if (device == 0 || !is_own(device)) return {};
  const Clock& known = clocks_.at(device);
  Clock clock = known.is_interface ? log_.clock : known;
  if (clock.is_in_log) catch_up(clock);
  const Track& track = clock.tracks[clock.current];
  if (clock.tracks.size() > 1 && track.last - track.first < kWindow) return {};
  return track.reached;
}

}  // namespace tidecp::parsers

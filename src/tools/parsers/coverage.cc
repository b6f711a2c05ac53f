#include "tools/parsers/coverage.h"

#include <ranges>
#include <utility>

#include "base/key.h"

namespace tidecp::parsers {
namespace {

// So many records show how long a log's pauses are.
constexpr uint64_t kSteadyRecords = 32;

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

void Coverage::take_over(const Device& device) {
  if (device.stretches.empty()) return;
  Clock& clock = clocks_[device.id];
  if (!clock.tracks.empty() && clock.tracks[clock.current].reached >= device.stretches.back().reached)
    return;
  clock = {.lost = device.lost, .series = device.series, .is_own = clock.is_own};
  for (const Stretch& stretch : device.stretches) clock.tracks.push_back({stretch, 0, 0, 0, true});
  std::ranges::sort(clock.tracks, {}, &Track::first);
  clock.current =
      std::ranges::find(clock.tracks, device.stretches.back().first, &Track::first) - clock.tracks.begin();
  if (device.longest_step >= 0) clock.pace = {kSteadyRecords, 2 * kWindow, device.longest_step};
}

std::vector<Coverage::Device> Coverage::devices() const {
  std::vector<Device> all;
  for (const auto& [id, known] : clocks_) {
    Clock clock = at_end_of_log(known);
    std::swap(clock.tracks[clock.current], clock.tracks.back());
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
  catch_up(clock);
  Track& track = clock.tracks[clock.current];
  // Each device's rows may lie below those of the last. Their times then do not add up.
  const int64_t covered = elapsed_ - log_.first_elapsed;
  const int64_t lasted = std::min(covered, log_.latest - log_.earliest);
  if (covered > lasted + kWindow) track.reached = std::max(track.last, std::min(track.reached, log_.latest));
  // A log of one moment is an exporter's report on a window, and the next comes a window later.
  track.seam = kMaxSkew + (lasted > kMaxSkew ? std::min(2 * log_.pace.longest_step, lasted) : log_.last_length);
  if (clock.is_interface) track.seam = std::max(track.seam, kMaxSkew + kWindow);
  for (Track& it : clock.tracks) {
    it.is_at_seam = true;
    it.gap_row = 0;
    if (it.seam == 0) it.seam = track.seam;
  }
  clock.series = log_.series;
  clock.is_own = true;
  clock.is_in_log = clock.is_interface = false;
  return clock;
}

void Coverage::begin_log() {
  for (Clock& clock : std::views::values(clocks_)) {
    if (clock.is_in_log) clock = at_end_of_log(std::move(clock));
  }
  if (clocks_.size() >= kMaxDevices) forget_idle_devices();
  log_ = {.first_row = rows_ + 1, .first_elapsed = elapsed_, .last_gap = elapsed_};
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
  Clock& clock = clock_of(record);
  const bool is_new = clock.tracks.empty();
  Track& track = track_of(clock, record);
  if (record.has_windows && log_.before && log_.before->since <= record.end &&
      record.end <= log_.before->reached + log_.before->seam) {
    track.since = std::min(track.since, log_.before->since);
  }
  since_ = track.since;
  reached_ = track.reached;
  for (size_t loss = 0; loss < lost_.size(); ++loss) {
    if (is_new && lost_by_any_[loss]) {
      clock.lost[loss] = std::max(clock.lost[loss], std::optional(std::min(*lost_by_any_[loss], record.end)));
    }
    lost_[loss] = clock.lost[loss].value_or(INT64_MIN);
  }
  log_.earliest = std::min(log_.earliest, record.end);
  log_.latest = std::max(log_.latest, record.end);
  log_.previous = record.end;
  log_.last_length = record.end - record.start;
}

void Coverage::note_descent(int64_t end) {
  auto& [pace, is_unbroken] = log_.descent;
  is_unbroken = is_unbroken && end <= log_.earliest + kWindow && !pace.is_silence(log_.earliest - end);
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

Coverage::Track& Coverage::track_of(Clock& clock, const Sighting& record) {
  const int64_t end = record.end;
  std::vector<Track>& tracks = clock.tracks;
  if (tracks.empty()) {
    // A new device was idle since the log's last gap, unless its first record may end a gap.
    const int64_t idle = elapsed_ - log_.last_gap - kFlowAfterlife;
    const bool may_end_gap = end > log_.previous + kWindow + 2 * log_.pace.longest_step;
    return begin_track(clock, end, may_end_gap ? end : end - std::max<int64_t>(idle, 0));
  }
  catch_up(clock);
  size_t above = tracks.size();
  while (above > 0 && tracks[above - 1].first > end) --above;
  const auto is_in_use = [&](const Track& it) {
    return it.last_row >= log_.first_row && (above == 0 || rows_ - it.last_row <= kTellingRows);
  };
  if (above < tracks.size() && is_in_use(tracks[above]) &&
      end >= tracks[above].first - longest_lag(record)) {
    return tracks[above];  // The record has waited in its exporter.
  }
  if (above == 0) return begin_track(clock, end, end);
  // The stretch in use may have grown into one that a stray record or a later log has left.
  if (above - 1 == clock.current + 1 && !is_in_use(tracks[above - 1]) &&
      end <= tracks[clock.current].reached + kWindow) {
    Track& own = tracks[clock.current];
    own.last = std::max(own.last, tracks[above - 1].last);
    tracks.erase(tracks.begin() + static_cast<ptrdiff_t>(--above));
  }
  return go_on(clock, above - 1, end);
}

Coverage::Track& Coverage::go_on(Clock& clock, size_t index, int64_t end) {
  Track& track = clock.tracks[index];
  const int64_t step = end - track.last;
  const int64_t ahead = end - track.reached;
  // A silence that soon follows another shows that the log has become a quiet one.
  const bool follows_gap = track.gap_row != 0 && (rows_ - track.gap_row <= kSteadyRecords ||
                                                  elapsed_ - track.gap_elapsed <= kWindow);
  const bool is_gap = track.is_at_seam && !log_.goes_on
                          ? ahead > track.seam
                          : log_.pace.is_silence(ahead) && !follows_gap;
  const bool is_silence = !clock.is_interface && clock.pace.is_silence(step);
  if (is_gap || is_silence) {
    // A device that often pauses while its log goes on has such pauses.
    const bool is_alone = ahead < step / 2;
    const int64_t habit = is_alone ? std::min(step, std::exchange(clock.last_silence, step)) : 0;
    clock.pace = {.longest_step = std::max(clock.pace.longest_step, habit)};
    if (!is_alone) log_.last_gap = elapsed_;
    Track& next = begin_track(clock, end, end);
    next.gap_row = rows_;
    next.gap_elapsed = elapsed_;
    return next;
  }
  clock.pace.add(step);
  log_.pace.add(ahead);
  // Too little is known to call it a gap, but the records may come back from there.
  if (ahead > kMaxReportGap) return begin_track(clock, end, track.since);
  if (ahead > 0 && index == clock.current) elapsed_ += ahead;
  log_.goes_on |= step > 0 && std::exchange(track.is_at_seam, false);
  clock.current = index;
  clock.elapsed = elapsed_;
  track.last = std::max(track.last, end);
  track.reached = std::max(track.reached, end);
  track.last_row = rows_;
  return track;
}

Coverage::Track& Coverage::begin_track(Clock& clock, int64_t end, int64_t since) {
  std::vector<Track>& tracks = clock.tracks;
  if (tracks.size() == kMaxTracks) {
    tracks.erase(std::ranges::min_element(tracks, {}, &Track::last_row));
  }
  const auto place = std::ranges::upper_bound(tracks, end, {}, &Track::first);
  clock.current = place - tracks.begin();
  clock.elapsed = elapsed_;
  return *tracks.insert(place, {{end, since, end, end}, rows_});
}

// No device has lost what lies ahead of its own clock.
void Coverage::lose(Loss loss, int64_t until) {
  const auto index = static_cast<size_t>(loss);
  if (lost_by_any_[index] == until) return;
  lost_by_any_[index] = until;
  const auto note = [&](Clock& clock) {
    if (clock.tracks.empty()) return;
    const int64_t latest = std::ranges::max(clock.tracks, {}, &Track::last).last;
    clock.lost[index] = std::max(clock.lost[index], std::optional(std::min(until, latest)));
  };
  std::ranges::for_each(std::views::values(clocks_), note);
  note(log_.clock);
  lost_[index] = std::max(lost_[index], std::min(until, reached_));
}

std::optional<int64_t> Coverage::time_of(uint32_t device) const {
  if (device == 0 || !is_own(device)) return {};
  const Clock clock = at_end_of_log(clocks_.at(device));
  const Track& track = clock.tracks[clock.current];
  if (clock.tracks.size() > 1 && track.last - track.first < kWindow) return {};
  return track.reached;
}

}  // namespace tidecp::parsers

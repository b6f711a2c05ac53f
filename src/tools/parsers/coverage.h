#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// Knows since when a reader has seen every record of a device. Only then does it mean something
// that a record has no earlier one.
//
// Each device has its own clock and timeouts, so the times of two devices are never compared. What
// they share is how much time their log has covered, which is the sum of its small steps. A device
// has had a gap if its clock has moved much further than that, or if it was busy and fell silent.
// See journal/a-clock-for-each-device.md.
class Coverage {
 public:
  static constexpr size_t kMaxDevices = 1 << 12;  // Any further ones share a clock.

  // So many records show how long a log's pauses are, and have a prompt one among them.
  static constexpr uint64_t kSteadyRecords = 32;

  // What a reader has had no room for: any records, TCP connections that are closed or open, or
  // connections that another router may yet report.
  enum class Loss : uint8_t { kRecords, kClosed, kOpen, kCopied };
  using Losses = std::array<std::optional<int64_t>, 4>;  // For each, the latest end.

  // Records of one device that follow each other with no gap. All times are of their ends.
  struct Stretch {
    int64_t first = 0;
    int64_t since = 0;  // No record that ended later is missing.
    int64_t last = 0;
    int64_t reached = 0;  // It is later than `last` if the log went on while the device was idle.
    int64_t seam = 0;     // The pause after its last log that cannot hide another.

    // Its records so far may all have waited in their exporter. Then a prompt one lies up to `lead`
    // ahead of them, and shows that `since` is later, up to `latest_since`.
    int64_t lead = 0;
    int64_t latest_since = 0;
  };

  // What a later reader needs to know of a device. A stored format.
  struct Device {
    uint32_t id = 0;
    uint32_t series = 0;        // It is equal for devices that share their logs.
    int64_t longest_step = -1;  // Between its records, or -1 if too few have shown that.
    Losses lost;
    std::vector<Stretch> stretches;  // The one in use comes last.
  };

  // For the devices of earlier readers, before the first log. Returns whether that is news.
  bool take_over(const Device& device);

  std::vector<Device> devices() const;

  // Whether the device has had a record here, or shares its logs with one that has.
  bool is_own(uint32_t device) const;

  // `has_late_records` is whether some are known to wait long in their exporters.
  void begin_log(bool has_late_records);
  void add(const Sighting& record);

  // It has forgotten some connections that had ended by then, by the clock of an unknown device.
  void lose_until(Loss loss, int64_t until);

  // The same for some that had ended so long before their own device's time. Records may wait for
  // `lag`, so a device that has had few may be that much further than they show.
  void lose_older(Loss loss, int64_t age, int64_t lag);

  // For the device of the last record: whether a record that ended then may be out of sight,
  // whether a connection that ended then may be forgotten, and the time that the device has
  // reached.
  bool may_lack(int64_t time) const { return time <= since_ || has_lost(Loss::kRecords, time); }
  bool has_lost(Loss loss, int64_t time) const { return time <= lost_[static_cast<size_t>(loss)]; }
  int64_t since() const { return since_; }
  int64_t reached() const { return reached_; }

  // Whether any device whose clock may agree with that one's has lost a connection that ended then.
  bool has_any_lost_copy(int64_t time) const;

  // Whether the log has shown a gap just below the row of that number, which may be a late record
  // from the gap's far side.
  bool has_gap_below(uint64_t row) const;
  uint64_t rows() const { return rows_; }

  // Nothing for a device that is not its own, or whose last record may have a wrong time.
  std::optional<int64_t> time_of(uint32_t device) const;

  int64_t elapsed_in_log() const { return elapsed_ - log_.first_elapsed; }

  // Numbers the first row of the log in hand.
  uint64_t log_row() const { return log_.first_row; }

  // Whether a device has since then moved ahead by as much as a missing log would move it.
  bool has_leapt_since(uint64_t log_row) const { return leap_row_ >= log_row; }

  // The time that the logs have covered. It never falls, and no clock's error adds to it.
  int64_t elapsed() const { return elapsed_; }

  // Whether the log in hand has its newest rows first, and has shown all from `time` up to its top.
  bool has_descended_to(int64_t time) const {
    return log_.descent.is_unbroken && log_.earliest + kWindow < std::min(time, log_.first);
  }

 private:
  // How far apart some records usually are.
  struct Pace {
    uint64_t records = 0;
    int64_t lasted = 0;
    int64_t longest_step = 0;

    void add(int64_t step);
    bool is_steady() const;
    bool is_silence(int64_t step) const { return is_steady() && step > kWindow + 2 * longest_step; }
  };

  struct Track : Stretch {
    uint64_t first_row = 0;
    uint64_t last_row = 0;
    bool is_after_gap = false;  // Its own record has shown that, at this elapsed time.
    int64_t gap_elapsed = 0;
    std::optional<int64_t> idle_since;  // What `since` is, unless its first record ended a gap.
    bool is_at_seam = false;            // The log in hand has not yet gone on with it.
  };

  // A device's records may leave a stretch and come back: some have a wrong time, the rows of two
  // routers may name neither, and logs come out of order.
  struct Clock {
    std::vector<Track> tracks;  // In order of `first`.
    size_t current = 0;
    int64_t elapsed = 0;   // When the current track's `reached` was brought up to date.
    int64_t heard_at = 0;  // The elapsed time of its last record.
    uint64_t gap_row = 0;  // It has crossed the gaps down to this row.
    Pace pace;
    int64_t last_silence = 0;
    Losses lost;
    uint32_t series = 0;
    bool is_in_log = false;     // It has had a record in the log in hand, or shares its logs.
    bool is_own = false;        // The same for any log of this reader.
    bool is_interface = false;  // Its records go to the log's own clock.
  };

  // One device has shown it. The others cross it at their next record.
  struct Gap {
    uint64_t row = 0;
    int64_t elapsed = 0;
    int64_t length = 0;
  };

  struct Log {
    uint64_t first_row = 0;
    int64_t first_elapsed = 0;
    int64_t whole_since = 0;  // In elapsed time.
    std::optional<Gap> gap;   // Its last.
    int64_t first = 0;        // This and the next three are ends.
    int64_t earliest = 0;
    int64_t latest = 0;
    int64_t previous = 0;
    int64_t last_length = 0;
    uint32_t series = 0;
    Pace pace;
    int64_t last_leap = 0;  // The last step of over kMaxAnswerTime.
    uint64_t last_leap_row = 0;
    bool goes_on = false;           // From the log before it.
    Clock clock;                    // For exporters with windows, whose devices are interfaces.
    std::optional<Stretch> before;  // The latest stretch of those interfaces.

    struct Descent {
      Pace pace;
      bool is_unbroken = true;
    } descent;
  };

  Clock& clock_of(const Sighting& record);
  void join_series(Clock& clock);
  void note_descent(int64_t end);
  Track& track_of(Clock& clock, const Sighting& record);
  Track& first_track(Clock& clock, int64_t end);
  Track& go_on(Clock& clock, size_t index, int64_t end);
  Track& begin_track(Clock& clock, int64_t end, int64_t since) const;
  Track& begin_after_gap(Clock& clock, int64_t end, int64_t step, int64_t ahead);
  bool may_catch_up(const Clock& clock, int64_t ahead) const;
  bool lies_before_gap(const Clock& clock) const;
  void cross_gap(Clock& clock) const;
  void catch_up(Clock& clock) const;
  Clock at_end_of_log(Clock clock) const;
  void forget_idle_devices();
  void index_lost_copies();
  void lose(Loss loss, int64_t age, int64_t lag, int64_t until);

  absl::flat_hash_map<uint32_t, Clock> clocks_;
  Log log_;
  bool has_late_records_ = false;
  uint64_t rows_ = 0;
  uint64_t leap_row_ = 0;
  int64_t elapsed_ = 0;
  Losses lost_by_any_;             // In elapsed time, for devices that are yet to show.
  std::deque<uint64_t> gap_rows_;  // The last few.

  // The devices' recent losses of kCopied, by how many kMaxSkew a clock is ahead of `elapsed_`.
  std::map<int64_t, int64_t> lost_copies_;

  // These are for the last record.
  int64_t since_ = INT64_MAX;
  int64_t reached_ = 0;
  Losses lost_;
};

}  // namespace tidecp::parsers

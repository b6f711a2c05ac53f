#pragma once

#include <array>
#include <optional>
#include <span>

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// When a log was written, and by what kind of exporter, as far as its records show. A record is
// written after its end, and a lasting flow may have begun long before that.
class Span {
 public:
  // So many records show when a log begins.
  static constexpr uint64_t kOpeningRecords = 512;

  // Shifts the times of devices that share some of these logs, so that all go by one clock.
  static void align(std::span<Span> spans);

  // `ends` is the key of the record's connection.
  void add(const Sighting& record, uint64_t ends);

  bool is_empty() const { return records_ == 0; }
  const Sighting& first_record() const { return first_record_; }

  // A hash of the first record, which is never 0.
  uint32_t name() const { return name_; }

  // The time at which its first records had ended, and that at which its last ones had begun.
  int64_t first() const;
  int64_t last() const;

  // The former by one device's clock, if that has some of those records.
  std::optional<int64_t> first_of(uint32_t device) const;

  // The mean end of its first records. One prompt record among late ones hardly moves it.
  int64_t mean_first() const;

  // Whether some of its first records ended well before those beside them.
  bool has_late_records() const;

  // The time at which its last records had ended.
  int64_t last_end() const;

  // The earliest end among its last records, which a few rows from a fast clock do not move.
  int64_t surely_reached() const;

 private:
  static constexpr size_t kSample = kOpeningRecords / 8;

  struct Times {
    int64_t start = 0;
    int64_t end = 0;
    uint32_t device = 0;
  };
  using Sample = std::span<const Times>;

  size_t sample_size() const;
  static auto top_of(auto& log) { return std::span(log.top_).first(log.sample_size()); }
  static auto bottom_of(auto& log) {
    return std::span(log.bottom_).subspan(log.records_ % kSample, kSample).last(log.sample_size());
  }
  Sample top() const { return top_of(*this); }
  Sample bottom() const { return bottom_of(*this); }
  static int64_t latest(Sample sample, int64_t Times::* time);

  Sighting first_record_;
  uint32_t name_ = 0;
  uint64_t records_ = 0;
  std::array<Times, kSample> top_;
  std::array<Times, 2 * kSample> bottom_;  // A ring, twice in a row.
};

}  // namespace tidecp::parsers

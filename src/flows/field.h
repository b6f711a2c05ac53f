#pragma once

// What the text of one field means, for batch bodies and for logs alike.

#include <absl/time/time.h>

#include <string>
#include <string_view>

#include "flows/address.h"
#include "flows/schema.h"
#include "tensor/columns/values.h"

namespace tidecp::flows {

// A value, or else a phrase that follows the quoted text in a message, as in "is not a number".
template <class T>
struct Reading {
  T value{};
  const char* fault = nullptr;

  explicit operator bool() const { return fault == nullptr; }
};

// Any number may have its thousands grouped, and a point or a comma before its fraction. This says
// what to make of one that reads both ways, as "1.250" does. With kUnknown it is refused.
enum class DecimalMark : uint8_t { kPoint, kUnknown };

inline Reading<Key> read_address(std::string_view text) {
  const auto key = parse_address(text);
  if (!key) return {.fault = "is not an IPv4 or IPv6 address"};
  if (is_sited(*key)) return {.fault = kHasSiteMark};
  return {*key};
}

// Whole numbers may be written as "80.0" or "8e+01", as pandas and NumPy do.
Reading<uint16_t> read_port(std::string_view text, DecimalMark mark);
Reading<uint32_t> read_port_label(std::string_view text, DecimalMark mark);  // It may be unsure.
Reading<uint64_t> read_index(std::string_view text, DecimalMark mark);

// Zero is read without a fault, although a batch of flows may not hold it.
Reading<double> read_count(std::string_view text, DecimalMark mark, const Schema& schema,
                           tensor::Values values);

// What is known of a number in a column of times.
enum class Epoch : uint8_t {
  kSeconds,  // It is in epoch seconds, as in a batch body.
  kAnyUnit,  // It counts from the epoch, in any unit from seconds to nanoseconds.
  kCertain,  // So too, and a program wrote it, so no small one is a date in disguise.
  kUnsure,   // It may instead count from the start of a capture, so a small one is refused.
};

bool is_packed_date(uint64_t number);  // As 20260101 is.

inline constexpr const char* kRepeatedTime =
    "comes twice in that time zone, as the clocks go back; export that night in UTC";

// Reads times as whole epoch seconds, rounded down. An immutable value.
class TimeReader {
 public:
  // Reads ISO 8601 and epoch times.
  TimeReader() = default;

  // `format` is as for strftime, or empty for the above. `zone` is that of times that name none.
  // Throws kInvalid for a format that does not give the whole date.
  TimeReader(std::string_view format, absl::TimeZone zone);

  // With the format "%s", every number is believed to count from the epoch.
  Reading<uint64_t> read(std::string_view text, DecimalMark mark, Epoch epoch) const;

  // One that guesses at a time that is in doubt, as release 0.4.0 did.
  TimeReader guessing() const {
    TimeReader other = *this;
    other.guesses_ = true;
    return other;
  }
  bool guesses() const { return guesses_; }
  absl::TimeZone zone() const { return zone_; }

 private:
  Reading<uint64_t> read_formatted(std::string_view text) const;

  std::string format_;
  std::string twelve_hour_format_;  // Tried first, if the format has AM or PM.
  absl::TimeZone zone_;
  bool guesses_ = false;
};

}  // namespace tidecp::flows

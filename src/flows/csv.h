#pragma once

// How a row of a table is cut into fields, for batch bodies and for logs alike.

#include <span>
#include <string_view>
#include <vector>

#include "flows/field.h"

namespace tidecp::flows {

// In the order in which they are tried on a header. A space stands for any run of spaces.
inline constexpr std::string_view kSeparators = "\t,;| ";

// As many as a spreadsheet has.
inline constexpr size_t kMaxColumns = 16'384;

// Whether the line is one of those that spreadsheets add around the data.
bool is_filler(std::string_view line);

// Splits the rows of one table. The fields point into the row that was split last.
class Csv {
 public:
  enum class Outcome : uint8_t { kWhole, kUnclosed, kWrongWidth };

  // Without `quoting`, a quote is a character like any other.
  explicit Csv(char separator = ',', bool quoting = true)
      : separator_(separator), quoting_(quoting) {}

  // Fields lose their quotes and the blanks around them. No field that is used can hold a quote, so
  // doubled ones are left as they are.
  Outcome split(std::string_view row);

  // Whether the last of the lines that quotes have joined would be a row without them. The rest of
  // a row whose first field ends with a line break is none.
  bool ends_in_row(std::string_view lines) const;

  // Later rows must have this many fields. Empty ones beyond those are dropped.
  void set_width(size_t width) { width_ = width; }

  // Takes the width from the row that was split last, up to its last field that is not empty.
  void take_as_header();

  std::span<const std::string_view> fields() const { return {fields_.data(), size_}; }
  char separator() const { return separator_; }
  size_t width() const { return width_; }

  // Tabs and semicolons are what spreadsheets write where a point groups thousands.
  DecimalMark decimal_mark() const {
    const bool unknown = quoting_ && (separator_ == '\t' || separator_ == ';');
    return unknown ? DecimalMark::kUnknown : DecimalMark::kPoint;
  }

 private:
  bool split_plain(std::string_view row);
  Outcome split_quoted(std::string_view row);

  char separator_;
  bool quoting_;
  size_t width_ = 0;                      // Zero allows any.
  std::vector<std::string_view> fields_;  // Only grows.
  size_t size_ = 0;                       // How many of them the last row has.
};

}  // namespace tidecp::flows

#include "flows/csv.h"

#include <algorithm>

#include "flows/scan.h"
#include "flows/text.h"

namespace tidecp::flows {
namespace {

// Just past the quote that closes the one at `open`, or npos. A doubled quote closes nothing.
size_t after_quotes(std::string_view row, size_t open) {
  while (true) {
    const size_t close = row.find('"', open + 1);
    if (close == row.npos) return close;
    open = close + 1;
    if (open == row.size() || row[open] != '"') return open;
  }
}

}  // namespace

bool is_filler(std::string_view line) {
  if (!line.empty() && absl::ascii_isdigit(line[0])) return false;
  if (consume(line, "sep=") && !line.empty()) line.remove_prefix(1);
  return line.find_first_not_of("\t,;| \"\x1a") == line.npos;
}

Csv::Outcome Csv::split(std::string_view row) {
  if (separator_ == ' ' || row.size() >= kMaxColumns || !split_plain(row)) {
    if (const Outcome outcome = split_quoted(row); outcome != Outcome::kWhole) return outcome;
  }
  if (width_ == 0) return Outcome::kWhole;
  while (size_ > width_ && fields_[size_ - 1].empty()) --size_;
  return size_ == width_ ? Outcome::kWhole : Outcome::kWrongWidth;
}

// Cuts at every separator. Returns false if the row has a quote, which may hide one.
bool Csv::split_plain(std::string_view row) {
  const unsigned char separator = separator_;
  size_t start = 0;
  uint32_t unusual = 0;  // Not zero if there may be blanks or quotes, which lie below '#'.
  size_ = 0;
  for (size_t at = 0; at <= row.size(); at += kBlockBytes) {
    if (fields_.size() <= size_ + kBlockBytes) fields_.resize(2 * (size_ + kBlockBytes));
    std::string_view* field = &fields_[size_];
    uint32_t ends = matches(row, at, [&](Block bytes) { return bytes == separator; });
    unusual |= matches(row, at, [](Block bytes) { return bytes < '#'; }) & ~ends;
    for (; ends != 0; ends &= ends - 1) {
      const size_t end = at + std::countr_zero(ends);
      *field++ = {row.data() + start, end - start};
      start = end + 1;
    }
    size_ = field - fields_.data();
  }
  fields_[size_++] = row.substr(start);
  if (unusual == 0) return true;
  if (quoting_ && row.find('"') != row.npos) return false;
  for (std::string_view& text : std::span(fields_).first(size_)) text = trimmed(text);
  return true;
}

Csv::Outcome Csv::split_quoted(std::string_view row) {
  size_ = 0;
  if (separator_ == ' ') row = trimmed(row);
  for (size_t start = 0, end = 0; start <= row.size(); start = end + 1) {
    if (size_ == kMaxColumns) return Outcome::kWrongWidth;
    while (start < row.size() && row[start] == ' ') ++start;
    const bool quoted = quoting_ && start < row.size() && row[start] == '"';
    end = quoted ? after_quotes(row, start) : start;
    if (end == row.npos) return Outcome::kUnclosed;
    const size_t closed_at = end;
    while (end < row.size() && row[end] != separator_) ++end;
    // A quote on a later line that has text after it opens a field of that line's row.
    if (!trimmed(row.substr(closed_at, end - closed_at)).empty() &&
        row.substr(start, closed_at - start).find_first_of("\r\n") != row.npos) {
      return Outcome::kUnclosed;
    }
    std::string_view field = trimmed(row.substr(start, end - start));
    if (quoted && field.ends_with('"')) field = trimmed(field.substr(1, field.size() - 2));
    if (size_ == fields_.size()) fields_.emplace_back();
    fields_[size_++] = field;
  }
  return Outcome::kWhole;
}

bool Csv::ends_in_row(std::string_view lines) const {
  const size_t last = lines.find_last_of("\r\n") + 1;
  const auto separators =
      static_cast<size_t>(std::ranges::count(lines.substr(0, last), separator_));
  if (lines.substr(last).starts_with(std::string{'"', separator_}) && separators + 1 < width_) {
    return false;
  }
  Csv unquoted(separator_, /*quoting=*/false);
  unquoted.set_width(width_);
  return unquoted.split(lines.substr(last)) == Outcome::kWhole;
}

void Csv::take_as_header() {
  while (size_ > 0 && fields_[size_ - 1].empty()) --size_;
  width_ = size_;
}

}  // namespace tidecp::flows

#include "flows/csv.h"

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
  return line.find_first_not_of("\t,;| \"\x1a") == line.npos || line.starts_with("sep=");
}

Csv::Outcome Csv::split(std::string_view row) {
  fields_.clear();
  if (separator_ == ' ') row = trimmed(row);
  for (size_t start = 0, end = 0; start <= row.size(); start = end + 1) {
    if (fields_.size() == kMaxColumns) return Outcome::kWrongWidth;
    while (start < row.size() && row[start] == ' ') ++start;
    const bool quoted = quoting_ && start < row.size() && row[start] == '"';
    end = quoted ? after_quotes(row, start) : start;
    if (end == row.npos) return Outcome::kUnclosed;
    while (end < row.size() && row[end] != separator_) ++end;
    std::string_view field = trimmed(row.substr(start, end - start));
    if (quoted && field.ends_with('"')) field = trimmed(field.substr(1, field.size() - 2));
    fields_.push_back(field);
  }
  if (width_ == 0) return Outcome::kWhole;
  while (fields_.size() > width_ && fields_.back().empty()) fields_.pop_back();
  return fields_.size() == width_ ? Outcome::kWhole : Outcome::kWrongWidth;
}

void Csv::take_as_header() {
  while (!fields_.empty() && fields_.back().empty()) fields_.pop_back();
  width_ = fields_.size();
}

}  // namespace tidecp::flows

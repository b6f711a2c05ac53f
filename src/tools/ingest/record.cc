#include "tools/ingest/record.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/bytes.h"
#include "tensor/entries.h"

namespace tidecp::ingest {
namespace {

std::string_view stripped(std::string_view text, std::string_view front, std::string_view back) {
  text.remove_prefix(std::min(text.find_first_not_of(front), text.size()));
  return text.substr(0, text.find_last_not_of(back) + 1);
}

std::string_view last_field(std::string_view row) {
  row = stripped(row, " ", " \r");
  size_t start = row.size();
  for (; start > 0; --start) {
    const char above = row[start - 1];
    if (above == ',' || above == '\t' || above == ' ' || above == ';' || above == '|') break;
  }
  return row.substr(start);
}

}  // namespace

Record::Record(std::string_view row, bool keeps_row) {
  if (keeps_row) text = row;
  std::string joined;
  if (row.find('\n') != std::string_view::npos) {
    std::ranges::remove_copy_if(row, std::back_inserter(joined), absl::ascii_isspace);
    row = joined;
  }
  if (const std::string_view object = stripped(row, " \t[,", " \t\r],"); object.starts_with('{')) {
    key = hash = checksum(object);  // An object that is cut short is no record.
    return;
  }
  row = stripped(row, " ", " \r");
  const std::string_view field = last_field(row);
  key = checksum(row.substr(0, row.size() - field.size()));
  hash = checksum(field, key);
  if (!keeps_row) text = field;
  may_be_half = true;
}

uint32_t Record::cut() const { return is_unended && key != hash ? last_field(text).size() + 1 : 0; }

uint64_t Record::hash_if(uint32_t cut) const {
  return cut == 0 || key == hash ? hash : checksum(last_field(text).substr(0, cut - 1), key);
}

uint64_t name_of(std::span<const Key> cell) {
  uint64_t name = 0;
  for (size_t mode = 0; mode < cell.size(); ++mode) name += tensor::digest_term(mode, cell[mode]);
  return name;
}

Records within_log(Records records, size_t limit) {
  records = records.first(std::min(limit, records.size()));
  if (records.empty()) return records;
  return {records.begin(), std::ranges::find_if(records.subspan(1), &Record::begins_log)};
}

bool spans_times(Records records) {
  uint64_t first = 0;
  return std::ranges::any_of(records, [&](const Record& record) {
    if (first == 0) first = record.seconds;
    return record.seconds != 0 && record.seconds != first;
  });
}

}  // namespace tidecp::ingest

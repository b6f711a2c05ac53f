#include "tools/parsers/fingerprint.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/bytes.h"

namespace tidecp::parsers {
namespace {

// find_first_not_of() would cost a call for each byte.
template <char... kFront>
std::string_view without_front(std::string_view text) {
  while (!text.empty() && ((text.front() == kFront) || ...)) text.remove_prefix(1);
  return text;
}

template <char... kBack>
std::string_view without_back(std::string_view text) {
  while (!text.empty() && ((text.back() == kBack) || ...)) text.remove_suffix(1);
  return text;
}

std::string_view bare(std::string_view row) {
  return without_back<' ', '\r'>(without_front<' '>(row));
}

}  // namespace

std::string_view last_field_of(std::string_view row) {
  row = bare(row);
  size_t start = row.size();
  for (; start > 0; --start) {
    const char above = row[start - 1];
    if (above == ',' || above == '\t' || above == ' ' || above == ';' || above == '|') break;
  }
  return row.substr(start);
}

Fingerprint::Fingerprint(std::string_view row) {
  std::string joined;
  if (row.find('\n') != std::string_view::npos) {
    std::ranges::remove_copy_if(row, std::back_inserter(joined), absl::ascii_isspace);
    row = joined;
  }
  if (const std::string_view object = without_front<' ', '\t', '[', ','>(row);
      object.starts_with('{')) {
    key = hash = checksum(without_back<' ', '\t', '\r', ']', ','>(object));
    is_object = true;
    return;
  }
  row = bare(row);
  last_field = last_field_of(row);
  key = checksum(row.substr(0, row.size() - last_field.size()));
  hash = checksum(last_field, key);
}

}  // namespace tidecp::parsers

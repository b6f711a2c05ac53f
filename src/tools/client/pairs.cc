#include "tools/client/pairs.h"

#include <fstream>

#include "base/error.h"
#include "flows/text.h"

namespace tidecp::client {

bool add_pair(Pairs& pairs, std::string_view text, char separator) {
  const size_t at = text.find(separator);
  if (at == text.npos || at == 0) return false;
  pairs[std::string(flows::trimmed(text.substr(0, at)))] = flows::trimmed(text.substr(at + 1));
  return true;
}

Pairs read_pairs(const std::string& file, char separator) {
  Pairs pairs;
  std::ifstream lines(file);
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    absl::StripAsciiWhitespace(&line);
    std::string_view text = line;
    flows::consume(text, "\xef\xbb\xbf");
    if (text.empty() || text.starts_with('#') || add_pair(pairs, text, separator)) continue;
    throw Error(Code::kInvalid, "{}: line {} is not NAME{}VALUE", file, number, separator);
  }
  if (!lines.eof()) throw Error(Code::kInvalid, "cannot read {}", file);
  return pairs;
}

}  // namespace tidecp::client

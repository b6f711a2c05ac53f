#include "tools/ingest/lines.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxBlockBytes = 4 << 20;
constexpr size_t kAboveBytes = 32 << 10;

void refuse_other_than_text(std::string_view start) {
  static constexpr std::pair<std::string_view, std::string_view> kKnown[] = {
      {"\xff\xfe", "UTF-16 text; convert it with iconv -f utf-16 -t utf-8"},
      {"\xfe\xff", "UTF-16 text; convert it with iconv -f utf-16 -t utf-8"},
      {"PK\x03\x04", "a zip archive or a workbook; unpack it, or save it as CSV"},
      {"\xfd\x37zXZ", "packed with xz; pipe it through xzcat"},
      {"BZh", "packed with bzip2; pipe it through bzcat"},
      {"\x0c\xa5", "an nfcapd file; pipe it through nfdump -r FILE -o csv"},
      {"\xd4\xc3\xb2\xa1", "a packet capture; turn it into a log with zeek -r FILE"},
      {"\x0a\x0d\x0d\x0a", "a packet capture; turn it into a log with zeek -r FILE"}};
  for (const auto& [magic, what] : kKnown) {
    if (start.starts_with(magic)) throw Error(Code::kInvalid, "it is {}", what);
  }
  if (start.substr(0, 64).find('\0') != start.npos) {
    throw Error(Code::kInvalid, "it is binary data, or text in an encoding other than UTF-8");
  }
}

}  // namespace

std::string_view Lines::next() {
  text_.erase(0, std::exchange(given_, 0));
  while (given_ == 0 || text_.size() < block_bytes_) {
    if (text_.size() > kMaxBytes) text_.resize(kMaxBytes);
    const size_t old = text_.size();
    if (!input_.read(text_, /*wait=*/given_ == 0)) break;
    if (given_ == 0 && above_.empty()) refuse_other_than_text(text_);
    given_ = std::max(given_, whole_bytes(old));
  }
  if (given_ == 0) text_.shrink_to_fit();  // A followed file may be idle for long.
  was_full_ = given_ > 0 && text_.size() >= block_bytes_;
  block_bytes_ = std::min(4 * block_bytes_, kMaxBlockBytes);
  const std::string_view block(text_.data(), given_);
  above_ += block.substr(given_ - std::min(given_, kAboveBytes));
  above_.erase(0, above_.size() - std::min(above_.size(), kAboveBytes));
  return block;
}

// The end of the last line that ends from `from` on, or 0. Only old Mac files end their lines with
// a bare CR, which shows once something other than a line feed follows it.
size_t Lines::whole_bytes(size_t from) {
  from -= from > 0;
  const std::string_view text = std::string_view(text_).substr(from);
  size_t end = text.rfind('\n');
  has_line_feeds_ |= end != std::string_view::npos;
  if (!has_line_feeds_) {
    const bool has_bare_returns = given_ > 0 || !above_.empty();
    end = (has_bare_returns ? text : text.substr(0, text.find_last_not_of('\r') + 1)).rfind('\r');
  }
  return end == std::string_view::npos ? 0 : from + end + 1;
}

}  // namespace tidecp::ingest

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
  if (reading_.valid()) {
    reading_.get();
    std::swap(block_, ahead_);
  } else {
    block_.text.erase(0, std::exchange(block_.whole, 0));
  }
  fill(block_, true);
  const std::string_view lines(block_.text.data(), block_.whole);
  above_ += lines.substr(lines.size() - std::min(lines.size(), kAboveBytes));
  above_.erase(0, above_.size() - std::min(above_.size(), kAboveBytes));
  offset_ = input_.offset();
  was_full_ = !lines.empty() && block_.text.size() >= block_bytes_;
  if (was_full_ && block_bytes_ == kMaxBlockBytes) {
    ahead_.text = rest();
    ahead_.whole = 0;
    reading_ = std::async(std::launch::async, [this] { fill(ahead_, false); });
  } else if (was_full_) {
    block_bytes_ = std::min(4 * block_bytes_, kMaxBlockBytes);
  } else if (lines.empty()) {
    // A followed file may be idle for long.
    block_.text.shrink_to_fit();
    Bytes().swap(ahead_.text);
    return {};
  }
  return lines;
}

void Lines::pause() const {
  if (reading_.valid()) reading_.wait();
}

void Lines::fill(Block& block, bool may_wait) {
  auto& [text, whole] = block;
  while (whole == 0 || text.size() < block_bytes_) {
    if (text.size() > kMaxBytes) text.resize(kMaxBytes);
    const size_t old = text.size();
    if (!input_.read(text, may_wait && whole == 0)) return;
    if (!has_lines_) refuse_other_than_text(text);
    whole = std::max(whole, whole_bytes(text, old));
    has_lines_ |= whole > 0;
  }
}

// The end of the last line that ends from `from` on, or 0. Only old Mac files end their lines with
// a bare CR, which shows once something other than a line feed follows it.
size_t Lines::whole_bytes(std::string_view text, size_t from) {
  from -= from > 0;
  text.remove_prefix(from);
  size_t end = text.rfind('\n');
  has_line_feeds_ |= end != std::string_view::npos;
  if (!has_line_feeds_) {
    end = (has_lines_ ? text : text.substr(0, text.find_last_not_of('\r') + 1)).rfind('\r');
  }
  return end == std::string_view::npos ? 0 : from + end + 1;
}

}  // namespace tidecp::ingest

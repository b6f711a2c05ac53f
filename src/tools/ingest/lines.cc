#include "tools/ingest/lines.h"

#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

using namespace std::string_view_literals;

constexpr size_t kBlockBytes = 512 << 10;
constexpr size_t kRecentBytes = 32 << 10;
constexpr auto kByteOrderMark = "\xef\xbb\xbf"sv;

void refuse_other_than_text(std::string_view start) {
  static constexpr std::pair<std::string_view, std::string_view> kKnown[] = {
      {"\xff\xfe", "UTF-16 text; convert it with iconv -f utf-16 -t utf-8"},
      {"\xfe\xff", "UTF-16 text; convert it with iconv -f utf-16 -t utf-8"},
      {"PK\x03\x04", "a zip archive or a workbook; unpack it, or save it as CSV"},
      {"\x28\xb5\x2f\xfd", "packed with zstd; pipe it through zstdcat"},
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

std::string_view Block::without_mark(std::string_view line) {
  return line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string_view Block::take_line(size_t& start) const {
  const size_t size = std::min(text.find(ending, start), text.size()) - start;
  std::string_view line = std::string_view(text).substr(start, std::min(size, Lines::kMaxBytes));
  start += size + 1;
  line = without_mark(line);
  while (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

std::optional<Block> Lines::next(bool complete, bool wait) {
  size_t size = 0;
  while (size == 0) {
    if (text_.size() > kMaxBytes) text_.resize(kMaxBytes);
    if (!input_->read(text_, wait)) break;
    if (!input_->is_gzip() && text_.size() > kBlockBytes / 8) {
      text_.reserve(kBlockBytes + kBlockBytes / 2);
      while (text_.size() < kBlockBytes && input_->read(text_, false)) {
      }
    }
    size = whole_bytes();
  }
  const bool is_unended = size == 0;
  if (is_unended) {
    if (text_.empty() || !(input_->is_pipe() ? input_->is_closed() : complete)) return {};
    if (input_->was_rewritten()) return {};  // The rest of this line is lost.
    size = text_.size();
  }
  Block block{std::exchange(text_, text_.substr(size)), ending_ == 0 ? '\n' : ending_};
  block.text.resize(size);
  if (is_unended) block.before = recent_;
  recent_.append(block.text, size - std::min(size, kRecentBytes));
  recent_.erase(0, recent_.size() - std::min(recent_.size(), kRecentBytes));
  return block;
}

// The length of the lines that have an ending.
size_t Lines::whole_bytes() {
  if (ending_ == 0) {
    refuse_other_than_text(text_);
    // Only old Mac files end their lines with a bare CR.
    const size_t first = text_.find_first_of("\r\n");
    const size_t other = text_.find_first_not_of('\r', first);
    if (other != text_.npos) ending_ = text_[other] == '\n' ? '\n' : '\r';
  }
  return ending_ == 0 ? 0 : text_.rfind(ending_) + 1;
}

}  // namespace tidecp::ingest

#include "tools/ingest/read/lines.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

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
  if (!take_ahead()) {
    const bool is_full = fill(true);
    block_ = cut(is_full);
    if (is_full) block_bytes_ = std::min(4 * block_bytes_, max_block_bytes_);
    if (block_.text.empty()) open_.shrink_to_fit();  // A followed file may be idle for long.
  }
  const std::string_view lines = block_.text;
  if (lines.size() >= kAboveBytes) above_.clear();
  // A short block may be the last, and so may one with none behind it.
  if (lines.size() < kAboveBytes || coming().empty()) {
    above_ += lines.substr(lines.size() - std::min(lines.size(), kAboveBytes));
    above_.erase(0, above_.size() - std::min(above_.size(), kAboveBytes));
  }
  if (block_.is_full && lines.size() >= max_block_bytes_ / 2) start_reading();
  return lines;
}

std::vector<std::string_view> Lines::coming() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string_view> texts(ahead_.size());
  std::ranges::transform(ahead_, texts.begin(), &Block::text);
  return texts;
}

// A fault of the other thread comes after the blocks that it had read.
bool Lines::take_ahead() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !ahead_.empty() || !is_reading_; });
  if (ahead_.empty()) {
    lock.unlock();
    if (reading_.valid()) reading_.get();
    return false;
  }
  block_ = std::move(ahead_.front());
  ahead_.pop_front();
  changed_.notify_all();
  return true;
}

void Lines::start_reading() {
  if (reading_.valid()) return;
  is_reading_ = true;
  is_pausing_ = false;
  try {
    reading_ = std::async(std::launch::async, &Lines::read_ahead, this);
  } catch (const std::system_error&) {
    is_reading_ = false;  // The caller reads on by itself.
  }
}

// It ends when the input has no full block for now.
void Lines::read_ahead() {
  const absl::Cleanup end = [&] {
    const std::lock_guard lock(mutex_);
    is_reading_ = false;
    changed_.notify_all();
  };
  while (fill(false)) {
    Block block = cut(true);
    std::unique_lock lock(mutex_);
    ahead_.push_back(std::move(block));
    changed_.notify_all();
    changed_.wait(lock, [&] { return ahead_.size() < max_ahead_ || is_pausing_; });
    if (is_pausing_) return;
  }
}

void Lines::pause() {
  std::unique_lock lock(mutex_);
  is_pausing_ = true;
  changed_.notify_all();
  changed_.wait(lock, [&] { return !is_reading_; });
}

// Returns whether `open_` has a full block.
bool Lines::fill(bool may_wait) {
  while (whole_ == 0 || open_.size() < block_bytes_) {
    if (open_.size() > kMaxBytes) open_.resize(kMaxBytes);
    const size_t old = open_.size();
    if (!input_.read(open_, may_wait && whole_ == 0)) return false;
    if (!has_lines_) refuse_other_than_text(open_);
    whole_ = std::max(whole_, whole_bytes(open_, old));
    has_lines_ |= whole_ > 0;
  }
  return true;
}

Lines::Block Lines::cut(bool is_full) {
  if (whole_ == 0) return {.offset = input_.offset()};
  Bytes rest;
  if (is_full) rest.reserve(std::min(open_.capacity(), 2 * max_block_bytes_));
  rest.append(open_, whole_);
  open_.resize(std::exchange(whole_, 0));
  return {std::exchange(open_, std::move(rest)), input_.offset(), is_full};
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

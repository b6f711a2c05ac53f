#include "tools/ingest/watch/watched.h"

#include <algorithm>

#include "tools/ingest/read/input.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kHeadBytes = 1 << 10;
constexpr size_t kMaxHeadBytes = 1 << 20;

// The first line may be a header, which all the files of a log share.
size_t head_bytes(std::string_view text) {
  return std::min(text.find_first_of("\r\n"), text.size()) + kHeadBytes;
}

// A JSON array grows in front of its closing bracket.
std::string_view lasting_part(std::string_view head) {
  const std::string_view text = parsers::trimmed(head);
  if (!text.starts_with('[') || !text.ends_with(']')) return head;
  return head.substr(0, head.find_last_not_of(" \t\r\n", head.rfind(']') - 1) + 1);
}

}  // namespace

bool is_whole_head(std::string_view head) {
  return head.size() >= std::min<size_t>(kMaxHeadBytes, head_bytes(head));
}

// A file's head may lie behind a hole of zeros, so the limit grows until it is reached.
void read_head(const SharedHandle& handle, Watched& file) {
  Input input(handle);
  Bytes text;
  try {
    for (uint64_t limit = 4 * kHeadBytes; !is_whole_head(text); limit *= 4) {
      input.reach({std::min(limit, file.stamp.bytes)});
      while (!is_whole_head(text) && input.read(text, false)) {
      }
      if (limit >= file.stamp.bytes) break;
    }
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;  // Its reader reports the damage.
  }
  text.erase(0, text.size() - parsers::without_mark(text).size());
  file.head = text.substr(0, head_bytes(text));
  file.text_bytes = input.packing().empty() ? file.stamp.bytes : input.text_bytes();
}

bool has_rows(std::string_view head) {
  std::vector<std::string_view> lines;
  parsers::split_into(lines, head, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  std::erase_if(lines, [](std::string_view line) { return line.starts_with('#'); });
  return lines.size() > 1 || (lines.size() == 1 && parsers::starts_json(lines.front()));
}

bool is_copy(const Watched& file, const Watched& life) {
  return file.head.starts_with(lasting_part(life.head)) &&
         file.stamp.written + kTimeStampSlack >= life.stamp.written &&
         (file.text_bytes >= life.text_bytes || life.text_bytes > UINT32_MAX);
}

bool still_has(const Watched& live, const Watched& file) try {
  const bool is_packed = file.text_bytes != file.stamp.bytes;
  return !file.head.empty() && live.head.starts_with(file.head) &&
         (is_packed || !live.handle || live.handle->holds(file.mark));
} catch (const Error&) {
  return false;
}

SharedHandle Watched::open() const {
  if (handle) return handle;
  const auto is_it = [&](const std::string& other) {
    const std::optional<Found> file = find_file(other);
    return file && file->id == id;
  };
  std::string place = path;
  if (!is_it(place)) {
    const std::vector<std::string> others = paths_beside(path);
    const auto moved = std::ranges::find_if(others, is_it);
    if (moved != others.end()) place = *moved;
  }
  auto opened = std::make_shared<const Handle>(place);
  if (FileId::of(opened->status()) != id) {
    throw Error(Code::kIo, "it was moved away before it could be read");
  }
  return opened;
}

bool Watched::has_writer() const try {
  return !is_lost && handle && handle->writer() == Writer::kLikely;
} catch (const Error&) {
  return false;
}

}  // namespace tidecp::ingest

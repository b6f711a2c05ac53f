#include "tools/ingest/log_file.h"

#include <filesystem>

#include "base/bytes.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

uint64_t hash_of_path(const fs::path& path, uint64_t part) {
  std::error_code ignored;
  const fs::path folder = fs::weakly_canonical(fs::absolute(path, ignored).parent_path(), ignored);
  return checksum(unpacked((folder / path.filename()).native()), part);
}

}  // namespace

void LogFile::glance(const parsers::Options& options) {
  Cursor cursor;
  first_records.clear();
  const auto add = [&](const Record& record) {
    if (record.header && !first_records.empty()) return false;
    cursor.add(record);
    first_records.push_back(record);
    return !cursor.opening.is_full();
  };
  has_past = scan(options, false, add) != nullptr && !first_records.empty();
  opening = std::move(cursor.opening);
}

void LogFile::bound(Input& input) const {
  // The watcher has no mark of a file that it could not open.
  input.reach(file.mark.end == file.stamp.bytes ? file.mark : Mark{file.stamp.bytes});
  input.end_with(edges.suffix);
}

Scanner::Setup LogFile::setup() const {
  return {.reader = {.name = file.path,
                     .header = edges.lead.header,
                     .complain = [](uint64_t /*line*/, std::string_view /*fault*/) {}},
          .skips_line = edges.lead.skips_line};
}

std::shared_ptr<parsers::Past> LogFile::scan(const parsers::Options& options, bool reads_on,
                                             absl::FunctionRef<bool(const Record&)> visit,
                                             std::shared_ptr<parsers::Past> past) const try {
  if (file.stamp.bytes == 0) return past;
  Input input(file.open());
  if (!reads_on || !edges.suffix.empty()) bound(input);
  Scanner::Setup quiet = setup();
  quiet.keeps_rows = true;
  quiet.reader.past = std::move(past);
  Scanner scanner(input, options, std::move(quiet));
  for (bool more = true; more;) {
    more = scanner.read(Scanner::End::kAny);
    const Records window = scanner.window();
    if (!std::ranges::all_of(window, visit)) break;
    scanner.drop(window.size());
  }
  return scanner.reader().past();
} catch (const Error&) {
  return nullptr;  // Its own reader meets that fault too, and reports it.
}

uint64_t LogFile::path_hash(uint64_t part) const { return hash_of_path(file.path, part); }

uint64_t LogFile::series_hash(uint64_t part) const { return hash_of_path(file.log, part); }

// Copying mixes up times. Dates rise, and the numbers of a rotation fall.
bool is_rotated_before(const Watched& file, const Watched& next) {
  if (file.log != next.log || file.is_live || file.stamp.written >= next.stamp.written) {
    return false;
  }
  if (next.is_live) return true;
  const std::string_view name = unpacked(file.path);
  const std::string_view next_name = unpacked(next.path);
  return name.size() == next_name.size() &&
         (is_dated(file.path) ? name < next_name : name > next_name);
}

}  // namespace tidecp::ingest

#include "tools/ingest/series/log_file.h"

#include <algorithm>
#include <filesystem>

#include "base/bytes.h"
#include "tools/ingest/series/zeek_logs.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSampleBytes = 64 << 10;

// The whole lines at the end of a block.
std::string_view sample_of(std::string_view block) {
  if (block.size() <= kSampleBytes) return block;
  return block.substr(block.find_last_of("\r\n", block.size() - kSampleBytes) + 1);
}

// Until `read` returns false.
void for_each_block(const LogFile& file, absl::FunctionRef<bool(std::string_view)> read) try {
  Input input(file.file.open());
  file.bound(input);
  Lines lines(input, 64 * kSampleBytes, 1);
  for (std::string_view block; !(block = lines.next()).empty();) {
    if (!read(block)) return;
  }
  read(lines.rest());
} catch (const Error&) {
  return;  // Its own reader reports the fault.
}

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
  // A firewall's messages may lie below those of other programs.
  has_past = (scan(options, false, add) != nullptr ||
              std::ranges::none_of(first_records, &Record::seconds)) &&
             !first_records.empty() && options.schema.is_flows() &&
             !is_other_zeek_log(*this, options);
  opening = std::move(cursor.opening);
}

void LogFile::measure(const parsers::Options& options) {
  parsers::Reader reader(options, setup().reader);
  for_each_block(*this, [&](std::string_view block) {
    const bool is_first = reader.connections().span().is_empty();
    parsers::Output unused;
    reader.read(is_first ? block : sample_of(block), unused);
    if (is_first) header = reader.header();
    return reader.tally().entries == 0 || reader.past();
  });
  span = reader.connections().span();
}

void LogFile::measure_dates(const parsers::Options& options) {
  parsers::Reader reader(options, setup().reader);
  dates.first_seconds = 0;
  for_each_block(*this, [&](std::string_view block) {
    parsers::Output output;
    reader.read(dates.first_seconds == 0 ? block : sample_of(block), output);
    const auto timed = std::ranges::find_if(output.records, &parsers::Record::seconds);
    if (dates.first_seconds == 0 && timed != output.records.end()) {
      dates.first_seconds = timed->seconds;
    }
    for (const parsers::Record& record : output.records) {
      if (record.seconds != 0) dates.last_seconds = record.seconds;
    }
    return dates.first_seconds == 0 || reader.format().date();
  });
  dates.last = reader.format().date();
  dates.measured_at = file.stamp;
}

void LogFile::bound(Input& input) const {
  // The watcher has no mark of a file that it could not open.
  input.reach(file.mark.end == file.stamp.bytes ? file.mark : Mark{file.stamp.bytes});
  input.end_with(edges.suffix);
}

Scanner::Setup LogFile::setup() const {
  return {.reader = {.name = file.path,
                     .header = edges.lead.header,
                     .complain = [](uint64_t /*line*/, std::string_view /*fault*/) {},
                     .date = dates.before},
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
  if (is_dated(file.path)) return name.size() == next_name.size() && name < next_name;
  return !is_dated(next.path) &&
         std::pair(name.size(), name) > std::pair(next_name.size(), next_name);
}

}  // namespace tidecp::ingest

#include "tools/ingest/logs/old_names.h"

#include <absl/time/civil_time.h>

#include "base/bytes.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

using parsers::Options;
using parsers::Row;
using Cell = std::array<Key, kMaxModes>;

constexpr std::string_view kSeparators = "\t,;| ";
constexpr size_t kMaxCutBytes = 40;  // No longer field bears on an entry.
constexpr int64_t kZoneStepSeconds = 15 * 60;
constexpr int64_t kMaxZoneSeconds = 26 * 3600;  // Between any two zones.

// A name leaves out the line's last field. That of a printed object begins with its last line, and
// for release 0.4.0 it had no more.
uint64_t name_of_line(std::string_view text, const Cell& cell, uint64_t seconds, int modes) {
  text.remove_prefix(text.rfind('\n') + 1);
  return checksum(text.substr(0, text.find_last_of(kSeparators)),
                  name_of(std::span(cell).first(modes)) + seconds);
}

uint64_t name_of_row(std::string_view text, const Cell& cell, uint64_t seconds, int modes) {
  const uint64_t name = name_of_line(text, cell, seconds, modes);
  const size_t last = text.rfind('\n');
  return last == std::string_view::npos ? name : checksum(text.substr(0, last), name);
}

// One that the options cannot read holds nothing.
Row parse(std::string_view text, std::string_view header, const Options& options) try {
  return parsers::format_for(text, header, options)->parse(text);
} catch (const Error&) {
  return {};
}

// The options that leave out no row.
Options widest_of(Options options) {
  options.all_records = options.portless = true;
  options.one_way = false;
  options.times = options.times.guessing();
  options.mapping[parsers::kCount].clear();
  return options;
}

// Those, and the same with each column that another release took.
std::vector<Options> readings_of(const Options& given) {
  const Options options = widest_of(given);
  std::vector<Options> readings = {options};
  if (options.mapping != parsers::Mapping()) readings.emplace_back(options).mapping = {};
  if (!options.fields.empty()) return readings;
  readings.emplace_back(options).mapping[parsers::kTs] = "timestamp";
  readings.emplace_back(options).mapping[parsers::kSrc] = "srcaddr";
  readings.back().mapping[parsers::kDst] = "dstaddr";
  return readings;
}

// A name leaves that field out, so another time there would make another flow pass for this one.
bool ends_with_time(const Row& row, std::string text, std::string_view header,
                    const Options& options) {
  const size_t digit = text.find_first_of("0123456789", text.find_last_of(kSeparators) + 1);
  if (digit == std::string::npos) return false;
  text[digit] = text[digit] == '1' ? '2' : '1';
  const Row other = parse(text, header, options);
  return other.kind != Row::Kind::kEntry || other.seconds != row.seconds;
}

// The times in its other columns, and with `may_shift`, its own in other zones and with day and
// month swapped.
std::vector<int64_t> other_times(const Row& row, std::string_view text, const Options& options,
                                 bool may_shift) {
  std::vector<int64_t> times = {0};
  std::vector<std::string_view> fields;
  for (const char* const separators : {"\t,;|\"", "\t,;|\": {}"}) {
    parsers::split_into(fields, text, absl::ByAnyChar(separators), absl::SkipEmpty());
    for (const std::string_view field : fields) {
      const auto time = options.times.read(parsers::trimmed(field), flows::DecimalMark::kPoint,
                                           flows::Epoch::kUnsure);
      if (time) times.push_back(static_cast<int64_t>(time.value));
    }
  }
  if (!may_shift) return times;
  const auto seconds = static_cast<int64_t>(row.seconds);
  for (int64_t shift = -kMaxZoneSeconds; shift <= kMaxZoneSeconds; shift += kZoneStepSeconds) {
    if (seconds + shift >= 0) times.push_back(seconds + shift);
  }
  const absl::CivilSecond epoch;
  const absl::CivilSecond at = epoch + seconds;
  times.push_back(
      absl::CivilSecond(at.year(), at.day(), at.month(), at.hour(), at.minute(), at.second()) -
      epoch);
  return times;
}

// With the hosts swapped, and with an unset address in the other family.
std::vector<Cell> other_cells(const Cell& cell) {
  static const Key kUnset4 = flows::read_address("0.0.0.0").value;
  static const Key kUnset6 = flows::read_address("::").value;
  std::vector<Cell> cells = {cell, cell};
  std::swap(cells[1][flows::kSrc], cells[1][flows::kDst]);
  for (const auto host : {flows::kSrc, flows::kDst}) {
    if (cell[host] != kUnset4 && cell[host] != kUnset6) continue;
    cells.emplace_back(cell)[host] = cell[host] == kUnset4 ? kUnset6 : kUnset4;
  }
  return cells;
}

}  // namespace

uint64_t old_name(const Record& record, const Options& options) {
  return name_of_row(record.text, record.flow->cell, record.flow->seconds, options.schema.modes());
}

uint64_t name_if_kept(const Record& record, std::string_view header, const Options& options) {
  const Row row = parse(record.text, header, widest_of(options));
  if (row.kind != Row::Kind::kEntry) return 0;
  return name_of_row(record.text, row.cell, row.seconds, options.schema.modes());
}

std::vector<uint64_t> other_names(const Record& record, std::string_view header,
                                  const Options& options) {
  std::vector<uint64_t> names;
  if (!options.schema.is_flows()) return names;
  // The first row of an array gets a comma once the array grows.
  std::vector<std::string> texts = {record.text};
  if (record.text.ends_with('}')) texts.push_back(record.text + ',');
  if (record.text.ends_with("},")) texts.push_back(record.text.substr(0, record.text.size() - 1));
  const auto add = [&](const Cell& cell, uint64_t seconds) {
    for (const std::string& text : texts) {
      names.push_back(name_of_row(text, cell, seconds, options.schema.modes()));
    }
  };
  for (const Options& reading : readings_of(options)) {
    Row row = parse(record.text, header, reading);
    if (row.kind != Row::Kind::kEntry) continue;
    names.push_back(name_of_line(record.text, row.cell, row.seconds, options.schema.modes()));
    for (const Cell& cell : other_cells(row.cell)) add(cell, row.seconds);
    const bool may_shift = record.flow && !ends_with_time(row, record.text, header, reading);
    for (const int64_t time : other_times(row, record.text, reading, may_shift)) {
      row.cell[flows::kHour] = options.schema.bin_of(time);
      add(row.cell, time);
    }
  }
  for (const uint64_t name : std::vector(names)) names.push_back(unended(name));
  const std::string_view text = record.text;
  const size_t last_field = text.find_last_of(kSeparators) + 1;
  for (size_t size = last_field;
       record.flow && size < std::min(text.size(), last_field + kMaxCutBytes); ++size) {
    const Row row = parse(text.substr(0, size), header, options);
    if (row.kind != Row::Kind::kEntry) continue;
    names.push_back(unended(name_of_line(text, row.cell, row.seconds, options.schema.modes())));
  }
  return names;
}

}  // namespace tidecp::ingest

#include "tools/ingest/readings.h"

#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>

#include <algorithm>

#include "flows/csv.h"
#include "tools/ingest/lines.h"
#include "tools/ingest/parsing.h"
#include "tools/ingest/replies.h"

namespace tidecp::ingest {
namespace {

using Kind = Row::Kind;

constexpr size_t kMaxExcerptLines = 1000;
constexpr size_t kMaxExcerptBytes = 1 << 20;
constexpr size_t kMaxLineBytes = 16 << 10;
constexpr int64_t kZoneStepSeconds = 15 * 60;
constexpr int64_t kMaxZoneSeconds = 26 * 3600;  // Between any two zones.

// Reads lines that may be JSON or a table's. One that the options cannot read holds nothing.
class Reader {
 public:
  Reader(const Options& options, std::string_view header) : options_(options), header_(header) {}

  Row parse(std::string_view line) try {
    std::unique_ptr<Format>& format = starts_json(line) ? json_ : table_;
    if (!format) format = format_for(line, header_, options_);
    return format->parse(line);
  } catch (const Error&) {
    return {};
  }

 private:
  const Options& options_;
  std::string_view header_;
  std::unique_ptr<Format> table_;
  std::unique_ptr<Format> json_;
};

// A name leaves that field out, so it would make another hour's flow pass for this one.
bool ends_with_time(const Row& row, std::string line, Reader& reader) {
  const size_t digit = line.find_first_of("0123456789", line.find_last_of("\t,;| ") + 1);
  if (digit == line.npos) return false;
  line[digit] = line[digit] == '1' ? '2' : '1';
  const Row other = reader.parse(line);
  return other.kind != Kind::kEntry || other.seconds != row.seconds;
}

// With the hosts swapped, in another zone, with day and month swapped, and by another time column.
void add_moved_names(Row row, std::string_view line, Reader& reader, const Options& options,
                     std::vector<uint64_t>& names) {
  const auto add = [&] { names.push_back(entry_of(row, line, options.schema.modes()).name); };
  std::swap(row.cell[flows::kSrc], row.cell[flows::kDst]);
  add();
  std::swap(row.cell[flows::kSrc], row.cell[flows::kDst]);
  if (ends_with_time(row, std::string(line), reader)) return;
  const auto add_at = [&](int64_t time) {
    if (time < 0) return;
    row.seconds = time;
    row.cell[flows::kHour] = options.schema.bin_of(row.seconds);
    add();
  };
  const auto seconds = static_cast<int64_t>(row.seconds);
  add_at(0);
  for (int64_t shift = -kMaxZoneSeconds; shift <= kMaxZoneSeconds; shift += kZoneStepSeconds) {
    add_at(seconds + shift);
  }
  const absl::CivilSecond epoch;
  const absl::CivilSecond at = epoch + seconds;
  add_at(absl::CivilSecond(at.year(), at.day(), at.month(), at.hour(), at.minute(), at.second()) -
         epoch);

  std::vector<std::string_view> fields;
  for (const char* const separators : {"\t,;|\"", "\t,;|\": {}"}) {
    split_into(fields, line, absl::ByAnyChar(separators), absl::SkipEmpty());
    for (const std::string_view field : fields) {
      const auto time =
          options.times.read(trimmed(field), flows::DecimalMark::kPoint, flows::Epoch::kUnsure);
      if (time) add_at(static_cast<int64_t>(time.value));
    }
  }
}

// Options that leave out no row that can be read.
Options widest_of(Options options) {
  options.all_records = options.portless = true;
  options.one_way = false;
  options.times = options.times.guessing();
  return options;
}

// The fields that an exporter wrote for times that it does not know.
std::vector<std::string_view> unknown_times(std::string_view line) {
  std::vector<std::string_view> fields;
  split_into(fields, line, absl::ByAnyChar("\t,;|\""), absl::SkipEmpty());
  std::ranges::transform(fields, fields.begin(), trimmed);
  std::erase_if(fields, std::not_fn(is_in_1970));
  return fields;
}

// The entries that the row gives if no other column stands in for an unset one, or another does.
// The first is the row as it is.
std::vector<Entry> unset_forms(const Row& row, std::string_view line, const Options& options) {
  std::vector<Row> rows = {row};
  const Key unset4 = flows::read_address("0.0.0.0").value;
  const Key unset6 = flows::read_address("::").value;
  for (const auto host : {flows::kSrc, flows::kDst}) {
    if (row.cell[host] != unset4 && row.cell[host] != unset6) continue;
    rows.emplace_back(row).cell[host] = row.cell[host] == unset4 ? unset6 : unset4;
  }
  for (const std::string_view field : unknown_times(line)) {
    const auto time = options.times.read(field, flows::DecimalMark::kPoint, flows::Epoch::kUnsure);
    if (!time) continue;
    rows.emplace_back(row).seconds = time.value;
    rows.back().cell[flows::kHour] = options.schema.bin_of(time.value);
  }
  std::vector<Entry> forms(rows.size());
  std::ranges::transform(rows, forms.begin(),
                         [&](const Row& it) { return entry_of(it, line, options.schema.modes()); });
  return forms;
}

// Whether this release may send a row that 0.4.0 left out: as a comment, for a time before 1970, or
// as a reply, which it is unless its flags say otherwise. `first` is the entry above it.
bool may_be_newly_sent(const Row& row, std::string_view line, const Row& first) {
  const auto is_before_1970 = [](std::string_view time) { return time.starts_with("1969"); };
  if (row.may_be_newly_sent || line.starts_with('#') ||
      std::ranges::any_of(unknown_times(line), is_before_1970)) {
    return true;
  }
  if (!row.direction) return false;
  const uint16_t src_port = row.direction->src_port;
  return (src_port != 0 && tier(src_port) < tier(row.cell[flows::kPort].low)) ||
         (row.cell[flows::kSrc] == first.cell[flows::kDst] &&
          row.cell[flows::kDst] == first.cell[flows::kSrc]);
}

// The second entry, whose `line` is its index in `lines`. With `as_before`, the rows that may be
// newly sent are passed over.
std::optional<Entry> successor(std::span<const std::string> lines, std::string_view header,
                               const Options& options, bool as_before = false) {
  Reader reader(options, header);
  Replies replies;
  std::vector<Entry> entries;
  std::optional<Row> first;
  const auto release = [&](bool hurry) {
    while (const auto waiting = replies.release(hurry)) entries.push_back(waiting->entry);
  };
  for (size_t i = 0; i < lines.size() && entries.size() < 2; ++i) {
    const Row row = reader.parse(lines[i]);
    if (row.kind != Kind::kEntry) continue;
    if (as_before && first && may_be_newly_sent(row, lines[i], *first)) continue;
    if (!first) first = row;
    Entry entry = entry_of(row, lines[i], options.schema.modes());
    entry.line = i;
    const Replies::Verdict verdict = replies.judge(row);
    if (verdict == Replies::Verdict::kRequest) entries.push_back(entry);
    if (verdict == Replies::Verdict::kWait) replies.hold({entry, {}});
    release(false);
  }
  release(true);
  return entries.size() > 1 ? std::optional(entries[1]) : std::nullopt;
}

// Any row down to the second entry may be one that another release sent, by any rule. A time that
// its exporter did not know was sent as it is, where another column now stands in.
void add_earlier_successors(std::span<const std::string> lines, std::string_view header,
                            const Options& options, std::vector<uint64_t>& digests) {
  const std::optional<Entry> last = successor(lines, header, options, true);
  const Options widest = widest_of(options);
  Reader reader(widest, header);
  for (const std::string& line : lines.first(last ? last->line + 1 : lines.size()).subspan(1)) {
    Row row = reader.parse(line);
    if (row.kind != Kind::kEntry || line == lines.front()) continue;
    for (const Entry& form : unset_forms(row, line, widest)) digests.push_back(form.digest);
    row.cell[flows::kHour] = options.schema.bin_of(0);
    digests.push_back(entry_of(row, line, options.schema.modes()).digest);
  }
}

}  // namespace

bool starts_json(std::string_view line) {
  line = trimmed(line);
  consume(line, "[");
  return trimmed(line).starts_with('{');
}

bool is_header(std::string_view line, const Options& options) {
  if (!options.schema.is_flows() || !options.fields.empty() || starts_json(line)) return false;
  const std::unique_ptr<Format> table = make_table_format(options);
  return table->parse(Block::without_mark(line)).kind == Kind::kNothing && table->doubt().empty();
}

bool is_row_under(std::string_view header, std::string_view line) {
  consume(header, "#");
  const auto is_name = [](std::string_view field) {
    return (field.empty() || !absl::ascii_isdigit(field[0])) && !is_address(field);
  };
  return std::ranges::any_of(flows::kSeparators, [&](char separator) {
    flows::Csv csv(separator);
    if (csv.split(header) != flows::Csv::Outcome::kWhole) return false;
    csv.take_as_header();
    return csv.width() >= kRequiredRoles && std::ranges::all_of(csv.fields(), is_name) &&
           csv.split(line) == flows::Csv::Outcome::kWhole &&
           std::ranges::count_if(csv.fields(), is_address) >= 2;
  });
}

bool starts_with_title(std::string_view text, const Options& options) {
  std::vector<std::string_view> lines;
  std::vector<std::string_view> fields;
  split_into(lines, text, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  for (const std::string_view line : lines) {
    if (is_header(line, options)) return true;
    split_into(fields, line, absl::ByAnyChar("\t,;| \""), absl::SkipEmpty());
    if (std::ranges::any_of(fields, is_address)) break;
  }
  return false;
}

std::unique_ptr<Format> format_for(std::string_view line, std::string_view header,
                                   const Options& options) {
  if (!options.schema.is_flows()) return make_tns_format(options);
  if (starts_json(line)) return make_json_format(options);
  std::unique_ptr<Format> table = make_table_format(options);
  if (!header.empty()) table->parse(header);
  return table;
}

bool Excerpt::is_half_full() const {
  return lines.size() >= kMaxExcerptLines / 2 || bytes >= kMaxExcerptBytes / 2;
}

std::string_view Excerpt::at(uint64_t line) const {
  if (line < first_line || line - first_line >= lines.size()) return {};
  return lines[line - first_line];
}

void Excerpt::add(std::string_view line) {
  if (lines.size() >= kMaxExcerptLines || bytes >= kMaxExcerptBytes) return;
  bytes += lines.emplace_back(line.substr(0, kMaxLineBytes)).size();
}

std::vector<uint64_t> other_names(const Excerpt& start, const Options& options) {
  std::vector<uint64_t> names;
  if (!options.schema.is_flows()) return names;
  Options widest = widest_of(options);
  widest.mapping[kCount].clear();
  std::vector<Options> ways = {widest};
  if (options.fields.empty()) ways.emplace_back(widest).mapping[kTs] = "timestamp";
  if (widest.mapping != Mapping()) ways.emplace_back(widest).mapping = {};
  for (const Options& way : ways) {
    Reader reader(way, start.header);
    for (const std::string& line : start.lines) {
      const Row row = reader.parse(line);
      if (row.kind != Kind::kEntry) continue;
      for (const Entry& form : unset_forms(row, line, way)) names.push_back(form.name);
      if (&way == ways.data() && &line == &start.lines.back()) {
        add_moved_names(row, line, reader, way, names);
      }
    }
  }
  return names;
}

std::vector<Entry> entries_above(const Excerpt& start, uint64_t line, const Options& options) {
  const Options widest = widest_of(options);
  Reader reader(widest, start.header);
  std::vector<Entry> entries;
  for (size_t i = 0; i < start.lines.size() && start.first_line + i < line; ++i) {
    const Row row = reader.parse(start.lines[i]);
    if (row.kind != Kind::kEntry) continue;
    entries.push_back(entry_of(row, start.lines[i], options.schema.modes()));
    entries.back().line = start.first_line + i;
  }
  return entries;
}

std::vector<uint64_t> other_successors(const Excerpt& excerpt, uint64_t line,
                                       const Options& options) {
  std::vector<uint64_t> digests;
  if (!options.schema.is_flows() || excerpt.at(line).empty()) return digests;
  const auto lines = std::span(excerpt.lines).subspan(line - excerpt.first_line);
  for (int flags = 0; flags < 16; ++flags) {
    Options way = options;
    way.portless = (flags & 1) != 0;
    way.all_records = (flags & 2) != 0;
    way.one_way = (flags & 4) != 0;
    if ((flags & 8) != 0 && std::exchange(way.mapping[kCount], {}).empty()) continue;
    if (const auto entry = successor(lines, excerpt.header, way)) digests.push_back(entry->digest);
  }
  add_earlier_successors(lines, excerpt.header, options, digests);
  return digests;
}

// A name covers all of a line but its last field.
bool may_differ_in_count(const Entry& entry, std::string_view line, uint64_t digest,
                         const Options& options) {
  std::vector<std::string_view> fields;
  split_into(fields, line, absl::ByAnyChar("\t,;|: \"{}"), absl::SkipEmpty());
  if (!options.schema.is_flows()) return true;
  const auto gives = [&](uint64_t wanted) {
    return [&, wanted](std::string_view field) {
      Row row{.cell = entry.cell};
      return absl::SimpleAtod(to_absl(field), &row.count) &&
             entry_of(row, {}, options.schema.modes()).digest == wanted;
    };
  };
  if (fields.empty() || !gives(entry.digest)(fields.back())) return false;
  fields.back() = "1";
  return options.mapping[kCount].empty() || std::ranges::none_of(fields, gives(digest));
}

}  // namespace tidecp::ingest

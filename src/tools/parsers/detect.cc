#include "tools/parsers/detect.h"

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "flows/csv.h"
#include "tools/parsers/flow.h"
#include "tools/parsers/syslog.h"
#include "tools/parsers/text.h"
#include "tools/parsers/values.h"

namespace tidecp::parsers {
namespace {

std::string_view first_line(std::string_view text) {
  text = trimmed(without_mark(text));
  return text.substr(0, text.find_first_of("\r\n"));
}

// Whether a file's first line shows that Zeek has not written it.
bool is_others(std::string_view text, const Options& options) try {
  const std::string_view line = first_line(text);
  if (!line.starts_with('#') && !contains(line, "orig_h") && is_header(line, options)) return true;
  if (is_message(line, options)) return true;
  if (!starts_json(line) && !SyslogLine::split(line).time.empty()) return true;
  const Row row = format_for(line, {}, options)->parse(line);
  return row.zeek == Row::Zeek::kNeither &&
         (row.kind == Row::Kind::kEntry || row.kind == Row::Kind::kUnmapped);
} catch (const Error&) {
  return true;  // The flags are at fault, as the file's reader reports.
}

}  // namespace

std::string_view without_mark(std::string_view line) {
  consume(line, "\xef\xbb\xbf");
  return line;
}

bool starts_json(std::string_view line) {
  line = trimmed(line);
  consume(line, "[");
  return trimmed(line).starts_with('{');
}

bool is_header(std::string_view line, const Options& options) {
  if (!options.schema.is_flows() || !options.fields.empty() || starts_json(line)) return false;
  const std::unique_ptr<Format> table = make_table_format(options);
  return table->parse(without_mark(line)).kind == Row::Kind::kNothing && table->doubt().empty();
}

// Every message of a topic is searched, and find() would stop at each of its quotes.
bool is_azure(std::string_view line) {
  constexpr std::string_view kName = "\"flowTuples\"";
  return !line.empty() && memmem(line.data(), line.size(), kName.data(), kName.size()) != nullptr;
}

bool is_message(std::string_view line, const Options& options) {
  if (!options.schema.is_flows() || !options.fields.empty()) return false;
  const Row row = make_message_format(options)->parse(line);
  return row.kind != Row::Kind::kNothing && row.kind != Row::Kind::kOther && !row.is_torn;
}

bool is_other_zeek_log(std::string_view path, std::string_view text, const Options& options) {
  return is_named_as_other_zeek_log(path) && !is_others(text, options);
}

bool is_long_connections(std::string_view path, std::string_view text, const Options& options) {
  return repeats_connections(std::filesystem::path(path).filename().native()) &&
         !is_others(text, options);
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
  if (header.empty() && is_message(line, options)) return make_message_format(options);
  std::unique_ptr<Format> table = make_table_format(options);
  if (!header.empty()) table->parse(header);
  return table;
}

}  // namespace tidecp::parsers

#include "tools/ingest/read/last_line.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "tools/parsers/syslog.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

using namespace parsers;  // NOLINT(google-build-using-namespace)
using Kind = Row::Kind;

// Values that a log may well have for the first time on its last line.
constexpr std::string_view kUsualPorts[] = {"22", "25", "53", "80", "443", "445", "3389"};
constexpr std::string_view kUsualProtocols[] = {"tcp", "udp", "icmp", "TCP", "UDP", "ICMP"};

std::string_view last_field(std::string_view line) {
  return line.substr(line.find_last_of("\t,;| ") + 1);
}

auto meaning(const Row& row) {
  const Sighting way = row.sighting.value_or(Sighting());
  return std::tuple(row.kind, row.cell, row.count, way.src_port, way.protocol, way.flags);
}

// It has keys, or syslog's time and program.
bool may_be_message(std::string_view line) {
  const SyslogLine syslog = SyslogLine::split(trimmed(line));
  return !contains(line, "{") &&
         (contains(line, "=") || (!syslog.time.empty() && contains(syslog.rest, ": ")));
}

// What the messages of one kind have in common: their keys if they have any, or else their fields
// without the digits.
std::vector<std::string> shape_of(std::string_view line, bool has_keys) {
  std::vector<std::string_view> fields;
  split_into(fields, SyslogLine::split(trimmed(line)).rest, absl::ByAnyChar("\t,;| "));
  std::vector<std::string> shape;
  for (const std::string_view field : fields) {
    if (!has_keys) {
      std::erase_if(shape.emplace_back(field), absl::ascii_isdigit);
    } else if (contains(field, "=")) {
      shape.emplace_back(field.substr(0, field.find('=')));
    }
  }
  return shape;
}

// Whether the messages that begin as this one does all have further fields.
bool ends_early(std::string_view line, std::span<const std::string_view> above) {
  const bool has_keys = contains(line, "=");
  const std::vector<std::string> own = shape_of(line, has_keys);
  const auto settled = std::span(own).first(own.size() - (has_keys || own.empty() ? 0 : 1));
  bool is_longer = false;
  for (const std::string_view it : above) {
    const std::vector<std::string> other = shape_of(it, has_keys);
    if (std::ranges::mismatch(settled, other).in1 != settled.end()) continue;
    if (other.size() == own.size()) return false;
    is_longer |= other.size() > own.size();
  }
  return is_longer;
}

}  // namespace

bool seems_cut(std::string_view line, std::string_view before, const Format& format,
               bool is_suspect) {
  const std::unique_ptr<Format> reader = format.clone();
  const Row row = reader->parse(line);
  if (row.kind == Kind::kNothing || row.kind == Kind::kUnclosed || row.kind == Kind::kSeveral)
    return false;
  std::vector<std::string_view> lines;
  split_into(lines, before, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  if (may_be_message(line) && ends_early(line, lines)) return true;
  if (row.kind == Kind::kBroken) return false;
  const std::string_view field = last_field(line);
  const auto longer_by = [&](std::string_view rest) {
    return reader->parse(fmt::format("{}{}", line, rest));
  };
  const auto differs = [&](const Row& other) {
    return other.kind != Kind::kBroken && other.kind != Kind::kNothing &&
           meaning(other) != meaning(row);
  };

  std::map<std::string_view, size_t> rests;  // What follows the field in values that begin with it.
  const auto note = [&](std::string_view value) {
    if (consume(value, field)) ++rests[value];
  };
  for (const std::string_view above : lines) note(last_field(above));
  const size_t whole = rests[""];

  const Row probe = longer_by("0");
  const bool is_port = probe.seconds > 0 && probe.cell[flows::kPort] != row.cell[flows::kPort];
  const size_t usual = std::ranges::count_if(lines, [](std::string_view above) {
    return std::ranges::count(kUsualPorts, last_field(above)) > 0;
  });
  if (is_port && 2 * usual + 1 >= lines.size()) {
    std::ranges::for_each(kUsualPorts, note);
  }
  if (!field.empty()) std::ranges::for_each(kUsualProtocols, note);

  size_t cut = 0;
  for (const auto& [rest, count] : rests) cut += differs(longer_by(rest)) ? count : 0;
  // In a column of varied counts, most small ones are the start of a few others.
  if (!is_suspect && probe.kind == Kind::kEntry && probe.count != row.count &&
      2 * cut < lines.size())
    return false;
  return cut > whole || (is_suspect && cut == whole && differs(probe));
}

}  // namespace tidecp::ingest

#include "tools/ingest/flow.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "flows/address.h"
#include "flows/batch.h"
#include "flows/number.h"
#include "flows/timestamp.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

using flows::excerpt;
using flows::parse_number;

constexpr uint8_t kUnnamed = 255;

// Spreadsheets and pandas write whole numbers as "80.0".
template <class T>
std::optional<T> parse_whole(std::string_view text) {
  const size_t point = text.find('.');
  if (point != text.npos && text.find_first_not_of('0', point + 1) != text.npos) return {};
  return parse_number<T>(text.substr(0, point));
}

// The protocol's number if it has ports, and nothing if it is known to have none. Other names,
// such as "dns", are taken to stand for something that has, except in nfdump's logs. Those name
// only IP protocols, by over a hundred abbreviations of their own.
std::optional<uint8_t> protocol_with_ports(std::string_view text, bool nfdump) {
  if (text.empty()) return kUnnamed;
  const std::string name = lowered(text);
  if (name == "tcp") return 6;
  if (name == "udp") return 17;
  if (const auto number = parse_whole<uint8_t>(text)) {
    constexpr uint8_t kWithPorts[] = {6, 17, 33, 132, 136};  // TCP, UDP, DCCP, SCTP and UDP-Lite.
    return std::ranges::count(kWithPorts, *number) > 0 ? number : std::nullopt;
  }
  if (nfdump && name != "dccp" && name != "sctp" && name != "udp-l") return {};
  constexpr std::string_view kPortless[] = {"igmp", "gre",  "esp",   "ah",
                                            "arp",  "ospf", "pim",   "vrrp",
                                            "ipip", "ipv6", "eigrp", "unknown_transport"};
  if (contains(name, "icmp") || std::ranges::count(kPortless, name) > 0) return {};
  return kUnnamed;
}

// As nfdump's "...A..S.", or as a number.
uint8_t parse_flags(std::string_view text) {
  uint32_t flags = 0;
  if (text.starts_with("0x") ? absl::SimpleHexAtoi(to_absl(text), &flags)
                             : absl::SimpleAtoi(to_absl(text), &flags)) {
    return flags;
  }
  for (const char letter : text) {
    const size_t bit = std::string_view("FSRPAU").find(absl::ascii_toupper(letter));
    if (bit != text.npos) flags |= 1 << bit;
  }
  return flags;
}

std::optional<uint64_t> parse_formatted(std::string_view text, std::string_view format,
                                        absl::TimeZone zone) {
  absl::Time time;
  if (!absl::ParseTime(to_absl(format), to_absl(text), zone, &time, nullptr)) return std::nullopt;
  const int64_t seconds = absl::ToUnixSeconds(time);
  if (seconds < 0 || seconds > flows::kMaxTimestamp) return std::nullopt;
  return seconds;
}

// The number of digits tells seconds from finer units. Lengths that fit none are more likely to be
// dates without punctuation. "1.7E+09" and the day number "45356.42" are what spreadsheets leave.
std::optional<uint64_t> parse_epoch(std::string_view text) {
  const size_t digits = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
  if (digits == 13 || digits == 16 || digits == 19) {
    return parse_number<double>(text) ? parse_number<uint64_t>(text.substr(0, 10)) : std::nullopt;
  }
  if (digits > 10 || (digits == 1 && text.size() < 14 && contains(text, "E+"))) return {};
  if (digits == 5 && contains(text, ".") && !parse_whole<uint32_t>(text)) return {};
  return flows::parse_timestamp(text);
}

std::optional<uint64_t> parse_time(std::string_view text, const Options& options) {
  if (!options.time_format.empty()) {
    // Abseil's %Y takes every digit, so it would swallow the rest of "20260101120000".
    const std::string format =
        absl::StrReplaceAll(options.time_format, {{"%%", "%%"}, {"%Y", "%E4Y"}});
    return parse_formatted(text, format, options.time_zone);
  }
  if (text.size() < 5 || (text[4] != '-' && text[4] != '/')) return parse_epoch(text);
  std::string iso(text);
  std::ranges::replace(iso, '/', '-');
  std::ranges::replace(iso, ',', '.');
  if (const size_t space = iso.find(' '); space != iso.npos) iso[space] = 'T';
  if (iso.ends_with("UTC") || iso.ends_with("GMT")) iso.replace(iso.size() - 3, 3, "Z");
  std::erase(iso, ' ');
  for (const char* format :
       {"%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M%Ez"}) {
    if (const auto seconds = parse_formatted(iso, format, options.time_zone)) return seconds;
  }
  return std::nullopt;
}

}  // namespace

Row parse_flow(std::span<const std::string_view> fields, const Columns& columns,
               const Options& options) {
  const auto field = [&](Role role) {
    return columns.index[role] ? fields[*columns.index[role]] : std::string_view();
  };
  Row row{.kind = Row::Kind::kEntry};
  const auto protocol = protocol_with_ports(field(kProto), columns.one_way);
  if (!protocol && !options.portless) return {.kind = Row::Kind::kPortless};

  for (const Role role : {kSrc, kDst}) {
    const auto host = flows::parse_address(field(role));
    if (!host)
      return Row::broken("{} {} is not an address", kRoleNames[role], excerpt(field(role)));
    row.cell[role == kSrc ? flows::kSrc : flows::kDst] = *host;
  }
  const auto port = protocol ? parse_whole<uint16_t>(field(kPort)) : 0;
  if (!port) return Row::broken("port {} is not a number up to 65535", excerpt(field(kPort)));
  row.cell[flows::kPort].low = *port;

  const auto seconds = parse_time(field(kTs), options);
  if (!seconds) {
    return Row::broken("ts {} {}", excerpt(field(kTs)),
                       options.time_format.empty()
                           ? "is not an epoch or ISO 8601 time; --time-format reads others"
                           : "does not match --time-format");
  }
  row.seconds = *seconds;
  row.cell[flows::kHour] = options.schema.bin_of(*seconds);

  if (columns.index[kCount]) {
    const auto count = parse_number<double>(field(kCount));
    if (count == 0.0 || field(kCount) == "-") return {.kind = Row::Kind::kZero};
    const std::string_view fault =
        count ? flows::count_fault(options.schema, options.values, *count) : "is not a number";
    if (!fault.empty()) return Row::broken("count {} {}", excerpt(field(kCount)), fault);
    row.count = *count;
  }

  if (protocol && options.one_way.value_or(columns.one_way)) {
    const auto src_port = parse_whole<uint16_t>(field(kSrcPort));
    if (!src_port) {
      return Row::broken("sport {} is not a port, so this may be a reply",
                         excerpt(field(kSrcPort)));
    }
    row.direction = {*src_port, *protocol,
                     *protocol == 17 ? uint8_t{0} : parse_flags(field(kFlags))};
  }
  return row;
}

}  // namespace tidecp::ingest

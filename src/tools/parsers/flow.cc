#include "tools/parsers/flow.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <netdb.h>

#include <algorithm>

#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

using flows::DecimalMark;
using flows::Reading;

constexpr uint8_t kTcp = 6;
constexpr uint8_t kUdp = 17;
constexpr uint8_t kUnnamed = 255;
constexpr uint8_t kSyn = 2;
constexpr uint8_t kPush = 8;
constexpr uint8_t kAck = 16;

// Argus and others print a port by its name in /etc/services.
std::optional<uint16_t> port_named(std::string_view name) {
  static const auto kPorts = [] {
    absl::flat_hash_map<std::string, uint16_t> ports;
    while (const servent* service = getservent()) {
      ports.emplace(service->s_name, ntohs(service->s_port));
      for (char** alias = service->s_aliases; *alias != nullptr; ++alias) {
        ports.emplace(*alias, ntohs(service->s_port));
      }
    }
    endservent();
    return ports;
  }();
  const auto found = kPorts.find(lowered(name));
  return found == kPorts.end() ? std::nullopt : std::optional(found->second);
}

Reading<uint16_t> read_port_or_name(std::string_view text, DecimalMark mark) {
  const Reading<uint16_t> port = flows::read_port(text, mark);
  if (port) return port;
  const auto named = port_named(text);
  return named ? Reading<uint16_t>{*named} : port;
}

// The protocol's number if it has ports, and nothing if it is known to have none. Other names, such
// as "dns", are taken to stand for something that has, unless the exporter names only IP protocols.
std::optional<uint8_t> protocol_with_ports(const Fields& fields, const Exporter& exporter) {
  if (fields[kProto].empty() || fields[kProto] == "-") return kUnnamed;
  if (fields[kProto] == "tcp" || fields[kProto] == "TCP") return kTcp;
  if (fields[kProto] == "udp" || fields[kProto] == "UDP") return kUdp;
  if (absl::ascii_isdigit(fields[kProto][0]) && lowered(fields[kProto]) != "3pc") {
    const auto number = flows::read_port(fields[kProto], DecimalMark::kPoint);
    if (!number) return kUnnamed;
    // A log that adds up flows over all protocols has zero here, and still has the port.
    if (number.value == 0 && !is_unset(fields[kPort])) return kUnnamed;
    constexpr uint8_t kWithPorts[] = {kTcp, kUdp, 33, 132, 136};  // DCCP, SCTP and UDP-Lite.
    if (std::ranges::count(kWithPorts, number.value) == 0) return {};
    return number.value;
  }
  const std::string name = lowered(fields[kProto]);
  if (name == "tcp") return kTcp;
  if (name == "udp") return kUdp;
  if (exporter.only_ip_protocols && name != "dccp" && name != "sctp" && !name.starts_with("udp")) {
    return {};
  }
  constexpr std::string_view kPortless[] = {"igmp", "gre",  "esp",   "ah",  "arp",
                                            "rarp", "llc",  "ospf",  "pim", "vrrp",
                                            "ipip", "ipv6", "eigrp", "man", "unknown_transport"};
  if (contains(name, "icmp") || std::ranges::count(kPortless, name) > 0) return {};
  return kUnnamed;
}

// From a number, from letters as in "...A..S.", or from words as in "SYN,ACK".
uint8_t parse_flags(std::string_view text) {
  uint32_t flags = 0;
  if (text.empty() || absl::ascii_isdigit(text[0])) {
    if (!text.starts_with("0x")) return flows::read_port(text, DecimalMark::kPoint).value;
    return absl::SimpleHexAtoi(to_absl(text), &flags) ? flags : 0;
  }
  constexpr std::string_view kWords[] = {"FIN", "SYN", "RST", "PSH", "ACK", "URG"};
  bool only_letters = true;
  for (const char letter : text) {
    const auto is_initial = [&](std::string_view word) {
      return word[0] == absl::ascii_toupper(letter);
    };
    const size_t bit = std::ranges::find_if(kWords, is_initial) - kWords;
    flags |= 1 << bit;
    only_letters &=
        bit < std::size(kWords) || !absl::ascii_isalpha(letter) || contains("CEW", {&letter, 1});
  }
  if (only_letters) return flags;
  flags = 0;
  const std::string upper = absl::AsciiStrToUpper(to_absl(text));
  for (size_t bit = 0; bit < std::size(kWords); ++bit) flags |= contains(upper, kWords[bit]) << bit;
  return flags;
}

// From the digits after the decimal mark, or after the ten of an epoch time in finer units.
uint32_t microseconds_of(std::string_view time) {
  const auto mark = std::ranges::find_if(time, [](char c) { return c == '.' || c == ','; });
  if (mark == time.end() && !std::ranges::all_of(time, absl::ascii_isdigit)) return 0;
  auto digit = mark != time.end() ? mark + 1 : time.begin() + std::min<size_t>(10, time.size());
  uint32_t microseconds = 0;
  for (int place = 0; place < 6; ++place) {
    const bool more = digit != time.end() && absl::ascii_isdigit(*digit);
    microseconds = microseconds * 10 + (more ? *digit++ - '0' : 0);
  }
  return microseconds;
}

// So that a damaged field is not taken for a protocol without ports.
bool may_name_protocol(std::string_view text) {
  const auto fits = [](char c) { return absl::ascii_isalnum(c) || contains("-_/+. ", {&c, 1}); };
  return std::ranges::all_of(text, fits) && !text.ends_with('.');
}

// Whether no packet of a UDP flow holds more than its headers.
bool has_no_payload(const Fields& fields, Key src) {
  const auto packets = flows::read_index(fields[kPackets], DecimalMark::kPoint);
  const auto bytes = flows::read_index(fields[kBytes], DecimalMark::kPoint);
  const uint64_t header_bytes = flows::is_ipv4(src) ? 28 : 48;
  return packets && bytes && packets.value > 0 && bytes.value == packets.value * header_bytes;
}

Direction direction_of(const Fields& fields, const Exporter& exporter, Key src, uint16_t src_port,
                       uint8_t protocol) {
  Direction direction{
      .src_port = src_port, .protocol = protocol, .microseconds = microseconds_of(fields[kTs])};
  if (protocol == kUdp) {
    // No service answers with empty datagrams, and scanners ask with them. They open, like a SYN.
    direction.tcp_flags = has_no_payload(fields, src) ? kSyn : 0;
  } else if (const uint8_t first = parse_flags(fields[kFirstFlags])) {
    direction.tcp_flags = first;
    direction.ack_marks_reply = true;
  } else {
    direction.tcp_flags = parse_flags(fields[kFlags]);
    // An exporter that reports PSH has added up the flags of all packets.
    direction.ack_marks_reply = exporter.ack_marks_reply && (direction.tcp_flags & kPush) == 0;
  }
  return direction;
}

// What the row is if its exporter marks it as no flow, and otherwise kEntry.
Row::Kind kind_of(std::string_view kind, const Columns& columns, const Options& options) {
  bool is_flow = true;
  switch (columns.exporter->kinds) {
    case Exporter::Kinds::kOnlyFlows:
      break;
    case Exporter::Kinds::kZeekPath:
      is_flow = is_zeek_conn(kind, columns);
      break;
    case Exporter::Kinds::kSuricataEvent:
      is_flow = kind == "flow";
      break;
    case Exporter::Kinds::kAwsStatus:
      if (kind == "NODATA" || kind == "SKIPDATA") return Row::Kind::kZero;
  }
  return is_flow || options.all_records ? Row::Kind::kEntry : Row::Kind::kOther;
}

Row broken(const Fields& fields, Role role, std::string_view fault, std::string_view advice = {}) {
  return Row::broken("{} {} {}{}", kRoleNames[role], flows::excerpt(fields[role]), fault, advice);
}

}  // namespace

bool is_in_1970(std::string_view time) {
  return time.size() > 4 && (time[4] == '-' || time[4] == '/') &&
         (time.starts_with("1970") ||
          time.starts_with("1969"));  // The latter is west of Greenwich.
}

bool is_unset(std::string_view text) {
  return text.empty() || text == "-" || text == "0" || text == "0.0.0.0" || text == "::" ||
         is_in_1970(text) || text.starts_with("0000-");
}

bool is_address(std::string_view text) { return static_cast<bool>(flows::read_address(text)); }

bool names_two_hosts(std::string_view line) {
  std::vector<std::string_view> fields;
  split_into(fields, line, absl::ByAnyChar("\t,;| \""), absl::SkipEmpty());
  return std::ranges::count_if(fields, is_address) >= 2;
}

bool repeats_connections(std::string_view name) {
  return contains(name, "conn_long") ||
         (contains(name, "open_conn") && !contains(name, "open_conne"));
}

// A site may write its connections under any path.
bool is_zeek_conn(std::string_view path, const Columns& columns) {
  if (path == "conn") return true;
  if (contains(path, "long") || repeats_connections(path)) return false;
  return columns.only_in_conn ||
         (!columns.foreign_to_conn && (path.empty() || path.starts_with("conn")));
}

Row parse_flow(const Fields& fields, DecimalMark mark, const Columns& columns,
               const Options& options) {
  Row row{.kind = kind_of(fields[kKind], columns, options)};
  if (row.kind != Row::Kind::kEntry) return row;
  const auto protocol = protocol_with_ports(fields, *columns.exporter);
  if (!protocol && !may_name_protocol(fields[kProto])) {
    return broken(fields, kProto, "is not a protocol");
  }
  if (!protocol && !options.portless) return {.kind = Row::Kind::kPortless};

  for (const Role role : {kSrc, kDst}) {
    const Reading<Key> host = flows::read_address(fields[role]);
    if (!host) return broken(fields, role, host.fault);
    row.cell[role == kSrc ? flows::kSrc : flows::kDst] = host.value;
  }
  const auto port = protocol ? read_port_or_name(fields[kPort], mark) : Reading<uint16_t>();
  if (!port) return broken(fields, kPort, port.fault);
  row.cell[flows::kPort].low = port.value;

  if (columns.exporter->one_way && is_in_1970(fields[kTs]) && options.mapping[kTs].empty() &&
      !options.times.guesses()) {
    return broken(fields, kTs, "is what the exporter writes for a time that it does not know",
                  "; --column ts=NAME takes a column as it is");
  }
  const Reading<uint64_t> time = options.times.read(fields[kTs], mark, columns.epoch);
  if (!time) return broken(fields, kTs, time.fault, "; see --time-format and --time-zone");
  row.seconds = time.value;
  row.cell[flows::kHour] = options.schema.bin_of(time.value);

  // An empty `count` is one flow. But a column that the user named holds bytes or the like.
  if (columns.index[kCount] && !(fields[kCount].empty() && options.mapping[kCount].empty())) {
    if (fields[kCount].empty() || fields[kCount] == "-") return {.kind = Row::Kind::kZero};
    const auto count = flows::read_count(fields[kCount], mark, options.schema, options.values);
    if (!count) return broken(fields, kCount, count.fault);
    if (count.value == 0) return {.kind = Row::Kind::kZero};
    row.count = count.value;
  }

  if (protocol && options.one_way.value_or(columns.exporter->one_way)) {
    const auto src_port = read_port_or_name(fields[kSrcPort], mark);
    if (!src_port) {
      return broken(fields, kSrcPort, src_port.fault,
                    ", so this may be a reply; --two-way sends it anyway");
    }
    row.direction =
        direction_of(fields, *columns.exporter, row.cell[flows::kSrc], src_port.value, *protocol);
    // Release 0.4.0 took any SYN with an ACK in a log of AWS for a reply.
    const uint8_t flags = row.direction->tcp_flags;
    const bool is_aws = columns.exporter->kinds == Exporter::Kinds::kAwsStatus;
    row.may_be_newly_sent =
        *protocol == kUdp ? flags != 0 : is_aws && (flags & (kSyn | kAck)) == (kSyn | kAck);
  }
  row.may_be_newly_sent |= fields[kProto] == "-" && columns.exporter->only_ip_protocols;
  return row;
}

}  // namespace tidecp::parsers

#include "tools/parsers/flow.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/bytes.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

using flows::DecimalMark;
using flows::Reading;
using Kind = Row::Kind;

constexpr uint8_t kUnnamed = 255;

// The protocol's number if it has ports, and nothing if it is known to have none. Other names, such
// as "dns", are taken to stand for something that has, unless the exporter names only IP protocols.
std::optional<uint8_t> protocol_with_ports(const Fields& fields, const Columns& columns) {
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
  if (columns.exporter->only_ip_protocols && name != "dccp" && name != "sctp" &&
      !name.starts_with("udp")) {
    return {};
  }
  constexpr std::string_view kPortless[] = {"igmp", "gre",  "esp",   "ah",  "arp",
                                            "rarp", "llc",  "ospf",  "pim", "vrrp",
                                            "ipip", "ipv6", "eigrp", "man", "unknown_transport"};
  if (contains(name, "icmp") || std::ranges::count(kPortless, name) > 0) return {};
  // A port that is under an unknown name must not make every row one with no port.
  const bool has_no_port = columns.index[kPort] && is_unset(fields[kPort]);
  return has_no_port && name != "sctp" && name != "dccp" ? std::nullopt : std::optional(kUnnamed);
}

// So that a damaged field is not taken for a protocol without ports, or for another kind of record.
bool is_word(std::string_view text) {
  const auto fits = [](char c) { return absl::ascii_isalnum(c) || contains("-_/+. ", {&c, 1}); };
  return std::ranges::all_of(text, fits) && !text.ends_with('.');
}

// A later fragment has no ports, and neither has ICMP in a log that names no protocol. Exporters
// that put fragments together again log a port of 0 only where a packet had it.
bool lacks_ports(const Fields& fields, const Columns& columns) {
  if (!is_unset(fields[kFragment])) {
    constexpr uint16_t kOffsetBits = 0x1fff;  // Some exporters leave IP's flags above them.
    const uint16_t offset = flows::read_port(fields[kFragment], DecimalMark::kPoint).value;
    if ((offset & kOffsetBits) != 0 || (offset != 0 && is_unset(fields[kPort]))) return true;
  }
  if (!columns.index[kPort]) return columns.exporter->port_is_optional;
  return columns.index[kSrcPort] && columns.exporter->unit != Unit::kConnection &&
         is_unset(fields[kPort]) && is_unset(fields[kSrcPort]);
}

uint64_t whole_number(std::string_view text) {
  return text.empty() ? 0 : flows::read_index(text, DecimalMark::kPoint).value;
}

// By IANA's numbers, or in nfdump's words, such as "NAT44 session create" and "DEL44".
Phase nat_phase(std::string_view event) {
  if (event.empty()) return Phase::kNone;
  const std::string name = lowered(event);
  if (is_among(name, "1 4 6") || contains(name, "create") || name.starts_with("add")) {
    return Phase::kBegin;
  }
  return is_among(name, "2 5 7") || contains(name, "del") ? Phase::kEnd : Phase::kNone;
}

Phase phase_of(const Fields& fields, const Exporter& exporter) {
  const std::string_view event = fields[kEvent];
  if (const Phase phase = nat_phase(fields[kNatEvent]); phase != Phase::kNone) return phase;
  if (event.empty()) return Phase::kNone;
  if (is_among(event, exporter.begin_values)) return Phase::kBegin;
  if (is_among(event, exporter.end_values)) return Phase::kEnd;
  if (exporter.unit == Unit::kFlow && event.size() == 1) {  // IPFIX's firewallEvent is a number.
    if (event == "1") return Phase::kBegin;
    if (event == "2") return Phase::kEnd;
    if (event == "4" || event == "5") return Phase::kInterim;
  }
  return phase_named(event);
}

// Some programs name a flow by its addresses, which a later connection may have too, and a
// spreadsheet rounds a long number to one such as 1E+15.
uint32_t id_of(std::string_view text) {
  const bool is_id = !is_unset(text) && text.find_first_of(".:") == text.npos &&
                     text.find("E+") != 1 && text.find("e+") != 1 && !is_among(text, kNoIds);
  return is_id ? checksum(text) | 1 : 0;
}

int64_t duration_of(const Fields& fields, const Columns& columns) {
  return fields[kDuration].empty() ? 0 : parse_duration(fields[kDuration], columns.duration_unit);
}

// What the row is if its exporter marks it as no new connection, and otherwise kEntry.
Kind kind_of(const Fields& fields, const Columns& columns, const Options& options) {
  const Exporter& exporter = *columns.exporter;
  if (is_among(fields[kKind], exporter.empty_kinds)) return Kind::kZero;
  if (options.all_records) return Kind::kEntry;
  if (exporter.is_zeek) return is_zeek_conn(fields[kKind], columns) ? Kind::kEntry : Kind::kOther;
  if (!exporter.flow_kinds.empty() && columns.index[kKind] &&
      !is_among(fields[kKind], exporter.flow_kinds)) {
    return Kind::kOther;
  }
  // A NAT also logs its bindings, blocks of ports and quotas, which name no destination.
  if (!is_unset(fields[kNatEvent]) && is_unset(fields[kDst]) && is_unset(fields[kPort])) {
    return Kind::kOther;
  }
  return is_among(fields[kInterim], exporter.interim_values) ? Kind::kRepeat : Kind::kEntry;
}

Row broken(const Fields& fields, Role role, std::string_view fault, std::string_view advice = {}) {
  return Row::broken("{} {} {}{}", kRoleNames[role], flows::excerpt(fields[role]), fault, advice);
}

// Reads a time of the row, which may have its date in another column.
Reading<uint64_t> read_time(const Fields& fields, Role role, DecimalMark mark,
                            const Columns& columns, const Options& options) {
  const std::string_view time = fields[role];
  if (fields[kDate].empty() || !contains(time.substr(0, 3), ":")) {
    return options.times.read(time, mark, columns.epoch);
  }
  const bool has_offset = fields[kZone].starts_with('+') || fields[kZone].starts_with('-');
  return options.times.read(
      fmt::format("{} {}{}", fields[kDate], time, has_offset ? fields[kZone] : ""), mark,
      columns.epoch);
}

// A router gives a flow's times by its uptime, whose milliseconds wrap at 32 bits. A collector that
// misses the wrap puts the time 49.7 days from the record's arrival. And no flow begins days after
// that arrival, in any time zone. All are in microseconds.
int64_t unwrapped(int64_t time, int64_t arrival) {
  constexpr int64_t kPeriod = (int64_t{1} << 32) / 1000 * kSecond;
  for (const int64_t shift : {kPeriod, -kPeriod}) {
    if (arrival != 0 && std::abs(time + shift - arrival) <= kMaxReportGap) return time + shift;
  }
  return arrival != 0 && time > arrival + 2 * kMaxSilence ? arrival : time;
}

// In microseconds but with no fraction of a second, or 0 if the row has no such time.
int64_t time_of(const Fields& fields, Role role, DecimalMark mark, const Columns& columns,
                const Options& options) {
  if (is_unset(fields[role])) return 0;
  const Reading<uint64_t> time = read_time(fields, role, mark, columns, options);
  return time ? static_cast<int64_t>(time.value) * kSecond : 0;
}

// A column that is only named like a start may be unset, or hold an uptime or an offset.
bool start_is_date(const Fields& fields, DecimalMark mark, const Columns& columns,
                   const Options& options) {
  const int64_t start = time_of(fields, kTs, mark, columns, options);
  const bool was_read_as_seconds = std::cmp_equal(start / kSecond, whole_number(fields[kTs]));
  return start != 0 && !(columns.ts_is_in_fine_units && was_read_as_seconds);
}

// From the columns that each have one flag. SYN and ACK tell something only together.
uint8_t single_flags(const Fields& fields, const Exporter& exporter) {
  if (!exporter.omits_unset_flags && (fields[kSynFlag].empty() || fields[kAckFlag].empty()))
    return 0;
  constexpr std::string_view kSet = "1 true set";
  return (is_among(fields[kSynFlag], kSet) ? kSyn : 0) |
         (is_among(fields[kAckFlag], kSet) ? kAck : 0);
}

// Reads the flags, and sets what they tell of the record's direction.
void read_flags(const Fields& fields, const Exporter& exporter, FlagsForm form, Key src,
                Sighting& record) {
  if (record.protocol == kUdp) {
    // No service answers with empty datagrams, and scanners ask with them.
    const uint64_t header_bytes = flows::is_ipv4(src) ? 28 : 48;
    if (record.packets > 0 && record.bytes == record.packets * header_bytes)
      record.way = Way::kRequest;
    return;
  }
  const uint8_t first = fields[kFirstFlags].empty() ? 0 : parse_flags(fields[kFirstFlags]);
  record.flags = first | parse_flags(fields[kFlags], form) | single_flags(fields, exporter);
  if (form == FlagsForm::kBothSides) {
    const size_t mark = fields[kFlags].find('_');
    const std::string_view answer =
        mark == fields[kFlags].npos ? "" : fields[kFlags].substr(mark + 1);
    if ((record.flags & kRst) != 0) record.has_both_ways = false;  // It is the client's own.
    record.shows_both_ways = true;
    record.was_acknowledged = (parse_flags(answer) & (kAck | kRst)) == kAck;
  } else {
    record.shows_both_ways =
        !fields[kReplyPackets].empty() && fields[kReplyPackets] != fields[kPackets];
    record.was_acknowledged = !is_unset(fields[kReplyPackets]) && (record.flags & kRst) == 0;
  }
  const uint8_t handshake = (first != 0 ? first : record.flags) & (kSyn | kAck);
  // Some routers repeat a flow's count as OUT_PKTS. But one packet has no RST beside its SYN.
  const bool is_biflow = exporter.has_biflows && first == 0 && !is_unset(fields[kReplyPackets]) &&
                         (fields[kReplyPackets] != fields[kPackets] ||
                          (record.packets == 1 && (record.flags & kRst) != 0));
  // No packet has PSH or RST beside SYN, so such flags have been added up.
  const bool is_of_one_packet = first != 0 || exporter.unit == Unit::kPacket ||
                                (exporter.ack_marks_reply && (record.flags & kPush) == 0) ||
                                (record.packets == 1 && (record.flags & (kPush | kRst)) == 0);
  if (handshake == kSyn || (handshake == (kSyn | kAck) && is_biflow)) {
    record.way = Way::kRequest;
  } else if (handshake == (kSyn | kAck) && is_of_one_packet) {
    record.way = Way::kReply;
  }
}

// A reply leaves by the interface at which its request came in, and gets the same observer.
void read_observer(const Row& row, const Fields& fields, const Exporter& exporter,
                   Sighting& record) {
  record.names_router = !is_unset(fields[kRouter]);
  record.names_observer = record.names_router || !is_unset(fields[kObserver]);
  if (!fields[kRouter].empty()) record.router = checksum(fields[kRouter]);
  if (exporter.unit == Unit::kFlow && !fields[kDirection].empty()) {
    record.router = checksum(fields[kDirection], record.router);
  }
  record.observer = record.router;
  const std::string_view name = fields[kExporter].empty() ? fields[kHost] : fields[kExporter];
  const std::string_view device = record.names_router     ? fields[kRouter]
                                  : record.names_observer ? fields[kObserver]
                                                          : name;
  if (!is_unset(device)) record.device = checksum(device);
  if (!record.names_router && record.names_observer) record.observer += checksum(fields[kObserver]);
  const bool rises = std::pair(row.cell[flows::kSrc].low, uint64_t{record.src_port}) <
                     std::pair(row.cell[flows::kDst].low, row.cell[flows::kPort].low);
  if (!fields[kInput].empty()) record.observer += checksum(fields[kInput], rises);
  if (!fields[kOutput].empty()) record.observer += checksum(fields[kOutput], !rises);
}

// The direction that a column of the record states in so many words.
Way stated_way(const Fields& fields) {
  if (fields[kIsReply].empty() && fields[kDirection].size() <= 1) return Way::kUnknown;
  if (is_among(fields[kIsReply], "true t yes 1") ||
      is_among(fields[kDirection], "reply response to_client s2c server_to_client")) {
    return Way::kReply;
  }
  if (is_among(fields[kIsReply], "false f no 0") ||
      is_among(fields[kDirection], "request to_server c2s client_to_server")) {
    return Way::kRequest;
  }
  return Way::kUnknown;
}

// PAN-OS's NetFlow has events for each direction, with the packets and TCP flags of only that one.
// An ASA's count the replies too, and have no flags.
bool is_event_of_one_direction(const Fields& fields, const Exporter& exporter,
                               const Sighting& record) {
  const bool counts_replies = exporter.pads_reply_packets ? !is_unset(fields[kReplyPackets])
                                                          : !fields[kReplyPackets].empty();
  if (exporter.unit != Unit::kFlow || counts_replies || !is_unset(fields[kNatEvent])) return false;
  const bool would_show_flags = record.protocol == kTcp && !fields[kFlags].empty();
  return would_show_flags ? record.flags != 0 : record.packets > 0;
}

Sighting sighting_of(const Row& row, int64_t arrival, const Fields& fields, DecimalMark mark,
                     const Columns& columns, const Options& options, uint8_t protocol) {
  const Exporter& exporter = *columns.exporter;
  if (protocol == kUnnamed && columns.protocol != 0) {
    protocol = fields[kUdpPort].empty() ? columns.protocol : kUdp;
  }
  const bool is_said_open = protocol == kTcp && is_among(fields[kEndReason], exporter.open_values);
  const bool has_start =
      columns.ts_is_start && !(columns.start_is_guessed && fields[kArrival].empty());
  Sighting record{
      .start = static_cast<int64_t>(row.seconds) * kSecond + microseconds_of(fields[kTs]),
      .packets = whole_number(fields[kPackets]),
      .bytes = whole_number(fields[kBytes]),
      .id = id_of(fields[kId]),
      .protocol = protocol,
      .unit = exporter.unit,
      .phase = phase_of(fields, exporter),
      .is_sampled = exporter.is_sampled || whole_number(fields[kSamplingRate]) > 1 ||
                    is_among(fields[kSampled], "1 true SFLOW_5"),
      .has_start = has_start,
      .dates_session = (exporter.unit == Unit::kSession && !fields[kDuration].empty()) ||
                       (exporter.unit != Unit::kFlow && columns.ts_is_named_start && has_start),
      .has_both_ways = exporter.unit == Unit::kSession || !is_unset(fields[kReplyPackets]),
      .is_said_open = is_said_open,
      .has_windows = exporter.has_windows,
      .has_tcp_flags = columns.flags_are_tcp,
      .has_count =
          !options.mapping[kCount].empty() || (columns.index[kCount] && exporter.count.empty()),
      .was_cut = is_among(fields[kEndReason], "2 active active_timeout ActiveTimeout") ||
                 fields[kEndReason] == "active timeout" || is_said_open,
      .hides_ack = exporter.ack_marks_reply && !fields[kFlags].empty() && fields[kFlags] != "-",
      .is_undirected = is_among(fields[kEvent], exporter.undirected_values)};
  if (options.one_way == true && !exporter.is_one_way()) record.unit = Unit::kFlow;
  if (options.one_way == false) record.unit = Unit::kSession;

  const int64_t duration = duration_of(fields, columns);
  const int64_t end =
      duration != 0 ? record.start + duration
                    : time_of(fields, kEnd, mark, columns, options) + microseconds_of(fields[kEnd]);
  record.end = std::max(record.start, unwrapped(end, arrival));
  if (!is_unset(fields[kIpv6Payload])) record.bytes = 40 + whole_number(fields[kIpv6Payload]);
  if (exporter.unit == Unit::kPacket && record.bytes > 0) record.packets = 1;

  const FlagsForm form = options.mapping[kFlags].empty() ? exporter.flags_form : FlagsForm::kUsual;
  read_flags(fields, exporter, form, row.cell[flows::kSrc], record);
  if (const Way way = stated_way(fields); way != Way::kUnknown) record.way = way;
  // A firewall names first the end that began a connection.
  const bool is_event = record.phase != Phase::kNone && exporter.unit != Unit::kUnknown;
  if (is_event && !is_event_of_one_direction(fields, exporter, record)) record.way = Way::kRequest;
  return record;
}

// For a row which says that its device had no flow, and so that no record is missing.
std::optional<Sighting> idle_sighting(const Fields& fields, DecimalMark mark,
                                      const Columns& columns, const Options& options) {
  const Exporter& exporter = *columns.exporter;
  if (!is_among(fields[kKind], exporter.idle_kinds)) return {};
  const int64_t start = time_of(fields, kTs, mark, columns, options);
  if (start == 0) return {};
  Sighting record{.start = start,
                  .end = std::max(start, time_of(fields, kEnd, mark, columns, options)),
                  .unit = options.one_way == false ? Unit::kSession : exporter.unit,
                  .has_windows = exporter.has_windows};
  read_observer({}, fields, exporter, record);
  return record;
}

// Fills in the row's hosts and port, or gives a broken row instead.
std::optional<Row> read_ends(const Fields& fields, DecimalMark mark, bool has_ports, Row& row) {
  for (const Role role : {kSrc, kDst}) {
    const Reading<Key> host = flows::read_address(fields[role]);
    if (!host) return broken(fields, role, host.fault);
    row.cell[role == kSrc ? flows::kSrc : flows::kDst] = host.value;
  }
  const auto port = has_ports ? read_port_or_name(fields[kPort], mark) : Reading<uint16_t>();
  if (!port) return broken(fields, kPort, port.fault);
  row.cell[flows::kPort].low = port.value;
  return {};
}

// Whether the time is like 1.7672e9, with too few digits to show its hour. Java, whose times are
// exact, writes a capital E.
bool seems_rounded(std::string_view time) {
  return time.size() <= 9 && (time.ends_with("e9") || time.ends_with("e09"));
}

// Fills in the row's time, or gives a broken row instead.
std::optional<Row> read_start(const Fields& fields, DecimalMark mark, const Columns& columns,
                              const Options& options, int64_t arrival, Row& row) {
  if (options.mapping[kTs].empty() && !options.times.guesses()) {
    constexpr std::string_view kAdvice = "; --column ts=NAME takes a column as it is";
    if (columns.exporter->unit == Unit::kFlow && fields[kTs].size() > 1 && is_unset(fields[kTs])) {
      return broken(fields, kTs, "is what the exporter writes for a time that it does not know",
                    kAdvice);
    }
    if (seems_rounded(fields[kTs]))
      return broken(fields, kTs, "seems to have been rounded", kAdvice);
  }
  const Reading<uint64_t> time = read_time(fields, kTs, mark, columns, options);
  if (!time) return broken(fields, kTs, time.fault, "; see --time-format and --time-zone");
  row.seconds = time.value;
  if (columns.exporter->ts_is_end && options.mapping[kTs].empty()) {
    row.seconds -= std::min<uint64_t>(row.seconds, duration_of(fields, columns) / kSecond);
  }
  if (arrival != 0) {
    row.seconds = unwrapped(static_cast<int64_t>(row.seconds) * kSecond, arrival) / kSecond;
  }
  row.cell[flows::kHour] = options.schema.bin_of(row.seconds);
  return {};
}

// Fills in the row's count, or gives another row instead.
std::optional<Row> read_count(const Fields& fields, DecimalMark mark, const Columns& columns,
                              const Options& options, Row& row) {
  // An empty `count` is one flow. But a column that the user named holds bytes or the like.
  if (columns.index[kCount] && !(fields[kCount].empty() && options.mapping[kCount].empty())) {
    if (fields[kCount].empty() || fields[kCount] == "-") return Row{.kind = Kind::kZero};
    const auto count = flows::read_count(fields[kCount], mark, options.schema, options.values);
    if (!count) return broken(fields, kCount, count.fault);
    if (count.value == 0) return Row{.kind = Kind::kZero};
    row.count = count.value;
  }
  return {};
}

// Fills in the row's site, or gives an unmapped row instead.
std::optional<Row> read_site(const Fields& fields, const Options& options, Row& row) {
  absl::InlinedVector<std::string_view, 5> names;
  const bool is_chosen = !options.mapping[kExporter].empty();
  for (const Role role : {kRouter, kObserver}) {
    if (!is_chosen && !is_unset(fields[role])) names.push_back(fields[role]);
  }
  if (!fields[kExporter].empty()) names.push_back(fields[kExporter]);
  if (!fields[kHost].empty() && (!is_chosen || names.empty())) names.push_back(fields[kHost]);
  // Such as 0.0.0.0, which a map may list.
  if (names.empty() && !fields[kRouter].empty()) names.push_back(fields[kRouter]);
  const std::optional<Key> site = names.empty() ? std::nullopt : options.site_map->find(names);
  if (!site) {
    return Row{
        .kind = Kind::kUnmapped,
        .seconds = row.seconds,
        .fault =
            names.empty()
                ? "it names no exporter for the map of sites. Give --column exporter=NAME, or "
                  "--site"
                : fmt::format(
                      "the exporter {} is not in the map of sites. Add it, and run again to go on",
                      flows::excerpt(names.front()))};
  }
  row.cell[kSiteMode] = *site;
  return {};
}

}  // namespace

bool repeats_connections(std::string_view name) {
  return contains(name, "conn_long") ||
         (contains(name, "open_conn") && !contains(name, "open_conne"));
}

bool is_named_as_other_zeek_log(std::string_view path) {
  constexpr std::string_view kOthers =
      " analyzer analyzer_debug broker capture_loss cluster config conn-summary dce_rpc dhcp "
      "dnp3 dns dpd files ftp http intel irc kerberos known_certs known_hosts known_modbus "
      "known_services ldap ldap_search loaded_scripts modbus modbus_register_change mysql "
      "netcontrol netcontrol_catch_release netcontrol_drop netcontrol_shunt notice notice_alarm "
      "ntlm ntp ocsp openflow packet_filter pe postgresql print prof quic radius rdp redis "
      "reporter rfb signatures sip smb_cmd smb_files smb_mapping smtp snmp socks software ssh "
      "ssl stats stderr stdout syslog telemetry traceroute tunnel unknown_protocols websocket "
      "weird weird_stats x509 ";
  const std::string name = std::filesystem::path(path).filename();
  const std::string stem = name.substr(0, name.find('.'));
  return (contains(name, ".log") || contains(name, ".json")) && !contains(stem, " ") &&
         contains(kOthers, ' ' + stem + ' ');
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
  if (columns.start_is_guessed && !fields[kArrival].empty() &&
      !start_is_date(fields, mark, columns, options)) {
    Fields logged = fields;
    logged[kTs] = std::exchange(logged[kArrival], {});
    logged[kEnd] = {};
    return parse_flow(logged, mark, columns, options);
  }
  const Exporter& exporter = *columns.exporter;
  Row row{.kind = kind_of(fields, columns, options)};
  if (row.kind == Kind::kOther && !exporter.is_zeek && !is_word(fields[kKind])) {
    return Row::broken("{} is not a kind of record", flows::excerpt(fields[kKind]));
  }
  const bool is_report = row.kind == Kind::kRepeat;
  if (is_report) row.kind = Kind::kEntry;
  if (row.kind == Kind::kZero) row.sighting = idle_sighting(fields, mark, columns, options);
  if (row.kind != Kind::kEntry) return row;
  auto protocol = protocol_with_ports(fields, columns);
  if (!protocol && !is_word(fields[kProto])) {
    return broken(fields, kProto, "is not a protocol");
  }
  if (protocol && lacks_ports(fields, columns)) protocol.reset();
  if (!protocol && !options.portless) return {.kind = Kind::kPortless};

  if (auto fault = read_ends(fields, mark, protocol.has_value(), row)) return *fault;
  if (exporter.unit == Unit::kFlow && !options.all_records && is_unset(fields[kSrc]) &&
      is_unset(fields[kDst])) {
    return Row::broken("the exporter gave it no addresses");
  }
  const int64_t arrival = time_of(fields, kArrival, mark, columns, options);
  if (auto fault = read_start(fields, mark, columns, options, arrival, row)) return *fault;

  if (auto fault = read_count(fields, mark, columns, options, row)) return *fault;
  if (auto fault = options.site_map ? read_site(fields, options, row) : std::nullopt) return *fault;

  const bool is_one_way = options.one_way.value_or(exporter.is_one_way());
  const bool may_tie = exporter.unit != Unit::kConnection &&
                       (columns.index[kSrcPort] || columns.index[kId] || columns.index[kEvent] ||
                        stated_way(fields) == Way::kReply);
  if ((!is_one_way && !may_tie) || (!protocol && is_unset(fields[kId]))) {
    if (is_report) return {.kind = Kind::kRepeat};
    return row;
  }
  const auto src_port = protocol ? read_port_or_name(fields[kSrcPort], mark) : Reading<uint16_t>();
  if (!src_port && is_one_way) {
    return broken(fields, kSrcPort, src_port.fault,
                  ", so this may be a reply; --two-way sends it anyway");
  }
  Sighting& record = row.sighting.emplace(
      sighting_of(row, arrival, fields, mark, columns, options, protocol.value_or(0)));
  record.src_port = src_port.value;
  read_observer(row, fields, exporter, record);
  if (record.src_port == 0 && exporter.unit == Unit::kUnknown) {
    record.id_may_be_users = columns.id_is_of_session;
    const bool may_be_probe = fields[kEvent] == fields[kOutcome] && record.id == 0 &&
                              is_among(fields[kEvent], kProbeOutcomes);
    if (may_be_probe) record.phase = Phase::kNone;
  }
  // A firewall that sends updates also reports the connection's end, which may be in a later file.
  record.is_report =
      is_report || (record.phase == Phase::kInterim && exporter.unit == Unit::kFlow &&
                    !record.has_count && !options.all_records);
  if (record.is_report) record.phase = Phase::kInterim;
  if (record.is_report && record.has_count) return {.kind = Kind::kRepeat};
  row.ends = Ends(record, row.cell);
  return row;
}

}  // namespace tidecp::parsers

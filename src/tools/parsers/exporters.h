#pragma once

// What the programs that write flow logs call their columns, and what their rows mean.

#include <array>
#include <span>
#include <string_view>

namespace tidecp::parsers {

// What a column of a flow log can be for. The first four are required.
enum Role : uint8_t {
  kSrc,
  kDst,
  kPort,
  kTs,
  kCount,
  kProto,
  kSrcPort,
  kFlags,
  kKind,      // The kind of a row, in a log that has rows other than flows.
  kDate,      // The day, where kTs has only the time of day.
  kZone,      // The offset from UTC of that day and time.
  kFragment,  // The offset of a packet in its datagram.
  kInterim,   // It marks the records that never count, since another of their connection does.
  kDuration,  // In seconds, unless its name ends in another unit.
  kArrival,   // When the router sent the record, or when its collector got it.
  kNatEvent,  // IPFIX's natEvent, as a number or in words.

  // The rest serve only to tie the records of one connection together.
  kFirstFlags,  // The TCP flags of the first packet alone.
  kSynFlag,
  kAckFlag,
  kUdpPort,  // In a table with a column of ports for each protocol.
  kPackets,
  kReplyPackets,
  kBytes,        // With their IP headers.
  kIpv6Payload,  // The bytes behind that header.
  kEnd,
  kEndReason,
  kEvent,    // What befell the connection, as in "start" or "flow_deleted".
  kOutcome,  // A column that may name such an event, or what a probe has found.
  kId,       // What the exporter calls the connection.
  kIsReply,
  kRouter,     // The device that saw it. Cursors hold its hash, so it can get no further names.
  kObserver,   // Any other name of that device.
  kInput,      // The router's interface by which it came,
  kOutput,     // and that by which it left.
  kDirection,  // A router's way in or out, or else a request or a reply.
  kSampled,
  kSamplingRate,

  kExporter,  // What a map of sites calls the device, if the log has no kRouter or kObserver.
  kHost,      // Syslog's, which no column has.
};
inline constexpr size_t kRequiredRoles = 4;
inline constexpr size_t kRoles = kHost + 1;

// The roles that a user may give to a column.
inline constexpr std::array<std::string_view, kKind> kRoleNames = {
    "src", "dst", "port", "ts", "count", "proto", "sport", "flags"};

// What one record of a log stands for.
enum class Unit : uint8_t {
  kUnknown,     // Only the log's rows can show it.
  kConnection,  // A whole connection, which has no other record.
  kSession,     // Both directions of a connection, at one of its events or for a stretch of time.
  kFlow,        // One direction of a connection, for a stretch of time.
  kPacket,
};

// How an exporter writes TCP's flags.
enum class FlagsForm : uint8_t {
  kUsual,      // A number, letters or words.
  kHex,        // With no "0x".
  kBothSides,  // The source's, "_" and the destination's. Any other text is a state.
};

// Lists are separated by spaces. Names match whatever their case and punctuation.
struct Exporter {
  // A log is this exporter's if it has all the names of one of these lists.
  std::array<std::string_view, 10> marks;
  std::string_view spelled;  // Or if it has all of these, in just this spelling.

  Unit unit = Unit::kUnknown;

  // Its names for each role, which go before the usual ones. If a log has several of them, each
  // stands in wherever those before it are unset. "!" means that no column has the role.
  std::string_view src, dst, port, ts, count, proto, src_port, flags, kind, date, zone, fragment,
      interim, duration, arrival, nat_event, first_flags, syn_flag, ack_flag, udp_port, packets,
      reply_packets, bytes, ipv6_payload, end, end_reason, event, outcome, id, is_reply, router,
      observer, input, output, direction, sampled, sampling_rate, exporter;

  // Values, which match whatever their case.
  std::string_view flow_kinds;      // Those of `kind` that mark a flow. If empty, all do.
  std::string_view empty_kinds;     // Those of `kind` that mark a time with no flow.
  std::string_view idle_kinds;      // Those of them that say that there was none.
  std::string_view interim_values;  // Those of `interim` that mark a record.
  std::string_view begin_values;    // Those of `event` that open a connection, besides the usual.
  std::string_view end_values;      // Those that close one.
  std::string_view undirected_values;  // Those of `event` that do not say which end is the client.
  std::string_view open_values;  // Those of `end_reason` that say that a TCP connection goes on.

  FlagsForm flags_form = FlagsForm::kUsual;

  bool is_zeek = false;
  bool is_sampled = false;
  bool only_ip_protocols = false;   // `proto` never names an application, such as "dns".
  bool ack_marks_reply = false;     // `flags` has both SYN and ACK only if one packet had.
  bool omits_unset_flags = false;   // A record with `syn_flag` and no `ack_flag` has no ACK.
  bool has_biflows = false;         // A record with `reply_packets` begins at the client's packet.
  bool pads_reply_packets = false;  // It writes 0 also if the router counts no replies.
  bool has_windows = false;         // It reports each flow once a minute, at most.
  bool ts_is_end = false;           // A connection began `duration` before `ts`.
  bool port_is_optional = false;    // A record with no port is of a protocol that has none.

  // Whether a reply has a row of its own.
  bool is_one_way() const { return unit == Unit::kFlow || unit == Unit::kPacket; }

  std::string_view names(Role role) const {
    return std::array<std::string_view, kRoles>{
        src,        dst,           port,     ts,           count,
        proto,      src_port,      flags,    kind,         date,
        zone,       fragment,      interim,  duration,     arrival,
        nat_event,  first_flags,   syn_flag, ack_flag,     udp_port,
        packets,    reply_packets, bytes,    ipv6_payload, end,
        end_reason, event,         outcome,  id,           is_reply,
        router,     observer,      input,    output,       direction,
        sampled,    sampling_rate, exporter, "!"}[role];
  }
};

// In the order in which they are tried.
std::span<const Exporter> exporters();

// The names that hold for any log. If a log has several of a role's names, the first wins.
const Exporter& usual_names();

// The columns of Zeek's conn log: those that no other log of Zeek has, and the rest.
inline constexpr std::string_view kOnlyInZeekConn =
    "conn_state missed_bytes orig_bytes resp_bytes orig_pkts resp_pkts orig_ip_bytes "
    "resp_ip_bytes";
inline constexpr std::string_view kAlsoInZeekConn =
    "ts uid id.orig_h id.orig_p id.resp_h id.resp_p proto ip_proto service duration local_orig "
    "local_resp tunnel_parents community_id vlan inner_vlan orig_l2_addr resp_l2_addr _path "
    "_write_ts _system_name history";

// A word of an event's name tells where in its connection a record lies.
inline constexpr std::string_view kBeginWords =
    "start started begin create created creation open opened new built add connect connected setup";
inline constexpr std::string_view kInterimWords =
    "update updated interim alive continue continuing heartbeat established ongoing";
inline constexpr std::string_view kEndWords =
    "end ended stop close closed delete deleted deletion destroy destroyed teardown terminated "
    "finish finished expiration expired timeout rst disconnect disconnected";

// An event's name of several words has one of these. A `software_update` is no event of a flow.
inline constexpr std::string_view kConnectionWords =
    "flow session sess connection conn conntrack ct traffic tcp udp client server event record";

// An unknown exporter may name an event in any column whose name has one of these in it.
inline constexpr std::string_view kInEventNames =
    "event evt type state status action phase stage kind msg message activity operation";

// In a column such as `status`, these may say that a probe was answered.
inline constexpr std::string_view kProbeOutcomes = "open opened connect connected";

// What stands in an id's column where a record has none.
inline constexpr std::string_view kNoIds = "-1 n/a na nan null none nil unknown \\N (empty)";

// In one-way flows, only these columns name an event. A `status` or a `type` is something else.
inline constexpr std::string_view kNetflowEvents = "event evt fw_event firewall_event";

// A column whose name is one of these and then a unit has a flow's start.
inline constexpr std::string_view kStartStems = "flow.start event.start start_time first_seen";
inline constexpr std::string_view kTimeUnits = "s sec secs seconds epoch unix utc time timestamp";
inline constexpr std::string_view kFineTimeUnits =
    "ms msec millis milliseconds us usec micros microseconds ns nsec nanos nanoseconds";

// The names of times that say when a record was written, and not when its flow began.
inline constexpr std::string_view kLoggingTimes = "timestamp datetime time rt syslog.time";

// The fields of records that name none. "_" stands for one that is not used.
inline constexpr std::string_view kPfIpv4Fields =
    "_ _ _ _ _ _ pf.action _ _ _ _ _ _ fragment_offset _ proto _ bytes src dst sport port _ flags";
inline constexpr std::string_view kPfIpv6Fields =
    "_ _ _ _ _ _ pf.action _ _ _ _ _ _ proto pf.payload src dst sport port _ flags";
inline constexpr std::string_view kPanOsFields =
    "_ receive_time serial type subtype _ _ src dst natsrc _ _ _ _ _ _ _ _ _ _ _ _ sessionid "
    "repeatcnt sport dport _ _ _ proto _ _ _ _ _ start elapsed";
inline constexpr std::string_view kAzureNetworkFields = "ts src dst sport port proto _ azure.state";
inline constexpr std::string_view kAzureGroupFields = "ts src dst sport port proto _ _ azure.state";

// The default record of AWS, which has no header when it comes from CloudWatch.
inline constexpr std::string_view kAwsDefaultHeader =
    "version account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start "
    "end action log-status";
inline bool is_aws_default(std::string_view line) {
  return line.starts_with("2 ") && line.find(" eni-") != line.npos;
}

// That of a Transit Gateway.
inline constexpr std::string_view kAwsGatewayHeader =
    "version resource-type account-id tgw-id tgw-attachment-id tgw-src-vpc-account-id "
    "tgw-dst-vpc-account-id tgw-src-vpc-id tgw-dst-vpc-id tgw-src-subnet-id tgw-dst-subnet-id "
    "tgw-src-eni tgw-dst-eni tgw-src-az-id tgw-dst-az-id tgw-pair-attachment-id srcaddr dstaddr "
    "srcport dstport protocol packets bytes start end log-status type packets-lost-no-route "
    "packets-lost-blackhole packets-lost-mtu-exceeded packets-lost-ttl-expired tcp-flags region "
    "flow-direction pkt-src-aws-service pkt-dst-aws-service";

}  // namespace tidecp::parsers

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
  kKind,        // The kind of a row, in a log that has rows other than flows.
  kFirstFlags,  // Those of the first packet alone.
  kPackets,
  kBytes,  // With their IP headers.
};
inline constexpr size_t kRequiredRoles = 4;
inline constexpr size_t kRoles = 12;

// The roles that a user may give to a column.
inline constexpr std::array<std::string_view, kKind> kRoleNames = {
    "src", "dst", "port", "ts", "count", "proto", "sport", "flags"};

// Lists of names are separated by spaces. They match whatever their case and punctuation.
struct Exporter {
  enum class Kinds : uint8_t { kOnlyFlows, kZeekPath, kSuricataEvent, kAwsStatus };

  // A log is this exporter's if it has all the names of one of these lists.
  std::array<std::string_view, 10> marks;
  std::string_view spelled;  // Or if it has all of these, in just this spelling.

  // Its names for each role, which go before the usual ones. If a log has several of them, each
  // stands in wherever those before it are unset. "!" means that no column has the role.
  std::string_view src, dst, port, ts, count, proto, src_port, flags, kind, first_flags, packets,
      bytes;

  Kinds kinds = Kinds::kOnlyFlows;  // How to read the `kind` column.
  bool one_way = false;             // A reply has a row of its own, and an unknown time is in 1970.
  bool only_ip_protocols = false;   // `proto` never names an application, such as "dns".
  bool ack_marks_reply = false;     // `flags` has both SYN and ACK only if one packet had.

  std::string_view names(Role role) const {
    return std::array{src,      dst,   port, ts,          count,   proto,
                      src_port, flags, kind, first_flags, packets, bytes}[role];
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

// The default record of AWS, which has no header when it comes from CloudWatch.
inline constexpr std::string_view kAwsDefaultHeader =
    "version account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start "
    "end action log-status";

}  // namespace tidecp::parsers

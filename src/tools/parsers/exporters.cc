#include "tools/parsers/exporters.h"

namespace tidecp::parsers {
namespace {

using Kinds = Exporter::Kinds;

// A flow belongs to the time at which it began, so those names go before the time of logging.
constexpr Exporter kUsual = {
    .src =
        "src id.orig_h sa src_ip src_addr source_ip source_address src_address saddr sip ip_src "
        "ipv4_src_addr orig_h source",
    .dst =
        "dst id.resp_h da dst_ip dst_addr dest_ip destination_ip destination_address "
        "dst_address daddr dip ip_dst ipv4_dst_addr resp_h dest destination",
    .port =
        "id.resp_p dp dst_port dport dest_port destination_port port_dst l4_dst_port resp_p "
        "port",
    .ts = "ts flow.start event.start start_time first_seen stime start timestamp datetime time",
    .count = "count",
    .proto = "proto pr protocol pro network.transport ip_proto",
    .src_port = "id.orig_p sp src_port sport source_port port_src l4_src_port orig_p",
    .flags = "flg tcp_flags flags",
    .packets = "ipkt in_packets in_pkts packets",
    .bytes = "ibyt in_bytes bytes"};

constexpr Exporter kExporters[] = {
    // Zeek. Its other logs describe the same connections again. Some rows belong to none, and have
    // no `uid`. Signatures name no `id`.
    {.marks = {"uid id.orig_h", "_path id.orig_h", "_path ts uid", "ts note sig_id",
               "id.orig_h tunnel_type action", "id.orig_h name notice", "id.orig_h note msg",
               "id.orig_h seen.indicator", "id.orig_h analyzer_name", "id.orig_h fuid"},
     .kind = "_path",
     .kinds = Kinds::kZeekPath},

    // Suricata's EVE. A flow is logged when it ends, and is one event among many.
    {.marks = {"event_type flow_id", "event_type alert.signature_id", "event_type anomaly.type",
               "event_type drop.len", "event_type netflow.pkts",
               "event_type in_iface src_ip dest_ip", "event_type pcap_cnt", "event_type pkt_src"},
     .ts = "flow.start timestamp",
     .kind = "event_type",
     .kinds = Kinds::kSuricataEvent,
     .only_ip_protocols = true},

    // AWS Transit Gateway flow logs. Nothing says that their ACK came with the SYN.
    {.marks = {"srcaddr resource-type", "srcaddr tgw-id", "srcaddr tgw-attachment-id",
               "srcaddr tgw-src-vpc-id", "srcaddr tgw-dst-vpc-id", "srcaddr packets-lost-no-route"},
     .ts = "start",
     .kind = "log-status",
     .kinds = Kinds::kAwsStatus,
     .one_way = true,
     .only_ip_protocols = true},

    // AWS VPC flow logs. Of the TCP flags, they report an ACK only with a SYN.
    {.marks = {"srcaddr log-status", "srcaddr interface-id", "srcaddr dstaddr start end action",
               "srcaddr vpc-id start", "srcaddr instance-id start", "srcaddr account-id start",
               "srcaddr flow-direction start", "pkt-srcaddr"},
     .spelled = "srcaddr dstaddr srcport dstport start",
     .src = "srcaddr pkt-srcaddr",
     .dst = "dstaddr pkt-dstaddr",
     .ts = "start",
     .kind = "log-status",
     .kinds = Kinds::kAwsStatus,
     .one_way = true,
     .only_ip_protocols = true,
     .ack_marks_reply = true},

    // nfdump's CSV, before and from 1.7.5. Its column `count` is the number of the record.
    {.marks = {"sa sp", "firstSeen srcAddr"},
     .ts = "ts firstSeen tr received",
     .count = "!",
     .one_way = true,
     .only_ip_protocols = true},

    // nfdump's JSON.
    {.marks = {"src4_addr", "src6_addr"},
     .src = "src4_addr src6_addr",
     .dst = "dst4_addr dst6_addr",
     .ts = "first t_first received",
     .one_way = true,
     .only_ip_protocols = true},

    // goflow2, and Akvorado's table of flows, which keeps only the time of arrival.
    {.marks = {"time_received_ns", "time_flow_start_ns", "TimeFlowStart", "TimeReceived SrcAddr"},
     .ts = "time_flow_start_ns TimeFlowStart time_received_ns TimeReceived",
     .one_way = true,
     .only_ip_protocols = true},

    // pmacct's print plugin, as CSV and as JSON.
    {.marks = {"SRC_IP TIMESTAMP_START", "SRC_IP TIMESTAMP_MIN", "SRC_IP TIMESTAMP_ARRIVAL",
               "ip_src port_dst"},
     .ts = "timestamp_start timestamp_min timestamp_arrival stamp_inserted",
     .one_way = true,
     .only_ip_protocols = true},

    // SiLK's rwcut, which cuts a title to the width of its column.
    {.marks = {"sIP dIP sTime", "sIP dIP initialF", "sIP dIP initialFlags"},
     .first_flags = "initialFlags initialF",
     .one_way = true,
     .only_ip_protocols = true},

    // nProbe. Without --json-labels, its JSON names each element by its number in NetFlow 9.
    {.marks = {"IPV4_SRC_ADDR", "IPV6_SRC_ADDR", "8 12 11", "27 28 11"},
     .src = "IPV4_SRC_ADDR IPV6_SRC_ADDR 8 27",
     .dst = "IPV4_DST_ADDR IPV6_DST_ADDR 12 28",
     .port = "L4_DST_PORT 11",
     .ts = "FLOW_START_MILLISECONDS FLOW_START_SEC FIRST_SWITCHED 152 150 22",
     .proto = "PROTOCOL 4",
     .src_port = "L4_SRC_PORT 7",
     .flags = "TCP_FLAGS 6",
     .packets = "IN_PKTS 2",
     .bytes = "IN_BYTES 1",
     .one_way = true,
     .only_ip_protocols = true},
};

}  // namespace

std::span<const Exporter> exporters() { return kExporters; }

const Exporter& usual_names() { return kUsual; }

}  // namespace tidecp::parsers

#include "tools/parsers/exporters.h"

namespace tidecp::parsers {
namespace {

// A flow belongs to the time at which it began, so those names go before the time of logging.
constexpr Exporter kUsual = {
    .src =
        "src id.orig_h sa src_ip src_addr source_ip source_address src_address saddr sip ip_src "
        "ipv4_src_addr orig_h source src_endpoint.ip",
    .dst =
        "dst id.resp_h da dst_ip dst_addr dest_ip destination_ip destination_address "
        "dst_address daddr dip ip_dst ipv4_dst_addr resp_h dest destination dst_endpoint.ip",
    .port =
        "id.resp_p dp dst_port dport dest_port destination_port port_dst l4_dst_port resp_p "
        "port dpt dst_endpoint.port",
    .ts =
        "ts flow.start event.start start_time first_seen stime start timestamp datetime time rt "
        "syslog.time",
    .count = "count",
    .proto =
        "proto pr protocol pro network.transport ip_proto ip_protocol protocol_id "
        "protocol_number protocol_num protocol_name prot transport network.iana_number "
        "connection_info.protocol_num",
    .src_port =
        "id.orig_p sp src_port sport source_port port_src l4_src_port orig_p spt port_source "
        "src_prt src_pt client_port initiator_port orig_port",
    .flags = "flg tcp_flags flags connection_info.tcp_flags",
    .date = "date",
    .zone = "tz",
    .fragment = "fragment_offset frag_offset ip.frag_offset ip_fragment_offset",
    .duration =
        "td duration dur elapsed elapsed_time elapsed_time_sec duration_s duration_sec "
        "duration_secs "
        "duration_seconds duration_ms duration_msec duration_millis dur_ms elapsed_ms duration_us "
        "duration_ns",
    .packets = "ipkt in_packets in_pkts packets pkts",
    .bytes = "ibyt in_bytes bytes network.bytes total_bytes bytes_sent sent_bytes",
    .end = "te flow.end event.end end_time last_seen etime end last",
    .end_reason = "flow_end_reason end_reason",
    .event =
        "event evt conn_event con_event fw_event firewall_event event.action event_type event_name "
        "subtype action "
        "act flow_state session_state phase state status record_type type",
    .id =
        "session_id connection_id conn_id con_id connect_id flow_id ct.id conn_uid "
        "connection_info.uid",
    .is_reply = "is_reply is_response",
    .direction = "dir direction flow_direction netflow.flow_direction",
    .sampled = "sampled",
    .sampling_rate = "sampling_rate sampling_interval sample_rate",
    .exporter =
        "exporter exporter_name exporter_address exporter_ip _system_name devname dvchost "
        "observer.name sensor router host"};

constexpr Exporter kExporters[] = {
    // Zeek. Its other logs describe the same connections again. Some rows belong to none, and have
    // no `uid`. Signatures name no `id`.
    {.marks = {"uid id.orig_h", "_path id.orig_h", "_path ts uid", "ts note sig_id",
               "id.orig_h tunnel_type action", "id.orig_h name notice", "id.orig_h note msg",
               "id.orig_h seen.indicator", "id.orig_h analyzer_name", "id.orig_h fuid"},
     .unit = Unit::kConnection,
     .kind = "_path",
     .is_zeek = true},

    // Some columns that were cut from Zeek's connections.
    {.marks = {"id.orig_h"}, .unit = Unit::kConnection},

    // Suricata's EVE. A flow is logged when it ends, and is one event among many.
    {.marks = {"event_type alert.signature_id", "event_type anomaly.type", "event_type drop.len",
               "event_type netflow.pkts", "event_type in_iface src_ip dest_ip",
               "event_type pcap_cnt", "event_type pkt_src"},
     .spelled = "event_type flow_id",  // Elastic's logs have event.type and flow.id.
     .unit = Unit::kConnection,
     .ts = "flow.start timestamp",
     .kind = "event_type",
     .end = "!",
     .event = "!",
     .id = "!",
     .flow_kinds = "flow",
     .only_ip_protocols = true},

    // Zeek's and Suricata's records under the names that Filebeat gives them.
    {.marks = {"zeek.session_id event.dataset"},
     .unit = Unit::kConnection,
     .kind = "event.dataset",
     .flow_kinds = "zeek.connection"},
    {.marks = {"suricata.eve.event_type"},
     .unit = Unit::kConnection,
     .kind = "suricata.eve.event_type",
     .flow_kinds = "flow"},

    // AWS Transit Gateway flow logs. Nothing says that their ACK came with the SYN.
    {.marks = {"srcaddr resource-type", "srcaddr tgw-id", "srcaddr tgw-attachment-id",
               "srcaddr tgw-src-vpc-id", "srcaddr tgw-dst-vpc-id", "srcaddr packets-lost-no-route"},
     .unit = Unit::kFlow,
     .ts = "start",
     .kind = "log-status",
     .router = "tgw-attachment-id",
     .empty_kinds = "NODATA SKIPDATA",
     .idle_kinds = "NODATA",
     .only_ip_protocols = true,
     .has_windows = true},

    // AWS VPC flow logs. Of the TCP flags, they report an ACK only with a SYN. `srcaddr` may be the
    // address of a machine or a gateway that only passes the packets on.
    {.marks = {"srcaddr log-status", "srcaddr interface-id", "srcaddr dstaddr start end action",
               "srcaddr vpc-id start", "srcaddr instance-id start", "srcaddr account-id start",
               "srcaddr flow-direction start", "pkt-srcaddr", "pkt-dstaddr"},
     .spelled = "srcaddr dstaddr srcport dstport start",
     .unit = Unit::kFlow,
     .src = "pkt-srcaddr srcaddr",
     .dst = "pkt-dstaddr dstaddr",
     .ts = "start",
     .kind = "log-status",
     .router = "interface-id",
     .observer = "instance-id",
     .empty_kinds = "NODATA SKIPDATA",
     .idle_kinds = "NODATA",
     .only_ip_protocols = true,
     .ack_marks_reply = true,
     .has_windows = true},

    // AWS Network Firewall, which logs Suricata's one-way flows.
    {.marks = {"firewall_name event.event_type"},
     .unit = Unit::kFlow,
     .src = "event.src_ip",
     .dst = "event.dest_ip",
     .port = "event.dest_port",
     .ts = "event.netflow.start event.timestamp",
     .proto = "event.proto",
     .flags = "event.tcp.tcp_flags",
     .kind = "event.event_type",
     .packets = "event.netflow.pkts",
     .bytes = "event.netflow.bytes",
     .end = "event.netflow.end",
     .observer = "firewall_name",
     .flow_kinds = "netflow",
     .flags_form = FlagsForm::kHex,
     .only_ip_protocols = true},

    // Google Cloud's VPC flow logs. Both ends may report a flow.
    {.marks = {"connection.src_ip start_time", "connection.src_ip reporter",
               "jsonPayload.connection.src_ip jsonPayload.start_time"},
     .unit = Unit::kFlow,
     .src = "connection.src_ip jsonPayload.connection.src_ip",
     .dst = "connection.dest_ip jsonPayload.connection.dest_ip",
     .port = "connection.dest_port jsonPayload.connection.dest_port",
     .ts = "start_time jsonPayload.start_time",
     .proto = "connection.protocol jsonPayload.connection.protocol",
     .end = "end_time jsonPayload.end_time",
     .is_sampled = true,
     .only_ip_protocols = true,
     .port_is_optional = true},

    // Azure's flow logs. Each interface and set of rules has one record that begins a connection
    // or denies it.
    {.marks = {"azure.state"},
     .unit = Unit::kSession,
     .interim = "azure.state",
     .interim_values = "C E"},

    // nfdump's CSV, before and from 1.7.5. Its column `count` is the number of the record.
    {.marks = {"sa sp", "firstSeen srcAddr"},
     .unit = Unit::kFlow,
     .ts = "ts firstSeen tr received",
     .count = "!",
     .arrival = "tr received",
     .nat_event = "nevt natEvent",
     .reply_packets = "opkt outPackets",
     .id = "nfc connID",
     .router = "ra routerIP",
     .input = "in input",
     .output = "out output",
     .only_ip_protocols = true,
     .pads_reply_packets = true},

    // nfdump's JSON.
    {.marks = {"src4_addr", "src6_addr"},
     .unit = Unit::kFlow,
     .src = "src4_addr src6_addr",
     .dst = "dst4_addr dst6_addr",
     .ts = "first t_first t_event received",
     .arrival = "received",
     .nat_event = "nat_event",
     .reply_packets = "out_packets",
     .end = "last t_last",
     .router = "ip4_router ip6_router",
     .input = "input_snmp",
     .output = "output_snmp",
     .only_ip_protocols = true},

    // goflow2, and Akvorado's table of flows, which keeps only the time of arrival.
    {.marks = {"time_received_ns", "time_flow_start_ns", "TimeFlowStart", "TimeFlowStartMs",
               "TimeReceived SrcAddr"},
     .unit = Unit::kFlow,
     .ts = "time_flow_start_ns TimeFlowStart TimeFlowStartMs time_received_ns TimeReceived",
     .arrival = "time_received_ns TimeReceived",
     .end = "time_flow_end_ns TimeFlowEnd TimeFlowEndMs",
     .router = "sampler_address ExporterAddress",
     .input = "in_if InIfName",
     .output = "out_if OutIfName",
     .sampled = "type",
     .only_ip_protocols = true},

    // pmacct's print plugin, as CSV and as JSON.
    {.marks = {"SRC_IP TIMESTAMP_START", "SRC_IP TIMESTAMP_MIN", "SRC_IP TIMESTAMP_ARRIVAL",
               "ip_src port_dst"},
     .unit = Unit::kFlow,
     .ts = "timestamp_start timestamp_min timestamp_arrival timestamp_export stamp_inserted",
     .arrival = "timestamp_export timestamp_arrival stamp_updated",
     .nat_event = "nat_event",
     .end = "timestamp_end timestamp_max",
     .router = "peer_ip_src PEER_SRC_IP",
     .input = "iface_in IN_IFACE",
     .output = "iface_out OUT_IFACE",
     .only_ip_protocols = true},

    // SiLK's rwcut, which cuts a title to the width of its column. The attribute C marks a record
    // that continues another.
    {.marks = {"sIP dIP sTime", "sIP dIP initialF", "sIP dIP initialFlags"},
     .unit = Unit::kFlow,
     .interim = "attributes attribut",
     .first_flags = "initialFlags initialF",
     .router = "sensor sen",
     .input = "in",
     .output = "out",
     .interim_values = "C TC CF TCF CS TCS",
     .only_ip_protocols = true},

    // nProbe. Without --json-labels, its JSON names each element by its number in NetFlow 9. It
    // may put both directions in one record, whose TCP_FLAGS then has the flags of both.
    {.marks = {"IPV4_SRC_ADDR", "IPV6_SRC_ADDR", "8 12 11", "27 28 11"},
     .unit = Unit::kFlow,
     .src = "IPV4_SRC_ADDR IPV6_SRC_ADDR 8 27",
     .dst = "IPV4_DST_ADDR IPV6_DST_ADDR 12 28",
     .port = "L4_DST_PORT 11",
     .ts = "FLOW_START_MILLISECONDS FLOW_START_SEC FIRST_SWITCHED 152 150 22",
     .proto = "PROTOCOL 4",
     .src_port = "L4_SRC_PORT 7",
     .flags = "CLIENT_TCP_FLAGS 57550 TCP_FLAGS 6",
     .nat_event = "NAT_EVENT 230",
     .packets = "IN_PKTS 2",
     .reply_packets = "OUT_PKTS 24",
     .bytes = "IN_BYTES 1",
     .end = "FLOW_END_MILLISECONDS FLOW_END_SEC LAST_SWITCHED 153 151 21",
     .end_reason = "FLOW_END_REASON 136",
     .event = "FIREWALL_EVENT FW_EVENT 233",
     .router = "EXPORTER_IPV4_ADDRESS 130",
     .observer = "EXPORTER_IPV6_ADDRESS 131",
     .input = "INPUT_SNMP 10",
     .output = "OUTPUT_SNMP 14",
     .sampling_rate = "SAMPLING_INTERVAL 34",
     .only_ip_protocols = true,
     .has_biflows = true},

    // Filebeat's NetFlow input. Its `flow.id` is the same for every connection between two ports.
    {.marks = {"netflow.type source.ip", "netflow.exporter.address source.ip",
               "netflow.protocol_identifier source.ip", "netflow.tcp_control_bits source.ip"},
     .unit = Unit::kFlow,
     .ts = "event.start netflow.flow_start_milliseconds timestamp",
     .flags = "netflow.tcp_control_bits",
     .fragment = "netflow.fragment_offset",
     .arrival = "netflow.exporter.timestamp",
     .nat_event = "netflow.nat_event",
     .packets = "source.packets network.packets",
     .reply_packets = "destination.packets",
     .bytes = "source.bytes network.bytes",
     .end = "event.end netflow.flow_end_milliseconds",
     .end_reason = "netflow.flow_end_reason",
     .event = "netflow.firewall_event netflow.fw_event",
     .id = "netflow.flow_id",
     .router = "observer.ip",
     .observer = "netflow.exporter.address",
     .input = "netflow.ingress_interface",
     .output = "netflow.egress_interface",
     .sampling_rate = "netflow.sampling_interval netflow.sampling_packet_interval",
     .only_ip_protocols = true,
     .port_is_optional = true},

    // Collectors that keep the names of IPFIX's elements. ipfixcol2 puts "iana:" before them.
    {.marks = {"sourceIPv4Address", "sourceIPv6Address"},
     .unit = Unit::kFlow,
     .src = "sourceIPv4Address sourceIPv6Address",
     .dst = "destinationIPv4Address destinationIPv6Address",
     .port = "destinationTransportPort",
     .ts = "flowStartMilliseconds flowStartSeconds flowStartMicroseconds flowStartNanoseconds "
           "observationTimeMilliseconds",
     .proto = "protocolIdentifier",
     .flags = "tcpControlBits",
     .nat_event = "natEvent",
     .first_flags = "initialTCPFlags",
     .packets = "packetDeltaCount packetTotalCount initiatorPackets",
     .reply_packets = "reversePacketDeltaCount reversePacketTotalCount responderPackets "
                      "iana@reverse:packetDeltaCount@reverse",
     .bytes = "octetDeltaCount octetTotalCount",
     .end = "flowEndMilliseconds flowEndSeconds flowEndMicroseconds flowEndNanoseconds",
     .observer = "originalExporterIPv4Address originalExporterIPv6Address exporterIPv4Address "
                 "exporterIPv6Address ipfix:srcAddr",
     .input = "ingressInterface",
     .output = "egressInterface",
     .sampling_rate = "samplingInterval samplingPacketInterval",
     .only_ip_protocols = true,
     .has_biflows = true},

    // Packetbeat reports a flow every ten seconds, and once more when it has ended.
    {.marks = {"flow.final", "final flow_id"},
     .unit = Unit::kSession,
     .interim = "flow.final final",
     .id = "!",
     .interim_values = "false",
     .port_is_optional = true},

    // Packetbeat's transactions, such as DNS queries, which belong to those flows.
    {.marks = {"agent.type type status client.ip server.ip"},
     .unit = Unit::kConnection,
     .kind = "type",
     .flow_kinds = "flow"},

    // Argus reports a lasting connection at intervals. With `ra -Zb`, its state is the TCP flags.
    {.marks = {"SrcAddr Sport Dir DstAddr Dport"},
     .unit = Unit::kSession,
     .flags = "State",
     .packets = "TotPkts",
     .end = "LastTime",
     .end_reason = "State",
     .event = "!",
     .observer = "SrcId",
     .open_values = "ACC CON EST",
     .flags_form = FlagsForm::kBothSides},

    // Cilium's Hubble, which may report a packet at several points of its way.
    {.marks = {"verdict IP.source IP.destination", "node_name IP.source", "IP.source IP.ipVersion"},
     .unit = Unit::kPacket,
     .src = "IP.source",
     .dst = "IP.destination",
     .port = "l4.TCP.destination_port l4.UDP.destination_port l4.SCTP.destination_port",
     .syn_flag = "l4.TCP.flags.SYN",
     .ack_flag = "l4.TCP.flags.ACK",
     .is_reply = "is_reply reply",
     .omits_unset_flags = true,
     .port_is_optional = true},

    // Palo Alto's PAN-OS, exported as CSV or sent by syslog. Its flags are not TCP's.
    {.marks = {"Receive_Time Source_address Session_ID", "Threat/Content_Type",
               "receive_time type subtype"},
     .unit = Unit::kSession,
     .ts = "Start_Time start Generate_Time time_generated Receive_Time",
     .count = "Repeat_Count repeatcnt",
     .flags = "!",
     .kind = "type",
     .event = "Threat/Content_Type subtype",
     .flow_kinds = "traffic"},

    // The same in CEF, where `start` is the time of logging.
    {.marks = {"panos.type PanOSSessionStartTime"},
     .unit = Unit::kSession,
     .ts = "PanOSSessionStartTime",
     .count = "count",
     .kind = "panos.type",
     .duration = "cn3",
     .event = "panos.subtype",
     .id = "cn1",
     .flow_kinds = "traffic"},
    {.marks = {"panos.type"},
     .unit = Unit::kSession,
     .ts = "start rt syslog.time",
     .count = "count",
     .kind = "panos.type",
     .duration = "cn3",
     .event = "panos.subtype",
     .id = "cn1",
     .flow_kinds = "traffic",
     .ts_is_end = true},

    // FortiGate. It logs a session at its end, and with the id 20 every two minutes until then.
    {.marks = {"logid devname", "logid devid", "logid eventtime", "logid type subtype vd"},
     .spelled = "logid srcip",
     .unit = Unit::kSession,
     .ts = "eventtime time",
     .count = "!",
     .kind = "type",
     .interim = "logid",
     .event = "action",
     .flow_kinds = "traffic",
     .interim_values = "0000000020 20",
     .end_values = "accept",
     .ts_is_end = true},

    // The same in CEF.
    {.marks = {"FTNTFGTlogid"},
     .unit = Unit::kSession,
     .ts = "FTNTFGTeventtime rt syslog.time",
     .count = "!",
     .kind = "cef.category",
     .interim = "FTNTFGTlogid",
     .duration = "FTNTFGTduration",
     .event = "act",
     .id = "externalId",
     .flow_kinds = "traffic",
     .interim_values = "0000000020 20",
     .end_values = "accept",
     .ts_is_end = true},

    // Juniper's SRX.
    {.marks = {"source-address session-id-32", "source-address source-zone-name"},
     .unit = Unit::kSession,
     .event = "syslog.tag",
     .id = "session-id-32 session-id",
     .ts_is_end = true},

    // Cisco's ASA. Only the message that builds a connection says which end began it. The
    // teardown of ICMP has no id to tie it to that.
    {.marks = {"asa.event"},
     .unit = Unit::kPacket,
     .interim = "asa.event",
     .event = "asa.event",
     .interim_values = "IcmpTeardown",
     .begin_values = "Permit",
     .undirected_values = "Teardown",
     .ts_is_end = true},

    // The packet filter of pfSense and OPNsense, which logs only the first packet that it passes.
    {.marks = {"pf.action"},
     .unit = Unit::kPacket,
     .ipv6_payload = "pf.payload",
     .event = "pf.action",
     .begin_values = "pass"},

    // Windows Firewall, which does the same.
    {.marks = {"src-ip tcpflags tcpsyn"},
     .unit = Unit::kPacket,
     .kind = "action",
     .bytes = "size",
     .event = "action",
     .flow_kinds = "ALLOW DROP OPEN OPEN-INBOUND",
     .begin_values = "ALLOW OPEN-INBOUND"},

    // tshark's fields, under their header.
    {.marks = {"frame.time_epoch"},
     .unit = Unit::kPacket,
     .src = "ip.src ipv6.src",
     .dst = "ip.dst ipv6.dst",
     .port = "tcp.dstport udp.dstport",
     .ts = "frame.time_epoch",
     .src_port = "tcp.srcport udp.srcport",
     .flags = "tcp.flags tcp.flags.str",
     .syn_flag = "tcp.flags.syn",
     .ack_flag = "tcp.flags.ack",
     .udp_port = "udp.dstport",
     .bytes = "ip.len frame.len",
     .ipv6_payload = "ipv6.plen"},

    // The LOG target of Linux's iptables and nftables, as in ufw.log. A rule's prefix may run into
    // "IN". The first LEN is that of the IP packet.
    {.marks = {"OUT SRC DST LEN"},
     .unit = Unit::kPacket,
     .fragment = "FRAG",
     .bytes = "LEN",
     .only_ip_protocols = true},
};

}  // namespace

std::span<const Exporter> exporters() { return kExporters; }

const Exporter& usual_names() { return kUsual; }

}  // namespace tidecp::parsers

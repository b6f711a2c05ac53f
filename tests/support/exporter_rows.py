"""Made-up rows in the exporters' own forms, and the ports to which A calls B in each log, all in one hour."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime

A, B = "192.0.2.1", "198.51.100.7"
HOUR = 1767225600
T = HOUR + 5
WRAP = 2**32 / 1000  # The seconds after which a router's uptime begins again.
PORTS = range(2000, 2040)
CALL, REPLY = (A, 50000, B, 443), (B, 443, A, 50000)
Ends = tuple[str, int, str, int]
UNSURE = 65536  # Added to the port of a connection that may have begun before its log.


@dataclass
class Case:
    rows: list[str]
    ports: Iterable[int] = (443,)
    header: list[str] = field(default_factory=list)

    @property
    def lines(self) -> list[str]:
        return self.header + self.rows


def iso(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="milliseconds").removesuffix("+00:00")


def named(names: str, ends: Ends) -> dict[str, object]:
    return dict(zip(names.split(), ends, strict=True))


def nfdump(ends: Ends = CALL, time: float = T, **more: object) -> str:
    row = {"first": iso(time), "last": iso(time), "received": iso(T + 9), "in_packets": 1, "proto": 6}
    return json.dumps(row | named("src4_addr src_port dst4_addr dst_port", ends) | {"ip4_router": "10.9.9.1"} | more)


def nat(event: str, time: float, ends: Ends = CALL) -> str:
    return nfdump(ends, 0, in_packets=0, nat_event=event, t_event=iso(time))


def pmacct(ends: Ends = CALL, **more: object) -> str:
    row = {"ip_proto": "tcp", "timestamp_start": f"{T}.000000", "packets": 1}
    return json.dumps(named("ip_src port_src ip_dst port_dst", ends) | row | more)


def goflow(time: float = T, **more: object) -> str:
    times = {"time_flow_start_ns": int(time * 1e9), "time_received_ns": (T + 9) * 10**9}
    return json.dumps(named("src_addr src_port dst_addr dst_port", CALL) | times | {"proto": "UDP"} | more)


def nprobe(ends: Ends = CALL, **more: object) -> str:
    row = named("IPV4_SRC_ADDR L4_SRC_PORT IPV4_DST_ADDR L4_DST_PORT", ends)
    return json.dumps(row | {"PROTOCOL": 6, "FIRST_SWITCHED": T, "LAST_SWITCHED": T} | more)


def ipfix(ends: Ends = CALL, **more: object) -> str:
    row = named("sourceIPv4Address sourceTransportPort destinationIPv4Address destinationTransportPort", ends)
    return json.dumps(row | {"protocolIdentifier": 6, "flowStartSeconds": T} | more)


def telegraf(ends: Ends, logged: int = T + 3600, **more: object) -> str:
    fields = named("src src_port dst dst_port", ends) | {"protocol": "udp"} | more
    return json.dumps({"fields": fields, "tags": {"source": "10.9.9.1"}, "timestamp": logged})


def network_firewall(ends: Ends, flags: str, time: int = T) -> str:
    flow = {"netflow": {"pkts": 2, "bytes": 120, "start": time, "end": time}, "tcp": {"tcp_flags": flags}}
    event = {"event_type": "netflow", "proto": "TCP"} | named("src_ip src_port dest_ip dest_port", ends) | flow
    return json.dumps({"firewall_name": "f", "event": event})


def azure(mac: str, way: str, time: int = T, group: str = "NSG") -> str:
    flows = [{"rule": "r", "flows": [{"mac": mac, "flowTuples": [f"{time},{A},{B},50000,443,T,{way},A,B,,,,"]}]}]
    return json.dumps({"records": [{"resourceId": f"/{group}", "properties": {"Version": 2, "flows": flows}}]})


def aws(interface: int, time: int, flags: int = 3) -> str:
    return f"eni-{interface} {A} {B} 50000 443 6 9 {time} {time + 2} {flags}"


def argus(states: str, protocol: str = "tcp") -> list[str]:
    return [f"{T + 60 * i},0.01,{protocol},{A},50000,->,{B},443,{it},4" for i, it in enumerate(states.split())]


def iptables(prefix: str, rest: str, second: int = 0) -> str:
    return f"{iso(T + second)}+00:00 h kernel: {prefix}IN=eth0 OUT= MAC=00 SRC={A} DST={B} LEN=60 TTL=9 {rest}"


def pf(port: int) -> str:
    packet = f"4,0x0,,64,1,0,none,17,udp,60,{A},{B},53,{port},40"
    return f"<134>1 {iso(T)}Z fw filterlog 1 - - 5,,,1,em0,match,block,in,{packet}"


def from_53(port: int) -> Ends:
    return A, 53, B, port


AWS = ["interface-id srcaddr dstaddr srcport dstport protocol packets start end tcp-flags"]
ARGUS = ["StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport,State,TotPkts"]
TSHARK = "frame.time_epoch,ip.src,ip.dst,tcp.srcport,tcp.dstport"
SYN = "PROTO=TCP SPT=44444 DPT=443 WINDOW=1 RES=0x00 SYN URGP=0"
DNS, ANSWER = (A, 50001, B, 53), (B, 53, A, 50001)
MINUTES = range(T, T + 300, 60)

SCANS = {
    "nprobe, closed ports": [nprobe((A, 50000, B, it), TCP_FLAGS=22, IN_PKTS=1, OUT_PKTS=1) for it in PORTS],
    "nprobe, by ACK": [nprobe((A, 50000, B, it), TCP_FLAGS=20, IN_PKTS=1, OUT_PKTS=1) for it in PORTS],
    "nprobe, by FIN and ACK": [nprobe((A, 50000, B, it), TCP_FLAGS=17, IN_PKTS=1) for it in PORTS],
    "nprobe, with no count of answers": [nprobe((A, 50000, B, it), TCP_FLAGS=22, IN_PKTS=1) for it in PORTS],
    "nprobe, open ports": [nprobe(from_53(it), TCP_FLAGS=22, IN_PKTS=2, OUT_PKTS=1) for it in PORTS],
    "nprobe, by the client's flags": [nprobe(from_53(it), TCP_FLAGS=22, CLIENT_TCP_FLAGS=2) for it in PORTS],
    "ipfix, both ways": [ipfix(from_53(it), tcpControlBits=27, reversePacketDeltaCount=3) for it in PORTS],
    "ipfixcol2, both ways": [
        ipfix(from_53(it), tcpControlBits=27, **{"iana@reverse:packetDeltaCount@reverse": 3}) for it in PORTS
    ],
    "nsel, unanswered": [
        nfdump(from_53(it), proto=17, event="DELETE", connect_id=str(it), in_bytes=it, out_packets=0) for it in PORTS
    ],
    "network firewall": [network_firewall(from_53(it), "02") for it in PORTS],
    "ufw": [iptables("[UFW BLOCK] ", f"PROTO=UDP SPT=53 DPT={it} LEN=40") for it in PORTS],
    "pf": [pf(it) for it in PORTS],
}
SCANS_IN_TABLES = {
    "tshark, by single flags": (f"{TSHARK},tcp.flags.syn,tcp.flags.ack", f"{T}.1,{A},{B},53,{{}},1,0"),
    "tshark 4.2": (f"{TSHARK},tcp.flags.syn,tcp.flags.ack", f"{T}.1,{A},{B},53,{{}},True,False"),
    "tshark, by letters": (f"{TSHARK},tcp.flags.str", f"{T}.1,{A},{B},53,{{}},··········S·"),
    "tshark, udp": (f"{TSHARK},udp.srcport,udp.dstport,frame.len", f"{T}.1,{A},{B},,,53,{{}},74"),
    "windows": (
        "#Fields: date time action protocol src-ip dst-ip src-port dst-port size tcpflags tcpsyn",
        f"2026-01-01 00:00:05 DROP UDP {A} {B} 53 {{}} 60 - -",
    ),
}

CASES = {
    **{f"a scan: {name}": Case(rows, PORTS) for name, rows in SCANS.items()},
    **{
        f"a scan: {name}": Case([row.format(it) for it in PORTS], PORTS, [header])
        for name, (header, row) in SCANS_IN_TABLES.items()
    },
    "tshark, with SYN but no column for ACK": Case(
        [f"{T}.1,{A},{B},50000,443,1", f"{T}.2,{B},{A},443,50000,1"], header=[f"{TSHARK},tcp.flags.syn"]
    ),
    "network firewall, a lasting connection": Case(
        [network_firewall(CALL, "1a" if it == T else "18", it) for it in MINUTES]
    ),
    "two observers: ipfix": Case([ipfix(tcpControlBits=27, exporterIPv4Address=f"10.9.9.{it}") for it in (1, 2)]),
    "two observers: ipfix by ipv6": Case([ipfix(exporterIPv6Address=f"2001:db8::{it}") for it in (1, 2)]),
    "two observers: nprobe": Case(
        [
            nprobe(TCP_FLAGS=27, EXPORTER_IPV4_ADDRESS="0.0.0.0", EXPORTER_IPV6_ADDRESS=f"2001:db8::{it}")
            for it in (1, 2)
        ]
    ),
    "two observers: azure": Case([azure("00A", "O"), azure("00B", "I", T + 1)]),
    "two observers: aws, with a late start": Case([aws(1, T), aws(2, T + 55)], header=AWS),
    "two observers: aws, of a beacon": Case(
        [aws(number, it + 35 * number) for number in (0, 1) for it in MINUTES], [443] * 5, AWS
    ),
    "aws, a beacon at two interfaces in turn": Case(
        [aws(number, it + 35 * number) for it in MINUTES for number in (0, 1)], [443] * 5, AWS
    ),
    "azure, through an appliance": Case([azure("00A", "O"), azure("00C", "I"), azure("00C", "O"), azure("00B", "I")]),
    "azure, in two groups": Case([azure("00A", "I", group=it) for it in ("SUBNET", "NIC")]),
    "azure, a beacon": Case([azure(*at, it) for it in MINUTES for at in (("00A", "O"), ("00B", "I"))], [443] * 5),
    "two interfaces: nfdump": Case(
        [nfdump(ends, input_snmp=it, output_snmp=it) for it in (2, 1) for ends in (CALL, REPLY)]
    ),
    "two interfaces: nfdump's csv": Case(
        [f"{T},{A},{B},50000,443,UDP,{it},{it + 1}" for it in (1, 2)], header=["ts,sa,da,sp,dp,pr,in,out"]
    ),
    "two interfaces: there and back": Case([nfdump(input_snmp=it, output_snmp=3 - it) for it in (1, 2)]),
    "two interfaces: pmacct": Case([pmacct(iface_in=it) for it in (1, 2)]),
    "two interfaces: goflow2": Case([goflow(in_if=it, out_if=it + 1) for it in (1, 2)]),
    "two interfaces: nprobe": Case([nprobe(INPUT_SNMP=it) for it in (1, 2)]),
    "two interfaces: ipfix": Case([ipfix(ingressInterface=it) for it in (1, 2)]),
    "equal rows at one interface": Case([nfdump(input_snmp=1)] * 2, [443] * 2),
    "a tunnel that takes another route": Case(
        [nfdump(time=it, last=iso(it + 59), proto=17, in_packets=99, input_snmp=1 + (it > T)) for it in MINUTES],
        [UNSURE + 443],
    ),
    "argus, by its flags": Case(argus("SPA_SPA PA_PA PA_PA FA_FA S_RA S_RA"), [443] * 3, ARGUS),
    "argus, by its states": Case(argus("CON CON CON FIN RST REQ"), [UNSURE + 443, 443, 443], ARGUS),
    "argus, ten short reports": Case(argus("SPA_SPA" + " PA_PA" * 9), header=ARGUS),
    "argus, a udp beacon": Case(argus("CON CON CON", "udp"), [443] * 3, ARGUS),
    **{
        f"iptables, behind {prefix!r}": Case([iptables(prefix, SYN, it) for it in (0, 1, 3)])
        for prefix in ("DROP", "[DROP]", "fw:", "no ACK ")
    },
    **{
        f"pan-os, with the {first} first": Case(
            [
                nfdump(ends, proto=protocol, tcp_flags=flags, connect_id=str(protocol), event=event, in_packets=packets)
                for protocol, event, packets, pair in (
                    (6, "CREATE", 1, [(CALL, "......S."), (REPLY, "...A..S.")]),
                    (17, "CREATE", 1, [(DNS, ""), (ANSWER, "")]),
                    (6, "DELETE", 7, [(CALL, "...AP.SF"), (REPLY, "...AP.SF")]),
                    (17, "DELETE", 1, [(DNS, ""), (ANSWER, "")]),
                )
                for ends, flags in pair[::order]
            ],
            [443, 53],
        )
        for first, order in (("call", 1), ("reply", -1))
    },
    "pan-os, with no count of packets": Case(
        [nfdump(it, tcp_flags=flags, event="CREATE", in_packets=None) for it, flags in ((REPLY, "SA"), (CALL, "S"))]
    ),
    "nsel, whose client has the lower port": Case(
        [nfdump(from_53(50000), connect_id="7", event="DELETE", in_packets=5, out_packets=4)], [50000]
    ),
    **{
        f"nat: {begin}": Case([nat(begin, T), nat(end, T + 300)])
        for begin, end in (
            ("NAT translation create", "NAT translation delete"),
            ("NAT44 session create", "NAT44 session delete"),
            ("ADD64", "DEL64"),
        )
    },
    "nsel, with no count of answers": Case([pmacct((A, 20, B, 50000), fw_event=2, tcp_flags="0", packets=9)], [50000]),
    "pan-os, in a table with a column for answers": Case(
        [f"{T},{a},{a_port},{b},{b_port},UDP,1,0,CREATE" for a, a_port, b, b_port in (DNS, ANSWER)],
        [53],
        ["ts,sa,sp,da,dp,pr,ipkt,opkt,evt"],
    ),
    "a session that idles and takes another route": Case(
        [nfdump(time=T + 600 * it, proto=17, connect_id="7", output_snmp=1 + it) for it in range(3)]
    ),
    "netflow 9, whose OUT_PKTS repeats IN_PKTS": Case(
        [nprobe(ends, TCP_FLAGS=27, IN_PKTS=it, OUT_PKTS=it) for ends, it in ((CALL, 5), (REPLY, 4))]
    ),
    "aws, a beacon whose second interface overtakes the first": Case(
        [aws(*it) for it in ((1, T), (2, T), (2, T + 61), (1, T + 61), (1, T + 122), (2, T + 122))], [443] * 3, AWS
    ),
    "a start that is unset": Case([telegraf(CALL, flow_start_ms=0, logged=T)]),
    "a start that is empty": Case(
        [f"{T},{A},{B},443,", f"{T + 3600},{A},{B},22,{T}000"], [443, 22], ["timestamp,src,dst,port,flow_start_ms"]
    ),
    **{
        f"a start that is no date: {start}": Case([f"{T},{A},{B},443,{start}"], header=[f"time,src,dst,port,{name}"])
        for name, start in (
            ("flow_start_ms", 86400123),
            ("flow_start_ms", 1500000000),
            ("start_time_s", 12.5),
            ("start_time_utc", "00:00:05"),
        )
    },
    "nat: a binding": Case([nat("NAT44 BIB create", T, (A, 50000, "0.0.0.0", 0)), nat("NAT44 session create", T)]),
    "nat: pmacct": Case([pmacct(nat_event=1), pmacct(nat_event=2, timestamp_start=f"{T + 300}.0")]),
    "nat: ipfix": Case([ipfix(natEvent=4), ipfix(natEvent=5, flowStartSeconds=T + 300)]),
    **{
        f"uptime, {name}: {exporter}": Case([row])
        for name, time in (("a wrap behind", T - WRAP), ("a wrap ahead", T + WRAP))
        for exporter, row in {
            "pmacct": pmacct(timestamp_start=f"{time:.6f}", timestamp_arrival=f"{T + 9}.000000"),
            "pmacct's stamps": pmacct(timestamp_start=f"{time:.6f}", stamp_updated=str(T + 9)),
            "telegraf": telegraf(CALL, flow_start_ms=int(time * 1000), logged=T + 9),
            "nfdump": nfdump(time=time),
            "goflow2": goflow(time),
        }.items()
    },
    "sflow from pmacct": Case(
        [
            pmacct(ends, timestamp_start="0.000000", timestamp_end="0.000000", timestamp_arrival=T, sampling_rate=9)
            for ends in (CALL, ANSWER)
        ],
        [443, 53],
    ),
    **{
        f"a start in {unit}": Case([telegraf(it, **{f"flow_start_{unit}": T * scale}) for it in (CALL, REPLY)])
        for unit, scale in (("ms", 10**3), ("us", 10**6), ("ns", 10**9))
    },
}

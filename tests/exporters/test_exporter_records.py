"""A record is not a connection: each exporter's log gives every connection once, with no flags."""

import json
import os
import random
from pathlib import Path

import pytest

from support.exporters import (
    ASA,
    AWS,
    GOFLOW,
    HOUR,
    A,
    B,
    Logs,
    Record,
    T,
    both_ways,
    entries,
    entry,
    eve,
    iso,
    pf,
    save,
    table,
    text,
    ufw,
    unsure,
    zeek,
    zeek_table,
)
from support.trial import run

ONE = [entry()]
OPEN = [unsure()]  # A connection that may have begun before its log.
POD = "192.0.2.55"
MINUTES = [T + 60 * minute for minute in range(6)]


def ends(names: str, *values: object) -> Record:
    """A's request to B's port 443, or these values, under the names for src, dst, sport and port."""
    return dict(zip(names.split(), values or (A, B, 50000, 443), strict=True))


def nfdump(start: float, seconds: float, protocol: str, flags: str, packets: int = 9) -> list[Record]:
    return both_ways("sa da sp dp", ts=start, te=start + seconds, pr=protocol, flg=flags, ipkt=packets)


def nsel(event: str, connection: int = 7, port: int = 443) -> Record:
    named = ends("src4_addr dst4_addr src_port dst_port", A, B, 50000, port)
    return {"first": iso(T), "proto": 6, **named, "connect_id": str(connection), "event": event}


def beat(**more: object) -> Record:
    return {
        "@timestamp": iso(T + 7200),
        "event": {"start": iso(T), "type": ["connection"]},
        "source": {"ip": A, "port": 50000},
        "destination": {"ip": B, "port": 443},
        "network": {"transport": "tcp"},
        **more,
    }


def palo_alto(subtype: str, session: int, kind: str = "TRAFFIC", protocol: str = "tcp", port: int = 443) -> str:
    logged, began = iso(T + 4000, "%Y/%m/%d %H:%M:%S"), iso(T, "%Y/%m/%d %H:%M:%S")
    return (
        f'<14>Jan  1 01:06:45 fw 1,{logged},001,{kind},{subtype},1,{logged},{A},{B},{POD},{B},"a, b",,,ssl,'
        f"vsys1,in,out,e1,e2,log,{logged},{session},1,50000,{port},1,443,0x19,{protocol},allow,9,4,5,6,{began},3,any"
    )


def fortigate(log_id: int, action: str, seconds: int, kind: str = "traffic", session: int = 5) -> str:
    return (
        f'<189>date=2026-01-01 time=00:00:05 devname="a b" logid="{log_id:010}" type="{kind}" '
        f"eventtime={(T + seconds) * 10**9} srcip={A} srcport=50000 dstip={B} dstport=443 sessionid={session} "
        f'proto=6 action="{action}" duration={seconds} msg="dstport=1 \\" x"'
    )


def pf_tcp(flags: str, hosts: str = f"{A},{B},50000,443") -> str:
    return f"4,0x0,,64,1,0,DF,6,tcp,60,{hosts},0,{flags},1,,64240,,mss"


def hubble(time: float, l4: Record, is_reply: bool = False) -> Record:
    hosts = ends("source destination", *((B, A) if is_reply else (A, B)))
    flow = {"time": iso(time), "verdict": "FORWARDED", "IP": hosts, "l4": l4, "is_reply": is_reply}
    return {"flow": flow | {"source": {"identity": 2}}, "time": iso(time)}


def hubble_tcp(*flags: str, ports: tuple[int, int] = (50000, 443)) -> Record:
    return {"TCP": ends("source_port destination_port", *ports) | {"flags": dict.fromkeys(flags, True)}}


def gcp(connection: Record, reporter: str = "SRC", start: int = T) -> Record:
    times = {"start_time": iso(start), "end_time": iso(start + 4)}
    return {"jsonPayload": {"connection": connection | {"protocol": 6}, "reporter": reporter, **times}}


def azure(*tuples: str) -> Record:
    groups = [{"rule": "1 rule", "flowTuples": list(tuples)}]
    return {"records": [{"time": iso(T), "flowRecords": {"flows": [{"aclID": "0a", "flowGroups": groups}]}}]}


GCP_ENDS = both_ways("src_ip dest_ip src_port dest_port")
USUAL = "src_ip dst_ip src_port dst_port"
AZURE = azure(
    *(f"{T + 3600 * n}000,{A},{B},50000,443,6,O,{state},NX,0,0,0,0" for n, state in enumerate("BCE")),
    f"{T}000,{A},{B},50001,22,6,I,D,NX,0,0,0,0",
    f"{T}000,{A},{B},0,0,1,I,B,NX,0,0,0,0",
)
SFLOW = {"type": "SFLOW_5", "time_flow_start_ns": T * 10**9, "proto": "TCP", "packets": 1}

EVENTS: dict[str, tuple[Logs, list[str]]] = {
    "nsel": (text(*map(nsel, ("CREATE", "UPDATE", "UPDATE", "DELETE"))), ONE),
    "nsel with some events only": (
        text(nsel("UPDATE"), nsel("DELETE"), nsel("CREATE", 8, 22), nsel("DENIED", 0, 23)),
        [unsure(), entry(22), entry(23)],
    ),
    "nsel for two connections on the same ports": (
        text(*(nsel(event, connection) for connection in (7, 8) for event in ("CREATE", "DELETE"))),
        ONE * 2,
    ),
    "nsel with no column of events": (
        table([ends("sa da sp dp") | {"ts": T, "pr": "UDP", "ibyt": size} for size in (0, 90, 90)]),
        ONE,
    ),
    "firewall events by number": (
        text(*(beat(netflow={"type": "netflow_flow", "firewall_event": number}) for number in (1, 5, 2))),
        ONE,
    ),
    "palo alto": (
        text(
            palo_alto("start", 1),
            palo_alto("url", 1, "THREAT"),
            palo_alto("end", 1),
            palo_alto("end", 2, port=22),
            palo_alto("end", 3, protocol="icmp", port=0),
        ),
        [entry(), unsure(22)],
    ),
    "fortigate": (
        text(
            fortigate(15, "start", 0),
            fortigate(20, "accept", 120),
            fortigate(8192, "blocked", 130, "utm"),
            fortigate(13, "close", 7000),
            fortigate(13, "client-rst", 4000, session=6),
        ),
        ONE + OPEN,
    ),
    "juniper": (
        text(
            *(
                f'<14>1 {iso(T + seconds)} srx RT_FLOW - RT_FLOW_SESSION_{event} [junos@2636 source-address="{A}" '
                f'source-port="50000" destination-address="{B}" destination-port="443" protocol-id="6" '
                f'session-id-32="{session}" elapsed-time="{seconds}"]'
                for event, session, seconds in (("CREATE", 1, 0), ("CLOSE", 1, 9), ("CLOSE", 2, 4000))
            )
        ),
        ONE + OPEN,
    ),
    "cisco asa": (
        text(
            f"{ASA}305011: Built dynamic TCP translation from inside:{A}/50000 to outside:{POD}/9",
            f"{ASA}302013: Built outbound TCP connection 9 for outside:{B}/443 ({B}/443) to inside:{A}/50000 ({POD}/9)",
            f"{ASA}302014: Teardown TCP connection 9 for outside:{B}/443 to inside:{A}/50000 duration 0:00:01",
            f"{ASA}302015: Built inbound UDP connection 10 for outside:{A}/53 ({A}/53) to NP Identity Ifc:{B}/5353",
            f"{ASA}302020: Built inbound ICMP connection for faddr {A}/1 gaddr {B}/0 laddr {B}/0",
            f'{ASA}106023: Deny tcp src outside:{A}/50001 dst inside:{B}/22 by access-group "a"',
            f"{ASA}106001: Inbound TCP connection denied from {A}/50002 to {B}/23 flags SYN on interface outside",
            f"{ASA}106100: access-list a denied udp outside/{A}(50003) -> inside/{B}(161) hit-cnt 1 first hit",
        ),
        [entry(port) for port in (443, 5353, 22, 23, 161)],
    ),
    "cisco asa, with teardowns alone": (
        text(
            f"{ASA}302014: Teardown TCP connection 1 for outside:{B}/443 to inside:{A}/50000 duration 0:00:01 bytes 9",
            f"{ASA}302014: Teardown TCP connection 2 for outside:{B}/443 to inside:{A}/50000 duration 0:00:00 bytes 9",
            f"{ASA}302016: Teardown UDP connection 3 for outside:{A}/50001 to inside:{B}/53 duration 0:30:00 bytes 9",
        ),
        [*ONE * 2, f"{A},{B},53,{HOUR - 3600},1"],
    ),
    "cisco asa, with connections that overlap on their ports": (
        text(
            *(f"{ASA}302015: Built inbound UDP connection {n} for outside:{A}/53 to inside:{B}/443" for n in (1, 2)),
            *(
                f"{ASA}302016: Teardown UDP connection {n} for outside:{A}/53 to inside:{B}/443 duration 0:00:00"
                for n in (1, 2)
            ),
        ),
        ONE * 2,
    ),
    "azure": (json.dumps(AZURE), [entry(), entry(22)]),
    "azure, printed": (json.dumps(AZURE, indent=2), [entry(), entry(22)]),
    "azure's security groups": (
        text(azure(f"{T},{A},{B},50000,443,T,I,A", *(f"{T},{A},{B},50001,53,U,O,A,{state},,,," for state in "BE"))),
        [entry(), entry(53)],
    ),
    "packetbeat": (text(*(beat(flow={"id": "AA", "final": final}) for final in (False, False, True))), ONE),
    "unknown, with events": (
        table([ends(USUAL) | {"time": T + n, "action": it} for n, it in enumerate(["open", "update", "close"] * 2)]),
        ONE * 2,
    ),
    "unknown, with events and no source port": (
        text("ts,src,dst,port,event", *(f"{T},{A},{B},443,flow_{it}" for it in ("start", "start", "end", "end"))),
        ONE * 2,
    ),
    "unknown, with ids": (
        text("ts,src,dst,port,Connection ID", *(f"{T + n},{A},{B},443,{n % 2 + 1}" for n in range(6))),
        ONE * 2,
    ),
    "unknown, with a user's session and no source port": (
        text("ts,src,dst,port,session_id", *(f"{t},{A},{B},443,7001" for t in (T, T + 1, *MINUTES))),
        ONE * 8,
    ),
    "unknown, with events of a user's session": (
        text(
            "ts,src,dst,port,session_id,event",
            *(f"{T + n},{A},{B},443,7,{it}" for n, it in enumerate(["start", "start", "update", "end", "end", "end"])),
        ),
        ONE * 2 + OPEN,
    ),
    "unknown, with reports of one session and no source port": (
        text("ts,src,dst,port,session_id,duration", *(f"{T},{A},{B},443,7,{60 * n}" for n in range(6))),
        ONE,
    ),
    **{
        f"unknown, with a {column} of open and closed": (
            text(
                f"ts,src,dst,port,http_status,{column}",
                *(f"{t},{A},{B},443,200,{it}" for t, it in zip(MINUTES, ["open", "closed"] * 3, strict=True)),
            ),
            ONE * count,
        )
        for column, count in (("status", 6), ("port_state", 6), ("event", 3), ("conn_state", 3))
    },
    "unknown, with the time so far": (
        table([ends(USUAL) | {"time": T + seconds, "duration": seconds} for seconds in (0, 30, 60, 75)]),
        ONE,
    ),
    **{
        f"unknown, with {column} of {events}": (
            table(
                [
                    ends(USUAL) | {"time": T + 9 * n, "proto": "tcp", "type": "traffic", column: event}
                    for n, event in enumerate(events.split() * 2)
                ]
            ),
            ONE * 2,
        )
        for column, events in (
            ("event", "[NEW] [UPDATE] [DESTROY]"),
            ("msg_type", "SessionStart SessionEnd"),
            ("state", "NEW ESTABLISHED CLOSED"),
            ("activity", "connect disconnect"),
            ("action", "allow close"),
        )
    },
    "unknown, with more ends than starts": (
        text("ts,src,dst,port,event", *(f"{T},{A},{B},443,{it}" for it in ("start", "end", "end", "end"))),
        ONE + OPEN * 2,
    ),
    "unknown, with a type that is no event": (
        table([ends(USUAL) | {"ts": t, "type": "software_update"} for t in MINUTES]),
        ONE * 6,
    ),
    "unknown, with a state on each udp call": (
        table([ends(USUAL) | {"ts": t, "proto": "udp", "state": "alive"} for t in MINUTES]),
        ONE * 6,
    ),
    **{
        f"unknown, with {none} for an id": (
            text("ts,src,dst,port,flow_id", *(f"{t},{A},{B},443,{none}" for t in MINUTES)),
            ONE * 6,
        )
        for none in ("N/A", "-1", "NULL", "1E+15")
    },
    "unknown, with an id that comes again": (
        table([ends(USUAL) | {"ts": t, "flow_id": "9f3a"} for t in (T, T + 3000)]),
        ONE * 2,
    ),
    "unknown, with reports that differ in an unknown column": (
        table([ends(USUAL) | {"ts": T, "proto": "tcp", "volume": size} for size in (5, 50, 500)]),
        ONE,
    ),
    "cef": (
        text(
            *(
                f"CEF:0|a|b|1|{event}|TRAFFIC|3|rt={time} src={A} spt=50000 dst={B} dpt=443 proto=TCP cnt=2"
                for event, time in (("start", T), ("end", T + 9))
            )
        ),
        [entry(443, 2)],
    ),
    "fortigate, with a note on a closed session": (
        text(fortigate(13, "timeout", 25), fortigate(11, "ip-conn", 25).replace("duration", "x")),
        ONE,
    ),
    "zeek through filebeat": (
        text(
            *(
                beat(zeek={"session_id": "C1"}, event={"start": iso(T), "dataset": f"zeek.{it}"})
                | {"source": {"ip": A}}
                for it in ("connection", "ssl")
            )
        ),
        ONE,
    ),
    "suricata through filebeat": (
        text(*(beat(suricata={"eve": {"event_type": it}}, source={"ip": A}) for it in ("tls", "flow"))),
        ONE,
    ),
    "unknown, with growing totals": (
        table([ends(USUAL) | {"ts": T, "proto": "tcp", "bytes": size} for size in (5, 50, 500)]),
        ONE,
    ),
}

LASTING: dict[str, tuple[Logs, list[str]]] = {
    "tcp by its flags": (
        table([row for t in MINUTES for row in nfdump(t, 0, "TCP", "...AP.S." if t == T else "...AP...")]),
        ONE,
    ),
    "tcp that began before the log": (table([row for t in MINUTES for row in nfdump(t, 0, "TCP", "...AP...")]), OPEN),
    "tcp whose flags add up": (table([row for t in MINUTES for row in nfdump(t, 59, "TCP", "...AP.S.")]), ONE),
    "tcp with no flags": (table([row for t in MINUTES for row in nfdump(t, 55, "TCP", "........")]), OPEN),
    "udp": (table([row for t in MINUTES for row in nfdump(t, 58, "UDP", "........")]), OPEN),
    "in reverse": (table([row for t in MINUTES[::-1] for row in nfdump(t, 58, "UDP", "........")]), OPEN),
    "by durations": (
        text(
            "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort",
            *(f"{t},00:00:59.500,17,{A},50000,{B},443" for t in MINUTES),
        ),
        OPEN,
    ),
    "aws": (text(AWS, *(f"2 0 eni-1 {A} {B} 50000 443 6 9 900 {t} {t + 41} ACCEPT OK" for t in MINUTES)), OPEN),
    "aws with flags": (
        text(
            "interface-id srcaddr dstaddr srcport dstport protocol start tcp-flags",
            *(f"eni-1 {A} {B} 50000 443 6 {t} {flags}" for t, flags in zip(MINUTES, "200012", strict=True)),
        ),
        ONE * 2,
    ),
    "aws at two interfaces": (
        text(
            AWS, *(f"2 0 eni-{n} {A} {B} 50000 443 6 1 60 {t + n} {t + n} ACCEPT OK" for t in MINUTES for n in (1, 2))
        ),
        ONE * 6,
    ),
    "a router's way in and out": (
        table([nfdump(t, 1, "TCP", "...AP.SF")[0] | {"dir": way} for t in MINUTES for way in (0, 1)]),
        ONE * 6,
    ),
    "silk": (
        text(
            "sIP|dIP|sPort|dPort|pro|sTime|attribut|", *(f"{A}|{B}|50000|443|17|{T}|{it}|" for it in ("T", "TC", "C"))
        ),
        ONE,
    ),
    "ipfix by its reasons": (
        text(
            *(
                ends(
                    "iana:sourceIPv4Address iana:destinationIPv4Address iana:sourceTransportPort "
                    "iana:destinationTransportPort"
                )
                | {"iana:flowStartMilliseconds": t * 1000, "iana:protocolIdentifier": "UDP", "iana:flowEndReason": why}
                for t, why in zip(MINUTES, (2, 2, 1, 2, 2, 1), strict=True)
            )
        ),
        OPEN + ONE,
    ),
    "argus": (
        text(
            "StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport",
            *(f"{t},59.9,tcp,{A},50000,->,{B},443" for t in MINUTES),
        ),
        OPEN,
    ),
    "unknown": (table([ends(USUAL) | {"start": t, "end": t + 60} for t in MINUTES]), OPEN),
    **{
        f"unknown, from {start} to {end}": (
            table([ends(USUAL) | {start: t, end: t + 60} for t in MINUTES]),
            OPEN,
        )
        for start, end in (("start_time", "stop_time"), ("StartTime", "LastTime"))
    },
    "unknown, by milliseconds": (table([ends(USUAL) | {"start": t, "duration_ms": 60000} for t in MINUTES]), OPEN),
    "unknown, begun before the log": (table([ends(USUAL) | {"start": t, "tcp_flags": 24} for t in MINUTES]), ONE),
    "unknown, by packets": (table([it for n in range(9) for it in both_ways(USUAL, time=T + n / 4, proto="tcp")]), ONE),
    "quick calls from one port": (
        table([ends(USUAL) | {"time": T + n / 2, "proto": "tcp"} for n in range(3)]),
        ONE * 3,
    ),
    "aws, busy for part of each window": (
        text(AWS, *(f"2 0 eni-1 {A} {B} 50000 443 6 40 9000 {t} {t + 20} ACCEPT OK" for t in MINUTES)),
        OPEN,
    ),
    "argus, every five seconds": (
        text(
            "StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport",
            *(f"{T + 5 * n},4.9,tcp,{A},50000,->,{B},443" for n in range(6)),
        ),
        OPEN,
    ),
    "samples of tcp": (text(*(gcp(GCP_ENDS[0], start=t) for t in MINUTES)), ONE),
    "a tcp beacon with short durations in milliseconds": (
        table([ends(USUAL) | {"ts": t, "proto": "tcp", "duration": 40} for t in MINUTES]),
        OPEN + ONE * 5,
    ),
    "a tcp beacon from one port": (table([row for t in MINUTES for row in nfdump(t, 50, "TCP", "...AP.SF")]), ONE * 6),
    "a blocked beacon": (table([nfdump(t, 31, "TCP", "......S.", 6)[0] for t in MINUTES]), ONE * 6),
    "a beacon with no flags": (
        table([row for t in MINUTES for row in nfdump(t, 10, "TCP", "........")]),
        OPEN + ONE * 5,
    ),
    "a udp beacon": (table([row for t in MINUTES for row in nfdump(t, 20, "UDP", "........")]), OPEN + ONE * 5),
    "a beacon in aws's windows": (
        text(AWS, *(f"2 0 eni-1 {A} {B} 50000 443 17 1 90 {t} {t + 59} ACCEPT OK" for t in MINUTES)),
        ONE * 6,
    ),
    "a beacon with durations in milliseconds": (
        table([ends(USUAL) | {"ts": t, "duration": 300} for t in MINUTES]),
        OPEN + ONE * 5,
    ),
    "a beacon with one id": (
        table([ends(USUAL) | {"ts": t, "Flow ID": f"{A}-{B}-50000-443-6"} for t in MINUTES]),
        ONE * 6,
    ),
}

REPLIES: dict[str, tuple[Logs, list[str]]] = {
    **{
        f"unknown, with {column} of {reply} and no source port": (
            text(f"ts,src,dst,port,{column}", f"{T},{A},{B},443,{request}", f"{T},{B},{A},50000,{reply}"),
            [*ONE, unsure(50000, B, A)],
        )
        for column, request, reply in [
            ("direction", "request", "reply"),
            ("dir", "Request", "Response"),
            ("flow_direction", "to_server", "to_client"),
            ("direction", "c2s", "s2c"),
            ("is_reply", "false", "true"),
            ("is_response", "False", "True"),
            ("is_reply", "0", "1"),
        ]
    },
    "unknown, marked as a reply from a higher port": (
        table(
            [
                ends(USUAL, B, A, 2049, 700) | {"ts": T, "direction": "reply"},
                ends(USUAL, A, B, 700, 2049) | {"ts": T, "direction": "request"},
            ]
        ),
        [entry(2049)],
    ),
    "filebeat": (
        text(
            beat(netflow={"type": "netflow_flow"}, flow={"id": "AA"}),
            beat(netflow={"type": "netflow_flow"}, source={"ip": B, "port": 22}, destination={"ip": A, "port": 50009}),
        ),
        [*ONE, unsure(22)],
    ),
    "google, reported by both ends": (text(*(gcp(it, who) for it in GCP_ENDS for who in ("SRC", "DEST"))), ONE),
    "google, with only the reply": (text(gcp(GCP_ENDS[1])), ONE),
    "sflow, with the reply first": (text(*both_ways(GOFLOW, **SFLOW, tcp_flags=24)[::-1]), ONE),
    "sflow, with a handshake's answer": (
        text(ends(GOFLOW, B, A, 50051, 40000) | SFLOW | {"tcp_flags": 18}),
        [entry(50051)],
    ),
    "a sampling rate": (text(both_ways(GOFLOW, time_received_ns=T * 10**9, sampling_rate=100)[1]), ONE),
    "a sampling rate of one": (
        text(both_ways(GOFLOW, time_received_ns=T * 10**9, sampling_rate=1)[1]),
        [unsure(50000, B, A)],
    ),
    "aws network firewall": (
        text(
            *(
                {"firewall_name": "a", "event": eve("netflow", ends=it)}
                for it in ((A, 50000, B, 443), (B, 443, A, 50000))
            )
        ),
        ONE,
    ),
    "unknown": (table(both_ways(USUAL, ts=T)), ONE),
    "unknown, with a client's port": (table(both_ways("src dst client_port port", ts=T)), ONE),
    "unknown, with the reply first": (table(both_ways(USUAL, ts=T)[::-1]), ONE),
    "unknown, with a lone reply before the pair": (
        table([ends(USUAL, B, A, 22, 50009) | {"ts": T}, *both_ways(USUAL, ts=T)]),
        [*ONE, unsure(50009, B, A)],
    ),
    "unknown, between like ports": (
        table([ends(USUAL, B, A, 50051, 40000) | {"ts": T + 0.5}, ends(USUAL, A, B, 40000, 50051) | {"ts": T}]),
        [entry(50051)],
    ),
    "unknown, with one stray pair beside a scan from a low port": (
        table(
            [
                *(ends(USUAL, A, B, 80, 40000 + n) | {"ts": T + 200 * n} for n in range(3)),
                *both_ways(USUAL, ts=T + 900),
                ends(USUAL, A, B, 80, 40003) | {"ts": T + 901},
            ]
        ),
        [entry(), *(entry(40000 + n) for n in range(4))],
    ),
    "unknown, with no reply": (table([ends(USUAL, A, B, 20, 50000) | {"ts": T}]), [entry(50000)]),
    "unknown and nested": (text(*({"_source": {"net": it, "timestamp": T}} for it in both_ways(USUAL))), ONE),
}

PACKETS: dict[str, tuple[Logs, list[str]]] = {
    "pf": (
        text(
            f"<30>1 {iso(T)} fw unbound 1 - - started",
            *(pf(T + delay, "block", pf_tcp("S")) for delay in (0, 1, 3, 7, 300)),
            pf(T, "block", pf_tcp("FA", f"{B},{A},80,50001")),
            pf(T, "pass", f"4,0x0,,64,1,0,none,17,udp,60,{A},{B},500,4500,40"),
            pf(T, "block", f"4,0x0,,64,1,1480,none,17,udp,60,{A},{B},"),
            pf(T, "block", f"4,0x0,,64,1,0,none,1,icmp,60,{A},{B},request,1,2"),
            pf(T, "block", "6,0x00,0x00000,64,UDP,17,40,::1,::2,50001,53,40"),
        ),
        [*ONE * 2, unsure(80), entry(4500), f"::1,::2,53,{HOUR},1"],
    ),
    "ufw": (
        text(
            *[f"{iso(T)} host systemd[1]: Started a job."] * 1100,
            ufw(iso(T), "DF PROTO=TCP SPT=80 DPT=3389 WINDOW=1 RES=0x00 SYN URGP=0"),
            ufw(iso(T), "PROTO=TCP SPT=50051 DPT=40000 WINDOW=1 RES=0x00 ACK SYN URGP=0"),
            ufw(iso(T), "PROTO=UDP SPT=50000 DPT=53 LEN=40"),
            ufw(iso(T), "FRAG:185 PROTO=UDP"),
            ufw(iso(T), f"PROTO=ICMP TYPE=3 CODE=3 [SRC={B} DST={A} LEN=60 PROTO=UDP SPT=1 DPT=2 LEN=9 ]"),
        ),
        [entry(3389), entry(53), unsure(50051, B, A)],
    ),
    "windows": (
        text(
            "#Version: 1.5",
            "#Fields: date time action protocol src-ip dst-ip src-port dst-port size tcpflags tcpsyn path pid",
            "",
            f"2026-01-01 00:00:05 ALLOW TCP {A} {B} 50000 443 0 - 0 SEND 4",
            f"2026-01-01 00:00:05 DROP TCP {B} {A} 80 50001 40 AR 1 RECEIVE 4",
            f"2026-01-01 00:00:06 ALLOW ICMP {A} {B} - - 0 - - SEND 4",
            "2026-01-01 00:00:07 INFO-EVENTS-LOST - - - - - - - - - -",
        ),
        [*ONE, unsure(80)],
    ),
    "hubble": (
        text(
            hubble(T, hubble_tcp("SYN")),
            hubble(T, hubble_tcp("SYN")),
            hubble(T, hubble_tcp("SYN", "ACK", ports=(443, 50000)), is_reply=True),
            *(hubble(t, hubble_tcp("ACK", "PSH")) for t in MINUTES),
            hubble(T, {"UDP": ends("source_port destination_port", 50000, 53)}),
            hubble(T, {"ICMPv4": {}}),
        ),
        [entry(), entry(53)],
    ),
    "tshark": (
        text(
            "frame.time_epoch,ip.src,ip.dst,tcp.srcport,tcp.dstport,udp.srcport,udp.dstport,tcp.flags",
            f"{T}.1,{A},{B},50000,443,,,0x0002",
            f"{T}.2,{B},{A},443,50000,,,0x0012",
            f"{T}.3,{A},{B},50000,443,,,0x0010",
            f"{T}.4,{A},{B},,,50000,53,",
            f"{T}.5,{A},{B},,,,,",
        ),
        [entry(), entry(53)],
    ),
}

FIELDS: dict[str, tuple[Logs, list[str]]] = {
    "a fragment with an offset": (text(ends(GOFLOW, A, B, 7, 9) | SFLOW | {"fragment_offset": 185}), []),
    "a packet that may not be fragmented": (text(ends(GOFLOW) | SFLOW | {"fragment_offset": 0x4000}), ONE),
    "a fragment with no ports": (table([ends("sa da sp dp", A, B, 0, 0) | {"ts": T, "pr": "UDP"}]), []),
    "a scan of port 0": (table([ends("sa da sp dp", A, B, 50000, 0) | {"ts": T, "pr": "TCP"}]), [entry(0)]),
    **{
        f"icmp under {name}": (text(f"src,dst,port,ts,{name}", f"{A},{B},2048,{T},1", f"{A},{B},443,{T},6"), ONE)
        for name in ("IP Protocol", "l4_proto", "transport", "Protocol Number")
    },
    "icmp by its application": (text("src,dst,port,ts,protocol", f"{A},{B},0,{T},ping", f"{A},{B},443,{T},ssl"), ONE),
    "aws behind a machine": (
        text(
            "srcaddr dstaddr pkt-srcaddr pkt-dstaddr srcport dstport start",
            f"{POD} {B} {A} {B} 50000 443 {T}",
            f"{A} {B} - - 50000 22 {T}",
        ),
        [entry(), entry(22)],
    ),
    "zeek's clock from zero": (
        {"a.log": zeek_table("conn", zeek(ts=40000.25)), "b.json": text(zeek(ts=20260101))},
        [f"{A},{B},443,39600,1", f"{A},{B},443,20257200,1"],
    ),
    "zeros before a row": (
        text(zeek(22), "\0" * 5000 + json.dumps(zeek()) + "\0" * 9 + json.dumps(zeek(23))),
        [entry(22), entry(), entry(23)],
    ),
    "zeros in a table": (text("src,dst,port,ts", *[f"{A},{B},443,{T}"] * 3, "\0" * 99 + f"{A},{B},443,{T}"), ONE * 4),
    "a date, a time and a zone": (text("Date,Time,tz,src,dst,port", f"2026-01-01,02:00:05,+0200,{A},{B},443"), ONE),
    "json behind a time": (f"{iso(T + 7200)} host app: {json.dumps(zeek())}\n", ONE),
    "cef": (f"CEF:0|a|b|1|2|x y|3|rt=Jan 01 2026 00:00:05 msg=a b src={A} spt=50000 dst={B} dpt=443 proto=TCP\n", ONE),
    "pairs": (f"time={T} src={A} dst={B} port=443\n", ONE),
}

GROUPS = {"events": EVENTS, "lasting": LASTING, "replies": REPLIES, "packets": PACKETS, "fields": FIELDS}
LOGS = {f"{group}: {name}": log for group, logs in GROUPS.items() for name, log in logs.items()}

# A log's text, a part of the cause, and flags.
REFUSED: dict[str, tuple[str, str, list[str]]] = {
    "no addresses": (table([ends("sa da sp dp", "::", "::", 50000, 443) | {"ts": T}]), "no addresses", []),
    "no year": (text(ufw("Jan  1 00:00:05", "PROTO=UDP SPT=50000 DPT=53")), "--year", []),
    "a line of pf that ends in its port": (text(pf(T, "block", pf_tcp("S")).split("443")[0] + "44"), "port", []),
    "pairs of unknown names": (f"time={T} a={A} b={B} port=443\n", "no column for src", []),
    "a port under an unknown name": (
        text({"ts": T, "src": A, "dst": B, "svc": 443, "proto": "https"}),
        "no column for port",
        [],
    ),
    "a damaged kind": (text(palo_alto("end", 1, "TRAFFIC.")), "not a kind of record", []),
    "a saved model": ("ktensor\n3\n2 2 2\n4\n1 1 1 1\nmatrix\n", "ktensor", ["--modes", "3"]),
}


@pytest.mark.parametrize("name", LOGS)
def test_each_connection_counts_once(name: str, tmp_path: Path) -> None:
    content, rows = LOGS[name]
    assert entries(save(tmp_path, content)) == sorted(rows)


@pytest.mark.parametrize("name", REFUSED)
def test_a_log_is_refused_with_its_cause(name: str, tmp_path: Path) -> None:
    content, cause, flags = REFUSED[name]
    done = run("ingest", "--dry-run", *flags, save(tmp_path, content))
    assert (done.returncode, done.stdout.splitlines()[1:]) == (1, [])
    assert cause in done.stderr


def test_the_summary_names_repeats_and_sampling(tmp_path: Path) -> None:
    done = run("ingest", "--dry-run", save(tmp_path, REPLIES["google, reported by both ends"][0]))
    for part in ("2 left out as replies", "1 left out as further records", "the input is sampled"):
        assert part in done.stderr


def test_a_year_is_given_to_syslogs_dates(tmp_path: Path) -> None:
    assert entries("--year", 2026, save(tmp_path, REFUSED["no year"][0])) == [entry(53)]


def test_the_source_port_is_the_twin_of_the_port_that_is_named(tmp_path: Path) -> None:
    assert entries("--column", "port=port2", save(tmp_path, table(both_ways("src dst port1 port2", ts=T)))) == ONE


def test_the_bytes_of_every_record_are_counted(tmp_path: Path) -> None:
    assert entries("--column", "count=ipkt", save(tmp_path, LASTING["udp"][0])) == [entry(443, 9)] * 6


def test_all_records_are_sent_on_request(tmp_path: Path) -> None:
    assert entries("--all-records", save(tmp_path, EVENTS["nsel"][0])) == ONE * 4


def test_replies_far_ahead_of_their_requests_fail_an_unknown_log(tmp_path: Path) -> None:
    request, reply = both_ways(USUAL, ts=T)
    log = save(tmp_path, table([reply, ends(USUAL, A, B, 50001, 22) | {"ts": T + 600}, request]))
    done = run("ingest", "--dry-run", log)
    assert (done.returncode, "--one-way" in done.stderr) == (1, True)
    assert entries("--one-way", log) == [entry(22), entry()]


@pytest.mark.parametrize("names", ["nfcapd.20260101000{}.csv", "flows.csv.{}"])
def test_a_connection_lasts_across_files(names: str, tmp_path: Path) -> None:
    for n, time in enumerate(MINUTES):
        number = n if names.startswith("nfcapd") else len(MINUTES) - n
        save(tmp_path, {names.format(number): table(nfdump(time, 58, "UDP", "........"))})
        os.utime(tmp_path / names.format(number), (time, time))
    assert entries(tmp_path) == OPEN


def test_a_reply_that_rotation_parts_from_its_request_is_left_out(tmp_path: Path) -> None:
    for name, time, hosts in (("flows.csv.1", T, (A, B)), ("flows.csv", T + 1, (B, A))):
        save(tmp_path, {name: table([ends("sa da sp dp", *hosts, 123, 123) | {"ts": time, "pr": "UDP"}])})
        os.utime(tmp_path / name, (time, time))
    assert entries(tmp_path) == [entry(123)]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("src_port", "port", "delay"), [(830, 2049, 0), (800, 20048, 1), (50000, 800, 0), (50000, 993, -1)]
)
def test_a_client_may_call_from_a_reserved_port(
    tmp_path: Path, src_port: int, port: int, delay: int, order: int
) -> None:
    request = ends("sa da sp dp", A, B, src_port, port) | {"ts": T, "pr": "TCP", "flg": "...AP.SF"}
    reply = request | ends("sa da sp dp", B, A, port, src_port) | {"ts": T + delay}
    lone_reply = reply | {"sp": 700, "dp": 50000}
    assert entries(save(tmp_path, table([request, reply, lone_reply][::order]))) == sorted([entry(port), unsure(700)])


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("src_port", "port", "delay", "flags"),
    [(2049, 993, 0, "APSF"), (2049, 830, 1, "APSF"), (993, 2049, 1, "APSF"), (2049, 853, 1, ""), (40000, 700, -1, "")],
)
def test_a_reserved_port_may_be_the_server(
    tmp_path: Path, src_port: int, port: int, delay: int, flags: str, order: int
) -> None:
    request = ends("sa da sp dp", A, B, src_port, port) | {"ts": T, "pr": "TCP" if flags else "UDP", "flg": flags}
    reply = request | ends("sa da sp dp", B, A, port, src_port) | {"ts": T + delay}
    assert entries(save(tmp_path, table([request, reply][::order]))) == [entry(port)]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("protocol", ["UDP", "TCP"])
@pytest.mark.parametrize(("src_port", "port"), [(800, 35000), (1023, 4045), (35000, 800)])
def test_a_call_with_no_flags_is_told_by_its_prompt_answer(
    tmp_path: Path, src_port: int, port: int, protocol: str, order: int
) -> None:
    request = ends("sa da sp dp", A, B, src_port, port) | {"ts": T + 0.25, "pr": protocol, "ipkt": 5}
    reply = request | ends("sa da sp dp", B, A, port, src_port) | {"ts": T + 0.26}
    lone_reply = reply | {"sp": 700, "dp": 50000}
    stand_in = unsure(700) if protocol == "TCP" else unsure(50000, B, A)
    assert entries(save(tmp_path, table([request, reply, lone_reply][::order]))) == sorted([entry(port), stand_in])


def test_a_scan_with_a_payload_from_port_53_counts(tmp_path: Path) -> None:
    ports = range(2000, 2100)
    scan = [ends("sa da sp dp", A, B, 53, port) | {"ts": T, "pr": "UDP", "ipkt": 1, "ibyt": 68} for port in ports]
    assert entries(save(tmp_path, table(scan))) == [entry(port) for port in ports]


def datagram(src_port: int, port: int, size: int = 68, time: float = T, src: str = A, dst: str = B) -> Record:
    return ends("sa da sp dp", src, dst, src_port, port) | {"ts": time, "pr": "UDP", "ipkt": 1, "ibyt": size}


@pytest.mark.parametrize("src_port", [53, 67, 700])
def test_a_shuffled_scan_from_a_low_port_counts_among_other_rows(tmp_path: Path, src_port: int) -> None:
    ports = random.Random(1).sample(range(3000, 20000), 200)
    rows = []
    for i, port in enumerate(ports):
        rows += [datagram(src_port, port, time=T + i / 20), datagram(53, 1024 + i, 80 + i, T + i / 20, POD)]
    assert entries(save(tmp_path, table(rows))) == sorted(
        [*map(entry, ports), *(unsure(1024 + i, POD) for i in range(200))]
    )


def test_a_sweep_from_port_53_counts(tmp_path: Path) -> None:
    assert len(entries(save(tmp_path, table([datagram(53, 47808, dst=f"10.9.9.{i}") for i in range(99)])))) == 99


DRAWN = random.Random(2).sample(range(1024, 65536), 20000)
ANSWERS = {
    "of one size to random ports": [datagram(53, port) for port in DRAWN],
    "of one size to rising ephemeral ports": [datagram(53, port) for port in range(50000, 50100)],
    "of several sizes to a gateway's ports": [datagram(53, 2000 + i, 80 + port % 9) for i, port in enumerate(DRAWN)],
    "of a time server to a gateway's ports": [datagram(123, port, 76) for port in range(2000, 2100)],
}


@pytest.mark.parametrize("name", ANSWERS)
def test_answers_whose_requests_took_another_route_are_no_scan(tmp_path: Path, name: str) -> None:
    assert entries(save(tmp_path, table([datagram(50000, 443), *ANSWERS[name]]))) == sorted(
        [*ONE, *(unsure(int(str(it["dp"]))) for it in ANSWERS[name])]
    )


def test_equal_answers_above_their_requests_are_no_scan(tmp_path: Path) -> None:
    answers = [datagram(53, port, src=B, dst=A) for port in range(2000, 2100)]
    stored = entries(save(tmp_path, table(answers + [datagram(port, 53) for port in range(2000, 2090)])))
    assert stored == sorted([entry(53)] * 90 + [unsure(port, B, A) for port in range(2090, 2100)])


def test_a_request_far_below_its_reply_gives_the_direction(tmp_path: Path) -> None:
    ports = range(10000, 11000)
    flow: Record = {"pr": "TCP", "flg": "...AP.SF"}
    replies = [ends("sa da sp dp", B, A, 8080, port) | {"ts": T + 0.02} | flow for port in ports]
    requests = [ends("sa da sp dp", A, B, port, 8080) | {"ts": T} | flow for port in ports]
    between = [datagram(40000 + n % 20000, 22, time=T + n // 20000) for n in range(40000)]
    assert set(entries(save(tmp_path, table([*replies, *requests])))) == {entry(8080)}
    assert set(entries(save(tmp_path, "".join([table(replies), table(between), table(requests)])))) == {
        entry(8080),
        entry(22),
    }


def test_replies_whose_requests_took_another_route_are_stored(tmp_path: Path) -> None:
    replies = [nfdump(T, 1, "TCP", "...AP.SF")[1] | {"dp": 50000 + n} for n in range(100)]
    done = run("ingest", "--dry-run", save(tmp_path, table(replies)))
    assert (done.returncode, done.stdout.splitlines()[1:]) == (0, [unsure()] * 100)
    assert "100 sent, 100 of them as unsure" in done.stderr


@pytest.mark.parametrize("folders", ["%Y/%m/%d", "year=%Y/month=%m/day=%d/hour=%H"])
@pytest.mark.parametrize("begins", [0, 5], ids=["open at the start", "later"])
def test_one_connection_lasts_through_the_files_of_aws(tmp_path: Path, folders: str, begins: int) -> None:
    for now in range(HOUR, HOUR + 4 * 3600, 600):
        lines = [f"2 0 eni-1 {A} {B} 50001 22 6 1 60 {now} {now + 59} ACCEPT OK"] if now == HOUR else []
        minutes = range(max(now, HOUR + 60 * begins), now + 600, 60)
        lines += [f"2 0 eni-1 {A} {B} 50001 443 6 90 9000 {it} {it + 59} ACCEPT OK" for it in minutes]
        (folder := tmp_path / iso(now, folders)).mkdir(parents=True, exist_ok=True)
        digest = "40718265" if now == HOUR + 7200 else f"c{now % 10**6:06x}f"
        save(folder, {f"fl-1_{iso(now, '%Y%m%dT%H%MZ')}_{digest}.log": text(AWS, *lines)})
    assert entries(tmp_path) == sorted([entry(22), entry() if begins else unsure()])

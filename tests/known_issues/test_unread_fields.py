"""Exporters' rows that are miscounted, though one of their fields tells what they are."""

import json
from pathlib import Path

import pytest

from trial import run

pytestmark = pytest.mark.xfail(reason="a known issue")

A, B, T = "10.0.0.1", "192.0.2.9", 1767225600
PORTS = range(2000, 2100)


def nprobe(port: int, **more: object) -> str:
    ends = {"IPV4_SRC_ADDR": A, "IPV4_DST_ADDR": B, "L4_SRC_PORT": 50000, "L4_DST_PORT": port}
    return json.dumps({**ends, "PROTOCOL": 6, "FIRST_SWITCHED": T, "LAST_SWITCHED": T, **more})


def network_firewall(port: int) -> str:
    ends = {"src_ip": A, "src_port": 53, "dest_ip": B, "dest_port": port, "proto": "TCP"}
    event = {"timestamp": T, "event_type": "netflow", **ends, "tcp": {"tcp_flags": "02", "syn": True}}
    return json.dumps({"firewall_name": "f", "event": event})


def ipfix(router: str) -> str:
    hosts = {"exporterIPv4Address": router, "sourceIPv4Address": A, "destinationIPv4Address": B}
    ports = {"sourceTransportPort": 50000, "destinationTransportPort": 443}
    return json.dumps({**hosts, **ports, "protocolIdentifier": 6, "tcpControlBits": 27, "flowStartSeconds": T})


def azure(mac: str, way: str) -> object:
    flows = [{"mac": mac, "flowTuples": [f"{T},{A},{B},50000,443,T,{way},A,B,,,,"]}]
    properties = {"Version": 2, "flows": [{"rule": "r", "flows": flows}]}
    return {"time": "2026-01-01T00:00:00Z", "category": "NetworkSecurityGroupFlowEvent", "properties": properties}


def iptables(second: int, prefix: str, rest: str) -> str:
    return f"2026-01-01T00:00:0{second}+00:00 h kernel: {prefix}IN=eth0 OUT= MAC=00 SRC={A} DST={B} LEN=60 {rest}"


def pmacct(start: float, src: str, dst: str, src_port: int, port: int) -> str:
    ends = {"ip_src": src, "ip_dst": dst, "port_src": src_port, "port_dst": port}
    return json.dumps({**ends, "tcp_flags": "27", "ip_proto": "tcp", "timestamp_start": f"{start:.6f}", "packets": 9})


SCANS = {
    "nprobe": [nprobe(port, TCP_FLAGS=22, IN_PKTS=1, OUT_PKTS=1) for port in PORTS],
    "network_firewall": [network_firewall(port) for port in PORTS],
    "tshark": [
        "frame.time_epoch,ip.src,ip.dst,tcp.srcport,tcp.dstport,tcp.flags.syn,tcp.flags.ack",
        *(f"{T}.1,{A},{B},53,{port},1,0" for port in PORTS),
    ],
    "ufw": [iptables(0, "[UFW BLOCK] ", f"PROTO=UDP SPT=53 DPT={port} LEN=40") for port in PORTS],
}
CONNECTIONS = {
    "ipfix": [ipfix("10.9.9.1"), ipfix("10.9.9.2")],
    "nprobe": [nprobe(443, TCP_FLAGS=27, EXPORTER_IPV6_ADDRESS=f"2001:db8::{i}") for i in (1, 2)],
    "azure": [json.dumps({"records": [azure("00A", "O"), azure("00B", "I")]})],
    "argus": [
        "StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport,State,TotPkts",
        *(f"{T + 60 * i},0.01,tcp,{A},50000,->,{B},443,{'PA_PA' if i else 'SPA_SPA'},4" for i in range(10)),
    ],
    "iptables": [iptables(i, "DROP", "PROTO=TCP SPT=44444 DPT=443 WINDOW=1 RES=0x00 SYN URGP=0") for i in (0, 1, 3)],
}


def calls(folder: Path, lines: list[str]) -> list[str]:
    (folder / "a.log").write_text("\n".join(lines) + "\n")
    return [row.rsplit(",", 2)[0] for row in run("ingest", "--dry-run", folder / "a.log").stdout.splitlines()[1:]]


@pytest.mark.parametrize("name", SCANS)
def test_each_probe_of_a_scan_counts(tmp_path: Path, name: str) -> None:
    """unread_fields_hide_scans"""
    assert calls(tmp_path, SCANS[name]) == [f"{A},{B},{port}" for port in PORTS]


@pytest.mark.parametrize("name", CONNECTIONS)
def test_a_connection_counts_once(tmp_path: Path, name: str) -> None:
    """unread_fields_repeat_connections"""
    assert calls(tmp_path, CONNECTIONS[name]) == [f"{A},{B},443"]


def test_a_request_far_below_its_reply_gives_the_direction(tmp_path: Path) -> None:
    """distant_opposite_reverses_a_flow"""
    replies = [pmacct(T + 0.02, B, A, 8080, port) for port in range(10000, 11000)]
    requests = [pmacct(T, A, B, port, 8080) for port in range(10000, 11000)]
    assert set(calls(tmp_path, replies + requests)) == {f"{A},{B},8080"}

"""Exporters' rows that are miscounted, though one of their fields tells what they are."""

import json
from pathlib import Path

import pytest

from trial import run

pytestmark = pytest.mark.xfail(reason="a known issue")

A, B, T = "10.0.0.1", "192.0.2.9", 1767225600


def pmacct(start: float, src: str, dst: str, src_port: int, port: int) -> str:
    ends = {"ip_src": src, "ip_dst": dst, "port_src": src_port, "port_dst": port}
    return json.dumps({**ends, "tcp_flags": "27", "ip_proto": "tcp", "timestamp_start": f"{start:.6f}", "packets": 9})


def calls(folder: Path, lines: list[str]) -> list[str]:
    (folder / "a.log").write_text("\n".join(lines) + "\n")
    return [row.rsplit(",", 2)[0] for row in run("ingest", "--dry-run", folder / "a.log").stdout.splitlines()[1:]]


def test_a_request_far_below_its_reply_gives_the_direction(tmp_path: Path) -> None:
    """distant_opposite_reverses_a_flow"""
    replies = [pmacct(T + 0.02, B, A, 8080, port) for port in range(10000, 11000)]
    requests = [pmacct(T, A, B, port, 8080) for port in range(10000, 11000)]
    assert set(calls(tmp_path, replies + requests)) == {f"{A},{B},8080"}

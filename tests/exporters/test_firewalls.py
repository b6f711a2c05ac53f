"""Firewalls' sessions count once and at their beginnings, and a complete log hides none as unsure."""

import json
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.exporter_rows import HOUR, UNSURE, A, B, T, goflow, iso, pmacct
from support.trial import run


def entries(folder: Path, lines: list[str]) -> list[tuple[int, int]]:
    """The port and the hour of each."""
    (folder / "a.log").write_text("".join(f"{line}\n" for line in lines))
    done = run("ingest", "--dry-run", "--strict", folder / "a.log")
    assert done.returncode == 0, done.stderr
    return [(int(it.split(",")[2]), int(it.split(",")[3])) for it in done.stdout.splitlines()[1:]]


def palo_alto_cef(product: str, kind: str, event: str, port: int, start: int, lasted: int) -> str:
    logged, began = (time.strftime("%b %d %Y %H:%M:%S GMT", time.gmtime(it)) for it in (start + lasted, start))
    names = f"{kind}|{event}" if product == "LF" else f"{event}|{kind}"
    times = f"cn3={lasted}" + f" PanOSSessionStartTime={began}" * (product == "LF") if kind == "TRAFFIC" else ""
    return (
        f"{iso(start + lasted)}Z pa CEF:0|Palo Alto Networks|{product}|10|{names}|1|rt={logged} src={A} dst={B} "
        f"cn1Label=SessionID cn1={port} cnt=1 spt=50000 dpt={port} proto=tcp act=allow start={logged} {times}"
    )


@pytest.mark.parametrize("product", ["PAN-OS", "LF"])
def test_palo_altos_cef_counts_only_traffic_and_at_its_start(tmp_path: Path, product: str) -> None:
    lines = [palo_alto_cef(product, "THREAT", "url", 443, T, it) for it in range(0, 7200, 300)]
    lines.append(palo_alto_cef(product, "TRAFFIC", "end", 443, T, 7280))
    assert entries(tmp_path, lines) == [(443, HOUR)]


def palo_alto_csv(event: str, port: int, start: int, lasted: int) -> str:
    logged, began = (time.strftime("%Y/%m/%d %H:%M:%S", time.gmtime(it)) for it in (start + lasted, start))
    return f"{logged},TRAFFIC,{event},{A},{B},{port},50000,{port},tcp,{began},{lasted}"


def elastic(event: str, port: int, start: int, lasted: int) -> str:
    times = {"action": f"flow_{event}ed", "start": iso(start), "end": iso(start + lasted)}
    return json.dumps({"source": {"ip": A, "port": 50000}, "destination": {"ip": B, "port": port}, "event": times})


def netflow(event: str, port: int, start: int, lasted: int) -> str:
    times = {"timestamp_start": start, "timestamp_end": start + lasted}
    return pmacct((A, 50000, B, port), packets=0, fw_event=1 if event == "start" else 2, **times)


HEADER = (
    "Receive Time,Type,Threat/Content Type,Source address,Destination address,Session ID,Source Port,"
    "Destination Port,IP Protocol,Start Time,Elapsed Time (sec)"
)
FORMS: dict[str, tuple[list[str], Callable[[str, int, int, int], str]]] = {
    "Palo Alto's CSV": ([HEADER], palo_alto_csv),
    "Palo Alto's CEF": ([], lambda *it: palo_alto_cef("PAN-OS", "TRAFFIC", *it)),
    "Elastic": ([], elastic),
    "pmacct": ([], netflow),
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("order", [1, -1], ids=["oldest first", "newest first"])
def test_sessions_of_no_length_count_beside_a_rule_that_logs_starts(tmp_path: Path, form: str, order: int) -> None:
    header, line = FORMS[form]
    events = [("end", 2000 + it, T + it, 9 * (it % 50 == 0)) for it in range(1500)]
    events += [("start", 2000 + it, T + it, 0) for it in range(0, 1500, 50)]
    events.sort(key=lambda it: it[2] + it[3])
    ports = [port for port, _ in entries(tmp_path, header + [line(*it) for it in events[::order]])]
    counted = [it for it in ports if it < UNSURE]
    assert {it % UNSURE for it in ports} == set(range(2000, 3500))
    assert len(counted) == len(set(counted))
    assert set(counted) >= set(range(2100, 3450))
    assert 3450 in counted or form == "pmacct"  # Its first end with a length shows that its ends are dated.
    assert len(ports) <= 1530


def test_a_flow_begins_no_later_than_its_record_came(tmp_path: Path) -> None:
    assert entries(tmp_path, [goflow(T + 100 * 365 * 86400)]) == [(443, HOUR)]

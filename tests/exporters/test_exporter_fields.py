"""One field of an exporter's row can tell a probe from a reply, a copy from a call, or the true time."""

import json
from pathlib import Path
from typing import Any

import pytest

from support.exporter_rows import CASES, HOUR, A, B, Case, T, azure, pmacct
from support.trial import run


def dry_run(folder: Path, *logs: list[str], flags: tuple[str, ...] = ()) -> list[str]:
    for number, lines in enumerate(logs):
        (folder / f"{'abc'[number]}.log").write_text("".join(f"{line}\n" for line in lines))
    done = run("ingest", "--dry-run", "--strict", *flags, folder)
    assert done.returncode == 0, done.stderr
    return sorted(done.stdout.splitlines()[1:])


def entries_of(case: Case) -> list[str]:
    return sorted(f"{A},{B},{port},{HOUR},1" for port in case.ports)


@pytest.mark.parametrize("name", CASES)
def test_each_call_counts_once_at_its_start(tmp_path: Path, name: str) -> None:
    assert dry_run(tmp_path, CASES[name].lines) == entries_of(CASES[name])


@pytest.mark.parametrize("name", [name for name in CASES if name.startswith("two observers")])
def test_two_observers_may_have_a_file_each(tmp_path: Path, name: str) -> None:
    case = CASES[name]
    half = len(case.rows) // 2
    assert dry_run(tmp_path, case.header + case.rows[:half], case.header + case.rows[half:]) == entries_of(case)


def test_azures_interface_may_be_named_lines_above_its_flows(tmp_path: Path) -> None:
    case = CASES["azure, through an appliance"]
    blob = {"records": [json.loads(row)["records"][0] for row in case.rows]}
    assert dry_run(tmp_path, [json.dumps(blob, indent=1)]) == entries_of(case)


@pytest.mark.parametrize("layout", [{"indent": 1}, {"sort_keys": True}], ids=["indented", "sorted"])
def test_azures_blobs_need_not_name_their_interface_first(tmp_path: Path, layout: dict[str, Any]) -> None:
    blobs = [json.loads(azure(mac, "O", time)) for mac, time in (("00A", T), ("00C", T + 1))]
    assert dry_run(tmp_path, *([json.dumps(it, **layout)] for it in blobs)) == [f"{A},{B},443,{HOUR},1"]


@pytest.mark.parametrize("days", [1, 48, 51])
def test_a_flow_that_arrived_late_keeps_its_time(tmp_path: Path, days: int) -> None:
    row = pmacct(timestamp_arrival=f"{T + days * 86400}.0")
    assert dry_run(tmp_path, [row]) == [f"{A},{B},443,{HOUR},1"]


def test_a_sample_with_no_time_at_all_is_refused(tmp_path: Path) -> None:
    (tmp_path / "a.json").write_text(pmacct(timestamp_start="0.000000") + "\n")
    done = run("ingest", "--dry-run", tmp_path)
    assert (done.returncode, "a time that it does not know" in done.stderr) == (1, True)


BANNER = "%%MatrixMarket tensor coordinate real general"


@pytest.mark.parametrize(
    "banner",
    [f" {BANNER}", f"\t{BANNER}", f'"{BANNER}"', f"\ufeff {BANNER}", BANNER.lower(), BANNER[1:], f"%% {BANNER[2:]}"],
)
def test_the_sizes_under_a_banner_are_no_cell(tmp_path: Path, banner: str) -> None:
    assert dry_run(tmp_path, [banner, "% A remark", "20 30 40 1", "1 2 3 4.5"], flags=("--modes", "3")) == ["1,2,3,4.5"]


def test_sizes_may_have_signs(tmp_path: Path) -> None:
    assert dry_run(tmp_path, [BANNER, "+20 +30 +40 +1", "1 2 3 4"], flags=("--modes", "3")) == ["1,2,3,4"]


@pytest.mark.parametrize("top", [f"\x1b[32m{BANNER}", f"{BANNER}\nA title"])
def test_a_broken_line_above_the_sizes_does_not_make_them_a_cell(tmp_path: Path, top: str) -> None:
    (tmp_path / "a.mtx").write_text(f"{top}\n20 30 40 1\n1 2 3 4.5\n")
    done = run("ingest", "--dry-run", "--modes", 3, tmp_path)
    assert (done.returncode, done.stdout.splitlines()[1:]) == (1, ["1,2,3,4.5"])


@pytest.mark.parametrize("remark", [f"# {BANNER}", "% MatrixMarket was its first form", "%% MatrixMarket it is not"])
def test_a_remark_is_no_banner(tmp_path: Path, remark: str) -> None:
    assert dry_run(tmp_path, [remark, "20 30 40 1"], flags=("--modes", "3")) == ["20,30,40,1"]


ZEEK = {"ts": T, "uid": "C1", "id.orig_h": A, "id.orig_p": 50000, "id.resp_h": B, "id.resp_p": 50051}
TWO_READINGS = {
    "a tag, or a comment": ["tag,src,dst,port,ts", f"#ops,{A},{B},50051,{T}"],
    "a connection cut down, or another of zeek's records": [json.dumps(ZEEK)],
    "an unanswered call, or a lone reply": ["src,src_port,dst,port,proto,ts", f"{A},50000,{B},50051,udp,{T}"],
}


@pytest.mark.parametrize("name", TWO_READINGS)
def test_a_row_that_may_be_a_call_counts(tmp_path: Path, name: str) -> None:
    assert dry_run(tmp_path, TWO_READINGS[name]) == [f"{A},{B},50051,{HOUR},1"]

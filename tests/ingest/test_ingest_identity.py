"""What makes two files the same log for `tidecp ingest`: their rows, their site, and with --by-name their paths."""

import gzip
import shutil
import subprocess
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.sensor import HEADER, Site
from support.trial import TIDECP, run


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


@pytest.mark.parametrize("ending", ["\r\n", "\r"], ids=["Windows", "Mac"])
def test_a_log_is_the_same_however_it_is_saved(site: Site, ending: str) -> None:
    site.ingest(site.log("a.csv", range(1, 20)))
    text = "\ufeff# Saved again\n" + HEADER + "\n" + site.rows(range(1, 30))
    (site.folder / "b.csv").write_bytes(text.replace("\n", ending).encode())
    assert site.ingest(site.folder) == ""
    site.await_rows(range(1, 30))


def test_a_log_goes_on_although_its_summary_has_moved(site: Site) -> None:
    for end in (3, 6, 30):
        rows = "".join(f"1767225600,{site.host},::1,40000,{port},udp\n" for port in range(1, end))
        text = f"ts,sa,da,sp,dp,pr\n{rows}Summary\nflows,bytes,packets\n{end},900,9\n"
        subprocess.run([TIDECP, *site.command], input=text, text=True, check=True)
    site.await_rows(range(1, 30))


@pytest.mark.skipif(not shutil.which("zstd"), reason="it needs zstd")
def test_a_log_is_packed_with_zstd(site: Site) -> None:
    def packed(text: str) -> bytes:
        return subprocess.check_output(["zstd"], input=text.encode())

    site.ingest(site.log("a.csv", range(1, 20)))
    (path := site.folder / "a.csv.1.zst").write_bytes(
        packed(HEADER + site.rows(range(1, 25))) + packed(site.rows([25]))
    )
    assert site.ingest(path) == ""
    path.write_bytes(packed(HEADER + site.rows(range(1, 40)))[:-1] + b"?")
    assert "zstd data is damaged" in site.ingest(path, status=1)
    site.await_rows(range(1, 26))


def test_a_header_that_was_mended_is_refused(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 20)))
    swapped = site.write("a.csv", HEADER.replace("src,dst", "dst,src") + site.rows(range(1, 30)))
    assert "another header" in site.ingest(swapped, status=1)
    site.await_rows(range(1, 20))


def test_flags_that_change_no_entry_may_change(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 20)))
    assert site.ingest("--portless", "--time-zone", "UTC", site.log("a.csv", range(1, 30))) == ""
    site.await_rows(range(1, 30))


def test_a_new_log_is_sent_once_beside_its_join_although_its_second_row_begins_another(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 50)))
    log = [100, 1, *range(200, 300)]
    site.log("b.csv", log)
    site.log("join.csv", [400, 401], log)
    assert site.ingest(site.folder) == ""
    site.await_rows(range(1, 50), log, [400, 401])


@pytest.mark.parametrize("size", [3, 20])
@pytest.mark.parametrize("runs", ["j h", "h j", "jh"])
def test_the_same_rows_come_with_and_without_a_header_among_them(site: Site, size: int, runs: str) -> None:
    first, second = site.rows(range(1, size)), site.rows(range(100, 120))
    files = {
        "j": site.write("j.csv", HEADER + first + second),
        "h": site.write("h.csv", HEADER + first + HEADER + second),
    }
    for names in runs.split():
        assert site.ingest(*(files[name] for name in names)) == ""
    site.await_rows(range(1, size), range(100, 120))


@pytest.mark.parametrize(
    ("sent", "given"), [("broken", "mended"), ("broken", "filtered"), ("ping", "filtered"), ("filtered", "ping")]
)
def test_a_log_with_other_rows_left_out_at_its_start_is_not_sent_again(site: Site, sent: str, given: str) -> None:
    def log(kind: str) -> Path:
        odd = {"broken": "99999,tcp", "mended": "99,tcp", "ping": "8,icmp"}.get(kind)
        ends = [f"{port},tcp" for port in range(1, 20)]
        if odd:
            ends = [odd, *ends[:3], "8,icmp", *ends[3:]]
        return site.write(
            "a.csv", "ts,src,dst,port,proto\n" + "".join(f"1767225600,{site.host},::1,{it}\n" for it in ends)
        )

    site.ingest(log(sent))
    assert "edited copy" in site.ingest(log(given), status=1)
    site.await_rows(range(1, 20))


def test_equal_logs_go_by_their_names(site: Site) -> None:
    site.command.append("--by-name")
    for name in ("a.csv", "b.csv", "flows-20260101.csv"):
        site.log(name, range(1, 20))
    site.ingest(site.folder)
    (site.folder / "b.csv.gz").write_bytes(gzip.compress(site.log("b.csv", range(1, 21)).read_bytes()))
    for name in ("b.csv", "flows-20260101.csv"):
        (site.folder / name).unlink()
    site.log("flows-20260102.csv", range(1, 20))
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows([*range(1, 20)] * 4, [20])
    site.command.pop()
    assert "--by-name" in site.ingest(site.folder / "a.csv", status=1)


def test_a_log_that_was_refused_for_its_opening_goes_by_name(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 30)))
    site.ingest(site.log("b.csv", range(1, 20), range(40, 80)), status=1)
    assert site.ingest("--by-name", site.folder) == ""
    site.await_rows(range(1, 30), range(1, 20), range(40, 80))


@pytest.mark.parametrize("ports", [range(1, 20), range(20, 40)], ids=["equal", "other"])
def test_a_log_keeps_its_name_through_a_rotation(site: Site, ports: range) -> None:
    site.command.append("--by-name")
    site.ingest(log := site.log("flows.csv", range(1, 20)))
    log.rename(site.folder / "flows.csv.1")
    site.ingest(site.log("flows.csv", ports).parent)
    (site.folder / "flows.csv.1").rename(site.folder / "flows.csv.2")
    log.rename(site.folder / "flows.csv.1")
    site.ingest(site.log("flows.csv", [50]).parent)
    site.await_rows(range(1, 20), ports, [50])


def test_a_pipe_has_no_name(site: Site) -> None:
    assert "needs files" in run(*site.command, "--by-name", "-").stderr


def test_each_site_has_its_own_logs(site: Site) -> None:
    address = site.host = site.host.replace("192.0.2", "10.9.8")
    log = site.log("a.csv", range(1, 20))
    assert site.ingest("--site", "north", log) == site.ingest("--site", "north", log) == ""
    assert "sent for another site" in site.ingest("--site", "south", log)
    assert "sent with --site" in site.ingest(log, status=1)
    for name in ("north", "south"):
        site.host = f"{address}@{name}"
        site.await_rows(range(1, 20))


def test_a_log_that_was_sent_with_no_site_is_not_sent_again_for_one(site: Site) -> None:
    site.ingest(log := site.log("a.csv", range(1, 20)))
    assert "sent without --site" in site.ingest("--site", "north", log, status=1)
    site.await_rows(range(1, 20))

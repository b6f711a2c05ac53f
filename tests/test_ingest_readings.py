"""A row is read the same way whenever it arrives, whichever release met it first, and in a copy of its log."""

import json
from collections.abc import Iterable
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from sensor import HEADER, Site
from test_ingest_matching import json_rows
from trial import run

START = 1767225600


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def test_a_log_with_null_counts_that_release_0_4_0_sent(site: Site) -> None:
    """That release left those rows out, and so made the same batches as of a log without them."""

    def flows(ports: Iterable[int]) -> str:
        rows = json_rows(site, ports, step=1).splitlines()
        return "".join(
            json.dumps(it | {"count": None if it["port"] in (2, 9) else 1}) + "\n" for it in map(json.loads, rows)
        )

    site.ingest(site.write("a.json", flows([1, *range(3, 9), *range(10, 20)])))
    assert site.ingest(site.write("a.json", flows(range(1, 30)))) == ""
    site.await_rows([1], range(3, 9), range(10, 30))


def test_a_log_with_rows_that_release_0_4_0_took_for_comments(site: Site) -> None:
    rows = {port: f"{'#N/A' if port in (2, 9) else 'a'},{site.rows([port])}" for port in range(1, 20)}
    site.ingest(site.write("a.csv", f"note,{HEADER}" + "".join(it for it in rows.values() if it[0] != "#")))
    assert "could count twice" in site.ingest(site.write("a.csv", f"note,{HEADER}" + "".join(rows.values())), status=1)
    site.await_rows([1], range(3, 9), range(10, 20))


def zeek_rows(site: Site, ports: Iterable[int], **more: str) -> str:
    ends = {"uid": "C1", "id.orig_h": site.host, "id.orig_p": 40000, "id.resp_h": "::1"}
    return "".join(json.dumps({"ts": START + port, **ends, "id.resp_p": port, **more}) + "\n" for port in ports)


@pytest.mark.parametrize("is_cut_down", [False, True])
def test_a_bare_row_of_zeek_waits_for_those_that_tell(site: Site, is_cut_down: bool) -> None:
    more = {} if is_cut_down else {"proto": "tcp"}
    log = site.write("zeek.json", zeek_rows(site, [1]))
    site.log("other.csv", [100])
    with site.following(site.folder):
        site.await_rows([100])
        site.append(log, zeek_rows(site, range(2, 20), **more))
        site.await_rows([100], range(1 if is_cut_down else 2, 20))
    site.append(log, zeek_rows(site, range(20, 30), **more))
    assert site.ingest(log) == ""
    site.await_rows([100], range(1 if is_cut_down else 2, 30))


@pytest.mark.xfail(strict=True, reason="closed with only that row, it is also a short log that was cut down")
def test_a_closed_stream_of_zeek_grows_after_its_bare_row(site: Site) -> None:
    log = site.write("zeek.json", zeek_rows(site, [1]))
    run(*site.command, log)
    site.append(log, zeek_rows(site, range(2, 20), proto="tcp"))
    site.ingest(log)


OF_ONE_TIME = pytest.mark.xfail(strict=True, reason="its first line may come again within a second")


@pytest.mark.parametrize(("was_sent", "step"), [(False, 1), (True, 1), pytest.param(True, 0, marks=OF_ONE_TIME)])
def test_a_one_way_log_that_is_joined_to_its_copy(site: Site, was_sent: bool, step: int) -> None:
    def pairs(*ports: int) -> str:
        replies = (f"{START + port // 4 * step}.5,::1,{site.host},123,{port},udp\n" for port in ports)
        requests = (f"{START + port // 4 * step}.1,{site.host},::1,{port},123,udp\n" for port in reversed(ports))
        return "".join([*replies, *requests])

    text = "".join(pairs(port, port + 1) for port in range(1, 41, 2))
    flags = ["--fields", "ts,src,dst,port,sport,proto", "--one-way"]
    if was_sent:
        site.ingest(*flags, site.write("a.csv", text))
    assert "repeats itself" in site.ingest(*flags, site.write("all.csv", 2 * text), status=1)
    site.await_rows(range(1, 41))


@pytest.mark.parametrize("copied", [20, 12], ids=["whole", "in part"])
@pytest.mark.parametrize("between", [20, 30], ids=["at once", "after another log"])
def test_the_log_behind_a_copy_is_sent(site: Site, between: int, copied: int) -> None:
    ports = [*range(1, between), *range(1, copied), *range(30, 50)]
    joined = site.write("all.json", json_rows(site, ports, step=1))
    for _ in range(2):
        assert "repeats itself" in site.ingest(joined, status=1)
        site.await_rows(range(1, between), range(30, 50))


def test_the_rest_of_an_edited_copy_is_not_sent(site: Site) -> None:
    site.ingest(site.write("a.json", json_rows(site, range(1, 40), step=1)))
    ports = [*range(1, 40), *range(1, 20), 99, *range(21, 40)]
    assert "may be edited" in site.ingest(site.write("all.json", json_rows(site, ports, step=1)), status=1)
    site.await_rows(range(1, 40))


def test_earlier_states_of_a_log_that_was_joined_to_its_old_copy(site: Site) -> None:
    def state(rows: int) -> str:
        return json_rows(site, range(1, rows + 1), step=1)

    site.ingest(site.write("all.json", state(50) + state(70)), status=1)
    assert "may be an older copy" in site.ingest(site.write("a.json", state(51)), status=1)
    for rows in (52, 80):
        site.ingest(site.write("a.json", state(rows)))
    site.await_rows(range(1, 81))

"""Logs that have a few flows of one second in common, by chance, are each sent whole, and once."""

import json
import os
import textwrap
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.sensor import HEADER, Site


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


@pytest.mark.parametrize("shared", [[1, 2], [1, 2, 3, 4]], ids=["two", "four"])
def test_a_log_has_the_first_flows_of_one_that_waits_for_a_third(site: Site, shared: list[int]) -> None:
    site.log("a.csv", range(10, 20), shared, range(20, 30))
    site.log("b.csv", shared, [5], range(30, 40))
    site.log("c.csv", [5], range(40, 50))
    for _ in range(2):
        assert site.ingest("--jobs", 1, site.folder) == ""
        site.await_rows(shared, shared, [5, 5], range(10, 50))


@pytest.mark.parametrize("shared", [[1], [1, 2, 3]], ids=["one", "three"])
def test_a_rotated_log_ends_with_all_that_the_live_one_has(site: Site, shared: list[int]) -> None:
    log = site.log("flows.csv", range(10, 20))
    with site.following(log):
        site.await_rows(range(10, 20))
        with site.between_two_looks():
            site.append(log, site.rows(shared))
            log.rename(site.folder / "flows.csv.1")
            site.log("flows.csv", shared)
        site.await_rows(range(10, 20), shared, shared)
    assert site.ingest(site.folder) == ""
    site.await_rows(range(10, 20), shared, shared)


def test_a_dated_log_ends_with_all_that_a_closed_one_has(site: Site) -> None:
    for hour, ports in enumerate([[*range(10, 20), 1], [1], [2, 3]]):
        os.utime(site.log(f"flows-202601010{hour}.csv", ports), (1e9, 1e9))
    for _ in range(2):
        site.ingest(site.folder)
        site.await_rows(range(10, 20), [1, 1, 2, 3])


def test_a_dated_log_ends_with_all_that_the_next_has(site: Site) -> None:
    os.utime(site.log("flows-2026010100.csv", range(10, 20), [1]), (1e9, 1e9))
    log = site.log("flows-2026010101.csv", [1])
    site.ingest(site.folder)
    site.await_rows(range(10, 20), [1, 1])
    site.append(log, site.rows([2, 3]))
    site.ingest(site.folder)
    site.await_rows(range(10, 20), [1, 1, 2, 3])


@pytest.mark.parametrize("order", ["abc", "cba", "acd"])
def test_logs_that_begin_alike_are_joined_with_no_headers(site: Site, order: str) -> None:
    logs = {name: [1, *range(20 * i, 20 * i + 12)] for i, name in enumerate("abcd", 1)}
    for name in "abc":
        site.ingest(site.log(f"{name}.csv", logs[name]))
    for _ in range(2):
        site.ingest(site.log("all.csv", *(logs[name] for name in order)))
        site.await_rows(*(logs[name] for name in {*"abc", *order}))


def test_a_short_live_log_is_still_found_in_a_join(site: Site) -> None:
    site.log("flows.csv.1", range(10, 20))
    site.log("flows.csv", [1, 2])
    site.log("all.csv", range(20, 30), [1, 2])
    assert "from line 12 to line 13 it equals a short log" in site.ingest(site.folder, status=1)
    site.await_rows([1, 2], range(10, 30))


def test_logs_of_one_hour_begin_with_the_same_busy_flows(site: Site) -> None:
    site.ingest(site.log("a.csv", [1, 2], range(100, 200)))
    site.ingest(site.log("b.csv", [1], range(200, 205), [2], range(205, 300)))
    site.await_rows([1, 2, 1, 2], range(100, 300))


def test_a_log_of_one_hour_has_the_first_flows_of_one_that_waited(site: Site) -> None:
    site.log("a.csv", [1, 2, 3, 4], range(100, 200))
    site.log("c.csv", [4], range(10, 20))
    site.ingest(site.folder)
    site.ingest(site.log("b.csv", [1, 200, 2, 201, 3], range(202, 300)))
    site.await_rows([1, 2, 3, 4] * 2, range(10, 20), range(100, 300))


def test_a_log_with_seconds_is_refused_however_many_rows_were_put_in(site: Site) -> None:
    def log(ports: list[int]) -> Path:
        return site.write("a.csv", HEADER + site.rows(ports).replace("1767225600", "1767225601"))

    sent = [port for port in range(1, 100) if port % 10 != 2]
    site.ingest(log(sent))
    assert "edited copy" in site.ingest(log(list(range(1, 100))), status=1)
    site.await_rows(sent)


def test_logs_that_begin_alike_wait_for_others_at_their_second_flow(site: Site) -> None:
    site.log("a.csv", [1, 2, 3], range(10, 20))
    site.log("b.csv", [1, 3, 2], range(20, 40))
    site.log("c.csv", [3], range(40, 50))
    for _ in range(2):
        assert site.ingest("--jobs", 1, site.folder) == ""
        site.await_rows([1, 2, 3, 1, 3, 2, 3], range(10, 50))


@pytest.mark.parametrize("indent", [2, None], ids=["printed", "a line each"])
def test_an_array_grows_from_one_flow(site: Site, indent: int | None) -> None:
    flow = {"ts": 1767225600, "src": site.host, "dst": "::1"}
    for size in (1, 2, 3, 20, 20):
        objects = (json.dumps(flow | {"port": port}, indent=indent) for port in range(1, size + 1))
        site.ingest("--strict", site.write("a.json", "[\n" + textwrap.indent(",\n".join(objects), "  ") + "\n]"))
        site.await_rows(range(1, size + 1))


@pytest.mark.parametrize("indent", [2, None], ids=["printed", "a line each"])
@pytest.mark.parametrize("ports", [[1, 1], [1, 1, 1, 2], [1, 2, 1]], ids=str)
@pytest.mark.parametrize("waits", [False, True], ids=["two-way", "one-way"])
def test_an_array_of_one_flow_grows_by_equal_ones(
    site: Site, indent: int | None, ports: list[int], waits: bool
) -> None:
    def array(*some: int) -> str:
        flow = {"ts": 1767225600, "src": site.host, "dst": "::1", "sport": 123, "proto": "udp"}
        objects = (json.dumps(flow | {"port": port}, indent=indent) for port in some)
        return "[\n" + textwrap.indent(",\n".join(objects), "  ") + "\n]\n"

    for text in (array(1), array(*ports), array(*ports), array(7, 8) + array(*ports)):
        site.ingest("--strict", "--one-way" if waits else "--two-way", site.write("a.json", text))
    site.await_rows(ports, [7, 8])


@pytest.mark.parametrize("digits", [3, 6, 9, 11, 12])
def test_the_stump_of_a_time_is_not_joined_to_the_next_logs_first_row(site: Site, digits: int) -> None:
    def rows(*ports: int) -> str:
        return "".join(f"1767225600,{site.host},::1,{port}\n" for port in ports)

    os.utime(site.write("flows-20260101.csv", rows(1, 2, 3) + "1767225600.25"[:digits]), (1767225600, 1767225600))
    site.write("flows-20260102.csv", rows(4, 5, 6))
    assert "line 4: " in site.ingest("--fields", "ts,src,dst,port", site.folder)
    site.await_rows(range(1, 7))


@pytest.mark.parametrize("parts", ["1|2(2)3", "1|3(2)4|2", "1(2)3|2"])
def test_a_one_way_flow_equals_the_first_of_a_part(site: Site, parts: str) -> None:
    """A bar stands for a header, a digit for a flow to that port, and brackets for a call and its answer."""
    header = "ts,sa,da,sp,dp,pr\n"
    lines = {str(port): f"1767225600,{site.host},::1,40000,{port},udp\n" for port in range(1, 5)}
    lines |= {"(": f"1767225600.1,::1,{site.host},123,123,udp\n", ")": f"1767225600.2,{site.host},::1,123,123,udp\n"}
    log = site.write("a.csv", header + "".join(lines.get(it, header) for it in parts))
    for _ in range(2):
        assert site.ingest(log) == ""
    site.await_rows(int(it) for it in parts if it.isdigit())


def test_a_one_way_flow_equals_the_first_of_a_later_log(site: Site) -> None:
    header = "ts,sa,da,sp,dp,pr\n"
    one, two, three = (f"1767225600,{site.host},::1,40000,{port},udp\n" for port in (1, 2, 3))
    call, answer = f"1767225600.1,::1,{site.host},123,123,udp\n", f"1767225600.2,{site.host},::1,123,123,udp\n"
    site.ingest(site.write("a.csv", header + one + call + two + answer))
    site.write("b.csv", header + two + three)
    site.ingest(site.folder)
    site.await_rows([1, 2, 2, 3])


def test_a_follower_is_stopped_at_a_row_that_begins_another_log(site: Site) -> None:
    site.ingest(site.log("a.csv", [1, 2, 3]))
    with site.following(site.log("b.csv", [4, 5, 6, 1]), status=1):
        site.await_rows(range(1, 7))


@pytest.mark.parametrize("kind", ["no line end", "one-way"])
@pytest.mark.parametrize("is_sent", [True, False], ids=["sent", "edited"])
def test_a_follower_is_stopped_before_it_has_read_the_end_of_a_sent_log(site: Site, kind: str, is_sent: bool) -> None:
    """The last row is not read for a minute, and those above it are in the same batch."""

    def write(*ports: int) -> Path:
        rows = "".join(f"1767225600,{site.host},::1,40000,{port},udp\n" for port in ports)
        last = f"1767225600,{site.host},::1,123,123,udp" + ("\n" if kind == "one-way" else "")
        return site.write("flows.csv.1", f"ts,sa,da,sp,dp,pr\n{rows}{last}")

    site.ingest(write(1, 2, 3, 4))
    write(1, 2, 3, 4 if is_sent else 5)
    log = site.log("live.csv", [6])
    with site.following(site.folder, status=0 if is_sent else 1):
        site.await_rows([1, 2, 3, 4, 123, 6])
        site.append(log, site.rows([7]))  # A second pass shows that the first has ended.
        site.await_rows([1, 2, 3, 4, 123, 6, 7])


def test_a_short_log_is_joined_to_one_that_begins_alike(site: Site) -> None:
    logs = [1, *range(10, 20)], [1, 2, 3]
    for name, ports in zip("ab", logs, strict=True):
        site.ingest(site.log(f"{name}.csv", ports))
    site.ingest(site.log("all.csv", *logs))
    site.await_rows(*logs)


def test_a_short_log_that_equals_the_start_of_another_is_refused_until_it_goes_by_name(site: Site) -> None:
    site.ingest(site.log("a.csv", [1, 2, 3]))
    assert "older copy" in site.ingest(site.log("b.csv", [1]), status=1)
    site.await_rows([1, 2, 3])
    for _ in range(2):
        site.ingest("--by-name", site.folder)
        site.await_rows([1, 2, 3, 1])

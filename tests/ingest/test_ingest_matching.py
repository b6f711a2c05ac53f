"""`tidecp ingest` neither skips nor repeats rows of a log that is only partly like one that was sent."""

import json
from collections.abc import Iterable
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.ingest import json_rows
from support.sensor import HEADER, Site
from support.trial import StartCluster, tidecp


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


@pytest.mark.parametrize("portless", [(2, 6), (1, 3, 6)], ids=["after the first row", "before and after it"])
@pytest.mark.parametrize("flags", [([], ["--portless"]), (["--portless"], [])], ids=["added", "dropped"])
def test_a_rerun_with_portless_changed(site: Site, portless: tuple[int, ...], flags: tuple[list[str], ...]) -> None:
    rows = [f"1767225600,{site.host},198.51.100.{i},{i},{'icmp' if i in portless else 'tcp'}\n" for i in range(1, 10)]
    log = site.write("a.csv", "ts,src,dst,port,proto\n" + "".join(rows))
    site.ingest(log, *flags[0])
    assert "other flags" in site.ingest(log, *flags[1], status=1)
    cells = eventually("the rows", site.cells)
    assert {cell["count"] for cell in cells} == {1}


@pytest.mark.parametrize(
    "flags",
    [["--two-way"], ["--time-zone", "Asia/Tokyo"], ["--column", "src=dst,dst=src"], ["--column", "count=bytes"]],
    ids=" ".join,
)
def test_a_rerun_that_reads_the_rows_in_another_way(site: Site, flags: list[str]) -> None:
    pairs = [
        f"2026-01-01 00:00:00,{site.host},198.51.100.7,40000,{port},70\n"
        f"2026-01-01 00:00:00,198.51.100.7,{site.host},{port},40000,90\n"
        for port in range(1, 6)
    ]
    log = site.write("a.csv", "ts,src,dst,sport,port,bytes\n" + "".join(pairs))
    site.ingest(log)
    assert "other flags" in site.ingest(log, *flags, status=1)
    site.await_rows(range(1, 6))


@pytest.mark.parametrize("portless", [10, 11], ids=["first", "second"])
@pytest.mark.parametrize("flags", [([], ["--portless"]), (["--portless"], [])], ids=["added", "dropped"])
def test_portless_changes_the_rows_that_a_later_run_began_with(
    site: Site, portless: int, flags: tuple[list[str], ...]
) -> None:
    rows = [
        f"1767225600,{site.host},198.51.100.{i},{i},{'icmp' if i in (portless, 15) else 'tcp'}\n" for i in range(20)
    ]
    for end in (10, 20):
        log = site.write("a.csv", "ts,src,dst,port,proto\n" + "".join(rows[:end]))
        site.ingest(log, *flags[0])
    assert "other flags" in site.ingest(log, *flags[1], status=1)
    assert {cell["count"] for cell in eventually("the rows", site.cells)} == {1}


@pytest.mark.parametrize(("header", "size"), [("ts,src,dst,port,proto\n", 9), ("", 83)], ids=["headers", "none"])
def test_a_rerun_of_a_join_of_many_parts_with_portless(site: Site, header: str, size: int) -> None:
    """Without headers, the part with ICMP begins just above line 1,000."""

    def part(number: int) -> str:
        odd = (1, 2, 3, 7) if number == (0 if header else 12) else ()
        rows = (f"{1767225600 + number},{site.host},::1,{i + 1},{'icmp' if i in odd else 'tcp'}\n" for i in range(size))
        return header + "".join(rows)

    flags = [] if header else ["--fields", "ts,src,dst,port,proto"]
    parts = [site.write(f"{number}.csv", part(number)) for number in range(40)]
    site.ingest(*flags, *parts)
    joined = site.write("all.csv", "".join(map(part, range(40))))
    assert "other flags" in site.ingest(*flags, "--portless", joined, status=1)
    site.await_rows([it for it in range(1, size + 1) if it not in (2, 3, 4, 8)], list(range(1, size + 1)) * 39)


@pytest.mark.parametrize("counts", [(1, 1, 1), (1, 2, 3)], ids=["equal flows", "equal cells"])
def test_a_join_of_many_parts_of_which_some_begin_alike(site: Site, counts: tuple[int, ...]) -> None:
    parts = [site.rows(range(10 * i + 10, 10 * i + 20)) for i in range(50)]
    for i, count in enumerate(counts, 2):
        parts[i] = site.rows([1]).replace(",1\n", f",{count}\n") + parts[i]
    for end in (3, 50, 50):
        site.ingest(site.write("a.csv", "".join(HEADER + part for part in parts[:end])))
    site.await_rows([1] * sum(counts), range(10, 510))


def test_a_log_whose_broken_rows_were_mended_is_refused(site: Site) -> None:
    site.ingest(site.log("a.csv", [1], range(3, 50), range(51, 100)))
    assert "edited copy" in site.ingest(site.log("a.csv", range(1, 100)), status=1)
    site.await_rows([1], range(3, 50), range(51, 100))


@pytest.mark.parametrize("repeated", [[100, 101], [100, 101, 102]], ids=["two", "three"])
@pytest.mark.parametrize("after", [[], [50, 51]], ids=["at its end", "near its end"])
def test_a_log_has_the_flows_that_the_next_begins_with(site: Site, repeated: list[int], after: list[int]) -> None:
    site.log("flows.csv.1", range(1, 10), repeated, after)
    site.log("flows.csv", repeated, range(10, 30))
    assert site.ingest(site.folder) == site.ingest(site.folder) == ""
    site.await_rows(range(1, 30), repeated, repeated, after)


@pytest.mark.parametrize("answer_at", [0, 3])
@pytest.mark.parametrize("order", [1, -1])
def test_joined_one_way_logs_of_which_one_answers_the_other(site: Site, answer_at: int, order: int) -> None:
    """The two rows of the call have one time, so the one that is sent first stands for both."""

    def flow(src: str, sport: int, dst: str, port: int) -> str:
        return json.dumps({"ts": 1767225600, "src": src, "sport": sport, "dst": dst, "port": port}) + "\n"

    queries = [flow(site.host, 40000, "198.51.100.7", port) for port in range(1, 11)]
    first, second = [*queries[:5], flow("198.51.100.7", 123, site.host, 123)], queries[5:]
    second.insert(answer_at, flow(site.host, 123, "198.51.100.7", 123))
    for name, lines in (*[("a", first), ("b", second)][::order], ("all", first + second)):
        site.ingest("--one-way", site.write(f"{name}.json", "".join(lines)))
    site.await_rows(range(1, 11), [123] if order < 0 else [])

    def of_time_server(**ends: list[str]) -> list[tuple[int, int]]:
        query = json.dumps({"from": 0, "port": [123]} | ends)
        rows = site.cluster.transport.request("POST", f"{site.cluster.urls[0]}/v1/query", query).json()["rows"]
        return [(row["count"], row["unsure"]) for row in rows]

    assert of_time_server(src=[site.host]) + of_time_server(dst=[site.host]) == [(1, 0)]


def test_a_part_of_a_join_has_its_first_flow_late(site: Site) -> None:
    def events(kind: str, ports: Iterable[int]) -> str:
        event = {"timestamp": "2026-01-01T00:00:00Z", "flow_id": 1, "event_type": kind, "src_ip": site.host}
        return "".join(json.dumps(event | {"dest_ip": "::1", "dest_port": port}) + "\n" for port in ports)

    first, second = events("flow", range(1, 6)), events("dns", range(1, 3000)) + events("flow", range(6, 11))
    for name, text in (("a", first), ("b", second), ("all", first + second)):
        site.write(f"{name}.json", text)
    site.ingest(site.folder)
    site.await_rows(range(1, 11))


def test_a_first_line_begins_like_the_whole_one_of_a_log_beside_it(site: Site) -> None:
    def log(name: str, *ports: int) -> Path:
        return site.write(name, "ts,src,dst,port\n" + "".join(f"1767225600,{site.host},::1,{it}\n" for it in ports))

    site.ingest(log("a.csv", 44))
    log("b.csv", 443, 5)
    site.ingest(site.folder)
    site.await_rows([44, 443, 5])


def test_logs_that_begin_with_one_cell_and_different_counts(site: Site) -> None:
    for count in (2, 3, 4):
        first = site.rows([1]).replace(",1\n", f",{count}\n")
        site.ingest(site.write(f"{count}.csv", HEADER + first + site.rows(range(10 * count, 10 * count + 10))))
    site.ingest(site.folder)
    site.await_rows([1] * 9, range(20, 50))


def test_tensor_files_that_begin_at_one_index(start_cluster: StartCluster, tmp_path: Path) -> None:
    url = start_cluster(1, "--modes", 3).urls[0]
    for day in (1, 2):
        (tmp_path / "day.tns").write_text(f"1 1 1 {day}\n" + "".join(f"{i} {day + 1} 1 2\n" for i in range(1, 10)))
        assert "10 sent" in tidecp("ingest", "--url", url, tmp_path / "day.tns")


@pytest.mark.parametrize("sent", [40, 20, 1])
def test_a_log_that_is_joined_to_its_own_copy(site: Site, sent: int) -> None:
    site.ingest(site.write("a.json", json_rows(site, range(1, sent), step=1)))
    later = site.write("b.json", json_rows(site, range(40, 60), step=1))
    site.write("all.json", 3 * json_rows(site, range(1, 40), step=1) + later.read_text())
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(range(1, 60))


def test_a_sent_log_of_one_time_that_is_joined_to_its_own_copy(site: Site) -> None:
    site.ingest(site.write("a.json", json_rows(site, range(1, 40))))
    later = site.write("b.json", json_rows(site, range(40, 60)))
    joined = site.write("all.json", 3 * json_rows(site, range(1, 40)) + later.read_text())
    for _ in range(2):
        assert "from line 40 on it repeats itself from line 1" in site.ingest(joined, status=1)
        site.await_rows(range(1, 40))
    site.ingest(later)
    site.await_rows(range(1, 60))


def test_a_copy_of_a_files_last_rows_counts_once(site: Site) -> None:
    site.ingest(site.write("all.json", json_rows(site, range(1, 40), 1) + json_rows(site, range(20, 40), 1)))
    site.await_rows(range(1, 40))


def test_a_copy_of_rows_of_one_time_counts_as_flows_that_repeat(site: Site) -> None:
    site.ingest(site.write("all.json", 2 * json_rows(site, range(1, 40))))
    site.await_rows(range(1, 40), range(1, 40))


def test_flows_that_repeat_around_one_of_another_time_all_count(site: Site) -> None:
    cycle = json_rows(site, range(1, 20))
    site.ingest(site.write("a.json", 2 * cycle + json_rows(site, [20], step=1) + 2 * cycle))
    site.await_rows(list(range(1, 20)) * 4, [20])


@pytest.mark.parametrize("period", [2, 40])
def test_a_log_that_repeats_its_flows_counts_them_all(site: Site, period: int) -> None:
    for rounds in (3, 5):
        site.ingest(site.write("a.json", json_rows(site, range(1, period + 1)) * rounds))
    site.await_rows(list(range(1, period + 1)) * 5)


def test_printed_objects_are_told_apart_by_all_their_lines(site: Site) -> None:
    def printed(first_sport: int, ports: list[int]) -> str:
        flow = {"ts": 1767225600, "src": site.host, "dst": "::1"}
        objects = (json.dumps(flow | {"sport": first_sport + port, "port": port}, indent=1) for port in ports)
        return "[\n" + ",\n".join(objects) + "\n]\n"

    site.ingest(site.write("b.json", printed(50000, [3, 4, 5, 6])))
    site.ingest(site.write("a.json", printed(40000, [1, 2, 3, 4, 7, 8])))
    site.await_rows(range(1, 9), [3, 4])


def test_a_rerun_with_another_time_column(site: Site) -> None:
    log = site.write("a.csv", f"ts,end,src,dst,port\n1767225600,1767229207,{site.host},::1,1\n")
    site.ingest(log, "--column", "ts=end")
    assert "other flags" in site.ingest(log, status=1)


def test_an_old_call_does_not_reverse_later_ones(site: Site) -> None:
    def flow(seconds: float, src: str, dst: str) -> str:
        return f"{1767225600 + seconds},{src},{dst},123,123,udp\n"

    polls = (flow(64 * i, site.host, "::1") + flow(64 * i + 0.5, "::1", site.host) for i in range(1, 6))
    site.ingest(site.write("a.csv", "ts,sa,da,sp,dp,pr\n" + flow(0, "::1", site.host) + "".join(polls)))
    site.await_rows([123] * 5)


def test_an_older_copy_that_ends_before_a_request_adds_nothing(site: Site) -> None:
    def queries(ports: range) -> str:
        return "".join(f"1767225600,{site.host},::1,40000,{port},udp\n" for port in ports)

    start = "ts,sa,da,sp,dp,pr\n" + queries(range(1, 5))
    early = start + f"1767225601,::1,{site.host},123,123,udp\n" + queries(range(5, 9))
    site.ingest(site.write("a.csv", start))
    site.ingest(site.write("a.csv", early + f"1767225600,{site.host},::1,123,123,udp\n"))
    site.ingest(site.write("copy.csv", early), status=1)
    site.await_rows(range(1, 9), [123])


def test_hourly_logs_may_begin_with_the_same_caller(site: Site) -> None:
    for hour in range(3):
        site.ingest(site.write("a.csv", f"src,dst,port,ts\n{site.host},::1,1,{1767225600 + 3600 * hour}\n"))
    site.await_rows([1, 1, 1])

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
ONE_WAY = ["--fields", "ts,src,dst,port,sport,proto", "--one-way"]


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


@pytest.mark.parametrize("bare", [1, 5])
def test_a_closed_stream_of_zeek_grows_after_its_bare_rows(site: Site, bare: int) -> None:
    log = site.write("zeek.json", zeek_rows(site, range(1, bare + 1)))
    site.ingest(log)
    site.append(log, zeek_rows(site, [9]) + zeek_rows(site, range(10, 30), proto="tcp"))
    assert f"sent rows down to line {bare} that are now left out" in site.ingest(log)
    assert site.ingest(log) == ""
    site.await_rows(range(1, bare + 1), range(10, 30))


@pytest.mark.xfail(strict=True, reason="closed with only that row, it is also a short log that was cut down")
def test_the_bare_row_of_a_closed_stream_of_zeek_is_left_out(site: Site) -> None:
    assert run("ingest", "--dry-run", site.write("zeek.json", zeek_rows(site, [1]))).stdout.splitlines()[1:] == []


def test_a_stream_of_zeek_that_was_sent_past_its_bare_rows_is_refused(site: Site) -> None:
    log = site.write("zeek.json", zeek_rows(site, [1, 2]) + zeek_rows(site, [3], proto="tcp"))
    site.ingest("--all-records", log)
    assert "other flags" in site.ingest(log, status=1)
    site.await_rows([1, 2, 3])


@pytest.mark.parametrize("at_once", [1, 2, 20])
@pytest.mark.parametrize(("was_sent", "step"), [(False, 1), (True, 1), (True, 0)])
def test_a_one_way_log_that_is_joined_to_its_copy(site: Site, was_sent: bool, step: int, at_once: int) -> None:
    def pairs(ports: range) -> str:
        replies = (f"{START + port // 4 * step}.5,::1,{site.host},123,{port},udp\n" for port in ports)
        requests = (f"{START + port // 4 * step}.1,{site.host},::1,{port},123,udp\n" for port in reversed(ports))
        return "".join([*replies, *requests])

    text = "".join(pairs(range(port, port + at_once)) for port in range(1, 41, at_once))
    if was_sent:
        site.ingest(*ONE_WAY, site.write("a.csv", text))
    assert "repeats itself" in site.ingest(*ONE_WAY, site.write("all.csv", 2 * text), status=1)
    site.await_rows(range(1, 41))


def test_one_way_flows_that_come_again_in_another_order_all_count(site: Site) -> None:
    def request(port: int) -> str:
        return f"{START + port // 4}.1,{site.host},::1,{port},123,udp\n"

    ports = [*range(1, 20), *range(19, 1, -1), 20]
    reply = f"{START}.5,::1,{site.host},123,1,udp\n"
    site.ingest(*ONE_WAY, site.write("a.csv", reply + "".join(map(request, ports))))
    site.await_rows(ports)


def test_replies_are_known_below_a_second_record_of_the_first_flow(site: Site) -> None:
    first = f"{START},{site.host},::1,443,50000,udp\n"
    calls = "".join(f"{START + 1}.1,::1,{site.host},123,{port},udp\n" for port in range(1, 9))
    answers = "".join(f"{START + 1}.2,{site.host},::1,{port},123,udp\n" for port in range(1, 9))
    site.ingest(*ONE_WAY, site.write("a.csv", first + calls + first + answers))
    site.await_rows([443, 443])


BEHIND_A_LOG = {
    "its copy": [*range(1, 40), *range(60, 80)],
    "a part of its copy": [*range(1, 12), *range(60, 80)],
    "its copy with late flows": [*range(1, 12), *range(60, 80), *range(12, 40)],
    "two later states": [*range(1, 50), *range(1, 60)],
}


@pytest.mark.parametrize("name", BEHIND_A_LOG)
def test_a_join_stops_at_a_copy(site: Site, name: str) -> None:
    joined = site.write("all.json", json_rows(site, [*range(1, 40), *BEHIND_A_LOG[name]], step=1))
    for _ in range(2):
        said = site.ingest(joined, status=1)
        assert "from line 40 on it repeats itself from line 1" in said
        assert "The rest is not sent" in said
        site.await_rows(range(1, 40))
    site.ingest(site.write("a.json", json_rows(site, range(1, 80), step=1)))
    site.await_rows(range(1, 80))


def test_a_copy_of_a_new_log_is_found_behind_one_that_was_sent(site: Site) -> None:
    new, sent = json_rows(site, range(1, 20), step=1), json_rows(site, range(20, 40), step=1)
    site.ingest(site.write("b.json", sent))
    assert "repeats itself" in site.ingest(site.write("all.json", new + sent + new), status=1)
    site.await_rows(range(1, 40))


# released/send_logs.py says how they were made.
SENT_LOGS = json.loads((Path(__file__).parent / "released" / "sent_logs.json").read_text())


@pytest.mark.parametrize("name", SENT_LOGS)
def test_a_log_that_release_0_4_0_read_in_another_way(site: Site, name: str) -> None:
    url, transport = site.cluster.urls[0], site.cluster.transport
    header, *rows = SENT_LOGS[name]["rows"]
    for producer, receipts in SENT_LOGS[name]["receipts"].items():
        for receipt in receipts:
            body = "\n".join([header, *(rows.pop(0) for _ in range(receipt["entries"]))])
            assert transport.request("PUT", f"{url}/v1/batches/{producer}/{receipt['first']}", body).status == 200
        held = transport.get(f"{url}/v1/producers/{producer}").json()["receipts"]
        assert [it["digest"] for it in held] == [it["digest"] for it in receipts]

    done = run(*site.command, "--sensor", name, site.write("a.log", SENT_LOGS[name]["log"]))
    assert (done.returncode, "could count twice" in done.stderr) == (1, True)
    # Only a first row that was left out is certain to be new.
    is_first_new = name in {f"{it}_first" for it in ("empty", "hash", "dash", "pmacct", "silk", "gateway", "1969")}
    assert int(done.stdout.split(": ")[1].split()[0]) <= is_first_new

"""A row is read the same way whenever it arrives and in a copy of its log."""

import json
from collections.abc import Iterable
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.ingest import json_rows
from support.sensor import Site

START = 1767225600
ONE_WAY = ["--fields", "ts,src,dst,port,sport,proto", "--one-way"]


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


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
    assert f"above line {bare + 1} now give other flows than were sent" in site.ingest(log)
    assert site.ingest(log) == ""
    site.await_rows(range(1, bare + 1), range(10, 30))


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
    site.ingest(*ONE_WAY, site.write("all.csv", 2 * text), status=0 if step else 1)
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


# What follows rows 1 to 39, and the rows that are then stored if the file does not fail.
BEHIND_A_LOG = {
    "its copy": ([*range(1, 40), *range(60, 80)], range(60, 80)),
    "a part of its copy": ([*range(1, 12), *range(60, 80)], None),
    "its copy with late flows": ([*range(1, 12), *range(60, 80), *range(12, 40)], None),
    "two later states": ([*range(1, 50), *range(1, 60)], range(40, 60)),
}


@pytest.mark.parametrize("name", BEHIND_A_LOG)
def test_a_copy_in_a_join_is_not_sent_again(site: Site, name: str) -> None:
    behind, more = BEHIND_A_LOG[name]
    joined = site.write("all.json", json_rows(site, [*range(1, 40), *behind], step=1))
    for _ in range(2):
        said = site.ingest(joined, status=0 if more else 1)
        assert ("from line 40 on it begins as a log that was sent" in said) == (not more)
        site.await_rows(range(1, 40), more or ())
    whole = site.write("a.json", json_rows(site, range(1, 80), step=1))
    if name == "its copy":  # The log has gone on with other rows.
        assert "edited copy" in site.ingest(whole, status=1)
        site.await_rows(range(1, 40), range(60, 80))
    else:
        site.ingest(whole)
        site.await_rows(range(1, 80))


def test_a_copy_of_a_new_log_is_found_behind_one_that_was_sent(site: Site) -> None:
    new, sent = json_rows(site, range(1, 20), step=1), json_rows(site, range(20, 40), step=1)
    site.ingest(site.write("b.json", sent))
    assert site.ingest(site.write("all.json", new + sent + new)) == ""
    site.await_rows(range(1, 40))

"""Logs that 0.5.0 or an earlier release sent have no cursors. Each is recognised or refused, and never sent again."""

import json
import subprocess
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from promises.record import Json
from support.growing_logs import HOST, LOGS, START, UNENDED, lasting, sampled
from support.sensor import HEADER, Site
from support.trial import TIDECP, StartCluster, run

# released/send_logs.py and growing_logs.py say how they were made.
SENT_BY_0_4_0 = json.loads((Path(__file__).parents[1] / "released" / "sent_logs.json").read_text())
SENT_BY_0_5_0 = json.loads((Path(__file__).parents[1] / "released" / "growing_logs.json").read_text())


@pytest.fixture
def site(start_cluster: StartCluster, tmp_path: Path) -> Site:
    (tmp_path / "logs").mkdir()
    site = Site(start_cluster(1), tmp_path / "logs")
    site.host = HOST
    return site


def put(cluster: Cluster, batch: str, body: str) -> int:
    return cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/{batch}", body).status


def replay(cluster: Cluster, sent: Json, left_out: tuple[int, ...] = ()) -> None:
    """Makes the batches that the release made, but for the seqs in `left_out`."""
    header, *rows = sent["rows"]
    for producer, receipts in sent["receipts"].items():
        for receipt in receipts:
            body = "\n".join([header, *(rows.pop(0) for _ in range(receipt["entries"]))])
            assert receipt["first"] in left_out or put(cluster, f"{producer}/{receipt['first']}", body) == 200
        held = cluster.transport.get(f"{cluster.urls[0]}/v1/producers/{producer}").json()["receipts"]
        assert [it["digest"] for it in held] == [it["digest"] for it in receipts if it["first"] not in left_out]


def with_sent(site: Site, name: str, left_out: tuple[int, ...] = ()) -> None:
    replay(site.cluster, SENT_BY_0_5_0[name], left_out)
    site.command += ["--sensor", name]


@pytest.mark.parametrize("name", LOGS)
def test_a_log_that_0_5_0_sent_goes_on(site: Site, name: str) -> None:
    with_sent(site, name)
    for end in (13, 21, 30, 30, 35):
        assert site.ingest(site.write("a.log", LOGS[name](range(1, end)))) == ""
        site.await_rows(range(1, max(end, 21)))


def test_a_pipe_of_a_log_that_0_5_0_sent_goes_on(site: Site) -> None:
    with_sent(site, "csv")
    subprocess.run([TIDECP, *site.command], input=LOGS["csv"](range(1, 30)), text=True, check=True)
    site.await_rows(range(1, 30))


def test_a_log_that_0_5_0_sent_is_found_in_a_join(site: Site) -> None:
    with_sent(site, "lines")
    for _ in range(2):
        assert site.ingest(site.write("all.json", LOGS["lines"]([*range(30, 50), *range(1, 25)]))) == ""
    site.ingest(site.write("a.json", LOGS["lines"](range(1, 30))))
    site.await_rows(range(1, 50))


@pytest.mark.parametrize(
    ("name", "ports", "flags", "cause"),
    [
        ("csv", range(1, 18), [], "older copy"),
        ("csv", [1, *range(3, 30)], [], "could count twice"),
        ("csv", [*range(1, 16), *range(17, 30)], [], "could count twice"),
        ("csv", range(1, 30), ["--site", "hq"], "without --site"),
        ("csv", range(1, 30), ["--column", "src=dst,dst=src"], "other flags"),
        ("dates", range(1, 30), ["--time-zone", "Asia/Tokyo"], "other flags"),
        ("nfdump", range(1, 30), ["--two-way"], "other flags"),
    ],
    ids=["older", "edited at its start", "edited", "site", "columns", "zone", "two-way"],
)
def test_a_log_that_0_5_0_sent_otherwise_is_refused(
    site: Site, name: str, ports: list[int], flags: list[str], cause: str
) -> None:
    with_sent(site, name)
    assert cause in site.ingest(*flags, site.write("a.log", LOGS[name](ports)), status=1)
    site.await_rows(range(1, 21))


def test_a_sampled_log_whose_first_entry_is_now_left_out_goes_on(site: Site) -> None:
    with_sent(site, "sampled")
    site.ingest(site.write("a.log", sampled(range(1, 30))))
    site.await_rows(range(1, 30))


def test_a_log_whose_further_records_0_5_0_counted_goes_on(site: Site) -> None:
    with_sent(site, "lasting")
    for end in (21, 30, 30):
        assert site.ingest(site.write("a.log", lasting(range(1, end)))) == ""
        site.await_rows(range(1, end), range(1, 21))


def test_a_log_of_0_5_0_that_differs_far_below_newly_read_rows_is_refused(site: Site) -> None:
    with_sent(site, "csv")
    assert "could count twice" in site.ingest(
        site.write("a.log", LOGS["csv"]([*range(30, 50), 1, 50, *range(2, 21)])), status=1
    )
    site.await_rows(range(1, 21), range(30, 50))


def test_a_log_of_0_5_0_goes_on_with_its_first_flows_again(site: Site) -> None:
    with_sent(site, "flat")
    ports = [*range(1, 21), 1, 1, 2, 30, *range(1, 21)]
    for _ in range(2):
        assert site.ingest(site.write("a.log", LOGS["flat"](ports))) == ""
        site.await_rows(ports)


@pytest.mark.parametrize(("rest", "status"), [("", 0), ("\n", 0), ("3\n", 1)], ids=["as it was", "ended", "longer"])
def test_a_first_line_that_0_5_0_sent_with_no_ending_counts_once(site: Site, rest: str, status: int) -> None:
    with_sent(site, "unended")
    site.ingest(site.write("a.log", UNENDED + rest), status=status)
    site.await_rows([61])


def test_an_excerpt_of_a_log_that_0_5_0_sent_is_refused_beside_it(site: Site) -> None:
    with_sent(site, "csv")
    site.write("day.csv", LOGS["csv"](range(1, 21)))
    site.write("a-tail.csv", LOGS["csv"](range(9, 21)))
    assert "a-tail.csv: error: from line 2 on it repeats rows" in site.ingest(site.folder, status=1)
    site.await_rows(range(1, 21))


@pytest.mark.parametrize("lost", [0, 3])
def test_a_log_with_a_gap_in_its_batches_is_not_sent_again(site: Site, lost: int) -> None:
    """A follower of release 0.4.0 left such a gap when the cluster was restored under it."""
    with_sent(site, "lines", (lost,))
    joined = site.write("all.json", LOGS["lines"]([*range(30, 50), *range(1, 25)]))
    assert "a restore lost its rows" in site.ingest(joined, status=1)
    site.await_rows(range(30, 50), (port for port in range(1, 21) if port != (13 if lost else 1)))


def test_0_5_0_is_refused_once_its_sensor_has_cursors(site: Site) -> None:
    with_sent(site, "csv")
    site.ingest(site.write("a.log", LOGS["csv"](range(1, 30))))
    (producer,) = SENT_BY_0_5_0["csv"]["receipts"]
    assert put(site.cluster, f"{producer}/6", HEADER + site.rows([21])) == 400
    site.await_rows(range(1, 30))


def test_logs_of_release_0_3_0_are_not_sent_again(site: Site) -> None:
    """The names and batches are those that 0.3.0 gives these logs. It sent the joined one as one log."""
    batches = {
        "log-68175914bd668987/0": range(1, 7),
        "log-68175914bd668987/1": range(7, 10),
        "log-68175914bd668987-1/0": [1, 2, 21, 22],
        "log-d205ddfe606f8c15/0": range(31, 37),
    }
    for batch, ports in batches.items():
        assert put(site.cluster, batch, HEADER + site.rows(ports)) == 200
    site.log("grown.csv", range(1, 12))
    site.log("alike.csv", [1, 2, 21, 22, 23])
    site.write("joined.csv", HEADER + site.rows(range(31, 34)) + HEADER + site.rows(range(34, 37)))
    assert site.ingest(site.folder) == site.ingest(site.folder) == ""
    site.await_rows(range(1, 12), [1, 2, 21, 22, 23], range(31, 37))


@pytest.mark.parametrize("name", SENT_BY_0_4_0)
def test_a_log_that_release_0_4_0_read_in_another_way(cluster: Cluster, tmp_path: Path, name: str) -> None:
    site = Site(cluster, tmp_path)
    replay(cluster, SENT_BY_0_4_0[name])
    done = run(*site.command, "--sensor", name, site.write("a.log", SENT_BY_0_4_0[name]["log"]))
    assert (done.returncode, "could count twice" in done.stderr) == (1, True)
    # Only a first row that was left out is certain to be new.
    is_first_new = name in {f"{it}_first" for it in ("empty", "hash", "dash", "pmacct", "silk", "gateway", "1969")}
    assert int(done.stdout.split(": ")[1].split()[0]) <= is_first_new


def test_a_log_that_went_on_since_0_5_0_and_begins_with_no_flow_is_found_in_a_join(site: Site) -> None:
    with_sent(site, "lines")
    portless = json.dumps({"ts": START, "src": HOST, "dst": "::1", "port": 0, "proto": "icmp"}) + "\n"
    earlier, later = LOGS["lines"](range(50, 70)), portless + LOGS["lines"](range(1, 40))
    site.ingest(site.write("a.json", earlier), site.write("b.json", later))
    assert site.ingest(site.write("all.json", earlier + later)) == ""
    site.await_rows(range(1, 40), range(50, 70))

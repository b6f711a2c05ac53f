"""Rows whose bytes do not tell whether they are new calls."""

import json
from pathlib import Path

import pytest

from promises.workload import FIRST_HOUR
from sensor import Site
from test_ledger import ask
from test_outage import settled
from trial import StartCluster, run, tidecp

pytestmark = pytest.mark.xfail(reason="a known issue")

CLIENT, SERVER = "10.0.0.1", "10.0.0.2"
ZEEK = {"ts": FIRST_HOUR, "uid": "C1", "id.orig_h": CLIENT, "id.orig_p": 50000, "id.resp_h": SERVER, "id.resp_p": 50051}
LOGS = {
    "commented_out": f"tag,src,dst,port,ts\n#ops,{CLIENT},{SERVER},443,{FIRST_HOUR}\n",
    "other_zeek_record": json.dumps(ZEEK | {"ts": FIRST_HOUR + 1}) + "\n",
    "reply_alone": f"src,src_port,dst,port,proto,ts\n{SERVER},50051,{CLIENT},50001,udp,{FIRST_HOUR}\n",
}


@pytest.mark.parametrize("name", LOGS)
def test_only_calls_are_stored(start_cluster: StartCluster, tmp_path: Path, name: str) -> None:
    """rows_that_read_two_ways"""
    cluster = start_cluster(1, rank=2)
    for file, text in ("conn.log", json.dumps(ZEEK) + "\n"), ("export.txt", LOGS[name]):
        (tmp_path / file).write_text(text)
        tidecp("ingest", "--url", cluster.urls[0], tmp_path / file)
    settled(cluster)
    cells = ask(cluster, "POST", "/v1/query", json.dumps({"from": 0})).json()["rows"]
    assert [(it["src"], it["port"], it["count"]) for it in cells] == [(CLIENT, 50051, 1)]


def test_a_short_log_is_not_taken_for_a_copy_of_its_neighbour(tmp_path: Path) -> None:
    """log_equal_to_anothers_start_is_dropped"""
    for name, ports in ("east.csv", [1]), ("west.csv", range(1, 30)):
        rows = "".join(f"{CLIENT},{SERVER},{port},{FIRST_HOUR}\n" for port in ports)
        (tmp_path / name).write_text("src,dst,port,ts\n" + rows)
    done = run("ingest", "--dry-run", tmp_path)
    assert done.returncode == 1 or done.stdout.count(CLIENT) == 30


def test_a_small_piece_is_not_sent_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    """k9_piece_counts_twice"""
    site = Site(start_cluster(1, rank=2), tmp_path)
    site.ingest(site.log("whole.csv", range(900)))
    run(*site.command, site.log("piece.csv", range(500, 505)))
    site.await_rows(range(900))

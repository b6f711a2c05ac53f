"""Rows that retention has left out are not passed off as stored."""

from pathlib import Path

from promises.nemesis import eventually
from support.sensor import HEADER, Site
from support.storage import restart
from support.trial import StartCluster


def test_rows_that_a_longer_history_lacks_are_named(start_cluster: StartCluster, tmp_path: Path) -> None:
    def hours(count: int, first_port: int) -> str:
        return HEADER + "".join(f"{site.host},::1,{first_port + i},{1767225600 + 3600 * i},1\n" for i in range(count))

    def history_start() -> int:
        reply = site.cluster.transport.get(f"{site.cluster.urls[0]}/v1/cursors?prefix=none")
        return int(reply.json()["history_start"] or 0) if reply.status == 200 else 2**40

    site, fifth_hour = Site(start_cluster(1, "--retain-hours", 2, rank=2), tmp_path), 1767225600 + 4 * 3600
    recent = "".join(f"192.0.2.1,::1,{port},{fifth_hour + 3600},1\n" for port in range(1, 51))
    site.ingest(site.write("recent.csv", HEADER + recent))
    eventually("retention to begin", lambda: history_start() == fifth_hour)
    for _ in range(2):
        site.ingest(site.write("a.csv", hours(6, 1)))
    site.await_rows([5, 6])
    restart(site.cluster, site.cluster.nodes, 48)
    eventually("the longer history", lambda: history_start() < fifth_hour)
    for _ in range(2):
        assert "from line 2 to line 5, its rows from before" in site.ingest(tmp_path / "a.csv", status=1)
        site.ingest(site.write("b.csv", hours(6, 11)))
    site.await_rows([5, 6], range(11, 17))

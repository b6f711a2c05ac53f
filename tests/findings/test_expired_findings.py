"""A version says that all of its batches are surveyed only once its findings have lost their expired hours."""

from functools import partial

from promises.nemesis import eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, put
from support.patterns import SCANNER, row, usual
from support.trial import StartCluster


def test_a_finding_counts_no_expired_hour(start_cluster: StartCluster) -> None:
    """finding_counts_an_expired_hour"""
    cluster = start_cluster(1, "--retain-hours", 3)

    def surveyed(hour: int) -> Json | None:
        version = ask(cluster, "GET", "/v1/versions/latest").json()
        oldest = FIRST_HOUR + 3600 * (hour - 2)
        if not version.get("version") or (version["window_start"] or FIRST_HOUR) < oldest:
            return None
        found = ask(cluster, "GET", f"/v1/versions/{version['version']}/findings?kind=port_scan").json()
        return found if found["surveyed_batches"] == found["batches"] == hour + 1 else None

    for hour in range(8):
        scan = "".join(row(SCANNER, f"10.99.0.{hour + 1}", port, hour) for port in range(1000, 1100))
        assert put(cluster, f"p/{hour}", usual(range(hour, hour + 1)) + scan).status == 200
        found = eventually("a surveyed version", partial(surveyed, hour), pause=0.02)
        assert sum(it["counts"]["destinations"] for it in found["findings"]) == min(hour + 1, 3)

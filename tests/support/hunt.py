"""What several tests share with test_hunt.py."""

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import latest, put
from support.queries import TOGETHER, attacks, lines_of, sources_by_id
from support.trial import StartCluster
from tidecp import Client

EARLY_VICTIM = "10.66.0.1"


def start_under_attack(start_cluster: StartCluster) -> tuple[Cluster, Json]:
    """Gives the event of one scanner. Another of its campaign was active six days ago, which only the history has."""
    cluster = start_cluster(3, "--retain-hours", 24, "--history-hours", 720, rank=2)
    put(cluster, "p/0", f"{TOGETHER[3]},{EARLY_VICTIM},22,{FIRST_HOUR - 6 * 86400},5\n")
    put(cluster, "p/1", lines_of(attacks()))
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    eventually("all findings", lambda: sources_by_id(cluster))
    return cluster, eventually("the event", lambda: list(Client(cluster.urls).events(host=TOGETHER[0])))[0]

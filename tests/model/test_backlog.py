"""Nodes fail while rounds run ahead of the published version.

They run only with `--backlog-entries`, since a backlog takes millions of entries.
"""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.recorder import Load
from promises.transport import Transport
from support.trial import StartCluster, Trial, deliver, generated_batches

BATCH_ENTRIES = 10_000
CONNECTIONS = 48
READERS = Load(batches_per_second=5, connections=4, poll_seconds=0.1, audit_seconds=3, factor_bytes=300_000_000)


def the_leader_loses_its_disk(cluster: Cluster) -> None:
    leader = cluster.leader()
    kill([leader])
    leader.wipe()


def all_are_killed_and_one_is_wiped(cluster: Cluster) -> None:
    kill(cluster.nodes)
    cluster.nodes[0].wipe()
    start(cluster.nodes)


def most_promised_to_one_version(trial: Trial) -> int:
    """Of the versions not yet seen. One admission holds at most a batch from each connection."""
    puts, seen = trial.puts_since(0), trial.recorder.newest_version
    promised = {put.batch: put.reply["version"] for put in puts if put.status == 200 and put.batch[0] == "load"}
    return max(Counter(version for version in promised.values() if version > seen).values(), default=0)


@pytest.mark.parametrize("fault", [the_leader_loses_its_disk, all_are_killed_and_one_is_wiped])
def test_a_bulk_load_survives(
    fault: Callable[[Cluster], None], start_cluster: StartCluster, pytestconfig: pytest.Config
) -> None:
    entries = pytestconfig.getoption("backlog_entries") or pytest.skip("give --backlog-entries")
    bodies = generated_batches(entries, BATCH_ENTRIES, "--seed", pytestconfig.getoption("soak_seed"))
    cluster = start_cluster(3, transport=Transport(timeout=30))
    trial = Trial(cluster, READERS)
    try:
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            sending = [pool.submit(deliver, trial.client, ("load", seq), body) for seq, body in enumerate(bodies)]
            eventually("rounds to run ahead", lambda: most_promised_to_one_version(trial) > 2 * CONNECTIONS)
            trial.recorder.note(f"{fault.__name__}, with {most_promised_to_one_version(trial)} batches unpublished")
            assert not sending[-1].done(), "the load ended before the fault"
            fault(cluster)
            for batch in sending:
                batch.result()
        trial.await_progress("the load has ended")
        start(node for node in cluster.nodes if node.pid is None)
        cluster.await_repair()
        trial.finish(pytestconfig.getoption("backlog_refits"), versions_may_be_lost=True)
    finally:
        trial.stop()

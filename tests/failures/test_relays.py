"""Clusters so large that messages go by relays, on real processes that fail under load.

`--relay-nodes 260` also runs every episode on that many. docs/architecture.md says what is relayed from which size.
"""

import math
import random
import signal
from collections.abc import Callable

import pytest

from promises.nemesis import Node, eventually, kill, start
from promises.recorder import Load
from promises.transport import Transport
from promises.workload import Workload
from support.trial import StartCluster, StartTrial, Trial

RETAIN_HOURS = 6


class Outages:
    """Nodes sit on a square grid by id. Each relays for its row, and a row's last passes on the leader's records."""

    def __init__(self, trial: Trial, seed: int) -> None:
        self.trial = trial
        self.cluster = trial.cluster
        self.rng = random.Random(seed)

    def run(self, episode: Callable[["Outages"], None]) -> None:
        self.trial.recorder.note(episode.__name__)
        episode(self)
        self.trial.recorder.note("  healing")
        for node in self.cluster.running():
            node.signal(signal.SIGCONT)
        start(node for node in self.cluster.nodes if node.pid is None)
        self.cluster.await_repair()
        self.trial.await_progress("  healed", batches=5)

    def finish(self, refits: int) -> None:
        self.trial.finish(refits, versions_may_be_lost=True, retain_hours=RETAIN_HOURS)

    def row_ends(self) -> list[Node]:
        columns = math.ceil(math.sqrt(len(self.cluster.nodes)))
        return [*self.cluster.nodes[columns - 1 : -1 : columns], self.cluster.nodes[-1]]

    def largest_minority(self, spared: tuple[Node, ...] = ()) -> list[Node]:
        """The leader, the workers' root and the ends of the rows, then others at random."""
        nodes = self.cluster.nodes
        wanted = dict.fromkeys([self.cluster.leader(), nodes[0], *self.row_ends(), *self.rng.sample(nodes, len(nodes))])
        return [node for node in wanted if node not in spared][: (len(nodes) - 1) // 2]

    def expect_progress(self, fault: str) -> None:
        self.trial.await_progress(f"  with {fault}", batches=30)

    def one_relay_dies(self) -> None:
        """A pinned version must stay readable, also through the row that has lost its relay."""
        client, victim = self.trial.client, self.row_ends()[1]
        neighbour = self.cluster.nodes[self.cluster.nodes.index(victim) - 1]
        pinned = eventually("a pin", lambda: client.read(neighbour.url, pin_seconds=300)[0].version)
        kill([victim])
        self.expect_progress(f"{victim} dead")
        for node in (neighbour, *self.rng.sample(self.cluster.running(), 3)):
            self.expect_factors(node, pinned)

    def expect_factors(self, node: Node, version: int) -> None:
        eventually(f"version {version} through {node}", lambda: self.trial.client.factors(node.url, version))

    def three_pause(self) -> None:
        """So few that the rest go on relaying."""
        sleepers = self.largest_minority()[:3]
        for node in sleepers:
            node.signal(signal.SIGSTOP)
        self.expect_progress(f"{sleepers} paused")

    def minority_pauses(self) -> None:
        for node in self.largest_minority():
            node.signal(signal.SIGSTOP)
        self.expect_progress("them paused")

    def minority_is_wiped_and_another_dies(self) -> None:
        first = self.largest_minority()
        kill(first)
        self.expect_progress("them dead")
        for node in first:
            node.wipe()
        self.trial.recorder.note("  back with empty disks")
        start(first)
        self.cluster.await_repair()
        second = self.largest_minority(spared=tuple(first))
        self.trial.recorder.note("  killing the others")
        kill(second)
        self.expect_progress("the others dead")

    def all_die_and_a_minority_is_wiped(self) -> None:
        """Nothing is left in memory, so every cell must come from the fragments that the rest hold."""
        wiped = self.largest_minority()
        kill(self.cluster.nodes)
        for node in wiped:
            node.wipe()

    def one_joins_and_the_leader_leaves(self) -> None:
        """Every seat after the leaver's shifts."""
        self.trial.join()
        self.cluster.await_repair()
        self.trial.recorder.note("  removing the leader")
        self.trial.remove(self.cluster.leader())


StartOutages = Callable[[int], Outages]


@pytest.fixture
def start_outages(start_cluster: StartCluster, start_trial: StartTrial, pytestconfig: pytest.Config) -> StartOutages:
    def start(size: int) -> Outages:
        seed = pytestconfig.getoption("soak_seed")
        cluster = start_cluster(size, "--retain-hours", RETAIN_HOURS, transport=Transport(timeout=5))
        load = Load(Workload(seed, 200), 5, connections=64, poll_seconds=size / 50, factor_bytes=10_000_000)
        return Outages(start_trial(cluster, load), seed)

    return start


def test_the_relays_of_rows_fail(start_outages: StartOutages) -> None:
    outages = start_outages(19)
    outages.run(Outages.three_pause)
    outages.run(Outages.minority_is_wiped_and_another_dies)
    outages.finish(refits=2)


def test_a_large_cluster_meets_every_outage(start_outages: StartOutages, pytestconfig: pytest.Config) -> None:
    if not (size := pytestconfig.getoption("relay_nodes")):
        pytest.skip("give --relay-nodes")
    outages = start_outages(size)
    for episode in (
        Outages.one_relay_dies,
        Outages.three_pause,
        Outages.minority_pauses,
        Outages.minority_is_wiped_and_another_dies,
        Outages.all_die_and_a_minority_is_wiped,
        Outages.one_joins_and_the_leader_leaves,
    ):
        outages.run(episode)
    outages.finish(refits=4)

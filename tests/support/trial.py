"""What the tests on real processes share: the binary, and a cluster whose clients are recorded and then judged."""

import os
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

from promises.checker import Report, check
from promises.client import Client
from promises.nemesis import PATIENCE, Cluster, Node, eventually, kill
from promises.record import NO_LONGER_ALONE, BatchId, Fault, Json, Put, Record
from promises.recorder import Load, Recorder, keep_latest
from promises.transport import Transport

ROOT = Path(__file__).resolve().parents[2]
TIDECP = Path(os.environ.get("TIDECP", ROOT / "build" / "tidecp"))
DATA = Path(os.environ.get("TIDECP_DATA", ROOT.parent / "shared" / "data"))

LOG_LINES = 25

# For a restore that is to be live at once, although its original still runs.
TAKE_OVER = ("--take-over", "--force")

# Light enough for several clusters on two cores.
LIGHT_LOAD = Load(batches_per_second=10, connections=8, poll_seconds=0.1, audit_seconds=1.5, factor_bytes=3_000_000)


class StartCluster(Protocol):
    def __call__(self, size: int, *flags: object, rank: int = 8, transport: Transport | None = None) -> Cluster: ...


class StartTrial(Protocol):
    def __call__(self, cluster: Cluster, load: Load = LIGHT_LOAD) -> "Trial": ...


def run(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TIDECP, *map(str, arguments)], capture_output=True, text=True, timeout=600, check=False)


def tidecp(*arguments: object) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    done = run(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def let_expire(urls: list[str], before: object = "0h") -> None:
    """Gives the operator's word that no older bin need wait at a gap."""
    eventually("the word to expire", lambda: run("expire", "--url", ",".join(urls), "--before", before).returncode == 0)


def batches_of(lines: list[str], size: int) -> list[str]:
    """Cuts CSV lines, the first of them a header, into batch bodies."""
    return ["\n".join([lines[0], *lines[first : first + size], ""]) for first in range(1, len(lines), size)]


def generated_batches(entries: int, size: int, *flags: object) -> list[str]:
    """Batches of the classic stream, whose few strong patterns show even in a tiny tensor, or of another scenario."""
    scenario = () if "--scenario" in flags else ("--scenario", "classic")
    return batches_of(tidecp("generate", "--entries", entries, *scenario, *flags).splitlines(), size)


def deliver(client: Client, batch: BatchId, body: str) -> Put:
    """Sends until the outcome is known, and expects an acknowledgement."""

    def attempt() -> Put | None:
        put = client.put(client.good_node(), batch, body)
        return put if put.status in (200, 400, 409) else None

    put = eventually(f"an answer to {batch}", attempt)
    assert put.status == 200, put
    return put


def publish(client: Client, producer: str, bodies: Iterable[str], first_seq: int = 0) -> int:
    """Sends batches, and keeps in the record a version that covers them. Returns the first that does."""
    acks = [deliver(client, (producer, seq), body) for seq, body in enumerate(bodies, first_seq)]
    version: int = max(ack.reply["version"] for ack in acks)
    eventually(f"version {version}", lambda: (client.read(client.good_node())[0].version or 0) >= version)
    eventually("the latest factors", lambda: keep_latest(client))
    return version


def print_logs(folder: Path) -> None:
    for log in sorted(folder.glob("*.log")):
        print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-LOG_LINES:], sep="\n")


def save(cluster: Cluster, record: Record) -> None:
    nodes = cluster.nodes + cluster.former_nodes
    record.faults = [Fault(node.url, start, end) for node in nodes for start, end in node.faults]
    record.faults += [Fault(node.url, at, at, lost_power=True) for node in nodes for at in node.power_losses]
    record.save(cluster.folder / "record.gz")


def judge(
    cluster: Cluster,
    record: Record,
    refits: int = 0,
    versions_may_be_lost: bool = False,
    retain_hours: int | None = None,
    only_planned_stops: bool = False,
    history_hours: int | None = None,
) -> Report:
    """Fails unless every promise held, and the last version's cells and factors were among what was checked."""
    save(cluster, record)
    assert not cluster.crashed(), f"{cluster.crashed()} crashed"
    report = check(record, refits, 1, versions_may_be_lost, retain_hours, only_planned_stops, history_hours)
    print(report)
    assert not report.violations, sorted(report.violations)
    assert report.cases["nonzeros_are_exact"] == len(report.history.versions) > 0
    assert report.cases["reported_fit_is_true"] > 0
    assert bool(report.refits) == bool(refits)
    return report


class Trial:
    """A cluster under a recorder's load."""

    def __init__(self, cluster: Cluster, load: Load) -> None:
        self.cluster = cluster
        self.client = Client(cluster.urls, cluster.transport)
        self.recorder = Recorder(self.client, load)
        self.recorder.start()

    def await_progress(self, why: str, batches: int = 10) -> None:
        """Waits until that many more batches have been acknowledged and published."""
        recorder = self.recorder
        recorder.note(why)
        goal = len(recorder.acknowledged) + batches

        def acknowledged() -> bool:
            assert not self.cluster.crashed(), f"{self.cluster.crashed()} crashed {why}"
            return len(recorder.acknowledged) >= goal

        eventually(f"acknowledgements {why}", acknowledged)
        version = max(recorder.acknowledged.copy().values())
        eventually(f"version {version} {why}", lambda: recorder.newest_version >= version)

    def puts_since(self, moment: float) -> list[Put]:
        return [put for put in self.client.record.puts if put.start > moment]

    def await_refusal(self) -> Put:
        now = time.monotonic()
        return eventually("a 429", lambda: next((put for put in self.puts_since(now) if put.status == 429), None))

    def latest(self) -> Json:
        def attempt() -> Json | None:
            reply = self.cluster.transport.get(f"{self.client.good_node()}/v1/versions/latest")
            return reply.json() if reply.status == 200 else None

        return eventually("the latest version", attempt)

    def join(self, replaces: int | None = None) -> Node:
        node = self.cluster.join(replaces)
        self.recorder.add_node(node.url)
        return node

    def grow(self, count: int) -> None:
        """That many nodes join at once, and are up when it returns."""
        was_alone = len(self.cluster.nodes) == 1
        for _ in range(count):
            self.join()
        self.cluster.await_repair()
        if was_alone:
            self.recorder.note(NO_LONGER_ALONE)

    def remove(self, node: Node, *flags: object) -> None:
        cluster = self.cluster
        identity = cluster.id_of(node)
        cluster.disown(node)
        try:
            tidecp("members", "--url", ",".join(cluster.urls), *flags, "remove", identity)
        finally:
            kill([node])
        self.client.nodes.remove(node.url)
        eventually(f"{node} to be unlisted", lambda: len(cluster.describe()["nodes"]) == len(cluster.nodes))
        cluster.await_repair()

    def stop(self) -> None:
        """Ends the load. A trial that failed before it was judged still leaves its record."""
        self.recorder.stop()
        if not (self.cluster.folder / "record.gz").exists():
            save(self.cluster, self.client.record)

    def finish(
        self,
        refits: int = 2,
        versions_may_be_lost: bool = False,
        retain_hours: int | None = None,
        only_planned_stops: bool = False,
        history_hours: int | None = None,
    ) -> Report:
        """The first refit is of the last version, and the others of versions from among the faults."""
        report = judge(
            self.cluster,
            self.recorder.finish(PATIENCE),
            refits,
            versions_may_be_lost,
            retain_hours,
            only_planned_stops,
            history_hours,
        )

        def cells_add_up() -> bool:
            return bool(sum(node["nonzeros"] for node in self.cluster.describe()["nodes"]) == self.latest()["nonzeros"])

        eventually("the nodes' nonzeros to add up to the version's", cells_add_up)
        return report

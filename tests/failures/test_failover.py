"""A recovery redoes only what was lost."""

import itertools
import re

import pytest

from promises.client import Client
from promises.nemesis import Cluster, eventually, kill, start
from promises.transport import Reply
from support.trial import StartCluster, StartTrial, deliver, generated_batches, publish, run, tidecp


def read(cluster: Cluster, path: str) -> Reply:
    """The first answer that is final."""

    def attempt() -> Reply | None:
        reply = cluster.transport.get(f"{cluster.nodes[0].url}/v1/versions/{path}")
        return reply if reply.status in (200, 410) else None

    return eventually(path, attempt)


def logs(cluster: Cluster) -> str:
    return "".join(node.log.read_text() for node in cluster.nodes)


@pytest.mark.parametrize(("size", "lost"), [(5, [1, 2]), (5, [2, 3]), (9, [3, 4, 5, 6])])
def test_rows_outlive_both_of_their_holders(start_cluster: StartCluster, size: int, lost: list[int]) -> None:
    """The victims include the node that merges reads, and its backup."""
    cluster = start_cluster(size, rank=4)
    victims = [cluster.nodes[i] for i in lost]
    client = Client(cluster.urls[:1], cluster.transport)
    bodies = generated_batches(20_000, 1000)
    seqs = itertools.count()

    def publish_one() -> int:
        seq = next(seqs)
        return publish(client, "p", [bodies[seq % len(bodies)]], seq)

    def is_read_before_it_expires() -> bool:
        start(node for node in victims if node.pid is None)
        cluster.await_repair()
        version = max(publish_one() for _ in range(5))
        paths = [f"{version}/{part}" for part in ("factors/src", "factors/dst", "components")]
        before = [read(cluster, path) for path in paths[:2]]
        kill(victims)
        after = [read(cluster, path) for path in paths]
        if any(reply.status == 410 for reply in before + after):
            return False
        assert [reply.text for reply in before] == [reply.text for reply in after[:2]]
        return True

    eventually("a version to be read without two of its holders", is_read_before_it_expires)
    publish_one()
    assert "some rows are lost" not in logs(cluster)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_replay_reads_only_what_the_lost_node_got(
    start_cluster: StartCluster, start_trial: StartTrial, is_damaged: bool
) -> None:
    """A save may have emptied the log just before a failure, so the node fails until a replay had work to do."""
    cluster = start_cluster(3, rank=4)
    trial = start_trial(cluster)
    *survivors, victim = cluster.nodes

    def has_shown_it() -> bool:
        trial.await_progress("before a failure", batches=30)
        for path in (path for node in survivors for path in node.folder.glob("delivered-*") if is_damaged):
            path.write_bytes(b"")
        kill([victim])
        trial.await_progress("without the node")
        start([victim])
        cluster.await_repair()
        if is_damaged:
            return "could not read an earlier delivery" in logs(cluster)
        replays = re.findall(r"replaying (\d+) entries: (\d+) are read .* and (\d+) from the log", logs(cluster))
        return any(int(delivered) + int(decoded) < 0.8 * int(logged) for logged, delivered, decoded in replays)

    eventually("a replay of deliveries", has_shown_it)
    trial.finish(refits=0)


@pytest.mark.parametrize("failed", [1, 3])
def test_a_probe_opens_the_gate_after_a_failure(start_cluster: StartCluster, failed: int) -> None:
    """The batch of noise is twice what the gate has room for, and half of what calls for a look."""
    cluster = start_cluster(3, rank=4)
    client = Client(cluster.urls[:1], cluster.transport)
    for seq, body in enumerate(generated_batches(1_000_000, 100_000)):
        deliver(client, ("load", seq), body)

    def is_settled() -> bool:
        latest = read(cluster, "latest").json()
        return bool(latest["fit_is_exact"] and not latest["staleness"]["batches_behind"])

    eventually("a full refresh", is_settled)
    cells = read(cluster, "latest").json()["nonzeros"]
    kill(cluster.nodes[:failed])
    start(cluster.nodes[:failed])
    header, first = body.splitlines()[:2]
    time = dict(zip(header.split(","), first.split(","), strict=True))["ts"]
    noise = [f"172.16.{i // 256}.{i % 256},172.17.{i // 256}.{i % 256},{i},{time}\n" for i in range(cells // 40)]
    version = deliver(client, ("noise", 0), "".join(["src,dst,port,ts\n", *noise])).reply["version"]
    assert not read(cluster, str(version)).json()["fit_is_exact"]


def test_a_zone_takes_no_rows_with_it(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """Neighbours share a zone here, so the usual ring would lose both copies, and have to decode the fragments."""
    cluster = start_cluster(6, "--zones", 2, "--log-level", "debug", rank=4)
    eventually("a warning", lambda: "zone zone-0 has 3 of the 6 nodes" in tidecp("status", "--url", cluster.urls[0]))
    kill(cluster.nodes)
    for node, zone in zip(cluster.nodes, "aabbcc", strict=True):
        node.set_flag("--zone", zone)
    start(cluster.nodes)
    eventually("the new zones", lambda: [it["zone"] for it in cluster.describe()["nodes"]] == list("aabbcc"))
    cluster.await_repair()
    trial = start_trial(cluster)
    assert "Zones" not in tidecp("status", "--url", cluster.urls[0])

    def fails_without_decoding() -> bool:
        """New zones count from an attempt that the leader begins once no refresh runs."""
        decoded = logs(cluster).count("from their fragments")
        kill(cluster.nodes[2:4])
        trial.await_progress("without a zone")
        start(cluster.nodes[2:4])
        cluster.await_repair()
        trial.await_progress("with the zone")
        return logs(cluster).count("from their fragments") == decoded

    eventually("the backups to serve a lost zone's rows", fails_without_decoding)
    trial.finish(refits=0)


def test_a_malformed_zone_is_refused() -> None:
    assert "a zone's name has up to 63" in run("node", "--dir", "unused", "--zone", "a b").stderr

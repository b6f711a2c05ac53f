"""`tidecp ingest --kafka` names each gap in a partition, and `--skip-gaps` neither doubles nor drops a message."""

import json
import select
import signal
import socket
import socketserver
import threading
from collections.abc import Iterable
from contextlib import closing, suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from promises.nemesis import eventually
from promises.record import Json
from support.broker import Batch, Broker, Log, transaction
from support.kafka import Scene, scene
from support.plant import HOUR, Program, await_cells, consumer_command, running

__all__ = ["scene"]


def batch(*ports: int, milliseconds: int = 0) -> Batch:
    rows = ({"src": "10.0.0.1", "dst": "192.0.2.9", "port": port, "ts": HOUR} for port in ports)
    return Batch(tuple(json.dumps(row).encode() for row in rows), HOUR * 1000 + milliseconds)


def start_broker(scene: Scene, partitions: int = 1) -> Broker:
    return scene.stack.enter_context(closing(Broker(partitions)))


def await_ports(scene: Scene, ports: Iterable[int]) -> None:
    await_cells(scene.cluster, [("10.0.0.1", "192.0.2.9", port) for port in ports])


def read_and_stop(scene: Scene, broker: Broker, ports: Iterable[int], *flags: str) -> None:
    consumer = scene.consume(broker, *flags)
    await_ports(scene, ports)
    eventually("all cursors", lambda: len(scene.batches()) >= len(broker.logs))
    assert consumer.stop() == 0


def assert_fails(consumer: Program, cause: str) -> None:
    assert consumer.process.wait(120) == 1
    assert cause in consumer.log.read_text()


@pytest.mark.parametrize("is_added", [False, True])
def test_a_partition_that_never_gave_a_message_has_gaps_too(scene: Scene, is_added: bool) -> None:
    broker = start_broker(scene, 2)
    first, second = broker.logs
    broker.logs = [first] if is_added else [first, second]
    first.write([batch(9), batch(1)])
    first.begin = 1
    read_and_stop(scene, broker, [1])
    broker.logs = [first, second]
    second.write([batch(2, 3), batch(4)])
    second.begin = 2
    assert_fails(scene.consume(broker), "partition 1: the broker has deleted offsets 0 to 1,")
    read_and_stop(scene, broker, [1, 4], "--skip-gaps")


def await_port(scene: Scene, last: int) -> list[Json]:
    def rows() -> list[Json] | None:
        query = json.dumps({"from": 0, "limit": 10_000})
        reply = scene.cluster.transport.request("POST", f"{scene.cluster.urls[0]}/v1/query", query)
        found = reply.json()["rows"] if reply.status == 200 else []
        return found if any(it["port"] == last for it in found) else None

    return eventually("the last message", rows)


def skip_to(scene: Scene, broker: Broker, last: int) -> tuple[list[int], list[int]]:
    """Runs `--skip-gaps` until the last port is stored. Returns the ports that count, and the unsure ones."""
    consumer = scene.consume(broker, "--skip-gaps")
    held = await_port(scene, last)
    assert consumer.stop() == 0
    counted, unsure = (sorted(it["port"] for it in held for _ in range(int(it[kind]))) for kind in ("count", "unsure"))
    assert ("stored as unsure" in consumer.log.read_text()) == bool(unsure)
    return counted, unsure


@pytest.mark.parametrize(("kept", "new_time"), [(598, 5990), (400, 100_000), (150, -1), (0, 5000)])
def test_a_partition_is_read_on_from_where_it_forks(scene: Scene, kept: int, new_time: int) -> None:
    broker, old, new = start_broker(scene), range(1, 601), range(3000, 3300)
    # Of two producers, one has its clock 30 s ahead.
    broker.logs[0].write(batch(port, milliseconds=10 * port + port % 2 * 30_000) for port in old)
    read_and_stop(scene, broker, old)
    broker.logs[0].write((batch(port, milliseconds=new_time) for port in new), behind=kept)
    counted, unsure = skip_to(scene, broker, new[-1])
    assert counted == [*old, *new]
    assert unsure == list(range(kept + 1 - len(unsure), kept + 1))
    assert len(unsure) <= (600 - kept) // 8


def test_no_unread_message_is_skipped_behind_a_truncation(scene: Scene) -> None:
    broker, old, new = start_broker(scene), range(1, 601), range(700, 1000)
    broker.logs[0].write(batch(port, milliseconds=10 * port) for port in old)
    read_and_stop(scene, broker, old)
    broker.logs[0].write((batch(port, milliseconds=10 * (port - 299)) for port in new), behind=400)
    counted, unsure = skip_to(scene, broker, new[-1])
    assert len(unsure) <= 25
    assert sorted(counted + [it for it in unsure if it in new]) == [*old, *new]


def test_a_consumer_may_be_killed_among_the_doubted_offsets(scene: Scene, monkeypatch: pytest.MonkeyPatch) -> None:
    broker, old, new = start_broker(scene), range(1, 601), range(700, 1000)
    broker.logs[0].write(batch(port, milliseconds=10 * port) for port in old)
    read_and_stop(scene, broker, old)
    broker.logs[0].write((batch(port, milliseconds=10 * (port - 299)) for port in new), behind=400)
    log, whole, fetch = broker.logs[0], broker.logs[0].batches, broker.fetch

    def doubted() -> range:
        cursor = scene.cluster.transport.get(f"{scene.cluster.urls[0]}/v1/cursors").json()["cursors"][0]["cursor"]
        form, end, last = cursor.split(".")[:3]
        return range(int(last) + 1, int(end)) if form == "k3" else range(0)

    def fetch_all_but_one(*request: int) -> bytes:
        log.batches = whole[: left.stop - 1] if (left := doubted()) else whole
        return fetch(*request)

    with monkeypatch.context() as patch:
        patch.setattr(broker, "fetch", fetch_all_but_one)
        consumer = scene.consume(broker, "--skip-gaps")
        eventually("one doubted offset", lambda: len(doubted()) == 1)
        consumer.stop(signal.SIGKILL)
    last = doubted()[0]
    broker.logs[0] = Log(whole)  # A fetch of the dead consumer may still cut the other.
    scene.consume(broker)

    held = await_port(scene, new[-1])
    assert sorted(it["port"] for it in held) == [*old, *new]
    assert all(it["count"] == 1 for it in held if it["port"] in old)
    unsure = [it["port"] for it in held if it["port"] in new and it["count"] != 1]
    assert sorted(unsure) == list(new[: last + 1 - 400])
    assert all(it["unsure"] <= 1 for it in held)


def test_a_gap_that_was_skipped_stays_skipped(scene: Scene) -> None:
    broker = start_broker(scene)
    broker.logs[0].write(map(batch, (1, 2, 3)))
    read_and_stop(scene, broker, [1, 2, 3])
    broker.logs[0].write([], behind=2)
    before, consumer = scene.batches(), scene.consume(broker, "--skip-gaps")
    eventually("a cursor behind the gap", lambda: scene.batches() not in (before, {}))
    assert consumer.stop() == 0
    broker.logs[0].write([batch(4)])
    read_and_stop(scene, broker, [1, 2, 3, 4])


def test_an_end_that_is_written_over_at_once_is_a_gap(scene: Scene, monkeypatch: pytest.MonkeyPatch) -> None:
    broker = start_broker(scene)
    log, fetch = broker.logs[0], broker.fetch
    log.write(map(batch, (1, 2, 3)))

    def change_first(partition: int, offset: int, most_bytes: int) -> bytes:
        if offset == log.end == 3:
            log.write(map(batch, (4, 5, 6)), behind=2)
        return fetch(partition, offset, most_bytes)

    monkeypatch.setattr(broker, "fetch", change_first)
    assert_fails(scene.consume(broker), "partition 0: offset 2 no longer has the message")
    read_and_stop(scene, broker, range(1, 7), "--skip-gaps")


def test_compaction_is_a_gap_and_transactions_are_none(scene: Scene) -> None:
    broker = start_broker(scene)
    log = broker.logs[0]
    log.write([*transaction(batch(1)), *transaction(batch(8, 9), commits=False), *transaction(batch(2))])
    read_and_stop(scene, broker, [1, 2])
    log.write([*transaction(batch(3)), *transaction(batch(4))])
    log.batches = [it for it in log.batches if it.offset != 7]
    assert_fails(scene.consume(broker), "partition 0: the broker has deleted 1 of offsets")
    read_and_stop(scene, broker, [1, 2, 4], "--skip-gaps")


def test_a_marker_that_has_expired_is_no_gap(scene: Scene) -> None:
    broker = start_broker(scene)
    log = broker.logs[0]
    message, marker = transaction(batch(1))
    log.write([message])
    consumer = scene.consume(broker)
    await_ports(scene, [1])
    before = scene.batches()
    log.write([marker])
    eventually("a cursor behind the marker", lambda: scene.batches() not in (before, {}))
    assert consumer.stop() == 0
    log.write([batch(2)])
    log.begin = 2
    read_and_stop(scene, broker, [1, 2])


def test_a_damaged_batch_is_a_gap_of_just_its_messages(scene: Scene) -> None:
    broker = start_broker(scene)
    damaged = replace(batch(*range(10, 16)), is_damaged=True)
    broker.logs[0].write([batch(1), damaged, batch(2), damaged, damaged, batch(3)])
    assert_fails(scene.consume(broker), "partition 0: offsets 1 to 6 cannot be read")
    read_and_stop(scene, broker, [1, 2, 3], "--skip-gaps")
    broker.logs[0].write([batch(4)])
    read_and_stop(scene, broker, [1, 2, 3, 4])


def test_a_partition_that_is_gone_is_a_gap(scene: Scene) -> None:
    broker = start_broker(scene, 2)
    broker.logs[1].write([batch(1)])
    consumer = scene.consume(broker)
    await_ports(scene, [1])
    broker.logs = broker.logs[:1]
    assert_fails(consumer, "partition 1 was read, and is gone")
    broker.logs[0].write([batch(2)])
    read_and_stop(scene, broker, [1, 2], "--skip-gaps")
    broker.logs[0].write([batch(3)])
    read_and_stop(scene, broker, [1, 2, 3])


def test_a_consumer_that_cannot_reach_the_cluster_leaves_its_partitions_until_it_can(scene: Scene) -> None:
    node, is_cut = urlsplit(scene.cluster.urls[0]), threading.Event()

    class Link(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((node.hostname, node.port or 0)) as far:
                while True:
                    source = select.select([self.request, far], [], [])[0][0]
                    if not (data := source.recv(1 << 16)) or is_cut.is_set():
                        return
                    (self.request if source is far else far).sendall(data)

    link = scene.stack.enter_context(socketserver.ThreadingTCPServer((str(node.hostname), 0), Link))
    threading.Thread(target=link.serve_forever).start()
    scene.stack.callback(link.shutdown)
    kafka = scene.kafka(partitions=2)
    command = consumer_command(scene.cluster, kafka)
    command[command.index("--url") + 1] = f"{node.scheme}://{node.hostname}:{link.server_address[1]}"
    scene.stack.enter_context(running(scene.folder / "far.txt", *command))
    kafka.produce(batch(1).payloads)
    await_ports(scene, [1])
    is_cut.set()
    near = scene.consume(kafka)
    for partition in range(2):
        kafka.produce(batch(2 + partition).payloads, partition)
    await_ports(scene, [1, 2, 3])
    assert near.stop() == 0
    is_cut.clear()
    for partition in range(2):
        kafka.produce(batch(4 + partition).payloads, partition)
    await_ports(scene, range(1, 6))

"""`tidecp ingest --kafka` counts each message once, whatever befalls the consumers, the brokers or the cluster."""

import itertools
import json
import random
import signal
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from support.ingest import back_up, restoring
from support.kafka import Scene, calls
from support.kafka import scene as scene
from support.plant import ACK, HOUR, SYN, Cell, Flow, Kafka, await_cells, running
from support.sensor import Site
from support.trial import TIDECP, run


def produce(kafka: Kafka, ports: range) -> list[Cell]:
    kafka.produce(it.json() for it in calls(ports))
    return [it.cell for it in calls(ports)]


@contextmanager
def traffic(kafka: Kafka, partitions: int) -> Iterator[list[Cell]]:
    """Connections whose reply and further record come ten turns later, so that any fault falls between them."""
    cells: list[Cell] = []
    done = threading.Event()

    def flow(turn: int, partition: int) -> Flow:
        return Flow(f"10.0.{partition}.1", "192.0.2.9", 2000 + turn % 900, 3000 + turn, SYN | ACK)

    def feed() -> None:
        for turn in itertools.takewhile(lambda _: not done.wait(0.05), itertools.count()):
            for partition in range(partitions):
                flows = [flow(turn, partition), *[Flow("10.1.0.1", "192.0.2.9", 443, 40000 + turn, SYN)] * 30]
                cells.extend(it.cell for it in flows)
                if turn >= 10:
                    old = flow(turn - 10, partition)
                    flows += [old.reply(), replace(old, flags=ACK, second=60)]
                kafka.produce([b"".join(it.protobuf() for it in flows)], partition, is_keyed=True)

    thread = threading.Thread(target=feed)
    thread.start()
    try:
        yield cells
    finally:
        done.set()
        thread.join()


def test_every_form_of_message_is_read_and_a_bad_one_blocks_nothing(scene: Scene) -> None:
    kafka, flows = scene.kafka(), calls(range(1, 11))
    kafka.produce(
        [
            b"\xff\x00\x01 nonsense",
            flows[0].json(),
            b"",
            flows[1].json() + b"\r\n" + flows[2].json()[:50] + b"\r\n" + flows[2].json() + b"\r\n",
            b"[" + flows[3].json() + b"," + flows[4].json() + b"]",
            json.dumps(json.loads(flows[5].json()), indent=2).encode(),
            flows[6].protobuf(with_length=False),
            flows[7].protobuf() + flows[8].protobuf() + flows[8].reply().protobuf(),
            json.dumps({"src": "10.0.0.1", "dst": "192.0.2.9", "port": 10, "ts": HOUR}).encode(),
        ]
    )
    consumer = scene.consume(kafka)
    await_cells(scene.cluster, [it.cell for it in flows])
    assert consumer.stop() == 0
    output = consumer.log.read_text()
    assert "partition 0: offset 0: it is neither JSON" in output
    assert "partition 0: offset 3: it is not one whole JSON object" in output
    assert "13 rows in 9 messages: 10 sent, 1 left out as replies, 2 broken" in output


def test_kills_rebalances_and_a_consumer_that_wakes_change_no_cell(scene: Scene) -> None:
    kafka = scene.kafka(partitions=4, brokers=2)
    with traffic(kafka, 4) as cells:
        first = scene.consume(kafka)
        scene.await_progress(4)
        first.process.send_signal(signal.SIGSTOP)
        second = scene.consume(kafka)
        scene.await_progress(4)
        first.process.send_signal(signal.SIGCONT)
        scene.await_progress(4)
        second.stop(signal.SIGKILL)
        scene.await_progress(4)
        second.start()
        assert first.stop() == 0
        scene.await_progress(4)
    await_cells(scene.cluster, cells)


@pytest.mark.parametrize("partitions", [2, 12])
def test_consumers_that_know_nothing_of_each_other_double_nothing(scene: Scene, partitions: int) -> None:
    kafka, races = scene.kafka(partitions), 5 * partitions
    with traffic(kafka, partitions) as cells:
        rivals = [scene.consume(kafka, "-X", f"group.id={name}") for name in "ab"]
        eventually("races", lambda: sum(it.log.read_text().count("has moved its cursor") for it in rivals) >= races)
    await_cells(scene.cluster, cells)


def test_outages_of_the_cluster_and_the_brokers_lose_nothing(scene: Scene) -> None:
    kafka = scene.kafka(partitions=2)
    unsafe = ["-X", "max.poll.interval.ms=4000", "-X", "enable.auto.commit=true", "-X", "auto.offset.reset=latest"]
    with traffic(kafka, 2) as cells:
        consumer = scene.consume(kafka, *unsafe)
        scene.await_progress(2)
        kill(scene.cluster.nodes)
        consumer.await_output(f"waiting: {scene.cluster.urls[0]}")
        start(scene.cluster.nodes)
        scene.await_progress(2)
        kafka.control("broker_set_down", 1)
        consumer.await_output("Connect to")
        kafka.control("broker_set_up", 1)
        scene.await_progress(2)
    await_cells(scene.cluster, cells)
    assert "maximum poll interval" not in consumer.log.read_text()


def test_a_quiet_consumer_sends_again_what_a_restore_lost(scene: Scene) -> None:
    kafka, site = scene.kafka(), Site(scene.cluster, scene.folder)
    cells = produce(kafka, range(1, 10))
    scene.consume(kafka)
    await_cells(scene.cluster, cells)
    back_up(site)
    cells += produce(kafka, range(5, 15))
    await_cells(scene.cluster, cells)
    with restoring(site):
        pass
    await_cells(scene.cluster, cells)


def test_deleted_offsets_are_an_error_that_names_them(scene: Scene) -> None:
    kafka = scene.kafka()
    cells = produce(kafka, range(1, 6))
    consumer = scene.consume(kafka)
    await_cells(scene.cluster, cells)
    assert consumer.stop() == 0
    for _ in range(8):  # The broker keeps the last five.
        kafka.produce([random.randbytes(900_000)])
    cells += produce(kafka, range(6, 9))

    consumer.start()
    assert consumer.process.wait(120) == 1
    assert "topic flows, partition 0: the broker has deleted offsets 5 to 7," in consumer.log.read_text()
    scene.consume(kafka, "--skip-gaps")
    await_cells(scene.cluster, cells)


@pytest.mark.parametrize(
    ("count", "cause"),
    [(3, "offset 4 was read, and it now ends before offset 3"), (9, "offset 4 no longer has the message")],
)
def test_a_topic_that_was_made_anew_is_an_error(scene: Scene, count: int, cause: str) -> None:
    old, new = scene.kafka(), scene.kafka()
    cells = produce(old, range(1, 6))
    consumer = scene.consume(old)
    await_cells(scene.cluster, cells)
    assert consumer.stop() == 0

    more = produce(new, range(1, 1 + count))
    consumer = scene.consume(new)
    assert consumer.process.wait(120) == 1
    assert cause in consumer.log.read_text()
    await_cells(scene.cluster, cells)
    scene.consume(new, "--skip-gaps")
    await_cells(scene.cluster, cells + more)


def test_a_topic_that_needed_other_flags_is_read_from_its_start(scene: Scene) -> None:
    kafka = scene.kafka()
    kafka.produce([json.dumps({"caller": "10.0.0.1", "dst": "192.0.2.9", "port": 22, "ts": HOUR}).encode()])
    consumer = scene.consume(kafka)
    consumer.await_output("no column for src")
    assert consumer.stop() == 1
    scene.consume(kafka, "--column", "src=caller", "--site", "north")
    await_cells(scene.cluster, [("10.0.0.1@north", "192.0.2.9", 22)])


def test_a_dry_run_needs_no_cluster(tmp_path: Path) -> None:
    with closing(Kafka()) as kafka:
        produce(kafka, range(22, 23))
        with running(
            tmp_path / "log", TIDECP, "ingest", "--dry-run", "--kafka", kafka.brokers, "--topic", "flows"
        ) as it:
            it.await_output(f"10.0.0.1,192.0.2.9,22,{HOUR}")


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ("\ufeff# For TLS\r\nsecurity.protocol = ssl\r\nssl.ca.location = /no/such/file\r\n", "ssl.ca.location"),
        ("security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\n", "sasl.username and sasl.password must be set"),
        ("sasl.pasword=hunter2\n", 'No such configuration property: "sasl.pasword"'),
        ("sasl.password hunter2\n", "line 1 is not NAME=VALUE"),
    ],
)
def test_settings_reach_librdkafka_and_no_error_shows_a_secret(tmp_path: Path, settings: str, cause: str) -> None:
    (file := tmp_path / "kafka.conf").write_text(settings)
    with closing(Kafka()) as kafka:
        done = run("ingest", "--dry-run", "--kafka", kafka.brokers, "--topic", "flows", "--kafka-config", file)
    assert done.returncode == 1
    assert cause in done.stderr
    assert "hunter2" not in done.stderr

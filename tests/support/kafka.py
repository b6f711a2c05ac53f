"""A topic with a consumer."""

import itertools
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.plant import Flow, Kafka, Program, Topic, consumer_command, running
from support.trial import StartCluster


class Scene:
    def __init__(self, cluster: Cluster, folder: Path, stack: ExitStack) -> None:
        self.cluster, self.folder, self.stack = cluster, folder, stack
        self.numbers = itertools.count()

    def kafka(self, partitions: int = 1, brokers: int = 1) -> Kafka:
        return self.stack.enter_context(closing(Kafka(partitions, brokers)))

    def consume(self, kafka: Topic, *flags: object) -> Program:
        log = self.folder / f"consumer-{next(self.numbers)}.txt"
        return self.stack.enter_context(running(log, *consumer_command(self.cluster, kafka), *flags))

    def batches(self) -> dict[str, int]:
        reply = self.cluster.transport.get(f"{self.cluster.urls[0]}/v1/cursors")
        return {it["producer"]: it["next_seq"] for it in reply.json()["cursors"]} if reply.status == 200 else {}

    def await_progress(self, partitions: int) -> None:
        before = eventually("all cursors", lambda: it if len(it := self.batches()) == partitions else None)
        eventually(
            "more batches", lambda: sum(n > before[name] + 1 for name, n in self.batches().items()) == partitions
        )


@pytest.fixture
def scene(start_cluster: StartCluster, tmp_path: Path) -> Iterator[Scene]:
    with ExitStack() as stack:
        yield Scene(start_cluster(1, rank=2), tmp_path, stack)


def calls(ports: range) -> list[Flow]:
    return [Flow("10.0.0.1", "192.0.2.9", port) for port in ports]

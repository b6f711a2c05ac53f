"""A scripted history on test hosts. No load runs beside it, so each batch goes where the script sends it."""

import itertools
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from promises.client import Client
from promises.hosts import Host, HostCluster
from promises.nemesis import eventually
from promises.record import NO_ANSWER, BatchId, Put
from promises.recorder import keep_latest
from promises.workload import Workload
from support.trial import deliver, judge

PRODUCER = "story"
BATCHES_A_STEP = 3


class Story:
    def __init__(self, cluster: HostCluster, tempt_seconds: float) -> None:
        self.cluster = cluster
        self.client = Client(cluster.urls, cluster.transport)
        self._hasty = Client(cluster.urls, cluster.transport.with_timeout(1))
        self._tempt_seconds = tempt_seconds
        self._numbers = itertools.count()
        self._unanswered: list[tuple[BatchId, str]] = []
        self._wrong_answers: list[str] = []

    def others(self, some: Iterable[Host]) -> list[Host]:
        return [host for host in self.cluster.hosts if host not in some]

    def grow(self, size: int) -> None:
        while len(self.cluster.hosts) < size:
            self.cluster.join()
        self.cluster.await_repair()

    def part(self, some: list[Host]) -> None:
        """Replaces any earlier cut by one between these hosts and the rest."""
        rest = self.others(some)
        for host in some:
            host.begin_fault()
        for host in self.cluster.hosts:
            addresses = ", ".join(other.address for other in (rest if host in some else some))
            host.nft(f"flush chain inet faults arriving; add rule inet faults arriving ip saddr {{ {addresses} }} drop")

    def publish(self, hosts: list[Host] | None = None) -> int:
        """These hosts must acknowledge some batches, and serve a version that covers them. Returns its number."""
        client = self.client
        client.nodes = [host.url for host in hosts or self.cluster.running()]
        version: int = max(deliver(client, *self._next_batch()).reply["version"] for _ in range(BATCHES_A_STEP))
        eventually(f"version {version}", lambda: (client.read(client.good_node())[0].version or 0) >= version)
        eventually("the latest factors", lambda: keep_latest(client))
        return version

    def send_again(self, puts: Iterable[Put]) -> None:
        for put in puts:
            deliver(self.client, (PRODUCER, put.seq), Workload().batch(put.seq))

    def tempt(self, hosts: list[Host]) -> None:
        """Offers batches to hosts that have no right to go on, and asks them for `latest`. `finish` judges them."""
        deadline = time.monotonic() + self._tempt_seconds
        self._hasty.record = self.client.record

        def offer(host: Host) -> None:
            while time.monotonic() < deadline:
                batch, body = self._next_batch()
                self._unanswered.append((batch, body))
                self._expect_refusal(f"{batch} at {host}", self._hasty.put(host.url, batch, body).status)
                time.sleep(0.2)

        def ask(host: Host) -> None:
            while time.monotonic() < deadline:
                self._expect_refusal(f"latest at {host}", self._hasty.read(host.url)[0].status)
                time.sleep(0.2)

        with ThreadPoolExecutor(2 * len(hosts)) as pool:
            for task in [pool.submit(action, host) for host in hosts for action in (offer, ask)]:
                task.result()

    def finish(self) -> None:
        """Heals every cut. The running hosts must then all come up, and every promise must have held."""
        assert not self._wrong_answers
        self.cluster.heal()
        self.cluster.await_repair()
        self.client.nodes = [host.url for host in self.cluster.running()]
        for batch, body in self._unanswered:
            deliver(self.client, batch, body)
        self.publish()
        judge(self.cluster, self.client.record, versions_may_be_lost=True)

    def _next_batch(self) -> tuple[BatchId, str]:
        number = next(self._numbers)
        return (PRODUCER, number), Workload().batch(number)

    def _expect_refusal(self, request: str, status: int) -> None:
        if status not in (NO_ANSWER, 503):
            self._wrong_answers.append(f"{request} got {status}")


Begin = Callable[[int], Story]

"""What several tests share with test_history.py."""

import json
from collections import Counter

from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put, rows
from support.trial import StartCluster


def time_of(hour: int) -> int:
    return FIRST_HOUR + 3600 * hour


class Account:
    """Sends batches, and keeps the cells that their acknowledgements say are stored."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.cells: Counter[tuple[str, str, int, int]] = Counter()
        self.batches = self.version = 0

    def send(self, hour: int, seed: int = 0, count: int = 200) -> Json:
        lines = rows(count, time_of(hour), seed)

        def attempt() -> Json | None:
            reply = put(self.cluster, f"p/{self.batches}", lines)
            return reply.json() if reply.status == 200 else None

        return self.note(lines, eventually("an acknowledgement", attempt))

    def note(self, lines: str, ack: Json) -> Json:
        self.batches, self.version = self.batches + 1, ack["version"]
        if not ack["outside_history"]:
            cells = (line.split(",") for line in lines.splitlines())
            self.cells.update((src, dst, int(port), int(hour)) for src, dst, port, hour, _ in cells)
        return ack

    def await_spans(self, history: int, window: int) -> None:
        def has_them() -> bool:
            document = latest(self.cluster, self.version)
            return (document["history_start"], document["window_start"]) == (time_of(history), time_of(window))

        eventually("the spans", has_them)
        self.cells = Counter({cell: count for cell, count in self.cells.items() if cell[3] >= time_of(history)})

    def check(self) -> None:
        latest(self.cluster, self.version)
        found, query = [], {"from": 0, "limit": 10_000}
        while True:
            reply = ask(self.cluster, "POST", "/v1/query", json.dumps(query))
            assert reply.status == 200, reply.body
            page = reply.json()
            found += [((row["src"], row["dst"], row["port"], row["hour"]), row["count"]) for row in page["rows"]]
            if not page["next"]:
                break
            query["after"] = page["next"]
        assert len(found) == len(self.cells)
        assert dict(found) == dict(self.cells)


def restart(cluster: Cluster, nodes: list[Node], flags: dict[str, int]) -> None:
    kill(nodes)
    for node in nodes:
        for flag, value in flags.items():
            node.set_flag(flag, value)
    start(nodes)
    cluster.await_repair()


def ten_hours(start_cluster: StartCluster, nodes: int = 3) -> Account:
    """Has the hours from 2 on, and models those from 10 on."""
    account = Account(start_cluster(nodes, "--retain-hours", 2, "--history-hours", 10, rank=2))
    for hour in range(12):
        account.send(hour)
    account.await_spans(2, 10)
    return account

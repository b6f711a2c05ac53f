"""Runs the main job on five nodes, kills one, and compares every hour's counts with what was sent.

    ./dev bench exact_hours LOGS... [--entries 20M] [--rate 300k] [--seed 1]

Real logs and a generated stream go in side by side, while readers check that versions never go backward.
"""

import argparse
import json
import subprocess
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pandas as pd  # type: ignore[import]

from promises.nemesis import Cluster, eventually, kill, start
from promises.transport import Transport
from support.trial import TIDECP

UNSURE_PORTS = 65_536
READERS = 20

Totals = Counter[tuple[int, str]]  # By the hour, and "count" or "unsure".


def totals_of(command: list[str]) -> Totals:
    """Sums the CSV that the command prints."""
    totals: Totals = Counter()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        for rows in pd.read_csv(process.stdout, usecols=["port", "ts", "count"], chunksize=1 << 20):
            sums = rows.groupby([rows.ts // 3600 * 3600, rows.port >= UNSURE_PORTS])["count"].sum()
            totals.update({(hour, "unsure" if unsure else "count"): it for (hour, unsure), it in sums.items()})
    return totals


def stored_totals(cluster: Cluster, url: str) -> Totals:
    query = json.dumps({"from": 0, "group_by": ["hour"], "limit": 10_000})
    reply = cluster.transport.request("POST", f"{url}/v1/query", query)
    rows = reply.json()["rows"] if reply.status == 200 else []
    return +Counter({(row["hour"], field): row[field] for row in rows for field in ("count", "unsure")})


def read(cluster: Cluster, first: int, done: threading.Event) -> int:
    """Asks the nodes in turn, and returns how many answered."""
    newest = answers = 0
    while not done.wait(0.1):
        first += 1
        reply = cluster.transport.get(f"{cluster.urls[first % len(cluster.urls)]}/v1/versions/latest")
        if reply.status == 200:
            assert reply.json()["version"] >= newest, "a version went backward"
            newest, answers = reply.json()["version"], answers + 1
    return answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", help="files or folders, each sent as a sensor of its own")
    parser.add_argument("--entries", default="20M")
    parser.add_argument("--rate", default="300k")
    parser.add_argument("--seed", default="1")
    options = parser.parse_args()
    stream = [str(TIDECP), "generate", "--entries", options.entries, "--seed", options.seed]
    sent = sum((totals_of([str(TIDECP), "ingest", "--dry-run", log]) for log in options.logs), totals_of(stream))
    done = threading.Event()
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), 5, ("--threads", 3), Transport())) as cluster,
        ThreadPoolExecutor(READERS) as pool,
    ):
        cluster.up()
        readers = [pool.submit(read, cluster, first, done) for first in range(READERS)]
        try:
            to = ["--url", ",".join(cluster.urls)]
            senders = [subprocess.Popen([*stream, *to, "--rate", options.rate])]
            eventually(
                "a tenth of the stream", lambda: 10 * stored_totals(cluster, cluster.urls[1]).total() > sent.total()
            )
            senders += [
                subprocess.Popen([TIDECP, "ingest", *to, "--sensor", f"logs-{i}", log])
                for i, log in enumerate(options.logs)
            ]
            kill(victims := cluster.nodes[:1])
            assert not any(sender.wait() for sender in senders), "a sender failed"
            start(victims)
            for url in cluster.urls:
                eventually(f"exact counts at {url}", lambda: stored_totals(cluster, url) == sent)  # noqa: B023
        finally:
            done.set()
        answers = sum(reader.result() for reader in readers)
    hours = len({hour for hour, _ in sent})
    print(f"{hours} hours with {sent.total()} flows are exact on all five nodes, after {answers} reads")


if __name__ == "__main__":
    main()

"""Runs releases of tidecp in turn on many kinds of load, and prints their speed, freshness and memory side by side.

    ./dev bench workloads old/tidecp build/tidecp --logs LOG_FOLDER

Each case has a fixed rate that release 0.3.0 sustains on one node of six threads, because a cluster that falls behind
makes fewer and larger rounds, and so seems to do more with each core. A run that fell behind is marked. The load comes
from build/tidecp, or from $TIDECP. All cases take about a quarter of an hour for each program.
"""

import argparse
import bisect
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import fit_streams
from promises.nemesis import Cluster
from promises.transport import Reply, Transport
from support.trial import run, tidecp
from tidecp._batch import encode

Columns = dict[str, NDArray[Any]]

# The cases that `tidecp bench` generates and audits, with its flags. All but the last have 400 readers.
GENERATED = {
    "rank-32": "--window 40M --timed-hours 3 --rate 500k",
    "rank-16": "--window 40M --timed-hours 3 --rate 500k --rank 16",
    "rank-128": "--window 20M --timed-hours 3 --rate 200k --rank 128",
    "no-retention": "--hours 8 --preload 56M --rate 500k --seconds 16 --readers 400",
    "five-minute-bins": "--window 30M --timed-hours 3 --rate 300k --scenario five-minute-bins",
    "backfill": "--window 40M --timed-hours 3 --rate 500k --scenario deep-backfill",
    "hot-destination": "--window 40M --timed-hours 3 --rate 500k --scenario hot-destination",
    "spoofed-flood": "--window 10M --timed-hours 3 --rate 100k --scenario spoofed-flood",
    "backlog": "--hours 8 --entries 120M --preload 0 --rate 0 --seconds 3600 --readers 0",
}
# The cases that this script makes and sends, with no readers and no retention.
REAL_LOGS = ("wide-logs", "long-logs")
GENERIC_MODES = {"generic-3-modes": 3, "generic-5-modes": 5}
CASES = (*GENERATED, *REAL_LOGS, *GENERIC_MODES)

SENT_ENTRIES = 12_000_000
PRELOADED_ENTRIES = 8_000_000
SENT_RATE = 300_000
BATCH_ENTRIES = 10_000
BATCHES_IN_FLIGHT = 128
POLL_SECONDS = 0.02
RETRY_SECONDS = 0.2
PATIENCE_SECONDS = 300
REPORT_SECONDS = 1.5  # Nodes report their counters about once a second.
MOST_LAG_SECONDS = 3  # A run whose median freshness is worse has fallen behind.


class RunError(Exception):
    """The run gave a wrong answer, or none."""


@dataclass(frozen=True)
class Figures:
    seconds: float
    entries_per_core_second: float
    p50: float
    p99: float
    peak_bytes: float
    nonzeros: int
    fit: float


def run_generated(options: argparse.Namespace, case: str, server: Path) -> Figures:
    flags: list[object] = [*GENERATED[case].split(), "--nodes", options.nodes, "--threads", options.threads]
    flags += ["--seed", options.seed, "--server", server, "--json", "-"]
    # Releases up to 0.3.0 have a flag for loading a backlog, and get it.
    if case == "backlog" and b"--bulk-load" in subprocess.check_output([server.resolve(), "up", "--help"]):
        flags += ["--", "--bulk-load"]
    done = run("bench", *flags)
    if done.returncode != 0:
        raise RunError(json.loads(done.stdout)["faults"][0] if done.stdout else done.stderr[-300:])
    report = json.loads(done.stdout)
    load, nodes, audit = report["load"], report["server"], report["audit"]
    return Figures(
        seconds=load["seconds"],
        entries_per_core_second=nodes["entries_per_core_second"],
        p50=load["freshness"]["p50"],
        p99=load["freshness"]["p99"],
        peak_bytes=nodes["peak_memory_bytes_per_nonzero"] * audit["nonzeros"],
        nonzeros=audit["nonzeros"],
        fit=audit["fit"],
    )


@dataclass(frozen=True)
class Tensor:
    columns: Columns
    nonzeros: int
    flags: tuple[object, ...] = ()


def distinct(labels: list[NDArray[Any]]) -> int:
    ordered = np.stack(labels)[:, np.lexsort(labels)]
    return 1 + int(np.any(ordered[:, 1:] != ordered[:, :-1], axis=0).sum())


def real_logs(options: argparse.Namespace, kind: str) -> Tensor:
    with tempfile.NamedTemporaryFile("w") as file:
        print(tidecp("ingest", "--dry-run", options.logs), end="", file=file, flush=True)
        times, src, dst, port, _ = fit_streams.flows_in_order(kind, SENT_ENTRIES, options.seed, Path(file.name))
    columns = {"src": src, "dst": dst, "port": port, "ts": fit_streams.START + times}
    return Tensor(columns, distinct([src, dst, port, times // 3600]))


def generic(options: argparse.Namespace, modes: int) -> Tensor:
    """Overlapping communities with fractional values. The last mode has 2,880 labels, which arrive in order."""
    times, src, dst, port, counts = fit_streams.flows_in_order("communities", SENT_ENTRIES, options.seed, None)
    rng = np.random.default_rng(options.seed)
    labels = [*[src, dst, port, rng.geometric(0.5, len(src))][: modes - 1], times // 30]
    columns: Columns = {f"mode{number}": column for number, column in enumerate(labels, 1)}
    columns["value"] = counts * rng.uniform(0.5, 1.5, len(counts))
    return Tensor(columns, distinct(labels), ("--modes", modes))


class Feed:
    """Sends a tensor's batches to the nodes in turn, and notes when each version is first seen."""

    def __init__(self, cluster: Cluster, columns: Columns) -> None:
        self._cluster = cluster
        self._columns = columns
        self._modes = cluster.describe()["modes"]
        self._versions, self._seen_at = [0], [0.0]

    def latest(self) -> Reply:
        return self._cluster.transport.get(f"{self._cluster.urls[-1]}/v1/versions/latest")

    def total(self, figure: str) -> float:
        return float(sum(node[figure] for node in self._cluster.describe()["nodes"]))

    def send(self, first: int, end: int, rate: float) -> list[float]:
        """Returns for each batch the seconds from when it was due until a version that covers it was seen."""
        firsts, start = range(first, end, BATCH_ENTRIES), time.monotonic()
        dues = [start + (it - first) / rate for it in firsts]
        with ThreadPoolExecutor(BATCHES_IN_FLIGHT) as pool:
            acks = [pool.submit(self._send_batch, *it) for it in zip(firsts, dues, strict=True)]
            while not all(ack.done() for ack in acks) or self._versions[-1] < max(ack.result() for ack in acks):
                if time.monotonic() > start + PATIENCE_SECONDS:
                    raise RunError(f"not published in {PATIENCE_SECONDS} s")
                time.sleep(POLL_SECONDS)
                if (reply := self.latest()).status == 200:
                    self._versions.append(reply.json()["version"])
                    self._seen_at.append(reply.end)
        covered_at = [self._seen_at[bisect.bisect_left(self._versions, ack.result())] for ack in acks]
        return [covered - due for covered, due in zip(covered_at, dues, strict=True)]

    def _send_batch(self, first: int, due: float) -> int:
        """Returns the first version that will cover the batch."""
        body = encode({name: it[first : first + BATCH_ENTRIES] for name, it in self._columns.items()}, self._modes)
        seq, urls = first // BATCH_ENTRIES, self._cluster.urls
        time.sleep(max(0, due - time.monotonic()))
        while time.monotonic() < due + PATIENCE_SECONDS:
            reply = self._cluster.transport.request("PUT", f"{urls[seq % len(urls)]}/v1/batches/load/{seq}", body)
            if reply.status == 200:
                return int(reply.json()["version"])
            if reply.status == 400:
                raise RunError(reply.text)
            time.sleep(RETRY_SECONDS)
        raise RunError(f"batch {seq} was not acknowledged in {PATIENCE_SECONDS} s")


def run_sent(options: argparse.Namespace, tensor: Tensor, server: Path) -> Figures:
    entries = len(next(iter(tensor.columns.values())))
    flags = ("--rank", 32, "--threads", options.threads, *tensor.flags)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(server.resolve(), Path(folder), options.nodes, flags, Transport())) as cluster,
    ):
        cluster.up()
        feed = Feed(cluster, tensor.columns)
        feed.send(0, PRELOADED_ENTRIES, float("inf"))
        time.sleep(REPORT_SECONDS)
        cpu_before, start = feed.total("cpu_seconds"), time.monotonic()
        p50, p99 = np.percentile(feed.send(PRELOADED_ENTRIES, entries, SENT_RATE), [50, 99])
        seconds = time.monotonic() - start
        time.sleep(REPORT_SECONDS)
        speed = (entries - PRELOADED_ENTRIES) / (feed.total("cpu_seconds") - cpu_before)
        latest = feed.latest().json()
        if latest["nonzeros"] != tensor.nonzeros:
            raise RunError(f"{latest['nonzeros']} nonzeros, and not {tensor.nonzeros}")
        return Figures(seconds, speed, p50, p99, feed.total("peak_memory_bytes"), tensor.nonzeros, latest["fit"])


def cells_of(case: str, it: Figures) -> str:
    behind = " (fell behind)" if case != "backlog" and it.p50 > MOST_LAG_SECONDS else ""
    return (
        f"{it.nonzeros / 1e6:.1f}M | {it.seconds:.1f} | {it.entries_per_core_second:,.0f}{behind} | {it.p50:.2f}"
        f" | {it.p99:.2f} | {it.peak_bytes / 1e6:,.0f} | {it.fit:.4f}"
    )


def compare(options: argparse.Namespace, case: str) -> bool:
    """Prints a row for each run, and returns whether all passed their checks."""
    tensor, passed = None, True
    if case not in GENERATED:
        tensor = real_logs(options, case) if case in REAL_LOGS else generic(options, GENERIC_MODES[case])
    for server in options.programs * options.repeats:
        try:
            figures = run_sent(options, tensor, server) if tensor else run_generated(options, case, server)
            cells = cells_of(case, figures)
        except RunError as error:
            cells, passed = f"FAILED: {error!r}", False
        print(f"| {case} | {server} | {cells} |", flush=True)
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+", help="the tidecp programs that the nodes run")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--logs", help="a folder of real flow logs, which fit_streams.py enlarges")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=6, help="of each node")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    if not options.logs and set(options.cases) & set(REAL_LOGS):
        parser.error("the cases of real logs need --logs; or leave them out with --cases")

    print("| Case | Program | Nonzeros | Seconds | Entries/s a core | p50, s | p99, s | Peak memory, MB | Fit |")
    print("|---" * 9 + "|", flush=True)
    passed = [compare(options, case) for case in options.cases]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()

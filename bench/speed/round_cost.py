"""Measures the bytes and the time of a round on two tensors, one ten times the other, for the very same batches.

    ./dev bench round_cost build/tidecp [--nodes 9] [--entries 100000000] [--batch-entries 50000]

Both clusters hold the standard stream up to the same entry, the smaller only its last tenth. Batches are then sent one
at a time, so that each makes one round. Rounds that met a refresh are left out, since a refresh's rows go with them.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BATCHES = 60


def get(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=60) as reply:
        return json.load(reply)


@contextmanager
def cluster(options: argparse.Namespace) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder:
        flags = f"up --nodes {options.nodes} --threads {options.threads} --port {options.port} --dir {folder}"
        with subprocess.Popen(
            [options.binary, *flags.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as up:
            try:
                while not (manifest := Path(folder, "cluster.json")).exists():
                    if up.poll() is not None:
                        raise SystemExit("the cluster did not start")
                    time.sleep(0.2)
                yield json.loads(manifest.read_text())["nodes"][0]["url"]
            finally:
                up.terminate()


def send(options: argparse.Namespace, url: str, first: int, end: int) -> None:
    flags = f"--entries {options.entries + BATCHES * options.batch_entries} --batch-entries {options.batch_entries}"
    flags += f" --seed {options.seed} --from {first} --to {end} --url {url}"
    subprocess.run([options.binary, "generate", *flags.split()], check=True, capture_output=True)
    while get(url + "/v1/versions/latest")["staleness"]["batches_behind"] > 0:
        time.sleep(0.02)


def counters(url: str) -> dict[str, float]:
    nodes = get(url + "/v1/cluster")["nodes"]
    sums = {name: sum(node[name] for node in nodes) for name in ("round_bytes_sent", "background_cpu_seconds")}
    return sums | {name: max(node[name] for node in nodes) for name in ("rounds", "refreshes", "round_seconds")}


def quiet_counters(url: str) -> dict[str, float]:
    """Waits for the background to fall idle."""
    before = counters(url)
    while True:
        time.sleep(0.15)
        now = counters(url)
        if now["background_cpu_seconds"] - before["background_cpu_seconds"] < 0.005:
            return now
        before = now


def measure(options: argparse.Namespace, first: int) -> tuple[float, float]:
    with cluster(options) as url:
        send(options, url, first, options.entries)
        nonzeros = get(url + "/v1/versions/latest")["nonzeros"]
        rounds = []
        before = quiet_counters(url)
        for batch in range(BATCHES):
            start = options.entries + batch * options.batch_entries
            send(options, url, start, start + options.batch_entries)
            after = quiet_counters(url)
            cost = {name: after[name] - before[name] for name in after}
            if cost["rounds"] == 1 and cost["refreshes"] == 0:
                rounds.append(cost)
            before = after
    megabytes = statistics.median(cost["round_bytes_sent"] / 1e6 for cost in rounds)
    milliseconds = statistics.median(cost["round_seconds"] * 1e3 for cost in rounds)
    print(f"{nonzeros} nonzeros: {megabytes:.2f} MB and {milliseconds:.1f} ms, the medians of {len(rounds)} rounds")
    return megabytes, milliseconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    defaults = {"nodes": 9, "threads": 2, "port": 7000, "seed": 1, "entries": 100_000_000, "batch-entries": 50_000}
    for name, default in defaults.items():
        parser.add_argument("--" + name, type=int, default=default)
    options = parser.parse_args()
    small = measure(options, options.entries * 9 // 10)
    large = measure(options, 0)
    print(f"a tenfold tensor: {large[0] / small[0]:.2f} times the bytes, {large[1] / small[1]:.2f} times the time")


if __name__ == "__main__":
    main()

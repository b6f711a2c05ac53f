"""The disk that a cell takes, with all redundancy, during a bulk load and under the feed that follows it.

Usage: disk.py BINARY [--nodes 9] [--entries 300000000] [-- flags for tidecp up]

Every figure is over the cells that the window has when the load ends, since the disks are sized for those.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

Usage = Counter[str]


def usage_by_kind(nodes: list[dict[str, Any]]) -> Usage:
    usage: Usage = Counter()
    for path in (path for node in nodes for path in Path(node["dir"]).iterdir()):
        with suppress(FileNotFoundError):
            usage[path.name.partition("-")[0] + path.suffix] += path.stat().st_blocks * 512
    return usage


def cpu_seconds(nodes: list[dict[str, Any]]) -> float:
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def latest_version(url: str) -> Any:
    with suppress(OSError), urllib.request.urlopen(url + "/v1/versions/latest") as reply:
        return json.load(reply)
    return {}


def watch(nodes: list[dict[str, Any]], is_over: Callable[[], bool]) -> list[Usage]:
    samples = [usage_by_kind(nodes)]
    while not is_over():
        time.sleep(0.25)
        samples.append(usage_by_kind(nodes))
    return samples


def report(name: str, usage: Usage, cells: int) -> None:
    kinds = ", ".join(f"{kind} {size / cells:.1f}" for kind, size in usage.most_common() if size > 0.05 * cells)
    print(f"{name}: {usage.total() / cells:.1f} bytes a cell ({kinds})", flush=True)


def measure(nodes: list[dict[str, Any]], options: argparse.Namespace) -> None:
    """The stream has one hour more than the load, for the feed."""
    stream = ["--entries", options.entries * (options.hours + 1) // options.hours, "--hours", options.hours + 1]
    generate = [options.binary, "generate", "--url", ",".join(node["url"] for node in nodes), *map(str, stream)]
    generate += ["--seed", str(options.seed)]
    began = time.monotonic()
    with subprocess.Popen([*generate, "--to", str(options.entries)], stdout=subprocess.PIPE) as loader:
        load = watch(nodes, lambda: loader.poll() is not None)
        promised = int(json.loads(loader.communicate()[0])["version"])
    load += watch(nodes, lambda: int(latest_version(nodes[0]["url"]).get("version", 0)) >= promised)
    cells = int(latest_version(nodes[0]["url"])["nonzeros"])
    print(f"{cells / 1e6:.0f}M cells after {time.monotonic() - began:.0f} s and {cpu_seconds(nodes):.0f} CPU-seconds")
    report("the load's peak", max(load, key=Counter.total), cells)
    report("its end", load[-1], cells)
    feed = [*generate, "--from", str(options.entries), "--rate", str(options.rate)]
    with subprocess.Popen(feed, stdout=subprocess.DEVNULL) as feeder:
        stream_usage = watch(nodes, lambda: feeder.poll() is not None)
    report("the next hour's peak", max(stream_usage, key=Counter.total), cells)
    report("its end", stream_usage[-1], cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--entries", type=int, default=300_000_000)
    parser.add_argument("--hours", type=int, default=24, help="that those span")
    parser.add_argument("--retain-hours", type=int, default=24)
    parser.add_argument("--rate", type=int, default=500_000, help="entries a second after the load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("up_flags", nargs="*")
    options = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--nodes", options.nodes, "--threads", options.threads, "--dir", folder, "--port", options.port]
        flags += ["--retain-hours", options.retain_hours, *options.up_flags]
        with subprocess.Popen([options.binary, "up", *map(str, flags)], stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout is not None
                up.stdout.readline()
                measure(json.loads(Path(folder, "cluster.json").read_text())["nodes"], options)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()

"""Loads a new `tidecp up` cluster, has it write a checkpoint, and cuts off a largest minority under load.

    ./dev bench minority_cut DIR/cluster.json --preload 20000000 --rate 100000

The load is `tidecp bench`, which fails if anything acknowledged is lost. The checkpoint is the repair after one node
loses its disk. The minority includes the leader. It is stopped, not killed, so that it falls silent as behind a
partition, and is resumed at the end. For a cluster with credentials, set TIDECP_TOKEN and TIDECP_CA_FILE.
"""

import argparse
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 300
LOAD_SECONDS = 20
SECONDS_BEFORE_CUT = 10
CLIENT_NODES = 32
TRUST = ssl.create_default_context(cafile=os.environ.get("TIDECP_CA_FILE"))
HEADERS = {"Authorization": "Bearer " + os.environ.get("TIDECP_TOKEN", "none")}


def insist(urls: list[str], path: str, deadline: float) -> Any:
    """Asks one node after another until one answers."""
    while time.monotonic() < deadline:
        try:
            request = urllib.request.Request(random.choice(urls) + path, headers=HEADERS)
            with urllib.request.urlopen(request, timeout=25, context=TRUST) as reply:
                return json.load(reply)
        except OSError:
            time.sleep(0.2)
    sys.exit(f"nothing new at {path} in {PATIENCE_SECONDS} s")


def time_recovery(survivors: list[str]) -> None:
    start = time.monotonic()
    deadline = start + PATIENCE_SECONDS
    # Only a new leader lets this answer, so any later version is the survivors' work.
    last = insist(survivors, "/v1/versions/latest", deadline)
    print(f"reading again after {time.monotonic() - start:.1f} s", flush=True)
    while (first := insist(survivors, "/v1/versions/latest", deadline))["version"] <= last["version"]:
        time.sleep(0.2)
    print(
        f"publishing again after {time.monotonic() - start:.1f} s;",
        f"{last['nonzeros']} nonzeros at fit {last['fit']:.4f}, then {first['nonzeros']} at {first['fit']:.4f}",
        flush=True,
    )


def await_timed_load(bench: "subprocess.Popen[str]") -> None:
    """Passes the benchmark's log on, and returns once its preload is over."""
    assert bench.stderr is not None
    for line in bench.stderr:
        sys.stderr.write(line)
        if " sending " in line:
            threading.Thread(target=sys.stderr.writelines, args=[bench.stderr], daemon=True).start()
            return
    sys.exit("the benchmark ended before its timed load")


def status(urls: list[str]) -> Any:
    return insist(urls[:1], "/v1/cluster", time.monotonic() + PATIENCE_SECONDS)


def bench_command(program: str, urls: list[str], flags: list[str]) -> list[str]:
    # By a name that the cluster does not list, or the benchmark would adopt all its nodes.
    return [program, "bench", "--url", ",".join(urls[:CLIENT_NODES]).replace("127.0.0.1", "localhost"), *flags]


def print_traffic(cluster: Any, entries: int, seconds: float) -> None:
    lanes = {
        lane: sum(node[f"{lane}_bytes_sent"] for node in cluster["nodes"]) for lane in ("control", "round", "bulk")
    }
    leader = next(node for node in cluster["nodes"] if node["url"] == cluster["leader"])
    print(
        "bytes an entry, with the preload:",
        ", ".join(f"{lane} {sent / entries:.0f}" for lane, sent in lanes.items()) + ";",
        f"the leader sent {leader['control_bytes_sent'] / seconds / 1e6:.2f} MB/s of control",
        flush=True,
    )


def used_gigabytes() -> float:
    fields = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return (int(fields["MemTotal:"]) - int(fields["MemAvailable:"])) / 1e6


def lose_disk(node: Any) -> "subprocess.Popen[bytes]":
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(node["dir"])
    with open(node["dir"] + ".log", "a") as log:
        restarted = subprocess.Popen(node["argv"], stdout=log, stderr=log)
    node["pid"] = restarted.pid
    return restarted


def time_checkpoint(urls: list[str], before: Any) -> None:
    start = time.monotonic()
    used = [used_gigabytes()]
    while status(urls)["nodes"][0].get("checkpoints", 0) <= before["nodes"][0]["checkpoints"]:
        if time.monotonic() > start + PATIENCE_SECONDS:
            sys.exit(f"no checkpoint in {PATIENCE_SECONDS} s; the machine used up to {max(used):.0f} GB")
        used.append(used_gigabytes())
        time.sleep(1)
    print(
        f"a checkpoint was recorded {time.monotonic() - start:.1f} s after a disk was lost;",
        f"the machine went from {used[0]:.1f} GB to at most {max(used):.1f}",
        flush=True,
    )


def cut(nodes: list[Any], flags: list[str]) -> int:
    pids = {node["url"]: node["pid"] for node in nodes}
    leader = status(list(pids))["leader"]
    others = [url for url in pids if url != leader]
    random.Random(1).shuffle(others)
    count = (len(pids) - 1) // 2 - 1
    silenced, survivors = [leader, *others[:count]], others[count:]
    bench = subprocess.Popen(bench_command(nodes[0]["argv"][0], survivors, flags), stderr=subprocess.PIPE, text=True)
    try:
        await_timed_load(bench)
        time.sleep(SECONDS_BEFORE_CUT)
        if status(list(pids))["leader"] != leader:
            sys.exit("the leader changed before the cut")
        print(f"silencing {len(silenced)} of {len(pids)} nodes", flush=True)
        for url in silenced:
            os.kill(pids[url], signal.SIGSTOP)
        time_recovery(survivors[:CLIENT_NODES])
        return bench.wait()
    finally:
        bench.terminate()
        for url in silenced:
            os.kill(pids[url], signal.SIGCONT)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("manifest", type=Path)
    parser.add_argument("--preload", type=int, required=True, help="entries, a multiple of 10,000")
    parser.add_argument("--rate", type=int, required=True, help="entries a second, a multiple of 500")
    options = parser.parse_args()
    nodes = json.loads(options.manifest.read_text())["nodes"]
    urls = [node["url"] for node in nodes]
    timed = options.rate * LOAD_SECONDS
    flags = f"--entries {options.preload + 2 * timed} --rate {options.rate} --seconds {LOAD_SECONDS}".split()
    flags += ["--patience", str(PATIENCE_SECONDS)]

    preload = ["--preload", str(options.preload), "--concurrency", "1024"]
    start = time.monotonic()
    subprocess.run(bench_command(nodes[0]["argv"][0], urls, flags + preload), check=True)
    before = status(urls)
    print_traffic(before, options.preload + timed, time.monotonic() - start)
    restarted = lose_disk(next(node for node in reversed(nodes) if node["url"] != before["leader"]))
    try:
        time_checkpoint(urls, before)
        return cut(nodes, [*flags, "--from", str(options.preload + timed), "--preload", "0"])
    finally:
        restarted.terminate()
        restarted.wait()


if __name__ == "__main__":
    sys.exit(main())

"""Loads a new cluster, fails some nodes under a stream, and prints where the time of each failover went.

    ./dev bench failover --nodes 5 kill:1 freeze:1:leader kill:2

A fault is `kill`, `freeze` or `cut`, the number of neighbouring nodes or `zone`, and perhaps `leader`, to include that
node. `restart:all` kills every node and starts it again at once. A frozen process is silent, but its kernel still
answers. A cut parts the nodes from the others, though not from clients, and needs root. The stream is `tidecp bench`,
which sends to all nodes and audits the result. The nodes come back before the next fault. Unknown flags go to every
node.
"""

import argparse
import json
import re
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from datetime import datetime
from pathlib import Path

from promises.hosts import HostCluster, cut, private_network
from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from promises.transport import Transport

ZONES = 3
SECONDS_BEFORE_FAULT = 5
PHASES = re.compile("leads in term|computing on|rebuil|replaying|publishing again|old periods|copied|refusing|are lost")


def latest(cluster: Cluster, node: Node, part: str = "") -> Json:
    def attempt() -> Json | None:
        reply = cluster.transport.get(f"{node.url}/v1/versions/latest{part}")
        return reply.json() if reply.status == 200 else None

    return eventually("the latest version", attempt, patience=600)


def component_ids(cluster: Cluster, node: Node) -> set[int]:
    return {it["id"] for it in latest(cluster, node, "/components?top=1")["components"]}


def await_balance(cluster: Cluster) -> None:
    def is_even() -> bool:
        cells = [entry["nonzeros"] for entry in cluster.describe()["nodes"]]
        return bool(cells) and max(cells) * len(cells) < 1.15 * sum(cells)

    cluster.await_repair()
    eventually("all batches", lambda: not latest(cluster, cluster.nodes[0])["staleness"]["batches_behind"], 600)
    eventually("even shares", is_even, patience=600, pause=1)


def count_unsealed(cluster: Cluster) -> int:
    """Release 0.5.0 seals nothing, so it has nothing to wait for."""
    return sum(it["nonzeros"] - it.get("sealed_nonzeros", it["nonzeros"]) for it in cluster.describe()["nodes"])


def choose_victims(cluster: Cluster, count: str, with_leader: bool) -> list[Node]:
    nodes = cluster.nodes
    if count == "all":
        return list(nodes)
    first = nodes.index(cluster.leader()) + (0 if with_leader else 1)
    if count == "zone":
        return nodes[first % ZONES :: ZONES]
    return [nodes[(first + i) % len(nodes)] for i in range(int(count))]


def print_phases(survivors: list[Node], since: float) -> None:
    lines = [line.split(" ", 2) for node in survivors for line in node.log.read_text().splitlines()]
    for stamp, _, text in sorted(line for line in lines if PHASES.search(line[-1])):
        if (seconds := datetime.fromisoformat(stamp).timestamp() - since) > 0:
            print(f"  {seconds:5.2f} s  {text}")


def strike(cluster: Cluster, manner: str, victims: list[Node]) -> None:
    if manner == "cut":
        assert isinstance(cluster, HostCluster)
        others = [host for host in cluster.hosts if host not in victims]
        cut(others, [host for host in cluster.hosts if host in victims])
    elif manner == "restart":
        kill(victims)
        start(victims)
    else:
        for node in victims:
            node.signal({"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}[manner])


def fail(cluster: Cluster, fault: str, bench: list[object]) -> None:
    manner, count, *leader = fault.split(":")
    victims = choose_victims(cluster, count, bool(leader))
    survivors = [node for node in cluster.nodes if node not in victims] or victims
    argv = [*map(str, bench), "--url", ",".join(cluster.urls), "--json"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        assert load.stderr is not None
        next(line for line in load.stderr if " sending " in line)
        time.sleep(SECONDS_BEFORE_FAULT)
        before = component_ids(cluster, survivors[0])
        cells = latest(cluster, survivors[0])["nonzeros"]
        failed_at = time.time()
        strike(cluster, manner, victims)
        output, errors = load.communicate()
    assert load.returncode == 0, errors
    figures = json.loads(output)
    kept = before & component_ids(cluster, survivors[0])
    print(
        f"{fault} at {cells / 1e6:.0f}M nonzeros: worst freshness {figures['load']['freshness']['worst']:.1f} s,",
        f"slowest read {figures['reads']['seconds']['worst']:.1f} s,",
        f"{figures['load']['refusals']} refusals, {len(kept)} of {len(before)} ids kept",
    )
    print_phases(survivors, failed_at)
    if manner == "restart":
        return
    kill(victims)
    if isinstance(cluster, HostCluster):
        cluster.heal()
    start(victims)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+")
    parser.add_argument("--server", type=Path, default=Path("build/tidecp"))
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--zones", action="store_true", help=f"tell the nodes that they are in {ZONES} zones")
    parser.add_argument("--preload", type=int, default=90_000_000, help="entries, which make two thirds as many cells")
    parser.add_argument("--hour-entries", type=int, default=12_000_000)
    parser.add_argument("--rate", type=int, default=300_000)
    parser.add_argument("--seconds", type=int, default=20, help="of the stream, for each fault")
    parser.add_argument("--dir", type=Path, help="an empty folder, which is kept")
    options, node_flags = parser.parse_known_args()
    each = options.rate * options.seconds
    hours = (options.preload + each * len(options.faults)) // options.hour_entries + 1
    stream = ["--entries", hours * options.hour_entries, "--hours", hours]
    flags = ["--threads", options.threads, *node_flags]
    zones = ZONES if options.zones else 0
    with ExitStack() as stack:
        folder = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster: Cluster
        if any(fault.startswith("cut") for fault in options.faults):
            stack.enter_context(private_network())
            cluster = HostCluster(options.server, folder, options.nodes, flags, with_disks=False, zones=zones)
            stream += ["--token-file", cluster.keys / "admin.token", "--ca-file", cluster.keys / "ca.pem"]
        else:
            flags += ["--zones", zones] if zones else []
            cluster = Cluster(options.server, folder, options.nodes, flags, Transport())
        stack.enter_context(closing(cluster)).up()
        preload = [options.server, "generate", "--url", ",".join(cluster.urls), *stream, "--to", options.preload]
        subprocess.run([*map(str, preload)], check=True, capture_output=True)
        bench = [options.server, "bench", *stream, "--preload", 0, "--rate", options.rate, "--seconds", options.seconds]
        for done, fault in enumerate(options.faults):
            await_balance(cluster)
            if done == 0:
                eventually("the load to be sealed", lambda: count_unsealed(cluster) < 2 * int(options.hour_entries))
            fail(cluster, fault, [*bench, "--from", options.preload + done * each])


if __name__ == "__main__":
    main()

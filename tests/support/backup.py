"""Backups, restores and copies of a cluster."""

import re
import subprocess
from collections.abc import Callable
from pathlib import Path

from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from support.findings import START
from support.machines import Machines
from support.trial import ROOT, run, tidecp


def found_anew(cluster: Cluster, node: Node) -> None:
    """Its machine becomes a cluster of one, at the same URL."""
    kill([node])
    node.wipe()
    node.set_flag("--peers", f"127.0.0.1:{node.argv[node.argv.index('--peer-port') + 1]}")
    node.start()
    cluster.found(node)


def refusal(command: str, cluster: Cluster, folder: Path) -> str:
    outcome = run(command, "--url", cluster.urls[0], folder)
    assert outcome.returncode == 1, outcome.stdout
    return outcome.stderr


def latest(cluster: Cluster, part: str = "") -> Json | None:
    reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest{part}")
    return reply.json() if reply.status == 200 else None


def await_complaint(cluster: Cluster) -> None:
    def complains() -> bool:
        reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest")
        assert reply.status != 200, "the restore was not seen"
        return "copied or restored" in reply.text

    eventually("the restore to be seen", complains)


def resume(cluster: Cluster) -> Json:
    """Returns the first `latest` that can be read."""
    await_complaint(cluster)
    tidecp("resume", "--url", cluster.urls[0])
    return eventually("a version", lambda: latest(cluster))


def while_stopped(cluster: Cluster, action: Callable[[Node], object]) -> None:
    kill(cluster.nodes)
    for node in cluster.nodes:
        action(node)
    start(cluster.nodes)


def backup_of(node: Node) -> Path:
    return node.folder.with_suffix(".backup") / "tidecp"


def follow(block: str, node: Node) -> None:
    """Runs the manual's lines on the node's folder. The caller stops, starts and resumes the nodes."""
    backup_of(node).parent.mkdir(exist_ok=True)
    paths = {"/var/lib/tidecp": node.folder, "/backup": backup_of(node).parent}
    script = re.sub("|".join(paths), lambda found: str(paths[found[0]]), block)
    stubs = 'sudo() { "$@"; }; systemctl() { :; }; tidecp() { :; }\n'
    subprocess.run(["sh", "-ec", stubs + script], check=True)


def manual(number: int) -> Callable[[Node], None]:
    section = (ROOT / "docs" / "operations.md").read_text().partition("\n## Backup and restore")[2]
    block = re.findall(r"```sh\n(.*?)```", section, re.S)[number]
    return lambda node: follow(block, node)


back_up, restore = manual(0), manual(1)


ROW = {"src": ["192.0.2.1"], "dst": ["192.0.2.2"], "port": [80], "ts": [START]}


def retire(machines: Machines, nodes: list[Node], node: Node) -> None:
    (number,) = (it["id"] for it in machines.describe(node)["nodes"] if it["url"] == node.url)
    nodes.remove(node)
    tidecp("members", "--url", nodes[0].url, "remove", number)
    kill([node])

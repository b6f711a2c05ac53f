"""Keys, tokens and the clients that use them."""

import json
import os
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from promises.nemesis import Cluster, Node, eventually
from promises.record import Json
from promises.transport import Reply, Transport
from promises.workload import FIRST_HOUR
from support.api import ask
from support.trial import TIDECP, StartCluster, run, tidecp
from tidecp import Client


def port_scan(source: str, target: str, ports: int = 100, first: int = 1) -> str:
    return "".join(f"{source},{target},{port},{FIRST_HOUR},1\n" for port in range(first, first + ports))


def await_findings(cluster: Cluster, count: int) -> list[Json]:
    def listed() -> list[Json] | None:
        found = ask(cluster, "GET", "/v1/versions/latest/findings").json().get("findings", [])
        return found if len(found) == count else None

    return eventually(f"{count} findings", listed)


def make_keys(folder: Path) -> Path:
    tidecp("keys", "--dir", folder, "--host", "127.0.0.1")
    return folder


def transport_for(keys: Path, role: str | None) -> Transport:
    return Transport((keys / f"{role}.token").read_text().strip() if role else None, keys / "ca.pem")


PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP.with_name("tidecp_previous")))


def client_for(cluster: Cluster, keys: Path, site: str, role: str) -> Client:
    admin = Client(cluster.urls, token=(keys / "admin.token").read_text(), ca_file=keys / "ca.pem")
    (keys / f"{site}.token").write_text(token := admin.add_token(site, role, sites=[site]))
    return Client(cluster.urls, token=token, ca_file=keys / "ca.pem")


class Secured:
    def __init__(self, start_cluster: StartCluster, folder: Path, *flags: object, nodes: int = 3) -> None:
        self.keys = make_keys(folder / "keys")
        self.cluster = start_cluster(
            nodes, "--credentials", self.keys, *flags, transport=transport_for(self.keys, "admin")
        )

    @property
    def as_admin(self) -> tuple[object, ...]:
        urls = ",".join(node.url for node in self.cluster.running())
        return "--url", urls, "--ca-file", self.keys / "ca.pem", "--token-file", self.keys / "admin.token"

    def add(self, name: str, role: str) -> str:
        secret = tidecp("tokens", "add", name, "--role", role, *self.as_admin).strip()
        self.await_everywhere(secret, 200)
        return secret

    def request(self, secret: str, node: Node, method: str, path: str, body: str | bytes | None = None) -> Reply:
        return Transport(secret, self.keys / "ca.pem").request(method, node.url + path, body)

    def ask(self, secret: str, method: str, path: str, body: str | bytes | None = None, node: int = 0) -> Reply:
        def attempt() -> Reply | None:
            reply = self.request(secret, self.cluster.nodes[node], method, path, body)
            return reply if 200 <= reply.status < 500 else None

        return eventually(f"an answer to {path}", attempt)

    def await_everywhere(self, secret: str, status: int) -> None:
        def agree() -> bool:
            return all(self.request(secret, it, "GET", "/v1/whoami").status == status for it in self.cluster.running())

        eventually(f"{status} from every node", agree)

    def states(self) -> dict[str, str]:
        return {line.split()[0]: line.split()[2] for line in tidecp("tokens", "list", *self.as_admin).splitlines()[1:]}

    def audit(self, *flags: str) -> list[Json]:
        def whole() -> CompletedProcess[str] | None:
            done = run("audit", *self.as_admin, *flags)
            return done if done.returncode == 0 else None

        return [json.loads(line) for line in eventually("every node's log", whole).stdout.splitlines()]


@pytest.fixture
def secured(start_cluster: StartCluster, tmp_path: Path) -> Secured:
    return Secured(start_cluster, tmp_path)

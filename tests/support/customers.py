"""A provider's cluster with customers, and the walk of every route."""

import json
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from urllib.parse import quote

from promises.nemesis import eventually
from promises.record import Json
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER
from support.access import Secured
from support.trial import StartCluster

Row = tuple[str, str, int, int, int]  # Its source, destination, port, hour from the first, and count.


def beacon(source: str, server: str, flows: int = 12, hours: Iterable[int] = range(6)) -> list[Row]:
    return [(source, server, 8443, hour, flows) for hour in hours]


class Customers:
    """Each site has an analyst's token of its own name."""

    def __init__(self, start_cluster: StartCluster, folder: Path, table: str, *flags: object, nodes: int = 1) -> None:
        self.secured = Secured(start_cluster, folder, *flags, nodes=nodes)
        self.tokens = {"admin": (self.secured.keys / "admin.token").read_text().strip()}
        self.batches = 0
        self.get("admin", "/v1/networks", table, "PUT")
        for site in ("north", "south"):
            self.add_token(site, "analyst", site)

    def add_token(self, name: str, role: str, site: str) -> None:
        self.tokens[name] = self.get("admin", f"/v1/tokens/{name}?role={role}&site={site}", method="POST")["token"]
        self.secured.await_everywhere(self.tokens[name], 200)

    def ask(self, who: str, method: str, path: str, body: object = None, node: int = 0) -> Reply:
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        return self.secured.ask(self.tokens[who], method, path, text, node)

    def get(self, who: str, path: str, body: object = None, method: str = "GET") -> Json:
        reply = self.ask(who, method, path, body)
        assert reply.status == 200, reply.text
        return reply.json()

    def send(self, site: str, rows: Iterable[Row], who: str = "admin") -> None:
        lines = "".join(f"{src},{dst},{port},{FIRST_HOUR + 3600 * hour},{n}\n" for src, dst, port, hour, n in rows)
        query = f"?site={site}" if site else ""
        self.get(who, f"/v1/batches/{site or 'core'}/{self.batches}{query}", f"{HEADER}\n{lines}", "PUT")
        self.batches += 1

    def findings(self, who: str = "admin", query: str = "") -> list[Json]:
        """Once a full survey has seen every batch."""

        def surveyed() -> Json | None:
            page = self.ask(who, "GET", f"/v1/versions/latest/findings?top=1024&{query}").json()
            return page if page.get("surveyed_batches") == self.batches else None

        return list(eventually("a full survey", surveyed)["findings"])


def every_route(secured: Secured, values: Mapping[str, Sequence[object]]) -> Iterator[tuple[str, str, str]]:
    """Each method, pattern and path. A node lists its routes in its metrics, so a later one is walked too."""
    admin = (secured.keys / "admin.token").read_text().strip()
    metrics = secured.ask(admin, "GET", "/metrics").text
    patterns = set(re.findall(r'tidecp_http_requests_total\{route="(/v1/[^"]*)"', metrics)) | {"/metrics"}
    assert len(patterns) > 45
    for pattern in sorted(patterns):
        paths = [pattern]
        for name, fixed in re.findall(r"\{(\w+)(=\w+)?\}", pattern):
            texts = [fixed[1:]] if fixed else values.get(name, [1])
            paths = [it.replace(f"{{{name}{fixed}}}", quote(str(text))) for it in paths for text in texts]
        allowed = secured.ask(admin, "OPTIONS", paths[0]).headers["allow"].split(", ")
        yield from ((method, pattern, path) for method in sorted(set(allowed) - {"HEAD"}) for path in paths)

"""The receivers of `tidecp forward`, and the programs around them."""

import json
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest

from promises.nemesis import PORTS, Cluster, eventually, reserve_ports
from promises.record import Json
from support.plant import Program, running
from support.trial import TIDECP


class Webhook(ThreadingHTTPServer):
    def __init__(self) -> None:
        self.status, self.refusals = 200, 0
        self.events: list[Json] = []
        self.requests: set[tuple[str, str | None]] = set()
        hook = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                event, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), hook.status
                hook.requests.add((self.path, self.headers["Authorization"]))
                hook.events += [event] * (status == 200)
                hook.refusals += status != 200
                self.send_response(status)
                self.end_headers()

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever).start()

    def await_source(self, source: str) -> Json:
        return eventually(source, lambda: next((it for it in self.events if it["finding"]["src"] == [source]), None))


class Plant:
    """Starts programs on ports of this test's own, and ends them with the test."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self.stack = folder, stack
        self.last_port: int = stack.enter_context(reserve_ports(PORTS)).getsockname()[1]

    def port(self) -> int:
        self.last_port += 1
        return self.last_port

    def file(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def start(self, name: str, *argv: object) -> Program:
        return self.stack.enter_context(running(self.folder / f"{name}.txt", *argv))

    def forward(self, cluster: Cluster, *flags: object) -> Program:
        source = ["--url", ",".join(cluster.urls), "--state", self.folder / "state"]
        return self.start("forward", TIDECP, "forward", *source, *flags)

    def webhook(self) -> Webhook:
        hook = self.stack.enter_context(Webhook())
        self.stack.callback(hook.shutdown)
        return hook

    def alertmanager(self) -> tuple[Program, str]:
        address, settings = f"127.0.0.1:{self.port()}", "route: {receiver: nobody}\nreceivers: [{name: nobody}]"
        flags = [f"--config.file={self.file('alertmanager.yml', settings)}", f"--storage.path={self.folder}/alerts"]
        flags += [f"--web.listen-address={address}", "--cluster.listen-address="]
        return self.start("alertmanager", "prometheus-alertmanager", *flags), f"http://{address}"


@pytest.fixture
def plant(tmp_path: Path) -> Iterator[Plant]:
    with ExitStack() as stack:
        yield Plant(tmp_path, stack)


def await_alerts(url: str, *sources: str, naming: str = "") -> list[Any]:
    """Alertmanager's active alerts, once they are of just these sources."""

    def attempt() -> list[Any] | None:
        with suppress(OSError), urlopen(f"{url}/api/v2/alerts") as reply:
            alerts = sorted(json.load(reply), key=lambda it: str(it["labels"]["src"]))
            if tuple(it["labels"]["src"] for it in alerts) == sources and naming in json.dumps(alerts):
                return alerts
        return None

    return eventually(f"alerts of {sources}", attempt)

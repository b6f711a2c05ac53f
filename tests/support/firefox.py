"""Drives headless Firefox by its own protocol, Marionette, since Debian has no geckodriver."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from io import BufferedRWPair
from pathlib import Path
from typing import Any

from promises.nemesis import PORTS, eventually, reserve_ports
from support.browser import Tab

# With these and --offline, it reaches only loopback.
PREFERENCES = {
    "network.dns.disabled": True,
    "network.trr.mode": 5,
    "network.proxy.type": 0,
    "network.manage-offline-status": False,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "datareporting.policy.dataSubmissionEnabled": False,
    "dom.push.connection.enabled": False,
}


class FirefoxError(Exception):
    pass


class Firefox(Tab):
    def __init__(self, stream: BufferedRWPair) -> None:
        self._stream = stream
        self._receive()
        self._call("NewSession", acceptInsecureCerts=False)

    def open(self, url: str) -> None:
        self._call("Navigate", url=url)

    def run(self, script: str, *args: object) -> Any:
        return self._call("ExecuteScript", script=script, args=args)

    def press(self, selector: str, keys: str) -> None:
        (element,) = self._call("FindElement", using="css selector", value=selector).values()
        self._call("ElementSendKeys", id=element, text=keys)

    def _call(self, command: str, **parameters: object) -> Any:
        message = json.dumps([0, 1, f"WebDriver:{command}", parameters]).encode()
        self._stream.write(b"%d:%s" % (len(message), message))
        self._stream.flush()
        _, _, error, result = self._receive()
        if error:
            raise FirefoxError(f"{error['error']}: {error['message']}")
        return result.get("value")

    def _receive(self) -> Any:
        length = b""
        while (digit := self._stream.read(1)).isdigit():
            length += digit
        assert length, "Firefox has closed the connection"
        return json.loads(self._stream.read(int(length)))


def _connect(port: int) -> socket.socket | None:
    with suppress(ConnectionRefusedError):
        return socket.create_connection(("127.0.0.1", port), timeout=120)
    return None


@contextmanager
def start_firefox(firefox: str, profile: Path) -> Iterator[Firefox]:
    """It checks certificates, and trusts those in the profile's folder."""
    with reserve_ports(PORTS) as block:
        port = block.getsockname()[1] + 1
        preferences = {**PREFERENCES, "marionette.port": port}
        lines = [f'user_pref("{name}", {json.dumps(value)});\n' for name, value in preferences.items()]
        (profile / "user.js").write_text("".join(lines))
        command = [firefox, "--headless", "--offline", "--marionette", "--no-remote", "--profile", str(profile)]
        with subprocess.Popen(
            command, env={**os.environ, "HOME": str(profile), "MOZ_CRASHREPORTER_DISABLE": "1"}
        ) as process:
            try:
                with eventually("Firefox", lambda: _connect(port)) as connection, connection.makefile("rwb") as stream:
                    yield Firefox(stream)
            finally:
                process.kill()

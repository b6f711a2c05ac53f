"""Drives headless Chromium through the few WebDriver calls that the console's test needs."""

import json
import os
import re
import subprocess
import time
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from promises.nemesis import PORTS, reserve_ports

ENTER = "\ue007"
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1440,900",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


def _call(url: str, body: object = None, method: str = "POST") -> Any:
    request = urllib.request.Request(url, json.dumps(body or {}).encode(), method=method)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)["value"]


class Tab(ABC):
    """What a test can do in any browser."""

    @abstractmethod
    def open(self, url: str) -> None: ...

    @abstractmethod
    def run(self, script: str, *args: object) -> Any: ...

    @abstractmethod
    def press(self, selector: str, keys: str) -> None: ...

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((it) => it.textContent)"
        # Firefox answers null if the page goes away under the script. The next page is then asked.
        while (found := self.run(script, selector)) is None:
            pass
        return list(found)

    def wait_for(self, selector: str, text: str = "") -> None:
        deadline = time.monotonic() + 60
        while not any(text in found for found in self.texts(selector)):
            assert time.monotonic() < deadline, f"no {text!r} in {selector}: {self.texts('body')}"
            time.sleep(0.1)

    def click(self, selector: str) -> None:
        # By script, because the page may redraw between finding an element and clicking it.
        self.wait_for(selector)
        self.run("document.querySelector(arguments[0]).click()", selector)

    def enter(self, selector: str, text: str) -> None:
        """Replaces a field's text, and presses Enter."""
        self.wait_for(selector)
        self.run("document.querySelector(arguments[0]).select()", selector)
        self.press(selector, text + ENTER)


class Browser(Tab):
    def __init__(self, session_url: str) -> None:
        self.session_url = session_url

    def open(self, url: str) -> None:
        _call(f"{self.session_url}/url", {"url": url})

    def run(self, script: str, *args: object) -> Any:
        return _call(f"{self.session_url}/execute/sync", {"script": script, "args": args})

    def press(self, selector: str, keys: str) -> None:
        (element,) = _call(f"{self.session_url}/element", {"using": "css selector", "value": selector}).values()
        _call(f"{self.session_url}/element/{element}/value", {"text": keys})

    def resize(self, width: int, height: int) -> None:
        _call(f"{self.session_url}/window/rect", {"width": width, "height": height})

    def block(self, *patterns: str) -> None:
        """Makes the page's requests to these URLs fail. A pattern may have *."""
        for command, parameters in (("Network.enable", {}), ("Network.setBlockedURLs", {"urls": patterns})):
            _call(f"{self.session_url}/goog/cdp/execute", {"cmd": command, "params": parameters})

    def script_errors(self) -> list[str]:
        """Exceptions and breaches of the content security policy. Replies such as 404 are not."""
        log = _call(f"{self.session_url}/se/log", {"type": "browser"})
        return [entry["message"] for entry in log if entry["source"] != "network"]


def trust(home: Path, authority: Path) -> Path:
    """Adds that authority to a home folder's store of certificates, and returns the store."""
    store = home / ".pki" / "nssdb"
    if not store.exists():
        store.mkdir(parents=True)
        subprocess.run(["certutil", "-d", f"sql:{store}", "-N", "--empty-password"], check=True)
    subprocess.run(["certutil", "-d", f"sql:{store}", "-A", "-n", authority, "-t", "C,,", "-i", authority], check=True)
    return store


@contextmanager
def start_browser(chromium: str, chromedriver: str, home: Path | None = None) -> Iterator[Browser]:
    """Given a home folder, it checks certificates, and trusts those in that folder's .pki/nssdb."""
    # Left to itself, the driver takes a port that is free in IPv6, and gives up if it is not in IPv4.
    with (
        reserve_ports(PORTS) as block,
        subprocess.Popen(
            [chromedriver, f"--port={block.getsockname()[1] + 1}"],
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "HOME": str(home)} if home else None,
        ) as driver,
    ):
        try:
            assert driver.stdout
            ports = (re.search(r"successfully on port (\d+)", line) for line in driver.stdout)
            url = f"http://127.0.0.1:{next(filter(None, ports))[1]}/session"
            wanted = {
                "acceptInsecureCerts": home is None,
                "goog:chromeOptions": {"binary": chromium, "args": FLAGS},
            }
            url += "/" + _call(url, {"capabilities": {"alwaysMatch": wanted}})["sessionId"]
            try:
                yield Browser(url)
            finally:
                _call(url, method="DELETE")
        finally:
            driver.terminate()

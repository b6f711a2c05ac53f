"""A browser, and a cluster with traffic to show in it."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.nemesis import eventually
from support.browser import Browser, start_browser

BEACON, SCANNER = "10.0.0.1", "2001:db8::bad"
START = 1_700_002_800


@pytest.fixture
def browser() -> Iterator[Browser]:
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not chromedriver:
        pytest.skip("needs chromium and chromedriver")
    with start_browser(chromium, chromedriver) as started:
        yield started
        assert started.script_errors() == []


@pytest.fixture
def flows(tmp_path: Path) -> Path:
    rows = [f"{BEACON},192.0.2.1,443,{START + 300 * i}" for i in range(12 * 24)]
    rows += [f"{SCANNER},2001:db8::2,{port},{START + 7200}" for port in range(1, 301)]
    path = tmp_path / "flows.csv"
    path.write_text("\n".join(["src,dst,port,ts", *rows, ""]))
    return path


def open_form_to_hide(browser: Browser) -> list[str]:
    """Returns the hosts that it was filled with."""
    browser.click("dd a[href^='#/known-good']")
    script = "return document.querySelector('#known-good [name=host]')?.value ?? ''"
    return eventually("the entry", lambda: str(browser.run(script))).split(",")

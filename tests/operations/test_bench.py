"""The benchmark's audit of a cluster with retention."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from support.local_cluster import local_cluster, tidecp
from support.trial import TIDECP, run

STEADY = ("--window", "100k", "--rate", "20k", "--readers", 5, "--batch-entries", 1000)


def test_the_steady_state_continues_a_load_by_two_generators() -> None:
    stream = tidecp("bench", *STEADY, "--plan").split()
    with local_cluster(1, "--threads", 1, "--rank", 4, "--retain-hours", 8) as url:
        flags = ("--url", url, "--batch-entries", 1000, "--copies", 2)
        digests = [json.loads(tidecp("generate", *stream, *flags, "--copy", copy))["cell_digest"] for copy in (0, 1)]
        text = tidecp("bench", *STEADY, "--url", url, "--from", stream[-1], "--digests", ",".join(digests))
    assert "8 bins expired" in text
    assert re.search(r"^entries_per_core_second \d+$", text, re.MULTILINE)


def test_a_wrong_digest_and_an_unexpected_expiry_fail_the_run() -> None:
    load = ("--preload", 0, "--rate", "10k", "--seconds", 5, "--batch-entries", 1000, "--digests", "1")
    done = run("bench", "--nodes", 1, "--threads", 1, "--rank", 4, *load, "--", "--retain-hours", 2)
    assert done.returncode == 1
    assert "not the sum of --digests" in done.stdout
    assert "cells expired that should have been kept" in done.stdout
    assert "entries_per_core_second" not in done.stdout


def test_a_refresh_is_balanced_on_nine_nodes(tmp_path: Path, pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")
    load = ("--window", "1G", "--timed-hours", "1", "--nodes", "9", "--threads", "3")
    subprocess.run([TIDECP, "bench", *load, "--json", tmp_path / "figures"], check=True)
    assert json.loads((tmp_path / "figures").read_text())["server"]["background_balance"] <= 1.25

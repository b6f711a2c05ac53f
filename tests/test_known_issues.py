"""Those of docs/known-issues.md, each expected to fail. `./dev test` runs them last, as they disturb other tests.

Some rest on a race, so one may pass now and then. A fix replaces its script with an ordinary test.
"""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill
from trial import ROOT, TIDECP, StartCluster, tidecp

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)

SCRIPTS = sorted(
    path for path in (ROOT / "tests" / "known_issues").glob("*/*.py") if path.stem not in ("kit", "scenes")
)
DISABLED = re.compile(r"TEST(?:_[FP])?\(\s*\w+,\s*(DISABLED_\w+)")
UNIT_TESTS = [
    (f"{path.parent.name}_test", name)
    for path in sorted((ROOT / "src").rglob("*_test.cc"))
    for name in DISABLED.findall(path.read_text())
]
FIRST_PORT, PORTS_A_SCRIPT = 11_000, 500
LIMIT_SECONDS = 420


@pytest.mark.parametrize("script", SCRIPTS, ids=[path.stem for path in SCRIPTS])
def test_script(script: Path, tmp_path: Path, worker_id: str) -> None:
    """A script starts real nodes, and exits with 0 if the promise held, 1 if not, and 2 if it lacks something."""
    port = FIRST_PORT + PORTS_A_SCRIPT * int(worker_id.strip("abcdefghijklmnopqrstuvwxyz") or 0)
    environment = os.environ | {"TIDECP": str(TIDECP), "PORT": str(port), "PYTHONDONTWRITEBYTECODE": "1"}
    with (log := tmp_path / "log").open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script], cwd=ROOT, env=environment, stdout=output, stderr=output, start_new_session=True
        )
    with suppress(subprocess.TimeoutExpired):
        process.wait(LIMIT_SECONDS)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    status, said = process.wait(), log.read_text(errors="replace")
    if status != 0 and "BUG:" not in said:
        pytest.skip(f"{script.stem} could not tell: {said[-200:]}")
    assert status == 0, said


@pytest.mark.parametrize(("program", "name"), UNIT_TESTS)
def test_disabled_unit_test(program: str, name: str) -> None:
    command = [str(TIDECP.with_name(program)), "--gtest_also_run_disabled_tests", f"--gtest_filter=*.{name}*"]
    assert subprocess.run(command, env=os.environ | {"TIDECP_EPISODES": "2"}, check=False).returncode == 0


def test_a_version_that_is_not_pinned_outlasts_any_minority(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, rank=2)
    tidecp("generate", "--url", cluster.urls[0], "--entries", "20k")
    url = f"{cluster.urls[0]}/v1/versions"
    eventually("a version", lambda: cluster.transport.get(f"{url}/latest").status == 200)
    version = cluster.transport.get(f"{url}/latest").json()["version"]
    kill(cluster.nodes[1:3])
    statuses = []

    def is_settled() -> bool:
        statuses.append(cluster.transport.get(f"{url}/{version}/factors/src").status)
        return statuses[-1] in (200, 410)

    eventually("a final answer", is_settled)
    assert statuses[-1] == 200


@pytest.fixture
def at_scale(pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")


def output_of(*command: object) -> str:
    return subprocess.run([*map(str, command)], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.usefixtures("at_scale")
def test_every_scan_is_listed_within_a_minute_at_a_billion_nonzeros() -> None:
    load = ("--entries", 2_900_000_000, "--nodes", 1, "--threads", 7, "--rate", 2_500_000)
    text = output_of(sys.executable, "bench/findings_accuracy.py", "--seeds", 333, 334, *load)
    assert float(re.findall(r"worst ([\d.]+) s", text)[0]) <= 60, text

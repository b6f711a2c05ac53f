"""Those of docs/known-issues.md, each expected to fail. `./dev test` runs them last, as they disturb other tests.

One that passes, or that ends in any other way than by showing its bug, fails. A fix replaces it with an ordinary test.
"""

import itertools
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes, resident_bytes
from support.failures import settled
from support.memory import fill
from support.trial import ROOT, TIDECP, StartCluster, tidecp

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)

SCRIPTS = sorted(
    path for path in (ROOT / "tests" / "known_issues").glob("*/*.py") if not path.stem.startswith(("kit", "test_"))
)
DISABLED = re.compile(r"TEST(?:_[FP])?\(\s*\w+,\s*(DISABLED_\w+)")
FOLDER = re.compile(r"tidecp_folder\(\s*(\w+)")
UNIT_TESTS = [
    (FOLDER.findall(path.with_name("CMakeLists.txt").read_text())[0] + "_test", name)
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
    if status != 0 and (status != 1 or "BUG:" not in said):
        raise RuntimeError(f"{script.stem} could not tell: {said[-2000:]}")
    assert status == 0, said


@pytest.mark.parametrize(("program", "name"), UNIT_TESTS)
def test_disabled_unit_test(program: str, name: str) -> None:
    command = [str(TIDECP.with_name(program)), "--gtest_also_run_disabled_tests", f"--gtest_filter=*.{name}*"]
    done = subprocess.run(command, env=os.environ | {"TIDECP_EPISODES": "2"}, check=False)
    if done.returncode not in (0, 1):
        raise RuntimeError(f"{name} ended with {done.returncode}")
    assert done.returncode == 0


def bench(script: str, *arguments: object) -> str:
    command = ["./dev", "bench", script, *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


def tidecp_bench(*arguments: object) -> str:
    command = [str(TIDECP), "bench", "--nodes", "1", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.usefixtures("at_scale")
def test_every_scan_is_listed_within_a_minute_at_a_billion_nonzeros() -> None:
    load = ("--entries", 2_900_000_000, "--nodes", 1, "--threads", 7, "--rate", 2_500_000)
    text = bench("findings_accuracy", "--seeds", 333, 334, *load)
    assert float(re.findall(r"worst ([\d.]+) s", text)[0]) <= 60, text


@pytest.mark.usefixtures("at_scale")
def test_the_loss_of_a_zone_holds_up_versions_for_15_seconds_at_most() -> None:
    load = ("--nodes", 9, "--threads", 3, "--preload", 4_500_000_000, "--hour-entries", 560_000_000, "--seconds", 120)
    text = bench("failover", "--server", TIDECP, *load, "--rate", 1_500_000, "--zones", "kill:zone")
    assert float(re.findall(r"worst freshness ([\d.]+) s", text)[0]) <= 15, text


@pytest.mark.usefixtures("at_scale")
def test_a_restart_of_all_nodes_takes_little_longer_for_a_day_than_for_three_hours() -> None:
    def seconds(hours: int) -> float:
        load = ("--entries", 100_000_000 * hours, "--hours", hours)
        text = bench("restart_times", TIDECP, "--nodes", 1, "--threads", 4, "--repeats", 1, *load)
        return float(re.findall(r"all restart: a fresh version after ([\d.]+) s", text)[0])

    assert seconds(24) <= 2 * seconds(3)


@pytest.mark.usefixtures("at_scale")
def test_the_disks_never_hold_over_16_bytes_a_cell() -> None:
    text = bench("disk", TIDECP, "--entries", 360_000_000)
    assert max(map(float, re.findall(r"peak: ([\d.]+) bytes", text))) <= 16, text


@pytest.mark.usefixtures("at_scale")
def test_a_load_of_billions_has_half_the_speed_of_a_small_one_at_least() -> None:
    def rate(entries: str) -> float:
        text = tidecp_bench("--preload", entries, "--seconds", 1)
        return float(re.findall(r"preload .* ([\d.]+) entries/s", text)[0])

    assert rate("10G") >= rate("500M") / 2


@pytest.mark.usefixtures("at_scale")
def test_memory_peaks_within_a_tenth_of_0_7_0() -> None:
    """That release had 28 bytes a nonzero, as the median of three runs on 32 quiet cores."""
    text = tidecp_bench("--window", "100M", "--timed-hours", 4, "--threads", 32)
    assert float(re.findall(r"^peak_memory_bytes_per_nonzero ([\d.]+)", text, re.MULTILINE)[0]) <= 1.1 * 28, text


@pytest.mark.usefixtures("at_scale")
def test_99_percent_of_the_hosts_have_their_rows_at_every_version() -> None:
    stream = "--scenario many-campaigns --seed 301 --entries 10000000 --hours 10 --retain-bins 8 --preload 8000000"
    checks = "--batch-entries 25000 --lag-rounds 3 --checks 80 --random-starts 0 --most-sweeps 1 --contests 0"
    command = [str(TIDECP.with_name("fit_study")), *stream.split(), *checks.split(), "--measure-rows"]
    text = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert min(map(float, re.findall(r"(?:sources|destinations) ([\d.]+)", text))) >= 0.99, text


@pytest.mark.usefixtures("at_scale")
def test_a_small_node_is_full_only_once_it_holds_about_half_of_its_limit(start_cluster: StartCluster) -> None:
    cluster, step = start_cluster(1, "--memory-limit-mb", 600, rank=32), 200_000
    stream = ("generate", "--entries", "200M", "--hours", 8)
    fill(cluster, (tidecp(*stream, "--from", first, "--to", first + step) for first in itertools.count(0, step)))
    resident, peak = resident_bytes(cluster.nodes[0]) // MIB, peak_bytes(cluster.nodes[0]) // MIB
    assert resident >= 0.45 * 600, f"full at {settled(cluster)['nonzeros']} cells, after a peak of {peak} MB"

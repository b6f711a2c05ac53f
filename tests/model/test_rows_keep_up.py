"""Hosts' rows stay near their least-squares values under a long stream. It takes minutes, so it runs on request."""

import re
import subprocess

import pytest

from support.trial import TIDECP

BLENDED = pytest.mark.xfail(reason="up to 3% of the rows lag where many services come and go")


@pytest.mark.parametrize(("scenario", "seed"), [("classic", 78), pytest.param("many-campaigns", 7131, marks=BLENDED)])
def test_hosts_rows_keep_up_with_a_stream(pytestconfig: pytest.Config, scenario: str, seed: int) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")
    stream = ("--scenario", scenario, "--seed", seed, "--entries", 11_000_000, "--hours", 11, "--retain-bins", 8)
    study = ("--batch-entries", 25_000, "--preload", 8_000_000, "--lag-rounds", 3, "--checks", 15)
    refits = ("--random-starts", 0, "--most-sweeps", 15, "--contests", 10)
    command = [TIDECP.with_name("fit_study"), *stream, *study, *refits, "--measure-rows"]
    text = subprocess.run([*map(str, command)], stdout=subprocess.PIPE, text=True, check=True).stdout
    for hosts in ("sources", "destinations"):
        assert float(re.findall(rf"{hosts} ([\d.]+)", text)[0]) >= 0.99, text

"""Hosts' rows stay near their least-squares values under a long stream. It takes minutes, so it runs on request."""

import re
import subprocess

import pytest

from support.trial import TIDECP

WITHIN_A_TENTH = "within 10%"
OR_OF_THEIR_TRAFFIC = "within that or 2% of their traffic"
K8 = pytest.mark.xfail(reason="leaks swing between two flushes", raises=AssertionError, strict=True)


# Most services of many-campaigns have no component, so their hosts' rows hold next to nothing of their traffic.
@pytest.mark.parametrize(
    ("scenario", "seed", "scale", "least_shares"),
    [
        ("classic", 78, 1, {WITHIN_A_TENTH: 0.98}),
        pytest.param("classic", 78, 1, {WITHIN_A_TENTH: 0.99}, marks=K8),
        ("many-campaigns", 7131, 1, {WITHIN_A_TENTH: 0.99, OR_OF_THEIR_TRAFFIC: 0.9998}),
        ("many-campaigns", 40171, 1, {WITHIN_A_TENTH: 0.99, OR_OF_THEIR_TRAFFIC: 0.9998}),
        ("many-campaigns", 6101, 6, {WITHIN_A_TENTH: 0.97, OR_OF_THEIR_TRAFFIC: 0.9998}),
        pytest.param("many-campaigns", 6101, 6, {WITHIN_A_TENTH: 0.99}, marks=K8),
    ],
)
def test_hosts_rows_keep_up_with_a_stream(
    pytestconfig: pytest.Config, scenario: str, seed: int, scale: int, least_shares: dict[str, float]
) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")
    stream = ("--scenario", scenario, "--seed", seed, "--hours", 11, "--retain-bins", 8)
    sizes = ("--entries", 11_000_000 * scale, "--batch-entries", 25_000 * scale, "--preload", 8_000_000 * scale)
    study = ("--lag-rounds", 3, "--checks", 60 if scale == 1 else 20, "--most-sweeps", 0)
    command = [TIDECP.with_name("fit_study"), *stream, *sizes, *study, "--measure-rows"]
    text = subprocess.run([*map(str, command)], stdout=subprocess.PIPE, text=True, check=True).stdout
    for measure, least in least_shares.items():
        (worst,) = re.findall(rf"rows {measure}: sources ([\d.]+) .* destinations ([\d.]+)", text)
        assert min(map(float, worst)) >= least, text

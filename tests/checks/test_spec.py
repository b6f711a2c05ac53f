"""Checks spec/agreement.pml with spin. `--spec-large` adds the sizes that take minutes and gigabytes."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.trial import ROOT

SMALL = [
    "FAULTS=2 ENTRIES=2",
    "FAULTS=1",
    "FAULTS=1 FOUNDERS=2 CHANGES=1",
    "FAULTS=1 FOUNDERS=1 CHANGES=2",
    "FAULTS=1 SPARE=1 CAMPAIGNS=2",
    "FAULTS=1 RESUMES=1 TERMS=1 ENTRIES=2",
    "FAULTS=0 RESTORES=1 ENTRIES=4 CAMPAIGNS=2",
]
LARGE = [
    "FAULTS=3 TERMS=3",
    "FAULTS=2 ENTRIES=4",
    "FAULTS=2 FOUNDERS=2 CHANGES=2 ENTRIES=4 CAMPAIGNS=2",
    "FAULTS=2 FOUNDERS=1 CHANGES=2 ENTRIES=4",
    "FAULTS=2 SPARE=1 CAMPAIGNS=2 ENTRIES=4",
    "FAULTS=1 SPARE=1 TWIN ENTRIES=4",
    "FAULTS=2 RESUMES=1 TERMS=1",
    "FAULTS=1 RESUMES=1 CHANGES=1 TERMS=1 CAMPAIGNS=2",
    "SEATS=4 FAULTS=2 CAMPAIGNS=2",
    "SEATS=4 FAULTS=1 CHANGES=1 CAMPAIGNS=2",
    "SEATS=4 FAULTS=1 FOUNDERS=3 CHANGES=1 CAMPAIGNS=2",
    "SEATS=5 FAULTS=2 ENTRIES=2 CAMPAIGNS=2",
]
# Each remedy, and a size at which a committed entry is lost without it.
REMOVALS = {
    "NO_WITNESS": "FAULTS=1 ENTRIES=2",
    "NO_STICKY_STATE": "FAULTS=2 ENTRIES=2",
    "NO_EVERY_VOTER": "FAULTS=1 ENTRIES=2",
    "NO_DAMAGE_LIMIT": "FAULTS=2 ENTRIES=2",
    "NO_LONE_RULE": "FAULTS=1 FOUNDERS=1 CHANGES=1",
    "NO_DURABLE_DAMAGE": "FAULTS=3 ENTRIES=2 CAMPAIGNS=2",
    "NO_FRESH_ENTRY": "FAULTS=1 CAMPAIGNS=2",
    "NO_ONE_INSTANT": "FAULTS=4 ENTRIES=2 CAMPAIGNS=2",
    "NO_OVERLAP": "FAULTS=1 FOUNDERS=2 CHANGES=1 ENTRIES=4 CAMPAIGNS=2",
    "NO_INCARNATIONS": "FAULTS=1 SPARE=1 CAMPAIGNS=2",
    "NO_ADDRESS_CHECK": "FAULTS=2 SPARE=1 CAMPAIGNS=2 ENTRIES=4",
    "NO_LEAP": "FAULTS=1 RESUMES=1 CAMPAIGNS=2 ENTRIES=2",
    "NO_MANDATE_BOOTS": "FAULTS=1 RESUMES=1 TERMS=1 CAMPAIGNS=2",
    "NO_TAIL_DROP": "FAULTS=0 RESTORES=1 ENTRIES=4 CAMPAIGNS=2",
    "NO_COMMIT_BEFORE_DROP": "FAULTS=0 TERMS=3",
}

pytestmark = pytest.mark.skipif(not shutil.which("spin"), reason="spin is not installed")


def search(folder: Path, definitions: str, large: bool = False) -> str:
    """Returns the checker's report. It is followed by the history that breaks the property, if there is one."""

    def run(*command: str) -> str:
        return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout

    shutil.copy(ROOT / "spec" / "agreement.pml", folder)
    spin = ("spin", "-Pclang-19 -E -x c", *(f"-D{definition}" for definition in definitions.split()))
    run(*spin, "-a", "agreement.pml")
    tuning = ("-O2", "-DCOLLAPSE", "-DMEMLIM=16000") if large else ()
    run("clang-19", "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", *tuning, "pan.c", "-o", "pan")
    report = run("./pan", "-n", "-w27" if large else "-w21")
    if (folder / "agreement.pml.trail").exists():
        report += run(*spin, "-t", "-B", "agreement.pml")
    return report


@pytest.mark.parametrize("size", SMALL + LARGE)
def test_no_committed_entry_is_lost(tmp_path: Path, pytestconfig: pytest.Config, size: str) -> None:
    if size in LARGE and not pytestconfig.getoption("spec_large"):
        pytest.skip("give --spec-large")
    report = search(tmp_path, size, size in LARGE)
    print(report)
    assert "errors: 0" in report
    assert not re.search("Search not completed|depth too small", report)


@pytest.mark.parametrize("removal", REMOVALS)
def test_each_remedy_is_needed(tmp_path: Path, removal: str) -> None:
    report = search(tmp_path, f"{REMOVALS[removal]} {removal} ONLY_LOSS")
    print(report)
    assert re.search("assertion violated.*committed", report)

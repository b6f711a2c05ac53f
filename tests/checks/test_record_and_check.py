"""The two commands with which a user checks a cluster of their own."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from promises.record import Record
from support.trial import ROOT


def promises(*arguments: object) -> str:
    command = [sys.executable, "-m", "promises", *map(str, arguments)]
    done = subprocess.run(command, cwd=ROOT / "tests", capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_a_record_is_judged_with_its_notes(cluster: Cluster, tmp_path: Path) -> None:
    record, notes = tmp_path / "record.gz", tmp_path / "notes"
    promises("record", "--url", ",".join(cluster.urls), "--seconds", 3, "--preload", 10, "--out", record)
    moment = Record.load(record).puts[0].start
    notes.write_text(f"{moment + time.time() - time.monotonic()} a fault\n")

    report = promises("check", record, "--refits", 1, "--jobs", 1, "--notes", notes)

    assert "counts_are_exact held" in " ".join(report.split())
    (noted,) = (line.split() for line in report.splitlines() if line.endswith("a fault"))
    assert float(noted[0]) == pytest.approx(moment, abs=1)
    assert float(noted[1]) > 0

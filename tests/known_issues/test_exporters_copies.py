"""Records that are tied to the wrong connection, or to none."""

from pathlib import Path

import pytest

from exporter_rows import ARGUS, AWS, T, argus, aws
from trial import run

pytestmark = pytest.mark.xfail(reason="a known issue")


def entries(folder: Path, lines: list[str]) -> int:
    (folder / "a.log").write_text("".join(f"{line}\n" for line in lines))
    return len(run("ingest", "--dry-run", folder / "a.log").stdout.splitlines()[1:])


def test_two_calls_at_one_interface_count_though_another_saw_only_one(tmp_path: Path) -> None:
    """aws_copy_stands_for_two_calls"""
    assert entries(tmp_path, [*AWS, aws(1, T), aws(2, T + 1), aws(2, T + 31)]) == 2


def test_an_open_connection_may_idle_between_reports(tmp_path: Path) -> None:
    """idle_argus_connection_counts_again"""
    assert entries(tmp_path, ARGUS + argus(21 * "CON ")[::10]) == 1

"""A URL is refused wherever a command means a file or a folder."""

import subprocess
from pathlib import Path

import pytest

from support.trial import TIDECP

NODE = "--url http://127.0.0.1:1"
COMMANDS = [
    *(f"{command} {NODE}" for command in ("backup", "restore", "export", "ingest")),
    *(f"{command} --dir" for command in ("up", "node", "keys", "bench")),
    *(f"generate --entries 1 {option}" for option in ("-o", "--truth")),
    *(f"forward {NODE} {option}" for option in ("--state", "--header-file", "--receiver-ca-file")),
    *(f"query {NODE} {option}" for option in ("--token-file", "--ca-file", "--src-file")),
    *(f"up --dir data {option}" for option in ("--witness-dir", "--credentials")),
    f"export {NODE} --out",
    f"ingest {NODE} --kafka-config",
    "bench --json",
]


def run_in(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TIDECP, *arguments], cwd=folder, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_url_is_no_path(command: str, tmp_path: Path) -> None:
    for url in (
        "s3://bucket/x",
        "file:///x",
        "s3:/bucket/x",
        "jdbc:x_y://z",
        "nas:/backups",
        "me@nas:backups",
        "remote:",
    ):
        outcome = run_in(tmp_path, *command.split(), url)
        assert outcome.returncode == 1
        assert f"{url} is a URL" in outcome.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("path", ["12:00/keys", "./s3://keys", "./s3:/keys", "keys@04", "keys-2027-01-10T04:00"])
def test_a_path_may_have_a_colon(path: str, tmp_path: Path) -> None:
    assert run_in(tmp_path, "keys", "--dir", path).returncode == 0
    assert (tmp_path / path / "ca.pem").exists()

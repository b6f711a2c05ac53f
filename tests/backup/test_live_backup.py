"""`backup` and `restore`, on running clusters."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill
from promises.protocol import VERSION_JUMP
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.access import Secured
from support.api import ask, put, rows
from support.backup import refusal
from support.failures import settled
from support.trial import TAKE_OVER, TIDECP, StartCluster, run, tidecp

TIME_SERVER = {"host": "192.0.2.98", "peer": "10.0.0.0/8@north", "port": 123, "reason": "NTP", "until": 2**33}
SCAN = "".join(f"10.7.7.7,10.8.8.8,{port},{FIRST_HOUR},1\n" for port in range(1, 2000))


def back_up(cluster: Cluster, folder: Path) -> tuple[float, float]:
    """Returns the megabytes in all, and the new ones."""
    whole, new = re.findall(r"([\d.]+) MB", tidecp("backup", "--url", cluster.running()[0].url, folder))
    return float(whole), float(new)


def contents(version: Json) -> Json:
    return {name: version[name] for name in ("covers", "nonzeros", "cell_digest")}


def findings(cluster: Cluster) -> dict[int, str]:
    return {it["id"]: it["kind"] for it in ask(cluster, "GET", "/v1/versions/latest/findings").json()["findings"]}


@pytest.fixture(scope="module")
def backup(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("backup")
    (folder / "flows.csv").write_text(f"{HEADER}\n{rows(3000, FIRST_HOUR + 3600, seed=1)}")
    tidecp("ingest", "--url", cluster.urls[0], folder / "flows.csv")
    assert put(cluster, "p/0", rows(20_000, FIRST_HOUR) + SCAN).status == 200
    assert put(cluster, "p/7?site=north", f"10.0.0.1,192.0.2.1,443,{FIRST_HOUR},5\n").status == 200
    assert ask(cluster, "POST", "/v1/known-good?add=192.0.2.99", json.dumps({"add": TIME_SERVER})).status == 200
    settled(cluster)
    eventually("the scan", lambda: bool(findings(cluster)))
    back_up(cluster, folder / "backup")
    return folder / "backup"


@pytest.mark.parametrize(("nodes", "rank", "factors"), [(3, 8, "nonnegative"), (1, 3, "nonnegative"), (5, 8, "signed")])
def test_everything_comes_along(
    cluster: Cluster, backup: Path, start_cluster: StartCluster, nodes: int, rank: int, factors: str
) -> None:
    copy = start_cluster(nodes, "--factors", factors, rank=rank)
    tidecp("restore", *TAKE_OVER, "--url", copy.urls[0], backup)
    original, restored = settled(cluster), ask(copy, "GET", "/v1/versions/latest").json()
    assert contents(restored) == contents(original)
    assert restored["version"] >= VERSION_JUMP
    assert 0 < len(restored["components"]) <= rank
    assert restored["fit"] > 0
    assert findings(copy) == findings(cluster)
    known = ask(copy, "GET", "/v1/known-good").json()
    assert known == ask(cluster, "GET", "/v1/known-good").json()
    assert known["known_good"] == ["192.0.2.99"]
    assert known["entries"][0].items() >= TIME_SERVER.items()
    assert "10.0.0.1@north" in ask(copy, "GET", "/v1/versions/latest/factors/src?format=labels").text.split()

    tidecp("ingest", "--url", copy.urls[0], backup.parent / "flows.csv")
    assert put(copy, "p/0", rows(20_000, FIRST_HOUR) + SCAN).status == 200
    assert put(copy, "p/0", SCAN).status == 409
    assert contents(settled(copy)) == contents(original)

    assert put(copy, "p/1", SCAN.replace("10.7.7.7,10.8.8.8", "10.6.6.6,10.5.5.5")).status == 200
    new = eventually("another scan", lambda: findings(copy).keys() - findings(cluster).keys() or None)
    assert min(new) >= VERSION_JUMP
    assert "not empty" in refusal("restore", copy, backup)


def flip_a_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def cut(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-9])


@pytest.mark.parametrize("damage", [flip_a_bit, cut, lambda path: path.write_bytes(b""), Path.unlink])
def test_damage_is_named_and_the_next_backup_mends_it(
    cluster: Cluster, backup: Path, start_cluster: StartCluster, tmp_path: Path, damage: Callable[[Path], object]
) -> None:
    empty = start_cluster(1)
    folder = shutil.copytree(backup, tmp_path / "damaged")
    for path in sorted(folder.iterdir()):
        damage(path)
        assert path.name in refusal("restore", empty, folder)
        shutil.copy(backup / path.name, path)
    for path in folder.glob("*.*"):
        damage(path)
    back_up(cluster, folder)
    tidecp("restore", *TAKE_OVER, "--url", empty.urls[0], folder)
    assert contents(settled(empty)) == contents(settled(cluster))


def test_check_all_finds_rot_that_left_no_trace(cluster: Cluster, backup: Path, tmp_path: Path) -> None:
    folder = shutil.copytree(backup, tmp_path / "rotten")
    back_up(cluster, folder)
    sound = {path: path.read_bytes() for path in folder.glob("*.*")}
    for path in sound:
        written = path.stat().st_mtime_ns
        flip_a_bit(path)
        os.utime(path, ns=(written, written))
    tidecp("backup", "--check-all", "--url", cluster.urls[0], folder)
    kept = sound.keys() & set(folder.iterdir())
    assert kept
    assert all(path.read_bytes() == sound[path] for path in kept)


def test_a_backup_suits_only_its_own_kind_of_tensor(backup: Path, start_cluster: StartCluster) -> None:
    other = start_cluster(1, "--values", "count")
    assert "log1p values" in refusal("restore", other, backup)
    assert put(other, "p/0", SCAN).status == 200
    before = {path: path.read_bytes() for path in backup.iterdir()}
    assert "another cluster" in refusal("backup", other, backup)
    assert {path: path.read_bytes() for path in backup.iterdir()} == before


def test_killed_commands_lose_nothing_and_a_second_backup_adds_only_changes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    original, copy, folder = start_cluster(3, rank=2), start_cluster(2, rank=2), tmp_path / "backup"
    assert put(original, "p/0", SCAN).status == 200
    first = contents(settled(original))
    back_up(original, folder)
    tidecp("generate", "--url", original.urls[0], "--entries", 1_000_000)

    # The system kills it as a file passes the limit.
    limited = ["prlimit", "--fsize=100000", "--core=0", str(TIDECP), "backup", "--url", original.urls[0], str(folder)]
    assert subprocess.run(limited, check=False).returncode == -signal.SIGXFSZ
    with subprocess.Popen([TIDECP, "restore", "--url", copy.urls[0], folder]) as restore:
        eventually("an upload", lambda: any(copy.nodes[0].folder.glob("object-*")) or restore.poll() is not None)
        restore.kill()
    again = run("restore", "--url", copy.urls[0], folder)
    assert again.returncode == 0 or "restored already" in again.stderr
    copy.promote()
    assert contents(settled(copy)) == first

    def adds_little() -> bool:
        whole, new = back_up(original, folder)
        return new < whole / 20

    kill([original.nodes[0]])
    eventually("a backup with no save since the one before", adds_little)
    assert not list(folder.glob("*.part"))
    last = start_cluster(1, rank=2)
    tidecp("restore", *TAKE_OVER, "--url", last.urls[0], folder)
    assert contents(settled(last)) == contents(settled(original))
    back_up(last, folder)


def test_a_restore_undoes_no_revocation_in_silence(start_cluster: StartCluster, tmp_path: Path) -> None:
    original, copy = Secured(start_cluster, tmp_path / "a"), Secured(start_cluster, tmp_path / "b")
    secret = original.add("ann", "analyst")
    assert original.ask(secret, "POST", "/v1/backup/begin").status == 403
    tidecp("backup", *original.as_admin, tmp_path / "backup")
    audited = tidecp("audit", *original.as_admin)
    assert "/v1/backup/begin" in audited
    assert "/v1/backup/object" not in audited
    copy.add("bob", "admin")
    assert "suspended" in tidecp("restore", *TAKE_OVER, *copy.as_admin, tmp_path / "backup")
    assert copy.states() == {"ann": "suspended", "bob": "active"}
    copy.await_everywhere(secret, 401)

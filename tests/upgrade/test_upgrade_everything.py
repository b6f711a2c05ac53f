"""All that a release stored beside its cells opens too, from its folders or its backup.

released/make_everything.py made each archive, and recorded what that cluster answered.
"""

import json
import tarfile
from copy import deepcopy
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from promises.record import Json
from released.make_everything import OPEN_HOUR, SEALED_HOUR, block, hour
from released.make_unsealed import SCANS
from support.access import Secured
from support.api import ask, latest, put
from support.findings import scan
from support.trial import TAKE_OVER, StartCluster, tidecp
from support.upgrade import RELEASED

ARCHIVES = sorted(RELEASED.glob("everything/*.tar.xz"))
assert ARCHIVES
CHANGED_BY_A_RESUME = ("version", "epoch")


@pytest.fixture(params=ARCHIVES, ids=[path.name for path in ARCHIVES])
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Json:
    with tarfile.open(request.param) as packed:
        packed.extractall(tmp_path / "released")
    return dict(json.loads((tmp_path / "released" / "held.json").read_text()))


def cut_to(new: object, old: object) -> object:
    """Leaves out the fields that a later release has added."""
    if isinstance(new, dict) and isinstance(old, dict):
        return {name: cut_to(value, old[name]) for name, value in new.items() if name in old}
    if isinstance(new, list) and isinstance(old, list) and len(new) == len(old):
        return list(map(cut_to, new, old))
    return new


def lasting_part(answer: Json) -> Json:
    """A new model may show a finding by other components."""
    for finding in answer.get("findings", []):
        del finding["component"], finding["components"]
    return {name: value for name, value in answer.items() if name not in (*CHANGED_BY_A_RESUME, "surveyed_batches")}


def check_everything(secured: Secured, stored: Json) -> None:
    cluster = secured.cluster
    version = latest(cluster, stored["latest"]["version"] + 1)
    for field in ("covers", "nonzeros", "cell_digest", "window_start", "history_start"):
        assert version[field] == stored["latest"][field]
    assert version["fit"] >= 0.98 * stored["latest"]["fit"]

    tidecp("tokens", "reinstate", *secured.as_admin)
    secured.await_everywhere(stored["tokens"]["kept"], 200)
    secured.await_everywhere(stored["tokens"]["revoked"], 401)
    for request, answer in stored["answers"]:
        wanted = lasting_part(answer)
        assert cut_to(ask(cluster, *request).json(), wanted) == wanted, request

    # These cells are all in a sealed file already.
    reply = put(cluster, "log/2?cursor=1300&previous=900", block(range(5), hour(SEALED_HOUR)))
    later = latest(cluster, reply.json()["version"])
    assert later["nonzeros"] == version["nonzeros"]
    assert later["cell_digest"] != version["cell_digest"]
    again = scan(cluster, "198.51.100.1", OPEN_HOUR)
    assert (again["status"], again["owner"]) == ("false", "ann")


@pytest.mark.parametrize("has_caches", [True, False], ids=["whole", "no_caches"])
def test_the_folders_open_with_everything(
    stored: Json, has_caches: bool, start_cluster: StartCluster, tmp_path: Path
) -> None:
    folder = (tmp_path / "released").rename(tmp_path / "cluster-0")
    for path in [] if has_caches else [*folder.glob("node-*/cells-*"), *folder.glob("node-*/model-*")]:
        path.unlink()
    secured = Secured(start_cluster, tmp_path, *stored["settings"])
    secured.cluster.promote()
    check_everything(secured, stored)
    audit = secured.audit()
    assert all(json.loads(line) in audit for line in stored["audit"])
    eventually("sealed cells", lambda: any(node.get("sealed_nonzeros") for node in secured.cluster.describe()["nodes"]))


def test_the_backup_restores_everything(stored: Json, start_cluster: StartCluster, tmp_path: Path) -> None:
    secured = Secured(start_cluster, tmp_path, *stored["settings"])
    tidecp("restore", *TAKE_OVER, *secured.as_admin, tmp_path / "released" / "backup")
    check_everything(secured, stored)


def test_folders_of_protocol_5_keep_their_findings_and_seal_their_old_hour(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """released/make_unsealed.py made the archive. The hour is sealed with no further batch."""
    with tarfile.open(RELEASED / "unsealed" / "protocol-5.tar.xz") as packed:
        packed.extractall(tmp_path / "cluster-0")
    held = json.loads((tmp_path / "cluster-0" / "held.json").read_text())
    cluster = start_cluster(3)
    cluster.promote()

    def check(after: int) -> None:
        version = latest(cluster, after + 1)
        for field in ("covers", "nonzeros", "cell_digest"):
            assert version[field] == held["latest"][field]
        for path, answer in held["answers"].items():
            wanted = lasting_part(deepcopy(answer)) if path.startswith("latest") else answer
            assert cut_to(ask(cluster, "GET", f"/v1/versions/{path}").json(), wanted) == wanted, path
        events = ask(cluster, "GET", "/v1/events?after=0&limit=1000").json()["events"]
        assert [(it["id"], it["type"], it["finding"]["id"]) for it in events] == [
            (i, "opened", i) for i in range(1, SCANS + 1)
        ]
        assert ask(cluster, "GET", "/v1/known-good").json()["known_good"] == ["192.0.2.201"]

    def is_sealed() -> bool:
        nodes = cluster.describe()["nodes"]
        return bool(nodes) and all(2 * node.get("sealed_nonzeros", 0) > node.get("nonzeros", 0) for node in nodes)

    check(held["latest"]["version"])
    eventually("most cells to be in files", is_sealed)
    version = latest(cluster)["version"]
    kill(cluster.nodes)
    start(cluster.nodes)
    check(version)

    # A cell that was looked for in the wrong tile would be counted twice.
    reply = put(cluster, "late/0", block(range(0, 11_200, 100), hour(0)))
    assert latest(cluster, reply.json()["version"])["nonzeros"] == held["latest"]["nonzeros"]

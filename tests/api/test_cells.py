"""A reply with cells names the version whose counts it has."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

from promises.nemesis import Cluster, eventually
from promises.transport import Reply
from support.api import ONE_MORE, SOURCES, ask, latest, put
from support.trial import StartCluster


def answer(cluster: Cluster, url: str) -> Reply | None:
    reply = cluster.transport.get(url)
    return None if reply.status == 503 else reply


def test_cells_under_an_older_version_name_the_later_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    latest(cluster, put(cluster, "p/0", ONE_MORE).json()["version"])
    pinned = ask(cluster, "POST", "/v1/versions/latest/pin?seconds=600").json()
    second = put(cluster, "p/1", ONE_MORE).json()["version"]
    latest(cluster, second)
    old = f"/v1/versions/{pinned['version']}"
    strongest = max((it["weight"], it["id"]) for it in pinned["components"])[1]
    of_component = f"{old}/components/{strongest}/cells"
    for path in (f"{old}/cells?src={','.join(SOURCES)}", of_component, "/v1/hosts/10.0.0.1/cells"):
        for url in cluster.urls:
            reply = eventually(path, partial(answer, cluster, url + path))
            assert {cell["count"] for cell in reply.json()["cells"]} == {2}
            assert int(reply.headers["tidecp-version"]) == reply.json()["version"] >= second
    assert ask(cluster, "GET", of_component).json()["model_version"] == pinned["version"]


def test_cells_of_many_nodes_are_of_one_version_under_load(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    first_covering = [put(cluster, "p/0", ONE_MORE).json()["version"]]
    latest(cluster, first_covering[0])
    is_over = Event()

    def read(_: int) -> list[tuple[int, list[int]]]:
        seen = []
        while not is_over.is_set():
            reply = ask(cluster, "GET", f"/v1/versions/latest/cells?top=100&src={','.join(SOURCES)}").json()
            seen.append((reply["version"], [cell["count"] for cell in reply["cells"]]))
        return seen

    with ThreadPoolExecutor(3) as pool:
        readers = pool.map(read, range(3))
        try:
            first_covering += [put(cluster, f"p/{seq}", ONE_MORE).json()["version"] for seq in range(1, 100)]
        finally:
            is_over.set()
        replies = [reply for seen in readers for reply in seen]
    assert replies
    for version, counts in replies:
        assert counts == [sum(first <= version for first in first_covering)] * len(SOURCES)

"""Sends a drawn scene to a real cluster, and judges the versions that it publishes meanwhile."""

import tempfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from promises.nemesis import PORTS, Cluster, eventually, kill, start
from promises.transport import Transport
from support.scene_refit import Refits, Snapshot
from support.scenes import Scene
from tidecp import Client, Model

PATIENCE = 1800  # Seconds. One refresh of 100 million cells on a busy core takes minutes.
BATCHES_DOWN = 3  # While a minority is dead.


@dataclass(frozen=True)
class Verdict:
    """The fits are exact."""

    seed: int
    batches: int
    version: int
    nonzeros: int
    reported: float
    fit: float
    refit: float
    rival: float  # Of another program's model of the same batches, or 0.

    @property
    def ratio(self) -> float:
        return self.fit / max(self.refit, self.rival)


@dataclass(frozen=True)
class Stage:
    """Where scenes are played."""

    program: Path
    threads: int = 2
    ports: range = PORTS
    rival: Path | None = None  # Another release, which gets the same batches on one node with no failures.
    folder: Path | None = None  # Keeps the nodes' logs and data, if given.

    def judge(self, scene: Scene, versions: int) -> Iterator[Verdict]:
        """Of the version that first covers the load, and of others spread over the feed."""
        stops = sorted({round(it) for it in np.linspace(scene.batches, scene.loaded, versions)})
        # Judging comes afterwards, since a pause in the feed would bring a full refresh.
        models = self._play(self.program, scene, stops, is_rival=False)
        rivals = self._play(self.rival, scene, stops, is_rival=True) if self.rival else {}
        refits = Refits(scene)
        for batches, model in models.items():
            document = model.document
            snapshot = Snapshot(scene, batches, document["window_start"] or 0)
            assert document["covers"] == {"p": [[0, batches - 1]]}
            assert document["nonzeros"] == snapshot.nonzeros, (scene.seed, batches, snapshot.nonzeros, document)
            rival = snapshot.fit_of(rivals[batches]) if rivals else 0.0
            fits = model.fit, snapshot.fit_of(model), refits.fit(snapshot), rival
            yield Verdict(scene.seed, batches, model.version, snapshot.nonzeros, *fits)

    def _play(self, program: Path, scene: Scene, stops: list[int], is_rival: bool) -> dict[int, Model]:
        nodes, kills = (1, {}) if is_rival else (scene.nodes, scene.kills)
        flags = [*scene.flags(limited=not is_rival), "--threads", max(self.threads // nodes, 1)]
        flags += ["--freshness-seconds", 0.1, "--log-level", "debug"]
        models = {}
        with tempfile.TemporaryDirectory() as temporary:
            folder = (self.folder or Path(temporary)) / f"{scene.seed}{'-rival' * is_rival}"
            with closing(Cluster(program, folder, nodes, flags, Transport(), self.ports)) as cluster:
                cluster.up()
                client = Client(cluster.urls, patience=PATIENCE)
                for number in range(scene.batches):
                    if number in kills:
                        kill([cluster.nodes[kills[number]]])
                    if nodes == 1 or number - BATCHES_DOWN in kills:
                        start(node for node in cluster.nodes if node.pid is None)
                    version = client.send("p", number, scene.batch(number)).version
                    if number + 1 in stops:
                        models[number + 1] = client.read(min_version=version, pin_seconds=600)
                    elif scene.is_lockstep and number >= scene.loaded and not is_rival:
                        _await(client, version)
                    assert not cluster.crashed()
        return models


def _await(client: Client, version: int) -> None:
    def is_published() -> bool:
        return bool(client.get("/v1/versions/latest?covers=false")["version"] >= version)

    eventually(f"version {version}", is_published, PATIENCE, pause=0.02)

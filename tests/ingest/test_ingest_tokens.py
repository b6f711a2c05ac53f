"""A log or a topic counts once, whichever token sends it."""

import itertools
import json
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from promises.nemesis import eventually
from support.access import Secured
from support.broker import Batch, Broker
from support.exporter_rows import T
from support.plant import running
from support.trial import TIDECP, StartCluster, run
from tidecp import Client


class Provider:
    def __init__(self, start_cluster: StartCluster, folder: Path) -> None:
        secured = Secured(start_cluster, folder, nodes=1)
        self.folder, self.keys, self.url = folder, secured.keys, secured.cluster.urls[0]
        self.admin = self.client((self.keys / "admin.token").read_text())
        self.numbers = itertools.count()

    def client(self, token: str) -> Client:
        return Client(self.url, token=token, ca_file=self.keys / "ca.pem")

    def access(self, sites: Iterable[str]) -> list[object]:
        """The flags of a new token for these sites, or with none, of the shared one."""
        token = self.keys / "ingest.token"
        if bound := list(sites):
            token = self.folder / f"token{next(self.numbers)}"
            token.write_text(self.admin.add_token(token.name, "ingest", sites=bound))
        return ["--url", self.url, "--ca-file", self.keys / "ca.pem", "--token-file", token]

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def log(self, name: str, rows: int, exporters: Iterable[str] = ("north",)) -> Path:
        lines = (f"10.0.0.1,192.0.2.1,{it + 1},{T + it},{by},{name}\n" for it in range(rows) for by in exporters)
        return self.write(name, "src,dst,port,ts,exporter,note\n" + "".join(lines))

    def map(self, *sites: str) -> list[object]:
        return ["--site-map", self.write("map", "".join(f"{it},{it}\n" for it in sites))]

    def send(self, sites: Iterable[str], *words: object) -> CompletedProcess[str]:
        return run("ingest", *self.access(sites), *words)

    def entries(self) -> int:
        return sum(int(it["entries"]) for it in self.admin.sensors())


@pytest.fixture
def provider(start_cluster: StartCluster, tmp_path: Path) -> Provider:
    return Provider(start_cluster, tmp_path)


def test_a_sites_logs_go_on_with_any_token(provider: Provider) -> None:
    assert provider.send([], "--site", "south", provider.log("south", 10)).returncode == 0
    tokens: tuple[list[str], ...] = ["north"], [], ["east", "north"], [], ["north"]
    for turn, sites in enumerate(tokens, 1):
        logs = [provider.log(f"north{it}", 10 * turn) for it in range(turn)]
        assert provider.send(sites, "--site", "north", *logs).returncode == 0
        assert provider.entries() == 10 + 10 * turn * turn


def test_logs_that_began_under_two_sensors_each_go_on(provider: Provider) -> None:
    for sensor in "log", "log.north":
        words = ["--site", "north", provider.log(sensor, 10)] + ["--sensor", sensor] * (sensor != "log")
        assert provider.send([], *words).returncode == 0
    turns: dict[int, list[str]] = {20: ["north"], 30: []}
    for rows, sites in turns.items():
        logs = [provider.log(it, rows) for it in ("log", "log.north")]
        assert provider.send(sites, "--site", "north", *logs).returncode == 0
        assert provider.entries() == 2 * rows


def test_a_maps_logs_go_on_with_any_token_that_has_their_sites(provider: Provider) -> None:
    both = ["north", "south"]
    tokens: list[list[str]] = [both, ["east", *both], [], ["a", "east", *both]]
    for turn, sites in enumerate(tokens, 1):
        logs = [provider.log(f"flows{it}", 10 * turn, both) for it in range(turn)]
        assert provider.send(sites, *provider.map(*both), *logs).returncode == 0
        assert provider.entries() == 2 * 10 * turn * turn
    done = provider.send(["east", "south"], *provider.map("south"), *logs)
    assert (done.returncode, "log.north" in done.stderr, provider.entries()) == (1, True, 320)


@pytest.mark.parametrize("central", [["south", "east"], ["north", "south", "east"], ["south"]])
def test_a_shared_tokens_other_logs_lock_no_collector_out(provider: Provider, central: list[str]) -> None:
    both = ["north", "south"]
    runs: list[tuple[list[str], list[str]]] = [(both, both), ([], central), (both, both)]
    for turn, (token, sites) in enumerate(runs):
        done = provider.send(token, *provider.map(*sites), provider.log(f"flows{turn}", 10, sites))
        assert done.returncode == 0, done.stderr
    assert provider.entries() == 40 + 10 * len(central)


def test_a_bound_token_comes_back_though_its_map_has_a_silent_site(provider: Provider) -> None:
    sites = ["north", "south", "west"]
    logs = [provider.log(f"flows{it}", 10, sites[:2]) for it in range(2)]
    for token, sent in (sites, logs[:1]), (sites[:0], logs):
        provider.send(token, *provider.map(*sites), *sent).check_returncode()
    provider.send([], "--site", "east", provider.log("east", 10)).check_returncode()
    provider.send(sites, *provider.map(*sites), *logs).check_returncode()
    assert provider.entries() == 50


def test_a_topic_goes_on_with_any_token(provider: Provider, tmp_path: Path) -> None:
    both = ["north", "south"]
    with closing(Broker(1)) as broker:
        tokens: list[list[str]] = [both, ["east", *both], []]
        for turn, sites in enumerate(tokens, 1):
            rows = ({"src": "10.0.0.1", "dst": "192.0.2.1", "port": turn, "ts": T, "exporter": it} for it in both)
            broker.logs[0].write([Batch(tuple(json.dumps(it).encode() for it in rows))])
            words = *provider.access(sites), *provider.map(*both), "--kafka", broker.brokers, "--topic", broker.topic
            with running(tmp_path / "consumer", TIDECP, "ingest", *words) as consumer:
                wanted = 2 * turn
                eventually("the new rows", lambda: provider.entries() >= wanted)  # noqa: B023
                assert consumer.stop() == 0
            assert provider.entries() == wanted


SITES = [f"site{it}" for it in range(80)]


def test_the_last_of_many_sites_that_shared_a_sensor_is_refused(provider: Provider) -> None:
    assert provider.send([], *provider.map(*SITES[:-1]), provider.log("others", 1, SITES[:-1])).returncode == 0
    words = "--site", SITES[-1], provider.log("own", 10)
    assert provider.send([], *words).returncode == 0
    assert (provider.send(SITES[-1:], *words).returncode, provider.entries()) == (1, 89)


def test_one_collector_may_send_for_all_sites_of_its_token(provider: Provider) -> None:
    for rows in 1, 2:
        assert provider.send(SITES, *provider.map(*SITES), provider.log("flows", rows, SITES)).returncode == 0
        assert provider.entries() == rows * len(SITES)

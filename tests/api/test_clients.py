"""The commands and the Python client, with a dead or hung node, a slow link, and a folder that held an export."""

import itertools
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import]
import pytest

from promises.nemesis import PATIENCE, Cluster, eventually, kill
from support.api import HOUR, ONE_FLOW
from support.trial import TIDECP, StartCluster, run, tidecp
from tidecp import Client, Error


def url_of(server: socket.socket) -> str:
    return f"http://127.0.0.1:{server.getsockname()[1]}"


@pytest.fixture
def hung(held: ExitStack) -> socket.socket:
    """Takes connections, as the kernel does for a paused node, and never answers."""
    server = held.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(60)
    return server


@contextmanager
def slow_link(url: str, bytes_a_second: float) -> Iterator[str]:
    """Passes connections on, with their uploads at that rate."""

    def pump(source: socket.socket, sink: socket.socket, rate: float) -> None:
        with suppress(OSError):
            while piece := source.recv(32768):
                sink.sendall(piece)
                time.sleep(len(piece) / rate)
            sink.shutdown(socket.SHUT_WR)

    def accept() -> None:
        with suppress(OSError):
            while True:
                near = stack.enter_context(server.accept()[0])
                far = stack.enter_context(socket.create_connection(("127.0.0.1", int(url.split(":")[-1]))))
                for way in ((near, far, bytes_a_second), (far, near, 1e12)):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with ExitStack() as stack:
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        threading.Thread(target=accept, daemon=True).start()
        yield url_of(server)


def published(cluster: Cluster, producer: str, columns: Any = ONE_FLOW) -> Any:
    client = Client([node.url for node in cluster.running()])
    return client.read(min_version=client.send(producer, 0, columns).version)


def is_confirmed(urls: str) -> bool:
    latest = json.loads(tidecp("status", "--json", "--url", urls))["latest"]
    return bool(latest and latest["staleness"]["confirmed"])


def test_each_command_gets_past_a_dead_node(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, rank=2)
    *live, dead = cluster.urls
    kill(cluster.nodes[2:])
    published(cluster, "p")
    for place in range(3):
        urls = ",".join([*live[:place], dead, *live[place:]])
        tidecp("export", "--url", urls, tmp_path / "model")
        tidecp("verify", "--url", urls)
        assert tidecp("known-good", "--url", urls, "--add", "192.0.2.1") == "192.0.2.1\n"
        eventually("a confirmed version", partial(is_confirmed, urls))


CHANGES = [("known-good", "--add", "192.0.2.9"), ("members", "add", "127.0.0.1:1"), ("members", "remove", "7")]


@pytest.mark.parametrize("words", CHANGES, ids=" ".join)
def test_a_change_that_a_node_may_yet_make_is_not_made_at_another(cluster: Cluster, words: tuple[str, ...]) -> None:
    changes = []

    class Forgetful(BaseHTTPRequestHandler):
        """Answers reads, and hangs up on changes."""

        def do_GET(self) -> None:
            body = json.dumps(cluster.transport.get(cluster.urls[0] + self.path).json()).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self) -> None:
            changes.append(self.path)

        do_DELETE = do_POST

    with HTTPServer(("127.0.0.1", 0), Forgetful) as one, HTTPServer(("127.0.0.1", 0), Forgetful) as two:
        for server in (one, two):
            threading.Thread(target=server.serve_forever, daemon=True).start()
        done = run(words[0], "--url", f"{url_of(one.socket)},{url_of(two.socket)}", *words[1:])
        one.shutdown()
        two.shutdown()
    assert (done.returncode, len(changes)) == (1, 1)
    assert "may have made the change" in done.stderr


def test_a_command_waits_longer_for_a_new_clusters_first_rows(cluster: Cluster) -> None:
    """The first batch of `ingest` is empty, and the first model of its rows may take longer than the usual 5 s."""
    published(cluster, "first-rows")
    empty = {"version": 1, "nonzeros": 0, "staleness": {"batches_behind": 3}}
    polls = itertools.count()
    was_waiting: list[bool] = []

    class Searching(BaseHTTPRequestHandler):
        is_out = False

        def do_GET(self) -> None:
            reply = cluster.transport.get(cluster.urls[0] + self.path).json()
            if "covers=false" in self.path:
                Searching.is_out = next(polls) >= 70  # They are 0.1 s apart at least.
                reply = reply if Searching.is_out else empty
            elif "patterns" in self.path:
                was_waiting.append(not Searching.is_out)
            body = json.dumps(reply).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Searching) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        done = run("patterns", "--url", url_of(server.socket))
        server.shutdown()
    assert (done.returncode, was_waiting) == (0, [False]), done.stderr
    assert done.stderr.count("version 1 is empty") == 1


def test_a_paused_node_is_left_no_change_to_make_when_it_wakes(cluster: Cluster, hung: socket.socket) -> None:
    urls = f"{url_of(hung)},{cluster.urls[0]}"
    assert tidecp("known-good", "--url", urls, "--remove", "192.0.2.9") == ""
    with hung.accept()[0] as abandoned:
        assert abandoned.recv(4096).startswith(b"GET ")


def test_a_long_request_leaves_a_node_that_has_hung(cluster: Cluster, hung: socket.socket) -> None:
    published(cluster, "before-verify")
    for urls in itertools.permutations([url_of(hung), cluster.urls[0]]):
        done = subprocess.run([TIDECP, "verify", "--url", ",".join(urls)], capture_output=True, timeout=PATIENCE)
        assert b"within 2%" in done.stdout, done.stderr


def test_an_export_replaces_all_of_an_earlier_one_and_nothing_else(cluster: Cluster, tmp_path: Path) -> None:
    published(cluster, "before-export")
    (tmp_path / "src.csv").write_text("mine")
    (tmp_path / "notes.csv").write_text("mine")
    tidecp("export", "--url", cluster.urls[0], "--format", "npy", tmp_path)
    assert (tmp_path / "src.csv").read_text() == "mine"
    tidecp("export", "--url", cluster.urls[0], "--format", "csv", tmp_path)
    tables = [f"{name}.csv" for name in ("src", "dst", "port", "hour", "weights", "patterns", "notes")]
    assert sorted(os.listdir(tmp_path)) == sorted(["version.json", "patterns.json", *tables])


def test_a_second_export_into_a_folder_is_refused(cluster: Cluster, tmp_path: Path, held: ExitStack) -> None:
    published(cluster, "before-two")
    # The first export blocks in opening this, as it would on a slow disk.
    os.mkfifo(tmp_path / "weights.npy.partial")
    first = held.enter_context(subprocess.Popen([TIDECP, "export", "--url", cluster.urls[0], tmp_path]))
    held.callback(first.kill)
    eventually("the first export to write", (tmp_path / "version.json.partial").exists)
    assert "another export" in run("export", "--url", cluster.urls[0], "--format", "csv", tmp_path).stderr


def test_an_export_is_on_the_disk_before_it_has_its_names(cluster: Cluster, tmp_path: Path) -> None:
    published(cluster, "before-sync")
    trace, folder = tmp_path / "trace", tmp_path / "model"
    command = [str(TIDECP), "export", "--url", cluster.urls[0], str(folder)]
    subprocess.run(["strace", "-y", "-o", trace, "-e", "trace=fsync,/rename", *command], check=True)
    calls = [line for line in trace.read_text().splitlines() if str(folder) in line]
    renames = [at for at, call in enumerate(calls) if call.startswith("rename")]
    for name in os.listdir(folder):
        assert any(call.startswith("fsync") and f"/{name}.partial>" in call for call in calls[: renames[0]]), name
    assert "version.json" in calls[renames[-1]]
    assert all(f"<{folder}>" in calls[renames[-1] + step] for step in (-1, 1))


def test_python_times_are_stored_whatever_holds_them(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=1)
    times = [np.array([HOUR], "datetime64[s]").astype(f"datetime64[{unit}]") for unit in ("D", "h", "m", "ms", "ns")]
    columns = [*map(list, times), pd.Series(times[-1]).astype("category"), np.array(list(times[2]), object)]
    for number, column in enumerate(columns):
        model = published(cluster, f"p{number}", ONE_FLOW | {"ts": column})
    assert model.labels["hour"].astype(int).tolist() == [HOUR]
    with pytest.raises(ValueError, match="ts has no value in row 0"):
        published(cluster, "never", ONE_FLOW | {"ts": [np.datetime64("NaT", "h")]})


def test_python_leaves_a_hung_node_within_one_call(cluster: Cluster, hung: socket.socket) -> None:
    client = Client([url_of(hung), cluster.urls[0]], patience=10, timeout=600)
    client._transport._current = 0
    assert client.get("/v1/cluster")["rank"] == 8


def test_python_leaves_a_hung_zone_after_one_of_its_nodes(cluster: Cluster, hung: socket.socket) -> None:
    client = Client([url_of(hung)] * 7 + [cluster.urls[0]] * 14, patience=PATIENCE, timeout=5)
    client._transport._current = 0
    assert client.get("/v1/cluster")["rank"] == 8
    hung.accept()[0].close()
    hung.setblocking(False)
    with pytest.raises(BlockingIOError):
        hung.accept()


def test_a_python_client_that_waits_holds_up_no_other(cluster: Cluster, hung: socket.socket) -> None:
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(Client(url_of(hung), patience=0, timeout=60).send, "p", 0, ONE_FLOW)
        with hung.accept()[0]:
            assert Client(cluster.urls).send("other-client", 0, ONE_FLOW).entries == 1
            assert not waiting.done()
        assert isinstance(waiting.exception(), Error)


def test_an_abandoned_attempt_does_not_move_a_python_pin(start_cluster: StartCluster, hung: socket.socket) -> None:
    cluster = start_cluster(1, rank=1)
    published(cluster, "first")
    client = Client([url_of(hung), cluster.urls[0]], timeout=2)
    client._transport._current = 0
    client._transport._must_choose = False  # So that the pin is the request that hangs.
    with client.pin(600) as document, hung.accept()[0] as abandoned:
        client_of_node = Client(cluster.urls)
        later = client_of_node.send("second", 0, ONE_FLOW).version
        client_of_node._await_version(later)
        client_of_node._await_version(client_of_node.send("third", 0, ONE_FLOW).version)
        target = abandoned.recv(4096).split()[1].decode()
        assert cluster.transport.request("POST", cluster.urls[0] + target).status == 200
        versions = f"{cluster.urls[0]}/v1/versions"
        eventually("a later version to expire", lambda: cluster.transport.get(f"{versions}/{later}").status == 410)
        assert cluster.transport.get(f"{versions}/{document['version']}").status == 200


def test_python_sends_for_longer_than_its_timeout_over_a_steady_link(cluster: Cluster) -> None:
    rows = np.arange(500_000)
    columns = {"src": rows % 7, "dst": rows % 9, "port": rows % 2, "ts": np.full(len(rows), HOUR), "count": rows + 1}
    with slow_link(cluster.urls[0], 1_000_000) as url:
        assert Client(url, patience=60, timeout=4).send("slow-link", 0, columns).entries == len(rows)

"""The client in python/, against real clusters."""

import ipaddress
import os
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import]
import pytest

from promises.nemesis import Cluster, eventually, kill
from promises.transport import Transport
from support.api import HOUR, ONE_FLOW, latest
from support.findings import scan
from support.trial import ROOT, StartCluster, tidecp
from tidecp import Client, Error, Model


def value_at(model: Model, *cell: object) -> float:
    weights, factors = model.cp
    rows = [f[labels == label][0] for f, labels, label in zip(factors, model.labels.values(), cell, strict=True)]
    return float(weights @ np.prod(rows, axis=0))


def test_a_frame_comes_back_as_a_labelled_model(start_cluster: StartCluster) -> None:
    client = Client(start_cluster(3, "--values", "count", rank=1).urls)
    sources = {"10.0.0.9": 1, "10.0.0.10": 2, "2001:db8::1": 5}
    ports = {53: 3, 65535: 7}
    frame = pd.DataFrame(
        {"src": src, "dst": "192.0.2.1", "port": port, "ts": HOUR + 59.5, "count": a * b}
        for src, a in sources.items()
        for port, b in ports.items()
    )
    ack = client.send("sensor/1?", 7, frame)
    model = client.read(min_version=ack.version)

    assert ack.entries == 6
    assert model.document["covers"] == {"sensor/1?": [[7, 7]]}
    assert [factor.shape for factor in model.factors] == [(3, 1), (1, 1), (2, 1), (1, 1)]
    for row in frame.to_dict("records"):
        cell = row["src"], row["dst"], row["port"], np.datetime64(HOUR, "s")
        assert value_at(model, *cell) == pytest.approx(row["count"], rel=0.02)


def test_every_form_of_a_batch_is_the_same_batch(cluster: Cluster) -> None:
    csv = f"src,dst,port,ts\n10.0.0.1,10.0.0.2,443,{HOUR}\n"
    assert cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/forms/0", csv).status == 200
    client = Client(cluster.urls)
    forms: list[dict[str, Any]] = [
        {"src": np.array([0x0A000001]), "count": [1]},
        {"dst": ["::ffff:10.0.0.2"], "port": [443.0]},
        {"ts": np.array(["2026-01-01T00:00:00.9"], "datetime64[ms]")},
        {"ts": pd.Series([pd.Timestamp("2026-01-01T05:30+05:30")]), "src": pd.Series(["10.0.0.1"], dtype="category")},
        {"port": pd.array([443], "UInt16"), "ts": pd.Series([HOUR], dtype="Int64"), "count": pd.array([1], "Int8")},
        {"src": pd.array([0x0A000001], "UInt32"), "dst": pd.array(["10.0.0.2"], "string")},
        {"port": pd.array([443], "Float64"), "ts": pd.array([HOUR + 0.5], "Float64"), "count": [Decimal(1)]},
        {"port": pd.Series([443], dtype=object), "src": pd.Series([0x0A000001], dtype=object)},
        {"port": pd.Series([443], dtype="Int64").astype("category"), "count": pd.Series([1], dtype="Sparse[int]")},
        {"ts": pd.Series([pd.Timestamp("2026-01-01T05:30+05:30")], dtype="category")},
        {"ts": [datetime.fromisoformat("2025-12-31T19:00-05:00")], "dst": [ipaddress.ip_address("10.0.0.2")]},
        {"ts": [datetime(2026, 1, 1)], "port": np.ma.array([443])},  # type: ignore[no-untyped-call]
        dict(pd.DataFrame(ONE_FLOW).convert_dtypes()),
    ]
    for form in forms:
        assert client.send("forms", 0, ONE_FLOW | form).entries == 1
    with pytest.raises(Error) as conflict:
        client.send("forms", 0, ONE_FLOW | {"port": [444]})
    assert conflict.value.status == 409


def test_a_time_late_in_the_hour_falls_into_its_bin(cluster: Cluster) -> None:
    times = [
        np.array(["2026-01-01T00:59:59.9"], "datetime64[ms]"),
        [datetime.fromisoformat("2025-12-31T19:59:59.999999-05:00")],
        pd.Series([pd.Timestamp("2026-01-01T06:29:59.999999999+05:30")]),
        [HOUR + 3599.9],
    ]
    client = Client(cluster.urls)
    for seq, ts in enumerate(times):
        version = client.send("late", seq, ONE_FLOW | {"src": ["10.9.9.9"], "ts": ts}).version
    latest(cluster, version)
    cells = client.get("/v1/hosts/10.9.9.9/cells")["cells"]
    assert [(cell["hour"], cell["count"]) for cell in cells] == [(HOUR, len(times))]


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"port": [-1]}, "port must hold"),
        ({"port": [80.5]}, "port must hold"),
        ({"port": [65536]}, "400: entry 1: port 65536"),
        ({"port": [80, 81]}, "differ in length"),
        ({"src": ["10.0.0"]}, "src: '10.0.0'"),
        ({"src": ["beef"]}, "src: 'beef'"),
        ({"src": ["010.0.0.1"]}, "src: '010.0.0.1'"),
        ({"dst": [2**32]}, "dst must hold"),
        ({"port": pd.array([None], "Int64")}, "port has no value in row 0"),
        ({"count": pd.array([None], "Float64")}, "count has no value in row 0"),
        ({"src": pd.array([None], "string")}, "src has no value in row 0"),
        ({"ts": [None]}, "ts has no value in row 0"),
        ({"port": np.ma.array([443], mask=[True])}, "port has no value in row 0"),  # type: ignore[no-untyped-call]
        ({"port": pd.array([-1], "Int64")}, "port must hold"),
        ({"ts": np.array([HOUR], np.float32)}, "ts must hold"),
        ({"ts": pd.Series([HOUR + 60], dtype="Float32")}, "float32 has rounded"),
        ({"ts": [np.float32(HOUR + 60)]}, "float32 has rounded"),
        ({"ts": [46023.42]}, "spreadsheet's day number"),
        ({"ts": [20260101]}, "looks like a date"),
        ({"src": pd.Series([0x0A000001], dtype="float32").astype("category")}, "float32"),
        ({"Count": [1], "COUNT": [2]}, "are all 'count'"),
        ({"count": ["many"]}, "count must hold numbers"),
        ({"count": [float("inf")]}, "400: entry 1: count"),
    ],
)
def test_a_bad_value_is_refused_with_its_cause(cluster: Cluster, change: dict[str, Any], cause: str) -> None:
    client = Client(cluster.urls)
    with pytest.raises((ValueError, Error), match=cause):
        client.send("bad", 0, ONE_FLOW | change)
    assert client.get("/v1/producers/bad")["admitted"] == []


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("count", [1, float("nan")]),
        ("count", np.array([1, np.nan], np.float32)),
        ("count", [1, pd.NA]),
        ("ts", [HOUR, float("nan")]),
        ("ts", [pd.Timestamp(HOUR, unit="s"), pd.NaT]),
        ("ts", [HOUR, pd.NaT]),
        ("ts", np.array([HOUR, "NaT"], "datetime64[s]")),
        ("src", np.array(["10.0.0.1", np.nan], object)),
    ],
)
def test_a_missing_value_is_refused_by_column_and_row(cluster: Cluster, name: str, values: Any) -> None:
    two_flows = {column: np.repeat(np.array(one), 2) for column, one in ONE_FLOW.items()}
    with pytest.raises(ValueError, match=f"{name} has no value in row 1"):
        Client(cluster.urls).send("bad", 0, two_flows | {name: values})


def test_a_generic_tensor_keeps_its_64_bit_labels(start_cluster: StartCluster) -> None:
    client = Client(start_cluster(1, "--modes", 3, "--values", "count", rank=1).urls[0])
    last = np.array([0, 2**64 - 1], np.uint64)
    ack = client.send("t", 0, {"mode1": [300, 300], "mode2": last, "mode3": [70_000, 70_000], "value": [2, -4]})
    for same in (last.tolist(), pd.array(last, "UInt64")):
        assert client.send("t", 0, {"mode1": [300] * 2, "mode2": same, "mode3": [70_000] * 2, "value": [2, -4]}) == ack
    model = client.read(min_version=ack.version)
    assert model.labels["mode2"].tolist() == last.tolist()
    assert value_at(model, 300, last[1], 70_000) == pytest.approx(-4, rel=0.02)


def test_it_moves_on_from_a_dead_node_and_gives_up_without_a_majority(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    kill(cluster.nodes[:1])
    acks = [Client(cluster.urls[:1] * 5 + cluster.urls[1:2]).send("p", seq, ONE_FLOW) for seq in range(8)]
    assert Client(cluster.urls).read(min_version=acks[-1].version).document["covers"] == {"p": [[0, 7]]}

    kill(cluster.nodes[1:2])
    with pytest.raises(Error) as failure:
        Client(cluster.urls[2], patience=1).send("p", 8, ONE_FLOW)
    assert failure.value.status in (429, 503)


def test_tokens_and_tls(start_cluster: StartCluster, tmp_path: Path) -> None:
    keys = tmp_path / "keys"
    tidecp("keys", "--dir", keys, "--host", "127.0.0.1")
    tokens = {role: (keys / f"{role}.token").read_text() for role in ("read", "ingest", "admin")}
    ca_file = keys / "ca.pem"
    urls = start_cluster(1, "--credentials", keys, transport=Transport(tokens["admin"].strip(), ca_file)).urls
    collector, reader = (Client(urls, token=tokens[role], ca_file=ca_file) for role in ("ingest", "read"))

    assert reader.read(min_version=collector.send("p", 0, ONE_FLOW).version).labels["port"].tolist() == [443]
    with pytest.raises(Error, match="403"):
        reader.send("p", 1, ONE_FLOW)
    with pytest.raises(Error, match="401"):
        Client(urls, ca_file=ca_file).read()
    with pytest.raises(Error, match="is not trusted"):
        Client(urls, token=tokens["read"]).read()
    misnamed = urls[0].replace("127.0.0.1", "127.1")  # The certificate is not for that name.
    with pytest.raises(Error, match="is not trusted"):
        Client([misnamed] * 2, ca_file=ca_file).get("/v1/cluster")
    for _ in range(5):  # Each client starts at any of its nodes.
        assert Client([misnamed] * 3 + urls, token=tokens["read"], ca_file=ca_file).modes


def test_it_installs_with_pip(cluster: Cluster, tmp_path: Path) -> None:
    source, site = shutil.copytree(ROOT / "python", tmp_path / "source"), tmp_path / "site"
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    subprocess.run([sys.executable, "-m", "pip", "install", *offline, "--target", site, source], check=True)
    program = f"import tidecp; print(*tidecp.Client({cluster.urls!r}).modes)"
    printed = subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"PYTHONPATH": str(site)})
    assert printed.split() == [b"src", b"dst", b"port", b"hour"]
    assert (site / "tidecp" / "py.typed").exists()


def test_a_token_is_not_sent_in_the_clear() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", token="secret", patience=0, timeout=0.2)
        with pytest.raises(Error):
            client.read()
        with server.accept()[0] as caller:
            heard = caller.recv(65536)
    assert b" HTTP/1.1" in heard
    assert b"secret" not in heard


class ArrowColumn(list[str]):
    """Like a chunked dictionary array of Arrow, whose null becomes another row's value in NumPy."""

    def is_null(self) -> list[bool]:
        return [True]


def test_a_null_in_an_arrow_column_is_refused(cluster: Cluster) -> None:
    with pytest.raises(ValueError, match="src has no value in row 0"):
        Client(cluster.urls).send("bad", 0, ONE_FLOW | {"src": ArrowColumn(["10.0.0.1"])})


def test_events_are_filtered_by_a_list_of_hosts(start_cluster: StartCluster) -> None:
    client = Client(start_cluster(1, rank=1).urls)
    scanners = ["198.51.100.1", "198.51.100.2", "198.51.100.3"]
    rows = [{"src": src, "dst": "10.0.0.2", "port": port, "ts": HOUR} for src in scanners for port in range(1, 41)]
    client.send("p", 0, pd.DataFrame(rows))
    eventually("three scans", lambda: len(list(client.events())) == 3)
    assert sorted(it["finding"]["src"][0] for it in client.events(host=scanners[:2])) == scanners[:2]


def test_a_column_may_be_named_in_any_case(cluster: Cluster) -> None:
    client = Client(cluster.urls)
    ack = client.send("case", 0, {name.title(): it for name, it in (ONE_FLOW | {"port": [7], "count": [500]}).items()})
    assert [row["count"] for row in client.query(port=7, min_version=ack.version)] == [500]


def test_a_silent_node_gets_no_more_than_the_patience() -> None:
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as silent:
        client = Client(f"http://127.0.0.1:{silent.getsockname()[1]}", patience=1, timeout=600)
        assert isinstance(pool.submit(client.get, "/v1/cluster").exception(timeout=60), Error)


def test_a_refusal_that_comes_during_an_upload_is_seen() -> None:
    def refuse() -> None:
        with server.accept()[0] as connection:
            connection.recv(1000)
            connection.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as server:
        pool.submit(refuse)
        client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", patience=30, timeout=30)
        with pytest.raises(Error, match="403: "):
            client._request("PUT", "/v1/batches/p/0", bytes(32 << 20))


def test_no_triage_is_left_behind_at_a_paused_node(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    finding, paused = scan(cluster, "198.51.100.1")["id"], cluster.followers()[0]
    client = Client(cluster.urls, timeout=10)
    client._transport._current = cluster.urls.index(paused.url)
    paused.signal(signal.SIGSTOP)
    try:
        eventually("the others to go on", lambda: scan(cluster, "198.51.100.2"))
        assert client.triage(finding, status="false")["status"] == "false"
    finally:
        paused.signal(signal.SIGCONT)
    cluster.await_repair()
    assert not any(b"PATCH" in path.read_bytes() for path in paused.folder.glob("audit-*"))

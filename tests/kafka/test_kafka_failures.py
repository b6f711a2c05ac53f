"""A consumer that can read nothing says why and fails, and one that is only disturbed goes on."""

import json
import socket
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from support.broker import AUTHENTICATE, COORDINATOR, FETCH, JOIN, METADATA, NO_SUCH_PARTITION, Batch, Broker
from support.plant import HOUR, Flow, Program, await_cells, consumer_command, running, varint
from support.trial import TIDECP, StartCluster, run

FLOW = Flow("10.0.0.1", "192.0.2.9", 22)
LOGIN = ["-Xsecurity.protocol=sasl_plaintext", "-Xsasl.mechanism=PLAIN", "-Xsasl.username=ann"]


@pytest.fixture
def broker() -> Iterator[Broker]:
    with closing(Broker(1)) as it:
        yield it


def dry_run(brokers: str, *flags: object) -> list[object]:
    return ["ingest", "--dry-run", "--kafka", brokers, "--topic", "flows", *flags]


def assert_fails(brokers: str, cause: str, *flags: object) -> None:
    done = run(*dry_run(brokers, *flags))
    assert done.returncode == 1
    assert cause in done.stderr
    assert "hunter2" not in done.stderr


def await_flow(consumer: Program, broker: Broker, port: int) -> None:
    broker.logs[0].write([Batch((Flow(FLOW.src, FLOW.dst, port).json(),))])
    consumer.await_output(f"{FLOW.dst},{port},{HOUR}")


@pytest.mark.parametrize(
    ("request_kind", "error", "cause"),
    [
        (COORDINATOR, 30, "Group authorization failed"),
        (JOIN, 30, "Group authorization failed"),
        (JOIN, 26, "Invalid session timeout"),
        (JOIN, 23, "Inconsistent group protocol"),
        (METADATA, 29, "Topic authorization failed"),
        (FETCH, 29, "Topic authorization failed"),
    ],
)
def test_a_denial_is_an_error(broker: Broker, request_kind: int, error: int, cause: str) -> None:
    broker.errors[request_kind] = error
    assert_fails(broker.brokers, cause)


def test_a_right_that_is_withdrawn_is_an_error(broker: Broker, tmp_path: Path) -> None:
    with running(tmp_path / "log", TIDECP, *dry_run(broker.brokers)) as consumer:
        await_flow(consumer, broker, 1)
        broker.errors[FETCH] = 29
        assert consumer.process.wait(120) == 1


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["-Xsasl.password=hunter2"], "Bad password"),
        (["-Xsasl.mechanism=OAUTHBEARER"], "needs sasl.oauthbearer.method=oidc"),
    ],
)
def test_a_login_that_cannot_succeed_is_an_error(broker: Broker, flags: list[str], cause: str) -> None:
    assert_fails(broker.brokers, cause, *LOGIN, *flags)


def test_a_broker_may_hang_up_during_a_login(broker: Broker, tmp_path: Path) -> None:
    broker.hang_ups[AUTHENTICATE] = 3
    with running(tmp_path / "log", TIDECP, *dry_run(broker.brokers, *LOGIN, "-Xsasl.password=right")) as consumer:
        await_flow(consumer, broker, 1)
        broker.hang_up()
        await_flow(consumer, broker, 2)
        assert consumer.stop() == 0


@pytest.fixture
def tls(tmp_path: Path) -> ssl.SSLContext:
    words = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=localhost -addext"
    subprocess.run([*words.split(), "subjectAltName=IP:127.0.0.1,DNS:localhost"], cwd=tmp_path, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "cert", tmp_path / "key")
    return context


def test_a_balancer_with_no_broker_is_no_refusal(tls: ssl.SSLContext, tmp_path: Path) -> None:
    with closing(Broker(1, tls)) as broker:
        broker.is_away = True
        trusting = dry_run(broker.brokers, "-Xsecurity.protocol=ssl", f"-Xssl.ca.location={tmp_path / 'cert'}")
        with running(tmp_path / "log", TIDECP, *trusting) as consumer:
            consumer.await_output("SSL handshake failed")
            broker.is_away = False
            await_flow(consumer, broker, 1)


def test_tls_needs_a_certificate_that_is_trusted(tls: ssl.SSLContext, tmp_path: Path) -> None:
    with closing(Broker(1, tls)) as broker:
        assert_fails(broker.brokers, "certificate verify failed", "-Xsecurity.protocol=ssl")
        trusting = dry_run(broker.brokers, "-Xsecurity.protocol=ssl", f"-Xssl.ca.location={tmp_path / 'cert'}")
        with running(tmp_path / "log", TIDECP, *trusting) as consumer:
            await_flow(consumer, broker, 1)


def test_brokers_and_a_topic_are_awaited_for_its_patience(broker: Broker) -> None:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        assert_fails(f"127.0.0.1:{deaf.getsockname()[1]}", "Connection refused", "--patience", 2)
    broker.errors[METADATA] = NO_SUCH_PARTITION
    assert_fails(broker.brokers, "cannot read topic flows", "--patience", 2)


def test_a_consumer_that_is_stopped_before_it_could_read_fails(broker: Broker, tmp_path: Path) -> None:
    broker.errors[METADATA] = NO_SUCH_PARTITION
    with running(tmp_path / "log", TIDECP, *dry_run(broker.brokers)) as consumer:
        consumer.await_output("Unknown topic")
        assert consumer.stop() == 1


@pytest.mark.parametrize(
    "message",
    [b"\x08" + varint(HOUR) + b"\x12\x03web", b"\x08\x01\x10" + varint(HOUR) + b"\x32\x05hello"],
    ids=["other_types", "same_types"],
)
def test_a_protobuf_of_another_kind_is_an_error(broker: Broker, message: bytes) -> None:
    broker.logs[0].write([Batch((message,) * 3)])
    assert_fails(broker.brokers, "its last 3 rows are all broken")


def test_rows_that_change_their_form_wait_for_other_flags(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path
) -> None:
    cluster, ports = start_cluster(1, rank=2), range(100, 300)
    rows = [{"caller": FLOW.src, "dst": FLOW.dst, "port": port, "ts": HOUR} for port in ports]
    broker.logs[0].write([Batch((FLOW.protobuf(), *(json.dumps(it).encode() for it in rows)))])
    with running(tmp_path / "log", *consumer_command(cluster, broker)) as consumer:
        assert consumer.process.wait(120) == 1
    await_cells(cluster, [FLOW.cell])
    with running(tmp_path / "log", *consumer_command(cluster, broker), "--column", "src=caller"):
        await_cells(cluster, [FLOW.cell, *((FLOW.src, FLOW.dst, port) for port in ports)])


def test_a_topic_with_no_connections_is_an_error(broker: Broker, tmp_path: Path) -> None:
    query = {"ts": HOUR, "uid": "C1", "id.orig_h": FLOW.src, "id.orig_p": 40000, "id.resp_h": FLOW.dst, "id.resp_p": 53}
    broker.logs[0].write([Batch((json.dumps(query | {"query": "a.example", "trans_id": 4}).encode(),) * 3)])
    assert_fails(broker.brokers, "no row is a connection", "--patience", 5)
    with running(tmp_path / "log", TIDECP, *dry_run(broker.brokers)) as consumer:
        await_flow(consumer, broker, 1)
        assert consumer.stop() == 0

"""A topic that spreads an exporter over its partitions counts no connection twice, and a keyed one is exact."""

import json
import time
import zlib
from contextlib import closing
from pathlib import Path

import pytest

from promises.nemesis import eventually
from support.broker import Batch, Broker
from support.plant import ACK, HOUR, SYN, Flow, running
from support.trial import TIDECP

PARTITIONS, KEY, UNSURE = 8, b"192.0.2.1", 65_536
NO_HASH_LEADS_TO = (1, 2, 4, 5, 6)


def record(flow: Flow, **more: int) -> bytes:
    return json.dumps(json.loads(flow.json()) | more).encode()


@pytest.mark.parametrize(
    ("key", "is_hashed", "late"),
    [(b"", False, ()), (KEY, False, ()), (KEY, True, ()), (KEY, False, NO_HASH_LEADS_TO)],
    ids=["no key", "in turn", "hashed", "in turn, and the partitions that show it come late"],
)
def test_each_connection_counts_at_most_once(
    tmp_path: Path, key: bytes, is_hashed: bool, late: tuple[int, ...]
) -> None:
    calls = [Flow("10.0.0.1", "192.0.2.9", 443, 40000 + it, SYN | ACK, 600) for it in range(50)]
    messages = [record(Flow("10.0.0.9", "192.0.2.9", 22))] * PARTITIONS
    messages += [record(way, sampling_rate=1000) for it in calls for way in (it, it.reply())]
    for second in range(900, 900 + 8 * 60, 60):
        tunnel = Flow("10.0.0.2", "192.0.2.9", 1194, second=second, is_udp=True)
        messages.append(record(tunnel, time_flow_end_ns=(HOUR + second + 60) * 10**9))
    messages += [record(Flow("10.0.0.9", "192.0.2.9", 23, 40000 + it, second=1500)) for it in range(PARTITIONS)]

    with closing(Broker(PARTITIONS)) as broker:
        for number, message in enumerate(messages):
            broker.logs[(zlib.crc32(key) if is_hashed else number) % PARTITIONS].write([Batch((message,), key=key)])
        broker.late = dict.fromkeys(late, time.monotonic() + 2)
        command = "ingest", "--dry-run", "--kafka", broker.brokers, "--topic", broker.topic
        with running(tmp_path / "log", TIDECP, *command) as consumer:
            eventually("the last messages", lambda: consumer.log.read_text().count(",23,") == PARTITIONS)
            assert consumer.stop() == 0

    output = consumer.log.read_text()
    assert ("Key the messages by exporter" in output) != is_hashed
    for source, port, connections in ("10.0.0.1", 443, 50), ("10.0.0.2", 1194, 1):
        count, unsure = (output.count(f"{source},192.0.2.9,{it},") for it in (port, port + UNSURE))
        assert (count, unsure) == (connections, 0) if is_hashed else count <= connections <= count + unsure


def rows_of_keyless_topic(tmp_path: Path, records: list[dict[str, object]], *flags: str) -> str:
    """What a dry run prints for a topic whose partitions get the records in turn."""
    last = {"src": "10.0.0.9", "dst": "192.0.2.9", "port": 23, "ts": HOUR + 9000}
    with closing(Broker(PARTITIONS)) as broker:
        for number, it in enumerate(records + [last] * PARTITIONS):
            broker.logs[number % PARTITIONS].write([Batch((json.dumps(it).encode(),))])
        command = "ingest", "--dry-run", "--kafka", broker.brokers, "--topic", broker.topic, *flags
        with running(tmp_path / "log", TIDECP, *command) as consumer:
            eventually("the last messages", lambda: consumer.log.read_text().count(",23,") == PARTITIONS)
            assert consumer.stop() == 0
    return consumer.log.read_text()


def plain(number: int, **more: object) -> dict[str, object]:
    return {"src": "10.0.0.1", "dst": "10.0.0.2", "sport": 40000 + number, "dport": 443, "ts": HOUR + number} | more


@pytest.mark.parametrize(
    ("more", "flags"),
    [
        ({}, ()),
        ({"dport": 50000}, ()),
        ({"proto": "tcp", "tcp_flags": SYN | ACK, "duration": 30}, ()),
        ({"uid": "C1", "conn_state": "SF", "duration": 30}, ()),
        ({"duration": 30}, ("--all-records",)),
    ],
    ids=["plain", "like ports", "with a SYN", "Zeek", "on the operator's word"],
)
def test_whole_connections_need_no_key(tmp_path: Path, more: dict[str, object], flags: tuple[str, ...]) -> None:
    zeek = {"src": "id.orig_h", "sport": "id.orig_p", "dst": "id.resp_h", "dport": "id.resp_p"} if "uid" in more else {}
    records = [{zeek.get(name, name): it for name, it in plain(number, **more).items()} for number in range(40)]
    output = rows_of_keyless_topic(tmp_path, records, *flags)
    assert output.count("10.0.0.1,10.0.0.2,") == output.count(f"10.0.0.1,10.0.0.2,{more.get('dport', 443)},") == 40


def test_an_unknown_exporters_replies_do_not_count_in_other_partitions(tmp_path: Path) -> None:
    calls = [plain(number, dport=443 if number < 30 else 50000) for number in range(40)]
    replies = [it | {"src": it["dst"], "dst": it["src"], "sport": it["dport"], "dport": it["sport"]} for it in calls]
    output = rows_of_keyless_topic(tmp_path, [it for pair in zip(calls, replies, strict=True) for it in pair])
    assert output.count("10.0.0.1,10.0.0.2,443,") == 30
    assert output.count("10.0.0.1,10.0.0.2,") == 40
    assert all(int(it.split(",")[2]) >= UNSURE for it in output.splitlines() if it.startswith("10.0.0.2,"))

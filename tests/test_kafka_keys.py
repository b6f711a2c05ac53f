"""A topic that spreads an exporter over its partitions counts no connection twice, and a keyed one is exact."""

import json
import zlib
from contextlib import closing
from pathlib import Path

import pytest

from broker import Batch, Broker
from plant import ACK, HOUR, SYN, Flow, running
from promises.nemesis import eventually
from trial import TIDECP

PARTITIONS, KEY, UNSURE = 8, b"192.0.2.1", 65_536


def record(flow: Flow, **more: int) -> bytes:
    return json.dumps(json.loads(flow.json()) | more).encode()


@pytest.mark.parametrize(("key", "is_hashed"), [(b"", False), (KEY, False), (KEY, True)])
def test_each_connection_counts_at_most_once(tmp_path: Path, key: bytes, is_hashed: bool) -> None:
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
        command = "ingest", "--dry-run", "--kafka", broker.brokers, "--topic", broker.topic
        with running(tmp_path / "log", TIDECP, *command) as consumer:
            eventually("the last messages", lambda: consumer.log.read_text().count(",23,") == PARTITIONS)
            assert consumer.stop() == 0

    output = consumer.log.read_text()
    assert ("Key the messages by exporter" in output) != is_hashed
    for source, port, connections in ("10.0.0.1", 443, 50), ("10.0.0.2", 1194, 1):
        count, unsure = (output.count(f"{source},192.0.2.9,{it},") for it in (port, port + UNSURE))
        assert (count, unsure) == (connections, 0) if is_hashed else count <= connections <= count + unsure

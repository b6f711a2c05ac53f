"""A partition whose broker falls silent is not taken to be at its end, and does not stop the others."""

import itertools
import time
import zlib
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from promises.nemesis import eventually
from support.broker import Batch, Broker, put, sized
from support.exporter_rows import A, B, T, nfdump
from support.plant import Program, running
from support.trial import TIDECP

DRY_RUN = TIDECP, "ingest", "--dry-run", "--topic", Broker.topic, "--kafka"


class Failing(Broker):
    """It gives no message of partition 1 from the hundredth on."""

    def fetch(self, partition: int, offset: int, most_bytes: int) -> bytes:
        if partition == 0 or (log := self.logs[1]).end <= 100:
            return super().fetch(partition, offset, most_bytes)
        content = b"".join(it.encoded for it in log.batches[offset:100])
        return put("ihqqi", partition, 0, log.end, log.end, 0) + sized(content, "i")


def write(broker: Broker, partition: int, sources: Iterable[int], port: int) -> None:
    """Calls that the partition's router has just seen."""
    key = next(key for it in itertools.count() if zlib.crc32(key := b"%d" % it) % 2 == partition)
    fields = {"tcp_flags": "...AP.SF", "in_packets": 9, "ip4_router": f"10.9.9.{partition + 1}"}
    rows = (nfdump((A, 40000 + it, B, port), T, **fields).encode() for it in sources)
    broker.logs[partition].write(Batch((it,), int(1000 * time.time()), key=key) for it in rows)


def count(consumer: Program, port: int) -> int:
    return consumer.log.read_text().count(f"{B},{port},")


def test_a_slow_broker_makes_no_flow_count_twice(tmp_path: Path) -> None:
    with closing(Broker(2)) as broker, running(tmp_path / "log", *DRY_RUN, broker.brokers) as consumer:
        write(broker, 0, range(70), 80)
        write(broker, 1, range(70, 140), 80)
        eventually("the first calls", lambda: count(consumer, 80) == 140)
        broker.late[0] = time.monotonic() + 4
        for partition in 0, 1:
            write(broker, partition, range(100), 443)
            write(broker, partition, [partition], 23)
        eventually("the last messages", lambda: count(consumer, 23) == 2)
        assert consumer.stop() == 0
    assert count(consumer, 443) == 100


def test_a_sound_partition_goes_on(tmp_path: Path) -> None:
    with closing(Failing(2)) as broker, running(tmp_path / "log", *DRY_RUN, broker.brokers) as consumer:
        write(broker, 0, range(70), 80)
        write(broker, 1, range(70, 140), 80)
        eventually("the first calls", lambda: count(consumer, 80) == 140)
        write(broker, 1, range(70), 22)
        write(broker, 0, range(70), 443)
        eventually("the sound partition", lambda: count(consumer, 443) == 70)

"""What stands around a cluster in a provider's plant: Kafka's brokers, collectors, and the receivers of alerts."""

import ctypes
import itertools
import json
import os
import signal
import struct
import subprocess
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from ctypes import c_char_p, c_int, c_size_t, c_void_p
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import Any, Protocol

from promises.nemesis import Cluster, eventually
from support.trial import TIDECP

HOUR = 1_767_225_600
SYN, ACK, FIN, RST = 2, 16, 1, 4
Cell = tuple[str, str, int]  # A source, a destination and a port. All flows here are of one hour.

RDKAFKA = ctypes.CDLL("librdkafka.so.1")


def call(name: str, result: Any, *arguments: object) -> Any:
    function = RDKAFKA[f"rd_kafka_{name}"]
    function.restype = result
    value = function(*(it.encode() if isinstance(it, str) else it for it in arguments))
    return c_void_p(value) if result is c_void_p else value


class Topic(Protocol):
    brokers: str
    topic: str


class Kafka:
    """librdkafka's mock brokers with one topic. They keep about 5 MB of each partition, and delete what is older."""

    def __init__(self, partitions: int = 1, brokers: int = 1, compression: str = "none") -> None:
        self.topic, self._partitions = "flows", partitions
        settings = {"test.mock.num.brokers": brokers, "compression.codec": compression, "log_level": 2}
        settings |= {"enable.idempotence": "true", "queue.buffering.max.messages": 10_000_000, "linger.ms": 50}
        conf, cause = call("conf_new", c_void_p), ctypes.create_string_buffer(512)
        for name, value in settings.items():
            assert call("conf_set", c_int, conf, name, str(value), cause, c_size_t(512)) == 0, cause.value
        self._producer = call("new", c_void_p, 0, conf, cause, c_size_t(512))
        self._mock = call("handle_mock_cluster", c_void_p, self._producer)
        self.brokers: str = call("mock_cluster_bootstraps", c_char_p, self._mock).decode()
        self.control("topic_create", self.topic, partitions, brokers)
        self._topic = call("topic_new", c_void_p, self._producer, self.topic, None)

    def control(self, name: str, *arguments: object) -> None:
        assert call(f"mock_{name}", c_int, self._mock, *arguments) == 0

    def produce(self, messages: Iterable[bytes], partition: int = 0, is_keyed: bool = False) -> None:
        """A key is one that hashes to the partition, as an exporter's would."""
        copy = 2
        keys = (it for it in map(varint, itertools.count()) if zlib.crc32(it) % self._partitions == partition)
        key = next(keys) if is_keyed else None
        key_size = c_size_t(len(key or b""))
        for it in messages:
            size = c_size_t(len(it))
            assert RDKAFKA.rd_kafka_produce(self._topic, partition, copy, it, size, key, key_size, None) == 0
        assert call("flush", c_int, self._producer, 120_000) == 0

    def first_offset(self, partition: int) -> int:
        first, end = ctypes.c_int64(), ctypes.c_int64()
        offsets = ctypes.byref(first), ctypes.byref(end)
        assert call("query_watermark_offsets", c_int, self._producer, self.topic, partition, *offsets, 120_000) == 0
        return first.value

    def close(self) -> None:
        call("topic_destroy", None, self._topic)
        call("destroy", None, self._producer)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


@dataclass(frozen=True)
class Flow:
    """One direction of a connection, as goflow2 2.x reports it."""

    src: str
    dst: str
    port: int
    src_port: int = 50000
    flags: int = SYN | ACK | FIN
    second: int = 0
    is_udp: bool = False

    @property
    def cell(self) -> Cell:
        return self.src, self.dst, self.port

    def reply(self) -> "Flow":
        return Flow(self.dst, self.src, self.src_port, self.port, self.flags, self.second, self.is_udp)

    def _fields(self) -> list[tuple[int, str, int | str]]:
        time = (HOUR + self.second) * 10**9
        return [
            (1, "type", 4),
            (4, "sequence_num", self.src_port),
            (6, "src_addr", self.src),
            (7, "dst_addr", self.dst),
            (9, "bytes", 1400),
            (10, "packets", 9),
            (11, "sampler_address", "192.0.2.1"),
            (18, "in_if", 3),
            (19, "out_if", 4),
            (20, "proto", 17 if self.is_udp else 6),
            (21, "src_port", self.src_port),
            (22, "dst_port", self.port),
            (26, "tcp_flags", 0 if self.is_udp else self.flags),
            (30, "etype", 0x800),
            (110, "time_received_ns", time),
            (111, "time_flow_start_ns", time),
            (112, "time_flow_end_ns", time),
        ]

    def json(self) -> bytes:
        return json.dumps({name: value for _, name, value in self._fields()}, separators=(",", ":")).encode()

    def protobuf(self, with_length: bool = True) -> bytes:
        body = b""
        for tag, _, value in self._fields():
            if isinstance(value, str):
                packed = ip_address(value).packed
                body += varint(tag << 3 | 2) + varint(len(packed)) + packed
            elif value:
                body += varint(tag << 3) + varint(value)
        return varint(len(body)) + body if with_length else body


class Program:
    """A process that can be killed and started again, and all that it has printed."""

    def __init__(self, log: Path, *argv: object) -> None:
        self.log, self.argv = log, ["setpriv", "--pdeathsig", "KILL", *map(str, argv)]
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                self.argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL, process_group=0
            )

    def stop(self, number: signal.Signals = signal.SIGTERM) -> int:
        if self.process.poll() is None:
            os.killpg(self.process.pid, number)  # nfacctd has processes of its own.
        return self.process.wait(120)

    def await_output(self, text: str) -> None:
        eventually(f"{text!r} in {self.log.name}", lambda: text in self.log.read_text())


@contextmanager
def running(log: Path, *argv: object) -> Iterator[Program]:
    program = Program(log, *argv)
    try:
        yield program
    finally:
        program.stop(signal.SIGKILL)
        print(f"{log.name}:\n{log.read_text()[-5000:]}")


def consumer_command(cluster: Cluster, kafka: Topic) -> list[object]:
    """The mock takes a whole session's timeout for each rebalance, so that is short."""
    source = ["--kafka", kafka.brokers, "--topic", kafka.topic, "-X", "session.timeout.ms=4000"]
    return [TIDECP, "ingest", "--url", ",".join(cluster.urls), *source]


def cells_of(cluster: Cluster, sources: Iterable[str]) -> Counter[Cell] | None:
    """All cells, once a version covers every batch. It fails if one has another source."""
    url, get = cluster.running()[0].url, cluster.transport.get
    latest = get(f"{url}/v1/versions/latest")
    if latest.status != 200 or latest.json()["staleness"]["batches_behind"]:
        return None
    cells: Counter[Cell] = Counter()
    for source in sources:
        reply = get(f"{url}/v1/versions/latest/cells?src={source}&top=1000")
        if reply.status != 200 or reply.json()["version"] != latest.json()["version"]:
            return None
        for cell in reply.json()["cells"]:
            assert int(cell["hour"]) == HOUR
            cells[cell["src"], cell["dst"], int(cell["port"])] += cell["count"]
    assert len(cells) == latest.json()["nonzeros"]
    return cells


def await_cells(cluster: Cluster, cells: Iterable[Cell]) -> None:
    wanted = Counter(cells)

    def enough() -> Counter[Cell] | None:
        held = cells_of(cluster, {src for src, _, _ in wanted})
        return held if held and held.total() >= wanted.total() else None

    assert eventually("the flows", enough) == wanted


def frame_of(packet: Flow) -> bytes:
    tcp = struct.pack(">HHIIBBHHH", packet.src_port, packet.port, 1, 1, 0x50, packet.flags, 1024, 0, 0)
    ip = struct.pack(">BBHHHBBH", 0x45, 0, 40, 0, 0, 64, 6, 0)
    return bytes(12) + b"\x08\x00" + ip + ip_address(packet.src).packed + ip_address(packet.dst).packed + tcp


def write_capture(path: Path, packets: Iterable[Flow]) -> None:
    """A pcap file with one TCP packet for each."""
    with path.open("wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for number, it in enumerate(packets):
            frame = frame_of(it)
            file.write(struct.pack("<IIII", HOUR + it.second, number, len(frame), len(frame)) + frame)


def sflow_datagram(packets: list[Flow]) -> bytes:
    """In sFlow 5, with a sample of each TCP packet at a rate of 1 in 1,000."""

    def words(*values: int) -> bytes:
        return struct.pack(f">{len(values)}I", *values)

    datagram = words(5, 1, int(ip_address("192.0.2.254")), 0, 1, 1000, len(packets))
    for number, frame in enumerate(map(frame_of, packets), 1):
        header = words(1, len(frame) + 4, 4, len(frame)) + frame + bytes(-len(frame) % 4)
        sample = words(number, 3, 1000, 1000 * number, 0, 3, 4, 1) + words(1, len(header)) + header
        datagram += words(1, len(sample)) + sample
    return datagram

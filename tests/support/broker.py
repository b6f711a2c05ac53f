"""A Kafka broker for one consumer, whose log a test can cut, compact and damage."""

import functools
import io
import socket
import socketserver
import ssl
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any

from support.plant import HOUR, varint

PRODUCE, FETCH, LIST_OFFSETS, METADATA, COMMIT, COMMITTED = 0, 1, 2, 3, 8, 9
COORDINATOR, JOIN, HEARTBEAT, LEAVE, SYNC, API_VERSIONS = 10, 11, 12, 13, 14, 18
HANDSHAKE, AUTHENTICATE = 17, 36
VERSIONS = {PRODUCE: 3, FETCH: 4, LIST_OFFSETS: 1, METADATA: 1, COMMIT: 2, COMMITTED: 1, API_VERSIONS: 3}
VERSIONS |= dict.fromkeys((COORDINATOR, JOIN, HEARTBEAT, LEAVE, SYNC, AUTHENTICATE), 0) | {HANDSHAKE: 1}
OUT_OF_RANGE, NO_SUCH_PARTITION, WRONG_PASSWORD = 1, 3, 58
IN_TRANSACTION, IS_MARKER, PRODUCER = 0x10, 0x20, 7
CRC32C = [functools.reduce(lambda c, _: c >> 1 ^ 0x82F63B78 * (c & 1), range(8), n) for n in range(256)]


def put(form: str, *values: int) -> bytes:
    return struct.pack(">" + form, *values)


def sized(value: bytes, form: str = "h") -> bytes:
    return put(form, len(value)) + value


def array(items: list[bytes]) -> bytes:
    return put("i", len(items)) + b"".join(items)


class Request(io.BytesIO):
    def get(self, form: str) -> tuple[Any, ...]:
        return struct.unpack(">" + form, self.read(struct.calcsize(">" + form)))

    def sized(self, form: str = "h") -> bytes:
        return self.read(max(self.get(form)[0], 0))

    def answer_partitions(self, form: str, answer: Callable[..., bytes]) -> bytes:
        self.get("i")
        return array([sized(self.sized()) + array([answer(*self.get(form)) for _ in range(*self.get("i"))])])


@dataclass(frozen=True)
class Batch:
    payloads: tuple[bytes, ...]
    time: int = HOUR * 1000
    attributes: int = 0
    key: bytes = b""
    is_aborted: bool = False
    is_damaged: bool = False
    offset: int = 0

    @property
    def end(self) -> int:
        return self.offset + len(self.payloads)

    @functools.cached_property
    def encoded(self) -> bytes:
        def framed(value: bytes) -> bytes:
            return varint(2 * len(value)) + value

        count = len(self.payloads)
        body = put("hiqqqhii", self.attributes, count - 1, self.time, self.time, PRODUCER, 0, -1, count)
        for at, payload in enumerate(self.payloads):
            body += framed(b"\0\0" + varint(2 * at) + framed(self.key) + framed(payload) + b"\0")
        crc = functools.reduce(lambda c, byte: CRC32C[(c ^ byte) & 255] ^ c >> 8, body, 0xFFFFFFFF) ^ 0xFFFFFFFF
        return put("qiibI", self.offset, 9 + len(body), 0, 2, crc ^ self.is_damaged) + body


def transaction(batch: Batch, commits: bool = True) -> list[Batch]:
    marker = Batch((bytes(6),), attributes=IN_TRANSACTION | IS_MARKER, key=put("hh", 0, commits))
    return [replace(batch, attributes=IN_TRANSACTION, is_aborted=not commits), marker]


@dataclass
class Log:
    """One partition. Each change gives it a new list, so a request sees all of a change or nothing."""

    batches: list[Batch] = field(default_factory=list)
    begin: int = 0

    @property
    def end(self) -> int:
        return self.batches[-1].end if self.batches else 0

    def write(self, batches: Iterable[Batch], behind: int | None = None) -> None:
        """Only the first `behind` of its batches stay, if that is given."""
        kept = self.batches[:behind]
        for batch in batches:
            kept.append(replace(batch, offset=kept[-1].end if kept else 0))
        self.batches = kept


class Broker(socketserver.ThreadingTCPServer):
    daemon_threads = True
    topic = "flows"

    def __init__(self, partitions: int, tls: ssl.SSLContext | None = None) -> None:
        self.logs = [Log() for _ in range(partitions)]
        self.password = b"right"  # For SASL's PLAIN.
        self.errors: dict[int, int] = {}  # What it answers to each request of a kind.
        self.hang_ups: Counter[int] = Counter()  # At so many requests of a kind.
        self.late: dict[int, float] = {}  # Until then, by the monotonic clock, a partition's fetches are empty.
        self.is_away = False  # It then closes each new connection, as a balancer with no broker does.
        self.connections: list[socket.socket] = []
        broker = self

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                if broker.is_away:
                    self.request.recv(4096)
                    return
                with suppress(OSError), tls.wrap_socket(self.request, True) if tls else self.request as connection:
                    broker.connections.append(connection)
                    with connection.makefile("rb") as incoming:
                        while size := incoming.read(4):
                            connection.sendall(sized(broker.answer(Request(incoming.read(int.from_bytes(size)))), "i"))

        super().__init__(("127.0.0.1", 0), Handler)
        self.brokers = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def hang_up(self) -> None:
        for connection in self.connections[:]:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def fetch(self, partition: int, offset: int, _most_bytes: int) -> bytes:
        if FETCH in self.errors:
            return put("ihqqii", partition, self.errors[FETCH], -1, -1, 0, 0)
        for log in [replace(it) for it in self.logs[partition : partition + 1]]:
            if not log.begin <= offset <= log.end:
                return put("ihqqii", partition, OUT_OF_RANGE, log.end, log.end, 0, 0)
            batches = [it for it in log.batches if it.end > offset and time.monotonic() > self.late.get(partition, 0)]
            aborted = array([put("qq", PRODUCER, it.offset) for it in batches if it.is_aborted])
            content = b"".join(it.encoded for it in batches)
            return put("ihqq", partition, 0, log.end, log.end) + aborted + sized(content, "i")
        return put("ihqqii", partition, NO_SUCH_PARTITION, -1, -1, 0, 0)

    def bound(self, partition: int, which: int) -> bytes:
        for log in self.logs[partition : partition + 1]:
            return put("ihqq", partition, 0, -1, log.end if which == -1 else log.begin)
        return put("ihqq", partition, NO_SUCH_PARTITION, -1, -1)

    def answer(self, request: Request) -> bytes:
        key, _, number = request.get("hhi")
        request.sized()
        if self.hang_ups[key] > 0:
            self.hang_ups[key] -= 1
            raise ConnectionAbortedError
        node = put("i", 1) + sized(b"127.0.0.1") + put("i", self.server_address[1])
        reply = put("h", self.errors.get(key, 0))
        if key == API_VERSIONS:
            listed = [put("hhhb", key, 0, version, 0) for key, version in sorted(VERSIONS.items())]
            reply += bytes([len(listed) + 1]) + b"".join(listed) + bytes(5)
        elif key == METADATA:
            partitions = array([put("hiiiiii", 0, it, 1, 1, 1, 1, 1) for it in range(len(self.logs))])
            topics = [reply + sized(b"flows") + b"\0" + partitions] if request.get("i") != (0,) else []
            reply = array([node + put("h", -1)]) + put("i", 1) + array(topics)
        elif key == FETCH:
            time.sleep(0.02)  # A consumer asks again at once.
            request.get("iiiib")
            reply = put("i", 0) + request.answer_partitions("iqi", self.fetch)
        elif key == LIST_OFFSETS:
            request.get("i")
            reply = request.answer_partitions("iq", self.bound)
        elif key in (COMMIT, COMMITTED):
            reply = array([])
        elif key == HANDSHAKE:
            reply += array([sized(b"PLAIN")])
        elif key == AUTHENTICATE:
            is_right = request.sized("i").endswith(b"\0" + self.password)
            reply = (reply + sized(b"") if is_right else put("h", WRONG_PASSWORD) + sized(b"Bad password")) + bytes(4)
        elif key == COORDINATOR:
            reply += node
        elif key == JOIN:
            _ = request.sized(), request.get("i"), request.sized(), request.sized(), request.get("i")
            reply += put("i", 1) + sized(request.sized()) + sized(b"one") * 2
            reply += array([sized(b"one") + sized(request.sized("i"), "i")])
        elif key == SYNC:
            _ = request.sized(), request.get("i"), request.sized(), request.get("i"), request.sized()
            reply += sized(request.sized("i"), "i")
        return put("i", number) + reply

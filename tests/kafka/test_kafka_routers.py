"""A connection counts once, also if its routers have different partitions."""

import itertools
import random
import zlib
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from promises.nemesis import eventually
from support.broker import Batch, Broker
from support.exporter_rows import UNSURE, A, B, Ends, T, iso, nfdump
from support.plant import Kafka, await_cells, consumer_command, running
from support.trial import TIDECP, StartCluster

PARTITIONS = 4
ROUTERS = [
    next(name for it in itertools.count(1) if zlib.crc32((name := f"10.9.9.{it}").encode()) % PARTITIONS == partition)
    for partition in range(PARTITIONS)
]
Message = tuple[float, str, str]  # When it is written, its key and its row.


def call(router: str, ends: Ends, time: float, **more: object) -> str:
    return nfdump(ends, time, **({"tcp_flags": "...AP.SF", "in_packets": 9, "ip4_router": router} | more))


def back(ends: Ends) -> Ends:
    return ends[2], ends[3], ends[0], ends[1]


def rows_of(tmp_path: Path, messages: Sequence[Message]) -> Counter[tuple[str, int]]:
    """How many entries a dry run gives for each source and port."""
    ends = [(T + 5000, it, call(it, (A, 40000 + at, B, 23), T + 5000)) for at, it in enumerate(ROUTERS)]
    with closing(Broker(PARTITIONS)) as broker:
        for partition, log in enumerate(broker.logs):
            own = (it for it in sorted([*messages, *ends]) if zlib.crc32(it[1].encode()) % PARTITIONS == partition)
            log.write(Batch((row.encode(),), int(1000 * time), key=key.encode()) for time, key, row in own)
        command = "ingest", "--dry-run", "--kafka", broker.brokers, "--topic", broker.topic
        with running(tmp_path / "log", TIDECP, *command) as consumer:
            eventually("the last messages", lambda: consumer.log.read_text().count(",23,") == PARTITIONS)
            assert consumer.stop() == 0
    rows = (it.split(",") for it in consumer.log.read_text().splitlines() if it.startswith((A, B)))
    return Counter((it[0], int(it[2])) for it in rows if it[2] != "23")


@pytest.mark.parametrize("seed", range(2))
def test_each_call_counts_whichever_routers_saw_it(tmp_path: Path, seed: int) -> None:
    draw, messages = random.Random(seed), []
    timeouts = {it: draw.choice([0, 0, 15, 300]) for it in ROUTERS}
    for number in range(300):
        ends, time = (A, 40000 + number, B, 443), T + number
        for router in draw.sample(ROUTERS, draw.randint(1, 3)):
            rows = call(router, ends, time + draw.random()), call(router, back(ends), time + 1)
            messages += [(time + timeouts[router], router, it) for it in rows]
    assert rows_of(tmp_path, messages) == {(A, 443): 300}


@pytest.mark.parametrize("delay", [-0.5, 0, 0.5])
def test_a_reply_between_like_ports_may_take_another_router(tmp_path: Path, delay: float) -> None:
    messages: list[Message] = []
    for number in range(100):
        ends, time = (A, 10000 + number, B, 8443), T + number
        messages.append((time, ROUTERS[1], call(ROUTERS[1], ends, time)))
        messages.append((time + delay, ROUTERS[0], call(ROUTERS[0], back(ends), time + 0.02)))
    assert rows_of(tmp_path, messages) == {(A, 8443): 100, (A, 8443 + UNSURE): 100}


def test_a_key_other_than_the_exporter_is_no_key(tmp_path: Path) -> None:
    """Each minute of a tunnel has a key of its own, which leads to its partition."""
    lead = [(T + it, ROUTERS[it % PARTITIONS], call(ROUTERS[0], (A, 40000 + it, B, 22), T + it)) for it in range(600)]
    tunnel = [
        (it + 60, ROUTERS[at], call(ROUTERS[0], (A, 50000, B, 1194), it, last=iso(it + 60), proto=17))
        for at, it in enumerate(range(T + 300, T + 300 + 60 * PARTITIONS, 60))
    ]
    rows = rows_of(tmp_path, [*lead, *tunnel])
    assert rows[A, 22] == 600
    assert rows[A, 1194] <= 1 <= rows[A, 1194] + rows[A, 1194 + UNSURE]


def test_two_consumers_agree_on_a_live_topic_and_after_a_restart(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, cells = start_cluster(1, rank=2), []
    with closing(Kafka(PARTITIONS)) as kafka:
        for ports in range(1, 100), range(100, 200):
            with ExitStack() as consumers:
                for name in "ab":
                    consumers.enter_context(running(tmp_path / name, *consumer_command(cluster, kafka)))
                for port in ports:
                    for router in random.Random(port).sample(ROUTERS, 2):
                        row = call(router, (A, 50000, B, port), T + port).encode()
                        kafka.produce([row], ROUTERS.index(router), is_keyed=True)
                    cells.append((A, B, port))
                await_cells(cluster, cells)


@pytest.mark.parametrize(("period", "skew"), [(4, 0), (1, 0), (4, 2), (1, 3.3), (0.3, 0.1)])
def test_a_poller_with_a_fixed_port_loses_no_call(tmp_path: Path, period: float, skew: float) -> None:
    """Each router exports within a second of the others."""
    draw, messages = random.Random(1), []
    for number in range(100):
        time = T + period * number
        for at, router in enumerate(ROUTERS[:2]):
            row = call(router, (A, 40000, B, 161), time + at * skew, proto=17, tcp_flags="........", in_packets=1)
            messages.append((time + 1 + draw.random(), router, row))
    rows = rows_of(tmp_path, messages)
    assert rows[A, 161] + rows[A, 161 + UNSURE] >= 100
    assert skew or rows == {(A, 161): 100}


@pytest.mark.parametrize(("skew", "spread"), [(0, 1), (0.05, 1), (0.05, 0.01), (-0.05, 3)])
def test_no_call_between_like_ports_is_lost(tmp_path: Path, skew: float, spread: float) -> None:
    """Two routers report both directions, in any order. Each call has a server's port of its own."""
    draw, messages, ports = random.Random(1), [], range(8100, 8400)
    for port in ports:
        ends, time, answer = (A, port + 2000, B, port), T + port - ports[0], draw.choice([0, 0.02])
        for at, router in enumerate(ROUTERS[:2]):
            rows = call(router, ends, time + at * skew), call(router, back(ends), time + at * skew + answer)
            messages += [(time + 1 + spread * draw.random(), router, it) for it in rows]
    counted = (port for _, port in rows_of(tmp_path, messages).elements() if port < UNSURE)
    assert sorted(it if it in ports else it - 2000 for it in counted) == list(ports)


@pytest.mark.parametrize("seed", range(2))
def test_any_routers_store_no_less_than_one_of_them_alone(tmp_path: Path, seed: int) -> None:
    """Pollers of any pace, whose calls and replies each pass some routers. Each has a server's port of its own."""
    draw, messages = random.Random(seed), []
    skews = {it: draw.choice([0, 0.05, 1, 2]) * draw.uniform(-1, 1) for it in ROUTERS}
    ports = [*range(200, 230), *range(8100, 8130)]
    least: Counter[int] = Counter()
    for port in ports:
        seen: Counter[str] = Counter()
        ends, period = (A, port + 10000, B, port), draw.choice([0.5, 2, 4, 7, 100])
        flows = [ends, back(ends)][: draw.randint(1, 2)]
        routers, share, spread = draw.sample(ROUTERS, draw.randint(2, 4)), draw.choice([0.7, 1]), draw.choice([1, 15])
        more = {"proto": 17, "tcp_flags": "........", "in_packets": 1} if draw.random() < 0.5 else {}
        for number, router, flow in itertools.product(range(draw.choice([1, 2, 10])), routers, flows):
            time = T + period * number + 0.02 * (flow != ends)
            if draw.random() < share:
                row = call(router, flow, time + skews[router], **more)
                messages.append((time + 3 + spread * draw.random(), router, row))
                seen[router] += flow == ends
        least[port] = max(seen.values(), default=0)

    together = Counter(port % UNSURE % 10000 for _, port in rows_of(tmp_path, messages).elements())
    assert {it: (together[it], least[it]) for it in ports if together[it] < least[it]} == {}


@pytest.mark.parametrize(("period", "timeout"), [(0.02, 0), (0.02, 300), (0.1, 15), (0.2, 0)])
def test_very_fast_calls_between_fixed_ports_count_once(tmp_path: Path, period: float, timeout: int) -> None:
    times, lags = [T + period * it for it in range(300)], {ROUTERS[0]: 0, ROUTERS[1]: timeout}
    rows = rows_of(tmp_path, [(at + lags[it], it, call(it, (A, 50000, B, 502), at)) for at in times for it in lags])
    assert rows[A, 502] <= 300 <= rows[A, 502] + rows[A, 502 + UNSURE]


def test_very_fast_calls_through_one_router_are_sure(tmp_path: Path) -> None:
    times = [T + 0.02 * it for it in range(300)]
    messages = [(it, ROUTERS[0], call(ROUTERS[0], (A, 50000, B, 502), it)) for it in times]
    assert rows_of(tmp_path, messages) == {(A, 502): 300}

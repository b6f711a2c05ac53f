"""A seeded, endless stream of flow batches with planted structure, so that a model's fit means something."""

import functools
import itertools
import random
import re
from dataclasses import dataclass

HEADER = "src,dst,port,ts,count"
FIRST_HOUR = 1_700_002_800
YEAR_2100 = 4_102_444_800
STANDING_PATTERNS = 6
CAMPAIGN_HOURS = 4
NOISE_SHARE = 0.1
LATE_SHARE = 0.02
SITES = ("site-1", "site-2", "site-3")  # In the order in which the cluster first hears of them.
PRIVATE_HOST = re.compile(r"(?<![^,\n])(10\.|172\.1[67]\.|192\.168\.|fd00::)[^,]*")

BROKEN_LINES = (
    "10.0.0.256,10.0.0.1,80,1700002800,1",
    "10.0.0.1,2001:db8:::1,80,1700002800,1",
    "10.0.0.1,10.0.0.2,65536,1700002800,1",
    "10.0.0.1,10.0.0.2,80,yesterday,1",
    "10.0.0.1,10.0.0.2,80,1700002800,nan",
    "10.0.0.1,10.0.0.2",
)


def host(number: int) -> str:
    """A fifth of the hosts have IPv6 addresses."""
    if number % 5 == 0:
        return f"2001:db8::{1 + (number >> 12):x}:{number & 0xFFF:x}"
    return f"10.{number >> 16 & 255}.{number >> 8 & 255}.{number & 255}"


def at_site(body: str, site: str | None) -> str:
    """A batch with its hosts as the cluster should label them. The client sends it plain, with the site's name."""
    return PRIVATE_HOST.sub(rf"\g<0>@{site}", body) if site else body


@dataclass(frozen=True)
class Labels:
    """One mode of a pattern: a few labels with Zipf weights."""

    labels: list[int]
    cumulative_weights: list[float]

    def draw(self, rng: random.Random) -> int:
        return rng.choices(self.labels, cum_weights=self.cumulative_weights)[0]


@functools.lru_cache(maxsize=256)
def _pattern(seed: int, number: int) -> list[Labels]:
    """Sources, destinations and ports of a service, a host scan, a beacon or a port scan."""
    rng = random.Random(f"{seed}/pattern/{number}")
    shapes = (
        ((80, 0.7), (3, 1.0), (2, 2.0)),
        ((2, 0.3), (200, 0.05), (1, 0.0)),
        ((120, 0.1), (1, 0.0), (1, 0.0)),
        ((1, 0.0), (2, 0.1), (200, 0.05)),
    )
    return [
        Labels(rng.sample(range(1, pool), size), list(itertools.accumulate((i + 1) ** -skew for i in range(size))))
        for (size, skew), pool in zip(shapes[number % 4], (2000, 2000, 1500), strict=True)
    ]


@dataclass(frozen=True)
class Workload:
    """Standing patterns, a campaign that starts every other hour, noise from ever new hosts, and late rows."""

    seed: int = 1
    batch_entries: int = 100
    hour_entries: int = 6000
    has_future_rows: bool = False  # For a cluster with retention, which must leave them out.

    def hour_of(self, number: int) -> int:
        return number * self.batch_entries // self.hour_entries

    def batch(self, number: int, variant: int = 0) -> str:
        """The stream's batch of that number. Each variant has other content."""
        rng = random.Random(f"{self.seed}/batch/{number}/{variant}")
        hour = self.hour_of(number)
        lines = [self._line(rng, hour) for _ in range(self.batch_entries)]
        if self.has_future_rows and hour > 8 and number % 11 == 0:
            lines[0] = f"{host(1)},{host(2)},80,{YEAR_2100},1"
        if number % 7 == 0:
            return "src,dst,port,ts\n" + "".join(line.rpartition(",")[0] + "\n" for line in lines)
        return "\n".join([HEADER, *lines, ""])

    def malformed(self, number: int) -> tuple[str, int]:
        """A batch with one broken line after good ones that no other batch has, and that line's number."""
        rng = random.Random(f"{self.seed}/malformed/{number}")
        good = [f"192.0.2.{i},192.0.2.255,{number % 65536},{FIRST_HOUR},1" for i in range(rng.randrange(20))]
        return "\n".join([HEADER, *good, rng.choice(BROKEN_LINES), ""]), len(good) + 2

    def _line(self, rng: random.Random, hour: int) -> str:
        if rng.random() < LATE_SHARE:
            hour = rng.randint(max(0, hour - 12), hour)
        if rng.random() < NOISE_SHARE:
            src, dst, port = rng.randrange(1, 2000 + 20 * hour), rng.randrange(1, 2000), rng.randrange(1500)
        else:
            campaigns = [
                STANDING_PATTERNS + h // 2 for h in range(hour - CAMPAIGN_HOURS + 1, hour + 1) if h % 2 and h > 0
            ]
            number = rng.choice([*range(STANDING_PATTERNS), *campaigns])
            src, dst, port = (mode.draw(rng) for mode in _pattern(self.seed, number))
        seconds = FIRST_HOUR + 3600 * hour + rng.randrange(3600)
        return f"{host(src)},{host(dst)},{port},{seconds},{rng.choice((1, 1, 1, 2, 3))}"

"""A stream large enough to seal bins and save overlays. A record keeps only each batch's recipe, and not its rows."""

import functools
import ipaddress
import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .record import RECIPE
from .workload import FIRST_HOUR, LATE_SHARE, Workload

Numbers = NDArray[np.int64]

PATTERNS = 12
CAMPAIGNS = 3  # Of the patterns. Each lasts as many hours.
NOISE_SHARE = 0.2
SCAN_SHARE = 0.001
NOISY_HOSTS = 8000  # An eighth of them is new in each hour.
FIRST_HOST = 10 << 24


@dataclass(frozen=True)
class Bulk(Workload):
    """Patterns that fill half their cells in an hour, noise, a port scan in each hour, and late rows."""

    def batch(self, number: int, variant: int = 0) -> str:
        return f"{RECIPE}{self.batch_entries} {self.hour_entries} {self.seed} {number} {variant}\n"


@functools.lru_cache(maxsize=256)
def _pattern(seed: int, number: int, cells: int) -> list[Numbers]:
    rng = np.random.default_rng([seed, number])
    ports = 2 + number % 7
    side = int((cells / ports) ** 0.5) + 1
    return [rng.integers(20_000, size=2 * side), rng.integers(5000, size=side // 2 + 1), rng.integers(1500, size=ports)]


def rows(recipe: str) -> tuple[Numbers, Numbers]:
    """The four columns of labels, with addresses as numbers and times in seconds, and the counts."""
    size, hour_entries, seed, number, variant = map(int, recipe.split()[1:] or "01000")
    rng, now = np.random.default_rng([seed, number, variant, 1]), number * size // hour_entries
    hour = np.where(rng.random(size) < LATE_SHARE, rng.integers(max(0, now - 8), now + 1, size), now)
    src = rng.integers(NOISY_HOSTS, size=size) + hour * (NOISY_HOSTS // 8)
    keys = np.array([src, rng.integers(5000, size=size), rng.integers(1500, size=size), FIRST_HOUR + 3600 * hour])
    kind = rng.random(size)
    pattern = np.where(kind < NOISE_SHARE, -1, rng.integers(PATTERNS, size=size))
    for place in range(PATTERNS):
        chosen = np.flatnonzero(pattern == place)
        turn = (now + place) // CAMPAIGNS if place < CAMPAIGNS else 0
        for mode, labels in enumerate(_pattern(seed, place + PATTERNS * turn, hour_entries // PATTERNS)):
            keys[mode, chosen] = rng.choice(labels, len(chosen))
    keys[:2, kind < SCAN_SHARE] = (1 << 23) + now
    keys[:2] += FIRST_HOST
    return keys, rng.integers(1, 3, size)


def first_rows(recipe: str, count: int) -> list[list[str]]:
    """Their sources, destinations and ports, as text."""
    chosen = rows(recipe)[0][:3, :count].T.tolist()
    return [[str(ipaddress.IPv4Address(src)), str(ipaddress.IPv4Address(dst)), str(port)] for src, dst, port in chosen]


def body(recipe: str) -> bytes:
    """In the binary form."""
    keys, counts = rows(recipe)
    header = struct.pack("<4s3B5BI", b"\x89TCB", 1, 1, 4, 4, 4, 2, 4, 0, len(counts))
    columns = zip((*keys, counts), (">u4", ">u4", "<u2", "<u4", "u1"), strict=True)
    return header + b"".join(column.astype(kind).tobytes() for column, kind in columns)

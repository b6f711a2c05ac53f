"""The tensor that a version should hold, rebuilt from the client's own batches, and the model that it published."""

import bisect
import functools
import ipaddress
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from . import bulk
from .bulk import Numbers
from .record import RECIPE, Settings
from .workload import SITES

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]
Words = NDArray[np.uint64]
Factors = list[Floats]  # Per mode, components x labels.
Rows = tuple[Numbers, Floats]  # Modes x entries, and each entry's count.

THREADS = 4  # That sort.
IPV4_HOSTS = 1 << 32  # An IPv4 host's number is its address. The others are numbered on from here.
IPV4_MAPPED = 0xFFFF << 32
SITE_MARK = 0xFFF0_71DE


@dataclass(frozen=True)
class Tensor:
    labels: list[list[str]]
    index: list[Indices]  # Per mode, each cell's place in `labels`.
    values: Floats


@dataclass(frozen=True)
class Bin:
    """A time bin's figures after each version that added to it."""

    start: int
    versions: list[float]
    nonzeros: list[int]
    digests: list[int]


@functools.cache
def address_of(host: str) -> int:
    """An IPv4 host is ::ffff:a.b.c.d. A site's host has the site's number, and the recorder uses one IPv6 subnet."""
    plain, _, site = host.partition("@")
    address = int(ipaddress.IPv6Address(plain if ":" in plain else f"::ffff:{plain}"))
    return (SITE_MARK << 32 | SITES.index(site) + 1 << 16 | (":" in plain)) << 64 | address % 2**64 if site else address


def _mix(x: Words) -> Words:
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


def _joined(parts: Iterable[Rows]) -> Rows:
    keys, counts = zip((np.zeros((4, 0), dtype=np.int64), np.zeros(0)), *parts, strict=True)
    return np.concatenate(keys, axis=1), np.concatenate(counts)


class Entries:
    """Every entry of some batches, each batch tagged with the first version that covers it.

    Cells are told apart by the 64-bit hash of their labels that a version's `cell_digest` uses.
    """

    def __init__(self, batches: Iterable[tuple[float, str]], settings: Settings) -> None:
        self._settings = settings
        self._ipv6: dict[int, int] = {}  # From each address to its number.
        self._sited: dict[int, str] = {}  # From the address of each site's host to its label.
        self._parse = functools.cache(self._parse_csv)
        self.batches = sorted(batches, key=lambda batch: batch[0])
        for _, body in self.batches:
            if not body.startswith(RECIPE):
                self._parse(body)
        self._addresses = list(self._ipv6)
        self._halves = np.array([divmod(x, 1 << 64) for x in self._addresses], dtype=np.uint64).reshape(-1, 2).T

        self._are_whole = True
        self._new_labels: list[tuple[float, int, set[int]]] = []  # A version, a mode, and the labels that it brought.
        self._newest: dict[float, int] = {}  # The newest bin that each version added to.
        known: list[set[int]] = [set(), set(), set(), set()]
        added: dict[int, list[tuple[float, Words, int]]] = defaultdict(list)
        for version, group in itertools.groupby(self.batches, key=lambda batch: batch[0]):
            keys, counts = _joined(self._added(body for _, body in group))
            self._are_whole &= not np.any(counts % 1)
            self._newest[version] = keys[3].max(initial=0)
            names = self.names(keys)
            terms = (_mix(names) | np.uint64(1)) * counts.astype(np.uint64)
            for start in np.unique(keys[3]).tolist():
                inside = keys[3] == start
                added[start].append((version, names[inside], int(terms[inside].sum())))
            for mode, labels in enumerate(keys):
                if new := set(labels.tolist()) - known[mode]:
                    known[mode] |= new
                    self._new_labels.append((version, mode, new))
        with ThreadPoolExecutor(THREADS) as pool:
            self._bins = list(pool.map(lambda start: self._bin(start, added[start]), sorted(added)))

    def rows(self, body: str) -> Rows:
        """A batch's entries, each time rounded down to its bin."""
        keys, counts = bulk.rows(body) if body.startswith(RECIPE) else self._parse(body)
        width = self._settings.bin_seconds
        return np.vstack([keys[:3], keys[3] // width * width]), counts.astype(float)

    def _added(self, bodies: Iterable[str]) -> Iterator[Rows]:
        """A flood sends the same body many times. Whole counts may be added up first."""
        for body, times in Counter(bodies).items():
            keys, counts = self.rows(body)
            yield from [(keys, counts)] * times if np.any(counts % 1) else [(keys, counts * times)]

    def number(self, host: str) -> int:
        address = address_of(host)
        if 0 <= address - IPV4_MAPPED < IPV4_HOSTS:
            return address - IPV4_MAPPED
        if "@" in host:
            self._sited[address] = host
        return self._ipv6.setdefault(address, IPV4_HOSTS + len(self._ipv6))

    def text(self, mode: int, number: int) -> str:
        if mode > 1:
            return str(number)
        if number < IPV4_HOSTS:
            return str(ipaddress.IPv4Address(number))
        address = self._addresses[number - IPV4_HOSTS]
        return self._sited.get(address) or str(ipaddress.IPv6Address(address))

    def nonzeros(self, version: int, window_start: int | None) -> int:
        return sum(it.nonzeros[place] for it, place in self._live(version, window_start))

    def newest_bin(self, version: int) -> int:
        return next((it.start for it in reversed(self._bins) if it.versions[0] <= version), 0)

    def digests(self, windows: dict[int, int]) -> dict[int, int]:
        """Per version, the sum over its cells of count x an odd hash of the labels. Empty unless counts are whole."""
        return {
            version: sum(it.digests[place] for it, place in self._live(version, start)) % 2**64
            for version, start in sorted(windows.items())
            if self._are_whole
        }

    def labels(self, version: int, mode: int) -> set[str]:
        """All that were sent up to that version, expired or not."""
        news = (new for first, of_mode, new in self._new_labels if first <= version and of_mode == mode)
        return {self.text(mode, number) for number in itertools.chain(*news)}

    def tensor(self, version: int, window_start: int | None = None) -> Tensor:
        start = window_start or 0
        bodies = (body for first, body in self.batches if first <= version and self._newest[first] >= start)
        keys, added = _joined(self._added(bodies))
        keys, added = keys[:, keys[3] >= start], added[keys[3] >= start]
        _, first, cell = np.unique(self.names(keys), return_index=True, return_inverse=True)
        counts = np.bincount(cell, added, len(first)).astype(float)
        values = {"log1p": np.log1p(counts), "count": counts, "binary": np.ones(len(counts))}[self._settings.values]
        with ThreadPoolExecutor(THREADS) as pool:
            used = list(pool.map(lambda column: np.unique(column[first], return_inverse=True), keys))
        labels = [[self.text(mode, number) for number in kept.tolist()] for mode, (kept, _) in enumerate(used)]
        return Tensor(labels, [index for _, index in used], values)

    def _parse_csv(self, body: str) -> Rows:
        lines = [line.split(",") for line in body.splitlines()[1:]]
        keys = [(self.number(it[0]), self.number(it[1]), int(it[2]), math.floor(float(it[3]))) for it in lines]
        counts = [float(it[4]) if len(it) > 4 else 1.0 for it in lines]
        return np.array(keys, dtype=np.int64).reshape(-1, 4).T, np.array(counts)

    def names(self, keys: Numbers) -> Words:
        names = np.zeros(keys.shape[1], dtype=np.uint64)
        for mode, column in enumerate(keys):
            high, low = np.zeros_like(names), column.astype(np.uint64)
            if mode < 2:
                wide = column >= IPV4_HOSTS
                low |= np.uint64(IPV4_MAPPED)
                high[wide], low[wide] = self._halves[:, column[wide] - IPV4_HOSTS]
            names += _mix(low ^ _mix(high + np.uint64(0x9E3779B97F4A7C15 * (mode + 1) % 2**64)))
        return names

    @staticmethod
    def _bin(start: int, added: list[tuple[float, Words, int]]) -> Bin:
        versions, names, terms = zip(*added, strict=True)
        first = np.sort(np.unique(np.concatenate(names), return_index=True)[1])
        nonzeros = np.searchsorted(first, np.cumsum([len(part) for part in names]))
        return Bin(start, list(versions), nonzeros.tolist(), list(itertools.accumulate(terms)))

    def _live(self, version: int, window_start: int | None) -> Iterator[tuple[Bin, int]]:
        """Each bin that the version has, with the place of its figures."""
        for it in self._bins[bisect.bisect_left(self._bins, window_start or 0, key=lambda it: it.start) :]:
            if it.versions[0] <= version:
                yield it, bisect.bisect_right(it.versions, version) - 1


def parse_factor(text: str) -> dict[str, list[float]]:
    """A factor's rows by label. Raises ValueError if a label repeats."""
    lines = [line.split(",") for line in text.splitlines()[1:]]
    rows = {label: [float(value) for value in values] for label, *values in lines}
    if len(rows) != len(lines):
        raise ValueError("a label has two rows")
    return rows


def align(x: Tensor, rows: list[dict[str, list[float]]], weights: list[float]) -> Factors:
    """The model in the tensor's label order. Rows for labels without cells come last: they count against the fit."""
    factors = []
    for labels, factor in zip(x.labels, rows, strict=True):
        order = labels + sorted(factor.keys() - set(labels))
        factors.append(np.array([factor[label] for label in order]).reshape(len(order), len(weights)).T.copy())
    factors[0] *= np.array(weights)[:, None]
    return factors

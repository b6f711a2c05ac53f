"""The tensor that a version should hold, rebuilt from the client's own batches, and the model that it published."""

import functools
import ipaddress
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .record import Settings

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]
Words = NDArray[np.uint64]
Factors = list[Floats]  # Per mode, components x labels.


@dataclass(frozen=True)
class Tensor:
    labels: list[list[str]]
    index: list[Indices]  # Per mode, each cell's place in `labels`.
    values: Floats


@functools.cache
def canonical_host(text: str) -> str:
    address = ipaddress.ip_address(text)
    return str(getattr(address, "ipv4_mapped", None) or address)


def _mix(x: Words) -> Words:
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


def _hashes(mode: int, labels: list[str]) -> Words:
    """Each label's term in the `cell_digest` of a version. An IPv4 host is hashed as ::ffff:a.b.c.d."""
    keys = [int(x) if mode > 1 else int(ipaddress.IPv6Address(x if ":" in x else f"::ffff:{x}")) for x in labels]
    high = np.array([((key >> 64) + 0x9E3779B97F4A7C15 * (mode + 1)) % 2**64 for key in keys], dtype=np.uint64)
    return _mix(np.array([key % 2**64 for key in keys], dtype=np.uint64) ^ _mix(high))


class Entries:
    """Every entry of some CSV batches, each batch tagged with the first version that covers it."""

    def __init__(self, batches: Iterable[tuple[float, str]], settings: Settings) -> None:
        self._settings = settings
        self._numbers: list[dict[str, int]] = [{}, {}, {}, {}]
        self._cells: dict[tuple[int, ...], int] = {}
        parse = functools.cache(self._parse)
        self._batches = [(version, *parse(body)) for version, body in batches]
        self._labels = [list(seen) for seen in self._numbers]
        self._index = np.array(list(self._cells), dtype=np.intp).reshape(-1, 4).T
        self._hour = np.array(self._labels[3], dtype=float)[self._index[3]]
        self._born = np.full(len(self._cells), np.inf)
        for version, cells, _ in self._batches:
            self._born[cells] = np.minimum(self._born[cells], version)

    def nonzeros(self, version: int, window_start: int | None) -> int:
        return int(np.count_nonzero(self._live(version, window_start)))

    def newest_bin(self, version: int) -> int:
        return int(self._hour[self._born <= version].max(initial=0))

    def digests(self, windows: dict[int, int]) -> dict[int, int]:
        """Per version, the sum over its cells of count x an odd hash of the labels. Empty unless counts are whole."""
        if any(np.any(added % 1) for _, _, added in self._batches):
            return {}
        names = np.zeros(len(self._cells), dtype=np.uint64)
        for mode, labels in enumerate(self._labels):
            names += _hashes(mode, labels)[self._index[mode]]
        weights, counts = _mix(names) | np.uint64(1), np.zeros_like(names)
        waiting, digests = sorted(self._batches, key=lambda batch: -batch[0]), {}
        for version, start in sorted(windows.items()):
            while waiting and waiting[-1][0] <= version:
                _, cells, added = waiting.pop()
                counts[cells] += added.astype(np.uint64)
            digests[version] = int(np.sum(weights * counts, where=self._hour >= start))
        return digests

    def tensor(self, version: int, window_start: int | None = None) -> Tensor:
        live = self._live(version, window_start)
        counts = np.zeros(len(live))
        for first_version, cells, added in self._batches:
            if first_version <= version:
                counts[cells] += added
        counts = counts[live]
        values = {"log1p": np.log1p(counts), "count": counts, "binary": np.ones(len(counts))}[self._settings.values]
        used = [np.unique(index[live], return_inverse=True) for index in self._index]
        labels = [[names[i] for i in kept] for names, (kept, _) in zip(self._labels, used, strict=True)]
        return Tensor(labels, [index for _, index in used], values)

    def _parse(self, body: str) -> tuple[Indices, Floats]:
        """The distinct cells of a batch, and what it adds to each."""
        width = self._settings.bin_seconds
        added: dict[int, float] = defaultdict(float)
        for line in body.splitlines()[1:]:
            src, dst, port, seconds, *count = line.split(",")
            labels = (canonical_host(src), canonical_host(dst), port, str(int(float(seconds) // width) * width))
            key = tuple(seen.setdefault(label, len(seen)) for seen, label in zip(self._numbers, labels, strict=True))
            added[self._cells.setdefault(key, len(self._cells))] += float(count[0]) if count else 1
        return np.array(list(added), dtype=np.intp), np.array(list(added.values()), dtype=float)

    def _live(self, version: int, window_start: int | None) -> NDArray[np.bool_]:
        live: NDArray[np.bool_] = self._born <= version
        live &= self._hour >= (window_start or 0)
        return live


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

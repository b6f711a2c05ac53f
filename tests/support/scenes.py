"""Scenes for the promise of fit. A seed draws all of one: its traffic, its order, its settings and its failures.

The traffic is made of *islands*, which share no source. So models of different islands never overlap, and a refit of
the whole can be put together from refits of each.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]
Cells = NDArray[np.int32]  # Modes x cells, as places in an island's labels.

FIRST_BIN = 1_704_067_200  # Even 2,000 hours from here are in the past.
LOAD_BATCH = 500_000
PORTS = 65_000
SHAPES = ("sweep", "flood", "port scan", "burst", "community", "drift", "crossing")  # Of the light patterns.


@dataclass(frozen=True, eq=False)
class Island:
    """A label may stand for a group of hosts that all do the same. A small refit then fits a large tensor."""

    kind: str
    labels: list[Integers]  # Per mode, labels x the group of each.
    cells: Cells
    planted: NDArray[np.int32] | None  # Each cell's pattern, if patterns of rank 1 were planted.
    row_cells: NDArray[np.int32]  # For each row that is sent, its cell,
    row_counts: NDArray[np.int32]  # its count,
    row_times: NDArray[np.float32]  # and when it is sent, in bins.

    @property
    def copies(self) -> int:
        return math.prod(labels.shape[1] for labels in self.labels)

    def rows_between(self, start: float, end: float) -> Integers:
        """Five rows: the source, the destination, the port, the time and the count."""
        chosen = slice(*np.searchsorted(self.row_times, np.array([start, end], np.float32)))
        members = _block(*(labels.shape[1] for labels in self.labels))
        cells = self.cells[:, self.row_cells[chosen]]
        labels = [
            labels[places][:, member].ravel()
            for labels, places, member in zip(self.labels, cells, members, strict=True)
        ]
        return np.array([*labels, np.repeat(self.row_counts[chosen], self.copies)])


def _block(*sides: int) -> Cells:
    return np.indices(sides, np.int32).reshape(len(sides), -1)


class Scene:
    """About `cells` cells: a load of the older ones, and then a feed."""

    def __init__(self, seed: int, cells: int, feed_batches: int = 60) -> None:
        self.seed = seed
        rng = self._rng = np.random.default_rng(seed)
        self.bins = round(self._spread(24, 2000))
        self.rank = int(rng.choice([4, 8, 16, 32, 32, 32, 64, 128]))
        self.factors = str(rng.choice(["signed", "nonnegative"], p=[0.6, 0.4]))
        self.values = str(rng.choice(["log1p", "binary", "count"], p=[0.6, 0.2, 0.2]))
        self.nodes = int(rng.choice([1, 3, 5], p=[0.55, 0.35, 0.1]))
        self.retained_bins = round(self.bins * rng.uniform(0.6, 0.85)) if rng.random() < 0.3 else None
        self.memory_mb = round(rng.uniform(300, 600) + 8e-5 * cells / self.nodes) if rng.random() < 0.25 else None
        self.is_lockstep = rng.random() < 0.6  # Each batch of the feed waits for its version.
        self._late = float(rng.choice([0, 0.02, 0.2]))  # The share of rows that come up to a third of the bins late.
        self._next_source = 10 << 24
        self.islands = list(self._draw_islands(cells))
        self.cuts, self.loaded = self._cut(rng.uniform(0.55, 0.85), feed_batches)

        # Before which batches a node is killed, and which node.
        killings = rng.choice(feed_batches // 5, rng.choice([0, 0, 1, 3]), replace=False)
        self.kills = {self.loaded + 5 * int(at): int(rng.integers(self.nodes)) for at in killings}

    def __str__(self) -> str:
        sizes: dict[str, int] = {}
        for island in self.islands:
            sizes[island.kind] = sizes.get(island.kind, 0) + island.cells.shape[1] * island.copies
        return (
            f"seed {self.seed}: {self.bins} bins, {self.nodes} nodes, {' '.join(map(str, self.flags()))}, "
            f"late {self._late}, {len(self.kills)} kills, {'lockstep, ' * self.is_lockstep}"
            + ", ".join(f"{kind} {size / 1e6:.2f}M" for kind, size in sizes.items())
        )

    def flags(self, *, limited: bool = True) -> list[object]:
        flags: list[object] = ["--rank", self.rank, "--factors", self.factors, "--values", self.values]
        if self.retained_bins:
            flags += ["--retain-hours", self.retained_bins]
        if self.memory_mb and limited:
            flags += ["--memory-limit-mb", self.memory_mb]
        return flags

    @property
    def batches(self) -> int:
        return len(self.cuts) - 1

    def batch(self, number: int) -> dict[str, Integers]:
        rows = np.hstack([island.rows_between(*self.cuts[number : number + 2]) for island in self.islands])
        return dict(zip(("src", "dst", "port", "ts", "count"), rows, strict=True))

    def _spread(self, least: float, most: float) -> float:
        """Each factor of ten is as likely."""
        return math.exp(self._rng.uniform(math.log(least), math.log(most)))

    def _cut(self, loaded_share: float, feed_batches: int) -> tuple[list[float], int]:
        """The times between the batches, and how many batches the load has."""
        edges = np.linspace(0, self.bins, 200_001, dtype=np.float32)
        sent = np.zeros(len(edges), np.int64)
        for island in self.islands:
            sent += np.searchsorted(island.row_times, edges) * island.copies
        load = np.arange(0, loaded_share * sent[-1], LOAD_BATCH)
        steps = max(feed_batches, int((1 - loaded_share) * sent[-1] / LOAD_BATCH))
        feed = np.linspace(loaded_share * sent[-1], sent[-1], steps, endpoint=False)
        return [*edges[np.searchsorted(sent, np.concatenate([load, feed]))].tolist(), math.inf], len(load)

    def _draw_islands(self, cells: int) -> Iterator[Island]:
        rng = self._rng
        light = self._spread(0.03, 0.25) * cells
        # Dense services, fixed pairs, noise and shared services. There is always some noise, so no bin is empty.
        shares = rng.uniform(0.1, 1, 4) * (rng.random(4) < [0.75, 0.5, 0.6, 0.25]) * [2, 1, 1, 4] + [0, 0, 0.05, 0]
        dense, pairs, noise, shared = (cells - light) * shares / shares.sum()
        yield self._noise(int(noise))
        if dense:
            yield from (self._dense_service(dense * share) for share in rng.dirichlet([2] * rng.integers(1, 4)))
        if pairs:
            yield self._fixed_pairs(pairs)
        if shared:
            yield self._shared_services(shared)
        sizes = rng.lognormal(0, rng.uniform(0.05, 0.8), math.ceil(self.rank * rng.uniform(0.6, 2)))
        shapes = rng.dirichlet([0.5] * len(SHAPES))  # Most scenes have mainly one or two.
        for size in light * sizes / sizes.sum():
            match shape := str(rng.choice(SHAPES, p=shapes)):
                case "crossing":
                    yield self._crossing_scans(size)
                case "drift":
                    yield self._drifting_community(size)
                case _:
                    yield self._light_pattern(shape, size)

    def _island(
        self, kind: str, cells: Cells, bins: Integers, planted: NDArray[np.int32] | None, like: int = 1
    ) -> Island:
        """Gives the cells their labels, and their rows."""
        rng, size = self._rng, cells.shape[1]
        sources, targets, ports = (int(side) + 1 for side in cells[:3].max(axis=1))
        # Half of the islands go to the same servers, and half use the same ports.
        first_target = (100 << 24) + int(rng.integers(1 << 26) * rng.integers(2))
        first_port = 1 + int(rng.integers(PORTS - ports + 1) * rng.integers(2))
        labels = [
            self._next_source + np.arange(sources * like).reshape(-1, like),
            first_target + np.arange(targets * like).reshape(-1, like),
            first_port + np.arange(ports)[:, None],
            FIRST_BIN + 3600 * bins[:, None],
        ]
        self._next_source += sources * like

        again = np.flatnonzero(rng.random(size) < self._late / 2)  # These get a second row, which is late.
        row_cells = np.concatenate([np.arange(size), again]).astype(np.int32)
        counts = rng.integers(1, 3) + rng.poisson(rng.choice([0, 0, 1]), len(row_cells))
        is_late = (rng.random(len(row_cells)) < self._late / 2) | (np.arange(len(row_cells)) >= size)
        times = bins[cells[3, row_cells]] + rng.random(len(row_cells))
        times += is_late * rng.random(len(times)) * np.minimum(self.bins / 3, self.bins - times)
        if self._late and len(bins) < self.bins and rng.random() < 0.2:  # All of it is late.
            times += rng.random() * (self.bins - times.max())
        order = np.argsort(times)
        rows = row_cells[order], counts[order].astype(np.int32), times[order].astype(np.float32)
        return Island(kind, labels, cells, planted, *rows)

    def _holed(self, density: float, *sides: int) -> Cells:
        cells = _block(*sides)
        return cells[:, (self._rng.random(cells.shape[1]) < density) | (np.arange(cells.shape[1]) == 0)]

    def _some_bins(self, count: float) -> Integers:
        """So many in a row. Half of the patterns come near the end, in the feed."""
        length = min(math.ceil(count), self.bins)
        start = self._rng.uniform(self._rng.choice([0, 0.7]), 1) * (self.bins - length + 1)
        return int(start) + np.arange(length)

    def _noise(self, size: int) -> Island:
        sides = [round(self._spread(3000, 100_000)), round(self._spread(3000, 100_000)), 500, self.bins]
        places = np.unique(self._rng.integers(math.prod(sides), size=size))
        return self._island("noise", np.array(np.unravel_index(places, sides), np.int32), np.arange(self.bins), None)

    def _dense_service(self, size: float) -> Island:
        density = self._rng.uniform(0.5, 1)
        area = size / density / self.bins
        servers = math.ceil(math.sqrt(area / self._spread(1, 30)))
        cells = self._holed(density, math.ceil(area / servers), servers, 1, self.bins)
        return self._island("dense", cells, np.arange(self.bins), np.zeros(cells.shape[1], np.int32))

    def _fixed_pairs(self, size: float) -> Island:
        """Each host calls one peer of its own, in most bins."""
        density = self._rng.uniform(0.6, 1)
        cells = self._holed(density, math.ceil(size / density / self.bins), 1, 1, self.bins)
        cells[1], cells[2] = cells[0], cells[0] % self._rng.choice([1, 50])
        return self._island("pairs", cells, np.arange(self.bins), cells[0])

    def _shared_services(self, size: float) -> Island:
        """Groups of hosts use a few services, which may overlap. Whole groups have holes, so many optima nearly tie."""
        rng = self._rng
        services, clients, servers = int(rng.integers(1, 4)), int(rng.integers(12, 25)), int(rng.integers(4, 8))
        bins, apart = np.sort(rng.choice(self.bins, rng.integers(10, 20), replace=False)), rng.choice([0.6, 1])
        shift = np.array([[round(clients * apart)], [round(servers * apart)], [0], [0]], np.int32)
        parts = [self._holed(rng.uniform(0.7, 0.95), clients, servers, 1, len(bins)) for _ in range(services)]
        cells = np.unique(np.hstack([part + n * shift for n, part in enumerate(parts)]), axis=1).astype(np.int32)
        return self._island("shared", cells, bins, None, like=math.ceil(math.sqrt(size / cells.shape[1])))

    def _light_pattern(self, shape: str, size: float) -> Island:
        rng = self._rng
        bins = self._some_bins(self._spread(4, self.bins) if shape == "community" else self._spread(0.3, 4))
        density = self._spread(0.15, 0.9) if shape == "community" else float(rng.choice([1, 0.8]))
        area = math.ceil(size / density / len(bins))
        servers = math.ceil(math.sqrt(area / self._spread(1, 10)))
        sides = {
            "sweep": (1, area, 1),
            "flood": (area, 1, 1),
            "port scan": (1, math.ceil(area / PORTS), math.ceil(area / math.ceil(area / PORTS))),
        }.get(shape, (math.ceil(area / servers), servers, 1))
        cells = self._holed(density, *sides, len(bins))
        return self._island(shape, cells, bins, np.zeros(cells.shape[1], np.int32))

    def _drifting_community(self, size: float) -> Island:
        """Its clients give way to others, one by one."""
        bins = self._some_bins(self._spread(8, self.bins))
        side = math.ceil(math.sqrt(2 * size / len(bins)))
        cells = _block(side, side, 1, len(bins))
        cells[0] += cells[3] * round(side * self._rng.uniform(0.5, 2)) // len(bins)
        return self._island("drift", cells, bins, np.zeros(cells.shape[1], np.int32))

    def _crossing_scans(self, size: float) -> Island:
        """A flood, a sweep and a port scan that meet in one cell. Two signed components can hold all three."""
        bins = self._some_bins(self._spread(0.3, 3))
        scans = []
        for mode in range(3):
            length = min(math.ceil(size * self._rng.uniform(0.3, 1) / len(bins)), PORTS - 1)
            scans.append(_block(*(length if at == mode else 1 for at in range(3)), len(bins)))
            scans[-1][mode] += 1
        planted = np.repeat(np.arange(3, dtype=np.int32), [scan.shape[1] for scan in scans])
        return self._island("crossing", np.hstack(scans), bins, planted)

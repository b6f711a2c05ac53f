"""Exact fits of a scene's versions, and refits of them. It is all NumPy, and shares no code with the product."""

import math
import socket
from dataclasses import dataclass

import numpy as np

from promises.refit import REFITTERS
from promises.tensor import Floats, Tensor
from support.scenes import Cells, Integers, Island, Scene
from tidecp import Model

Options = dict[int, float]  # The energy that models of an island explain, by their rank.

VALUES: dict[str, np.ufunc] = {"log1p": np.log1p, "binary": np.sign, "count": np.positive}
CHUNK = 4096  # Cells whose rows stay in the cache.
RANDOM_STARTS = 3


@dataclass(frozen=True)
class Part:
    """What a version has of an island."""

    island: Island
    present: Integers
    cells: Cells
    values: Floats

    @property
    def energy(self) -> float:
        return float(self.values @ self.values) * self.island.copies

    def planted(self, most: int) -> Options:
        """The best rank-1 fits of its planted patterns, which do not overlap."""
        if self.island.planted is None:
            return {}
        if self.island.kind == "drift":  # The more spans of time, the closer.
            bins = self.cells[3] - self.cells[3].min()
            spans = {width: bins * width // (bins.max() + 1) for width in (1, 2, 3, 4, 6, 8) if width <= most}
            return {width: float(self._rank_ones(span).sum()) for width, span in spans.items()}
        patterns = self.island.planted[self.present]
        # A fixed pair is one fiber.
        gains = np.bincount(patterns, self.values**2) if self.island.kind == "pairs" else self._rank_ones(patterns)
        return dict(enumerate(np.cumsum(np.sort(gains)[::-1][:most]).tolist(), 1))

    def refitted(self, factors: str, rank: int, starts: int) -> float:
        labels, index = zip(*(np.unique(mode, return_inverse=True) for mode in self.cells), strict=True)
        refitter = REFITTERS[factors](Tensor([list(map(str, mode)) for mode in labels], list(index), self.values))
        fit = max(refitter.from_random_start(rank, seed)[1] for seed in range(starts))
        return self.energy * (1 - (1 - fit) ** 2)

    def inner(self, labels: list[Integers], factors: list[Floats]) -> float:
        """With a model whose labels ascend."""
        rows = []
        for wanted, held, factor in zip(self.island.labels, labels, factors, strict=True):
            places = np.minimum(np.searchsorted(held, wanted), len(held) - 1)
            rows.append((factor[places] * (held[places] == wanted)[:, :, None]).sum(axis=1))
        used = np.all([mode.any(axis=0) for mode in rows], axis=0)
        rows = [np.ascontiguousarray(mode[:, used]) for mode in rows]
        total = 0.0
        for first in range(0, len(self.values), CHUNK):
            a, b, c, d = (
                mode.take(at, axis=0) for mode, at in zip(rows, self.cells[:, first : first + CHUNK], strict=True)
            )
            total += np.einsum("ir,ir->i", a * b, c * d) @ self.values[first : first + CHUNK]
        return total

    def _rank_ones(self, patterns: np.typing.NDArray[np.int32]) -> Floats:
        return np.array([self._rank_one(patterns == it) for it in np.flatnonzero(np.bincount(patterns))])

    def _rank_one(self, chosen: np.typing.NDArray[np.bool_]) -> float:
        cells, values = self.cells[:, chosen], self.values[chosen]
        terms = [np.ones(1)] * 4  # Per mode, each cell's entry of a unit column.
        for mode in (0, 1, 2, 3, 0, 1, 3):
            column = np.bincount(
                cells[mode], math.prod((it for at, it in enumerate(terms) if at != mode), start=values)
            )
            weight = float(np.linalg.norm(column))
            terms[mode] = (column / weight)[cells[mode]]
        return weight**2


class Snapshot:
    """The cells of a scene's first batches, from some time on."""

    def __init__(self, scene: Scene, batches: int, window_start: int) -> None:
        self._window_start = window_start
        self.parts: list[Part] = []
        for island in scene.islands:
            sent = slice(np.searchsorted(island.row_times, np.float32(scene.cuts[batches])))
            counts = np.bincount(island.row_cells[sent], island.row_counts[sent], island.cells.shape[1])
            present = np.flatnonzero((counts > 0) & (island.labels[3][:, 0] >= window_start)[island.cells[3]])
            values = VALUES[scene.values](counts[present])
            if len(present):
                self.parts.append(Part(island, present, island.cells[:, present], values))
        self.nonzeros = sum(len(part.values) * part.island.copies for part in self.parts)
        self._energy = sum(part.energy for part in self.parts)

    def fit(self, explained: float) -> float:
        return 1 - math.sqrt(max(1 - explained / self._energy, 0))

    def fit_of(self, model: Model) -> float:
        """Its rows of expired bins do not count."""
        labels = [
            np.frombuffer(b"".join(map(socket.inet_aton, them)), ">u4") if them.dtype == object else them
            for them in model.labels.values()
        ]
        labels = [them.astype(np.int64) for them in labels]
        factors = [factor.astype(np.float64) for factor in model.factors]
        factors[3] *= model.weights * (labels[3] >= self._window_start)[:, None]
        strong = (factor[factor.any(axis=1)] for factor in factors)
        own = np.prod([rows.T @ rows for rows in strong], axis=0).sum()
        return self.fit(2 * sum(part.inner(labels, factors) for part in self.parts) - own)


class Refits:
    """Builds the best model that it can from each island's planted patterns, and from ALS where patterns overlap."""

    def __init__(self, scene: Scene) -> None:
        self._scene = scene
        self._known: dict[
            tuple[Island, int, float], Options
        ] = {}  # Most islands stay the same from version to version.

    def fit(self, snapshot: Snapshot) -> float:
        rank = self._scene.rank
        best = np.zeros(rank + 1)  # The energy explained by at most so many components.
        for part in sorted(snapshot.parts, key=lambda part: part.island.kind == "shared"):
            options = self._shared(part, best) if part.island.kind == "shared" else self._options(part)
            before = best.copy()
            for width, explained in options.items():
                best[width:] = np.maximum(best[width:], before[: rank + 1 - width] + explained)
        return snapshot.fit(best[-1])

    def _options(self, part: Part) -> Options:
        key = (part.island, len(part.values), part.energy)
        if key not in self._known:
            options = self._known[key] = part.planted(self._scene.rank)
            for width in (1, 2) if part.island.kind == "crossing" and len(options) > 1 else ():
                options[width] = max(options[width], part.refitted(self._scene.factors, width, 1))
        return self._known[key]

    def _shared(self, part: Part, others: Floats) -> Options:
        """They can use any number of components. Single starts show roughly how many they should get."""
        factors, rank = self._scene.factors, self._scene.rank
        widths = sorted({1, 2, 3, rank // 2, rank})
        rough = {width: part.refitted(factors, width, 1) for width in widths}
        totals = np.interp(np.arange(rank + 1), [0, *widths], [0, *rough.values()]) + others[::-1]
        width = max(int(totals.argmax()), 1)
        return rough | {width: part.refitted(factors, width, RANDOM_STARTS)}

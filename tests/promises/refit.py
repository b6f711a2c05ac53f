"""Reference CP fits in double precision, sharing no code with the engine."""

import math

import numpy as np

from .tensor import Factors, Floats, Indices, Tensor

MAX_SWEEPS = 300
TOLERANCE = 1e-5  # Of the fit itself.
SCOUTS = 48
CONTEST_RIDGE = 1e-4


def _product(parts: list[Floats], skip: int = -1) -> Floats:
    result: Floats = np.prod([part for mode, part in enumerate(parts) if mode != skip], axis=0)
    return result


def _grams(f: Factors, g: Factors) -> list[Floats]:
    return [a @ b.T for a, b in zip(f, g, strict=True)]


def _cosines(gram: Floats) -> tuple[Floats, Floats]:
    norms = np.sqrt(np.maximum(np.diag(gram), 1e-200))
    return gram / np.outer(norms, norms), norms


def _solve(normal: Floats, right: Floats, ridge: float) -> Floats:
    cosines, norms = _cosines(normal)
    scale = (np.diag(normal) > 1e-200) / norms
    solution: Floats = (np.linalg.inv(cosines + ridge * np.eye(len(norms))) * np.outer(scale, scale)) @ right
    return solution


def _balance(f: Factors) -> Factors:
    norms = np.array([np.linalg.norm(a, axis=1) for a in f])
    return [a * (norms.prod(axis=0) ** 0.25 / np.maximum(n, 1e-100))[:, None] for a, n in zip(f, norms, strict=True)]


class Refitter:
    """Fits one tensor. Modes go in two pairs, (src, dst) and (port, hour), so a sweep visits each cell only twice."""

    def __init__(self, x: Tensor) -> None:
        self._x = x
        self._sizes = [len(labels) for labels in x.labels]
        self._energy = float(x.values @ x.values)
        self._pair_of_cell: list[Indices] = []
        self._label_of_pair: list[Indices] = []
        for a, b in ((0, 1), (2, 3)):
            pairs, of_cell = np.unique(x.index[a] * self._sizes[b] + x.index[b], return_inverse=True)
            self._pair_of_cell.append(of_cell)
            self._label_of_pair += [pairs // self._sizes[b], pairs % self._sizes[b]]

    def fit(self, f: Factors) -> float:
        """1 - |X - M| / |X|, zeros included."""
        return self._fit(float(self._x.values @ self.predict(f)), _grams(f, f))

    def predict(self, f: Factors) -> Floats:
        total = np.zeros(len(self._x.values))
        for columns in zip(*f, strict=True):
            total += _product([column[index] for column, index in zip(columns, self._x.index, strict=True)])
        return total

    def converge(self, f: Factors, most: int = MAX_SWEEPS) -> tuple[Factors, float]:
        f, last = [a[:, :size] for a, size in zip(f, self._sizes, strict=True)], -1.0
        for _ in range(most):
            f, fit = self._sweep(f, 1e-9)
            if abs(fit - last) < TOLERANCE * abs(fit):
                break
            last = fit
        return f, fit

    def from_random_start(self, rank: int, seed: int) -> tuple[Factors, float]:
        rng = np.random.default_rng(seed)
        return self.converge([rng.random((rank, size)) for size in self._sizes])

    def seeded(self, rank: int, contests: int = 13) -> tuple[Factors, float]:
        """Grows a model from nothing: widen it with scouts, prune it to the rank, and keep it if it fits better."""
        rng = np.random.default_rng(0)
        best, best_fit = [np.zeros((0, size)) for size in self._sizes], 0.0
        for _ in range(contests):
            if len(best[0]):
                best, best_fit = self._sweep(best, CONTEST_RIDGE)
            wide = [np.vstack(pair) for pair in zip(best, self._scouts(best, rng), strict=True)]
            challenger, fit = self._sweep(_prune(self._sweep(wide, CONTEST_RIDGE)[0], rank), CONTEST_RIDGE)
            if fit > best_fit:
                best, best_fit = challenger, fit
        return self.converge(best)

    def _fit(self, inner: float, grams: list[Floats]) -> float:
        return 1 - math.sqrt(max(0.0, self._energy - 2 * inner + float(_product(grams).sum())) / self._energy)

    def _contract(self, f: Factors, pair: int) -> Floats:
        """The tensor times the other pair's factors: components x this pair's label combinations."""
        a, b = (2, 3) if pair == 0 else (0, 1)
        others = f[a].take(self._label_of_pair[a], axis=1) * f[b].take(self._label_of_pair[b], axis=1)
        here, there = self._pair_of_cell[pair], self._pair_of_cell[1 - pair]
        return np.array([np.bincount(here, row.take(there) * self._x.values) for row in others])

    def _mttkrp(self, contracted: Floats, f: Factors, mode: int) -> Floats:
        terms = contracted * f[mode ^ 1].take(self._label_of_pair[mode ^ 1], axis=1)
        return np.array([np.bincount(self._label_of_pair[mode], row, self._sizes[mode]) for row in terms])

    def _sweep(self, f: Factors, ridge: float) -> tuple[Factors, float]:
        f, grams = list(f), _grams(f, f)
        for pair in (0, 1):
            contracted = self._contract(f, pair)
            for mode in (2 * pair, 2 * pair + 1):
                right = self._mttkrp(contracted, f, mode)
                f[mode] = _solve(_product(grams, mode), right, ridge)
                grams[mode] = f[mode] @ f[mode].T
        return _balance(f), self._fit(float(np.sum(right * f[3])), grams)

    def _scouts(self, f: Factors, rng: np.random.Generator) -> Factors:
        """Unlike rank-1 fits to the residual. They start at badly explained cells, fibers and pairs of hosts."""
        index = self._x.index
        missed = np.maximum(self._x.values - self.predict(f), 0) ** 2 + 1e-30
        fiber_missed = np.zeros(len(missed))
        for mode in range(4):
            key = self._pair_of_cell[1 - mode // 2] * self._sizes[mode ^ 1] + index[mode ^ 1]
            fiber = np.unique(key, return_inverse=True)[1]
            fiber_missed = np.maximum(fiber_missed, np.bincount(fiber, missed)[fiber])
        at_hosts = [np.bincount(index[mode], missed)[index[mode]] for mode in (0, 1)]
        odds = (missed, missed * fiber_missed, missed * np.minimum(*at_hosts) ** 2)
        cells = np.concatenate([rng.choice(len(p), SCOUTS // len(odds), p=p / p.sum()) for p in odds])
        s = [np.zeros((SCOUTS, size)) for size in self._sizes]
        for mode in range(4):
            s[mode][np.arange(SCOUTS), index[mode][cells]] = 1
        for _ in range(2):
            for mode in (3, 0, 1, 2):
                right = self._mttkrp(self._contract(s, mode // 2), s, mode) - _product(_grams(s, f), mode) @ f[mode]
                s[mode] = right / np.maximum(_product([(a * a).sum(axis=1) for a in s], mode), 1e-100)[:, None]
            s = _balance(s)
        cosines, weights = _cosines(_product(_grams(s, s)))
        kept: list[int] = []
        for scout in np.argsort(-weights):
            if weights[scout] > 1e-6 and np.all(np.abs(cosines[scout, kept]) < 0.5):
                kept.append(scout)
        return [a[kept] for a in s]


def _prune(f: Factors, rank: int) -> Factors:
    """Drops the components that the others can best stand in for, refitting the rest to the wide model."""
    grams = _grams(f, f)
    mix = [np.eye(len(gram)) for gram in grams]

    def polish(sweeps: int) -> list[Floats]:
        shared = [m @ gram for m, gram in zip(mix, grams, strict=True)]
        own = _grams(shared, mix)
        for mode in [0, 1, 2, 3] * sweeps:
            mix[mode] = _solve(_product(own, mode), _product(shared, mode), CONTEST_RIDGE)
            shared[mode] = mix[mode] @ grams[mode]
            own[mode] = shared[mode] @ mix[mode].T
        return own

    own = grams
    while len(mix[0]) > rank:
        cosines, weights = _cosines(_product(own))
        loss = weights**2 / np.diag(np.linalg.inv(cosines + 1e-9 * np.eye(len(weights))))
        mix[:] = [np.delete(m, loss.argmin(), axis=0) for m in mix]
        own = polish(3)
    polish(10)
    return _balance([m @ a for m, a in zip(mix, f, strict=True)])

"""Writes a tensor with Zipf-distributed indexes and no structure, as a FROSTT .tns file."""

import argparse
from pathlib import Path

import numpy as np
import numpy.typing as npt

SHAPE = (1_000_000, 1_000_000, 65_536, 24)
EXPONENT = 1.1
LINES_AT_ONCE = 500_000


def draw(random: np.random.Generator, size: int, draws: int, skewed: bool) -> npt.NDArray[np.int64]:
    """Labels are shuffled, so that no program finds the hot ones side by side."""
    weights = np.arange(1, size + 1) ** (-EXPONENT if skewed else 0.0)
    ranks = np.repeat(random.permutation(size), random.multinomial(draws, weights / weights.sum()))
    random.shuffle(ranks)
    return ranks


def write(path: Path, nonzeros: int, seed: int) -> None:
    random = np.random.default_rng(seed)
    draws = 2 * nonzeros
    columns = [draw(random, size, draws, mode < len(SHAPE) - 1) for mode, size in enumerate(SHAPE)]
    cells = np.ravel_multi_index(columns, SHAPE)
    first = np.sort(np.unique(cells, return_index=True)[1])[:nonzeros]
    distinct, counts = np.unique(cells[: first[-1] + 1], return_counts=True)
    order = random.permutation(len(distinct))

    with path.open("w") as out:
        for start in range(0, len(order), LINES_AT_ONCE):
            chosen = order[start : start + LINES_AT_ONCE]
            fields = [(index + 1).tolist() for index in np.unravel_index(distinct[chosen], SHAPE)]
            values = np.log1p(counts[chosen]).tolist()
            out.writelines(f"{i} {j} {k} {t} {x:.6g}\n" for i, j, k, t, x in zip(*fields, values, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--nonzeros", type=int, default=20_000_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    write(arguments.output, arguments.nonzeros, arguments.seed)


if __name__ == "__main__":
    main()

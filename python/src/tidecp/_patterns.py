"""A version's patterns, as sparse factors."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_TYPES = {"src": "object", "dst": "object", "port": "uint64", "hour": "datetime64[s]"}


class SparseFactor(NamedTuple):
    """The nonzeros of a matrix of labels by patterns, as scipy.sparse.coo_array takes them."""

    values: NDArray[np.float32]
    places: tuple[NDArray[np.int64], NDArray[np.int64]]  # Their rows and columns.


@dataclass(frozen=True, eq=False)
class Patterns:
    """Column j of a mode's factor belongs to documents[j], and row i to labels[mode][i]."""

    version: int
    documents: list[dict[str, Any]] = field(repr=False)  # The best first.
    weights: NDArray[np.float64] = field(repr=False)  # NaN for one that lacks some of its hosts.
    factors: list[SparseFactor] = field(repr=False)  # In the order of `labels`.
    labels: dict[str, NDArray[Any]] = field(repr=False)

    def __iter__(self) -> Iterator[dict[str, Any]]:
        return iter(self.documents)

    def __len__(self) -> int:
        return len(self.documents)


def patterns_of(version: int, documents: list[dict[str, Any]]) -> Patterns:
    factors, labels = [], {}
    for mode, dtype in _TYPES.items():
        loadings = [(column, it) for column, document in enumerate(documents) for it in document["top"][mode]]
        labels[mode], rows = np.unique(np.array([it["label"] for _, it in loadings], dtype), return_inverse=True)
        values = np.array([it["value"] for _, it in loadings], np.float32)
        columns = np.array([column for column, _ in loadings], np.int64)
        factors.append(SparseFactor(values, (rows.astype(np.int64), columns)))
    return Patterns(version, documents, np.array([it["weight"] for it in documents], np.float64), factors, labels)

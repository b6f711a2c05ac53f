"""The binary body of a batch, as docs/batches.md describes it."""

import ipaddress
import struct
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

FLOW_MODES = ["src", "dst", "port", "hour"]
_MAX_ENTRIES = 1_000_000
_MAPPED_PREFIX = bytes(10) + b"\xff\xff"


class Columns(Protocol):
    """A DataFrame, or a dict of arrays or lists."""

    def __getitem__(self, name: str, /) -> Any: ...

    def __contains__(self, name: object, /) -> bool: ...


def encode(columns: Columns, modes: Sequence[str]) -> bytes:
    """Raises ValueError for what the format cannot hold. The node checks the rest."""
    if modes == FLOW_MODES:
        labels = [
            _addresses("src", _column(columns, "src")),
            _addresses("dst", _column(columns, "dst")),
            _unsigned("port", _column(columns, "port")),
            _unsigned("ts", _epoch_seconds(_column(columns, "ts"))),
        ]
        counts = [_column(columns, "count").astype("<f8")] if "count" in columns else []
    else:
        labels = [_unsigned(name, _column(columns, name)) for name in modes]
        counts = [_column(columns, "value").astype("<f8")]

    entries = len(labels[0])
    if any(len(column) != entries for column in labels + counts):
        raise ValueError("the columns differ in length")
    if entries > _MAX_ENTRIES:
        raise ValueError(f"a batch holds at most {_MAX_ENTRIES:,} entries, and this has {entries:,}")
    widths = bytes(column.itemsize for column in labels)
    header = struct.pack("<4s3B5sI", b"\x89TCB", 1, 8 * len(counts), len(labels), widths, entries)
    return header + b"".join(column.tobytes() for column in labels + counts)


def _column(columns: Columns, name: str) -> NDArray[Any]:
    if name not in columns:
        raise ValueError(f"there is no column {name!r}")
    values = columns[name]
    # Asking for the type turns times that have a zone into UTC, and not into objects.
    is_time = getattr(getattr(values, "dtype", None), "kind", None) == "M"
    column = np.asarray(values, dtype="datetime64[s]" if is_time else None)
    if column.ndim != 1:
        raise ValueError(f"{name} must have one dimension")
    return column


def _unsigned(name: str, column: NDArray[Any], bits: int = 64) -> NDArray[Any]:
    # Past 2^53 a float may stand for its neighbour.
    exact = column.dtype.kind == "f" and np.all((column == np.floor(column)) & (np.abs(column) <= 2**53))
    if not (exact or column.dtype.kind in "iu") or np.any(column < 0) or int(column.max(initial=0)) >> bits:
        raise ValueError(f"{name} must hold whole numbers from 0 to 2^{bits} - 1")
    width = np.min_scalar_type(int(column.max(initial=0))).itemsize
    return column.astype(f"<u{width}")


def _epoch_seconds(column: NDArray[Any]) -> NDArray[Any]:
    if column.dtype.kind == "M":
        return column.astype(np.int64)
    return np.asarray(np.floor(column)) if column.dtype.kind == "f" else column


def _addresses(name: str, column: NDArray[Any]) -> NDArray[Any]:
    if column.dtype.kind in "iu":
        return _unsigned(name, column, bits=32).astype(">u4")
    distinct, where = np.unique(column.astype(str), return_inverse=True)
    try:
        packed = [ipaddress.ip_address(text).packed for text in distinct.tolist()]
    except ValueError as error:
        raise ValueError(f"{name}: {error}") from None
    width = max(map(len, packed), default=4)
    table = np.frombuffer(b"".join((_MAPPED_PREFIX + address)[-width:] for address in packed), f"V{width}")
    return table[where]

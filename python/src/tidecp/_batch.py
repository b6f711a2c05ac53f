"""The binary body of a batch, as docs/batches.md describes it."""

import numbers
import operator
import socket
import struct
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from decimal import Decimal
from itertools import repeat
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

FLOW_MODES = ["src", "dst", "port", "hour"]
_MAX_ENTRIES = 1_000_000
_UNSURE_OFFSET = 65_536
_MAPPED_PREFIX = bytes(10) + b"\xff\xff"


class Columns(Protocol):
    """A DataFrame, or a dict of arrays or lists."""

    def __getitem__(self, name: str, /) -> Any: ...

    def __contains__(self, name: object, /) -> bool: ...

    def __iter__(self) -> Iterator[Any]: ...


def encode(columns: Columns, modes: Sequence[str], unsure: NDArray[Any] | None = None) -> bytes:
    """Raises ValueError for what the format cannot hold. The node checks the rest."""
    if modes == FLOW_MODES:
        labels = [
            _addresses("src", _column(columns, "src")),
            _addresses("dst", _column(columns, "dst")),
            _ports(_column(columns, "port"), unsure),
            _unsigned("ts", _epoch_seconds(_column(columns, "ts"))),
        ]
        counts = [_reals("count", _column(columns, "count"))] if _spelling(columns, "count") else []
    elif unsure is not None:
        raise ValueError("this tensor is not of flows, so none of its rows is unsure")
    else:
        labels = [_unsigned(name, _column(columns, name)) for name in modes]
        counts = [_reals("value", _column(columns, "value"))]

    entries = len(labels[0])
    if any(len(column) != entries for column in labels + counts):
        raise ValueError("the columns differ in length")
    if entries > _MAX_ENTRIES:
        raise ValueError(f"a batch holds at most {_MAX_ENTRIES:,} entries, and this has {entries:,}")
    widths = bytes(column.itemsize for column in labels)
    header = struct.pack("<4s3B5sI", b"\x89TCB", 1, 8 * len(counts), len(labels), widths, entries)
    return header + b"".join(column.tobytes() for column in labels + counts)


def _spelling(columns: Columns, name: str) -> str | None:
    """As in a CSV header, a name may be in any case, and have blanks around it."""
    if name in columns:
        return name
    found = [it for it in columns if isinstance(it, str) and it.strip().lower() == name]
    if len(found) > 1:
        raise ValueError(f"the columns {found} are all {name!r}")
    return found[0] if found else None


def _column(columns: Columns, name: str) -> NDArray[Any]:
    if not (spelling := _spelling(columns, name)):
        raise ValueError(f"there is no column {name!r}")
    values = columns[spelling]
    # Asking for the type turns times that have a zone into UTC, and not into objects.
    is_time = getattr(getattr(values, "dtype", None), "kind", None) == "M"
    is_text = isinstance(values, list) and values and isinstance(values[0], str)  # NumPy's own strings are slow.
    column = np.asarray(values, dtype="datetime64[s]" if is_time else object if is_text else None)
    if column.dtype.kind == "f" and isinstance(values, list | tuple):
        column = np.array(values, object)  # NumPy rounds a list that mixes small integers with those past 2^63.
    if column.ndim != 1:
        raise ValueError(f"{name} must have one dimension")
    if hasattr(values, "isna"):
        _refuse_missing(name, np.asarray(values.isna()))
    if hasattr(values, "is_null"):  # Arrow, which may hand over another row's value in place of a null.
        _refuse_missing(name, np.asarray(values.is_null()))
    if isinstance(values, np.ma.MaskedArray):
        _refuse_missing(name, np.asarray(values.mask))
    if column.dtype.kind == "O":
        # pandas hands over a Float32 as Python's floats, which look more exact than they are.
        held = getattr(getattr(values, "dtype", None), "numpy_dtype", column.dtype)
        column = column.astype(held) if held.kind == "f" else _unboxed(name, column)
    if name in ("src", "dst") and column.dtype == np.float64 and hasattr(getattr(values, "dtype", None), "categories"):
        # Before pandas 2, a categorical forgets that it held float32. Hardly any real addresses all fit one.
        narrow = column.astype(np.float32)
        column = narrow if np.array_equal(narrow, column) else column
    if column.dtype.kind in "fM":
        _refuse_missing(name, np.isnan(column))
    return column


def _refuse_missing(name: str, missing: NDArray[Any]) -> None:
    if missing.any():
        raise ValueError(f"{name} has no value in row {missing.argmax()}, counting from 0")


def _is_missing(item: object) -> bool:
    """NaN and NaT do not equal themselves, and pandas' NA does not say whether it does."""
    is_itself: object = operator.eq(item, item)
    return item is None or not (is_itself is True or is_itself is np.True_)


def _unboxed(name: str, column: NDArray[Any]) -> NDArray[Any]:
    """Gives a column of Python objects, which is how pandas hands over its own types, the type that they have."""
    items = column.tolist()
    kinds = set(map(type, items))
    if not (kinds <= {int, float, Decimal} or kinds == {str}):
        _refuse_missing(name, np.array([_is_missing(item) for item in items]))
    if all(issubclass(kind, numbers.Integral) for kind in kinds):
        whole = [int(item) for item in items]
        if min(whole, default=0) >= 0 and max(whole, default=0) < 2**64:
            return np.array(whole, np.uint64)
    if kinds == {np.float32}:
        return column.astype(np.float32)
    if all(issubclass(kind, numbers.Real | Decimal) for kind in kinds):
        return column.astype(np.float64)
    if kinds == {np.datetime64}:
        return np.array(items, "datetime64[s]")
    if all(issubclass(kind, datetime) for kind in kinds):
        return np.array([(item if item.tzinfo else item.replace(tzinfo=UTC)).timestamp() for item in items])
    return column


def _reals(name: str, column: NDArray[Any]) -> NDArray[Any]:
    if column.dtype.kind not in "mM":  # NumPy would give their ticks.
        with suppress(TypeError, ValueError):
            return column.astype("<f8")
    raise ValueError(f"{name} must hold numbers")


def _unsigned(name: str, column: NDArray[Any], bits: int = 64) -> NDArray[Any]:
    # Past 2^53 a float may stand for its neighbour, and a float32 past 2^24.
    exact = column.dtype.kind == "f" and np.all(
        (column == np.floor(column)) & (np.abs(column) < 2 ** (np.finfo(column.dtype).nmant + 1))
    )
    if column.dtype == np.float32 and np.any(column >= 2**24):
        raise ValueError(f"{name} must hold exact numbers, and float32 has rounded those past 2^24")
    if not (exact or column.dtype.kind in "iu") or np.any(column < 0) or int(column.max(initial=0)) >> bits:
        raise ValueError(f"{name} must hold whole numbers from 0 to 2^{bits} - 1")
    width = np.min_scalar_type(int(column.max(initial=0))).itemsize
    return column.astype(f"<u{width}")


def _ports(column: NDArray[Any], unsure: NDArray[Any] | None) -> NDArray[Any]:
    if unsure is None:
        return _unsigned("port", column)
    if unsure.shape not in ((), column.shape) or (unsure.size and unsure.dtype.kind != "b"):
        raise ValueError("unsure must be True or False, or hold one of those for each row")
    return _unsigned("port", _unsigned("port", column, bits=16) + np.where(unsure, _UNSURE_OFFSET, 0))


def _epoch_seconds(column: NDArray[Any]) -> NDArray[Any]:
    if column.dtype.kind == "M":
        return column.astype("datetime64[s]").astype(np.int64)
    if column.dtype.kind in "iuf":
        _refuse_dates(column[column < 100_000_000])
    return np.asarray(np.floor(column)) if column.dtype.kind == "f" else column


def _refuse_dates(early: NDArray[Any]) -> None:
    """Refuses the numbers that a node does in CSV. It cannot tell them in the binary form."""
    is_whole = early == np.floor(early)
    for number in early[~is_whole & (early >= 36_526) & (early < 73_051)]:
        raise ValueError(f"ts {number} looks like a spreadsheet's day number, and not like epoch seconds")
    for number in np.unique(early[is_whole & (early >= 1990_01_01) & (early <= 2099_12_31)]):
        if 1 <= number // 100 % 100 <= 12 and 1 <= number % 100 <= 31:
            raise ValueError(f"ts {number:.0f} looks like a date, and not like epoch seconds")


def _addresses(name: str, column: NDArray[Any]) -> NDArray[Any]:
    if column.dtype.kind in "iuf":
        return _unsigned(name, column, bits=32).astype(">u4")
    items = column.tolist()
    with suppress(OSError, TypeError, ValueError):  # The usual column, all of IPv4 as text, needs no loop in Python.
        return np.frombuffer(b"".join(map(socket.inet_pton, repeat(int(socket.AF_INET)), items)), "V4")
    try:
        return np.frombuffer(b"".join(map(_as_ipv6, items)), "V16")
    except ValueError as error:
        raise ValueError(f"{name}: {error}") from None


def _as_ipv6(item: object) -> bytes:
    text = item.decode() if isinstance(item, bytes) else str(item)
    try:
        if ":" in text:
            return socket.inet_pton(socket.AF_INET6, text.partition("%")[0])
        return _MAPPED_PREFIX + socket.inet_pton(socket.AF_INET, text)
    except OSError:
        raise ValueError(f"{text!r} does not appear to be an IPv4 or IPv6 address") from None

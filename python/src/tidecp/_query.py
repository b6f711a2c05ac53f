"""The bodies and results of queries."""

import ipaddress
import json
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, time
from typing import Any

import numpy as np

_ADDRESSES = (ipaddress.IPv4Address, ipaddress.IPv6Address, ipaddress.IPv4Network, ipaddress.IPv6Network)


@dataclass(frozen=True)
class Result:
    """The rows of a query, all of one version."""

    version: int
    total: int | None  # Only under a limit is it more than len(rows), or None for too many to count.
    rows: list[dict[str, Any]] = field(repr=False)

    def __iter__(self) -> Iterator[dict[str, Any]]:
        return iter(self.rows)

    def __len__(self) -> int:
        return len(self.rows)


def body_of(fields: Mapping[str, object]) -> dict[str, Any]:
    """The same fields as plain JSON values. `from_` stands for `from`."""
    plain = {name.removesuffix("_"): value for name, value in fields.items()}
    return dict(json.loads(json.dumps(plain, default=_plain, allow_nan=False)))


def _plain(value: object) -> object:
    if isinstance(value, np.datetime64):
        return int(value.astype("datetime64[s]").astype(np.int64))
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, date):
        moment = value if isinstance(value, datetime) else datetime.combine(value, time())
        return (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).timestamp()
    if isinstance(value, _ADDRESSES):
        return str(value)
    if isinstance(value, Iterable) and not isinstance(value, bytes):
        return list(value)
    raise TypeError(f"{value!r} is not a label, a time or a list of them")

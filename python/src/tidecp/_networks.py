"""The table of networks, as rows and as CSV."""

import csv
import io
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

_COLUMNS = ("network", "name", "site", "tags")
_FORMULA = re.compile("'*[-=+@]")  # In a file, such a field has a further apostrophe.


def rows_of(body: bytes) -> list[dict[str, Any]]:
    rows: list[dict[str, Any]] = []
    for fields in csv.DictReader(io.StringIO(body.decode())):
        row = {name: text[1:] if _FORMULA.match(text) else text for name, text in fields.items()}
        rows.append({name: text or None for name, text in row.items()} | {"tags": re.findall("[^;]+", row["tags"])})
    return rows


def csv_of(table: str | bytes | os.PathLike[str] | Iterable[Mapping[str, Any]]) -> bytes:
    if isinstance(table, os.PathLike):
        return Path(table).read_bytes()
    if isinstance(table, str | bytes):
        return table.encode() if isinstance(table, str) else table
    out = io.StringIO()
    writer = csv.DictWriter(out, _COLUMNS)
    writer.writeheader()
    for row in table:
        if not row.get("network"):
            raise ValueError(f"{row!r} has no network")
        tags = row.get("tags") or ""
        texts = {name: "" if it is None else str(it) for name, it in row.items()}
        texts["tags"] = tags if isinstance(tags, str) else ";".join(tags)
        writer.writerow({name: f"'{text}" if _FORMULA.match(text) else text for name, text in texts.items()})
    return out.getvalue().encode()

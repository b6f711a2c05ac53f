"""Writes small databases in MaxMind's format (https://maxmind.github.io/MaxMind-DB/)."""

import ipaddress
from collections.abc import Mapping
from pathlib import Path

STRING, UINT16, UINT32, MAP, UINT64, ARRAY = 2, 5, 6, 7, 9, 11


def _field(kind: int, size: int, payload: bytes) -> bytes:
    assert size < 285
    head = bytes([(kind if kind < 8 else 0) << 5 | min(size, 29)])
    return head + (bytes([kind - 7]) if kind >= 8 else b"") + (bytes([size - 29]) if size >= 29 else b"") + payload


def _encode(value: object) -> bytes:
    """A pair is a number and its type."""
    if isinstance(value, str):
        return _field(STRING, len(value.encode()), value.encode())
    if isinstance(value, dict):
        return _field(MAP, len(value), b"".join(_encode(key) + _encode(it) for key, it in value.items()))
    if isinstance(value, list):
        return _field(ARRAY, len(value), b"".join(map(_encode, value)))
    number, kind = value if isinstance(value, tuple) else (value, UINT32)
    size = (number.bit_length() + 7) // 8
    return _field(kind, size, number.to_bytes(size, "big"))


def write_mmdb(path: Path, records: Mapping[str, object]) -> Path:
    """The networks must not overlap."""
    nodes: list[list[int | None]] = [[None, None]]  # A child is a node, or else ~ its place in the data.
    data = b""
    for text, record in records.items():
        network = ipaddress.ip_network(text)
        *path_bits, last = map(int, f"{int(network[0]):0128b}"[: 128 - network.max_prefixlen + network.prefixlen])
        node = 0
        for bit in path_bits:
            if not (child := nodes[node][bit]):
                child = nodes[node][bit] = len(nodes)
                nodes.append([None, None])
            node = child
        nodes[node][last] = ~len(data)
        data += _encode(record)
    count = len(nodes)
    children = (count if it is None else it if it >= 0 else count + 16 + ~it for node in nodes for it in node)
    metadata = {
        "node_count": count,
        "record_size": (24, UINT16),
        "ip_version": (6, UINT16),
        "database_type": "Test",
        "languages": ["en"],
        "binary_format_major_version": (2, UINT16),
        "binary_format_minor_version": (0, UINT16),
        "build_epoch": (1_700_000_000, UINT64),
        "description": {"en": "Test"},
    }
    tree = b"".join(it.to_bytes(3, "big") for it in children)
    path.write_bytes(tree + bytes(16) + data + b"\xab\xcd\xefMaxMind.com" + _encode(metadata))
    return path

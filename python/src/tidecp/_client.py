import io
import json
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any
from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from ._batch import Columns, encode
from ._transport import Error, Transport


@dataclass(frozen=True)
class Ack:
    entries: int
    version: int  # The first that covers the batch.


@dataclass(frozen=True, eq=False)
class Model:
    """One version. Row i of a mode's factor belongs to labels[mode][i]."""

    version: int
    fit: float
    staleness_seconds: float  # As of the pin.
    weights: NDArray[np.float64] = field(repr=False)
    factors: list[NDArray[np.float32]] = field(repr=False)  # In the order of `labels`.
    labels: dict[str, NDArray[Any]] = field(repr=False)
    component_ids: list[int] = field(repr=False)
    document: dict[str, Any] = field(repr=False)  # The whole version document, with its coverage.

    @property
    def cp(self) -> tuple[NDArray[np.float64], list[NDArray[np.float32]]]:
        """The (weights, factors) pair that TensorLy takes as a CP tensor."""
        return self.weights, self.factors


class Client:
    """Talks to any of a cluster's nodes. Thread-safe.

    A request is tried again, on the next of `urls`, for up to `patience` seconds. One attempt may
    be silent for `timeout` seconds.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience: float = 300,
        timeout: float = 60,
    ) -> None:
        self._transport = Transport(urls.split(",") if isinstance(urls, str) else urls, token, ca_file, timeout)
        self._patience = patience

    @cached_property
    def modes(self) -> list[str]:
        return list(self.get("/v1/cluster")["modes"])

    def get(self, path: str) -> Any:
        """Any JSON reply of the HTTP interface, such as /v1/versions/latest/findings."""
        return json.loads(self._request("GET", path))

    def send(self, producer: str, seq: int, columns: Columns) -> Ack:
        """Returns once the batch is acknowledged. To send it again is safe: it counts once."""
        target = f"/v1/batches/{quote(producer, safe='')}/{seq:d}"
        reply = json.loads(self._request("PUT", target, encode(columns, self.modes)))
        return Ack(reply["entries"], reply["version"])

    def read(self, *, min_version: int = 1, pin_seconds: int = 60) -> Model:
        """Waits for `min_version` or a later one, pins it for `pin_seconds`, and fetches it."""
        self._await_version(min_version)
        document = json.loads(self._request("POST", f"/v1/versions/latest/pin?seconds={pin_seconds:d}"))
        prefix = f"/v1/versions/{document['version']}/factors"
        return Model(
            version=document["version"],
            fit=document["fit"],
            staleness_seconds=document["staleness"]["seconds"],
            weights=np.array([component["weight"] for component in document["components"]], np.float64),
            factors=[np.load(io.BytesIO(self._request("GET", f"{prefix}/{mode}?format=npy"))) for mode in self.modes],
            labels={mode: _labels(mode, self._request("GET", f"{prefix}/{mode}?format=labels")) for mode in self.modes},
            component_ids=[component["id"] for component in document["components"]],
            document=document,
        )

    def _await_version(self, version: int) -> None:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                if json.loads(self._transport.request("GET", "/v1/versions/latest", deadline))["version"] >= version:
                    return
            except Error as error:
                if error.status != 404:
                    raise
            if time.monotonic() > deadline:
                raise Error(None, f"version {version} was not published within {self._patience:g} s")
            time.sleep(0.1)

    def _request(self, method: str, target: str, body: bytes | None = None) -> bytes:
        return self._transport.request(method, target, time.monotonic() + self._patience, body)


def _labels(mode: str, text: bytes) -> NDArray[Any]:
    lines = text.decode().split()
    if mode in ("src", "dst"):
        return np.array(lines, object)
    numbers = np.array([int(line) for line in lines], np.uint64)
    return numbers.astype("datetime64[s]") if mode == "hour" else numbers

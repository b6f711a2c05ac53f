"""Small scenes that a cluster gets with each host replaced by many like ones, so that NumPy can refit them.

A scene's flows are rows of sources, destinations, ports, hours and counts.
"""

import io
from ipaddress import IPv4Address

import numpy as np

from promises.nemesis import eventually
from promises.record import Json
from promises.refit import Refitter
from promises.tensor import Factors, Indices, Tensor
from promises.transport import Transport
from promises.workload import FIRST_HOUR
from tidecp import Client

COPY_BITS = 7  # Those of an address that tell a host's copies apart.
LARGEST_BATCH = 900_000
HOURS = 6  # Of a scene before its feed, and again in it.


def block(*labels: int | Indices) -> Indices:
    return np.array([grid.ravel() for grid in np.meshgrid(*map(np.atleast_1d, labels), indexing="ij")])


def tensor_of(flows: Indices, values: str) -> Tensor:
    cells, of_flow = np.unique(flows[:4], axis=1, return_inverse=True)
    sums = np.bincount(of_flow, flows[4])
    labels, index = zip(*(np.unique(mode, return_inverse=True) for mode in cells), strict=True)
    transformed = {"log1p": np.log1p(sums), "count": sums, "binary": np.sign(sums)}[values]
    return Tensor([list(map(str, mode)) for mode in labels], list(index), transformed)


def enlarged(flows: Indices, times: int) -> Indices:
    many = np.repeat(flows, times**2, axis=1)
    many[:2] = (many[:2] << COPY_BITS) + np.tile(block(np.arange(times), np.arange(times)), flows.shape[1])
    return many


def first_version(client: Client, url: str, flows: Indices) -> str:
    """Sends the flows, and returns the URL of the first version that covers them."""
    for first in range(0, flows.shape[1], LARGEST_BATCH):
        src, dst, port, hour, count = flows[:, first : first + LARGEST_BATCH]
        columns = {"src": src, "dst": dst, "port": port, "ts": FIRST_HOUR + 3600 * hour, "count": count}
        version = f"{url}/v1/versions/{client.send('p', client.next_seq('p'), columns).version}"
    eventually(version, lambda: Transport().get(version).status == 200, patience=900)
    return version


def explained(version: str, document: Json, x: Tensor) -> float:
    """2 <X, M> - |M|^2, for the large tensor of which `x` is the small one."""
    weights = np.array([component["weight"] for component in document["components"]])
    overlap = np.outer(weights, weights)
    summed: Factors = []
    for mode, labels in zip(("src", "dst", "port", "hour"), x.labels, strict=True):
        names, array = (Transport(timeout=60).get(f"{version}/factors/{mode}?format={it}") for it in ("labels", "npy"))
        rows = np.load(io.BytesIO(array.body)).astype(np.float64)
        overlap *= rows.T @ rows
        places = {int(label): place for place, label in enumerate(labels)}
        of_row = [places.get(small_label(mode, name), len(labels)) for name in names.text.split()]
        summed.append(np.array([np.bincount(of_row, column, len(labels)) for column in rows.T]))
    summed[0] *= weights[:, None]
    return float(2 * x.values @ Refitter(x).predict(summed) - overlap.sum())


def small_label(mode: str, name: str) -> int:
    if mode in ("src", "dst"):
        return int(IPv4Address(name)) >> COPY_BITS
    return int(name) if mode == "port" else (int(name) - FIRST_HOUR) // 3600


def growing_scene(seed: int) -> tuple[int, Indices, Indices]:
    """The rank, a load, and a feed. Scans that cross grow all through it, or the services' own hosts drift."""
    rng = np.random.default_rng(seed)
    rank, apart, density = int(rng.choice([4, 8, 16])), rng.choice([3, 100]), rng.choice([1, 0.6])
    drifts, is_late = seed % 2, rng.random() < 0.4
    clients, servers = np.arange(200 // rank), np.arange(3)

    def usual(hour: int) -> Indices:
        parts = []
        for n in range(rank):
            moved = drifts * max(hour - HOURS + 1, 0) * (n % 3)
            parts.append(block(apart * n + clients + moved, apart * n + servers + moved // 4, 443 + n % 2, hour, 1))
        flows = np.hstack(parts)
        return flows[:, rng.random(flows.shape[1]) < density]

    load = np.hstack([usual(hour) for hour in range(HOURS)])
    feed = np.hstack([usual(hour) for hour in range(HOURS, 2 * HOURS)])
    times = feed[3] + rng.random(feed.shape[1])
    for web in range(max(rank // 4, 2)):
        cell = [50_000 + web, 50_000 + web, 20 + web]
        for mode in range(3):
            cells = int(load.shape[1] / rank * density * rng.uniform(1, 3) / 6.7 / 3) + 2
            fiber = 10_000 + 2000 * web + 600 * mode + np.arange(cells)
            hours = rng.choice(HOURS, 3, False) if is_late else HOURS + web % 3 + np.arange(3)
            scan = block(*(fiber if at == mode else np.array(it) for at, it in enumerate(cell)), hours, 5)
            feed = np.hstack([feed, scan])
            times = np.append(times, rng.random(scan.shape[1]) * (HOURS if is_late else 1) + np.maximum(scan[3], HOURS))
    return rank, load, feed[:, np.argsort(times)]

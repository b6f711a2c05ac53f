"""Starts nodes, sends batches, reads versions, and refits with plain CP-ALS in float64."""

import os

for _name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(_name, "1")

import http.client
import io
import json
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time

import numpy as np

TIDECP = os.environ.get("TIDECP", "build/tidecp")
PORT = int(os.environ.get("PORT", "15000"))
CONTROL = "--control" in sys.argv
T0 = 1772409600  # A midnight in the past. Hour h is the time T0 + 3600 h.
FLOW_MODES = ("src", "dst", "port", "hour")


class Setup(Exception):
    """The scene could not be set."""


def run(main):
    """main() returns (broken, text)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken, text = main()
    except (Setup, OSError) as error:
        print("SETUP:", error)
        sys.exit(2)
    print("BUG:" if broken else "OK:", text)
    sys.exit(int(broken))


class Cluster:
    """Entries are (labels, counts): an int array of shape (modes, n), and n numbers.

    For flows the labels are two IPv4 addresses as integers, a port, and an hour from T0."""

    def __init__(self, nodes=1, rank=32, values="log1p", modes=None, flags=(), port=None, threads=1):
        self.port, self.values, self.generic, self.rank = port or PORT, values, modes, rank
        self.modes = [f"mode{m + 1}" for m in range(modes)] if modes else FLOW_MODES
        self.flags = ["--rank", rank, "--values", values, "--threads", threads, *flags]
        self.flags += ["--modes", modes] if modes else []
        self.processes, self.sent = [None] * nodes, []

    def __enter__(self):
        self.folder = tempfile.mkdtemp(prefix="tidecp-model-")
        try:
            for node in range(len(self.processes)):
                self.start(node)
            self.command("init")
            self.until(lambda: self.request("GET", "/readyz")[0] == 200, 60, "a ready node")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in range(len(self.processes)):
            self.kill(node)
        shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, node):
        peers = ",".join(f"127.0.0.1:{self.port + 2 * n + 1}" for n in range(len(self.processes)))
        flags = [
            "--dir",
            f"{self.folder}/{node}",
            "--port",
            self.port + 2 * node,
            "--peers",
            peers,
            "--witness-dir",
            f"{self.folder}/witness",
            *self.flags,
        ]
        with open(f"{self.folder}/{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen([TIDECP, "node", *map(str, flags)], stdout=log, stderr=log)
        self.until(lambda: self.request("GET", "/healthz", node=node)[0] == 200, 30, "a node to start")

    def kill(self, node):
        if process := self.processes[node]:
            process.kill()
            process.wait()
            self.processes[node] = None

    def command(self, name, *flags, timeout=200):
        url = f"http://127.0.0.1:{self.port + 2 * self.alive()}"
        return subprocess.run(
            [TIDECP, name, "--url", url, *map(str, flags)], capture_output=True, text=True, timeout=timeout
        )

    def alive(self):
        return next((n for n, p in enumerate(self.processes) if p and p.poll() is None), 0)

    @staticmethod
    def until(condition, seconds, what):
        end = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > end:
                raise Setup(f"waited {seconds} s for {what}")
            time.sleep(0.01)
        return result

    def request(self, method, path, body=None, node=None, timeout=60):
        port = self.port + 2 * (self.alive() if node is None else node)
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            connection.request(method, path, body)
            reply = connection.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()
        finally:
            connection.close()

    def get(self, path, method="GET", timeout=60):
        end = time.monotonic() + 30
        while (reply := self.request(method, path, timeout=timeout))[0] in (0, 503) and time.monotonic() < end:
            time.sleep(0.05)
        if reply[0] != 200:
            raise Setup(f"{path} answered {reply[0]} {reply[1][:200]}")
        return reply[1]

    def json(self, path, method="GET", timeout=60):
        return json.loads(self.get(path, method, timeout))

    def send(self, labels, counts=1):
        """Sends one batch until it is acknowledged."""
        labels = np.asarray(labels, np.int64)
        counts = np.array(np.broadcast_to(counts, labels.shape[1]), "<f8")
        if self.generic:
            widths, columns = [8] * self.generic, [column.astype("<u8") for column in labels]
        else:
            widths = [4, 4, 2, 4]
            columns = [
                labels[0].astype(">u4"),
                labels[1].astype(">u4"),
                labels[2].astype("<u2"),
                (T0 + 3600 * labels[3]).astype("<u4"),
            ]
        body = struct.pack("<4s3B5BI", b"\x89TCB", 1, 8, len(widths), *(widths + [0, 0])[:5], len(counts))
        body += b"".join(column.tobytes() for column in (*columns, counts))
        path, end = f"/v1/batches/p/{len(self.sent)}", time.monotonic() + 120
        self.sent.append((labels, counts))
        while (reply := self.request("PUT", path, body))[0] != 200:
            if reply[0] not in (0, 429, 503) or time.monotonic() > end:
                raise Setup(f"a batch got {reply[0]} {reply[1][:200]}")
            time.sleep(0.1)
        return json.loads(reply[1])

    def latest(self):
        status, body = self.request("GET", "/v1/versions/latest")
        return json.loads(body) if status == 200 else None

    @staticmethod
    def covered(document):
        """The number of batches that a version covers."""
        return sum(last - first + 1 for first, last in document["covers"].get("p", [])) if document else 0

    def wait(self, seconds=120):
        """Pins the first version seen that covers all that was sent, and returns its document."""
        self.until(lambda: self.covered(self.latest()) == len(self.sent), seconds, "a version")
        return self.pin()

    def settle(self, quiet=2.5):
        """Waits until all is covered and no version has come for a while. Pins the last."""
        document = self.wait()
        for _ in range(30):
            time.sleep(quiet)
            before, document = document, self.pin()
            if before["version"] == document["version"] and not document["staleness"]["refreshing"]:
                break
        return document

    def first_covering(self, labels, counts=1):
        """Sends a batch. Returns the document and the model of the first version that covers it."""
        path = f"/v1/versions/{self.send(labels, counts)['version']}"
        self.until(lambda: self.request("GET", path)[0] == 200, 120, "a version")
        document = self.json(path)
        return document, self.model(document)

    def judge_fit(self, document, model, refits=None):
        """Whether a version that covers all that was sent is below 0.98 of the refits, and a sentence."""
        fit, refits = self.tensor(document).fit(*model), refits or self.verify()
        best = max(refits["seeded_fit"], refits["random_fit"])
        return fit < 0.98 * best, (
            f"version {document['version']} has a fit of {fit:.4f}, which is {fit / best:.3f} of a refit from "
            f"nothing (seeded {refits['seeded_fit']:.4f}, random {refits['random_fit']:.4f}); expected 0.98 or more"
        )

    def pin(self, name="reader"):
        return self.json(f"/v1/versions/latest/pin?seconds=600&pin={name}", "POST")

    def model(self, document):
        """Per mode the labels and the rows. The weights are folded into the last mode."""
        keys, factors = [], []
        for mode in self.modes:
            path = f"/v1/versions/{document['version']}/factors/{mode}?format="
            words = self.get(path + "labels").decode().split()
            if mode in ("src", "dst"):
                labels = np.frombuffer(b"".join(map(socket.inet_aton, words)), ">u4").astype(np.int64)
            else:
                labels = np.array(words, np.int64)
            keys.append((labels - T0) // 3600 if mode == "hour" else labels)
            factors.append(np.load(io.BytesIO(self.get(path + "npy"))).astype(np.float64))
        factors[-1] *= [component["weight"] for component in document["components"]]
        return keys, factors

    def tensor(self, document):
        """The cells that a version covers, from what was sent."""
        labels, counts = (np.concatenate(part, axis=-1) for part in zip(*self.sent[: self.covered(document)]))
        if document["window_start"] is not None:
            kept = labels[-1] >= (document["window_start"] - T0) // 3600
            labels, counts = labels[:, kept], counts[kept]
        return Tensor(labels, counts, self.values)

    def verify(self, seed=1):
        return self.json(f"/v1/verify?seed={seed}", "POST", timeout=240)


def block(*labels):
    """Every combination of these labels, one argument for each mode."""
    return np.array([grid.ravel() for grid in np.meshgrid(*map(np.atleast_1d, labels), indexing="ij")])


def joined(*parts):
    return np.concatenate(parts, axis=1)


def noise(rng, size, hours, hosts=5000):
    """Flows that belong to no pattern."""
    return np.array(
        [
            (11 << 24) + rng.integers(hosts, size=size),
            (33 << 24) + rng.integers(hosts, size=size),
            rng.integers(1000, size=size),
            rng.choice(np.atleast_1d(hours), size),
        ]
    )


def address(number):
    return socket.inet_ntoa(struct.pack(">I", int(number)))


class Tensor:
    def __init__(self, labels, counts, values):
        self.keys, index = zip(*(np.unique(column, return_inverse=True) for column in labels))
        cell = index[0]
        for keys, column in zip(self.keys[1:], index[1:]):
            if (int(cell.max()) + 1) * len(keys) > 2**62:
                cell = np.unique(cell, return_inverse=True)[1]
            cell = cell * len(keys) + column
        _, first, cell = np.unique(cell, return_index=True, return_inverse=True)
        sums = np.bincount(cell, counts)
        self.index = [column[first][sums != 0] for column in index]
        self.value = {"log1p": np.log1p, "count": np.positive, "binary": np.sign}[values](sums[sums != 0])
        self.energy = self.value @ self.value

    def aligned(self, keys, factors):
        """The rows in the order of this tensor's labels, with zeros for those that are missing."""
        result = []
        for want, have, factor in zip(self.keys, keys, factors):
            rows = np.zeros((len(want), factor.shape[1]))
            _, source, target = np.intersect1d(have, want, return_indices=True)
            rows[target] = factor[source]
            result.append(rows)
        return result

    def mttkrp(self, factors, mode):
        result = np.zeros(factors[mode].shape)
        for r in range(result.shape[1]):
            terms = self.value
            for other, (factor, index) in enumerate(zip(factors, self.index)):
                if other != mode:
                    terms = terms * np.ascontiguousarray(factor[:, r])[index]
            result[:, r] = np.bincount(self.index[mode], terms, len(result))
        return result

    def _fit(self, inner, factors):
        residual = self.energy - 2 * inner + np.prod([f.T @ f for f in factors], axis=0).sum()
        return float(1 - np.sqrt(np.maximum(residual, 0) / self.energy))

    def fit(self, keys, factors):
        rows = self.aligned(keys, factors)
        return self._fit(np.vdot(self.mttkrp(rows, 0), rows[0]), factors)

    def solve(self, factors, mode):
        """The least-squares rows of one mode, and the MTTKRP."""
        normal = np.prod([f.T @ f for m, f in enumerate(factors) if m != mode], axis=0)
        scale = 1 / np.sqrt(np.where(normal.diagonal() > 0, normal.diagonal(), np.inf))
        inverse = np.linalg.pinv(normal * np.outer(scale, scale), 1e-12, hermitian=True) * np.outer(scale, scale)
        sums = self.mttkrp(factors, mode)
        return sums @ inverse, sums

    def als(self, factors, sweeps=100):
        """The fit that ALS reaches from these aligned rows."""
        factors, fit, calm = list(factors), 0, 0
        for _ in range(sweeps):
            for mode in range(len(factors)):
                factors[mode], sums = self.solve(factors, mode)
            before, fit = fit, self._fit(np.vdot(sums, factors[-1]), factors)
            calm = calm + 1 if abs(fit - before) <= 1e-5 * abs(fit) else 0
            if calm == 3:
                break
        return fit

    def random_refit(self, rank, starts=5, sweeps=100):
        rng = np.random.default_rng(1)
        return max(self.als([rng.random((len(k), rank)) for k in self.keys], sweeps) for _ in range(starts))


def services(rng, hour, count=32, clients=100, servers=30, strays=20000):
    """An hour of services on one port that are all as strong, and some noise."""
    blocks = [
        block((10 << 24) + 1000 * k + np.arange(clients), (32 << 24) + 100 * k + np.arange(servers), 443, hour)
        for k in range(count)
    ]
    return joined(*blocks, noise(rng, strays, hour))


def crossing_scans(k, cells, hour, apart=False):
    """A host sweeps a port and scans one victim's ports, while many sources flood that victim on the swept port."""
    scanner, victim, port, each = (70 << 24) + 4 * k, (71 << 24) + 4 * k, 20 + 4 * k, np.arange(cells)
    return joined(
        block(scanner, (72 << 24) + (k << 16) + each, port, hour),
        block((73 << 24) + (k << 16) + each, victim + apart, port + apart, hour),
        block(scanner + 2 * apart, victim + 2 * apart, 1000 + each, hour),
    )


def random_scene(seed):
    """The batches of a small random stream: overlapping services, noise, scans, late rows and repeats."""
    rng = np.random.default_rng(seed)

    def any_of(*choices):
        return choices[rng.integers(len(choices))]

    for size in (6, 4, 3):
        rng.integers(size)
    modes = any_of(None, None, None, 3, 5, 4)
    if not modes and any_of(0, 3, 6):
        rng.integers(2)
    hosts, kept = any_of(60, 300, 2000), [0, 1, 3] if modes == 3 else [0, 1, 2, 3]

    def service():
        cells = block(
            1 + rng.choice(hosts, any_of(1, 3, 10, 40), False),
            1 + rng.choice(hosts, any_of(1, 3, 10, 30), False),
            rng.choice(20, any_of(1, 1, 2), False),
            0,
        )
        return cells, any_of(0.3, 0.7, 1, 1), any_of(1, 3, 30), any_of(0, 0, 1)

    active, past = [service() for _ in range(any_of(3, 10, 30, 50))], []
    for hour in range(any_of(6, 10)):
        if rng.random() < 0.4:
            active[rng.integers(len(active))] = service()
        labels, counts = [], []
        for cells, density, mean, rests in active:
            if rests and rng.random() < 0.5:
                continue
            labels.append(cells[:, rng.random(cells.shape[1]) < density] + [[0], [0], [0], [hour]])
            counts.append(1 + rng.poisson(mean - 1, labels[-1].shape[1]))
        n = any_of(1, 100, 1000)
        strays = [
            1 + rng.integers(hosts, size=n),
            1 + rng.integers(hosts, size=n),
            rng.integers(200, size=n),
            [hour] * n,
        ]
        labels, counts = joined(*labels, strays), np.concatenate([*counts, np.ones(n)])
        for part in np.array_split(any_of(rng.permutation(len(counts)), np.argsort(labels[0])), any_of(1, 2, 5)):
            past.append((labels[:, part][kept], counts[part]))
            yield past[-1]
            if rng.random() >= 0.35:
                continue
            event = any_of("sweep", "scan", "huge", "late", "again", "flood", None)
            when, host = max(0, hour - any_of(0, 0, 1, 2)), 1 + rng.integers(hosts)
            if event == "sweep":
                yield block(host, 1 + np.arange(any_of(50, 500, 3000)), rng.integers(20), when)[kept], any_of(1, 5)
            elif event == "scan":
                yield block(host, 1 + rng.integers(hosts), np.arange(any_of(50, 1000)), when)[kept], 1
            elif event == "flood":
                yield block(1 + np.arange(any_of(50, 2000)), host, rng.integers(20), when)[kept], 1
            elif event == "huge":
                yield labels[:, [rng.integers(len(counts))]][kept], any_of(1e3, 1e5, 1e9)
            elif event == "late":
                yield (service()[0] + [[0], [0], [0], [when]])[kept], any_of(1, 20)
            elif event == "again":
                yield past[rng.integers(len(past))]


def multiplied(labels, counts, times):
    """The batch with each host replaced by so many like ones. A model fits that just as well as it does the original."""
    copies = block(np.arange(times), np.arange(times))
    many = np.repeat(labels, times**2, axis=1)
    many[:2] = 64 * many[:2] + np.tile(copies, labels.shape[1])
    return many, np.repeat(np.broadcast_to(counts, labels.shape[1]), times**2)

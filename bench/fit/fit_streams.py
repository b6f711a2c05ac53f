"""Streams that strain the search for a model. Usage: fit_streams.py KIND ENTRIES SEED [REAL.csv] > flows.csv

communities  400 overlapping communities of power-law size, among noise. There is no gap in rank.
slow-scan    The same, with three scanners that move to new ports each hour. No component can fit them, but
             their fibers are the worst explained, so they draw a careless search away from the communities.
drift        Communities that rise, fade, and slowly exchange their members.
long-logs    Real flows, from `tidecp ingest --dry-run`, repeated at three sites for as many days as it takes.
wide-logs    The same, repeated on the same days at as many sites as it takes, like a network telescope.
"""

import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Flows = NDArray[np.int64]  # Five rows: the time in seconds, the source, the destination, the port and the count.
Floats = NDArray[np.float64]

KINDS = ("communities", "slow-scan", "drift", "long-logs", "wide-logs")
HEADER = "src,dst,port,ts,count\n"
START = 1772409600
HOURS = 24
COMMUNITIES = 400
SERVICES = np.array([443, 80, 53, 123, 22, 25, 993, 445, 3478, 5222, 8080, 1935, 8443, 3389, 5060, 1194])
CLIENTS, SERVERS, SCANNERS = 10 << 24, 32 << 24, 11 << 24
FEW_SITES = 3


def _power_law(size: int, exponent: float, offset: float = 1.0) -> Floats:
    weights: Floats = (np.arange(size) + offset) ** -exponent
    return weights / float(weights.sum())


class _Traffic:
    """The kinds of generated traffic. Each method returns about `flows` flows."""

    def __init__(self, seed: int) -> None:
        self._rng = np.random.default_rng(seed)
        self._hours = np.arange(4 * HOURS) / 4

    def community(self, flows: float, drifting: bool) -> Flows:
        rng = self._rng
        profile, hours_active = self._daily(), float(HOURS)
        if drifting:
            profile *= np.exp(-(((self._hours - rng.uniform(0, HOURS)) / rng.uniform(2, 12)) ** 2))
            hours_active = profile.sum() / profile.max() / 4
        times = self._times(flows, profile)
        pairs = flows / hours_active / rng.uniform(0.7, 3)
        servers = max(1, round(np.sqrt(pairs / rng.uniform(5, 100))))
        turnover = rng.uniform(0, 2) if drifting else 0
        src, src_weight = self._members(times, max(2, round(pairs / servers)), 100_000, turnover)
        dst, dst_weight = self._members(times, servers + 1, 8000, turnover / 2)
        ports = rng.choice(SERVICES, rng.integers(1, 4), p=_power_law(len(SERVICES), 1.3))
        port = rng.choice(ports, len(times), p=_power_law(len(ports), 2))
        counts = 1 + rng.poisson(rng.uniform(1, 4) * np.sqrt(src_weight * dst_weight))
        return np.stack([times, CLIENTS + src, SERVERS + dst, port, counts])

    def noise(self, flows: float) -> Flows:
        rng, times = self._rng, self._times(flows, self._daily())
        size = len(times)
        src = rng.choice(100_000, size, p=_power_law(100_000, 0.7))
        dst = rng.choice(200_000, size, p=_power_law(200_000, 0.9))
        usual = rng.choice(SERVICES, size, p=_power_law(len(SERVICES), 1.3))
        port = np.where(rng.random(size) < 0.8, usual, rng.integers(65536, size=size))
        return np.stack([times, CLIENTS + src, SERVERS + dst, port, rng.geometric(0.6, size)])

    def slow_scan(self, flows: float, number: int, sources: int, ports_an_hour: int) -> Flows:
        rng, times = self._rng, self._times(flows, np.ones(len(self._hours)))
        size = len(times)
        src = SCANNERS + 16 * number + rng.integers(sources, size=size)
        dst = SERVERS + 300_000 + rng.integers(1 + size // (2 * HOURS * sources * ports_an_hour), size=size)
        port = 1000 + 5000 * number + times // 3600 * ports_an_hour + rng.integers(ports_an_hour, size=size)
        return np.stack([times, src, dst, port, rng.geometric(0.6, size)])

    def _daily(self) -> Floats:
        peak = self._rng.normal(15, 4)
        profile: Floats = self._rng.uniform(0.1, 0.6) + np.cos(np.pi * (self._hours - peak) / 24) ** 4
        return profile

    def _times(self, flows: float, profile: Floats) -> Flows:
        quarters = np.repeat(np.arange(len(profile)), self._rng.poisson(flows * profile / profile.sum()))
        return 900 * quarters + self._rng.integers(900, size=len(quarters))

    def _members(self, times: Flows, size: int, population: int, turnover: float) -> tuple[Flows, Floats]:
        """A member for each flow, and its weight. Each seat changes hands `turnover` times during the stream."""
        rng, terms = self._rng, 1 + int(np.ceil(turnover))
        hosts = rng.choice(population, (size, terms), replace=False, p=_power_law(population, 0.8, 30.0))
        weights = rng.lognormal(0, 0.8, size)
        seat = rng.choice(size, len(times), p=weights / weights.sum())
        term = (turnover * times / (3600 * HOURS) + rng.random(size)[seat]).astype(int)
        return hosts[seat, term], weights[seat]


def _generated(kind: str, entries: int, seed: int) -> list[Flows]:
    traffic = _Traffic(seed)
    scans = ((1, 4), (3, 1), (2, 10)) if kind == "slow-scan" else ()
    shares = (0.85 - 0.1 * len(scans)) * _power_law(COMMUNITIES, 0.8)
    parts = [traffic.community(share * entries, kind == "drift") for share in shares]
    parts += [traffic.slow_scan(0.1 * entries, number, *scan) for number, scan in enumerate(scans)]
    return [*parts, traffic.noise(0.15 * entries)]


def _repeated(flows_csv: Path, entries: int, seed: int, at_once: bool) -> list[Flows]:
    """No two repeats are alike: each loses a fifth of the flows, and half of the rare hosts are new ones."""
    rng = np.random.default_rng(seed)
    sources, destinations, ports, times, _ = np.loadtxt(flows_csv, str, delimiter=",", skiprows=1, unpack=True)
    hours = np.unique(times.astype(int) // 3600, return_inverse=True)[1]  # Captures may be months apart.
    _, ends, flows_of = np.unique([*sources, *destinations], return_inverse=True, return_counts=True)
    local, rare, hosts = flows_of > 0.1 * len(times), flows_of < 100, np.arange(len(flows_of))
    repeats = int(np.ceil(entries / (0.8 * len(times))))
    parts = []
    for repeat in range(repeats):
        period, site = divmod(repeat, repeats if at_once else FEW_SITES)
        edition = np.where(local, site, np.where(rare & (rng.random(len(hosts)) < 0.5), repeat, 0))
        src, dst = (CLIENTS + hosts + len(hosts) * edition)[ends].reshape(2, -1)
        seconds = 3600 * (hours + (hours.max() + 1) * period) + rng.integers(3600, size=len(hours))
        flows = np.stack([seconds, src, dst, ports.astype(int), np.ones_like(src)])
        parts.append(flows[:, rng.random(len(times)) < 0.8])
    return parts


def flows_in_order(kind: str, entries: int, seed: int, flows_csv: Path | None) -> Flows:
    """About `entries` flows, whose times count from START."""
    parts = _repeated(flows_csv, entries, seed, kind == "wide-logs") if flows_csv else _generated(kind, entries, seed)
    flows = np.concatenate(parts, axis=1)
    ordered: Flows = flows[:, np.argsort(flows[0], kind="stable")[:entries]]
    return ordered


def csv_lines(kind: str, entries: int, seed: int, flows_csv: Path | None) -> list[str]:
    """The flows as lines of text, without the header."""
    flows = flows_in_order(kind, entries, seed, flows_csv)
    address = {n: f"{n >> 24}.{n >> 16 & 255}.{n >> 8 & 255}.{n & 255}" for n in np.unique(flows[1:3]).tolist()}
    return [f"{address[s]},{address[d]},{port},{START + t},{count}\n" for t, s, d, port, count in flows.T.tolist()]


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[1] not in KINDS:
        sys.exit(__doc__)
    sys.stdout.write(HEADER)
    sys.stdout.writelines(
        csv_lines(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), next(map(Path, sys.argv[4:]), None))
    )

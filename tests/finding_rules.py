"""The rules of docs/findings.md, by brute force, for a cluster that retains all bins.

No destination of a scattered scan may be busy.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

Fibre = tuple[int, int, int]  # A source, a destination and a port. A host is an IPv4 address, with its site above it.
Cells = dict[Fibre, dict[int, int]]  # The flows in each bin.
Subject = tuple[str, int, int]  # A kind with a scan's source and 0, or with a beacon's destination and port.
EVERYDAY = {53, 80, 123, 443}
MONITORING = {161, 4949, 5666, 6556, 9100, 9182, 10050, 12489}


@dataclass
class Figures:
    src: set[int]
    dst: set[int]
    port: set[int]
    hours: list[int]
    flows: int


def site_of(host: int) -> int:
    """0 for a public host, and for one that came with no site."""
    return host >> 32


def figures(cells: Cells, fibres: list[Fibre]) -> Figures:
    src, dst, port = (set(labels) for labels in zip(*fibres, strict=True))
    hours = sorted({hour for it in fibres for hour in cells[it]})
    return Figures(src, dst, port, hours, sum(sum(cells[it].values()) for it in fibres))


def grouped(fibres: Iterable[Fibre], key: Callable[[Fibre], object]) -> list[list[Fibre]]:
    groups = defaultdict(list)
    for fibre in fibres:
        groups[key(fibre)].append(fibre)
    return list(groups.values())


def median(bins: dict[int, int]) -> int:
    return sorted(bins.values())[len(bins) // 2]


def steady_bins(bins: dict[int, int]) -> int:
    """0 if the fibre is not steady."""
    level = median(bins)
    tolerance = level / 4 + (level >= 4)
    near = sum(abs(flows - level) <= tolerance for flows in bins.values())
    judged = len(bins) - (bins[max(bins)] < level - tolerance)
    return near if near >= 3 and sum(bins.values()) >= 24 and near >= 0.75 * judged else 0


def is_probe(bins: dict[int, int], port: int) -> bool:
    is_poll = port in MONITORING and steady_bins(bins) >= 12 and median(bins) >= 4
    return sum(bins.values()) <= 8 * len(bins) and not is_poll


def port_scan(cells: Cells, own: list[Fibre]) -> list[Fibre]:
    found = []
    for fan in grouped(own, lambda it: it[1]):
        in_a_bin = max(Counter(hour for it in fan for hour in cells[it]).values())
        is_wide = len(fan) >= 64 or in_a_bin >= 32 or len(fan) >= max(20, len(own) / 10)
        if is_wide and sum(it[2] >= 32768 for it in fan) < 0.95 * len(fan):
            flows = {it: sum(cells[it].values()) for it in fan}
            most = 8 * sorted(flows.values())[-20]
            tried = [it for it in fan if flows[it] <= most]
            found += tried if len(tried) >= 20 else fan
    return found


def host_scan(cells: Cells, own: list[Fibre]) -> list[Fibre]:
    found = []
    for fan in grouped((it for it in own if is_probe(cells[it], it[2])), lambda it: it[2]):
        blocks = {block for block, hosts in Counter(it[1] >> 8 for it in fan).items() if hosts >= 64}
        fresh = sum(len(cells[it]) == 1 for it in fan)
        is_wide = len(fan) >= max(64, 0.75 * len(own))
        if is_wide and fresh >= 0.8 * len(fan) and fan[0][2] not in EVERYDAY:
            others = [it for it in fan if it[1] >> 8 not in blocks]
            beside = {block + step for block in blocks for step in (-1, 1)}
            blocks |= {it[1] >> 8 for it in others} if len(others) >= 64 else beside
        found += [it for it in fan if it[1] >> 8 in blocks]
    return found


def callers(cells: Cells, fibres: list[Fibre]) -> set[Fibre]:
    found = set()
    for calls in grouped(fibres, lambda it: (it[1], site_of(it[1]) or site_of(it[0]))):
        steady = [it for it in calls if steady_bins(cells[it])]
        is_rare = len(calls) - len(steady) <= 2 + len(steady) / 4
        found |= {it for it in steady if is_rare or steady_bins(cells[it]) >= 48}
    sweeps = [it for it in grouped(found, lambda it: it[:2]) if len(it) >= 8]
    sweeps += [it for it in grouped(found, lambda it: (it[0], it[1] >> 8, it[2])) if len(it) >= 8]
    on_ports = grouped(found, lambda it: (it[0], it[2], site_of(it[0]) or site_of(it[1])))
    sweeps += [it for it in on_ports if len(it) >= 64 and it[0][2] not in EVERYDAY]
    return found.difference(*sweeps)


def findings(cells: Cells, is_good: Callable[[int], bool]) -> dict[Subject, list[Fibre]]:
    """The fibres of each finding."""
    fibres = [it for it in cells if not is_good(it[0])]
    found: dict[Subject, list[Fibre]] = {}
    for own in grouped(fibres, lambda it: (it[0], site_of(it[0]) or site_of(it[1]))):
        for rule in (port_scan, host_scan):
            if scan := rule(cells, own):
                found.setdefault((rule.__name__, own[0][0], 0), []).extend(scan)
    steady = {it for it in callers(cells, fibres) if not is_good(it[1])}.difference(*found.values())
    for flock in grouped(steady, lambda it: it[1:]):
        found["beacon", flock[0][1], flock[0][2]] = flock
    return found

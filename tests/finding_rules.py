"""The rules of journal/scored-findings.md, by brute force, for a cluster that retains all bins.

No destination of a scattered scan may be busy, and no later traffic may outnumber its probes. These are the rules
by which a finding opens: a cluster also keeps the scans that met them earlier.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, pvariance

Fibre = tuple[int, int, int]  # A source, a destination and a port. A host is an IPv4 address, with its site above it.
Cells = dict[Fibre, dict[int, int]]  # The flows in each bin.
Subject = tuple[str, int, int]  # A kind with a source or the lowest destination, and a port or 0.
EVERYDAY = {53, 80, 123, 443}
WEB = {80, 443}
SURE_BITS = 24
UNSURE = 65_536  # The ports from here up are those of unsure rows.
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


def pace(bins: dict[int, int], is_unbroken: bool = False) -> tuple[int, float]:
    """The bins in which a fibre keeps its pace, or 0 if it has none, and the evidence of their counts."""
    level = median(bins)
    tolerance = level / 4 + (level >= 4 or is_unbroken)
    near = {hour: flows - level for hour, flows in bins.items() if abs(flows - level) <= tolerance}
    judged = len(bins) - (bins[max(bins)] < level - tolerance)
    if len(near) < max(3, 0.75 * judged):
        return 0, 0
    squares = sum(off**2 for hour, off in near.items() if off > 0 or min(bins) < hour < max(bins))
    return len(near), max(0, (len(near) - 1) * count_bits(level, squares / len(near)) - 2 * (judged - len(near)))


def ratio_bits(ratio: float) -> float:
    return math.copysign((ratio - 1 - math.log(ratio)) / 2 / math.log(2), 1 - ratio)


def count_bits(level: float, variance: float) -> float:
    return ratio_bits(max(variance, 0.25) / (level + (level / 4) ** 2))


def is_no_client(bins: dict[int, int], near: int, is_unbroken: bool) -> bool:
    """Whether so many bins near the median are more than a light client has by chance."""
    level = median(bins)
    plain = [it for it in bins.values() if it <= level + 4 * level**0.5]
    if level > 8 or near >= 0.95 * len(plain) or (level >= 4 and pvariance(plain) <= 0.45 * fmean(plain)):
        return True
    least, mean = 0.75 * level - (level >= 4 or is_unbroken), level + 0.5
    chance = sum(math.exp(-mean) * mean**it / math.factorial(it) for it in range(1, math.ceil(least)))
    return all(bins[it] >= least for it in sorted(bins)[1:-1]) and (1 - chance) ** near <= 2**-10


def is_exact(bins: dict[int, int]) -> bool:
    """Whether a light caller has the same count in more bins in a row than chance allows."""
    level, longest, run = median(bins), 0, 0
    for hour in sorted(bins):
        run = run + 1 if bins[hour] == bins.get(hour - 3600) == level else 0
        longest = max(longest, run)
    if len(bins) < 12 or level > 8 or longest < 0.75 * len(bins):
        return False
    return -math.log2(math.exp(-level) * level**level / math.factorial(level)) * longest >= SURE_BITS


def evidence_of_one_pace(bins: dict[int, int]) -> float | None:
    if len(bins) < 3:
        return None
    gaps = [(later - earlier) / 3600 for earlier, later in pairwise(sorted(bins))]
    mean, gap_bits = fmean(gaps), 0.0
    if len(bins) >= 5 and mean >= 1.5:
        gap_bits = max(0, (len(gaps) - 1) * ratio_bits((pvariance(gaps) + 0.1) / (mean * (mean - 1))))
    is_unbroken = len(bins) >= 12 and max(gaps) <= 2
    near, bits = pace(bins, is_unbroken)
    if not near or not (sum(bins.values()) >= 24 or is_unbroken or gap_bits >= 5):
        return None
    is_sure = is_exact(bins) or (near >= 48 and is_no_client(bins, near, is_unbroken))
    return max(bits + gap_bits, SURE_BITS if is_sure else 0)


def stretches(bins: dict[int, int], tolerance: float) -> list[dict[int, int]]:
    """A fibre's bins, cut wherever its level changes, or its period if it is slow."""

    def goes_on(stretch: dict[int, int], hour: int) -> bool:
        level, hours = fmean(stretch.values()), [*stretch, hour]
        keeps_period = level >= 4 or abs(hours[-1] - hours[-2] - (hours[1] - hours[0])) <= 3600
        return keeps_period and abs(bins[hour] - level) <= level * tolerance + (level >= 2)

    found: list[dict[int, int]] = []
    for hour in sorted(bins):
        if not found or not goes_on(found[-1], hour):
            found.append({})
        found[-1][hour] = bins[hour]
    return found


def evidence_of_stretches(bins: dict[int, int], tolerance: float) -> float | None:
    even, strays, rough, is_proven = [], 0, 0, False
    for part in stretches(bins, tolerance):
        bar = 0 if len(part) >= 48 else (len(part) - 1) * min(1.5, 0.75 * count_bits(median(part), 0))
        if (bits := evidence_of_one_pace(part)) is not None and bits >= bar:
            even.append(bits)
            is_proven |= sum(part.values()) >= 24 or len(part) >= 12
            continue
        is_over, (near, slight) = max(bins) not in part, pace(part)
        strays += len(part) * is_over
        rough += len(part) * (is_over if len(part) < 3 else not near or slight < bar)
    total = sum(even[:1]) + sum(max(bits - 5, 0) for bits in even[1:])
    if total - 2 * strays >= 8 and strays <= len(bins) / 4:
        return total - 2 * strays
    return total - 2 * rough if is_proven and total - 2 * rough >= 3 and rough <= len(bins) / 4 else None


def evidence(bins: dict[int, int]) -> float | None:
    """In bits. None if the fibre is not steady."""
    changing = [evidence_of_stretches(bins, tolerance) for tolerance in (1 / 4, 1 / 16) if len(bins) > 3]
    return max((bits for bits in (evidence_of_one_pace(bins), *changing) if bits is not None), default=None)


def is_probe(bins: dict[int, int], port: int) -> bool:
    is_poll = port in MONITORING and pace(bins)[0] >= 12 and median(bins) >= 4
    return sum(bins.values()) <= 8 * len(bins) and not is_poll


def is_polled(bins: dict[int, int], port: int) -> bool:
    polls = [bins[later] for earlier, later in pairwise(sorted(bins)) if later - earlier <= 4 * 3600]
    return len(polls) >= 2 if port in MONITORING else len(polls) >= 11 and fmean(polls) >= 1.5


def is_outgrown(bins: dict[int, int]) -> bool:
    """Whether a fibre began as a probe, and is now too heavy for one."""
    return bins[min(bins)] <= 8 < fmean(bins.values())


def flows_as_probes(cells: Cells, fibres: list[Fibre]) -> int:
    every = [cells[it] for it in fibres]
    return sum(bins[min(bins)] * len(bins) if is_outgrown(bins) else sum(bins.values()) for bins in every)


def is_job(bins: dict[int, int]) -> bool:
    """Whether it has several flows at a time from the start, day after day."""
    starts = [min(bins)]
    for hour in sorted(bins):
        starts += [hour] if hour >= starts[-1] + 20 * 3600 else []
    busy = [sum(bins[it] for it in bins if start <= it <= start + 6 * 3600) >= 4 for start in starts]
    return busy[0] and sum(busy) >= (2 if bins[min(bins)] >= 4 else 3)


def peak(values: Iterable[int]) -> int:
    return max(Counter(values).values(), default=0)


def is_even(cells: Cells, fibres: list[Fibre]) -> bool:
    return peak(cells[it][min(cells[it])] for it in fibres) >= 0.9 * len(fibres)


def are_retries(cells: Cells, fibres: list[Fibre]) -> bool:
    tries = [sorted(cells[it]) for it in fibres if len(cells[it]) > 1]
    delays = [it[1] - it[0] for it in tries if len({later - earlier for earlier, later in pairwise(it)}) == 1]
    return is_even(cells, fibres) and (peak(map(len, tries)) >= 0.75 * len(fibres) or peak(delays) >= 0.9 * len(tries))


def fresh_share(cells: Cells, fibres: list[Fibre]) -> float:
    return sum(len(cells[it]) == 1 for it in fibres) / len(fibres)


def is_scanlike(cells: Cells, fibres: list[Fibre], share: float = 0.8) -> bool:
    """Whether a source tries these once, in passes, or with retries."""
    fresh = Counter(min(cells[it]) for it in fibres)
    passes = {
        hour
        for hour, tried in Counter(hour for it in fibres for hour in cells[it]).items()
        if fresh[hour] >= share * tried or tried >= 0.75 * sum(fresh[it] for it in fresh if it <= hour)
    }
    revisited = [min(cells[it]) in passes for it in fibres if len(cells[it]) > 1]
    return fresh_share(cells, fibres) >= share or fmean(revisited) >= 0.75 or are_retries(cells, fibres)


def port_scan(cells: Cells, own: list[Fibre]) -> tuple[list[Fibre], list[Fibre]]:
    """Its fibres, and all to its targets."""
    found, aimed = [], []
    for fan in grouped(own, lambda it: it[1]):
        in_a_bin = max(Counter(hour for it in fan for hour in cells[it]).values())
        is_wide = len(fan) >= 64 or in_a_bin >= 32 or len(fan) >= max(20, len(own) / 10)
        if is_wide:
            flows = {it: sum(cells[it].values()) for it in fan}
            most = 8 * sorted(flows.values())[-20]
            tried = [it for it in fan if flows[it] <= most]
            found += tried if len(tried) >= 20 else fan
            aimed += fan
    return found, aimed


def may_be_replies(fan: list[Fibre], own: list[Fibre]) -> bool:
    high = sum(it[2] >= 32768 for it in fan)
    return high >= 0.95 * len(fan) and len(fan) - high < min(max(20, (len(own) - high) / 10), 32)


def scattered_ports(cells: Cells, own: list[Fibre], probes: list[Fibre]) -> set[int]:
    """Together they are most of what the source does beside its port scan."""
    aimed = port_scan(cells, own)[1]
    victims = {fan[0][1] for fan in grouped(aimed, lambda it: it[1]) if not may_be_replies(fan, own)}
    fibres = len(own) - len(aimed)
    most = 0.75 * fibres
    groups: dict[object, dict[int, int]] = defaultdict(dict)
    for fan in grouped(sorted(probes, key=lambda it: it[2]), lambda it: it[2]):
        flows = flows_as_probes(cells, fan) / sum(len(cells[it]) for it in fan)
        is_slow = max(Counter(min(cells[it]) for it in fan).values()) < 16
        if len(fan) < max(len(victims) + 8, most if is_slow and flows > 1.25 and not is_even(cells, fan) else 0):
            continue
        if (port := fan[0][2]) in WEB:
            counts = is_scanlike(cells, fan, 0.9) and flows <= 2
        else:
            counts = is_scanlike(cells, fan) and port not in EVERYDAY
        if counts:
            groups[frozenset(it[1] for it in fan) if is_even(cells, fan) else port][port] = len(fan)
        elif len(fan) >= 64 and is_even(cells, fan) and is_scanlike(cells, fan):
            fibres -= len(fan) - len(victims)
    widest = sorted(groups.values(), key=lambda it: len(it) * len(victims) - sum(it.values()))[:16]
    hosts = {port: count for group in widest for port, count in group.items()}
    if sum(it - len(victims) for it in hosts.values()) < 0.75 * fibres:
        return set()
    on_web = sum(it[2] in WEB for it in probes)
    return {port for port, count in hosts.items() if (on_web >= 1024 if port in WEB else count >= 64)}


def host_scan(cells: Cells, own: list[Fibre]) -> tuple[list[Fibre], list[Fibre]]:
    """Likewise. Probes count as they began, if they then filled a block or were even."""
    probes = [it for it in own if is_probe(cells[it], it[2])]
    scan, aimed = sweeps(cells, own, probes)
    first = sweeps(cells, own, probes + [it for it in own if is_outgrown(cells[it])])
    ports = {
        fan[0][2]
        for fan in grouped(first[0], lambda it: it[2])
        if peak(it[1] >> 8 for it in fan) >= 64 or (is_even(cells, fan) and fan[0][2] not in MONITORING)
    }
    if not any(it[2] in ports and is_outgrown(cells[it]) for it in first[0]):
        return scan, aimed
    scan, aimed = (
        [*{*now, *(it for it in then if it[2] in ports)}] for now, then in zip((scan, aimed), first, strict=True)
    )
    return scan, aimed


def sweeps(cells: Cells, own: list[Fibre], probes: list[Fibre]) -> tuple[list[Fibre], list[Fibre]]:
    swept = {}
    scattered = scattered_ports(cells, own, probes)
    for fan in grouped(probes, lambda it: it[2]):
        blocks = {block for block, hosts in Counter(it[1] >> 8 for it in fan).items() if hosts >= 64}
        if fan[0][2] in scattered:
            others = [it for it in fan if it[1] >> 8 not in blocks]
            beside = {block + step for block in blocks for step in (-1, 1)}
            blocks |= {it[1] >> 8 for it in own} if len(others) >= 64 else beside
        swept[fan[0][2]] = blocks
    aimed = [it for it in own if it[1] >> 8 in swept.get(it[2], ())]
    return [*{*aimed} & {*probes}], aimed


def with_attacks(cells: Cells, kind: str, scan: list[Fibre], aimed: list[Fibre]) -> list[Fibre]:
    """A heavy fibre between a scan's hosts and ports counts if it may have begun as one of its probes."""
    own = figures(cells, scan)
    heavy = {it: min(cells[it]) for it in set(aimed).difference(scan) if it[1] in own.dst and it[2] in own.port}
    oldest = min(min(bins) for bins in cells.values()) if heavy else 0
    widths = Counter(it[1] for it in scan)
    gaps = {it for it in heavy if kind == "host_scan" or 2 * widths[it[1]] > len(own.port)}
    fresh = [it for it, first in heavy.items() if (first > oldest and it in gaps) or cells[it][first] <= 8]
    return scan + [it for it in fresh if heavy[it] >= own.hours[0]]


def usual_fibres(cells: Cells, scan: list[Fibre]) -> list[Fibre]:
    """The others may also be a beacon's."""
    own = figures(cells, scan)
    return [it for it in scan if sum(cells[it].values()) <= 4 * max(own.flows / len(own.dst) / len(own.port), 1)]


def is_share(cells: Cells, part: list[Fibre]) -> bool:
    is_poll = flows_as_probes(cells, part) >= 4 * sum(len(cells[it]) for it in part)
    return fresh_share(cells, part) >= 0.8 or ((is_scanlike(cells, part) or is_even(cells, part)) and not is_poll)


def shares(cells: Cells, own: list[Fibre]) -> dict[tuple[int, ...], list[Fibre]]:
    """By target: a host, or a network with its size and a port."""
    probes = [it for it in own if is_probe(cells[it], it[2])]
    outgrown = [it for it in own if is_outgrown(cells[it]) and it[2] not in MONITORING]
    probes += [it for it in outgrown if not is_polled(cells[it], it[2]) and not is_job(cells[it])]
    found: dict[tuple[int, ...], list[Fibre]] = {
        (fan[0][1],): fan
        for fan in grouped(probes, lambda it: it[1])
        if len(fan) >= max(4, len(own) / 32) and is_share(cells, fan)
    }
    on_port = Counter(it[2] for it in own)
    for fan in grouped([it for it in probes if not is_polled(cells[it], it[2])], lambda it: it[2]):
        port = fan[0][2]
        for bits, least in ((16, max(8, on_port[port] / 4)), (24, max(16, 0.9 * on_port[port]))):
            networks = [network for network, hosts in Counter(it[1] >> bits for it in fan).items() if hosts >= least]
            parts = {(network, bits, port): [it for it in fan if it[1] >> bits == network] for network in networks}
            if parts := {target: part for target, part in parts.items() if is_share(cells, part)}:
                found.update(parts.items())
                break
    return found


def is_divided(cells: Cells, target: tuple[int, ...], parts: list[list[Fibre]]) -> bool:
    """Whether the sources have avoided each other's targets up to some bin."""
    tries = [(min(cells[it]), it[2 if len(target) == 1 else 1]) for part in parts for it in part]
    total = len({label for _, label in tries})
    for now in {hour for hour, _ in tries}:
        tried = [label for hour, label in tries if hour <= now]
        labels = len(set(tried))
        by_chance = -total * math.log1p(-labels / total) - labels if labels < total else math.inf
        overlap = 2 if len(target) > 1 and target[2] in EVERYDAY else 4
        if len(tried) <= overlap * labels and by_chance >= max(64, 4 * (len(tried) - labels)):
            return True
    return False


def is_distributed(cells: Cells, target: tuple[int, ...], parts: list[list[Fibre]]) -> bool:
    is_host = len(target) == 1
    labels = {it[2 if is_host else 1] for part in parts for it in part}
    if len(labels) < 128 or max(map(len, parts)) > len(labels) / 2:
        return False
    may_overlap = not is_host and target[2] not in EVERYDAY and max(Counter(it >> 8 for it in labels).values()) >= 240
    return may_overlap or is_divided(cells, target, parts)


def is_redrawn(cells: Cells, target: tuple[int, ...], parts: list[list[Fibre]]) -> bool:
    """Whether the sources divided most targets at first, and then tried each other's."""
    mode = 2 if len(target) == 1 else 1
    labels = {it[mode] for part in parts for it in part}
    if len(labels) < 128 or sum(map(len, parts)) < 2 * len(labels):
        return False
    for now in {min(cells[it]) for part in parts for it in part}:
        tried = [[it[mode] for it in part if min(cells[it]) <= now] for part in parts]
        sizes, reached = list(map(len, tried)), len(set[int]().union(*tried))
        if reached >= max(0.75 * len(labels), 2 * max(sizes)) and sum(sizes) <= 1.4 * reached:
            return True
    return False


def distributed_scan(cells: Cells, target: tuple[int, ...], parts: list[list[Fibre]]) -> list[Fibre]:
    """Sources that are scanners by themselves may be left out, and so may those that repeat their shares."""
    crews, redrawn = [], []
    for doublings in range(10):
        smaller = [it for it in parts if len(it) < (20 if len(target) == 1 else 64) << doublings]
        if len(smaller) >= 8 and is_redrawn(cells, target, smaller):
            redrawn.append(smaller)
        smaller = [it for it in smaller if is_scanlike(cells, it)]
        repeated = [it for it in smaller if fresh_share(cells, it) < 0.8]
        crews.append([it for it in smaller if it not in repeated])
        if is_divided(cells, target, repeated) or is_distributed(cells, target, repeated):
            crews.append(smaller)
    scans = [it for it in crews if len(it) >= 8 and is_distributed(cells, target, it)]
    scans += [it for it in redrawn if not (scans and all(is_scanlike(cells, part) for part in it))]
    return [it for part in max(scans, key=len, default=[]) for it in part]


def summed(cells: Cells, fibres: list[Fibre]) -> dict[int, int]:
    return sum((Counter(cells[it]) for it in fibres), Counter[int]())


def steadiest_part(cells: Cells, group: list[Fibre]) -> list[Fibre]:
    def merits(part: list[Fibre]) -> tuple[float, float, float]:
        """How calm their sum is, its evidence, and how flat it is."""
        if len(bins := summed(cells, part)) < 6:
            return -math.inf, -math.inf, -math.inf
        inner = [bins.get(hour, 0) for hour in range(min(bins) + 3600, max(bins), 3600)]
        mean, variance = fmean(inner), pvariance(inner)
        return -variance / mean, (len(inner) - 1) * count_bits(mean, variance) - len(part), -variance

    def steps(part: list[Fibre], among: list[Fibre]) -> list[list[Fibre]]:
        return [[it for it in group if (it in part) != (it == changed)] for changed in among]

    def path(measure: int) -> list[list[Fibre]]:
        parts = [group]
        while len(parts[-1]) > 1:
            parts.append(max(steps(parts[-1], parts[-1]), key=lambda it: merits(it)[measure]))
        return parts

    best = max(path(0) + path(2), key=lambda it: merits(it)[1])
    while (step := max([best, *steps(best, group)], key=lambda it: merits(it)[1])) != best:
        best = step
    return best


def may_be_moving(bins: dict[int, int]) -> bool:
    return len(bins) >= 4 or sum(bins.values()) >= 8


def moving(cells: Cells, lonely: list[Fibre]) -> list[Fibre]:
    """Of one source's fibres on one port, to destinations that have at most four."""
    flows = {it: sum(cells[it].values()) for it in lonely}
    group = [it for it in lonely if may_be_moving(cells[it])]
    group = [it for it in group if not 8 <= len(cells[it]) <= (evidence(cells[it]) or 0)]
    group.sort(key=lambda it: (-flows[it], it))
    ceilings = [2**it for it in range(1, 64)] if len(group) > 12 else [2**64]
    lists = dict.fromkeys(tuple(it for it in group if max(cells[it].values()) <= top)[:24] for top in ceilings)
    searches = [list(it) for it in lists if it]
    found = [timer_among(cells, it, len(searches)) for it in searches]
    return max(filter(None, found), key=lambda it: evidence(summed(cells, it)) or 0, default=[])


def timer_among(cells: Cells, candidates: list[Fibre], searches: int) -> list[Fibre]:
    group = steadiest_part(cells, candidates)
    bar = 8 + math.log2(searches * math.comb(len(candidates), len(group)))
    bins = summed(cells, group)
    if not 2 <= len(group) <= 12 or len(bins) < 6 or (evidence(bins) or 0) < bar:
        return []
    if all(0.75 * len(bins) <= len(cells[it]) <= (evidence(cells[it]) or 0) for it in group):
        return []
    return sorted(group) if 2 * len(bins) > (max(bins) - min(bins)) / 3600 + 1 or len(bins) >= 2 * len(group) else []


def site_seen(fibre: Fibre) -> int:
    return site_of(fibre[0]) or site_of(fibre[1])


def callers(cells: Cells, fibres: list[Fibre], may_move: Callable[[Fibre], bool]) -> dict[Fibre, list[Fibre]]:
    """The fibres of each caller, by the lowest."""
    found: dict[Fibre, list[Fibre]] = {}
    lonely: list[Fibre] = []
    for calls in grouped(fibres, lambda it: (it[1], site_of(it[1]) or site_of(it[0]))):
        steady = {it: bits for it in calls if (bits := evidence(cells[it])) is not None}
        excess = len(calls) - len(steady) - 2 - len(steady) / 4
        bar = min(5 + 5 * math.log2(max(excess, 1)), SURE_BITS) if excess > 0 else 0
        own = {it: [it] for it, bits in steady.items() if bits >= bar}
        found |= own if bar < SURE_BITS or len(own) <= 1024 else {}
        lonely += filter(may_move, calls if len(calls) <= 4 else [])
    for fan in grouped(lonely, lambda it: (it[0], it[2], site_seen(it))):
        if group := moving(cells, fan):
            found = {it: own for it, own in found.items() if it not in group} | {group[0]: group}
    sweeps = [it for it in grouped(found, lambda it: it[:2]) if len(it) >= 8]
    sweeps += [it for it in grouped(found, lambda it: (it[0], it[1] >> 8, it[2])) if len(it) > 12]
    on_ports = grouped(found, lambda it: (it[0], it[2], site_seen(it)))
    sweeps += [it for it in on_ports if len(it) >= (8 if it[0][2] in MONITORING else 64) and it[0][2] not in EVERYDAY]
    return {it: found[it] for it in set(found).difference(*sweeps)}


def findings(cells: Cells, is_good: Callable[[int], bool]) -> dict[Subject, list[Fibre]]:
    """The fibres of each finding."""
    fibres = [it for it in cells if not is_good(it[0]) and it[2] < UNSURE]
    found: dict[Subject, list[Fibre]] = {}
    by_target = defaultdict(list)
    aimed: dict[Subject, list[Fibre]] = defaultdict(list)
    requested: set[Subject] = set()  # A scan that may be all replies takes no beacon.
    for own in grouped(fibres, lambda it: (it[0], site_seen(it))):
        for rule in (port_scan, host_scan):
            scan, targets = rule(cells, own)
            if rule is host_scan or not all(may_be_replies(it, own) for it in grouped(targets, lambda it: it[1])):
                requested.add((rule.__name__, own[0][0], 0))
            if scan:
                found.setdefault((rule.__name__, own[0][0], 0), []).extend(scan)
                aimed[rule.__name__, own[0][0], 0] += targets
        for target, part in shares(cells, own).items():
            by_target[target].append(part)

    scanned = {
        it for kind, scan in found.items() for it in scan if kind[0] == "port_scan" or not is_outgrown(cells[it])
    }
    found = {subject: with_attacks(cells, subject[0], scan, aimed[subject]) for subject, scan in found.items()}
    scanned &= set[Fibre]().union(*(usual_fibres(cells, scan) for kind, scan in found.items() if kind in requested))
    steady = callers(cells, fibres, lambda it: not is_good(it[1]))
    steady = {it: own for it, own in steady.items() if not is_good(it[1]) and (len(own) > 1 or it not in scanned)}
    for fan in grouped(list(steady), lambda it: (it[0], it[2], site_seen(it))):
        for it in fan if fan[0][2] in (53, 123) and len(fan) >= 16 else []:
            if (evidence(summed(cells, steady[it])) or 0) < SURE_BITS:
                del steady[it]
    for first, own in steady.items():
        found.setdefault(("beacon", first[0] if len(own) > 1 else first[1], first[2]), []).extend(own)

    for target, parts in by_target.items():
        circles = defaultdict(list)
        for part in parts:
            circles[site_of(part[0][1]) or site_of(part[0][0])].append(part)
        if scan := [it for own_parts in circles.values() for it in distributed_scan(cells, target, own_parts)]:
            found["distributed_scan", min(it[1] for it in scan), min(it[2] for it in scan)] = scan
    return found

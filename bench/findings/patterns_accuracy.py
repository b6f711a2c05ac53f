"""How many of the scenario `hunt`'s attacks get a pattern of their own, and whether `similar` finds a bot's fellows.

    ./dev bench patterns_accuracy --seeds 801 802 803

The attacks are those that begin on the stream's last day. A pattern is an attack's if over half of its energy lies in
that attack's sources, destinations and ports. The baseline ranks hosts by how many fibres they first had on that day,
as sources and as destinations. A host is an attack's if over half of those fibres are.
"""

import argparse
import json
import math
import random
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import mean

from findings_accuracy import Document, call
from promises.transport import Transport
from support.local_cluster import await_publication, local_cluster, tidecp
from support.trial import TIDECP

ATTACKS = ("port_scan", "host_scan", "beacon", "distributed_scan", "other_attack")
SIZES = {"src": "sources", "dst": "destinations", "port": "ports"}
DAY, HOUR = 86_400, 3600
LISTED, FIRST = 1000, 20
SCATTERED = {
    "12 hours": (12, 12),
    "3 hours": (3, 12),
    "slow": (20, 1),
    "always": (1000, 12),
}  # Hours, and flows in each.
Owners = list[int | None]  # For each place in a ranking, the campaign that most of it belongs to.


class Truth:
    def __init__(self, campaigns: list[Document], last_day: int) -> None:
        self.campaigns = [it for it in campaigns if "port" in it]
        self.first_hour: int = campaigns[0]["first_hour"]
        self.last_day = last_day
        # The truth cuts long lists short, and then the other modes decide.
        self.labels = [
            {mode: set(map(str, it[mode])) for mode, size in SIZES.items() if len(it[mode]) == it[size]}
            for it in self.campaigns
        ]
        self.by_host: defaultdict[str, set[int]] = defaultdict(set)
        for number, labels in enumerate(self.labels):
            for host in labels.get("src", set()) | labels.get("dst", set()):
                self.by_host[host].add(number)
        self.attacks = [
            number for number, it in enumerate(self.campaigns) if it["kind"] in ATTACKS and it["first_hour"] >= last_day
        ]

    def naming(self, hosts: Iterable[str]) -> set[int]:
        return {number for host in hosts for number in self.by_host.get(host, ())}

    def owner_of_pattern(self, pattern: Document) -> int | None:
        energies = {mode: {str(it["label"]): it["value"] ** 2 for it in pattern["top"][mode]} for mode in SIZES}

        def share(number: int) -> float:
            return math.prod(
                float(sum(value for label, value in energies[mode].items() if label in labels))
                / (sum(energies[mode].values()) or 1)
                for mode, labels in self.labels[number].items()
            )

        best = max(self.naming([*energies["src"], *energies["dst"]]), key=share, default=None)
        return best if best is not None and share(best) > 0.5 else None

    def owner_of_fibre(self, fibre: Sequence[str], hour: int) -> int | None:
        for number in self.naming(fibre[:2]):
            campaign, labels = self.campaigns[number], self.labels[number]
            if campaign["first_hour"] <= hour <= campaign["last_hour"] and all(
                label in labels[mode] for mode, label in zip(SIZES, fibre, strict=True) if mode in labels
            ):
                return number
        return None


def rank_by_new_fibres(stream: Sequence[object], truth: Truth) -> Owners:
    seen: set[int] = set()
    hosts: defaultdict[tuple[int, str], Counter[int | None]] = defaultdict(Counter)
    with subprocess.Popen([TIDECP, "generate", *map(str, stream)], stdout=subprocess.PIPE, text=True) as rows:
        assert rows.stdout is not None
        next(rows.stdout)
        for row in rows.stdout:
            text, stamp, _ = row.rsplit(",", 2)
            if hash(text) in seen:
                continue
            seen.add(hash(text))
            if int(stamp) >= truth.last_day:
                fibre = text.split(",")
                owner = truth.owner_of_fibre(fibre, int(stamp) // HOUR * HOUR)
                for end in enumerate(fibre[:2]):
                    hosts[end][owner] += 1
    ranked = sorted(hosts.values(), key=Counter.total, reverse=True)[:LISTED]
    return [owner if 2 * count > it.total() else None for it in ranked for owner, count in it.most_common(1)]


def settled_patterns(url: str) -> list[Document]:
    """They come from surveys, which trail the versions."""
    earlier: list[Document] | None = None
    patterns: list[Document] = []
    while patterns != earlier:
        time.sleep(10)
        earlier, patterns = patterns, call(f"{url}/v1/versions/latest/patterns?limit={LISTED}&top=100")["patterns"]
    return patterns


def plant_scattered_botnets(url: str, truth: Truth) -> list[tuple[str, list[str]]]:
    """The stream's own bots are neighbours, which also share services. These have only their controller in common."""
    desks = sorted({host for it in truth.campaigns if it.get("name") in ("fleet", "update") for host in it["src"]})
    random.Random(0).shuffle(desks)
    botnets = []
    for number, (name, (hours, flows)) in enumerate(SCATTERED.items()):
        bots = desks[number :: len(SCATTERED)][:30]
        times = range(max(truth.last_day + DAY - hours * HOUR, truth.first_hour), truth.last_day + DAY, HOUR)
        rows = "".join(f"{bot},192.0.2.{number},443,{hour},{flows}\n" for bot in bots for hour in times)
        Transport().request("PUT", f"{url}/v1/batches/bots/{number}", f"src,dst,port,ts,count\n{rows}")
        botnets.append((name, bots))
    await_publication(url)
    return botnets


def count_fellows(url: str, botnets: Iterable[tuple[str, list[str]]], fellows: defaultdict[str, list[int]]) -> None:
    for name, bots in botnets:
        # A few members of a flood never take part.
        for bot in (it for it in bots[:: len(bots) // 10] if call(f"{url}/v1/hosts/{it}/cells?limit=1")["cells"]):
            similar = call(f"{url}/v1/hosts/{bot}/similar?top=10")["similar"]
            fellows[name].append(sum(it["label"] in bots for it in similar))


class Score:
    def __init__(self) -> None:
        self.found: defaultdict[str, list[bool]] = defaultdict(list)  # By the attacks' kind and name.
        self.first: list[int] = []
        self.others: Counter[str] = Counter()  # What else is among the first.

    def add(self, truth: Truth, owners: Owners) -> None:
        for number in truth.attacks:
            self.found["{kind} {name}".format(**truth.campaigns[number])].append(number in owners)
        first = [{"kind": "noise"} if it is None else truth.campaigns[it] for it in owners[:FIRST]]
        self.first.append(len({id(it) for it in first if it["kind"] in ATTACKS}))
        self.others.update(it.get("name", it["kind"]) for it in first if it["kind"] not in ATTACKS)

    def share(self, prefix: str) -> str:
        found = [it for name, some in self.found.items() if name.startswith(prefix) for it in some]
        return f"{sum(found)}/{len(found)} {mean(found):4.0%}"


def report(scores: dict[str, Score]) -> None:
    def row(title: str, cells: Iterable[str]) -> None:
        print(f"{title:44}" + "".join(f"{cell:>16}" for cell in cells))

    row("", scores)
    for name in sorted(next(iter(scores.values())).found):
        row(name, (f"{sum(it.found[name])}/{len(it.found[name])}" for it in scores.values()))
    row(f"All attacks, among the first {LISTED}", (it.share("") for it in scores.values()))
    row("Those with no rule", (it.share("other_attack") for it in scores.values()))
    row(f"Distinct attacks among the first {FIRST}", (f"{mean(it.first):.1f}" for it in scores.values()))
    for method, score in scores.items():
        print(f"Also among the first {FIRST} {method}: {dict(score.others)}")


def main() -> None:
    methods = ("patterns", "new-fibres", "similar")
    parser = argparse.ArgumentParser(description="Recall and order of the patterns, and of similar hosts.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[801, 802, 803])
    parser.add_argument("--methods", choices=methods, nargs="+", default=methods)
    parser.add_argument("--days", type=int, default=2, help="with 1 there is no past")
    parser.add_argument("--hour-entries", type=int, default=400_000)
    parser.add_argument("--rate", default="300k", help="entries a second, which must not make a backlog")
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    scores: defaultdict[str, Score] = defaultdict(Score)
    fellows: defaultdict[str, list[int]] = defaultdict(list)
    scattered: defaultdict[str, list[int]] = defaultdict(list)
    hours = 24 * options.days
    for seed in options.seeds:
        stream = ["--scenario", "hunt", "--seed", seed, "--entries", options.hour_entries * hours, "--hours", hours]
        with tempfile.NamedTemporaryFile("r") as file:
            tidecp("generate", *stream, "--truth", file.name, "--format", "none")
            campaigns = json.load(file)["campaigns"]
        truth = Truth(campaigns, campaigns[0]["first_hour"] + DAY * (options.days - 1))
        if {"patterns", "similar"} & set(options.methods):
            with local_cluster(options.nodes, "--rank", 4, "--threads", 1) as url:
                tidecp("generate", *stream, "--url", url, "--rate", options.rate)
                await_publication(url)
                if "patterns" in options.methods:
                    scores["patterns"].add(truth, list(map(truth.owner_of_pattern, settled_patterns(url))))
                if "similar" in options.methods:
                    attacks = (truth.campaigns[number] for number in truth.attacks)
                    count_fellows(url, [(it["name"], it["src"]) for it in attacks if it["sources"] > 10], fellows)
                    count_fellows(url, plant_scattered_botnets(url, truth), scattered)
        if "new-fibres" in options.methods:
            scores["new fibres"].add(truth, rank_by_new_fibres(stream, truth))
    if scores:
        report(scores)
    for title, counts in ("Fellow bots among a bot's ten most similar", fellows), ("The same if scattered", scattered):
        if counts:
            each = ", ".join(f"{name} {mean(it):.1f}" for name, it in sorted(counts.items()))
            print(f"{title}: {mean(mean(it) for it in counts.values()):.1f} ({each})")


if __name__ == "__main__":
    main()

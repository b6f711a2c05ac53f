"""How many of the scenario `hunt`'s attacks a real cluster lists, and how good their order is.

    ./dev bench hunt_accuracy --seeds 501 502 503

By default the cluster models the stream's last day, and has the days before as its history. Only the last list counts.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from pathlib import Path

from findings_accuracy import Document, call
from support.local_cluster import await_publication, local_cluster, tidecp

KINDS = ("port_scan", "host_scan", "beacon", "distributed_scan")
KNOWN = {"one-host-72h": {"73.54.23.243"}, "three-hosts-labelled": {"104.156.155.13", "79.124.62.34"}}
DAY = 86_400
KEEPING = {"all": (), "day": ("--retain-hours", 24), "history": ("--retain-hours", 24, "--history-hours", 720)}


def names(finding: Document, campaign: Document) -> bool:
    # The truth cuts long lists short, and then the other modes decide.
    return all(
        not set(finding[mode]).isdisjoint(campaign.get(mode, [])) or len(campaign.get(mode, [])) < campaign.get(size, 0)
        for mode, size in (("src", "sources"), ("dst", "destinations"), ("port", "ports"))
    )


def settled_findings(url: str, window_start: int) -> list[Document]:
    await_publication(url)
    while (call(f"{url}/v1/versions/latest").get("window_start") or window_start) < window_start:
        time.sleep(1)
    # A history that is still being filed sets off further surveys.
    time.sleep(15)
    version = json.loads(tidecp("findings", "--url", url, "--json"))
    pages = (
        call(f"{url}/v1/versions/{version['version']}/findings?top=1024&offset={offset}")
        for offset in range(0, version["total"], 1000)
    )
    return [it for page in pages for it in page["findings"]]


def run(options: argparse.Namespace, seed: int, tally: Counter[tuple[str, bool]]) -> None:
    hours = 24 * options.days
    stream = ["--scenario", "hunt", "--seed", seed, "--entries", options.hour_entries * hours, "--hours", hours]
    settings = ["--rank", 4, "--threads", 1, *KEEPING[options.keep]]
    with tempfile.NamedTemporaryFile("r") as file, local_cluster(options.nodes, *settings) as url:
        tidecp("generate", *stream, "--truth", file.name, "--url", url, "--rate", options.rate)
        campaigns = json.load(file)["campaigns"]
        window_start = campaigns[0]["first_hour"] + (0 if options.keep == "all" else DAY * (options.days - 1))
        findings = settled_findings(url, window_start)
    attacks = [it for it in campaigns if it["kind"] in KINDS and it["last_hour"] >= window_start]
    for attack in attacks:
        if attack["first_hour"] >= window_start:
            is_listed = any(it["kind"] == attack["kind"] and names(it, attack) for it in findings)
            tally[f"{attack['kind']} {attack['name']}", is_listed] += 1
    attacks += [it for it in campaigns if it["kind"] == "other_attack"]
    for kind in KINDS:
        own = [it for it in findings if it["kind"] == kind]
        harmless = [place for place, it in enumerate(own) if not any(names(it, attack) for attack in attacks)]
        causes = Counter(
            next((it.get("name", it["kind"]) for it in campaigns if names(own[place], it)), "noise")
            for place in harmless
        )
        in_top = sum(place < 10 for place in harmless)
        print(f"seed {seed}: {len(own):3} {kind:16} {in_top} of the top ten harmless; in all {dict(causes)}")


def run_captures(options: argparse.Namespace) -> None:
    for capture, sources in KNOWN.items():
        for window in KEEPING.values():
            with local_cluster(options.nodes, "--rank", 4, "--threads", 1, *window) as url:
                tidecp("ingest", "--url", url, options.captures / capture)
                findings = settled_findings(url, 0)
            print(capture, *window, dict(Counter(it["kind"] for it in findings)))
            for place, it in enumerate(findings, 1):
                if known := sources & set(it["src"]):
                    of_kind = sum(other["kind"] == it["kind"] for other in findings[:place])
                    print(f"  {', '.join(known)}: number {place}, {it['kind']} {of_kind}. {it['reason']}")


def main() -> None:
    parser = argparse.ArgumentParser(description="Recall and order of the findings.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[501, 502, 503])
    parser.add_argument("--days", type=int, default=3, help="with 1 there is no past")
    parser.add_argument("--keep", choices=KEEPING, default="history", help="what the cluster stores")
    parser.add_argument("--hour-entries", type=int, default=400_000)
    parser.add_argument("--rate", default="300k", help="entries a second, which must not make a backlog")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--captures", type=Path, help="instead, place the known answers of this folder's captures")
    options = parser.parse_args()
    if options.captures:
        run_captures(options)
        return
    tally: Counter[tuple[str, bool]] = Counter()
    for seed in options.seeds:
        run(options, seed, tally)
    for name in sorted({name for name, _ in tally}):
        print(f"{name:32} {tally[name, True]}/{tally[name, True] + tally[name, False]}")
    print(f"listed {sum(count for (_, is_listed), count in tally.items() if is_listed)} of {tally.total()} attacks")


if __name__ == "__main__":
    main()

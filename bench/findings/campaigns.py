"""How many planted attacks get a component, and how long decompositions take.

    ./dev bench campaigns --seeds 101 102 103

Each seed's standard stream goes to a new cluster, with four campaigns of several scanners added. An attack has a
component *of its own* if one lists its findings and no others. A campaign is *whole* if that one lists all of them.
"""

import argparse
import ipaddress
import json
import random
import tempfile
import time
from collections import Counter
from typing import Any

from findings_accuracy import KINDS, is_about
from support.local_cluster import await_publication, local_cluster, tidecp
from tidecp import Client

Document = dict[str, Any]
FIRST_HOUR = 1_767_225_600


def send_campaigns(client: Client, seed: int) -> dict[str, set[str]]:
    """Each campaign's scanners probe a random part of one network on one port. Returns them by its name."""
    rng = random.Random(seed)
    campaigns = {}
    for number, (scanners, part, hours) in enumerate([(5, 1.0, 1), (12, 0.8, 1), (8, 0.5, 1), (6, 1.0, 6)]):
        sources = [f"2001:db8:bad:{number}::{i + 1:x}" for i in range(scanners)]
        rows = [
            (source, f"2001:db8:{number + 1}::{host + 1:x}", 2222 + number, FIRST_HOUR + 3600 * (i % hours))
            for i, source in enumerate(sources)
            for host in rng.sample(range(250), int(250 * part))
        ]
        client.send("campaigns", number, dict(zip(("src", "dst", "port", "ts"), zip(*rows, strict=True), strict=True)))
        name = f"{scanners} scanners of {part:.0%} of a network, in {hours} h"
        campaigns[name] = {str(ipaddress.ip_address(it)) for it in sources}
    return campaigns


def timed(client: Client, what: str, **fields: Any) -> Document:
    start = time.monotonic()
    model = client.decompose(**fields)
    figures = f"{model['nonzeros']:,} cells, {len(model['components'])} components, fit {model['fit']:.4f}"
    print(f"  {what}: {figures}, {time.monotonic() - start:.2f} s")
    return model


def score(client: Client, truth: Document, campaigns: dict[str, set[str]]) -> Counter[str]:
    model = timed(client, "findings", findings=True)
    findings = client.get(f"/v1/versions/{model['version']}/findings")["findings"]
    groups = [set(it["findings"]) for it in model["components"] if it["findings"]]
    tally: Counter[str] = Counter()
    for attack in (it for it in truth["campaigns"] if it["kind"] in KINDS):
        own = [it for it in findings if is_about(it, attack)]
        tally["attacks planted"] += 1
        tally["attacks found"] += bool(own)
        tally["attacks in the cluster's model"] += any(it["components"] for it in own)
        tally["attacks with a component of their own"] += any(group <= {it["id"] for it in own} for group in groups)
    for name, sources in campaigns.items():
        tally[f"whole: {name}"] += {it["id"] for it in findings if it["src"][0] in sources} in groups
    return tally


def main() -> None:
    parser = argparse.ArgumentParser(description="How many planted attacks get a component.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--entries", type=int, default=11_500_000, help="in 8 hours; then one has a million cells")
    parser.add_argument("--ranks", type=int, nargs="*", default=[4, 16, 32, 64], help="to time one hour at")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4, help="of each node")
    options = parser.parse_args()
    tally: Counter[str] = Counter()
    for seed in options.seeds:
        print(f"seed {seed}")
        with (
            tempfile.NamedTemporaryFile("r") as file,
            local_cluster(options.nodes, "--threads", options.threads) as url,
        ):
            client = Client(url)
            campaigns = send_campaigns(client, seed)
            stream = ["--seed", seed, "--entries", options.entries, "--hours", 8]
            tidecp("generate", *stream, "--truth", file.name, "--url", url)
            await_publication(url)
            tidecp("findings", "--url", url)
            tally.update(score(client, json.load(file), campaigns))
            for rank in options.ranks:
                timed(client, f"one hour at rank {rank}", hour=FIRST_HOUR + 3 * 3600, rank=rank)
    for name, count in tally.items():
        print(f"{name}: {count}")


if __name__ == "__main__":
    main()

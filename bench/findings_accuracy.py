"""Precision and recall of the findings, on generated streams sent to a real cluster.

    python3 bench/findings_accuracy.py --seeds 101 102 103

A finding is right if its first source, destination and port all belong to a planted campaign of its
kind. A campaign is found if a finding is right about it.
"""

import argparse
import json
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from local_cluster import await_publication, local_cluster, tidecp

KINDS = ("port_scan", "host_scan", "beacon")
Document = dict[str, Any]


def is_about(finding: Document, campaign: Document) -> bool:
    # The truth cuts long lists short, and then the other modes decide.
    return finding["kind"] == campaign["kind"] and all(
        finding[mode][0] in campaign[mode] or len(campaign[mode]) < campaign[size]
        for mode, size in (("src", "sources"), ("dst", "destinations"), ("port", "ports"))
    )


def score_stream(options: argparse.Namespace, scenario: str, seed: int) -> Counter[tuple[str, str]]:
    stream = ["--scenario", scenario, "--seed", seed, "--entries", options.entries]
    settings = ["--rank", options.rank, "--threads", options.threads]
    with tempfile.NamedTemporaryFile("r") as file, local_cluster(options.nodes, *settings) as url:
        tidecp("generate", *stream, "--truth", file.name, "--url", url)
        truth = json.load(file)
        await_publication(url)
        findings = json.loads(tidecp("findings", "--url", url, "--json"))["findings"]
    tally: Counter[tuple[str, str]] = Counter()
    for finding in findings:
        tally[finding["kind"], "reported"] += 1
        tally[finding["kind"], "right"] += any(is_about(finding, it) for it in truth["campaigns"])
    for campaign in truth["campaigns"]:
        tally[campaign["kind"], "planted"] += 1
        tally[campaign["kind"], "found"] += any(is_about(it, campaign) for it in findings)
    return tally


def main() -> None:
    parser = argparse.ArgumentParser(description="Precision and recall of the findings.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--scenarios", nargs="+", default=["standard", "many-campaigns"])
    parser.add_argument("--entries", type=int, default=2_000_000)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    options = parser.parse_args()

    print(f"{'scenario':22}{'kind':11}{'precision':11}recall")
    for scenario in options.scenarios:
        tally: Counter[tuple[str, str]] = Counter()
        for seed in options.seeds:
            tally += score_stream(options, scenario, seed)
        for kind in KINDS:
            precision = f"{tally[kind, 'right']}/{tally[kind, 'reported']}"
            recall = f"{tally[kind, 'found']}/{tally[kind, 'planted']}"
            print(f"{scenario:22}{kind:11}{precision:11}{recall}", flush=True)


if __name__ == "__main__":
    main()

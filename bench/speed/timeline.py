"""Sums up the files of `--timeline`: when the nodes ended each phase, what they did until then, and who was last.

    ./dev bench timeline node-*/timeline.json [--since UNIX_TIME] [--until UNIX_TIME]

A phase's times run from when half of the nodes had begun it, and are means over its runs. Machines' clocks may differ,
so each node's is first set by the starts of the steps, which all take up within a few hops.
"""

import argparse
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

STEP_START = "await"  # The phase that ends when a node hears the next step.
USES = ("computing", "helpers or a core", "sending", "disk", "lock", "other nodes")


@dataclass
class Span:
    node: int
    begin: float
    end: float
    uses: NDArray[np.float64]  # Seconds, as in USES.


Runs = dict[tuple[str, int, int], list[Span]]


def read(paths: list[Path]) -> Runs:
    runs: Runs = defaultdict(list)
    for path in paths:
        for line in path.read_text().splitlines():
            if not line.endswith("}},"):
                continue
            event = json.loads(line[:-1])
            more = event["args"]
            waits = [more[cause] for cause in ("sending", "disk", "lock", "others")]
            computing = min(event["tdur"], max(event["dur"] - sum(waits), 0))
            uses = np.array([computing, max(event["dur"] - sum(waits) - computing, 0), *waits]) / 1e6
            span = Span(event["pid"], event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6, uses)
            runs[event["name"], more["attempt"], more["number"]].append(span)
    return runs


def align_clocks(runs: Runs) -> None:
    leads = defaultdict(list)
    for spans in (spans for key, spans in runs.items() if key[0] == STEP_START):
        middle = np.median([span.end for span in spans])
        for span in spans:
            leads[span.node].append(span.end - middle)
    offsets = {node: float(np.median(values)) for node, values in leads.items()}
    for span in (span for spans in runs.values() for span in spans):
        span.begin -= offsets.get(span.node, 0)
        span.end -= offsets.get(span.node, 0)


def describe(name: str, runs: list[list[Span]]) -> list[str]:
    ends, uses, busiest, excess = [], np.zeros(len(USES) + 1), Counter[int](), []
    for spans in runs:
        start = np.median([span.begin for span in spans])
        half, most, last = np.quantile([span.end for span in spans], [0.5, 0.9, 1], method="inverted_cdf")
        ends.append(np.array([half, most, last]) - start)
        for span in spans:
            before_most = np.clip((most - span.begin) / max(span.end - span.begin, 1e-9), 0, 1)
            uses += np.append(span.uses * before_most, max(most - span.end, 0))
        own = [span.uses[:-1].sum() for span in spans]
        busiest[spans[int(np.argmax(own))].node] += 1
        excess.append([max(own), np.median(own)])
    most_own, usual_own = np.mean(excess, axis=0)
    return [
        name,
        str(len(runs)),
        *(f"{1000 * it:.0f}" for it in np.mean(ends, axis=0)),
        f"{1000 * np.quantile([it[2] for it in ends], 0.99):.0f}",
        *(f"{it:.0%}" for it in uses / max(uses.sum(), 1e-9)),
        f"{1000 * most_own:.0f} / {1000 * usual_own:.0f}",
        ", ".join(f"{node} ({count / len(runs):.0%})" for node, count in busiest.most_common(2)),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--since", type=float, default=0)
    parser.add_argument("--until", type=float, default=float("inf"))
    options = parser.parse_args()
    runs = read(options.files)
    align_clocks(runs)
    by_name = defaultdict(list)
    for (name, _, _), spans in runs.items():
        if options.since <= spans[0].begin < options.until:
            by_name[name].append(spans)
    head = ["Phase", "Runs", "Half, ms", "90%", "Last", "Last, p99", *USES, "done", "Own work: most / median", "Who"]
    for row in (head, ["---"] * len(head), *(describe(name, spans) for name, spans in by_name.items())):
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()

"""Precision, recall and delay of the findings, on the standard stream sent to a real cluster.

    ./dev bench findings_accuracy --seeds 101 102 103 --entries 290000000

The cluster keeps 8 hours, and everything that it ever lists counts. A finding is right if it names a
source, a destination and a port of a planted attack of its kind. Meanwhile one port scan and one
sweep are sent every 20 s, each at once, to time how soon they are listed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

from support.local_cluster import await_publication, local_cluster, tidecp
from support.trial import TIDECP

KINDS = ("port_scan", "host_scan", "beacon")
PROBE_PREFIX = "2001:db8:bad::"
Document = dict[str, Any]


@dataclass
class Watch:
    """What was seen while one stream was sent."""

    listed_at_batch: dict[int, int] = field(default_factory=dict)  # By the finding's id.
    probes_sent: dict[str, float] = field(default_factory=dict)  # By source.
    delays: dict[str, float] = field(default_factory=dict)
    event_delays: dict[str, float] = field(default_factory=dict)
    after: int = 0  # The last event.


def call(url: str, body: str | None = None) -> Document:
    data, method = (None, "GET") if body is None else (body.encode(), "PUT")
    request = urllib.request.Request(url, data, {"Content-Type": "text/csv"}, method=method)
    with urllib.request.urlopen(request, timeout=60) as reply:
        return dict(json.load(reply))


def send_probes(url: str, watch: Watch) -> None:
    hour = int(hours_of(url)[-1])
    number = len(watch.probes_sent)
    scanner, sweeper = f"{PROBE_PREFIX}{number + 1:x}", f"{PROBE_PREFIX}{number + 2:x}"
    rows = [f"{scanner},2001:db8::1,{port},{hour}" for port in range(1, 41)]
    rows += [f"{sweeper},2001:db8::{host:x},22,{hour}" for host in range(1, 101)]
    call(f"{url}/v1/batches/probes/{number}", "\n".join(["src,dst,port,ts", *rows, ""]))
    watch.probes_sent[scanner] = watch.probes_sent[sweeper] = time.monotonic()


def hours_of(url: str) -> list[str]:
    with urllib.request.urlopen(f"{url}/v1/versions/latest/factors/hour?format=labels") as reply:
        return list(reply.read().decode().split())


def look(url: str, watch: Watch) -> None:
    page = call(f"{url}/v1/events?after={watch.after}")
    watch.after = page["after"]
    for event in page["events"]:
        if (source := event["finding"]["src"][0]) in watch.probes_sent:
            watch.event_delays.setdefault(source, time.monotonic() - watch.probes_sent[source])
    document = call(f"{url}/v1/versions/latest/findings")
    for finding in document["findings"]:
        watch.listed_at_batch.setdefault(finding["id"], document["batches"])
        if (source := finding["src"][0]) in watch.probes_sent:
            delay = time.monotonic() - watch.probes_sent[source]
            if watch.delays.setdefault(source, delay) == delay > 30:
                print(f"slow: {source} {finding['kind']} after {delay:.0f} s, in {finding['born']}", file=sys.stderr)


def feed(url: str, command: list[str]) -> Watch:
    watch, next_probe = Watch(), time.monotonic() + 10
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as generator:
        while generator.poll() is None:
            time.sleep(0.5)
            try:
                look(url, watch)
                if time.monotonic() > next_probe:
                    send_probes(url, watch)
                    next_probe += 20
            except urllib.error.HTTPError as error:
                if error.code not in (404, 429, 503):
                    raise
    assert generator.returncode == 0
    await_publication(url)
    tidecp("findings", "--url", url)
    look(url, watch)
    return watch


def is_about(finding: Document, attack: Document) -> bool:
    # The truth cuts long lists short, and then the other modes decide.
    return finding["kind"] == attack["kind"] and all(
        finding[mode][0] in attack[mode] or len(attack[mode]) < attack[size]
        for mode, size in (("src", "sources"), ("dst", "destinations"), ("port", "ports"))
    )


def score_stream(options: argparse.Namespace, seed: int) -> tuple[Counter[tuple[str, str]], Watch]:
    stream = ["--scenario", options.scenario, "--seed", seed, "--entries", options.entries]
    stream += ["--hours", options.hours, "--rate", options.rate]
    settings = ["--rank", options.rank, "--threads", options.threads, "--retain-hours", 8]
    with tempfile.NamedTemporaryFile("r") as file, local_cluster(options.nodes, *settings) as url:
        watch = feed(url, [str(it) for it in (TIDECP, "generate", *stream, "--truth", file.name, "--url", url)])
        truth = json.load(file)
        history = call(f"{url}/v1/findings")["findings"]
    findings = [it for it in history if not it["src"][0].startswith(PROBE_PREFIX)]
    attacks = [it for it in truth["campaigns"] if it["kind"] in KINDS]
    tally: Counter[tuple[str, str]] = Counter()
    for finding in findings:
        right = any(is_about(finding, it) for it in attacks)
        # In a cluster's first bin, nothing yet shows that a monitor will come back.
        if not right and finding["ended"] and finding["last_seen"] <= truth["campaigns"][0]["first_hour"] + 3600:
            tally["all", "withdrawn"] += 1
            continue
        tally.update({(finding["kind"], "listed"): 1, (finding["kind"], "right"): right})
        if not right:
            print(f"false: {finding['src'][0]} {finding['dst'][0]} {finding['reason']}", file=sys.stderr)
    for attack in attacks:
        own = [watch.listed_at_batch.get(it["id"], truth["batches"]) for it in findings if is_about(it, attack)]
        tally.update({(attack["kind"], "planted"): 1, (attack["kind"], "found"): bool(own)})
        if not own:
            print(f"missed: {attack.get('name')} at batch {attack['first_batch']}", file=sys.stderr)
        elif attack["kind"] == "beacon":
            bins = (min(own) - attack["first_batch"]) * options.hours / truth["batches"]
            tally["beacon", "by its fourth bin"] += bins <= 4
    return tally, watch


def main() -> None:
    parser = argparse.ArgumentParser(description="Precision, recall and delay of the findings.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--scenario", default="standard")
    parser.add_argument("--entries", type=int, default=290_000_000, help="of the whole stream")
    parser.add_argument("--hours", type=int, default=16)
    parser.add_argument("--rate", type=int, default=1_000_000)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2, help="of each node")
    options = parser.parse_args()

    results = [score_stream(options, seed) for seed in options.seeds]
    tally = sum((counts for counts, _ in results), Counter[tuple[str, str]]())
    for kind in KINDS:
        precision = f"{tally[kind, 'right']}/{tally[kind, 'listed']}"
        print(f"{kind:10} precision {precision:8} recall {tally[kind, 'found']}/{tally[kind, 'planted']}")
    print(f"not counted: {tally['all', 'withdrawn']} false ones in a cluster's first two hours, since withdrawn")
    print(f"beacons listed by their fourth bin: {tally['beacon', 'by its fourth bin']}")
    sent = sum(len(watch.probes_sent) for _, watch in results)
    listed = sorted(delay for _, watch in results for delay in watch.delays.values())
    announced = sorted(delay for _, watch in results for delay in watch.event_delays.values())
    for what, delays in (("listed", listed), ("in events", announced)):
        if delays:
            median, worst = delays[len(delays) // 2], delays[-1]
            print(f"timed scans: {len(delays)}/{sent} {what}, median {median:.1f} s, worst {worst:.1f} s")


if __name__ == "__main__":
    main()

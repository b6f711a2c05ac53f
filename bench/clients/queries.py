"""Times queries through HTTP, and beside DuckDB on the same cells with as many threads.

    ./dev bench queries --entries 90M --duckdb "$(which duckdb)"

DuckDB sums the generator's own rows, so it also checks every answer. It has the hosts as 32-bit numbers, the cells in
memory by hour and source, and each list in a table already. It is timed inside its process.
"""

import argparse
import csv
import http.client
import io
import json
import random
import re
import statistics
import subprocess
import tempfile
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from promises.nemesis import Cluster
from promises.transport import Transport
from support.local_cluster import await_publication, tidecp
from support.trial import TIDECP

SAMPLED_HOUR = ("--from", "2026-01-01T01:00Z", "--to", "2026-01-01T02:00Z")  # The hosts are drawn from it.
LOAD = """
CREATE TEMP TABLE flows AS SELECT hash(src) src, hash(dst) dst, port, ts - ts % 3600 AS hour, count FROM read_csv(
  '/dev/stdin', header = true, auto_detect = false,
  columns = {src: 'TEXT', dst: 'TEXT', port: 'USMALLINT', ts: 'UINTEGER', count: 'UINTEGER'});
CREATE TABLE hosts AS SELECT host, row_number() OVER (ORDER BY host)::UINTEGER AS id
  FROM (SELECT src AS host FROM flows UNION SELECT dst FROM flows);
CREATE TABLE cells AS SELECT s.id AS src, d.id AS dst, port, hour, sum(count)::UINTEGER AS count
  FROM flows JOIN hosts s ON src = s.host JOIN hosts d ON dst = d.host GROUP BY ALL ORDER BY 4, 1, 2;
"""


@dataclass
class Trial:
    case: str
    mode: str
    hosts: list[str]  # With none, the query has no filter.
    group_by: list[str]


@dataclass
class Outcome:
    seconds: float
    cpu_seconds: float
    answer: tuple[int, ...]  # The number of rows, and the sums of their counts and of their cells.


def trials_of(url: str) -> list[Trial]:
    def cells_by(mode: str) -> dict[str, int]:
        text = tidecp("query", "--url", url, "--group-by", mode, *SAMPLED_HOUR, "--csv")
        return {row[mode]: int(row["cells"]) for row in csv.DictReader(io.StringIO(text))}

    rng, cells, sources = random.Random(1), cells_by("dst"), list(cells_by("src"))
    hosts = list(cells)
    strangers = [f"{rng.randrange(1, 224)}.{rng.randrange(256)}.{i // 256}.{i % 256}" for i in range(9990)]
    by_traffic = rng.choices(hosts, list(cells.values()), k=21)
    # The sampled hour's busiest host may be only a scan's victim.
    leaders = ",".join(sorted(hosts, key=cells.__getitem__)[-20:])
    totals = tidecp("query", "--url", url, "--dst", leaders, "--from", 0, "--group-by", "dst", "--csv")
    busiest = max(csv.DictReader(io.StringIO(totals)), key=lambda row: int(row["cells"]))["dst"]
    has_few_cells = sum(cells.values()) < 10_000_000
    return [
        *(Trial("one destination", "dst", [it], ["src", "dst", "port", "hour"]) for it in rng.sample(hosts, 21)),
        *(Trial("one drawn by traffic, by source", "dst", [it], ["src"]) for it in by_traffic),
        *(Trial("the busiest, by hour", "dst", [busiest], ["hour"]) for _ in range(5)),
        *(Trial("one source", "src", [it], ["src", "dst", "port", "hour"]) for it in rng.sample(sources, 21)),
        *(Trial("10,000 of which 10 occur", "dst", strangers + rng.sample(hosts, 10), ["dst"]) for _ in range(5)),
        *(Trial("10,000 that all occur", "dst", rng.sample(hosts, 10_000), ["dst"]) for _ in range(5)),
        *(Trial("all cells, by hour", "dst", [], ["hour"]) for _ in range(3)),
        *([Trial("all cells, by port", "dst", [], ["port"])] * 3 if has_few_cells else []),
    ]


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # As clock_getcpuclockid() numbers that process's clock.


def await_rest(pid: int) -> None:
    """Gives the node up to a minute to finish its own work, which would count as processor time."""
    for _ in range(20):
        before = cpu_seconds(pid)
        time.sleep(3)
        if cpu_seconds(pid) - before < 0.3:
            return


def ask_tidecp(node: http.client.HTTPConnection, pid: int, trial: Trial) -> Outcome:
    """It times the first page, which is only sent once the whole result has been made."""

    def post(body: dict[str, Any]) -> bytes:
        node.request("POST", "/v1/query", json.dumps({**body, "limit": 10_000}))
        reply = node.getresponse()
        assert reply.status == 200, reply.read()
        return reply.read()

    start, cpu = time.monotonic(), cpu_seconds(pid)
    first = post({trial.mode: trial.hosts or None, "from": 0, "group_by": trial.group_by})
    seconds, cpu = time.monotonic() - start, cpu_seconds(pid) - cpu
    pages = [json.loads(first)]
    while pages[-1]["next"]:
        pages.append(json.loads(post({"after": pages[-1]["next"]})))
    rows = [row for page in pages for row in page["rows"]]
    return Outcome(seconds, cpu, (len(rows), *(int(sum(row[it] for row in rows)) for it in ("count", "cells"))))


def ask_duckdb(command: list[str], threads: int, trials: list[Trial]) -> list[Outcome]:
    script = [f"SET threads = {threads};", "SELECT sum(src), sum(dst), sum(port), sum(hour), sum(count) FROM cells;"]
    for trial in trials:
        script += [
            f"CREATE OR REPLACE TEMP TABLE list AS FROM hosts WHERE host IN (SELECT hash(unnest({trial.hosts})));"
        ]
        script += ["SET VARIABLE one = (SELECT min(id) FROM list);"]
        tests = {0: "true", 1: f"{trial.mode} = getvariable('one')"}
        where = tests.get(len(trial.hosts), f"{trial.mode} IN (SELECT id FROM list)")
        rows = f"SELECT sum(count) a, count(*) b FROM cells WHERE {where} GROUP BY {', '.join(trial.group_by)}"
        script += [".timer on", f"SELECT count(*), sum(a), sum(b) FROM ({rows});", ".timer off"]
    output = subprocess.run([*command, "-csv"], input="\n".join(script), capture_output=True, text=True, check=True)
    found = re.findall(r"(\d+),(\d+),(\d+)\s+Run Time \(s\): real (\S+) user (\S+) sys (\S+)", output.stdout)
    return [Outcome(float(it[3]), float(it[4]) + float(it[5]), tuple(map(int, it[:3]))) for it in found]


def report(name: str, trials: list[Trial], outcomes: list[Outcome]) -> None:
    print(f"\n{name:36} median ms   worst ms   processor ms   median cells")
    for case in dict.fromkeys(trial.case for trial in trials):
        own = [outcome for trial, outcome in zip(trials, outcomes, strict=True) if trial.case == case]
        times, cpu = [1000 * it.seconds for it in own], statistics.median(1000 * it.cpu_seconds for it in own)
        cells = statistics.median(it.answer[2] for it in own)
        print(f"{case:36} {statistics.median(times):9.1f} {max(times):10.1f} {cpu:14.1f} {cells:14,}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Times queries, and beside DuckDB.")
    parser.add_argument("--entries", default="90M", help="of the standard stream, of which 70%% make a cell")
    parser.add_argument("--hours", default="24")
    parser.add_argument("--seed", default="101")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duckdb", help="the path of its command")
    parser.add_argument("flags", nargs="*", help="for the node, such as --retain-hours 2 --history-hours 720")
    options = parser.parse_args()
    generate = [str(TIDECP), "generate", "--entries", options.entries, "--hours", options.hours, "--seed", options.seed]
    flags = ("--rank", 1, "--threads", options.threads, *options.flags)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), 1, flags, Transport())) as cluster,
    ):
        cluster.up()
        url, pid, duckdb = cluster.urls[0], cluster.nodes[0].pid, [options.duckdb, f"{folder}/cells.duckdb"]
        assert pid
        subprocess.run([*generate, "--batch-entries", "200k", "--url", url], check=True)
        if options.duckdb:
            with subprocess.Popen(generate, stdout=subprocess.PIPE) as rows:
                subprocess.run([*duckdb, f"SET threads = {options.threads}; {LOAD}"], stdin=rows.stdout, check=True)
        await_publication(url)
        trials = trials_of(url)
        for _ in range(options.repeats):
            await_rest(pid)
            with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as node:
                ours = [ask_tidecp(node, pid, trial) for trial in trials]
            report("tidecp", trials, ours)
            if options.duckdb:
                theirs = ask_duckdb(duckdb, options.threads, trials)
                report("DuckDB", trials, theirs)
                assert [it.answer for it in ours] == [it.answer for it in theirs], "the answers differ"


if __name__ == "__main__":
    main()

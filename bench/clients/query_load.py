"""What analysts' queries cost in freshness: `tidecp bench` without and with them, in turn.

    ./dev bench query_load --repeats 3 -- --window 50M --rate 500k --seconds 60

Each of 400 analysts asks once a minute who called one host, and one of them once a minute about a list of 10,000.
Half of the single hosts are drawn by their traffic.
"""

import argparse
import itertools
import json
import random
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor

from support.local_cluster import local_cluster
from support.trial import TIDECP
from tidecp import Client, Error

ANALYSTS = 400


def seconds_for(client: Client, hosts: list[str]) -> float:
    start = time.monotonic()
    client.query(dst=hosts, group_by=["src", "hour"] if len(hosts) == 1 else ["dst"], limit=1000)
    return time.monotonic() - start


def cells_by_host(client: Client) -> dict[str, int]:
    while True:
        time.sleep(1)
        try:
            is_loaded = client.get("/v1/versions/latest")["nonzeros"] > 1_000_000
            if is_loaded and len(rows := client.query(group_by=["dst"]).rows) >= 10_000:
                return {row["dst"]: row["cells"] for row in rows}
        except Error as error:
            if error.status != 404:
                raise


def ask_during(bench: subprocess.Popen[bytes], client: Client) -> str:
    rng, cells = random.Random(1), cells_by_host(client)
    hosts, weights = list(cells), list(itertools.accumulate(cells.values()))
    singles: list[Future[float]] = []
    lists: list[Future[float]] = []
    start = time.monotonic()
    with ThreadPoolExecutor(32) as pool:
        while bench.poll() is None:
            one = rng.choices(hosts, cum_weights=weights if len(singles) % 2 else None)
            singles.append(pool.submit(seconds_for, client, one))
            if len(singles) % ANALYSTS == ANALYSTS // 2:
                lists.append(pool.submit(seconds_for, client, rng.sample(hosts, 10_000)))
            time.sleep(max(start + len(singles) * 60 / ANALYSTS - time.monotonic(), 0))
    times = [it.result() for it in singles]
    of_lists = ", ".join(f"{it.result():.2f}" for it in lists)
    return (
        f"; {len(times)} queries, median {statistics.median(times):.3f} s, worst {max(times):.2f} s; lists {of_lists} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description="What analysts' queries cost in freshness.")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4, help="of each node")
    parser.add_argument("flags", nargs="*", help="for tidecp bench")
    options = parser.parse_args()
    for has_queries in [False, True] * options.repeats:
        with (
            tempfile.NamedTemporaryFile("r") as file,
            local_cluster(options.nodes, "--threads", options.threads, "--retain-hours", 8) as url,
        ):
            command = [TIDECP, "bench", "--url", url, *options.flags, "--json", file.name]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
                asked = ask_during(bench, Client(url)) if has_queries else ""
            assert bench.returncode == 0
            figures = json.load(file)
        p99, cores = figures["load"]["freshness"]["p99"], figures["server"]["cores_busy"]
        print(f"{'with' if has_queries else 'without':8}p99 {p99:.2f} s, {cores:.2f} cores{asked}", flush=True)


if __name__ == "__main__":
    main()

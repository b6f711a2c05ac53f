"""The fit promise over many versions, each pinned on a real cluster while it was under load.

    ./dev bench pinned_fit results --seeds 1 2 3 --logs LOG_FOLDER

A run is one stream, size and seed on a new cluster, and leaves a file of JSON lines in the folder, one line a version.
Runs whose file exists are skipped, and the table is of all the files there. So machines can each take some seeds,
and once their files are in one folder, the command with no seeds prints the table of them all.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fit_streams
from support.local_cluster import local_cluster, tidecp
from support.trial import TIDECP

STREAMS = ("standard", *fit_streams.KINDS)
# The cells from which versions are pinned, and the entries that take every stream well beyond that.
SIZES = {"250k": (250_000, 1_500_000), "2M": (2_000_000, 5_500_000)}
# Only the standard stream comes in these sizes. With random starts, a version's refits may take a core-hour.
LARGE_SIZES = {"10M": (10_000_000, 22_000_000), "50M": (50_000_000, 100_000_000)}


def stream_flags(options: argparse.Namespace, stream: str, entries: int, seed: int, scratch: Path) -> list[object]:
    if stream == "standard":
        return ["--entries", entries, "--hours", 8, "--seed", seed]
    # A process of its own, since threads would take turns at this work.
    command: list[object] = [sys.executable, fit_streams.__file__, stream, entries, seed]
    if stream.endswith("-logs"):
        real = scratch / "real.csv"
        real.write_text(tidecp("ingest", "--dry-run", options.logs[seed % len(options.logs)]))
        command.append(real)
    with (scratch / "flows.csv").open("w") as file:
        subprocess.run(list(map(str, command)), stdout=file, check=True)
    return ["--csv", file.name]


def run(options: argparse.Namespace, seed: int, size: str, stream: str) -> None:
    result = options.folder / f"{stream}.{size}.{options.values}.{options.rank}.{options.factors}.{seed}.jsonl"
    if result.exists() or (size in LARGE_SIZES and stream != "standard"):
        return
    least_cells, entries = (SIZES | LARGE_SIZES)[size]
    with tempfile.TemporaryDirectory() as scratch:
        flags = stream_flags(options, stream, entries, seed, Path(scratch))
        flags += ["--batch-entries", 4000, "--rate", options.rate, "--least-cells", least_cells]
        flags += ["--checks", options.versions, "--random-every", options.random_every, "--values", options.values]
        flags += ["--threads", options.threads, "--most-sweeps", options.most_sweeps]
        partial = result.with_suffix(".partial")
        settings = ("--rank", options.rank, "--values", options.values, "--factors", options.factors, "--threads", 1)
        with local_cluster(options.nodes, *settings) as url, partial.open("w") as lines:
            subprocess.run([TIDECP.with_name("fit_study"), "--url", url, *map(str, flags)], stdout=lines, check=True)
        partial.rename(result)


def print_table(folder: Path) -> bool:
    """Returns whether every version kept the promise."""
    groups: dict[tuple[str, ...], list[dict[str, float]]] = {}
    for file in sorted(folder.glob("*.jsonl")):
        if versions := [json.loads(line) for line in file.read_text().splitlines()]:
            groups.setdefault(tuple(file.name.split(".")[:5]), []).extend(versions)
    everything = [version for versions in groups.values() for version in versions]
    print(
        "| Stream | Above | Values | Rank | Factors | Versions | With random starts"
        " | Worst | Median | Below 0.98 | Fit error |"
    )
    print("|---" * 11 + "|")
    for name, versions in (*groups.items(), (("All", "", "", "", ""), everything)) if everything else ():
        ratios = [version["ratio"] for version in versions]
        counts = (len(versions), sum(version["random"] != 0 for version in versions))
        error = max(abs(version["reported"] - version["exact"]) for version in versions)
        figures = (f"{min(ratios):.3f}", f"{statistics.median(ratios):.3f}", sum(it < 0.98 for it in ratios))
        print("|", " | ".join(map(str, (*name, *counts, *figures, f"{error:.4f}"))), "|")
    return all(it["ratio"] >= 0.98 and abs(it["reported"] - it["exact"]) <= 0.005 for it in everything)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=int, nargs="*", default=[])
    parser.add_argument("--streams", nargs="+", choices=STREAMS, default=STREAMS)
    parser.add_argument("--sizes", nargs="+", choices=SIZES | LARGE_SIZES, default=list(SIZES))
    parser.add_argument("--logs", nargs="+", default=[], help="folders of real flow logs; the seeds take turns")
    parser.add_argument("--versions", type=int, default=30, help="of each run, at most; a cluster pins up to 64")
    parser.add_argument("--random-every", type=int, default=1, help="one version in this many gets random starts")
    parser.add_argument("--rate", type=int, default=150_000, help="entries a second")
    parser.add_argument("--values", default="log1p")
    parser.add_argument("--factors", choices=("signed", "nonnegative"), default="signed")
    parser.add_argument("--most-sweeps", type=int, default=300, help="of each refit")
    parser.add_argument("--threads", type=int, default=1, help="for the refits of each run")
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each takes about one core")
    options = parser.parse_args()
    if options.seeds and not options.logs and any(stream.endswith("-logs") for stream in options.streams):
        parser.error("the streams of real logs need --logs; or leave them out with --streams")

    options.folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = itertools.product(options.seeds, options.sizes, options.streams)
        list(pool.map(lambda it: run(options, *it), runs))
    sys.exit(not print_table(options.folder))


if __name__ == "__main__":
    main()

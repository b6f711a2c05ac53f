"""The promise of fit on scenes that are drawn at random, on real clusters.

    ./dev bench drawn_fit results --seeds $(seq 1000 1059) --jobs 4 --rival OLD/build/tidecp
    ./dev bench drawn_fit results --seeds 2000 2001 --cells 100000000 --versions 4 --threads 8

Each scene leaves a file in the folder, with a line of JSON for each version. Scenes whose file exists are skipped,
and the summary is of all the files there. So a run can go on later, or on several machines. It exits with 1 on a miss.
"""

import argparse
import json
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import asdict
from pathlib import Path

from promises.model import FIT_TOLERANCE, PROMISED_RATIO
from promises.nemesis import PORTS
from support.scene_play import Stage, Verdict
from support.scenes import Scene
from support.trial import TIDECP


def is_miss(verdict: Verdict) -> bool:
    return verdict.ratio < PROMISED_RATIO or abs(verdict.reported - verdict.fit) > FIT_TOLERANCE


def summary(verdicts: list[Verdict]) -> str:
    worst = min(verdicts, key=lambda verdict: verdict.ratio)
    return (
        f"{len(verdicts)} versions, {sum(map(is_miss, verdicts))} missed, "
        f"{sum(verdict.ratio < 0.99 for verdict in verdicts)} under 0.99, "
        f"worst {worst.ratio:.4f} (seed {worst.seed}, after {worst.batches} batches, at a fit of {worst.fit:.4f}), "
        f"reported fit off by {max(abs(verdict.reported - verdict.fit) for verdict in verdicts):.4f}"
    )


def run(stage: Stage, seed: int, cells: int, versions: int, path: Path) -> None:
    scene = Scene(seed, cells)
    verdicts = list(stage.judge(scene, versions))
    path.write_text("".join(json.dumps(asdict(verdict)) + "\n" for verdict in verdicts))
    print(f"{scene}\n    {summary(verdicts)}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("--seeds", type=int, nargs="*", default=[])
    parser.add_argument("--cells", type=int, default=4_000_000, help="in each scene")
    parser.add_argument("--versions", type=int, default=17, help="to judge in each scene")
    parser.add_argument("--rival", type=Path, help="a build of 0.7.0, whose models also count as refits")
    parser.add_argument("--jobs", type=int, default=1, help="scenes at once")
    parser.add_argument("--threads", type=int, default=2, help="for each cluster")
    parser.add_argument("--port", type=int, default=PORTS.start, help="the first that it may use")
    parser.add_argument("--keep", type=Path, help="a folder in which the nodes' logs and data stay")
    options = parser.parse_args()
    ports = range(options.port, options.port + 2 * options.jobs * PORTS.step, PORTS.step)
    stage = Stage(TIDECP, options.threads, ports, options.rival, options.keep)
    options.results.mkdir(parents=True, exist_ok=True)
    paths = {seed: options.results / f"{seed}-{options.cells}.jsonl" for seed in options.seeds}
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        runs = {
            pool.submit(run, stage, seed, options.cells, options.versions, path): seed
            for seed, path in paths.items()
            if not path.exists()
        }
        failed = 0
        for done in as_completed(runs):
            if error := done.exception():
                print(f"seed {runs[done]} failed: {error!r}", flush=True)
                failed += 1
    files = list(options.results.glob("*.jsonl"))
    verdicts = [Verdict(**json.loads(line)) for path in files for line in path.read_text().splitlines()]
    if verdicts:
        print(f"{len(files)} scenes, {summary(verdicts)}")
    return int(failed > 0 or any(map(is_miss, verdicts)))


if __name__ == "__main__":
    sys.exit(main())

"""Measures freshness during repairs and backups, and how long those and a restore take.

    python3 bench/repair_and_backup.py build/tidecp --nodes 5 [--preload 140000000] [--control]

The flags are those of membership.py. With --control nothing happens, which shows what each stretch costs by itself.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from membership import Run, get, parse_flags


def timed(run: Run, name: str, action: Callable[[], str]) -> None:
    def act() -> str:
        began = time.monotonic()
        outcome = action()
        return f"  took {time.monotonic() - began:.1f} s. {outcome}"

    acts: list[Future[str]] = []
    with ThreadPoolExecutor() as pool:
        run.stretch(name, None if run.options.control else lambda: acts.append(pool.submit(act)))
    for done in acts:
        print(done.result().rstrip(), flush=True)


def transfer(run: Run, command: str, url: str, folder: Path) -> str:
    return subprocess.check_output([run.options.binary, command, "--url", url, folder], text=True)


def replace_disk(run: Run) -> str:
    *_, node, steward = json.loads((run.folder / "cluster.json").read_text())["nodes"]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(node["dir"])
    process = run.stack.enter_context(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
    run.stack.callback(process.kill)
    while not all(it["up"] for it in get(run.url + "/v1/cluster")["nodes"]):
        time.sleep(0.2)
    repairs = re.findall(r"repaired .* (\d+) MB of fragments, in ([\d.]+) s", Path(steward["dir"] + ".log").read_text())
    megabytes, seconds = (sum(float(repair[column]) for repair in repairs) for column in (0, 1))
    return f"Rebuilt {megabytes:.0f} MB of fragments in {seconds:.1f} s"


def restore(run: Run, backup: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        copy = Run(run.options, run.node_flags[2:], Path(folder), stack)
        copy.start()
        began = time.monotonic()
        transfer(copy, "restore", copy.url, backup)
        nonzeros = get(copy.url + "/v1/versions/latest")["nonzeros"]
        print(f"restore: a version of {nonzeros / 1e6:.0f}M nonzeros after {time.monotonic() - began:.1f} s")


def main() -> None:
    with tempfile.TemporaryDirectory() as backup:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            run = Run(*parse_flags(), Path(folder), stack)
            run.start()
            run.load()
            run.stretch("normal", None)
            for name in ("backup", "second backup"):
                timed(run, name, lambda: transfer(run, "backup", run.url, Path(backup)))
            timed(run, "lost disk", lambda: replace_disk(run))
        if not run.options.control:
            restore(run, Path(backup))


if __name__ == "__main__":
    main()

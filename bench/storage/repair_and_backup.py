"""Measures freshness during repairs and backups, and how long those and a restore take.

    ./dev bench repair_and_backup build/tidecp --nodes 5 [--preload 140000000] [--control]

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
from typing import Any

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


def transfer(run: Run, command: str, url: str, folder: Path, *flags: str) -> str:
    return subprocess.check_output([run.options.binary, command, "--url", url, folder, *flags], text=True)


def nodes_of(run: Run) -> Any:
    return json.loads((run.folder / "cluster.json").read_text())["nodes"]


def await_repair(run: Run) -> str:
    while not all(it["up"] for it in get(run.url + "/v1/cluster")["nodes"]):
        time.sleep(0.2)
    log = Path(nodes_of(run)[-1]["dir"] + ".log").read_text()
    repairs = re.findall(r"repaired .* (\d+) MB of fragments, in ([\d.]+) s", log)
    megabytes, seconds = (sum(float(repair[column]) for repair in repairs) for column in (0, 1))
    return f"So far {megabytes:.0f} MB of fragments were rebuilt, in {seconds:.1f} s"


def empty_fragments(run: Run) -> str:
    """Causes a repair with no failover. A backup's reads find the damage sooner than the scrub would."""
    for node in nodes_of(run)[1:3]:
        for path in Path(node["dir"]).glob("object-" + "?" * 16):
            path.write_bytes(b"")
    with tempfile.TemporaryDirectory() as folder:
        transfer(run, "backup", run.url, Path(folder))
    return await_repair(run)


def crash(run: Run, loses_disk: bool) -> str:
    node = nodes_of(run)[-2 if loses_disk else -3]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if loses_disk:
        shutil.rmtree(node["dir"])
    process = run.stack.enter_context(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
    run.stack.callback(process.kill)
    return await_repair(run)


def restore(run: Run, backup: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        copy = Run(run.options, run.node_flags[2:], Path(folder), stack)
        copy.start()
        began = time.monotonic()
        transfer(copy, "restore", copy.url, backup, "--take-over", "--force")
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
            timed(run, "repair of two nodes", lambda: empty_fragments(run))
            timed(run, "lost disk", lambda: crash(run, loses_disk=True))
            timed(run, "crash", lambda: crash(run, loses_disk=False))
        if not run.options.control:
            restore(run, Path(backup))


if __name__ == "__main__":
    main()

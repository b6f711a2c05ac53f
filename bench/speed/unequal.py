"""Runs the benchmark on local nodes, of which some get only a part of their time.

    unequal.py PROGRAM FOLDER --speeds 1,1,1,0.33 -- --preload 30M --rate 200k --seconds 30

Nodes take the allowed cores in turn. A slow one is stopped and continued many times a second, as by
a busy host. The folder keeps the logs, the timelines and the benchmark's figures.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

MEAN_PERIOD_SECONDS = 0.012


def slow_down(node: subprocess.Popen[bytes], speed: float, after: float, done: threading.Event) -> None:
    done.wait(after)
    while not done.is_set():
        period = random.uniform(0.5, 1.5) * MEAN_PERIOD_SECONDS
        node.send_signal(signal.SIGSTOP)
        time.sleep((1 - speed) * period)
        node.send_signal(signal.SIGCONT)
        time.sleep(speed * period)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--speeds", required=True, help="of each node, from 0 to 1, between commas")
    parser.add_argument("--after", type=float, default=0, help="seconds in which all are still fast")
    parser.add_argument("--port", type=int, default=7000, help="the first of two for each node")
    parser.add_argument("flags", nargs="+", help="for tidecp bench")
    args = parser.parse_intermixed_args()
    speeds = [float(speed) for speed in args.speeds.split(",")]
    cores = sorted(os.sched_getaffinity(0))
    ports = [args.port + 2 * i for i in range(len(speeds))]
    url = ["--url", ",".join(f"http://127.0.0.1:{port}" for port in ports)]
    folder: Path = args.folder
    folder.mkdir(parents=True)

    nodes = []
    done = threading.Event()
    try:
        for i, (port, speed) in enumerate(zip(ports, speeds, strict=True)):
            command = ["taskset", "-c", str(cores[i % len(cores)]), args.program, "node", "--threads", "1"]
            command += ["--dir", str(folder / "data" / str(i)), "--port", str(port), "--log-level", "debug"]
            command += ["--peers", ",".join(f"127.0.0.1:{peer + 1}" for peer in ports)]
            command += ["--timeline", str(folder / f"timeline-{i}.json")]
            with (folder / f"node-{i}.log").open("wb") as log:
                nodes.append(subprocess.Popen(command, stdout=log, stderr=log))
            if speed < 1:
                threading.Thread(target=slow_down, args=(nodes[-1], speed, args.after, done)).start()
        subprocess.run([args.program, "init", *url], check=True)
        figures = folder / "bench.json"
        subprocess.run([args.program, "bench", *url, "--json", str(figures), *args.flags], check=True)
    finally:
        done.set()
        for node in nodes:
            node.kill()
            node.wait()
        shutil.rmtree(folder / "data")


if __name__ == "__main__":
    main()

"""Profiles the nodes of `tidecp bench` during its timed load, and prints the nanoseconds an entry of each stage.

    ./dev bench stages record FOLDER build/tidecp --window 300M --nodes 1 --threads 8
    ./dev bench stages attach FOLDER PID --seconds 60 --entries ITS_SHARE_OF_THOSE_SECONDS
    ./dev bench stages show FOLDER [--stage probes] [--callers]

It needs `perf`. A thread that helps with a parallel loop has no stack above the loop, so its samples get the stack
of the nearest sample in time from a thread that started the same loop. Flame graphs can read FOLDER/stacks.txt.
"""

import argparse
import bisect
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

HERTZ = 499
RECORD = ("perf", "record", "-qg", "-ecpu-clock", f"-F{HERTZ}")
LOOP = re.compile(r"Loop::work|tidecp::\(anonymous namespace\)::work$")
HELPER = re.compile(r"add_helper|Pool::Pool")
Stack = tuple[str, ...]  # The outermost frame comes first.

# A sample belongs to the first stage that any of its frames matches.
STAGES = {
    "checks of hosts": r"cp::(ready_for_rounds|check_hosts)",
    "probes": r"cp::probe",
    "full refreshes": r"Refresher::(sweep|run_in_full|search_all)|cp::refresh_after_expiry|cp::full_refresh",
    "looks": r"cp::(refresh|check|look|audit)|Refresher::",
    "catch-ups": r"cp::catch_up|Refreshes::",
    "flushes": r"cp::(flush|join)|Flushes::",
    "rounds": r"cp::absorb",
    "apply": r"CellStore::apply",
    "merge": r"CellStore::compact",
    "patterns": r"patterns::|PatternSearches",
    "surveys": r"findings::|[sS]urvey",
    "saves": r"Saves::|engine::save|sealed::|objects::|engine::file_cells",
    "delivery": r"deliver_round|fetch_own_stripes|DeliveryLog",
    "staging and model log": r"Rounds::stage|ModelLog",
    "rest of the rounds' thread": r"Rounds::",
    "HTTP, intake and readers": r"serve::|intake::|http|versions::|fragments::",
    "all else": r"",
}


def samples(data: Path, bench: int = 0) -> Iterator[tuple[float, Stack]]:
    """The time and stack of each sample of the processes other than `bench`."""
    command = ["perf", "script", "-i", str(data), "-F", "pid,time,ip,sym", "--no-inline"]
    for sample in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        if lines := sample.strip().splitlines():
            pid, time = lines[0].rstrip(": ").split()
            if int(pid) != bench:
                yield float(time), tuple(line.split(None, 1)[-1] for line in reversed(lines[1:]))


def whole_stacks(sampled: Iterator[tuple[float, Stack]]) -> Counter[Stack]:
    stacks: Counter[Stack] = Counter()
    starters: dict[Stack, list[tuple[float, Stack]]] = defaultdict(list)
    helpers = []
    for time, stack in sampled:
        loop = next((i for i, frame in enumerate(stack) if LOOP.search(frame)), None)
        if loop is not None and any(HELPER.search(frame) for frame in stack[:loop]):
            helpers.append((time, stack[loop:]))
            continue
        stacks[stack] += 1
        if loop is not None:
            starters[stack[loop : loop + 2]].append((time, stack[:loop]))
    for time, stack in helpers:
        known = starters[stack[:2]]
        place = bisect.bisect(known, (time, ()))
        _, above = min(known[max(place - 1, 0) : place + 1], key=lambda s: abs(s[0] - time), default=(0, ()))
        stacks[above + stack] += 1
    return stacks


def record(folder: Path, program: str, flags: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    data = folder / "perf.data"
    listening, control = os.pipe()
    command = [*RECORD, "-D-1", f"--control=fd:{listening}", f"-o{data}"]
    entries, bench = 0, 0
    with subprocess.Popen(
        [*command, program, "bench", *flags], stderr=subprocess.PIPE, text=True, pass_fds=[listening]
    ) as perf:
        assert perf.stderr
        for line in perf.stderr:
            sys.stderr.write(line)
            if sending := re.search(r"sending (\d+) entries", line):
                entries = int(sending[1])
                bench = int(Path(f"/proc/{perf.pid}/task/{perf.pid}/children").read_text())
                os.write(control, b"enable\n")
            elif "checking the last version" in line:
                os.write(control, b"disable\n")
    if entries == 0:
        sys.exit("the benchmark sent no timed load of a known size")
    keep_stacks(data, entries, bench)


def attach(folder: Path, pid: int, seconds: int, entries: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    data = folder / "perf.data"
    subprocess.run([*RECORD, f"-o{data}", f"-p{pid}", "sleep", str(seconds)], check=True)
    keep_stacks(data, entries)


def keep_stacks(data: Path, entries: int, bench: int = 0) -> None:
    each = 1e9 / HERTZ / entries
    lines = (f"{';'.join(stack)} {count * each:.4f}\n" for stack, count in whole_stacks(samples(data, bench)).items())
    data.with_name("stacks.txt").write_text("".join(lines))
    data.unlink()


def show(folder: Path, wanted: str | None, callers: bool) -> None:
    totals: dict[str, float] = defaultdict(float)
    for line in (folder / "stacks.txt").read_text().splitlines():
        stack, _, nanoseconds = line.rpartition(" ")
        stage = next(name for name, pattern in STAGES.items() if re.search(pattern, stack))
        frames = stack.split(";")
        names = {stage} if wanted is None else set(frames if callers else frames[-1:])
        for name in names | {"ALL"} if wanted in (None, stage) else ():
            totals[name] += float(nanoseconds)
    for name, total in sorted(totals.items(), key=lambda item: -item[1])[:60]:
        print(f"{total:8.1f}  {name.replace('tidecp::', '').replace('(anonymous namespace)::', '')[:150]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record")
    recording.add_argument("folder", type=Path)
    recording.add_argument("program")
    recording.add_argument("flags", nargs=argparse.REMAINDER, help="those of tidecp bench")
    attaching = commands.add_parser("attach")
    attaching.add_argument("folder", type=Path)
    attaching.add_argument("pid", type=int)
    attaching.add_argument("--seconds", type=int, required=True)
    attaching.add_argument("--entries", type=int, required=True, help="that this node takes meanwhile")
    showing = commands.add_parser("show")
    showing.add_argument("folder", type=Path)
    showing.add_argument("--stage", choices=STAGES, help="list the functions of this stage")
    showing.add_argument("--callers", action="store_true", help="count a function's time for its callers too")
    parser.set_defaults(stage=None, callers=False)
    options = parser.parse_args()
    if options.command == "record":
        record(options.folder, options.program, options.flags)
    elif options.command == "attach":
        attach(options.folder, options.pid, options.seconds, options.entries)
    show(options.folder, options.stage, options.callers)


if __name__ == "__main__":
    main()

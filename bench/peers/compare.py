"""Times tidecp beside other CP programs, whose binaries you supply.

`sweep` times exact ALS sweeps. `stream` sets a whole node beside ALTO-stream.
Runs alternate between programs, and all are printed. See README.md.
"""

import argparse
import itertools
import os
import re
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

NUMBER = r"[-+.\de]+|-?nan"

# Programs start from different random factors, so their fits differ a little. A program that is
# further than this from the best did not do the same work, and its time means nothing.
FIT_TOLERANCE = 0.25


@dataclass(frozen=True)
class Program:
    name: str
    command: list[str]
    sweep_line: str  # A pattern with the groups `seconds` and `fit`.


@dataclass(frozen=True)
class Timing:
    seconds: float
    fit: float


def output_of(command: list[str], threads: int) -> str:
    environment = os.environ | {"OMP_NUM_THREADS": str(threads), "OPENBLAS_NUM_THREADS": str(threads)}
    environment["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"  # tidecp asks for huge pages itself.
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(f"{' '.join(command)} failed with status {done.returncode}:\n{done.stderr[-2000:]}")
    return done.stdout + done.stderr


def last_number(pattern: str, text: str) -> float:
    found = re.findall(pattern, text)
    if not found:
        sys.exit(f"nothing matches {pattern!r} in:\n{text[-2000:]}")
    return float(found[-1])


def programs(arguments: argparse.Namespace, rank: int, threads: int) -> list[Program]:
    tensor, sweeps = str(arguments.tensor), arguments.sweeps
    seconds, fit = f"(?P<seconds>{NUMBER})", f"(?P<fit>{NUMBER})"
    flags = f"--rank {rank} --threads {threads} --sweeps {sweeps}" + " --log1p" * arguments.log1p
    found = [Program("tidecp", [arguments.ours, tensor, *flags.split()], f"seconds {seconds} fit {fit}")]
    if arguments.alto:
        flags = f"-r {rank} -m {sweeps} -e 1e-12 -x 1"
        line = rf"fit: {fit}.*MTTKRP\): {seconds} s"
        found.append(Program("ALTO", [arguments.alto, "-i", tensor, *flags.split()], line))
    if arguments.splatt:
        flags = f"-r {rank} -i {sweeps} -t {threads} --csf=all --tol=0 --seed=1 --nowrite"
        line = rf"\({seconds}s\)\s+fit = {fit}"
        found.append(Program("SPLATT", [arguments.splatt, "cpd", tensor, *flags.split()], line))
    return found


def time_sweeps(program: Program, threads: int) -> Timing:
    """The median sweep, leaving out the first, which faults memory in; and the final fit."""
    lines = list(re.finditer(program.sweep_line, output_of(program.command, threads)))
    if len(lines) < 2:
        sys.exit(f"{program.name} reported fewer than two sweeps")
    return Timing(statistics.median(float(line["seconds"]) for line in lines[1:]), float(lines[-1]["fit"]))


def compare_sweeps(arguments: argparse.Namespace, rank: int, threads: int) -> None:
    entrants = programs(arguments, rank, threads)
    timings: dict[str, list[Timing]] = {program.name: [] for program in entrants}
    for _ in range(arguments.repeats):
        for program in entrants:
            timings[program.name].append(time_sweeps(program, threads))

    medians = {name: statistics.median(run.seconds for run in runs) for name, runs in timings.items()}
    load = os.getloadavg()[0]
    best_fit = max(runs[-1].fit for runs in timings.values())
    for name, runs in timings.items():
        trusted = all(run.fit >= (1 - FIT_TOLERANCE) * best_fit for run in runs)
        ratio = f"{medians[name] / medians['tidecp']:.2f}" if trusted else "bad fit"
        seconds = " ".join(f"{run.seconds:.3f}" for run in runs)
        print(f"| {rank} | {threads} | {name} | {seconds} | {runs[-1].fit:.4f} | {ratio} | {load:.0f} |", flush=True)


def sweep(arguments: argparse.Namespace) -> None:
    print("| Rank | Threads | Program | Seconds a sweep | Fit | Median over tidecp's | Load average |")
    print("|---" * 7 + "|")
    for rank in arguments.ranks:
        for threads in arguments.threads:
            compare_sweeps(arguments, rank, threads)


def stream_alto(arguments: argparse.Namespace, rank: int, cpus: list[int]) -> Timing:
    """ALTO-stream takes one slice of the last mode at a time, with its repeats already summed."""
    flags = f"-i {arguments.tensor} -r {rank} -l {arguments.model} -a 3 -x 1"
    text = output_of(["taskset", "-c", listed(cpus), arguments.alto_stream, *flags.split()], len(cpus))
    # What it calls the fit error is the square of the relative error.
    fit = 1 - last_number(rf"final fit error: ({NUMBER})", text) ** 0.5
    # Its own total also counts sorting the file into slices and computing that fit, which a stream would not need.
    slices = re.findall(r"\(#it, pre, iter, post\)\n\d+\t(.*)", text)
    return Timing(sum(float(seconds) for line in slices for seconds in line.split()), fit)


def stream_ours(arguments: argparse.Namespace, rank: int, cpus: list[int]) -> Timing:
    flags = (
        f"bench --nodes 1 --rank {rank} --threads {len(cpus)} --server-cpus {listed(cpus)} --preload 0"
        f" --entries {arguments.entries} --rate 0 --readers 0 --seconds 3600 --seed {arguments.seed}"
        f" --scenario {arguments.scenario} --hours {arguments.hours}"
    )
    server = ["--server", arguments.server] if arguments.server else []
    text = output_of([arguments.ours, *flags.split(), *server], len(cpus))
    seconds = last_number(rf"{arguments.entries} entries published in ({NUMBER}) s", text)
    return Timing(seconds, last_number(rf"({NUMBER}) recomputed", text))


def listed(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def write_stream(arguments: argparse.Namespace) -> None:
    """Writes the file afresh, so that both programs are sure to get the same stream."""
    flags = (
        f"generate --format tns --log1p --entries {arguments.entries} --seed {arguments.seed}"
        f" --scenario {arguments.scenario} --hours {arguments.hours}"
    )
    output_of([arguments.ours, *flags.split(), "-o", str(arguments.tensor)], 1)


def stream(arguments: argparse.Namespace) -> None:
    write_stream(arguments)
    print("| Rank | Threads | Program | Seconds | Entries/s | Fit | Load average |")
    print("|---" * 7 + "|")
    for rank, threads in itertools.product(arguments.ranks, arguments.threads):
        cpus = list(range(arguments.first_cpu, arguments.first_cpu + threads))
        for name, time_stream in [("tidecp", stream_ours), ("ALTO-stream", stream_alto)] * arguments.repeats:
            run = time_stream(arguments, rank, cpus)
            figures = f"{run.seconds:.1f} | {arguments.entries / run.seconds:.0f} | {run.fit:.4f}"
            print(f"| {rank} | {threads} | {name} | {figures} | {os.getloadavg()[0]:.0f} |", flush=True)


def main() -> None:
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("tensor", type=Path, help="a .tns file, with indexes from 1")
    shared.add_argument("--ranks", type=int, nargs="+", default=[32])
    shared.add_argument("--threads", type=int, nargs="+", default=[1, 8])
    shared.add_argument("--repeats", type=int, default=3)
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("sweep", parents=[shared])
    command.add_argument("--ours", default="build/als_bench")
    command.add_argument("--alto", help="ALTO's cpd64")
    command.add_argument("--splatt", help="SPLATT's splatt")
    command.add_argument("--sweeps", type=int, default=5)
    command.add_argument("--log1p", action="store_true", help="the values are log1p of whole counts")
    command.set_defaults(run=sweep)

    command = commands.add_parser("stream", parents=[shared])
    command.add_argument("--alto-stream", required=True, help="ALTO-stream's cpd64")
    command.add_argument("--model", default="cpstream_alto", choices=["cpstream_alto", "spcpstream_alto"])
    command.add_argument("--ours", default="build/tidecp")
    command.add_argument("--entries", type=int, required=True, help="of the stream, which is written to the file")
    command.add_argument("--seed", type=int, default=1, help="of that stream")
    command.add_argument("--scenario", default="standard", help="of that stream")
    command.add_argument("--hours", type=int, default=24, help="of that stream")
    command.add_argument("--server", help="another release's tidecp, which --ours then drives")
    command.add_argument("--first-cpu", type=int, default=0, help="both run on the cores from this one on")
    command.set_defaults(run=stream)

    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()

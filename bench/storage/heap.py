"""Runs `tidecp bench` on one node, and prints who had allocated that node's heap when it was largest.

    ./dev bench heap build/tidecp --window 100M --timed-hours 1

It reads jemalloc's profiles. Those lack the large runs of cells, which are mappings of their own.
"""

import bisect
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

PLUMBING = re.compile(r"std::|absl::|boost::|_Z|new$|run_loop|parallel|tensor::(allocate|Pages|Matrix|RunBuilder)|$")
Sample = tuple[list[int], float]  # Offsets in the program, the innermost first, and bytes.


def read_profile(path: Path) -> tuple[str, list[Sample]]:
    """The program, and its samples."""
    stacks, _, maps = path.read_text().partition("MAPPED_LIBRARIES:")
    own = re.findall(r"(\w+)-(\w+) .* (\S+/tidecp[^/\s]*)\n", maps)
    start, end = int(own[0][0], 16), int(own[-1][1], 16)
    period = int(stacks.split()[0].split("/")[1])
    samples = []
    for stack, count, size in re.findall(r"@(.*)\n\s*t\*: ([1-9]\d*): (\d+)", stacks):
        offsets = [int(it, 16) - start - 1 for it in stack.split() if start <= int(it, 16) < end]
        samples.append((offsets, int(size) / -math.expm1(-int(size) / int(count) / period)))
    return own[0][2], samples


def short_name(symbol: str) -> str:
    symbol = re.sub(r"\(anonymous namespace\)::|tidecp::|\[abi:\w+\]", "", symbol)
    while (plainer := re.sub(r"<[^<>]*>", "", symbol)) != symbol:
        symbol = plainer
    return symbol.split("(")[0].split(" ")[-1]


def show(program: str, samples: list[Sample]) -> None:
    listed = subprocess.run(["nm", "-Cn", program], capture_output=True, text=True, check=True).stdout
    symbols = [(int(at, 16), name) for at, name in re.findall(r"^(\w+) [tTwW] (.*)", listed, re.MULTILINE)]
    sums: Counter[str] = Counter()
    for offsets, size in samples:
        names = (short_name(symbols[bisect.bisect(symbols, (it + 1, "")) - 1][1]) for it in offsets)
        sums[" < ".join([it.split("::", 1)[-1] for it in names if not PLUMBING.match(it)][:3])] += int(size)
    for name, size in sums.most_common(14):
        print(f"{size / 1e6:.0f} {name[:70]}")


def resident_bytes(folder: str) -> int:
    """The most that any of the profiled processes has."""
    statms = [Path("/proc", it.name.split(".")[1], "statm") for it in Path(folder).glob("heap.*.0.i0.heap")]
    return max((int(it.read_text().split()[1]) * os.sysconf("SC_PAGESIZE") for it in statms if it.exists()), default=0)


def main() -> None:
    program, *flags = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        settings = {"MALLOC_CONF": f"prof:true,lg_prof_interval:29,prof_prefix:{folder}/heap"}
        resident = []
        with subprocess.Popen([program, "bench", "--nodes", "1", *flags], env=os.environ | settings) as bench:
            while bench.poll() is None:
                resident.append(resident_bytes(folder))
                time.sleep(1)
        largest = max(Path(folder).iterdir(), key=lambda it: sum(size for _, size in read_profile(it)[1]))
        server, samples = read_profile(largest)
    print("resident, in 100 MB, each second:", *(round(it / 1e8) for it in resident[:100]))
    print(f"the largest heap had {sum(size for _, size in samples) / 1e6:.0f} MB:")
    show(server, samples)


if __name__ == "__main__":
    main()

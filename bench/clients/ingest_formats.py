"""Times `tidecp ingest` by itself on one large log of each format, against a server that discards the batches.

./dev bench ingest_formats FOLDER build/tidecp OTHER/tidecp --rows 4000000

It writes the logs into FOLDER if they are not there.
"""

import argparse
import gzip
import json
import os
import random
import shutil
import string
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from ingest_kafka import Discarder, discarder

START, ROWS_A_SECOND = 1_767_225_600, 2000
HEADER = (
    "ts uid id.orig_h id.orig_p id.resp_h id.resp_p proto service duration orig_bytes resp_bytes conn_state local_orig "
    "local_resp missed_bytes history orig_pkts orig_ip_bytes resp_pkts resp_ip_bytes tunnel_parents"
)
ZEEK = HEADER.split()

Connection = dict[str, object]


def connections(count: int, seed: int) -> Iterator[Connection]:
    """Popular hosts and ports are far busier than the rest. As in Zeek's logs, a row's time is that of its start."""
    dice = random.Random(seed)

    def skewed(most: int) -> int:
        return int(most ** dice.random())

    for number in range(count):
        src, dst, sent, got, lasted = skewed(65535), skewed(1 << 24), skewed(10**5), skewed(10**6), dice.expovariate(1)
        is_tcp, uid = dice.random() < 0.7, "C" + "".join(dice.choices(string.ascii_letters + string.digits, k=17))
        values: list[object] = [round(START + number / ROWS_A_SECOND - lasted, 6), uid, f"10.1.{src >> 8}.{src & 255}"]
        values += [dice.randrange(32768, 61000), f"198.{dst >> 16}.{dst >> 8 & 255}.{dst & 255}", skewed(600)]
        values += [*(("tcp", "ssl") if is_tcp else ("udp", "dns")), round(lasted, 6), sent, got, "SF", "T", "F", 0]
        values += ["ShADadFf" if is_tcp else "Dd", 3 + sent // 900, sent + 160, 3 + got // 1400, got + 120, "-"]
        yield dict(zip(ZEEK, values, strict=True))


def zeek(count: int, seed: int) -> Iterator[str]:
    yield "#separator \\x09\n#path\tconn\n#fields\t" + "\t".join(ZEEK)
    for it in connections(count, seed):
        yield "\t".join(map(str, it.values()))


def zeek_json(count: int, seed: int) -> Iterator[str]:
    for it in connections(count, seed):
        yield json.dumps({name: value for name, value in it.items() if value != "-"}, separators=(",", ":"))


def nfdump(count: int, seed: int, routers: int = 1) -> Iterator[str]:
    """A row for each direction. One request and three replies in a hundred are missing."""
    dice = random.Random(seed)
    yield "ts,te,td,sa,da,sp,dp,pr,flg,fwd,stos,ipkt,ibyt,opkt,obyt,in,out,sas,das,smk,dmk,dtos,dir,ra,eng,exid"
    for it in connections(count // 2, seed):
        began, lasted = float(str(it["ts"])), float(str(it["duration"]))
        times = ",".join(time.strftime("%F %T", time.gmtime(at)) for at in (began, began + lasted))
        kind = "TCP,...AP.SF" if it["proto"] == "tcp" else "UDP,........"
        router = f"10.9.9.{1 + dice.randrange(routers)}"
        for one, other, ways, share in ("orig", "resp", "1,2", 0.99), ("resp", "orig", "2,1", 0.97):
            ends = ",".join(str(it[f"id.{end}_{part}"]) for part in "hp" for end in (one, other))
            sizes = f"{it[f'{one}_pkts']},{it[f'{one}_ip_bytes']}"
            if dice.random() < share:
                yield f"{times},{lasted:.3f},{ends},{kind},0,0,{sizes},0,0,{ways},0,0,0,0,0,0,{router},0/0,1"


FORMS: dict[str, Callable[[int, int], Iterator[str]]] = {
    "conn.log": zeek,
    "conn.json": zeek_json,
    "nfdump.csv": nfdump,
    "routers.csv": partial(nfdump, routers=20),
}
PACKED = "conn.log.gz", "conn.json.gz"


def write(path: Path, rows: int, seed: int) -> None:
    if path.exists():
        return
    if path.suffix == ".gz":
        with path.with_suffix("").open("rb") as text, gzip.open(path, "wb", 6) as packed:
            shutil.copyfileobj(text, packed)
        return
    with path.open("w") as file:
        file.writelines(f"{line}\n" for line in FORMS[path.name](rows, seed))


def time_run(program: str, log: Path, is_piped: bool) -> str:
    Discarder.sizes.clear()
    Discarder.cursors.clear()
    with discarder() as url, subprocess.Popen(["cat", log if is_piped else os.devnull], stdout=subprocess.PIPE) as feed:
        began = time.monotonic()
        command = [program, "ingest", "--url", url, "-" if is_piped else str(log)]
        sender = subprocess.Popen(command, stdin=feed.stdout, stdout=subprocess.PIPE, text=True)
        summary = sender.stdout.read() if sender.stdout else ""
        _, status, usage = os.wait4(sender.pid, 0)
        seconds = time.monotonic() - began
    assert status == 0, summary
    rows, entries = int(summary.split()[0]), sum(sum(it) for it in Discarder.sizes.values())
    return (
        f"{rows / seconds / 1e6:5.2f}M rows/s, {1e9 * (usage.ru_utime + usage.ru_stime) / rows:5.0f} ns of CPU each, "
        f"{usage.ru_maxrss >> 10:4} MiB, {entries} entries"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("programs", nargs="+", help="they are timed in turn")
    parser.add_argument("--logs", nargs="+", default=[*FORMS, *PACKED], help="names in the folder")
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--pipe", action="store_true")
    flags = parser.parse_args()
    flags.folder.mkdir(exist_ok=True)
    with ProcessPoolExecutor() as pool:
        for names in FORMS, PACKED:
            for done in [pool.submit(write, flags.folder / it, flags.rows, flags.seed) for it in names]:
                done.result()
    for name in flags.logs:
        for program in flags.programs * flags.runs:
            print(f"{name:13} {time_run(program, flags.folder / name, flags.pipe)}, by {program}", flush=True)


if __name__ == "__main__":
    main()

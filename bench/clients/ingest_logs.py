"""Times `tidecp ingest` of any release on a new local cluster of this one.

./dev bench ingest_logs build/tidecp small-files/
./dev bench ingest_logs build/tidecp conn.json --pipe --nodes 1 --threads 6
"""

import argparse
import os
import subprocess
import sys
import time

from support.local_cluster import await_publication, local_cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("logs", help="a file or a folder")
    parser.add_argument("--pipe", action="store_true", help="send the file through a pipe")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1)
    flags = parser.parse_args()
    with local_cluster(flags.nodes, "--rank", 32, "--threads", flags.threads) as url:
        start = time.monotonic()
        with subprocess.Popen(["cat", flags.logs if flags.pipe else os.devnull], stdout=subprocess.PIPE) as feed:
            command = [flags.binary, "ingest", "--url", url, "-" if flags.pipe else flags.logs]
            sender = subprocess.Popen(command, stdin=feed.stdout)
            _, status, usage = os.wait4(sender.pid, 0)
        seconds = time.monotonic() - start
        if status != 0:
            sys.exit("the ingest failed")
        await_publication(url)
        print(
            f"acknowledged in {seconds:.1f} s, published in {time.monotonic() - start:.1f} s; the sender took "
            f"{usage.ru_utime + usage.ru_stime:.2f} s of processor time and {usage.ru_maxrss >> 10} MB"
        )


if __name__ == "__main__":
    main()

"""One damaged log over 1 MiB that `cat` writes to a followed pipe ends the follower, and later writers hang.

Promise: I2 ("One file's failure does not stop the others").
Cause: ends_following_ is set for any writer that has not closed, also a busy one, which gets SIGPIPE and so has no rest that could count twice.
Control: the log is sound.
"""

import gzip
import os
import subprocess
import time

from kit import CONTROL, HEADER, Bug, cells_of, rows, run


def play(scene):
    scene.start()
    os.mkfifo(pipe := scene.dir / "flows.pipe")
    follower = scene.follow(pipe)
    first = bytearray(gzip.compress((HEADER + rows(1000, 60000)).encode(), 0))
    if not CONTROL:
        first[-6] ^= 1
    (scene.dir / "a.gz").write_bytes(first + gzip.compress((HEADER + rows(60000, 160000)).encode(), 0))
    (scene.dir / "b.csv").write_text(HEADER + rows(0, 100))
    for name in ("a.gz", "b.csv"):
        writer = scene.spawn(["sh", "-c", f"exec cat {scene.dir / name} > {pipe}"])
        try:
            writer.wait(15)
        except subprocess.TimeoutExpired:
            raise Bug(f"the writer of {name} hangs; follower's exit {follower.poll()}: {follower.said()}")
        time.sleep(4)
    return f"{sum((cells_of(rows(0, 100)) - scene.cells()).values())} rows of b.csv are missing: {follower.said()}"


run(play)

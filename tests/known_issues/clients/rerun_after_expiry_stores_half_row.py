"""Once logrotate has deleted the oldest log, a rerun stores the half line that the next one begins with as a false row, with exit 0.

Promise: I10, I14. It is copytruncate_splits_row again, one expiry later. 0.4.0 stores the false row at its first run.
Trigger: --fields, copy and truncate inside the first field, `ingest FOLDER`, the oldest file expires, `ingest FOLDER`.
Cause: Seams::join (src/tools/ingest/seams.cc) skips the half only while the file before it is there. Nothing else doubts a
first line whose time has lost digits, though the log is known from line 2 on.
Control: the oldest file stays.
"""

import os
import time

from kit import CONTROL, Bug, cells_of, difference, rows, run


def play(scene):
    scene.start()
    logs = scene.dir / "logs"
    logs.mkdir()
    text, cut = rows(0, 200), len(rows(0, 100)) + 1
    (logs / "flows.csv.1").write_text(text[:cut])
    os.utime(logs / "flows.csv.1", (time.time() - 3600,) * 2)
    (logs / "flows.csv").write_text(text[cut:])
    scene.ingest("--fields", "ts,src,dst,port", logs)
    if not CONTROL:
        (logs / "flows.csv.1").unlink()
    done = scene.ingest("--fields", "ts,src,dst,port", logs)
    if wrong := difference(cells_of(text), scene.cells()):
        raise Bug(f"expected each of 200 rows once; got {wrong}. The rerun exited {done.returncode}: {done.said()}")
    return "each of 200 rows is stored once"


run(play)

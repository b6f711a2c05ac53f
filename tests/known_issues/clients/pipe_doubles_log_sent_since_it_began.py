"""A log with no header that comes down a lasting pipe counts twice, with exit 0, if another run sent it after the pipe began.

Promise: I10 ("Joined logs, with or without headers, send only the unsent ones"). The runs do not race: the other has ended seconds before the rows come.
Cause: Starts::learn runs only when a stream begins, and Matcher::place looks up only names in starts_.known.
Control: the other run comes before the pipe begins.
"""

import subprocess
import time

from kit import CONTROL, Bug, as_json, cells_of, difference, rows, run, until


def play(scene):
    scene.start()
    (log := scene.dir / "b.json").write_text(as_json(rows(2000, 3000)))
    if CONTROL:
        scene.ingest(log)
    reader = scene.command("ingest", "--url", scene.url, stdin=subprocess.PIPE, bufsize=0)
    reader.stdin.write(as_json(rows(0, 100)).encode())
    until(lambda: scene.acknowledged() % 1000 == 100, 30, "the first rows")
    if not CONTROL:
        scene.ingest(log)
    time.sleep(3)
    reader.communicate(log.read_bytes(), 60)
    if wrong := difference(cells_of(rows(0, 100) + rows(2000, 3000)), scene.cells()):
        raise Bug(f"{wrong}; exit {reader.returncode}: {reader.said()}")
    return reader.said()


run(play)

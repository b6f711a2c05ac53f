#!/usr/bin/python3
"""A log whose second row is another log's first line counts twice, whole, if a join with no headers of it is in the same run. Exit 0.

Promise: each row once; docs/ingest.md, "Several logs joined".
alike: from its second row on, b.csv has the cells of a.csv, which was sent in two runs, at other seconds.
chance: only that one row is equal. --control gives b.csv one more row above it.
"""

from kit import *


def play(s):
    s.start(1, "--values", "count")
    (logs := s.dir / "logs").mkdir()
    text = lambda flows: "".join(f"{START + second},10.0.0.1,10.0.0.2,{port}\n" for second, port in flows)
    write = lambda name, flows: (logs / name).write_text(HEADER + text(flows))
    a = [(0, p) for p in range(1, 6)] if "alike" in sys.argv else [(p // 5, p) for p in range(1, 50)]
    for part in a[:4], a:
        write("a.csv", part)
        s.ingest(logs)
    shared = [*a[:4], (1, 5)] if "alike" in sys.argv else a[:1]
    b = [(0, 100), *[(0, 101)] * CONTROL, *shared, *((2 + p // 10, 1000 + p) for p in range(1000))]
    own = [(0, 200), (0, 201)]
    write("b.csv", b)
    write("join.csv", own + b)
    done = s.ingest(logs)
    if wrong := difference(cells_of(text(a + b + own)), s.cells()):
        raise Bug(f"{wrong}; exit {done.returncode}: {done.said()}")
    return "every row is stored once"


run(play)

"""`ingest` sends nothing more and fails on a cluster that has room for its whole log, since it never splits a batch that gets 429.

Trigger: a node with no retention that is partly full, and a log whose batch would fit the empty node, but not the present room.
Cause: Upload::put splits only at 413. The node says "has memory only for smaller batches now" with 429, for ever, and does not
count as full. `ingest` resends the same batch, and has no flag for its size (I1, C17).
--control sends the same rows as files of 15,000, one after the other.
"""

from kit import *

FIRST, THEN = 45_000, 60_000


def hosts(first, end):
    return HEADER + "".join(f"{START},10.{i >> 16}.{i >> 8 & 255}.{i & 255},11.0.0.1,80\n" for i in range(first, end))


def play(scene):
    scene.start(rank=128, memory_mb=300)

    def send(first, end):
        log = scene.dir / f"{first}.csv"
        log.write_text(hosts(first, end))
        return scene.ingest("--patience", 75, log)

    def in_pieces(first, end):
        return all(send(at, min(at + 15_000, end)).returncode == 0 for at in range(first, end, 15_000))

    if not in_pieces(0, FIRST):
        raise Setup("the first rows did not fit")
    scene.latest()
    if not CONTROL and (done := send(FIRST, FIRST + THEN)).returncode != 0:
        stored = scene.acknowledged()
        if in_pieces(stored, FIRST + THEN):
            raise Bug(
                f"stuck at {stored} rows, though all {scene.acknowledged()} then went in as small files: {done.said()[-300:]}"
            )
        raise Setup(f"the node is full at {scene.acknowledged()}, stuck at {stored}: {done.said()[-200:]}")
    if CONTROL and not in_pieces(FIRST, FIRST + THEN):
        raise Setup("the node is full")
    return f"{scene.acknowledged()} rows"


run(play)

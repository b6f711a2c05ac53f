"""Rows in a named pipe that is made and removed while the follower waits for the cluster are lost with exit 0.

Promise: I2; ingest.md: "A pipe that is removed is still read to its end", "exits with 1 if rows may be missing".
Trigger: each job makes the pipe anew and opens it for reading and writing (`exec 3<>p`, so that it does not block), and there is an outage.
Cause: only the main loop opens a pipe, and it is busy with the old one. Watcher::let_go now passes over every pipe, also one that nobody opened.
Control: no outage.
"""

import os
import time

from kit import CONTROL, HEADER, Bug, cells_of, difference, rows, run


def play(scene):
    scene.start()
    pipe = scene.dir / "flows.pipe"
    os.mkfifo(pipe)
    follower = scene.follow(pipe)
    for job in range(4):
        if job == 1 and not CONTROL:
            scene.kill()
        if job == 3 and not CONTROL:
            scene.restart()
        fd = os.open(pipe, os.O_RDWR)
        os.write(fd, (HEADER + rows(100 * job, 100 * job + 100)).encode())
        time.sleep(3)
        os.close(fd)
        os.unlink(pipe)
        os.mkfifo(pipe)
        time.sleep(2)
    status = scene.stop(follower)
    wrong = difference(cells_of(rows(0, 400)), scene.cells())
    if wrong and status == 0:
        raise Bug(f"{wrong}; exit 0: {follower.said()}")
    return f"{wrong or 'all stored'}; exit {status}: {follower.said()}"


run(play)

"""A --moved copy on the retired machines that it was taken from still gets the live senders' rows, and they exit 0.

Promise: BA5, CO1, IN1.
Trigger: three nodes' folders are copied. Two nodes join, senders start at a new node's URL, and the first three are removed. The copy
  is tried there with --moved and `resume`. A live node restarts. In the control the copy runs on unused machines.
Cause: LineageBook::note_change gives a branch only if most of the copy's own addresses change. The original's moving away gives none.
"""

import copy
import subprocess
import time

import kit
from kit import CONTROL, FIRST_HOUR, ROOT, Bug, Cluster, need, wait_for

SENDERS, STEPS = 12, 30


def scene():
    live = Cluster(size=3)
    live.publish([0])
    live.stop()
    for i in range(3):
        subprocess.run(["cp", "-a", live.folder(i), ROOT / f"trial{i}"], check=True)
    live.start(0, 1, 2)
    need(live.await_up(), "no restart")
    for i in 3, 4:
        live.join(i)
        need(live.await_up(), "no join")
    senders = []
    for s in range(SENDERS):
        with open(ROOT / f"ingest{s}.log", "wb") as log:
            senders.append(
                subprocess.Popen(
                    [kit.NEW, "ingest", "--url", live.url(3), "--sensor", f"s{s}", "--patience", "40"],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                    text=True,
                    start_new_session=True,
                )
            )
    kit.started.extend(senders)

    def write(step):
        for s, sender in enumerate(senders):
            if sender.poll() is None:
                sender.stdin.write(
                    "src,dst,port,ts\n" * (step == 0)
                    + "".join(
                        f"10.{s}.{step}.{i},11.0.0.{i % 7},{440 + s},{FIRST_HOUR + 100 * step + i}\n"
                        for i in range(100)
                    )
                )
                sender.stdin.flush()

    def stored(cluster):
        counts = {
            row["port"]: row["count"]
            for row in cluster.ask("POST", "/v1/query", '{"group_by": ["port"]}')[1].get("rows", [])
        }
        return [counts.get(440 + s, 0) for s in range(SENDERS)]

    write(0)
    need(wait_for(lambda: stored(live) == [100] * SENDERS, 30), "the first rows did not arrive")
    for i in range(3):
        live.must(
            "members", "remove", next(it["id"] for it in live.get("/v1/cluster")["nodes"] if it["url"] == live.url(i))
        )
        live.kill(i)
    trial = copy.copy(live)
    trial.name, trial.port, trial.nodes, trial.own = "trial", live.port + (10 if CONTROL else 0), {}, {}
    trial.start(0, 1, 2, own=["--moved", "--peers", ",".join(f"127.0.0.1:{trial.port + 2 * i + 1}" for i in range(3))])
    time.sleep(2)
    trial.must("resume")
    need(trial.await_up(), "the copy did not start")
    for step in range(1, STEPS):
        if step in (21, 26):  # A URL that was silent is shunned for 20 s.
            live.kill(3 + step % 2)
            live.start(3 + step % 2)
        write(step)
        time.sleep(1)
    for sender in senders:
        sender.stdin.close()
    wait_for(lambda: None not in [sender.poll() for sender in senders], 30)
    statuses = [sender.poll() for sender in senders]
    live.settle()
    outcome = (
        f"the live cluster has {stored(live)} rows, the trial {stored(trial)}, and the exit statuses are {statuses}"
    )
    if any(status == 0 and rows < 100 * STEPS for status, rows in zip(statuses, stored(live))):
        raise Bug(outcome)
    return outcome


kit.run(scene)

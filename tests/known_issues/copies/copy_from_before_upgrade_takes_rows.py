"""A --moved trial of the folders that were copied before the upgrade takes the upgraded cluster's rows, and senders exit 0.

Promise: BA5, CO1. The fix's journal names this under Cost, but the manual and the known issues do not.
Trigger: that of moved_copy_takes_live_senders_rows, with folders copied under 0.6.0. Every process is then of the new release.
  In the control the folders are of the new release too.
Cause: LineageBook::note_change notes no branch below level 7, and the copy reaches that level only after its move.
"""

import copy
import subprocess
import time

import kit
from kit import CONTROL, FIRST_HOUR, ROOT, Bug, Cluster, need, wait_for

SENDERS, STEPS = 32, 32


def scene():
    live = Cluster(size=3, program=kit.NEW if CONTROL else kit.OLD)
    live.publish([0])
    live.stop()
    for i in range(3):
        subprocess.run(["cp", "-a", live.folder(i), ROOT / f"trial{i}"], check=True)
    live.start(0, 1, 2, program=kit.NEW)
    need(live.await_up(), "no restart")
    senders = []
    for s in range(SENDERS):
        with open(ROOT / f"ingest{s}.log", "wb") as log:
            senders.append(
                subprocess.Popen(
                    [kit.NEW, "ingest", "--url", live.url(0), "--sensor", f"s{s}", "--patience", "40"],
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
        status, reply = cluster.ask("POST", "/v1/query", '{"group_by": ["port"]}')
        counts = {row["port"]: row["count"] for row in reply.get("rows", [])}
        return [counts.get(440 + s, 0) for s in range(SENDERS)]

    write(0)
    need(wait_for(lambda: stored(live) == [100] * SENDERS, 30), "the first rows did not arrive")
    node = next(it["id"] for it in live.get("/v1/cluster")["nodes"] if it["url"] == live.url(2))
    live.must("members", "remove", node)
    live.kill(2)
    trial = copy.copy(live)
    trial.name, trial.port, trial.nodes, trial.own = "trial", live.port + 4, {}, {}
    trial.start(0, 1, 2, own=["--moved", "--peers", ",".join(f"127.0.0.1:{trial.port + 2 * i + 1}" for i in range(3))])
    time.sleep(2)
    trial.must("resume")
    need(trial.await_up(), "the copy did not start")
    for step in range(1, STEPS):
        if step in (21, 26):  # A URL that was silent is shunned for 20 s.
            live.kill(step % 2)
            live.start(step % 2)
        write(step)
        time.sleep(1)
    for sender in senders:
        sender.stdin.close()
    wait_for(lambda: None not in [sender.poll() for sender in senders], 30)
    statuses = [sender.poll() for sender in senders]
    live.settle()
    for s in range(SENDERS):
        kit.say(kit.text(f"ingest{s}.log")[-300:].strip())
    outcome = f"the live cluster has {stored(live)} rows of each sender, the trial {stored(trial)}, and their exit statuses are {statuses}"
    if any(status == 0 and rows < 100 * STEPS for status, rows in zip(statuses, stored(live))):
        raise Bug(f"expected {100 * STEPS} rows of each in the live cluster, but {outcome}")
    return outcome


kit.run(scene)

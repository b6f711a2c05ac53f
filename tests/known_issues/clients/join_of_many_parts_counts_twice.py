"""A file of 40 small exports under their headers counts twice, with exit 0 and no note, at a rerun with --portless or after the upgrade.

Promise: I1, I10, and docs/ingest.md ("sent with other flags, such as --portless ..., or that release 0.4.0 read in another way: Nothing that it had").
Trigger: the file is sent, and again with --portless. The second and sixth rows of its first five exports are ICMP.
With --upgrade, 0.4.0 sends it first, no flag differs, and those rows have nfdump's unknown time.
Cause: Matcher::start_was_chance calls resumes_later, which reads 16,384 entries ahead, before refuse_other_reading. Since 0dd6b5f each header
begins an excerpt, and Log keeps the last 32 (kMaxExcerpts in src/tools/ingest/log.cc). So Log::other_successors returns nothing, and
the part is sent as a rival log.
Control: the file has 20 exports. The rerun is then refused.
"""

import os
import sys
import time

from kit import CONTROL, START, TIDECP, Bug, Setup, run

UPGRADE = "--upgrade" in sys.argv
FIRST = (
    os.environ.get("TIDECP_OLD") or sys.exit(print("SETUP: TIDECP_OLD must name release 0.4.0") or 2)
    if UPGRADE
    else TIDECP
)


def row(k, i):
    is_odd = k < 5 and i in (1, 5)
    at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(0 if is_odd and UPGRADE else START + 60 * k + i))
    return f"{at},{1 if is_odd and not UPGRADE else 6},10.0.0.1,{40000 + i},10.1.{k}.{i},443\n"


def play(scene):
    scene.start()
    log, header = scene.dir / "flows.csv", "firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort\n"
    log.write_text("".join(header + "".join(row(k, i) for i in range(20)) for k in range(20 if CONTROL else 40)))
    if scene.spawn([FIRST, "ingest", "--url", scene.url, log]).wait(60) != 0:
        raise Setup("the first run failed")
    again = scene.ingest(*([] if UPGRADE else ["--portless"]), log)
    if twice := sum(count > 1 for count in scene.cells().values()):
        raise Bug(f"{twice} flows count twice. The rerun exited {again.returncode}: {again.said()[-200:]}")
    return f"no flow counts twice; exit {again.returncode}"


run(play)

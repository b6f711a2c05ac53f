"""`ingest` exits 0 and sends none of the rows under a further header with unknown names, if its columns are in another order.

Trigger: two exports joined in one file. The second names its columns in unknown words, and orders them otherwise.
Cause: since 5b120c8, TableFormat::parse fails the file only at a row that is an entry by the OLD header. Other rows count as
broken, or silently as zero. docs/ingest.md: "The file fails at a row under a further header whose names are not known" (I2).
--control keeps the order of the columns, and the file fails as documented.
"""

from kit import *


def play(scene):
    scene.start()
    second = rows(100, 1100).splitlines()
    header = "moment,caller,callee,door"
    if not CONTROL:
        header, *second = (",".join(line.split(",")[1:] + line.split(",")[:1]) for line in [header, *second])
    log = scene.dir / "joined.csv"
    log.write_text(HEADER + rows(0, 100) + "\n".join([header, *second, ""]))
    done = scene.ingest(log)
    stored = scene.acknowledged()
    if done.returncode == 0 and stored < 1100:
        raise Bug(f"exit 0 with {stored} of 1100 rows: {done.said()[-300:]}")
    return f"exit {done.returncode}: {done.said()[-300:]}"


run(play)

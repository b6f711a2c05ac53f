"""A file of many small exports, each under its header, is refused for good as "sent by an earlier release", which never saw it.

Promise: I1, I10, I12 ("A log like a sent one in its first entry only is sent whole"); ordinary use that worked before 0dd6b5f.
Trigger: exports of 20 rows are appended to one CSV, and `ingest` runs now and then. Two exports in a row begin with an equal flow of
one second, and over 32 more follow within the next 16,384 rows.
Cause: Matcher::resumes_later reads that far ahead, and Log keeps only the last 32 `parts_`. Log::other_names (src/tools/ingest/log.cc)
then falls back on `start_`, the top of the file, whose name is known. So Matcher::chain_for stops at the next new part.
Control: only 20 more exports follow.
"""

from kit import CONTROL, HEADER, START, Bug, Setup, cells_of, difference, run


def export(k):
    rows = [f"{START + 60 * k + i},10.0.0.1,10.1.{k}.{i},443\n" for i in range(20)]
    if k in (2, 3):
        rows[0] = f"{START + 180},10.0.0.2,10.0.0.53,53\n"
    return HEADER + "".join(rows)


def play(scene):
    scene.start()
    log = scene.dir / "flows.csv"
    log.write_text("".join(map(export, range(3))))
    if scene.ingest(log).returncode != 0:
        raise Setup("the first run failed")
    text = "".join(map(export, range(24 if CONTROL else 60)))
    log.write_text(text)
    runs = [scene.ingest(log) for _ in range(3)]
    if wrong := difference(cells_of(text), scene.cells()):
        raise Bug(f"after three runs {wrong}. Exits {[it.returncode for it in runs]}: {runs[-1].said()}")
    return "each row counts once"


run(play)

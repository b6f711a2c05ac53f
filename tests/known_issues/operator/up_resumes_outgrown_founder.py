"""`tidecp up` resumes a founder on a disk snapshot of when it was alone, which then serves a history without acknowledged batches.

Promises: C21 (outgrown founders and old disks start no second history; where two meet, a node stops), C2, B7, B10.
Trigger: `up --nodes 1` has grown to three. After a reboot node 0 has an old disk snapshot (one of three), and `up` is started
before the two that joined. The control has the current disk.
Cause: the fix for K1 makes a lone voter wait for the operator's word, but `up` gives that word itself (`lone` in
Mandates::check_resumable), so the 2.7 s timer decides as before. The resume renames the cluster, so the histories never meet.
"""

from kit import *


def play(scene):
    up = scene.up("up", 1).go()
    folder = up.dir / "node-0"
    send(up.urls, "alone", range(3))
    up.stop()
    copy(folder, scene.root / "snapshot")
    up.go()
    others = []
    for count in (2, 3):
        others.append(scene.joiner(f"joined-{count}", up.urls).start())
        need(all_up(up.urls, count), "a node did not join")
    send(up.urls, "grown", range(10))
    for node in others:
        node.kill()
    up.stop()
    if not CONTROL:  # A disk snapshot keeps inodes and their times, so the empty seal files stay as they are.
        for file in folder.iterdir():
            if not file.name.startswith("seal"):
                file.unlink()
        for file in (scene.root / "snapshot").iterdir():
            if not file.name.startswith("seal"):
                copy(file, folder)
    shutil.rmtree(scene.witness)
    up.start().ready(8)
    for node in others:
        need(node.start().answers(), "a node did not start")
    time.sleep(10)
    version = need(try_send(up.urls, "late", [0], 30), "node 0 takes no batch")
    if covered(version, "grown") != set(range(10)):
        raise Bug(
            f"expected every batch; node 0's confirmed latest covers {version['covers']}. All three run: "
            f"{all(p.runs() for p in [up, *others])}. The joined nodes answer a batch with {put(others[0].url, 'other', 0, timeout=25)}"
        )
    return "one history, with every batch"


run(play)

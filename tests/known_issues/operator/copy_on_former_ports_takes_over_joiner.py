"""A copied DIR on the ports that it was copied from takes over a later member of the original, which loses acknowledged batches.

Promises: O18 (a copied DIR resumes by itself, on any ports, beside the original), C21, B7.
Trigger: `up` with a fourth node that joined, and leads. DIR is copied. The original goes on at other ports, and the copy starts on the
former ones. In the control the copy has new ports too.
Cause: Addresses takes a folder for a copy only if its own address has changed. So the copy calls node 3, with the same id.
"""

from kit import *


def lead_from(scene, original, joined):
    """Pauses each other leader until it is replaced."""
    urls = original.urls + [joined.url]
    for _ in range(15):
        leads = need(until(lambda: leader(urls), 20), "no leader")
        if leads == joined.url:
            return
        pid = next(node["pid"] for node in original.nodes if node["url"] == leads)
        os.kill(pid, signal.SIGSTOP)
        until(lambda: leader([joined.url]) not in (None, leads), 20)
        os.kill(pid, signal.SIGCONT)
        time.sleep(1)
        need(all_up(urls, 4), "the nodes did not come up")
    raise Setup("node 3 never led")


def play(scene):
    first = scene.up("original").go()
    joined = scene.joiner("joined", first.urls).start()
    need(all_up(first.urls, 4), "node 3 did not join")
    send(first.urls, "early", range(5))
    first.stop()
    joined.kill()
    twin = scene.up("copy", port=None if CONTROL else first.port)
    copy(first.dir, twin.dir)
    original = scene.up("original").go()
    joined.start()
    urls = original.urls + [joined.url]
    need(all_up(urls, 4), "the original did not come back")
    lead_from(scene, original, joined)
    feeds = {f"to-{i}": Feed([url], f"to-{i}") for i, url in enumerate(urls)}
    time.sleep(2)
    twin.start().ready(20)
    time.sleep(5)
    sent = {producer: feed.stop() for producer, feed in feeds.items()}
    leaked = (get(twin.urls, "/v1/producers?prefix=to-", timeout=4) or {}).get("producers")
    resumed = twin.manifest()
    twin.stop()
    version = try_send(original.urls, "last", [0], 20, timeout=4)
    best = version or get(original.urls, "/v1/versions/latest?allow_stale=true") or {"covers": {}}
    missing = sum(len(seqs - covered(best, producer)) for producer, seqs in sent.items())
    if not version or missing or leaked or not resumed:
        raise Bug(
            f"expected two separate clusters; the copy {'got' if resumed else 'never got'} ready, and {'took' if leaked else 'shows none of'} the "
            f"original's batches. With the copy stopped, the original {'publishes' if version else 'publishes nothing for 20 s'}, and its "
            f"latest version lacks {missing} of {sum(map(len, sent.values()))} acknowledged batches. It said: {original.said()}"
        )
    return "the two are separate"


run(play)

"""A busy spell takes the only pinned list out of the ledger for good, though it fits. Without a quorum it then gets 503 with allow_stale.

Promise: O15 (without a quorum "`allow_stale` still reads what live nodes hold"), C9. A variant of pinned_findings_need_a_quorum_and_block_latest.
Trigger: one version with 300 scans is pinned. Then 2,000 scans go on through some surveys, with no other pin. Two nodes of three are killed.
Cause: State::choose_listed_versions (src/cluster/ledger/state.cc) counts the unpinned versions of the last 10 s against the pins' 64 MiB, and
gives up pinned lists, however small, until none is left. Nothing lists them again. Each failed read still holds a thread of Work::kList for 6 s.
`--control` leaves out the 2,000 scans.
"""

from kit import *


def scene():
    c, rng = Cluster(3, rank=2), np.random.default_rng(1)

    def scan(seq, scanners, hosts):
        src = np.repeat(np.arange(scanners), hosts)
        body = binary_body(
            0x0A000000 + src,
            0x0B000000 + rng.integers(0, 1 << 20, len(src)),
            445 + 0 * src,
            FIRST_HOUR + 3600 * seq + 0 * src,
            1 + 0 * src,
        )
        need(wait_for(lambda: c.put(0, "feed", seq, body, 30).ok, 60), "no acknowledgement")
        need(
            wait_for(
                lambda: (
                    (r := c.get(0, "/v1/versions/latest/findings?limit=1")).ok and r.json()["surveyed_batches"] > seq
                ),
                60,
            ),
            "no survey",
        )

    scan(0, 300, 300)
    version = need(
        wait_for(lambda: (r := c.post(0, "/v1/versions/latest/pin?seconds=3600", 30)).ok and r, 20), "no pin"
    ).json()["version"]
    for seq in range(1, 10):
        scan(seq, 300 if CONTROL else 2000, 300 if seq == 1 else 10)
    time.sleep(15)
    c.stop(1, 2)
    time.sleep(3)
    need(c.get(0, "/v1/versions/latest/findings?allow_stale=true").ok, "the latest findings cannot be read")
    if not (reply := c.get(0, f"/v1/versions/{version}/findings?allow_stale=true", 30)).ok:
        raise Bug(f"the pinned findings got {reply} after {reply.end - reply.start:.0f} s")
    return "the pinned findings were read"


run(scene)

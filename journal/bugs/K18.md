# K18

**Found by:** a soak on real processes, and then a trap in the simulation. That trap had been weakened from half of the packets to a quarter (T3).

**How it showed:** After a power loss every voter is needed, so nodes that lost half of their packets, or had cut links, blocked the cluster until `resume`.

**Cause:** At such loss a connection carries only a few messages before it stalls. The election and the first commit took several exchanges with every voter, each over one connection.

**Fix:** The rule of agreement is as it was. Only the delivery changed:

- A node that has waited 5 s to become sound sends each request through up to eight other members too, and the answers come back the same ways (`consensus/relay.cc`).
- Until its first commit, such a leader puts all that a follower may lack into every message, so any one that arrives is enough (`consensus/feed.cc`).

With 4 lossy nodes of 9 at 50%, 200 simulated reboots published after 35 s in the median, and 79 s at worst.

**Tests:** `Reboots.NodesThatLoseHalfTheirPacketsOnlyDelayTheCluster` and `Reboots.CutLinksThatNoLeaderCouldAvoidOnlyDelayTheCluster`.

**Cost:** Up to nine times the control messages during such a wait.

**It stayed open above 64 nodes in 0.5.0.** No copies were sent there, since an ordinary election of hundreds outlasts the 5 s and would have them all dial further peers.

Copies to only those peers that had been silent for two elections were tried in the simulation, with one or two seeds each, and left out. With cut links, 70 nodes then published after 58 to 100 s, but 200 not
within 400 s, even with copies through all members. With lossy nodes, 70 took about 40 s in place of 244, but 200 took 200 s in place of 94. And while a third of 200 nodes were still off, the control traffic doubled.

**Wrong guesses:** Longer waits alone: with 256 s, 3 reboots of 25 published within 300 s. And copies only while a peer was silent, with no repeated entries: the third reboot failed.

**How it ended.** Two changes, both to delivery alone. Each row is the seconds until a version, with four of nine nodes at 50% loss, over 120 simulated reboots.

| | Median | 90th percentile | Worst |
|---|---|---|---|
| As above | 36 | 50 | 87 |
| Four times the patience for the canvass and the vote (not kept) | 33 | 44 | 101 |
| **Each copy takes a random lane** | **12** | **15** | **20** |

I guessed that the tail came from elections that gave up too soon, and was wrong. A node had one control connection to each carrier, and at that loss it is stalled or
broken most of the time. The other three lanes are idle without a leader.

In a wide cluster, copies now go only to the peers that leave a request unanswered, and a step shares 32 of them among all such peers. So a third of the cluster that is still off
adds no more than that. The carrier by which a peer last answered is always used again, which the earlier try lacked: each phase of the election had to find it anew.

| Simulated reboots | Before | Now, seconds |
|---|---|---|
| 65 nodes, two of which hear one node each | None within the test's 90 s | 17, 20, 27, 21 |
| 200 such nodes | None within 400 s | 49 |
| 70 nodes, four of them at 50% loss | 244 | 12, 13, 10 |

The test is `Reboots.CutLinksOnlyDelayAWideCluster`.

The shift in timing showed a rare race, once in 600 seeds: of four resumes at once, one came just after its node had voted for another, and deposed the winner. That node then had the best log and no mandate.
A resume now waits for the outcome of its node's last vote.

**A tail that was left.** Another shift in timing gave one reboot of over 90 s. A leader with lossy links stopped its copies at its first commit, and stepped down before a majority had heard of it. The next election
then needed every voter again. It now goes on until a majority says that it is sound. Of 300 simulated reboots since, the worst took 20 s.

**On real processes,** `tests/failures/test_bad_links.py` reboots 9 and 65 nodes behind cut links, and with four at 50% loss.

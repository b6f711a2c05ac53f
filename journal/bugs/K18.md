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

**Still open above 64 nodes** (`Reboots.DISABLED_CutLinksOnlyDelayAWideCluster`). No copies are sent there, since an ordinary election of hundreds outlasts the 5 s and would have them all dial further peers.

Copies to only those peers that had been silent for two elections were tried in the simulation, with one or two seeds each, and left out. With cut links, 70 nodes then published after 58 to 100 s, but 200 not
within 400 s, even with copies through all members. With lossy nodes, 70 took about 40 s in place of 244, but 200 took 200 s in place of 94. And while a third of 200 nodes were still off, the control traffic doubled.

**Wrong guesses:** Longer waits alone: with 256 s, 3 reboots of 25 published within 300 s. And copies only while a peer was silent, with no repeated entries: the third reboot failed.

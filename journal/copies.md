# A copy is another cluster

## The problem

A copied folder has its cluster's id, and the addresses of all its members. `--moved` overrode the founders' addresses inside each process, and nothing else.
So a copy called any later member of the original, a node that joined the copy called all of the original, and each took the caller for its own.
After a restore in place, the undone history could also outvote the restored one.

## The rules

1. **A copy at another address calls only the peers that it is given** (`consensus/addresses.cc`). It is a copy if its own address is not the one in its log, and its
   disk is damaged, or was moved and has no witness. It then counts as damaged, so a clone of whole disks needs a resume too.
2. **A resume commits where everybody is.** Those present say so themselves. An absent member of a copy gets the address in `--peers`, or none.
3. **A resume commits a new id.** The log keeps the last 48, its *lineage*. A node takes requests only under its committed id or a later one of the same lineage.
   So a node that missed the resume can be caught up, and cannot stand or lead against it. It is admitted only if it has the listed address, or its own log has that and the member's last boot.
4. **Any other new address is committed by the leader**, which learns it from that node's acks.
5. **A node that is heard at its listed address keeps its place** (`env/os/tcp_network.cc`). Another caller in its name is turned away, unless it is a later incarnation.
   So is a caller from an address that the member has left, if its log is from before that.
   A copy at the original's former addresses learns so that it is one, and its resume clears the address of the member that told it.

## Choices

| We chose | Over | Because |
|---|---|---|
| A new id at every resume | Only after a restore by copying | Rebooted disks may be snapshots, and the undone history may then have the higher terms as well. |
| A list of former ids | A counter of resumes, or a leap of the term by the clock | An undone history can have had more resumes than the restored one, and clocks may be wrong. |
| A list of former ids | A new id that has half of the old one in it | A node that is away for two resumes must still rejoin by itself. |
| Messages bear the newest id in the log, and are judged against the committed one | One id for both | Nodes learn of the commit at different times, and a resume that is cut short may be undone. |
| A separate message shows the lineage, to peers that have not answered under the new id | A lineage in every message | Appends stay as they were, and 0.4.0 ignores the new kind. |

## What it costs

- A resume renames the cluster only if all who are present run this release. An absent node of 0.4.0 is turned away until it is upgraded.
- Disks that are moved to new addresses need `tidecp resume`, where 0.4.0 went on by itself.
- A node that has missed more than 47 resumes, or has resumed another history, is turned away until its folder is emptied.
- The model in `spec/` has no ids. They only make nodes drop messages, which it allows anyway.

## The files of a node's folder in 0.6.0

| File | Holds |
|---|---|
| `control-a`, `control-b` | The control log: a snapshot and the records after it. A new snapshot starts the other file. |
| `log-ERA-RANDOM` | This node's fragments of stripes, or of checkpoints and pinned versions. A file only grows, and is deleted whole. |
| `cells-CHECKSUM-SIZE`, `.part` | A cache of a sealed file, or with the suffix a table and some of its chunks. They are never synced, and need no backup. `cells-draft-N` is being written. |
| `object-ID`, `object-ID.part` | This node's fragment of one large object. It loses the suffix once it is whole and synced. |
| `history-draft-RANDOM` | A sealed file on its way into a pack of the history. It is deleted then, or at the next start. |
| `pinned-N` | A cache of the rows of a pinned version, often as a patch on another such file. They are deleted at each start, and need no backup. |
| `delivered-N` | The entries that this node routed since the last save, by receiver. They shorten a recovery, are kept only while the disk has ample room, and go at a restart. |
| `model-N` | This node's rows of the last few versions, each as a patch on the one before. They spare a refresh after all nodes restart. They are synced every 2 s, and need no backup. |
| `audit-changes-N`, `audit-queries-N` | The [audit log](../docs/access.md) of this node. Each start begins new files. |
| `memory` | Left by 0.5.0. It is not read, and may be deleted. |
| `staleness` | For each readable version, a reading of the machine's clock at which it lacked nothing. It is never synced, means nothing after a reboot, and needs no backup. |
| `node-id-N` | Its name ties the folder to one node. After `--join` it holds the address that was given that id. |
| `joined-CHECKSUM` | Empty. The folder is known to be of the cluster at these `--join` URLs, so they are not asked again. A founder's has the checksum of no URLs. |
| `heard-of-N-TERM-INDEX` | Empty. Node N, which this folder does not know as a voter, has called with a newer log. It goes when the node has caught up. |
| `peers-CHECKSUM-INDEX` | Empty. The node has caught up with this `--peers` and `--moved`, so they tell of no further [move](../docs/operations.md#moving-a-cluster). It counts once the log is committed up to INDEX. |
| `boot-ID` | Empty. This folder has run that boot, which the others may have committed without it. It keeps the last two. |
| `generation-N` | Empty. A control file of this generation was synced, so a folder whose newest is older is damaged. |
| `seal`, `seal-INODE-TIME` | Empty, and made anew at each start. The second name records the first one's inode and time of birth (or of change, where the file system keeps none). A record that does not match shows that the folder was copied or restored. It is then [damaged](../docs/guarantees.md#when-the-cluster-goes-on). |

A node leaves files with other names alone.

The node's [witness](../docs/troubleshooting.md#the-witness) lies outside the folder, and is never backed up. It is named after the folder's path, the cluster's name and the node's id.
It holds the kernel's boot id, the checksum that ends the control log, whether the node was sound, and the generation.

`tidecp up` keeps `node-N/` and `node-N.log` for each node, `founded-with` (the number of nodes and
the first port), `moved` once it has run on other ports, `node-N.company` while that node knows of another voter, and `cluster.json` (for each of its nodes that is a member: `url`, `pid`, `dir` and `argv`).

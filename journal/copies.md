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

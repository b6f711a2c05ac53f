# Agreement by counting

## The problem

Releases up to 0.3.0 let a cluster with no caught-up majority go on by a [poll](consensus.md#the-poll), which left a silent voter out after 8 s.
A restarted node could not tell an intact disk from an old one, so the wait was a guess. Each review found another history in which the guess
lost an acknowledged batch, and each got its own remedy: speaking turns, fetched logs, recent votes. Then four more were shown on real
processes, none of which 100,000 simulated seeds had met:

| History | Why it lost batches |
|---|---|
| A replaced machine comes back | It still voted under its id. |
| Founders come back empty or copied after the cluster grew | Empty nodes founded a cluster by themselves. |
| Such a fork meets a sound node, which restarts | The commit index was not stored, so the restart forgot what it had refused. |
| One node has an old disk while another is cut off | The poll's wait ran out. |

## The rule

It is the restart-rollback model of Dinis and others. A quorum is more than half of all voters, each of them sound, or else every voter, with
at most f visibly damaged (`consensus/quorum.cc`). Elections, commits and barriers all call that one function. The first kind is plain Raft
among disks that have forgotten nothing. The second includes a true holder of every commit, unless more than f went back.

By itself the rule would make every restart of a majority wait for every node. The *witness* removes that: after each sync the log's chained
checksum goes to a file in tmpfs, which a restart keeps and a reboot does not. It costs one `pwrite` a sync. A failed write stops the
node, because a stale witness would vouch for a rollback to its own time.

The poll, the turns, the speeches and the fetching of logs are deleted (cdefa9a). The code did not shrink: outside its tests, `consensus/` lost 700
lines and gained 1,079, most of them for `init`, `resume`, the witness and the old file format.

## What it costs

Five processes on one busy machine, seconds until a batch is acknowledged, median and range of seven, at cdefa9a.
The command is `python3 bench/restart_times.py build/tidecp --repeats 7`.

| Event | 0.3.0 | Now |
|---|---|---|
| The leader and one more are killed | 1.15 (0.92-3.22) | 1.14 (0.99-1.26) |
| All restart | 2.14 (1.99-2.46) | 1.05 (0.97-1.42) |
| Three of five restart, and two stay away | 11.24 (9.37-12.48) | 3.27 (1.11-4.49) |
| All reboot | 2.17 (1.93-2.23) | 2.14 (1.96-2.24) |
| Three of five reboot, and two stay away | As two rows up | Until they return, or `tidecp resume` |

The last row is the price. It also falls on a power loss after which one node has a very slow disk or loses half its packets. Two
simulated traps demanded progress there, and now demand it only after a restart of the processes.

## What the first design got wrong

The design was reviewed on paper first. A model (`spec/agreement.pml`) and new fault tests, written beside the code, found these. All but the last three were fixed before any code landed.

| We had | The history against it | Now |
|---|---|---|
| Only `--replace` raises an incarnation | A machine is paused, and an empty folder runs under its name and is welcomed. The first wakes with a good witness, and both count. | Every node that is not sound comes back as a new incarnation. |
| A change of one voter needs no joint quorum, as in Raft | {A, B} adds C, and commits on A and C. A reboots from a snapshot, and every voter of {A, B} elects. | Both memberships decide until the change is known to be committed. |
| Every voter means an answer from each | Nodes that are rolled back and repaired one at a time each answer a stale candidate. | The boots must have been alive together: at the canvass, or before the entry or beat that they echo. |
| The witness remembers damage | A reboot then turns damaged into unproven. | The log stores it too. |
| An operator's word covers the nodes that were present | One of them commits with an "absent" node, is wiped, and completes the resume. | It covers the boots that were present. |
| Only an addition needs both memberships. We had proved it for commits. | A leader appends a removal and pauses. The others commit, one is rolled back, and every voter of the smaller membership *elects*. | Removals and elections too (6e8b28c). |
| Rot in either file means damage | The repaired log began again at generation 1, below the rot, and every reboot found it damaged. | The next file's generation passes the rot. |
| `init` need not listen, since the operator says so | A founder is imaged again, and its script runs `init` before the leader has dialled it. | It listens like any quorum that is not sound. |

The first remedy made the design smaller. We had planned a replacement as two entries, with the seat vacant in between. But a new incarnation is
given by an entry that commits without that seat, or by every voter, and that already is a quorum of both memberships. So a replaced machine, a
wiped disk, a reboot and a return after `resume` are one mechanism (`Leader::grant_seats`).

A voice with a lower incarnation counts as unproven, and not as damaged. We rejected the stricter choice on paper: a new leader can raise the number
of a node that is just becoming sound, and a few of those would look like more than f damaged disks for ever. Instead the network lets only the
address in the newest configuration speak for a seat.

## A timer that stayed

We deleted the listening at boot with the other timers, and 8 of the first 1,000 simulated seeds failed. Three nodes grow to seven, and all reboot, the three from
snapshots of their time. They are every voter that they know of, and elected before the other four had spoken. No count can see that, but they were not even cut off.
So a quorum that is not sound waits for two election timeouts from the boot, and a node that is not sound backs no log worse than one that it has lately heard of from
a stranger. This timer only ever delays. It is why a reboot of all takes a second longer than a restart.

If they are cut off, there are two histories. The commit index is now stored with each write, and a snapshot lists the first entry of its latest 4,096 terms.
So a node can tell another history from its own, also after a restart and when either has become a snapshot, and it stops instead of taking it.

## Founding and resuming are one thing

Both are a *mandate*: the operator's word that those present may decide, whatever their disks are like (`consensus/mandates.cc`). The best log among them stands, and
all of them must vote and store. The leader serves only once a sound majority exists, so a power loss just after `init` does not find most founders still marked empty.

- A resume raises the term by 2^24 elections. Then no absent node's log is better, and an absent node can rejoin by itself with no rule against it.
- Version numbers jump by one to two billion, and to at least the Unix time in milliseconds. A fixed jump would give two restores of one backup the same numbers.
- `up` resumes by itself only if every folder is a copy. With two emptied and one that lags, it would have dropped batches on nobody's word.
- A resume brings back no fragments. With two of three folders emptied, the cluster acknowledged again and never published. The command now says so.

## Left open

- A stall in a change of voters, and a node with a new address that was turned away, were open in 0.4.0. See [K15](bugs/third_voter_and_wiped_leader_stop_cluster.md) and [K16](bugs/moved_node_crash_is_turned_away.md).
- Each group of nodes that returns from a reboot costs one entry that lists all members, about 30 KB at 1,000 nodes by estimate. No real cluster of that size has run this rule.

## The switch

`--trust-rebooted-disks` takes a disk that was sound, and shows no damage, for sound with no witness. It gains the last row of the table above, and makes a reboot as quick
as a restart. It is off because one restored snapshot can then lose batches, as in plain Raft.

## The time of listening had too little slack

A node that is not sound listens before it counts on every voter, in case the cluster has outgrown its disk. That lasted two timeouts, or 1.8 s, and a sound node stands within 1.4 s of its start.
A change elsewhere shifted the simulation's timing, and one seed then had two reverted founders elect each other. Of the three newer nodes only one knew that it voted. It was first heard 2.0 s
after the founders had started, and 0.15 s too late. Neither history overwrote the other, as designed, but a node had to stop. No other seed of 1,200 failed. A node now listens for three timeouts,
which adds 0.9 s to a start after a power loss. It is still a timer: the case cannot be seen by counting.
Since then a lone voter no longer relies on it, and a stranger is never forgotten: see [which rollbacks can be seen](unseen-rollbacks.md).

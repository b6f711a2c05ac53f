# Checking the promises from outside

[The last section](#the-checks-in-060) has the checks and the newest results. This is what came before them, newest first.

## Cursors, sites and events

The recorder gained `sensors.py`. Two collectors race for each log with different rows, so the cursor shows whose batch was stored. One address scans from every site, and every site has a host
that would be a scanner if sites were merged. The record keeps a batch with its hosts as the cluster should label them, so the old checks of cells and resends cover sites unchanged.
Forgetting broke the checker's assumption that coverage grows. It now puts back what a version may leave out, and any other loss still shows.

| Commit | Run | Batches | Outcome |
|---|---|---|---|
| d2c9c34a | Soak, 5 nodes, seed 3 | 2,795 | The checker was wrong: it set aside a batch that was admitted just before its log expired |
| d2c9c34a | Soak, 5 nodes, seed 6 | 6,636 | **Scans got no event.** Each new attempt began the surveys' timers anew, so in a rolling restart and the faults after it none came for 41 s. Fixed in c13a2ba0 |
| 4f25660c | Soak, 3 nodes, seed 22 | 6,122 | Six events changed their `version`, which a resume had skipped. That is meant, as for an acknowledgement. The manual now says so, and the check allows only that |
| 4f25660c | Soak, 5 nodes, seed 21 | 6,057 | Held |
| 4f25660c | Bulk soak, 5 nodes, seed 23 | 1,112 | Held, but freshness reached 127 s in `wiped_behind_a_cut`, at a load average of up to 139. With two nodes cut off, two versions came in 42 s. Batches later got 429 for 30 s, while the one node with their data was barred |
| 4f25660c | An upgrade from the real 0.5.0, 5 nodes, 14 faults | 2,226 | Held |
| 6b26dce3 | Soaks, 5 nodes with seed 31, and 3 with seed 32 | 12,064 | Held |
| 6b26dce3 | An upgrade from the real 0.5.0, 3 nodes | | **A pinned version was lost.** One node was upgraded, a second was wiped and upgraded, all were listed as `up`, and the first was then wiped. Either release alone keeps the pin. `State::must_rewrite` counted only the workers' fragments, and no standby's. Fixed in cb4b443f |
| cb4b443f | Soak, 5 nodes, seed 35, and an upgrade of 5 nodes with 19 faults | 4,861 | Held |
| cb4b443f | The upgrade of 3 nodes again | | **Stopped: the nodes were not all `up` within 120 s** after one went back to 0.5.0 with an empty disk, while a pin was held. Our guess is that 0.5.0 then computes, and does not count the standby's fragment. Whether the pin survived was not checked |

`ingest` was compared with 0.5.0 on 300 random scenes of prefixes and joins. On 9f1bd10d a table that came again with a header among its rows counted twice, with exit 0. On ccf9df48 nothing that 0.5.0 got right counted twice.
Six scenes that 0.5.0 refused still did, each with a part of a join that had no headers. Rotating logs with killed followers, wiped nodes and an upgrade were exact in all five runs.

## The results of release 0.4.0

Every check held in these runs of release 0.4.0, with TLS and retention, on busy virtual machines with AMD EPYC processors. Each of the nine machines had two cores, and
ran a node of a light and of a bulk cluster. 

| Run | Faults | Acknowledged batches | Versions with exact cells | Worst freshness |
|---|---|---|---|---|
| The soak, `--soak-seconds 600` | All 24 kinds | 12,034 | 715 | 34 s |
| The soak, `--soak-seconds 480 --soak-scale bulk` | All 24 kinds | 2,445 | 1,255 | 26 s |
| Nine machines, `record --seconds 480 --batches-per-second 8 --future-rows` | The upgrade from 0.3.0, power loss, a partition, wiped and old disks, `resume`, a rolling upgrade, a replaced machine | 3,823 | 1,439 | 21 s |
| Nine machines, `record --seconds 480 --batches-per-second 5 --batch-entries 30000 --bulk 7000000` | The same | 2,392 | 1,186 | 22 s |

The worst times on nine machines include the wait for `resume`. In the rolling upgrade the worst was 2.7 s. The light runs' refitted versions had at least
0.999 of the best refit's fit. A version that 0.3.0 published has its fields in another order after the upgrade, and has no findings, so the check of the upgrade allows both.

Longer soaks ran shortly before the last changes of release 0.4.0. Each figure is the median over a third of the run, for all nodes together.

| `--soak-seconds`, and other flags | Memory, MiB | Disk, MiB | What grows |
|---|---|---|---|
| 3600, `--soak-scale bulk` | 488, 493, 508 | 88, 93, 96 | |
| 3650 | 355, 386, 405 | 62, 73, 85 | The control log, which keeps [a digest for each batch](../docs/api.md#resends) up to a limit that an hour does not reach |
| 2400, `--soak-scale bulk --soak-episodes lossy_network`, so that no node restarts | 741, 999, 1,132 | 93, 104, 104 | In 0.4.0, the gaps that the kernel fills in large pages. [A node now bounds them](bugs/K23.md) |

### Not checked from outside
## Soaks of an hour

No earlier soak had lasted more than 2,100 s, and in the light ones memory and disk still rose. We had guessed that the control log was the
cause. That was only part of it. This time a second process sampled each node's anonymous memory and each kind of file every 5 s. It also ran soaks in
which no process restarts, since a restart hides a leak.

Memory and disk are medians over each third, in MiB, for all nodes. Up to three soaks shared a machine of 8 cores, so their freshness says little.

| Commit | Soak | Batches | Versions | Memory | Disk | Checks |
|---|---|---|---|---|---|---|
| 4a47001 | Light, 3,900 s, seed 202: 235 episodes | 78,067 | 4,815 | 419, 477, 546 | 63, 93, 114 | Held |
| 4a47001 | Bulk, seed 201 | | | | | **Stopped after 170 s**, by the unsynced fragments. A second run stopped after 17 minutes, by the removed contact |
| 4a47001 | Bulk, network faults only, seed 203 | | | | | **Stopped after 9 minutes**, by the barred node. It held for 700 s on b2df5a6 |
| 4a47001 | Bulk, 3,300 s of 3% loss, seed 204 | 16,489 | 4,762 | 456, 499, 524 | 91, 104, 102 | Held |
| b350fad | Bulk, 3,700 s, seed 205: 205 episodes. The test synced the folders that it rolled back | 18,526 | 7,526 | 376, 365, 377 | 89, 96, 98 | Held |
| b2df5a6 | Light, 3,650 s, seed 207: 209 episodes | 72,828 | 3,687 | 355, 386, 405 | 62, 73, 85 | Held |
| 84e9a6a | Bulk, 3,600 s, seed 208 | 18,009 | 8,516 | 488, 493, 508 | 88, 93, 96 | Held |
| 84e9a6a | Bulk, 2,400 s of 3% loss, seed 209 | 12,004 | 4,637 | 741, 999, 1,132 | 93, 104, 104 | Held |

The release's code is that of e783e68. It held in the manual's four runs, with the seeds 242, 243 and 241. The same runs held on 519cb80, and those on nine machines on b2df5a6 too.
`build/simulate` passed 45,000 seeds on a45b7f0. On 60844e8 it failed 4 of 36,000, of which [three were then mended](simulation.md).

### What they found

| Fault | How it showed | Fixed in |
|---|---|---|
| **A node trusted fragments that it had never synced.** The control log synced its files at a start, and the shelf did not. | A folder was restored by copying, and its node was listed as `up`. A power loss 11 s later cut three files short. With two more nodes away, no version came again. The manual's restore from a backup had the same gap. | f5aeca5 |
| **A tiny tensor's tiles piled up.** Hot tiles were cut, but none was joined under 12,288 cells a node. | For a steady 15,000 cells the checkpoint grew from 0.5 to 5 MB. Its bytes were one position repeated, which is a tile's sample of arrivals. There were 364 tiles at first, and 2,499 after 45 minutes. | a98a0f3 |
| A sound node stayed out for 120 s after its links had healed. | Each partition was blamed on the root, even one with no majority, and its bar doubled. | 006e211 |
| The demo listed 2,104 beacons, where 4 are planted. | A scan that repeats each hour was a beacon for each of its targets. | 416d92a |
| A node that had joined could not return with an empty disk. | Its only contact had been removed. | Not fixed. The manual says to give several, and the tests keep them current. |

The soak's own test of growth passed the run with the piling tiles: it allows a quarter from the middle third to the last, and slow linear growth stays
under that. Only the sizes by kind of file showed it.

Two rises remain. A control file holds up to 1 MiB of log before its first snapshot, and each of the two keeps 2 MiB spare, which takes a light
load a quarter of an hour to reach. After that it grows with the batches' digests and the ended findings, which have limits.

And since the allocator has one arena, a small busy node's resident memory climbs. In steps of five minutes, five nodes held 586, 755, 899, 972, 1,033, 1,104, 1,123 and 1,147 MiB,
so it had not quite stopped after 40 minutes. One of the allocator's settings changed afterwards (60844e8), and this was not run again. On one such node jemalloc had 61 MB allocated and counted 121 MB as resident, where the kernel counted 204. We took it for a leak, but a second
reading, 90 s later, had 63 MB. The rest is probably the kernel filling the gaps in large pages.

### Tests that had become weaker

When the timed poll went, four tests of a power loss were changed to restart processes, since a reboot now needs every voter. `reboot_test.cc` and the
episode `old_disk_after_a_blackout` have them again, as far as the rule allows.

| 0.3.0 demanded, after a power loss | Now |
|---|---|
| A candidate that cannot win silences no other | The same, with every voter present |
| Progress in 40 s, with one disk at up to 8 s a sync | Progress in 40 syncs of that disk: 8 s took 161 s. Or in 20 s once it is stopped and the operator resumes |
| Progress with 50% loss at four of nine | Progress with 25%. With 50%, in 20 s once they are stopped and the operator resumes. While they run, `resume` can fail for 20 s |
| Progress with an old disk that is cut from the holders of the best log | Only after `resume`, since those holders cannot reach every voter. The record holds |
| A first leader whose syncs take 200 s founds the cluster | One at 2 s does. At 8 s founding took 1,419 s, and at 200 s the node must be started again |

The check of unknown staleness had also been loosened, to excuse nodes that joined after the batch. It counted those that joined after the read too, so in a long
soak it excused almost anything. It now counts only the joins between the two.

### A new user on a minimal Debian 12

In a root made by `debootstrap --variant=minbase`, a clone ran `./dev demo`, `./dev package` and the README's commands with nothing installed by hand. `./dev test` was not run there.
A second such root took the package with `apt`. With systemd and a kernel added, it booted under emulation, and one node followed the manual with TLS: `init`, `ingest`, a restart,
SIGKILL, a reinstall, backup and restore, a reboot and removal. All worked on two rows. Emulated vector instructions are so slow that 20,000 rows had no version within 20 s.

## The first check of 0.4.0

The old recorder's bins held a few thousand cells. A bin is saved by itself only from half a million cells a node, so no record had ever
reached a sealed bin or an overlay. The bulk load keeps a recipe for each batch in place of its rows. A digest is a sum over entries, so the
checker can still rebuild every version's, and judges 88 million entries in under three minutes. The nodes' logs showed overlays of 1 to 5 MB.

| Commit | Run | Batches | Versions | Result |
|---|---|---|---|---|
| 4827083 | The soak, 480 s, seed 71: 34 episodes of 21 kinds | 9,950 | 2,328 | Held |
| 4827083 | Nine machines, 330 s, seed 105, from 0.3.0: light; bulk | 2,630; 1,643 | 1,287; 718 | Held, but for the order of fields |
| 3c901a1 | The soak, 1,050 s, seed 61: 69 episodes of 21 kinds | 21,115 | 2,979 | **One page of a host's cells was old** |
| 3c901a1 | The bulk soak, 540 s, seed 62: 30 episodes of 21 kinds | 2,742 | 1,025 | Held |
| 3c901a1 | Nine machines, 560 s, seed 104, from 0.3.0: light; bulk | 4,463; 2,786 | 2,727; 1,596 | Held, but for the order of fields |
| 3c901a1 | `test_forgetting.py`: 410 through three lost disks | 2,050,000 | | Held |
| e5261e3 | Nine machines, 420 s, seed 103: a machine destroyed and replaced, three wiped again and again, wrong clocks | 3,349; 2,096 | 1,172; 942 | Held |
| 8bea5b0 | Nine machines, 590 s, seed 102: four wiped and then four others, lossy links, slow disks, power loss in a recovery | 4,697; 2,935 | 2,114; 1,455 | Held |
| 0aa06f7 | The soak, 2,100 s, seed 22: 18 kinds, without joins, replacements or bad links after a power loss | 41,891 | 8,776 | **One page of a host's cells was old** |

A record that spans the upgrade was judged without 0.3.0's findings and its acknowledgements' `outside_window`, which it lacked. 0.3.0 also
stored rows from the future, so four resends rightly said that none was left out. The checker flags those.

### What it found

| Fault | Cause | Fixed in |
|---|---|---|
| No leader for 120 s after a power loss, with 25% packet loss at four of nine | Every voter had to answer within one short canvass. The simulation's trap for this had been changed from a power loss to a restart. | 86ce78a. Publishing then resumed in 11 to 30 s, in eight episodes. 0.3.0's trap had 50% loss, which now prevents the restart. |
| After a power loss, an emptied node that had joined never came back if its contact was empty too | It awaited its id, and the election awaited it. | 6b4ec73 |
| Staleness was unknown though 10 nodes of 19 knew it | Only the first five workers were asked. | fc0b65e |
| A host's cells had a count of 4 where the version named had 5, and cells that it had expired | The request to their owner names no version, and the owner had not yet taken the newest. | The request now names its version, and the owner waits for that. `Traps.ANodeThatLagsGivesNoCellsOfAnOlderVersion` fails without it |

### Growth

Medians over each third of a soak, for all nine nodes. No soak lasted an hour.

| Soak | Memory, MiB | Disk, MiB |
|---|---|---|
| 2,100 s | 592, 620, 638 | 64, 72, 84 |
| 1,150 s of network faults only, so that no process restarted | 640, 671, 732 | 39, 59, 59 |
| 1,050 s | 569, 599, 595 | 50, 67, 80 |
| Bulk, 540 s, on five nodes | 491, 493, 486 | 86, 76, 80 |

So the bulk soak was level, and the light ones still rose slowly. Nine tenths of the node's folder that was looked at was room for the control log. That
keeps a digest for each batch and the ended findings, up to limits that these soaks did not reach. It is the likely cause, but that is not shown.

### False alarms

- The check of findings first demanded that an id never returns. An ended finding does go on under its id, and the manual now says so.
- The check of unknown staleness counted a removed node among those that could have known.
- A test flipped one bit of the control log, and once the node stayed sound. A flip in the mark between two writes does that, and loses nothing.
- 1.7 million batches are too few for a 410, since digests are forgotten 250,000 at a time.

## Release 0.3.0 on separate machines

Each table is one record on nine virtual machines, all AMD EPYC, with TLS and `--rank 16`. Refreshes, expiry, checkpoints and tile moves
ran throughout. The tensors are small, so add the time of a larger one's recovery. The machines' traffic went through tunnels, and their
speed varies.

*Resumed* is the time from a fault until a version covered a batch that fell due 2 s or more into it, and so is at least 2 s.
*Worst* is the freshness of the batches due before the next fault, which may add to it. The recorder gives a silent node 5 s before it tries another.
A cut was judged from within 0.5 s of its start until within 0.5 s of its end, except where noted. A request that ran past the end was not.

### Nine nodes

Commit 46995b8 had two cores a machine, `--threads 2 --retain-hours 48`, and 130,000 cells. The recorder had
`--preload 2900 --batches-per-second 8 --polls-per-second 120 --seed 706541`.

**Every check held**: 11,090 acknowledged batches, the exact cells of 6,876 versions, 82,102 answered reads, 867 refusals and 1,894 requests
to cut-off nodes. In 8 refitted versions the fit was 1.000 of both references. With no fault, the p99 freshness was 0.2 s.

| Fault | Held for | Resumed | Worst |
|---|---|---|---|
| Power loss of the leader; of the root | 16 s | 3.5 s; 2.4 s | 3.4 s; 2.4 s |
| Power loss of four with the leader; of four others, twice | 16 s | 3.7 s; 2.9 s | 3.7 s; 5.4 s |
| Power loss of all, twice; with four disks wiped; with wrong clocks | 1 s | 3.5 s; 3.2 s; 4.3 s | 5.3 s; 13.0 s, into the next row; 5.3 s |
| Power loss of all, and only five come back | 26 s | 13.0 s | 12.9 s |
| Partition of four with the leader, twice; of four others, twice | 15 s | 3.9 s; 2.8 s | 5.4 s; 10.4 s |
| Four with the leader are not heard; four others; four hear nothing. Only the last cut was judged. | 15 s | 3.7 s; 2.7 s; 2.8 s | 5.3 s |
| Three sides of three | 12 s | 13.8 s | 13.8 s |
| Four are cut off. Then all lose power, and four of the other five are wiped. | 15 s, then 1 s | 2.8 s, 3.6 s | 10.3 s |
| The same, but one of the five is rolled back and cannot reach the other four, which start 2 s or 5 s late | 16 s, then 21-24 s | 3.1 s, 7.5 s | 10.4 s |
| The same, but one of the five is restored from a copy, and the other four are cut off. All nodes rightly wait. | 16 s, then 19 s | 3.9 s, 21.1 s | 24.7 s |
| Pause of the leader; of four with the leader; of four others | 15-17 s | 5.5 s; 3.9 s; 2.7 s | 5.3 s |
| Four restart at once: two wiped, one restored and one rolled back | 1 s | 8.4 s | 8.4 s |
| Four with the leader lose 25% of their packets | 28 s | 6.8 s | 6.7 s |
| All lose 3%, with 20-30 ms of delay, reordering and duplicates | 28 s | 7.0 s | 14.4 s |
| Every disk at 100 operations a second, and one at 20. Then all lose power. | 16 s, then 30 s | 2.6 s, 15.8 s | 16.6 s |
| Clocks from 8 minutes behind to 8 ahead | 16 s | 2.3 s | 0.2 s |
| One full disk; all full, with 429s | 16 s; 11 s | 2.2 s; 11.9 s | 0.2 s; 12.0 s |
| The leader is removed, wiped, and joins again | | 2.7 s | 1.2 s |
| A machine is destroyed; a new one joins with `--replace` | 41 s | 2.5 s; 2.2 s | 5.3 s; 3.0 s |

A row of several trials gives the worst. In the rollback and the restore, only the last 8 s of the first cut were judged.

### Nine nodes, on the released code

Elections and probes changed after the other two records. So commit ece9033 repeated these faults in the same setting, with `--seed 732519`.

**Every check held**: 5,463 acknowledged batches, the exact cells of 1,965 versions, 24,098 answered reads, 345 refusals and 1,859 requests
to cut-off nodes. In 6 refitted versions the fit was 1.000 of both references.

| Fault | Held for | Resumed | Worst |
|---|---|---|---|
| Power loss of four with the leader. Two return wiped. | 16 s | 4.0 s | 3.9 s |
| Power loss of all; and only five come back | 1 s; 24 s | 3.2 s; 12.5 s | 3.1 s; 12.8 s |
| Four are cut off. Then all lose power, and four of the other five are wiped. | 15 s, then 1 s | 2.7 s, 3.4 s | 6.3 s |
| The same, but one of the five is rolled back and cannot reach the other four, which start 5 s late | 15 s, then 21 s | 2.9 s, 9.0 s | 8.9 s |
| The same, but one of the five is restored from a copy, and the other four are cut off. All nodes rightly wait. | 15 s, then 20 s | 2.7 s, 21.8 s | 21.8 s |
| Pause of the leader; four with the leader are not heard (a cut that was not judged) | 14-15 s | 5.3 s; 4.2 s | 5.2 s |
| Four lose 25% of their packets. Then all lose power. | 17 s, then 34 s | 4.1 s, 3.7 s | 8.6 s |
| All lose 3%, with delay, reordering and duplicates | 18 s | 6.8 s | 11.7 s |
| All disks full; the leader is removed, wiped, and joins again | 5 s | 5.8 s; 2.3 s | 5.6 s; 1.3 s |

### 261 nodes

Commit 541dde4 had 29 nodes on each machine of four cores, `--threads 1 --retain-hours 24`, and up to 75,000 cells. The recorder had
`--preload 400 --batches-per-second 3 --batch-entries 200 --polls-per-second 60 --seed 715339`.
Node i ran on machine i mod 9, so a machine held relays of every row.

**Every check that it exercised held**: 1,876 acknowledged batches, the exact cells of 182 versions, 27,438 answered reads and 551 requests to
cut-off nodes. In 6 refitted versions the fit was 1.000 of the promised reference, and at least 0.998 of the seeded one. There was no 429.

| Fault | Held for | Resumed | Worst |
|---|---|---|---|
| The links between two machines are cut; between the leader's and another | 45 s | 17 s; 33 s | 34 s, into the second; 33 s |
| One machine loses 25% of its packets | 45 s | 23 s | 22 s |
| 116 with the leader lose power and 14 are killed; they return wiped | 44 s | 18 s; 5 s | 17 s; 39 s, into the next row |
| 87 lose power, while the leader's machine loses 10% of its packets and its links to another. Versions then came about 15 s apart. | 92 s | 36 s | 39 s |
| Partition of 116 without the leader | 45 s | 23 s | 33 s |
| Power loss of all, with 130 disks wiped | 2 s | 31 s | 30 s |

The code of ece9033 ran 260 nodes on one machine, with `--relay-nodes 260 --soak-seed 75106`. Every check that it exercised held, on 884 batches
and 201 versions, and the worst freshness was 16 s.

## The last check of 0.3.0

The run of f7d3a8d below had a median freshness of 4.4 s, which hid what the faults cost. Twice the cells, a third of the entries a second and two cores
gave 0.14 s. The preload is there so that the tensor starts at its full size.

| Commit | Run | Checked | Worst freshness |
|---|---|---|---|
| 9653d49 | 261 nodes as in the manual, `--preload 300 --seed 660617`. Links cut between two machines, then between the leader's and another, then 25% loss at one, for 75 to 90 s each. | 1,255 batches, 367 versions, 4 refits at 1.000 | 25 s, 24 s and 23 s |
| 46995b8 | The soak, `--soak-seconds 300 --soak-seed 70653`: all 19 kinds | 6,452 batches, 548 versions, 8 refits at 0.9999 or more | 28 s |
| 541dde4 | The soak, `--soak-seed 71807`: 17 kinds, on a machine with a load of 40 to 100 | 6,206 batches, 646 versions, 8 refits at 0.9999 or more | 33 s |
| ece9033 | The soak, `--soak-seed 73541`: 15 kinds | 6,141 batches, 1,208 versions, 8 refits at 1.000 | 34 s |
| 46995b8 | `test_backlog.py`, `--backlog-entries 5000000 --backlog-refits 1 --soak-seed 71213`. Only the leader's loss was judged: a refit took over 10 minutes, so the run was stopped. | 608 batches, 27 versions, a refit at 1.000 | 19 s |
| ece9033 | `test_backlog.py`, `--backlog-entries 5000000 --soak-seed 73542`: both faults, with 113 to 123 batches unpublished | 1,177 batches, 39 versions | 19 s |

Every check held in each. The records also show four delays that break no promise, and were not traced further:

- Four nodes of nine restarted within a second, with bad disks. The rebuild then waited 5 s for fragments that did not come, and publishing took
  8.4 s to resume. It takes under 4 s when they stay away.
- After three sides of three were healed, the new leader barred two sound nodes for 15 s, for links that were no longer cut.
- With 87 of 261 nodes down, the leader's machine lost 10% of its packets and its links to another machine. The leader stayed, the 29 nodes that it could not
  reach were left out, and the 29 lossy ones kept their tiles. Until the fault ended, versions came about 15 s apart and checkpoints failed, with
  `only 90 of 261 nodes stored their fragments in time`.
- On 9653d49, a cut between two machines also cost one node of 261 its tiles for 15 s.

## An old disk behind a cut

A review of the consensus found that after a blackout a rolled-back node could win a poll, if it could not reach the holders of the newest
records. The soak's `old_disk_behind_a_cut` does that to real processes. With `--soak-seed 3`, release 0.2.0 lost 28 of 508 acknowledged batches in
the first episode, and 14 checks failed. Commit ca04d93 held through four episodes, and published again 3 s after the last node started.

The episode's first form passed on 0.2.0 five times. Its copy of the old disk was not synced, so the power loss emptied it, and the node
could see its damage. Only the run against the faulty release showed that. That run also made the checker crash, on a component that the
version's document lacked. It now reports one.

`founders_return_with_disks_from_before_it_grew` passes on 0.2.0 too, since a running leader reaches the founders at once. It first failed
for another reason: two versions under 10 s old gave 410 after the founder's restart. They were published while it was alone, and so had one
copy. The guarantees now state that limit, and the check excuses such a version, and no later one.

## Two releases in one cluster

Three nodes of 0.2.0 were upgraded to ca04d93 under load, one every 12 s, against the manual's advice. They logged `the caller speaks protocol 2 and
this node 3`. Whichever release had two nodes went on, after 12 s when that became the new one. Every check held, on 403 batches.

## Before the review of 0.3.0

Each table is one record on nine virtual machines, all AMD EPYC, with TLS and `--rank 16 --threads 1 --retain-hours 24`. The tensors stayed
near 65,000 cells, so most versions waited for a refresh. Refreshes, expiry, checkpoints and tile moves ran throughout.
The machines' traffic went through tunnels, and their speed varies.

*Resumed* is the time from a fault until a version covered a batch first sent 2 s or more into it, and so is at least 2 s.
*Worst* is the freshness of the batches due before the next fault, which may add to it.

### Nine nodes

Commit f7d3a8d had one core a machine, and `--batches-per-second 20 --batch-entries 120 --seed 401188`.

**Every check held**: 10,354 acknowledged batches, the exact cells of 505 versions, 41,361 answered reads and 895 refusals. In 6 refitted versions the fit
was at least 0.9998 of both references. No cut-off node acknowledged a batch or confirmed a read, from 4 s into a cut until 4 s before its end. The median freshness was 4.4 s.

| Fault | Held for | Resumed | Worst |
|---|---|---|---|
| None | | 2.5 s | 5.0 s |
| Power loss of the leader; of another node | 12-13 s | 3.9 s; 2.9 s | 4.4 s; 5.8 s |
| Power loss of four with the leader; of four others | 14 s | 3.4 s; 3.9 s | 7.7 s; 11.1 s |
| Power loss of all; with four disks wiped; with wrong clocks | 2 s or less | 4.9 s; 5.8 s; 3.1 s | 13.7 s; 19.8 s; 6.4 s |
| Power loss of all, and only five come back | 24 s | 13.7 s | 20.9 s |
| Partition of four; of four with the leader | 15 s | 2.9 s; 3.8 s | 18.3 s; 9.5 s |
| In that partition all lose power, and four of the other five are wiped | 2 s | 4.7 s | 6.7 s |
| Four are not heard; four hear nothing | 15 s | 4.2 s; 2.9 s | 10.5 s; 13.5 s |
| Three sides of three | 10 s | 14.1 s | 19.6 s |
| Pause of the leader; of four with the leader | 12-14 s | 6.0 s; 8.9 s | 15.6 s; 13.2 s |
| Two wiped and two old disks | | 2.5 s | 8.1 s |
| Four lose 25% of their packets; then all lose 3%, with delay, reordering and duplicates | 18 s; 22 s | 3.9 s; 11.6 s | 12.5 s; 17.0 s |
| Every disk at 100 operations a second, and one at 20 | 16 s | 3.1 s | 11.6 s |
| Clocks from 8 minutes behind to 8 ahead | 20 s | 5.1 s | 11.5 s |
| One full disk; all full, with 429s | 10 s | 3.8 s; 12.6 s | 2.5 s; 12.3 s |
| The leader is removed, wiped, and joins again | | 7.0 s | 9.7 s |
| A machine is destroyed; a new one joins with `--replace` | 45 s | 4.0 s; 5.3 s | 7.7 s; 5.9 s |

### 261 nodes

Commit 2596c54 had 29 nodes on each machine of four cores, and `--batches-per-second 5 --batch-entries 400 --polls-per-second 60 --seed 514825`.
Node i ran on machine i mod 9, so a machine held relays of every row.

**Every check that it exercised held**: 2,773 acknowledged batches, the exact cells of 70 versions and 26,096 answered reads. In 6 refitted versions the fit
was 1.000 of both references. There was no 429. Versions came about 5 s apart, and the median freshness was 12 s.

| Fault | Held for | Resumed | Worst |
|---|---|---|---|
| Power loss of the leader's machine | 40 s | 31 s | 32 s |
| Pause of the leader, the root and a relay | 35 s | 14 s | 39 s |
| 116 lose power and 14 are killed; they return wiped | 45 s | 30 s; 20 s | 30 s; 47 s |
| Partition of 116 with the leader, both ways; one way | 45 s | 34 s; 26 s | 41 s; 33 s |
| Pause of 130 with the leader | 45 s | 22 s | 49 s |
| Power loss of all, with 130 disks wiped | 2 s | 35 s | 35 s |

## A component's id came back

Listing the manual's promises again showed one that no record was held to: ids are never reused. Its new check passed the runs below that had it, and
then failed on e0763c8 in `test_a_minority_returns_with_old_disks`. Id 17 retired in version 21, all nodes restarted, and version 24 had it again,
with a new `born`. With most rows gone, a recovery starts from the checkpoint's model, which still had that id. It takes a retirement between the
last checkpoint and the failure, so the 83 other tests of that run passed.

## Clusters with relays

The check had never run above ten nodes, so only the simulation had seen the relays. The same recorder and checker now ran on 19, 70
and 261 real nodes, with largest minorities killed, wiped and paused. No promise was broken.

| Commit | Nodes | Where | Batches | Versions with exact cells | Freshness: median, worst |
|---|---|---|---|---|---|
| 55c7e63 | 19, seeds 1 and 2 | One busy machine | 484; 309 | 62; 135 | 2.9 s, 11 s; 0.9 s, 7.4 s |
| 55c7e63 | 70, seed 1 | The same | 607 | 56 | 3.7 s, 15 s |
| 2596c54 | 70, seed 3 | The same | 1,094 | 37 | 9.7 s, 31 s |
| 2596c54 | 261 | Nine machines of four cores | 2,773 | 70 | 12 s, 49 s |
| f7d3a8d | 260, seed 4 | One machine of 32 cores, at the lowest priority under a load of 500 to 670 | 2,796 | 29 | 84 s, 169 s |

**The last of those failed.** It passed four episodes. After all nodes were killed and 129 wiped, the cluster published again, but did
not list every node as `up` within the test's 120 s. Versions were 40 to 75 s apart by then. The same fault took under 40 s to repair on separate
machines, so starvation is the likely cause, but that is not shown. The record ends there, so its last 62 batches are in no version and no factors were refitted.
One batch got 408, after the recorder took 23 s over it. The other checks held.

A largest minority of 19 leaves 10 workers, and one of 260 leaves 131, both below the size at which their relays start. So each test also
fails just one node, and just three, which keeps the relays at work through the recovery.

Two habits of the tests did not scale. Reading the last version whole through every node takes a second a node, and so does asking each
who is `up`. A sample of 20 and of 10 nodes was tried, and would miss one bad node among hundreds. Both now ask every node, several at once.
That has run on 70 nodes (`--soak-seed 91`, in 85 s), and not on 260.

With 261 nodes and only 65,000 cells, reading the checkpoints took 4 to 11 s in six recoveries of seven. The cause was not traced.

One false alarm: ten reads on a cut-off side seemed to have been confirmed. They had waited, and ended 1 s after the cut was healed. The judge had
put the healing 2 s too late. It now leaves out a cut's last 4 s as well as its first, so of a cut of 15 s it judges 7 s.
That judge was written for those runs only. `cut_off_nodes_do_not_guess` has replaced it, and goes by notes taken while the cut is in force.

## Two runs on nine machines, four times apart in freshness

Commit 55c7e63 had nearly the faults of the run of f7d3a8d above, with `--seed 480510`. Every check held, on 9,964 batches and 1,111 versions. Its
median freshness was 1.0 s, against 4.4 s, on other machines of the same kind.

The tensor is so small that it grows by a refresh's worth in about a second. Once a refresh takes longer than that, every version waits for one, so
a slightly slower machine gives much staler versions. The second run's first versions were already 0.38 s apart, against 0.28 s.

To tell the code from the machines, both commits and e0763c8 ran side by side on one overloaded machine, with nine nodes each and the same load, for 75 s:

| | 55c7e63 | f7d3a8d | e0763c8 |
|---|---|---|---|
| Versions, on two seeds | 39, 43 | 36, 44 | 41, 45 |
| Seconds a refresh | 0.71, 0.79 | 0.72, 0.74 | 0.69, 0.65 |
| Processor seconds | 30, 34 | 29, 36 | 31, 35 |

So the code is unlikely to be the cause, although loopback would hide a cost in round trips.

## Release 0.2.0

Release 0.2.0 (commit 56b33fd) ran on nine virtual machines with one core each, all AMD EPYC, with TLS and `--rank 16`. Their traffic
went through tunnels, whose speed varies. There were two records, of 20 batches a second with `--batch-entries` 250 and 120 and `--seed` 501 and 502.
The first had `--retain-hours 60`. They ended at 165,000 and 310,000 cells.

**Every check that they exercised held**: 10,180 acknowledged batches, the exact cells of 1,601 versions, 45,179 answered reads and 13,056 lists of strongest labels.
In 10 refitted versions the fit was at least 0.998 of both references. No node on a cut-off side acknowledged a new batch between 4 and 13 s into a cut.

| Fault | Worst freshness on 56b33fd |
|---|---|
| None | 2.2 s |
| Power loss of one node, of the leader, of four, or of all nine, also with four disks wiped; two wiped and two old disks | 5.4 s |
| Power loss of all nine, and only five come back. They now wait 8 s for the rest, where the earlier commits waited 5 s. | 16.6 s |
| Partition of four from five, both ways or one way, with the leader on either side | 7.1 s |
| Three sides of three for 12 s | 14.7 s |
| Pause of the leader and its successor, or of four others; of all for 6 s | 6.4 s; 8.0 s |
| Delay and reordering everywhere; 3% loss everywhere; four with the leader lose 25% for 30 s | 6.1 s; 9.6 s; 7.1 s |

Not repeated on 56b33fd: wrong clocks, slow and full disks (so no 429 was checked), removing, joining and replacing nodes,
a power loss during a partition, and heavy loss beside a dead node.

## Before 0.2.0

Commit 65a6124 ran in the same setting. There were three records, of 20 batches a second with `--batch-entries` 250, 120 and 200 and `--seed` 401 to 403.
The first and the third had `--retain-hours 60`. The tensors were small, ending at 166,000 to 355,000 cells, and refreshes, checkpoints and tile moves ran throughout.

**Every check held**: 17,286 acknowledged batches, the exact cells of 2,361 versions, 79,141 answered reads, 20,192 lists of strongest labels and 1,329 refusals. In 15 refitted
versions the fit was at least 0.998 of both references. No node on a cut-off side acknowledged a new batch between 4 and 13 s into a cut.

Every check also held on the earlier commits 1967430 (`--seed` 301 to 303) and 39f3cc7 (201 to 203, with no lists of labels). Only on 1967430 was a machine
destroyed and replaced. Which node leads is left to chance, so the runs do not have quite the same faults. Each figure is the worst freshness in one or two trials.
The median freshness of a record was 0.5 to 1.2 s on 65a6124, and 0.4 to 0.6 s on 1967430. The machines' speed varies, and the runs do not tell that apart from the code's.

| Fault | 65a6124 | 1967430 | 39f3cc7 |
|---|---|---|---|
| None | 2.7 s | 1.6 s | 2.0 s |
| Power loss of one node; of the leader | 3.9 s; 6.3 s | 4.8 s; 4.8 s | 3.6 s; 4.8 s |
| Power loss of four; of four with the leader | Not run; 5.3 s | 4.1 s; 5.2 s | Not run; 7.3 s |
| Power loss of all nine, back within 2 s: as it is; with slow disks; with wrong clocks; with four disks wiped | 4.7 s; 5.9 s; 4.6 s; 5.7 s | 5.3 s; 5.6 s; 4.1 s; 5.4 s | 4.6 s; 5.0 s; 4.3 s; 6.5 s |
| The same, and only five come back | 13.1 s | 13.0 s | 12.7 s |
| Four are cut off, all lose power, and four of the other five are wiped | 10.7 s | 8.8 s | 7.7 s |
| Two wiped and two old disks at once | 2.0 s | 2.2 s | 2.5 s |
| Partition of four from five, with the leader among the four; among the five | 7.4 s; 4.5 s | 4.5 s; 8.8 s | 5.7 s; 8.1 s |
| One-way partition of four, in either direction. One of the two has the leader. | 4.8 s, both with the leader | 6.4 s | 6.5 s |
| Three sides of three for 12 s | 13.9 s | 13.3 s | 14.8 s |
| Pause of the leader; of four with the leader; of all for 6 s | 5.8 s; 4.7 s, without the leader; 8.7 s | 5.1 s; 4.8 s; 7.4 s | 5.9 s; 6.5 s; 7.6 s |
| Every node adds 20 to 30 ms, reorders 10% and duplicates 2% | 5.0 s | 6.0 s | 6.3 s |
| Every node loses 3% of what it sends | 9.0 s | 9.6 s | 9.2 s |
| Four with the leader lose 25% for 30 s | 5.1 s, without the leader | 6.2 s | 6.6 s |
| Three lose 25% for 70 s, and a fourth is dead | 6.3 s, with the leader among them | 4.9 s | 9.6 s, with the leader among them |
| One disk at 20 operations a second; all at 100 | 2.0 s; 1.9 s | 1.6 s; 1.7 s | 1.5 s; 1.9 s |
| One full disk; all full for 15 s, with 429s | 2.6 s; 16.7 s | 3.6 s; 16.7 s | 1.5 s; 17.1 s |
| Clocks from 8 minutes behind to 8 ahead, then reversed | 2.5 s | 2.0 s | 1.8 s |
| The leader is removed; it joins again | 1.9 s; 3.8 s, of another node | 1.8 s; 1.1 s | 2.4 s; 1.7 s |
| A machine is destroyed; a new one joins with `--replace` | Not run; 1.9 s, on a wiped one | 4.1 s; 0.9 s | Not run; 1.5 s, on a wiped one |

Commit 1967430 also passed these on one busy machine:

| Test | Checked | Worst freshness |
|---|---|---|
| The soak, with `--soak-seconds 300 --soak-seed 23`: 23 episodes of all 17 kinds | 6,328 batches, 1,030 versions, and 8 refits at 0.999 or more | 15.5 s, in a blackout that only five return from |
| `test_backlog.py`, with `--backlog-entries 3000000 --backlog-refits 2 --soak-seed 23` | 662 batches, 25 versions of up to 2.1M cells, and 3 refits at 0.998 or more | 5.9 s |
| The same, with `--backlog-entries 8000000 --soak-seed 24` | 1,737 batches, and 27 versions of up to 5.5M cells | 14.8 s |

The loads lost their leader's disk, or all three nodes and one disk, while 111 to 146 batches of 10,000 entries waited for one version.
Their freshness counts from when a batch was first sent, not from a schedule.

## Opening a large cluster of 0.2.0

The archives in `tests/released` are tiny, and 0.3.0 repacked labels and runs in memory. So release 0.2.0 (34f153f) filled three nodes
from a one-off script, and ca04d93 opened their folders. The hosts were IPv4, IPv6, and keys on both sides of the 48 bits that a short
label holds. NumPy worked out the expected cell count and digest from the entries sent.

| 0.2.0 was stopped | Cells | Count and digest through each node |
|---|---|---|
| Cleanly, after a checkpoint | 3,837,097 | Equal |
| By SIGKILL, with 12 batches after the checkpoint, the last of them acknowledged and not yet seen in a version | 4,412,403 | Equal |

They stayed equal after six more batches, and after all nodes were killed again and one was wiped. A generic tensor with 64-bit labels
passed the second row on a8d165e.

## The checks in 0.6.0

### Checked in every record

`test_checker*.py` doctor a true record in over 100 ways, and show that each check catches its own.

| Promise | Check |
|---|---|
| Every version published after an acknowledgement includes the batch, and one comes. | `acknowledged_means_included`, `acknowledged_is_published` |
| An acknowledgement names the first such version, and counts the rows that retention leaves out. | `acknowledgement_is_true`, `outside_window_is_true`, `outside_history_is_true` |
| Coverage only grows, but a producer with a cursor may go once its rows have expired. A 400, 409 or 429 has no effect. | `coverage_only_grows`, `coverage_names_only_what_was_sent` |
| A batch is in or out whole, and counts once, late rows too. | `nonzeros_are_exact`, `counts_are_exact`, `factors_have_the_labels_sent` |
| A resend gets 200, other content 409, and a malformed batch 400 with its line. | `one_content_per_id`, `malformed_batches_get_400` |
| A batch moves a cursor only from where it is. Every node shows the cursor of the last stored batch. | `cursor_writes_are_conditional`, `cursors_move_with_their_batches` |
| A resend of a forgotten log stores nothing. | `forgotten_logs_store_nothing`, `counts_are_exact` |
| A site's private hosts are its own, and public hosts are shared. | `counts_are_exact`, `factors_have_the_labels_sent`, `sites_are_not_merged` |
| Events are one stream on every node, no page skips one, and each scan reaches it. | `events_form_one_stream`, `events_follow_a_findings_life`, `scans_reach_the_events` |
| A 429 has a cause and `Retry-After`, and never answers an admitted batch. | `refusals_are_explicit` |
| No client sees versions go backward. A node without a quorum confirms nothing. | `versions_never_go_backward`, `cut_off_nodes_do_not_guess` |
| A version is the same bytes from every node, its findings too. A read never mixes versions. | `identical_bytes`, `rows_match_factors`, `components_match_factors` |
| A version stays for 10 s through one failure, and while it is pinned through any. After that it gives an error. | `versions_stay_readable`, `reads_answer_or_fail_cleanly` |
| Nonnegative factors and their weights have no negative entry. | `nonnegative_factors_are_nonnegative` |
| The ids of components and findings last, and are never reused. | `component_ids_are_never_reused`, `finding_ids_last` |
| A host's cells are those of the version that the reply names, in order, page by page. | `hosts_cells_are_those_sent` |
| A query has exactly its version's rows, in the history too, and in order. Its pages never mix versions. | `queries_are_exact`, `queries_answer_or_fail_cleanly` |
| A restored backup has every batch from before it began, and exactly the rows of those that it covers. | `backups_hold_what_was_acknowledged` |
| An acknowledged note lasts, and counts once. | `triage_lasts` |
| A named token works until it is revoked, and for only seconds longer. | `tokens_last_until_revoked`, `revoked_tokens_are_refused` |
| No hour leaves the window or the history early, and none leaves by default. | `only_old_hours_expire` |
| Staleness is never understated, and is known after any restart short of a power loss on every node. | `staleness_is_never_understated`, `batches_behind_is_never_understated`, `staleness_is_known` |
| The reported fit is within 0.005. The fit is at least 0.98 of the best of three refits with the same kind of factors. | `reported_fit_is_true` and `within_two_percent`, on a random sample of versions |

### Checked under faults

| Promise | Tests |
|---|---|
| Publishing goes on when any minority crashes, pauses, or has an empty, old or corrupt disk. Once it is `up`, another may fail. | `test_faults.py`, `test_fit_failover.py`, and `test_relays.py` on 19 nodes or more |
| The same when it is cut off or loses packets. All nodes may lose power. A node whose sync fails stops. | `test_partitions.py` |
| A replaced machine, outgrown founders or an old disk start no second history. Where two meet, neither is overwritten. | `test_histories.py`, `test_spec.py` |
| `init` founds once. Rebooted machines await every voter, or `resume`. A backup can be restored. | `test_restore.py` |
| The manual's backup lines work every night. A restore is seen exactly when there was one, and all numbers then rise. | `test_backup.py` |
| SIGTERM hands a node's work over, and pins outlast a rolling restart. | `test_restarts.py`, and the soak |
| A copy never calls its original, and new addresses are stored. | `test_copies.py` |
| One old disk, `init` or `--join` starts no second history. | `test_second_history.py` |
| A cluster is upgraded one node at a time, and an old build then stops. `TIDECP_PREVIOUS` may name a real 0.5.0. | `test_rolling_upgrade.py` |
| Nodes are added, replaced and removed while running. | `test_membership.py`, and the soak |
| Sealed bins, their late rows and expiry survive lost disks, and a second failure while old bins are on their way back. The fit holds through flushes and refreshes of the core. | The soak with `--soak-scale bulk`, or `record --bulk` |
| The history survives rot, a lost zone, a long outage, and the loss of two minorities' disks in turn. A backup survives a failure, and an unpinned version any minority. | The soak |
| Overload, full memory and full disks are refused with the cause, while reads go on. | `test_limits.py`; `test_pressure.py` and `test_backlog.py` on request |
| A full cluster gets going again as hours expire. Pins and ranges of `seq` are bounded. | `test_ledger.py` |
| An id whose content is forgotten gets 410, and still counts once. | `test_forgetting.py` with 16 cores or more |
| The events add up to each version's findings. | `test_events.py`, and `check_events` in the simulation |
| The folders of every release open whole. | `test_upgrade.py` |

### Checked without faults

| Promise | Tests |
|---|---|
| The shapes, statuses and limits of [the interface](../docs/api.md), and both [batch bodies](../docs/batches.md) | `test_api.py`, `test_arguments.py`, `test_connections.py` |
| TLS, the tokens' roles, and renewing the certificate | `test_access.py`, `test_tokens.py` |
| `up`, `status`, `members`, `export`, receipts, metrics, balance, and generic tensors | `test_end_to_end.py`, `test_operations.py`, `test_long_fibres.py` |
| [`ingest`](../docs/ingest.md) reads each format, and sends each row once. | `test_formats.py`, `test_exporter*.py`, `test_ingest*.py` |
| Fit holds in each scenario. A new host gets a meaningful row at once. `verify` agrees with NumPy. | `test_fit.py` |
| [Findings](../docs/findings.md), the console and the [Python client](../docs/python.md) | `test_findings.py`, `test_console.py`, `test_python_client.py` |

### What held

Every check held in these runs, with retention, on an overloaded virtual machine with 32 AMD EPYC cores. The sections above have the commits, the seeds and the runs that failed.

| Run | Episodes of faults | Acknowledged batches | Versions with exact cells | Worst freshness |
|---|---|---|---|---|
| The soak, `--soak-seconds 270 --soak-nodes 5 --soak-factors nonnegative` | 17 | 6,038 | 233 | 20 s |
| The same, signed, on 3 nodes | 21 | 6,026 | 271 | 22 s |
| `--soak-seconds 150 --soak-scale bulk --soak-factors nonnegative` | 9 | 1,112 | 126 | 127 s |

### The 2% promise

`bench/sudden_fit.py` pins versions while scans, floods, late fills, drift and expiry strike a loaded cluster. NumPy then refits each from the batches that were sent.

    python3 bench/sudden_fit.py --factors nonnegative --seeds $(seq 3004 3070) --jobs 6

| Cells | Versions | Below 0.98 | Worst | Worst error of the reported fit | Over the signed fit: median, worst |
|---|---|---|---|---|---|
| Under 100,000 | 999 | 0 | 0.992 | 0.0005 | 1.00, 0.67 |
| Under a million | 13 | 0 | 1.000 | 0.0000 | 1.00, 1.00 |
| Over a million, with shorter refits | 6 | 0 | 0.993 | 0.0000 | 1.00, 0.99 |

It takes about 20 minutes. The large gaps to the signed fit are in scenes whose clients take turns among servers.

### Not checked from outside

| Promise | Where instead |
|---|---|
| Faults at an exact step, torn sectors, slow nodes, the scrub, and hundreds of nodes | [The simulation](../docs/testing.md#the-simulation) |
| The cache matches the true MTTKRP after a refresh, follows the factors until the next, and moves with its tiles. A sealed bin is written once. | The tests in `src/cp` and `src/engine` |
| A newer format, another protocol or a malformed message from a peer is refused. | `src/base/wire_test.cc`, `src/env/os/tcp_network_test.cc`, `./dev fuzz` |
| The 2% above a few million cells, where NumPy's refits are too slow | `tidecp verify`, and [the model's results](fit-studies.md) |
| Speed, freshness, balance, traffic, memory and disk at scale | [The benchmark](../docs/benchmark.md) |
| A version is *answered* while it should stay. The checker counts a 503 against it only where all stops were planned. | The tests of pins demand an answer. |
| A round's bytes follow the batch, and no row is broadcast. | [The benchmark](../docs/benchmark.md#figures) |
| Messages that take several hops, as in a large cluster | The simulation, which shrinks the sizes at which they begin |
| The package and its service | [By hand](promises.md#a-new-user-on-a-minimal-debian-12), for 0.4.0. The package of 0.5.0 was run unpacked, without systemd. |
| The same bytes from different kinds of processor | Nowhere |

# One release computes at a time

## The problem

Up to 0.5.0 the nodes of two releases computed in step during [a rolling upgrade](rolling-upgrades.md). A flag, `mixed`, was in 18 files. It kept each old algorithm alive beside its successor,
and every message between workers had to stay as it was. Nonnegative factors and the new surveys change most of those messages.

So an attempt's workers must be of one release. But 0.5.0 is out, and cannot be taught that. We read its code for what it will do:

| A node of 0.5.0 | So |
|---|---|
| As leader, names every node that reports to it as a worker | A newer node must not report to it, and must take the lead |
| Joins any attempt that names it | The newer node must refuse a mixed attempt by itself |
| Writes stripes only to workers, and to members that have booted since the attempt began | With workers that are no majority, it answers 503 to every batch |
| When told to stop, hands its tiles over if those same nodes are a majority | It counts on newer nodes that will take none, and may overfill the one or two workers that are left |
| Has no message that asks for the model's summary | The newer release starts from rows and published figures |
| Calls a node `up` only if it is a worker | Only an upgraded node can say that an upgraded node is up |

## Options

| Option | Outcome |
|---|---|
| The old release computes until the last node is upgraded | Rejected on paper. The last old node would hold the whole tensor, and a cluster keeps room only for a minority's tiles. |
| The release that has a majority computes | Rejected on paper. With two and two of four, neither has. Any crash in the middle stops versions, and so does the time that the operator takes to install. |
| Name the other release's nodes as spared workers, so that they count as up | Rejected on paper. They would start a recovery, send team messages and report themselves stuck. A node that owns tiles cannot be spared, so the change of release could not use it. |
| A newer follower proposes attempts through the old leader | Rejected on paper. It gets no reports, so it would know nothing of failures or memory. |
| **Workers may be a minority, and the others stand by** | Built. |

## What was built

- **Safety is the worker's.** It joins an attempt only if all its workers booted before it, with one protocol (`ledger::working_release`). An old leader can still name two releases, since a Boot may be in its log and not yet applied. Such an attempt never starts.
- **A newer node deposes an older leader.** It sends it a later term, and canvasses as after an abdication, so the election is an ordinary one. Newer nodes take turns, 250 ms apart, and back off to 16 s.
- **The newer release is due from half of the members on,** counting those that are down, so that a crash does not move the work back and forth. The other release computes if only it has the memory.
- **The leader enlists standbys after each attempt,** by recording their boots again. That is two records for each, since a Boot with the recorded id has no effect. It is the only way that we found to have 0.5.0 write stripes to a node that is no worker.
- **It dismisses them,** by a new attempt, if a stopping worker's tiles would overfill the rest. That worker then sees no majority to take its work, and stops at once.
- **The new workers fetch the latest version's rows** from the standbys, and rebuild a summary from the published figures. It lacks the gate's books, so a full refresh must follow. They read all cells before it, and the old workers answer for cells until the first new version.

If neither half can hold the tensor, as with two of four nodes in a full cluster, nobody computes until a majority is upgraded. Batches get 429, rows stay readable, and cells of the restarted nodes do not. We thought that no rule could do better, but [one can](bugs/upgrade_of_full_cluster_stops.md).

## Measured

`bench/upgrade_pause.py` loads the real 0.5.0 with 70 million nonzeros on three nodes, and upgrades it under 30,000 entries a second. Each row is one run, on a shared machine of 32 cores.

| Threads a node, the machine's load | The pause | Of that: log, rows, other bins | Longest other wait for a version | Failed reads |
|---|---|---|---|---|
| 3, about 30 | 8.0 s | 1.7, 0.2 and 2.2 s | 0.6 s | 0 of 2,168 |
| 2, about 70 | 22.9 s | 1.9, 0.3 and 4.6 s | 1.3 s | None of rows. The script asked for cells wrongly |

The rest of the pause is the refresh. In proportion, a billion nonzeros would take 114 s on the first row's six threads, so a minute needs about twelve among the upgraded half. **We did not run a billion.**
Leaving old bins in arrears would not shorten it, since the refresh needs all cells. Skipping the refresh needs the gate's books, which a release could hand to the next by a message of its own.

Under the promise checker, upgrades of the real 0.5.0 on 3, 4 and 5 nodes broke no promise and failed no read.

## Wrong guesses

- We first planned to switch as soon as the old nodes were no majority, at the stop of the middle node. That node's cells would have been unreadable for the whole pause. Letting it hand over to the old minority keeps them readable, and versions go on while it is installed.
- We took the stripe writer's second try, with all nodes that it has heard from, to cover a minority of workers. It counts only nodes heard since the first try began, and that fails at once.

## Tests

`src/testing/simulation/upgrade_test.cc` upgrades 3 to 6 nodes, with crashes, returns to the old release and forged mixed attempts. `src/cluster/leader/upgrade_test.cc` has the rules for memory.
`tests/upgrade/test_rolling_upgrade.py` runs real processes under the promise checker, and takes the real 0.5.0 as `TIDECP_PREVIOUS`.

## A pin that was lost in mid-upgrade

The independent check found it: with one node of three standing by, a worker lost its disk, was listed as up, and a second lost disk then took a pinned version for good. No batch was lost.
A pin is written again only if enough of its fragments are at hand, and that test counted the workers alone, as if every other node were away. With a standby holding one of the two fragments that were left,
the pin looked beyond repair, so nothing repaired it and nothing waited. Standbys now count. `test_a_pin_outlasts_two_lost_disks_in_turn_while_a_node_stands_by` got 410 before.

While 0.5.0 still computes, its own rule decides, and it leaves such a pin alone. The check then waited 120 s in vain for the emptied node to be up. So the last standby of the newer release makes the repairs that
the old workers would not: the node was up after 12 s, and the pin outlasted the next lost disk. Only a real 0.5.0 shows this, since `tidecp_previous` has the new rule, so the suite has no test of it.

## 0.8.0: nothing works below level 7

Up to 0.7.0 a node that opened old folders worked at their level until every member had started again. One member that never came back held the cluster there for good.
So the code could compute, survey, save and answer at levels 5 and 6, wrote format 5, and needed two more builds to test that. It had about 50 branches on those levels outside the ledger.

| Option | Outcome |
|---|---|
| Rewrite each folder's log as a new snapshot when it is opened | Rejected on paper. The nodes' logs end at different places, and only an election says which records count. |
| Record a made-up boot for each absent member | Rejected on paper. 0.7.0 could read it, but the member would take its folder for a restored copy when it came back. |
| **One record, `Convert`, before any other** | Built. It raises every member to level 8. Until it is applied, the ledger takes only it and a resume. |

What had to stay is the replay: the books' `apply` keeps its 17 branches on old levels, and the findings of format 5, since an old log must add up to what it did then.
A snapshot that is taken before the conversion has sections, which already held the old findings. So nothing writes format 5.

One old cluster can still speak with 0.8.0: nodes of 0.7.0 that are held at level 6 by a member of 0.6.0. The record would end them all, since they cannot read it.
We first meant to tell them by a call that they lack, but an unknown call gets no answer, just as from a node that is down. The inquiry that precedes a resume already has each node's protocol.
So if any member last ran 0.7.0, the new node asks, and ends with the step to take if an older one answers. `test_a_cluster_that_still_runs_at_protocol_6_is_refused_until_all_its_nodes_stop` does that to the real 0.7.0.

Before the two builds went, they wrote folders for a last check: 600 findings and a pin at levels 5 and 6, opened with three nodes and with two, and large unsealed hours at level 5. All opened whole.
The change deleted far less than the thousands of lines that we expected, since most of the old code reads old bytes, and that stays.

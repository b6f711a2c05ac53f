# K3

**Found by:** the design of the rule of agreement. The manual lists it as a limit.

**How it shows:** A snapshot of one node that includes its memory, or disk snapshots of more than f nodes, can lose
acknowledged batches.

**Still open.** The nodes that act cannot tell such a run from one in which they must go on. [Which rollbacks can be
seen](../unseen-rollbacks.md) has the pairs of runs, and the remedies that we considered.

**Test:** `NO_WITNESS` in `tests/checks/test_spec.py` is the snapshot with memory, and finds the lost record.
`tests/failures/test_second_history.py`, `test_a_snapshot_with_memory_loses_nothing`. It is expected to fail.

## A second opinion

A reviewer who had no part in the design tried to break that argument, by reasoning and by reading `src/consensus`. No virtual machine was restored.

**The verdict: it stands for a node that has only its disk, its memory and its peers' messages. It is too strong as "no running node can tell".**
Some hypervisors do tell, and one case is visible to the peers. Nothing closes all three kinds on every machine, so K3 stays under Limits.

### Why it stands

Let a commit need W nodes and an election E. To go on without any f nodes, both are at most N - f, so they share N - 2f. That is one node if N is odd.
If that one forgets, and nothing shows it, no voter knows the entry. So r unseen rollbacks need N >= 2f + r + 1, and "any minority" leaves r = 0.

The same count says how much must go wrong. Each of the f + 1 or more nodes that hold the entry has to be rolled back or unheard, and that is a majority.
The brief promises nothing there, but the manual's "it may stop, and does not guess" fails.

### What else a node could ask

| Source | What it adds | Why it is no whole fix |
|---|---|---|
| The VM generation id | The hypervisor changes it at a restore. | Linux uses it only to reseed its random numbers. A program cannot read it, and the event that one release sent was taken out again. It would also arrive after the node had answered. |
| VMClock's `vm_generation_counter` | **A real fix of the first kind, where it exists.** It is a word in `/dev/vmclock0`, which has its new value before the guest runs again, and which a live migration leaves alone. | It needs Linux 7.0 and a hypervisor that offers it, such as a recent Firecracker. Debian 12 has Linux 6.1. It misses a process checkpoint, and a disk's snapshot. |
| The node's clock against the host's, or against a peer's | A restored guest has usually lost time. C remembers how B's clock stood to its own, so the two runs do differ, which the first argument overlooks. | A paused guest has lost time too. With A dead, a pause of B would then stop the cluster until an operator came, and that is far more common than a restore. Some hypervisors move the clock on. And at a drift of 0.1%, a peer that was away for a day misses a rollback of 86 s. |
| Clients that send the newest version that they know | A node that is behind it would refuse. | It helps only if such a client speaks first. One wrong number from a client would stop a sound cluster. |
| Clients that keep their logs | `ingest` sends again what the cluster lacks, since the cluster's memory of a log goes back with its rows. | That repairs the cells, and only while the logs last. Versions have still gone backward. |
| A witness on other machines | It is outside the snapshot. | It must be written before each acknowledgement and bear failures itself, so it is one more voter, and the count above applies. An even N has this slack already: four nodes bear one crash and one unseen rollback. |
| A counter in a TPM | It survives a disk's restore. | A virtual TPM is in the snapshot. A real one takes milliseconds for a write and wears out, and a counter that moves less often than each sync leaves a gap. |

With VMClock, a node would read the counter after it receives a message and before it answers, and would note it in the witness. On a change it would exit, and start as unproven.
A snapshot between that read and the answer is harmless, since the answer was due in the first history too. This was not built: we have no machine with the device to test it on.

### A case that the argument misses

It has the restored node as a follower. Suppose that the *leader* is restored with its memory, and is back before the others have elected another. It then leads the same term with a shorter log.
Followers compare entries by term and index, so they take its new entries for those that they hold. `Leader::receive` drops an acknowledgement that is ahead of the leader's log, and
counts it once that log has grown as long. So one fault could part the histories, with every node reachable.

The reviewer proposed that the leader stop at an `Ack` of its term whose `matched` or `beat` is beyond its own, and put the window at an election's timeout.
Writing the test showed a wider one. A restored leader goes on appending until it hears of the next term, however late it comes back. Its new entries have the term and
index of those that it wrote in the forgotten time, so the next leader takes them for its own, and that node applies other records than everyone else, for good.

**Both are fixed.**

| Remedy | Covers | Test in `consensus/rollback_test.cc`, which fails without the remedies |
|---|---|---|
| A leader steps down when a follower is ahead of it | A return within the term | `StepsDownWhenAFollowerIsAheadOfIt` |
| A leader drops its uncommitted entries as it steps down, and is sent them anew | A return in a later term, and its own election | `TakesTheNextLeadersEntriesInPlaceOfItsOwn`, `IsNotElectedAgain…` |

At first it dropped them only as it began to follow another. If it had written one entry before the first answer, it then stepped down with that entry, and could be elected again.
That parted the logs in 34 of 100 seeds, with all three nodes reachable.

Without a restore, dropping is safe: only that node could have counted its copies towards a commit, and it did not. After one, it may have counted them in the forgotten time.
Such an entry then has one copy fewer, like any other that it committed in that time. It costs one resend of what was in flight at a change of leader.
Comparing the entries' bytes would do the same, but needs a second path through snapshots. A checksum chained through the entries would also catch a lagging follower that takes the
restored leader's entry before the first answer arrives. It was built later: see the end.
The model in `spec/` copies a leader's whole log in one step, so it has no step for the drop. The 400 seeds of `RandomFaults` take it.

## Logs that part unseen

**Found by:** a model reading the above.

**How it showed:** In two scripted histories. A restored leader wrote one entry before its first answer, so its log was as long as its followers'. They took its entry for the one that they held, and it committed by their acks.
And a laggard that had taken the restored leader's entries kept them under the next leader, which had others with the same ids.

**Cause:** Raft compares logs by term and index alone, which holds only if a leader never forgets.

**Fix:** An `Append` and an `Ack` each carry a *trail*: checksums of the last 1, 32 and 1,024 entries before the place that they speak of. Entries that both sides hold are compared whole.

| Who finds a difference | What follows |
|---|---|
| A leader, in an ack | It steps down, and counts nothing. |
| A follower, in an entry of the present term | It deposes the leader, which has forgotten its own entries. |
| A follower, in an older entry that is not committed | It goes back to its commit, and takes the leader's entries. |
| A follower, in a committed entry | It stops and keeps its folder, as for any second history. |

A follower also acks all its entries of the present term, so a leader that is behind learns it even if the follower has restarted.

One chain from the first entry would need its value in every snapshot, which is a stored format that 0.6.0 must still read. A difference of running sums needs nothing stored, and 0.6.0 ignores it.
The price is that two nodes compare only entries that both have in memory. A node that is sent a snapshot takes the leader's whole state, so it does not stay apart, but it says nothing.

**Cost:** Up to 16 bytes in each of those messages, and one checksum of each entry. It was not timed. The model in `spec/` has no trails.

**Tests:** `RestoredLeaderTest.CommitsNothingByFollowersWhoseLogsAreOnlyAsLongAsItsOwn` and `ALaggardGivesUpWhatItTookFromItUnderTheSameIds` in `src/consensus/rollback_test.cc`.

## A third opinion

The table rejects clients as witnesses, since one wrong number would stop a sound cluster. It need only stop that client. [That is built](lone_snapshot_resumes_beside_its_cluster.md#clients-as-witnesses) for the third kind, where the true cluster lives on and takes the rows instead. In the first two kinds the batch is gone before any client speaks, so the count above stands.

# Checking the rule of agreement

## The problem

Release 0.3.0 passed 100,000 simulated seeds and 480,000 of the control log's own, and lost acknowledged batches in four histories that take a
minute to script. Random faults had not been unlucky. The nemesis kept inside the assumption that the protocol's author had written down, so it
never brought back a replaced machine, told no wiped founder of its old peers, and ended each cut before the poll's wait ran out.

So [the new rule](agreement.md) was checked by someone other than its author, in three ways that fail differently.

| Check | Sees | Cannot see | Found |
|---|---|---|---|
| A model, in spin | Every interleaving of a few nodes | The code | Two flaws of the rule, and confirmed four that we had suspected on paper |
| The simulation | The real code, and disks that tear and rot | Sockets and addresses | Repaired rot that showed again at every reboot, in 1 of the first 1,500 seeds |
| Real processes | Connections, files and commands | Rare timing | A wiped founder that was turned away for ever, and an `init` that outran the leader |

Reading the code suggested the last of those, and three more: an upgrade that would have stalled, `up` resuming with folders
that were empty, and two restores with the same version numbers.

## The model

`spec/agreement.pml` has one property: all committed entries lie on one path. Raft with its messages and logs as arrays would not fit in
memory beyond the smallest case, so we built none such. These choices make five nodes possible.

- **Logs are paths in one tree of entries**, so a log is one byte, and comparing two is a bit test.
- **There are no messages.** A vote or an ack changes the asker's tally at once, and a candidate wins at any later step. A lost message, a cut and a pause
  are steps not taken. This leaves out a request that arrives after its sender has restarted, and an entry that a leader sends before it has stored it.
- **What can only hinder is left out:** refusals, the canvass, the refusal to overwrite a committed entry, and the incarnations of seats with no rival. A node is welcomed as soon as it
  may be, and all know of a commit at once. So the model allows more than the code does, and says nothing of progress.
- **A rollback takes any log that has ever existed,** even another node's. That is more general than keeping each node's past, and needs no state.
- **Founders that nothing has touched are alike,** so only the first is tried. Spin has no symmetry reduction of its own.

Five nodes, one fault and two entries did not finish in four minutes at first. With the last choice and at most two elections they took 5 s and 0.9 million
states. We did not measure those two apart. `tests/checks/test_spec.py` lists the sizes. They are small: at five nodes a history has only two entries,
so a forgotten vote that needs five nodes *and* a welcome is beyond it. The control log's random test covers that.

### What it found

We expected the model only to confirm what we had found on paper: that a second machine needs a new incarnation even without `--replace`, that an added voter needs
both memberships, that "every voter" must mean boots alive at one moment, and that a replaced machine must not count as merely unproven. It did. We had thought that the
third needs five nodes, and it needs three. Then it found two that we had argued away.

- **A removal needs both memberships too, also to elect.** We both had the same proof that it does not: a majority of the smaller membership holds more than a
  minority of the larger. That is true of commits by sound nodes. But a stale leader's removal that never commits still makes "every voter" mean two nodes, one of them rolled back.
  The size that showed it had two changes and four entries, and the sizes that run in CI do not.
- **A resume must be tied to the boots that were present.** Otherwise one of them can commit with a node that was taken for absent, be wiped, and complete the resume.

### Where the model was wrong

Four counterexamples were faults of the model or of its assumption, and each taught us what the promise is.

| The trace | The lesson |
|---|---|
| A resume's leader fails, and an ordinary one commits its entry, losing a batch | The loss belongs to the entry, whoever commits it. It is allowed only if a disk really had gone back. |
| A leader shrinks the cluster to one node, which has been rolled back | The assumption must hold for memberships that come after the fault as well. |
| A leader changes voters during its resume | The code forbids that, so the model must. |
| A node restarts unnoticed while a resume's entry is committed by someone else | A slip in the model's own bookkeeping. |

We once tightened the assumption to "at most f forget", to match the manual. The removal of the joint quorum then found no loss, since two nodes have f = 0. That is why the
removals are tests: a model that is too kind passes in silence. The assumption is now that no *majority* forgets, which is weaker at even sizes.

At first every removal tripped the check that a term has one leader, which loses nothing by itself. `ONLY_LOSS` makes the search go on to a lost entry.
Compiling the checker without optimisation took the 17 small checks from 74 s of one core to 33 s, on a busy machine.

## Real processes

`tests/failures/test_histories.py` scripts each history on test hosts, with no load beside it, and offers batches to the side that must refuse. On 0.3.0, with 20 s of offers,
all 12 fail. We ran it with `init` and the witness's flag left out, and counted what was acknowledged and then missing after the cuts had healed.

| History | Batches lost by 0.3.0 |
|---|---|
| A replaced machine returns, of 3 and of 5 | 3 and 3 |
| A machine returns after another ran under its name | 3 |
| One founder of 3, emptied or overwritten; three of 7, copied | 89, 89; 242 |
| Two emptied nodes of three | 78 |
| Two emptied founders of five restart again and again | 6, which was all from before |
| An old disk meets the node that never knew: overwritten, reverted, a flipped bit | 3, 3, 0. The last acknowledged on the wrong side, but lost nothing in that run |
| Two histories meet | Not counted: the fork's node did not stop |

One more history came from upgrading a cluster of 0.3.0 that had grown, shrunk and replaced a machine, with the replaced machine started too. Nothing was lost, but it had
called before the nodes had incarnations to refuse it by, so they went on sending to its address, and its successor never came up. Restoring the listed address on each refusal would
lock out a node that has moved. Instead any message from the listed address takes it back (`TcpNetwork::reclaim`).

The new code has no timer to outwait, so CI offers for 3 s, which is past the listening at a boot and one election.

A test host's power loss now empties its witness. That showed the rule's price under load: nine nodes that all lost power, four of them then losing a quarter of their packets,
published again after 77 s (one run, on a busy machine), since every voter must keep up until a majority is sound.

## The simulation

`returns.cc` loses a node's past in five ways, and lines each up with the nodes that lagged. We had planned two live machines under one id, which needs addresses in the simulated
network. Taking turns is enough: the first machine's disk and witness are put aside and come back. It is also harsher than a real replacement, since no address turns the old machine away.

With incarnations ignored, 11 of 400 seeds fail. With rebooted disks trusted, the planted test fails within 40. Two failures in the long runs were the nemesis's own: it compared cells while
clients were still sending, and it believed a large cluster's cached census that a machine was up a moment after its start, and so cut off one node too many.

After those two were mended, `build/simulate 400000 --seeds 100000 --jobs 8 --seconds 780` ran 24,813 seeds, or 328 simulated hours, and all passed.

## The sizes that were exhausted for 0.4.0

These are the largest. Each took at most 9 minutes of one core, on a busy machine.

| Nodes | Also | Faults | Elections begun | Records | States |
|---|---|---|---|---|---|
| 3 | | 3 | 3 | 3 | 38 million |
| 3 | One is replaced, and its old machine goes on | 2 | 2 | 4 | 43 million |
| 3 | A second machine runs under one's address | 1 | 3 | 4 | 9 million |
| 1 to 3 | Two changes of voters | 2 | 3 | 4 | 44 million |
| 3 | A resume | 2 | 3 | 3 | 23 million |
| 3 to 4 | One change of voters | 1 | 2 | 3 | 7 million |
| 4 | | 2 | 2 | 3 | 12 million |
| 5 | | 2 | 2 | 2 | 26 million |

A fault is a restart, a reboot, or a start from an old or empty disk. Cuts, pauses and delays are unlimited.

## A leader's tail

A leader that gives up drops the entries after its last commit, in case it was restored with its memory. The model now does so too, compares entries by term and index as the code does, and has such a restore as a fault.
A restore with memory can lose entries in general, so the model allows it only where every other machine holds all that was committed. Without the drop, the restored leader is elected again with another entry under a committed one's id.
A drop before the leader's first commit loses an entry with no fault at all. The small sizes pass. The large ones were not run again.

## The model in 0.6.0

`spec/agreement.pml` is [the rule for a quorum](../docs/guarantees.md#when-the-cluster-goes-on) in Promela, with elections, commits, restarts, reboots, old and empty disks,
replacement, changes of voters, `resume`, and a leader that is restored with its memory. The checker spin tries every interleaving of up to five nodes, and finds that all committed
records lie on one history. With any one of 15 remedies taken out, it finds a lost record.

```sh
/usr/bin/python3 -m pytest tests/checks/test_spec.py -s   # small sizes and the removals; --spec-large adds the rest
```

It assumes that no membership has a majority of disks that went back, unless all of those can tell, or it is just one disk. It leaves out timing, snapshots of the log, `init`, the cluster's ids
and the fragments.

# Simulating whole nodes

## The problem

The control log, the coded log and the teams each had a random fault test. The code that joins them
had none: the ledger, admission, attempts, recovery and membership. A promise is about what a client
sees, so it can only be checked on the whole.

## Choices

**Judge the clients' record, and look inside only for what they cannot see.** The checkers in
`promises.cc` know nothing of stripes or attempts, so they survive a redesign. They take one fact
from inside: the highest version that any node had applied when a batch was acknowledged. Without it
"published after" could only be bounded by reads, which are sparse.

**Keep faults within the stated assumption, and no narrower.** A node counts against f from when its
disk is damaged until the cluster itself calls it `up`, so that word is tested too. With no disk
damaged, anything goes. Twice the nemesis was wrong and the system right. A founder that never joined
looks wiped, and the poll rightly waits for more nodes. And a removed node that is stopped is a
failure for the versions whose rows it held. Both are now limits in `docs/guarantees.md`.

**Demand progress during faults, not only after them.** Nearly every bug below ends when the fault
does, so a check of the healed cluster alone would have passed it.

**Marks cost the product nothing.** Each kind of log message counts as one, and a watcher derives the
rest from the ledger. They showed at once that no seed ever split a tile, so some now send scans. The
control log's snapshot threshold became an option for the same reason.

## What it found

We expected lost or doubled batches in recovery. There were none: immutable shares and the digest
check left little room for them. Every bug but one crash was of progress or of space, and most were in telling
who is at fault.

| Symptom | Cause | Remedy |
|---|---|---|
| No leader, for ever | Nodes that send but do not hear canvass without end, and the rest kept making way | A node makes way only for so long, and a poll outranks a longer log |
| No leader, for ever | A slow disk answered each canvass and missed each vote, which gave it another term to write | An unopposed vote waits, and a poll's vote goes on without the silent |
| Two nodes could not become one | A drained node was no longer written to, but still counted for safety | It stays a worker until its vote is gone |
| A removal stopped all writes | The prepared membership had no majority at work, and could not be cancelled | Prepare only what is feasible, and cancel |
| The same attempt failed for ever | Two nodes that accused each other were never barred | Blame adds up, and a repeat offender keeps it |
| The same | A silent member of a background team, or a failed read of the log, blamed nobody | Every failure names a suspect, if only the worker itself |
| The same | A leader with bad links saw too few nodes to do without a barred one | It steps down |
| The same | Newcomers stood in for voters in the majority that must work, and a barred voter that was needed took all blame | Count voters, and bar the link's other end |
| A slow node set the pace | Its bar ran out before the next attempt began | An eviction does not wait |
| The same | Two slow nodes took turns | A bar ends only while versions flow |
| The same | Only rounds were timed, and none run behind a closed gate | See below |
| A node died | A paused root woke to a log that a newer attempt had checkpointed past its share | It checks its attempt before it decides |
| Disk never freed | A checkpoint replaced one of the same era and end, or a fragment came late | Collect on each checkpoint, and each minute |

**The slow node** had three candidate cures. Timing a fixed piece of work on each node would catch the
simulated fault, but a throttled process finishes such work within its time slice. Comparing all busy
time with the median would bar the few nodes that adopt tiles in a recovery. We built the third: while
no version appears, bar a node that works four times as long as the *third* busiest. Its first form
counted the root's idle time as work, and at 25 nodes barred one root after another, each time
restarting the refresh. So idleness is left out, and each such bar doubles the patience.

## The longest run

At commit eacdf1f, `simulate` ran 100,000 seeds, or 1,243 simulated hours. No promise was broken. Three
seeds missed the demand for progress within 90 s:

- 44,824 was the simulator's fault. A sync that began at 1,024 times its latency was given 129 s, and
  kept them after the slowness had ended, so two of four nodes were down. Slow work is now spent in slices.
- 51,599: a leader with cut links kept its majority only through a very slow node, and did not step
  down. It now does, in clusters of up to 64 nodes (`attempts.md`), and a named trap holds the case.
- 56,586 was a real bug. After a blackout, a node with cut links began a poll that could never end,
  since the silent and the emptied nodes were more than f. A poll outranks other canvasses, so the nodes
  that heard enough never stood. Now only a poll that can end does, and a named trap holds the case.

Any change to the messages gives a seed another course, so replay these at that commit. That they pass
on a later one shows nothing.

Shortly after eacdf1f, 170 seeds also passed under the address and undefined-behaviour sanitizers.

## Later runs

Packet loss joined the faults. The next 89,000 seeds, on two commits, had five failures with three causes:

| Symptom | Cause | Remedy |
|---|---|---|
| The same attempt failed for ever | Both ends of a cut link were barred, and the lower id always stayed. It could not reach the only copy of a stripe | The one that was barred later goes |
| Nothing was acknowledged | The workers were a bare majority with one slow disk. Nothing was admitted, so no stall showed | A stripe that fails is offered to idle nodes too |
| A pin was refused for a false cause | Its node had paused until the pinned version expired | It answers 503 |

The last hid a broken promise. If an older version was pinned too, the node answered with that one, so
`latest` went backward. No seed had met that, and a named trap now does. The next 78,000 seeds passed.

**The mark "tiles were moved"** had been widened from the first tile to any position that changed its
owner. Since then hot tiles are also cut and spread, and with the rebalance's moves switched off, 7 of 200
seeds still earned it. It now needs a whole tile: 8 seeds earn it, and none without moves.

**A disk rolled back while f others are silent** is not injected. Every record is on f + 1 nodes, so
losing one takes f + 1 faults at once. It also looks just like a power loss that f nodes did not
survive, after which the cluster must resume.

## Planted bugs

Each was a temporary patch. The tests keep four more, planted through the disk and the clients' door.

| Bug | Seeds that fail, of 200 | Named traps that fail, of 14 | Ledger tests that fail |
|---|---|---|---|
| An acknowledgement before admission | 200 | 14 | |
| A fragment is not synced | 198 | 14 | |
| The control log is not synced | 188 | 14 | |
| A forgotten vote: a restarted node counts at once | 8 | 1 | |
| A publication need not cover the last admission | 16 | 0 | 1 |
| A publication may come from an abandoned attempt | 2 | 0 | 1 |
| Both of those | 17 | 1 | 2 |
| A receipt outlives its holder's boot | 0 | 1 | 1 |
| A new member votes before the log is safe | 11 | 1 | |
| A read is not confirmed by a majority | 18 | 1 | |
| A refusal is not confirmed by a majority | 0 | 1 | |
| A batch in two stripes counts twice | 20 | 0 | |
| A pin is ignored | 2 | 0 | |
| Staleness is that of the newest version | 200 | 14 | |
| Rows have no second copy | 76 | 2 | |

The first version of the random runs missed the forgotten vote and the new member's early vote
in 200 seeds. Each needs a second fault within a moment of the first. So the nemesis gained a
fault that lines up the old-disk trap, and a watcher checks throughout that the log is safe and that
its holders have their fragments. Windows of a few milliseconds are still left to the named tests.

## A thousand nodes

With 1,001 nodes of 32 tiles each, cutting off the leader and 499 others left no new version for 22 s:
about 4 s to elect, 10 s for the new leader to give up on the silent, and 8 s to recover. Six of those
were a hedge of 300 ms for each lost owner's rows, paid in turn. The backup is now asked first.

What grows faster than the cluster, from a count of that run's messages:

- The leader sends each record to every node. The first publication names every tile, 117 KB, and so
  does each checkpoint. With 2,000 records for boots and audits, the start took 428,000 messages and
  182 MB from the leader.
- A first version, with its refresh, took a million team messages, since an exchange on the grid
  sends some 62 a node even when it is empty.
- A checkpoint is 65 segments from each node on each node, 65 million fragments in all. That is
  65,000 a node, but in one process the run passed 36 GB after its last blow, and we stopped it. The
  test now uses two tiles a node.
- An emptied node's audit listed all 1,002 objects that it lacked, some 9 KB, and 500 of them did so
  at once. The leader's control file outgrew the test's bound. An audit now says "all" in one bit.

With two tiles a node, and the backup asked first, the outage was 15.8 s. That run converged after the
cut, and again after all nodes lost power and 500 their disks. It ended on the control file's bound.
With the shorter audit the same test passed whole, in 351 s of real time. The outage was 15.3 s, and
every promise was kept.

## 100,000 seeds on the code of 0.2.0

Seeds 2,000,000 to 2,099,999 ran on 65a6124, and twelve failed.

- **Eleven missed the demand for progress.** With `--bulk-load`, a steady stream counted as a load, and grew the tensor too
  slowly ever to triple it. A version is now also due after twenty refreshes' time. The eleven pass.
- **In 2035359 a node stopped, because a new leader contradicted a committed record.** One of three nodes came back with a
  disk rolled back below the file system, while the only other holder was cut off for up to 4 s. That is two faults of three
  nodes, and a limit that the guarantees state. But the poll's wait of 5 s was meant to outlast such a cut, and it did not,
  probably because the link took over a second more to come back. The wait is now 8 s, which costs 3 s when a cluster restarts with
  nodes missing. That is more slack and not a proof: a longer silence still loses the record.

The same 100,000 then ran on 56b33fd. No safety promise broke, and those twelve pass. **Four others now miss the demand for
progress**, with nothing acknowledged for 90 s. We kept the 8 s, since it trades a rare stall for a rarer loss.

- 2014393, 2040970 and 2066726 have five nodes with no leader, after a blackout or at the first start. Two of them lose
  packets, or one does and another is paused. Leaders were elected, and each stepped down for want of a lossy voter's ack.
  `consensus.md` has the cause, our wrong guess and the remedies.
- In 2022614, with 29 nodes, one leader after another steps down.

## Sweeps after those fixes

Any change gives every seed another course, so each cause got a named test that fails without its remedy.

| Commit | Seeds | Failures |
|---|---|---|
| 6f60a0d | 142,536 | Two first starts, and a slow disk beside a restarted node (`consensus.md`) |
| 4948fdb | 151,841 | One: three sound leaders stepped down in turn over their links to one lossy node, and each forgot which nodes were slow |
| f7d3a8d | 184,576 | One broken promise, below |

**Two documents of one version.** In seed 16930348 a cluster grew from one node to five. Its founder, the leader, came back
with a disk from when it was alone, and the next leader lost packets. After 1.4 s of silence the founder polled the only voter
that its disk named, led itself, and served a version of its own. It had heard that leader, and ignored what that meant. A node
that knows of two voters at most now waits out a poll's time after any sign of a better log at a stranger. If it hears nobody at
all it still leads, since that is just how a cluster of one restarts. That limit is in the guarantees.

## Before 0.3.0

The five seeds above passed on a8d165e, and so did 30,032 fresh ones. A review of the control log then found losses that no seed had
met (`consensus.md`). So the nemesis now also rolls a disk back in a blackout and cuts it off from all that remember, and gives three
nodes of seven their disks from before the others came.

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 9f75d0c | 32,000,000 | 84,266 | None |
| ca04d93 | 33,000,000 | 109,857 | None |
| 99323d6 | 35,000,000 | 50,220 | Two, below |

Seed 35002549 failed at a first start of 20 nodes. A node with a very slow disk won the poll and led well. But only the leader
records the cluster's settings, and it waited until its own disk had caught up. It no longer waits, and a named trap holds the case.

Seed 35034721 was the simulator's fault. The fabric draws all of a message's resends as it is sent, and a link went on losing
packets after that fault had ended. Here 0.6 s of loss broke a link for over 14 s. The nemesis took the cluster for calm,
stopped the backup of the node behind that link, and demanded a version that had thus lost both copies.

Now each resend or dial checks, when it is due, whether the loss still lasts. The draws are still made ahead, since drawing late
would spare the messages that a doomed connection loses, and so be kinder. 36 episodes of lasting loss gave the same waits and
attempts before and after. The seed passes, but takes another course, so the evidence is a test of the fabric that failed
before. As with TCP, the next resend may still be due up to 6.4 s after a long fault ends, and the nemesis does not wait for
that.

Few of the 200 usual seeds brought back a whole earlier cluster, and a change to the probes left none. A named test now does
that on ten seeds.

**100,000 seeds on 811705d** (`build/simulate 2000000 --seeds 100000`), or 1,309 simulated hours, broke no promise and missed no demand for
progress. The run was suspended for 12 minutes, which set off the alarm for hangs in the 20 seeds then under way. Each of those passed
when run again. On the same commit, 501 of 1,001 nodes published again 16.7 s after the leader and 499 others were cut off. The control
log's rules for polls changed after that (`consensus.md`).

**So the same 100,000 ran again on ece9033**, the code of release 0.3.0: 1,307 simulated hours in 11 minutes on 26 threads, and none
failed. The 1,001 nodes published again after 15.4 s. Sweeps like these had also passed while the poll could still lose a record. Only
scripted histories found those losses, so a clean sweep says little about faults that must be timed to each other.

## 0.4.0

After 24,813 clean seeds under the new quorum rule, 100,000 from seed 3,000,000 on 6309b79 had four failures, and the repeat a fifth. Four of the five were in clusters of two voters, where nothing is spare.

| Seed | What happened | Remedy |
|---|---|---|
| 3021934, 3050683 | The leader of two committed its own removal, and was stopped before the other heard of the commit. The other then awaited it for ever. | Such a leader only copies the entry, and steps down. Its heir commits. |
| 3037666 | A founder restarted during `init`. The leader dropped its mandate, took itself for established, and added records. So `init` could not be done again, and there was no quorum. | It steps down instead. |
| 3035576 | A node that had just been removed was reverted to a snapshot from when it was the only voter. Nobody calls a removed node, so it led a cluster of its own, and acknowledged a batch. | None is possible: it is the third rollback that cannot be seen. The nemesis no longer reverts a node that is joining or leaving, which spares more cases than it must. |
| 3063000 | The heir lost power within one sync of its commit, after the operator had seen it and stopped the other. | A node confirms no read until such a commit is on its disk. |

On 4827083, 100,800 seeds from 3,000,000 passed, in 1,315 simulated hours.

## Bad links after a power loss

A soak on real processes rebooted nine nodes while four lost a quarter of their packets, and no leader came in 120 s. Every voter was needed, and had to answer within one short canvass, and then
stay responsive until the seats were committed. Both now wait longer (86ce78a), and eight episodes resumed in 11 to 30 s. We first wrote its trap at half of the packets, as 0.3.0 had it. That fails, because two nodes are never heard at all, and the
rule now awaits them. So the trap went to a quarter, which was weaker than 0.3.0's. The trap at half is back since [K18](bugs/K18.md) was fixed.

## Four seeds after the router

Once small seeds shrank the topology, 4 of 36,000 failed, and 45,000 earlier ones had not. None lost data. Each stopped a cluster for good.

| Seed, at 60844e8 | Cause | Change |
|---|---|---|
| 9163671 | Two nodes reached each other by a third, which was then removed. Detours end when their team fails, but the team was idle, and the detour carried their votes too. | A node gives up its detours after 5 s without a leader. |
| 9190355 | A leader that had removed itself confirmed that to the operator, who stopped it. The others lost power before they had stored the commit, and awaited it. | A node that is no member confirms nothing. |
| 9230780 | A node worked out how few workers it could bear while its memory was briefly full, and kept that figure through a recovery that could not end with so many. | A recovery may lower the figure. |
| 9182532 | The first leader was paused 0.2 s after founding, and later one disk was overwritten and one node was down. We infer from the log that it had not become sound, so that the wait is by the rule. | None. Later changes shifted the seed's timing, so it no longer shows this. |

Each of the first three runs as before until the moment of its fix, and then passes.

Of 100,800 further seeds on e783e68, two failed, and neither is mended. In 11003146 a lone founder was reverted to a snapshot, and the newer nodes reached it 0.4 s after its listening had ended.
In 11048225 a cluster of two began an attempt on one node while the other was down, and that attempt went on once the other returned. The version that it published in that moment had one
copy of its rows, which a crash of that node then took, so reads of it got 410.

## A run in 0.6.0

`src/testing/simulation/` runs the nodes' own code, without HTTP, on a simulated clock, network and disk. A seed fixes the whole run.

```sh
build/simulate 1 --seeds 10000   # on every core; --marks counts the rare events reached
build/simulate 4711              # replays one seed with its log
build/simulation_test            # 400 seeds, the named traps, and planted bugs
TIDECP_NODES=1001 build/simulation_test --gtest_filter='Scale.*'
```

A seed chooses 1 to 9 nodes, or 17 to 40 in one run of a hundred. Its limits are tiny, so that checkpoints, splits,
refusals and a large cluster's relays come within seconds. Clients send, resend, pin and read through any node. A *nemesis* injects faults, some just as a node
sends a rare message, and brings back old disks and replaced machines where that does most harm. Whenever a sound majority is healthy,
a new version must come within 90 s. The faults then end, and the cluster must:

1. List every node as `up`, publish every batch, and hold exactly the cells that the clients sent.
2. Do so again after all nodes lose power and a minority lose their disks.
3. Agree on its ledger, have a short and safe log, and free every file and version that nothing needs.

One checker for each promise then judges the clients' record against true time. A seed simulates about 40 s, in 0.1 s of one core.
The simulation does not see data races inside parallel loops, real sockets and files, or the cost of computing, and it does not judge fit.

## Random seeds never flushed

Changes wait for a flush only in a tensor of a million cells, times the effort, which is 2,000 cells here. A batch that is large beside what may wait is also a flush by itself, on the rounds' own thread.
So `simulate --seeds 100 --marks` showed no flush beside the rounds at all, although every large cluster lives by them.

Two thirds of the seeds now get an `UpdatePolicy` with no least size. In half of those, larger batches wait too, and in the other half no pass over all cells counts as cheap. 66 of the same 100 seeds then flushed, and 2,500 seeds passed.
The simulation judges cells, coverage and equal factors, so this says nothing about how accurate those rows are.

Still fixed in every run are the limits of the cell store, of checkpoints, of findings, of intake and of the ledger. They are one value for each folder, but are read as constants. The cell store's are on its hottest paths, and the ledger's must be equal on all nodes.

# The control log

The poll that this entry describes was released in 0.1.0 to 0.3.0, and lost batches. [Agreement](agreement.md) has what replaced it.
The welcome, the timing, the relays and the storage are still as described here.

## The problem

Any minority may fail, 499 of 1,000 included, so every node votes. A failed node may also come back
with an empty, corrupt or older disk, and cannot tell. Plain Raft then loses acknowledged records
with a single fault: A and B commit a record, B returns with an old disk, and B and C elect a leader
while A is merely slow.

No library served. etcd is made for a handful of members. Debian's libraft 0.15 commits an older
term's entry by counting copies, and elected no leader in 40 s at 1,001 voters. With two patches it
failed over in 1.4-1.7 s, so the protocol itself scales. Ours is in `src/control/`: `Raft` has no
I/O and moves between `Follower`, `Campaign` and `Leader`; `Driver` and `Storage` connect it to an
`Env`.

## The fault assumption

Let f = floor((N-1)/2). A node is *damaged* from when its disk loses synced data until it is next
caught up. A crash or a power loss is not damage. Nodes do not lie, and safety uses no clock.

1. An election or commit by a majority of caught-up nodes is safe under any damage, partition or
   delay.
2. Without such a majority there is a poll. It is safe if **the voters that are silent, plus those
   that are damaged at any time during it, number at most f**. A poll lasts until a majority is
   caught up again. It is complete at once if all answer. Otherwise it waits 8 s (20 s at 1,000
   nodes) from when a majority first answered, and as long again for one that then fails to vote,
   or to store an entry. That one counts as silent while it is left out. It refuses if more than f
   are silent. It also refuses if some are silent, and those plus the visibly damaged exceed f.

Two cases lie outside this, and no protocol that resumes with f nodes silent can see them coming:

- An old disk while f other voters are silent for the whole wait. This looks just like an intact
  restart, so the poll goes ahead, and may lose what only the silent nodes have.
- The f is that of the configuration on the polling node's disk. If a majority of an earlier
  configuration gets back disks from its time, or founders are wiped and started as founders again,
  they poll only each other. If they hear from no newer node first, they begin a second history. A
  node stops when it meets the first, and rejoins on its next start, or once wiped if it has taken
  a snapshot. Start a replacement as a joining node, which never founds anything.

## Old disks that show

The fault suite reached the first of those cases with three nodes. A and B acknowledged batches while
C was down. Then A was down for 8 s, while C restarted and B came back from a backup. After the
poll's wait B and C went ahead, and 24 acknowledged batches were lost. That is two faults of three,
but restoring a backup during an outage is just what an operator would do.

Waiting for every node would close the case, and would also keep a cluster down after any power loss
that one machine does not survive. So we made more old disks show. A node *seals* its folder once it
is caught up, by naming a file after another's inode and change time. No copy keeps those. A node
with a broken seal counts against f like one with an empty disk, so the poll above now waits for A.
A snapshot restored below the file system keeps its seal, and remains outside the assumption. The
simulated disks never show, so the simulations go on testing the harder case.

## Ending an abstention

Every started node abstains: it takes part in everything, but no majority counts it.

The first idea was to count it again once it has the log of a leader that a majority has confirmed.
That is wrong. With five nodes, X votes for C in term 2 and forgets. L, A and B are still in term 1,
and confirm L. Then B's vote makes C leader, while L commits with A and X.

The rule that holds is: **a node counts again once its disk has an entry that was appended after its
boot began, and that committed without it.** The leader appends a no-op when it sees a new boot id,
and nodes that start together share one. Any campaign that the earlier boot voted for began before
that entry and lacks it. So the majority that stored the entry either refuses that campaign, or had
already left the leader's term. The entry also follows all that the earlier boot acknowledged.

What follows from it:

- An ack from an earlier boot was true when it was sent, and is harmless. The leader still forgets a
  node's progress when its boot id changes.
- Votes are not stored. A node votes only as it enters a term, and the term is stored first.
- An abstaining node may stand, and win on the votes of others. Otherwise the best log might be
  unable to lead.

## The poll

The pre-vote is the poll, so there is no second protocol. A candidate wins a poll if *every* voter
that answers votes for it, abstaining or not. Under the assumption those include a majority with
sound disks, so this is an ordinary Raft election whose true voters nobody can name. The same holds
for commits: until a majority counts again, an entry commits when *all* who were polled have it.

Counting a mere majority of the polled was rejected on paper, because it brings back the forgotten
vote above. The price is that a recovery waits for its slowest member, for up to the poll's wait.

## A poll that always ends

Three of 100,000 simulated runs had no leader for 90 s, with two faulty nodes of five. We guessed that
a lossy candidate's poll kept failing. A trace of the votes showed otherwise: in those runs six, seven
and four polls were *won*, in the first by sound nodes only. Each leader then needed every polled voter to store its
first entry, and stepped down when a lossy one was silent for 1.4 s. That node answered the next poll
too, and a try cost 8 to 16 s.

So we listed all that a faulty node can do to a poll, and wrote a test for each before any fix.

| It can | Remedy |
|---|---|
| Answer, and then not vote or not store | The poll goes on without it after the same wait, and on the same terms, as without a silent voter. The leader stays while the voters that it hears would do (`poll.h`). |
| Have the best log, and reach too few nodes to lead | The candidate takes that log, and goes on with the same poll (`tail.h`). |
| Restart during the vote, and refuse a term that it has stored | It stays silent, since it has no objection. |
| Begin a poll that others yield to | A poll that can end yields to nobody. |
| Win and fail, again and again | Each poll that a node has had makes it wait 2.8 s longer for the next (`turns.h`). |
| Count, answer heartbeats, and store nothing, so that a restarted node is never welcomed | The leader begins a poll after the wait, which goes on without it. |
| Count, answer canvasses, and never vote in time | An ordinary vote becomes a poll after the wait. |

The argument: a sound candidate hears a majority with sound disks, so its poll ends after at most four
waits (answers, votes, and two entries) unless it is opposed or deposed. A refusal for a better log ends
once that log is fetched, and a faulty node's log improves only in a poll that some faulty node wins. To
depose or to win takes a turn. Sound voters outnumber faulty ones, and those with the fewest turns come
first, so a sound one gets a turn that no faulty one spoils. Two gaps are left to chance. A link could
carry every refusal and never the log. And turns are counted only up to eight, to bound the wait after a
long outage.

Taking a log is safe because Raft's proof needs only that a voter's last entry gets no worse between its
ack and its vote. The taker's disk still counts as damaged if it began empty. To ignore a lasting refusal
instead would have been shorter, and was rejected: the refuser may be the last holder of a record.

Seeds of 1,000 with no recovery in 90 s, from `TIDECP_EPISODES=1000 build/control_test --gtest_filter='Poll.*'`.
Half of the seeds are a first start, which some of these faults cannot hurt.

| Faulty nodes | Before | Without taking logs | Without leaving out | As built | Its median / worst, then |
|---|---|---|---|---|---|
| Store nothing | 1,000 | 500 | 1,000 | 0 | 9 / 9 s |
| Are wiped and never vote | 500 | 0 | 0 | 0 | 9 / 10 s |
| Win and cannot lead | 688 | 688 | 0 | 0 | 1 / 6 s |
| Have a longer log and few links | 500 | 500 | 0 | 0 | 9 / 20 s |
| Restart at every vote | 500 | 500 | 0 | 0 | 10 / 13 s |
| Come and go for up to 13 s: 1 of 3 | 0 | 1 | 0 | 0 | 6 / 40 s |
| 2 of 5 | 34 | 49 | 2 | 0 | 11 / 62 s |
| 4 of 9 | 339 | 203 | 5 | 0 | 18 / 66 s |

With whole nodes, and 4 of 9 losing half their packets from a restart on, 32 of 300 restarts acknowledged
nothing for 90 s. Then none of 300 did, and on later code none of 600: the first version came after a
median of 21 s, and 62 s at worst.

Two things did less than we expected. Turns, the remedy that we had guessed, matter only for the node that
restarts at every vote: in 20,000 seeds the worst is 14 s with them, and over 90 s without. Elsewhere they
change nothing, and they stay for that bound. And a first design fetched the better log only once the poll
had failed, and began again. It still stalled in 23 and 138 of the last two rows' seeds, since by then the
link was often down, and the wait was paid anew.

One more stall showed once a simulated empty disk counted as damaged until its welcome, as a real one
does. The first leader failed after its first record, and the other founders all looked wiped. A founder
that has voted for a candidate with no history now counts as sound.

## A slow disk that counts

At first a leader stepped down when a slow disk held up a welcome, so that a new poll would leave that disk out. The trap for it
had syncs of 200 s. With syncs of 8.2 to 17 s the disk answered each canvass in time, so the election was an ordinary one, and
then its vote or its ack came too late again. One restarted node never counted, at 3, 5 and 9 nodes. The whole-node simulation
escaped by chance, since it draws each sync's time anew. A test now tries every tenth of a second up to 40.

So a poll may also begin in a vote, or under a leader (0dbc950). A vote or a commit is an ordinary one if its voters include a
majority of sound disks, whoever chose them and whenever. And a leader begins one only while a majority that counts still answers its
heartbeats. Each such poll is drawn anew from all voters. Only narrowing the last one stalled when a voter that was left out
recovered and another failed, and it overlooked damage that showed later.

We rejected on paper a candidate that insists on a poll after an ordinary vote has failed. Each node would have to learn that by
a failure of its own, at 9 s each.

## What a review found

An independent review looked for histories in which only a minority is faulty. There were seven, and 480,000 seeds had met none.
The control log's random test stops every leader whose poll breaks the assumption, so it could not see that a minority can *cause* a
poll to break it. And the nemesis never cut the links of a node that it had just rolled back, in a blackout.

| History | Seeds that lost a record | Remedy |
|---|---|---|
| The candidate has the old disk and a bad link, so it takes the sound holder for silent. One faulty node of three; also in 0.2.0. | 28 of 100 | A voter that backs a poll fetches any better log that it hears of, and the poll must take it (d3d6df4). |
| Likewise, while a second faulty node's poll keeps the holder from standing, so that nobody hears of its log. | 4 of 1,000 | A node that backs a poll makes its log known now and then. |
| Likewise at 129 voters, where the one sound holder seldom has its turn to speak. | 16 of 20; now 0 of 1,000 | A speaker fetches any better log that the answers name, and speaks again. |
| Likewise, while faulty nodes name that log first and never send it. | 9 of 20 | The speaker asks every node that names it (811705d). A speaker that lags may so be sent the log n times. |
| Likewise, while faulty canvasses come just often enough to keep sound nodes from standing, and too seldom to count as a poll. | 14 of 100 | At first a longer memory (541dde4), and then the rule below. |
| Two or three of seven return with disks from when there were three, and poll each other. | 53 of 200, with three | No poll ends within two timeouts of a boot. A stranger's better log is fetched, and waited for like a silent voter (35ee969). |
| A vote's wait ran while its candidate was cut off, so the first bare majority elected it at once. It came with 0dbc950. | 100 of 100 | The wait runs from when a majority has voted (35ee969). |

Each of the first five remedies depended on a node's backing a poll, which faulty candidates control. So one rule replaced them. **Every
voter with records and no leader speaks on a timer of its own**, which no message puts off. Whoever hears a better log fetches it, and
whoever has a better one says so. The speaker fetches from all of those, and speaks again. One sound speaker within the wait thus links
every sound holder to every sound voter. It costs a restart of 1,001 voters 36,000 messages in place of 22,000, and a failover nothing.

A node speaks every timeout T plus a uniform share of nT/8. That leaves a window W of the wait, less T and a second for the messages. Up
to 40 voters every node speaks in it. Above that, the chance that none of n/2 sound ones does is under exp(-4W/T): 3 in 10 million at 1,000
voters, where T is 4 s and W is 15 s. That is an estimate, and applies only once the rest of the history has happened. A fixed rota would
be worse, since the first f may be faulty, and certainty takes n squared messages.

A further review found two more kinds of history against that rule, with two faulty nodes of five. A faulty leader kept the sound
holder following, and so quiet (50 of 50 seeds). And a campaign from before a blackout won with a lagging node's vote, given before that
node could fetch anything, or by its earlier boot. So a follower now answers speech too, a node votes for a poll that leaves voters out
only once it has had time to fetch, and a poll rests only on recent votes. Holding the whole vote again in place of the last stalled 8
of 2,000 starts with flapping links. Votes that were delayed for 8 s then still passed for recent, and lost the record in 24 of 42 seeds.
So a vote now echoes the time of its request.
A poll then needs all its votes within one timeout, which we feared a large cluster could not give. But 1,000 processes on 30 cores started in
15 s, and published 24 s after 499 were silenced (ece9033, `bench/minority_cut.py --preload 2000000 --rate 20000`). That was on loopback. No cluster
of more than nine nodes has started on separate machines since.

**None of this is a proof.** Every review found another history, and entries delayed for seconds across a
blackout may still lose a record. What is argued is only the assumption above, with "silent" as the candidate sees it. All these
histories need damage that does not show.

Making a voter refuse when it hears of a better log would be simpler, but a deaf node with a longer log would then block every poll.
For the same reason a stranger that only canvasses is waited for once in a boot, unless the disk's configuration tolerates no fault.

Listening costs a start of all nodes 0.9 s, or about 4 s at 1,001 voters. Delaying the canvass, as a lone founder did before,
would not do: the newer nodes would delay theirs as well. Ending all polls at one fixed time made rivals vote together, and one
restart of 1,001 took 21 s in place of 6. So each waits one timeout from its own beginning.

`FaultyMinority.LosesNothing` now lets a fixed minority do anything, with no help from the harness. The code before these changes
lost a record in 6 of its 3,000 seeds. The nemesis gained the first history, and that of the seven nodes. With either remedy removed, 10 and 11 of its first
1,000 seeds fail.

## A thousand voters

| Voters | Heartbeat | Election timeout | Poll's wait | Least gap between barrier rounds |
|---|---|---|---|---|
| 1-9 | 0.1 s | 0.9-1.4 s | 8 s | none |
| 1,000 | 0.5 s | 4-14 s | 20 s | 0.25 s |

- Timeouts are skewed so that few nodes stand first, and a node that grants a pre-vote postpones its
  own. The best log then finds itself in a few tries.
- A term ends in 16 random bits. The guess was that this would matter for split votes. It did not
  (below). It stays because it makes two histories differ, so that they cannot merge unnoticed.
- Raft's clock skips time in which the process did not run, so a starved machine blames no peer.

Failover in the fake cluster, 1,001 voters, the leader and 499 lost, delays up to 300 ms, 9 seeds,
while the timeouts were still 4-6 s:

| Variant (temporary patches) | Median / worst time | Median / worst messages |
|---|---|---|
| As built | 5.9 / 6.2 s | 8,675 / 11,747 |
| Uniform timeouts | 5.5 / 6.0 s | 16,232 / 20,741 |
| No random bits in terms | 6.0 / 6.2 s | 8,692 / 11,747 |

The fake cluster charges nothing for processor time, so the messages are the figure to go by.

That spread was too narrow for slow first packets. Median seconds to a leader, in the same set-up:

| Timeouts | Delays up to 0.3 s | Up to 2 s | Up to 4 s |
|---|---|---|---|
| 4-6 s | 6.2 | 16.5 | none in 120 s |
| 4-10 s | 6.8 | 16.9 | 28.2 |
| 4-14 s, as now | 7.5 | 17.4 | 28.3 |
| 4-22 s | 8.9 | 18.1 | 28.5 |

Real sockets and disks, all nodes in one process on a busy 32-core machine, from
`TIDECP_NODES=9 build/control_test --gtest_filter='Loopback.*'`. Commit is from any node until
applied there. The 9-node row spans five runs, and the others are one run each.

| Nodes | Median commit | Median barrier | Failover | First start |
|---|---|---|---|---|
| 9 | 1.5-3.1 ms | 0.7-1.3 ms | 0.9-1.1 s | 1.0-1.1 s |
| 64, on one core | 12 ms | 6 ms | 1.8 s | 1.8 s |
| 200, on two cores | 32 ms | 24 ms | 2.5 s | 2.5 s |

## Relays

A leader of 1,000 sent each record, its commit and each heartbeat 999 times, and read as many answers.
A record of 100 KB was 100 MB from one node, which also computes. Above 64 members it now sends to one
follower in each row of a grid, which passes the message on and returns the row's answers together.

`Raft` knows nothing of it, since a relay can only lose, delay or reorder. Acks are passed on whole and
never summed, so a commit rests on the same evidence as before. A follower that is silent for three
heartbeats is addressed directly for 10 s. Choosing another relay instead was rejected on paper: each
change dials a row anew, and slow dials would look like more silence. The workers' tree would not do
either, because the control log must work exactly when workers have failed.

## Storage and forwarding

Two files take turns, each a snapshot followed by updates with chained checksums. Nothing is renamed
or shortened, so reserved room stays reserved when the disk fills. Damage needs no repair code: the
log ends at the first bad frame, and that is an old disk. A snapshot is taken when the log outgrows
both 1 MiB and the last snapshot.

A record was at first sent to the leader once. With 1% of messages breaking their connection, each
loss held the caller for its whole deadline, and the fault test failed for lack of progress. Now the
request is repeated within the term, and the leader appends it once.

## Evidence

`TIDECP_SEEDS=0:102000 build/control_test --gtest_filter='*BreakNoProperty'` passed, run in three
parts: about a million elections, four in ten of them by poll. A seed has 1-7 founders and 40 faults:
crashes, power loss, old and empty disks, one-way and partial cuts, loss, duplicates, stragglers and
changes of members. After the changes to the poll, 60,000 seeds passed, in which candidates were sent
half a million logs. The harness crashes any leader whose poll broke the assumption, so the faults
need no other limit than that damage stays a minority.

The tests plant a skipped abstention, a skipped sync, a forgotten vote and a vote that ignores the
log, through the fake network and disk. These were planted once, as temporary patches:

| Bug | Seeds that fail, of 2,000 | Named cases that fail |
|---|---|---|
| No abstention | 992 | 5 |
| A poll won by a majority, not by all | 744 | 2 |
| A barrier that no majority confirms | 489 | 1 |
| The leader keeps an earlier boot's progress | 343 | 2 |
| An abstention ends with no new entry (a forgotten vote) | 73 | 2 |
| Abstaining nodes count toward commits and barriers | 72 | 1 |
| Copies of an older term's entry commit it | 0 | 1 (Figure 8) |
| A vote is sent before it is on the disk | 0 | 1 (added for it) |

The last two show the limits of random faults. The first version of the random test also missed a
skipped abstention in 3,000 seeds, and gained a fault that lines up the old-disk trap.

# Surviving a worker's loss: attempts over immutable state

## The problem

A round is a dozen collective steps on every node, and any minority may fail in any of them. The
product also needs a refresh on a frozen version, pins on old versions, checkpoints and tile moves,
all while rounds go on. Each of those needs a consistent view of state that keeps changing.

## Options

1. **Mutable tiles with undo logs**, and a recovery that patches a round in flight. It is the
   smallest in memory. But a rollback, a frozen version, a pin and a checkpoint would each need a
   mechanism of their own, and every pair of them could interact. Rejected on paper.
2. **Tiles that only roll forward**, each noting the last stripe that it applied. No undo is needed,
   since an admission is final. But a new attempt then meets tiles at different stripes, duplicates
   from paused nodes, and half-done moves, and needs an inventory to sort them out. Rejected on paper.
3. **Immutable values.** A run of cells holds each cell's old and new count, so a round's changes
   are just a run, and a tile is the sum of its runs. Rows are layers in the same way. A worker's
   whole state, its `Share`, is a value whose copy costs a few pointers.

We built the third. A rollback is an assignment. A refresh, a checkpoint and a verification each
capture a copy. A worker either has its share of the latest version or has nothing, so recovery has
one case. The whole path, with two of five nodes killed, an empty disk and a total restart, worked
on its first run, which we put down to this.

The price: a repeat is looked up through several runs, merges rewrite cells, and a long refresh
holds on to runs that have been merged since. `cell-storage.md` has those figures.

## What has to be exact

- **A name means one set of rows.** Rows are staged under (version, attempt). If the root timed out
  on a publication, ran another round and staged again, the first record could still commit and name
  the wrong rows. So the root never moves on until its own ledger shows that the publication was
  accepted, or can never be.
- **A node that has rebooted is not the worker that the attempt named.** It answers pings and would
  be waited for without end, so a new boot id always ends the attempt.
- **Recovery is checked.** Each version carries its cell count and a digest that is linear in the
  counts. A recovered team must reproduce both before it runs a round.

## Lost rows

With two copies, 4 of 9 nodes take both copies of about a sixth of the rows (4/9 x 3/8). The
survivors' rows are still the best start, so they are kept, the lost ones start from zero, and the
gate stays closed until a refresh has swept the cells. When more than half are lost, as after a
total restart, the checkpoint's older model is whole and is used instead. Mixing the two is not an
option: a refresh in between may have changed what each column means.

## Who is at fault

The leader hears every node, but a link between two workers may still be down. A waiting worker
pings whom it waits for, and reports a silent one. One report cannot tell which end is bad, and a
starved machine makes false ones, so the first only restarts the attempt, which costs a round. A
node that is involved again within a minute gets no tiles for a while. So does one that works four
times as long as the median on no more entries. `simulation.md` tells how these rules fell short, and
what was added.

## Many cut links

Accusations were too slow when 4 of 9 nodes each lost 3 links, although the other 5 were fully linked.
An attempt takes 4 to 5 s to fail and bars one node, often a sound one, and a new leader forgets all
blame. Publishing stalled for 40 to 99 s in the first soak runs, against a target of 30 s.

Now each node probes every other twice a second, and reports those that left four probes unanswered.
The leader chooses workers that all reach each other, and a new leader has the same evidence at once.
That covers every pair, so clusters of more than 64 nodes do otherwise (below).

- **Probing only after a failure** was rejected on paper. It saves a few tiny messages, but the
  evidence would come seconds after the attempt fails, and not before.
- **Dropping the node with the most bad links** is not enough. A sound node that all four bad ones
  cannot reach has the most, and the majority needs it. So a bounded search tries both sides.
- **Keeping the most workers** was our first rule, and a trap showed that it kept a very slow one. A
  majority without barred nodes now comes first.
- **The leader may be the one with bad links.** It steps down if for 2 s it has no sound majority to
  choose, while others reach a node that it does not.

The worst freshness in each episode, on real processes and a busy machine, from
`pytest tests/failures/test_partitions.py -k soak -s --soak-seconds 120 --soak-episodes many_links`:

| Choice of workers | Seconds |
|---|---|
| Accusations alone | 10.6, 30.7, 50.4 |
| Probes, keeping the most workers | 5.7, 11.5, 14.4, 8.4, 8.7 |
| Probes, as they are now | 8.4, 8.1, 6.3 |

The links that are cut depend on who leads, so the rows do not hold the same episodes.

Over 240 simulated episodes, four still took over 20 s. A worker's fetch of rows outlived its attempt
by 20 s while the next attempt waited for it. A read waited as long for holders behind cut links. And
a leader with a sound majority stayed, although the sound nodes that it could not reach served no
client. The waits now end early. An echo carries its sender's count of cut links, and a node with more
than most of its peers stands last and does not stay leader. The worst episode fell from 27.5 to
18.3 s. Standing last alone changed only the 90th percentile, from 10.8 to 9.2 s.

## Packet loss

With 10-50% loss at 4 of 9 nodes, real episodes took 11 to 66 s. We had guessed that dropped nodes
came back too soon, and meant to bar a node that is lost twice. Then the simulated network learnt to
resend as TCP does, and showed that *less* loss is worse. At 50% a node is as good as cut off. At 10%
nothing fails: each of a refresh's hundreds of steps waits 200 ms or more for a resend, and nobody
looks busy or silent. At 25% links go silent at random, which blames sound nodes as often as bad ones,
and the lossy side keeps winning elections.

- **Timing the probes** was rejected on paper. A late echo may as well come from a busy machine, and
  those must not be accused.
- **The kernel's count of resent packets** has no such doubt, since a busy process's kernel still
  acknowledges. Each node notes after each probe whether a link had to resend.
- **Each end of a lossy link sees the loss.** But at most f nodes are faulty, so a node with more than
  f lossy links is itself at fault. It can tell that alone, and so stands last in elections without
  needing a leader's word.
- **The leader compares that count with the median's**, so that loss everywhere bars nobody.

The worst wait in each of the same 40 simulated episodes, as median / worst, and the median number
of attempts in the minute that the fault lasts:

| Loss | Before | Attempts | After | Attempts |
|---|---|---|---|---|
| 10% | 23.6 / 46.9 s | 9.5 | 6.9 / 13.5 s | 6 |
| 25% | 10.6 / 45.8 s | 16 | 6.8 / 9.5 s | 3 |
| 50% | 3.7 / 6.2 s | 1 | 3.5 / 8.1 s | 1 |

Other work landed between those columns. Straight after this change the worst were 13.6, 10.1 and 6.0 s.
On real processes the soak's first six episodes went from 66, 59, 33, 11, 14 and 11 s to 8, 9, 11, 11,
7 and 8 s. At 10% an idle node sometimes looks clean when its bar ends, and is dropped again.

## Sound leaders that stepped down

Seed 2022614 and nine real machines both showed it. A lossy node's links go silent at random, so for 2 s
the leader has one more cut link than most, and gives up. We first wrote a test with a sound leader, some
dead nodes and some lossy ones. It failed in 40 of 40 episodes at 9 nodes and at 29, with 580 step-downs
in all. Of those, 575 came from the comparison of cut links.

- **Longer patience after each step-down** was rejected on paper. It slows the case that the rule is for,
  in which several faulty nodes lead in turn.
- **Asking the silent peer about its loss** fails just when it is needed.
- **Witnesses.** An echo lists the peers that its sender has trouble with. A peer that more than f nodes
  have trouble with is itself at fault, and does not count against anyone. That left 8 failures in 400.

Those were the older rule of three fruitless attempts. Each piece of news started an attempt, so three
passed within a second. It now also needs four silences without a version. The test then failed in 0 of
400 episodes at 9 nodes, and 0 of 40 at 29.

## Slight loss everywhere

At 2% on every link, 6 episodes of 400 ended an attempt, and five of them left a node out. We blamed the
count of lossy rounds, since a busy link resends in more rounds than an idle one, and replaced it with a
running sum of the resends beyond one in 16 (aefc165). **The same six episodes failed.** We should have read
their logs first: none had been barred for loss. The sum was also the worse gauge, and went again.

| Gauge | Wait at 10% loss, median / worst of 400 | Nearest to the bar of 5, at 2% |
|---|---|---|
| Lossy rounds, less twice the median's | 6.7 / 11.7 s | 3, in 1,000 episodes |
| The sum | 8.0 / 15.6 s | 4, in 300 |
| The sum, a third more sensitive (300 episodes) | 7.0 / 13.4 s | 5, in 300 |

The cause was TCP. One packet lost four times running holds its connection up for 3 s, and every probe
queues behind it. So more probes on that connection are no more evidence. An unanswered probe is now
followed by one on the readers' lane. While those are answered the link is *stalled*, not cut, for up to 8 s.
The leader then finds the node neither silent nor slow, and its teams wait longer. A peer that the witnesses
blame gets no such grace, so heavy loss is found as fast as before.

In 5,000 episodes on two commits nobody was barred, and one node was left out for 2 s. Ten restarted their
attempt on all nodes. Where we looked, a connection had timed out after 5 s and lost a team's message. The next
section is about that.

## Vouching for a link

At 3cdb840, 11 of 3,000 episodes of slight loss restarted their attempt.

- **Resending above TCP** was rejected on paper. It would keep a copy of every parcel.
- **Linear timeouts for thin streams** looked like a cure in one line. But the kernel ignored the option under BBR,
  and under CUBIC it did little for a message of many packets.
- **A longer timeout for all** slows the return from a partition. After a cut of 8 s, data arrived at 13.5 s, where the
  usual connection had ended at 5.5 s.
- **A voucher.** While probes show a link sound and the witnesses blame neither end, its round and bulk lanes get 14 s,
  which is two more resends. A cut link loses the voucher before the kernel times its last resend, and ended at 5.5 s too.

Real connections that timed out, of 4,000 that each sent one message at 25% loss each way:

| Setting | 100 bytes | 20 KB |
|---|---|---|
| 5 s, BBR | 21 | 124 |
| Linear timeouts, BBR | 30 | 109 |
| Linear timeouts, CUBIC | 0 | 69 |
| 14 s, BBR | 3 | 23 |

The first form (2a7c1a4) passed 6,000 episodes. But it gave the voucher back at a link's first echo, and real links that
flapped took up to 21 s against 11 s. Those episodes ran into each other, so that is weak evidence. A link must now have
been sound for 16 probes (ed9a60c). Worst freshness on nine real processes and a busy machine, as median / worst:

| Episode | Without vouchers | With |
|---|---|---|
| Flapping links, 13 and 15 episodes | 10.0 / 12.6 s | 10.7 / 14.6 s |
| The 7 s after they heal | 3.5 / 5.3 s | 4.1 / 7.7 s |
| 25% loss at 4 nodes, 21 and 19 episodes | 7.5 / 9.5 s | 7.2 / 10.8 s |

So flapping may be a little slower, and the samples are too small to tell. The last row's run with vouchers also had the two
changes below. An earlier one failed: 25% loss again and again earned a node a bar of 120 s, which is all that the test waits.
Simulated medians at 10, 25 and 50% loss moved by under 0.2 s. The worst at 10% went from 11.6 to 12.8 s.

At ed9a60c no episode of 6,000 lost a message, and **one left a node out**. We traced two causes of that:

- The leader counts the stall itself as a witness against the peer, so f others that find a busy node lossy end its grace.
- The first echo ends the grace, before the next heartbeat has been answered.

With a few lines for each, 6,000 episodes passed. Together with the change below, we ran 6,000 again, and episodes 808 and 5691,
which had failed. All passed. The first change alone does not cure episode 808.

Longer runs also showed that a sound leader among 29 nodes still stepped down now and then: in 1 episode of 268 before the
vouchers, and 1 of 162 after. With f nodes faulty, a verdict needs all f + 1 sound ones as witnesses. In episode 19 one of them
was lucky with its link to a lossy node for the first seconds. That node stayed disputed, and the leader's 2 s ran out just
before the last witness came.

- **A lower quorum of witnesses** was rejected on paper. Faulty nodes could then keep a faulty leader in place for good.
- **More patience for every leader** was rejected too, since it slows each turn of a faulty one.
- **A silent peer now counts against a node four probes later**, if most of the peers that answer have trouble with it too.

We ran the first 8 s of 600 episodes, without the test's own batches. Before, the leader stepped down in 3, and was hindered for
over 1 s another 30 times. After, neither happened. With the two changes above as well, 600 whole episodes passed.

## Cut links in a large cluster

Probing only the links in use was rejected on paper. A change of workers deals the grid anew, so
each attempt would find a few more cut links and put others to use.

So each node probes 8 peers, and whomever it has accused. When probes confirm a cut between two
workers that both answer the leader, the leader orders a *survey*: every node probes every other
once, and goes on only with those that do not answer. A dead or starved node is silent to the leader
too, and starts none. The search for linked workers had to become greedy first, and to begin with the
present workers, or it would not have given the same answer twice.

The worst wait in the same four simulated episodes on 128 nodes, with the attempts that each took:

| Cut | Accusations alone | Survey | Survey, and no attempt until it ends |
|---|---|---|---|
| 3 links each at 8 nodes | 38-47 s, 7-8 | 7.0-7.5 s, 4-7 | 9.4-10.1 s, 1 |
| 3 links each at 63 nodes | Over 300 s | 7.1-11.3 s, 18-21 | 9.4-9.6 s, 1 |
| Between two groups of 16, without the leader | 170-196 s, 22-25 | 6.7-6.9 s, 8-19 | 9.3-9.5 s, 1 |

We kept the last. It is slower where a recovery costs nothing, as here, but a real one takes seconds
and may lose rows. The middle column is commit 35efe3c.

That took 1,001 simulated nodes 24 to 67 s. But real processes that all dial each other at once do not recover
(`thousand-nodes.md`), so above 256 nodes a survey covers only the grid. As feared, 300 nodes with cuts at a
minority then published nothing for 300 s. A third survey without a new version then covered every link, 32
peers at a time. That still missed the 90 s that the tests allow.

## Going round cut links

Leaving a node out shifts every later seat, which puts thousands of untried links to use. So the cure was
the cause.

- **Probing the next attempt's links first, and repairing its grid locally** was rejected on paper. Seats ascend
  by id everywhere, so no repair is local, and each try waits out a silence.
- **Holding every first message until its link has answered** would cover all traffic. But it would put probes and
  helpers into elections, where half the peers may be dead. Rejected on paper.
- **Detours.** Before a team uses a link it knocks, and a peer that stays silent is reached through a third node.
  No worker changes, and a wrong guess costs only some bytes, so 5 s of silence is enough where a bar needed 22.

| Worst wait, one episode each | 300 nodes: paced survey | Detours | 1,001 nodes: paced survey | Detours |
|---|---|---|---|---|
| 3 links each at 8 nodes | 43 s | 7.4 s | 82 s | Not run |
| 3 links each at a largest minority | 110 s | 7.7 s | 297 s | 20 s |
| Between two eighths | 62 s | 8.6 s | 135 s | 17 s |
| An eighth reaches only the leader | Not run | 37 s | Not run | 76 s |

The paced survey is in 2ceca2f, and its figures for 1,001 nodes are older, and cover only a fault's first 30 s. These
episodes flatter detours. Some workers lost the leader, which ended the attempt after 4 or 10 s. Otherwise the team
takes 11 or 22 s to fail. The runs on 1,001 nodes were stopped once they had printed their wait.

Three things went wrong on the way.

- The sampled probes went on reporting cut links, and the leader started up to 8 attempts to leave out nodes that the
  team was reaching well. Only peers that no detour reaches are reported now.
- **The first form (f7d3a8d) kept 1,000 real nodes from starting**, with no link cut. Their dials took 20 to 40 s.
  Knocks by random helpers needed yet more dials, 8,750 detours were taken, and the leader barred four or five healthy
  nodes every 25 s. Each bar began the dialling again. The simulated network connects at once, so no test could show it.
  Now a helper uses only connections that it has, the waits stretch while direct answers still arrive, and a missing
  peer counts only after its team has failed. That last rule raised the fourth row from 23 s to 37 s. A test opens
  connections over 40 s, but does not model their cost.
- A node whose 8 sampled peers were all dead would have reported heavy loss, and been barred when it was needed most.
  A sample now counts only while some peer in it answers.

A later review found two more.

- **A node could stay out for good.** It reached the leader by a helper, which died. Only a new attempt clears a detour, and
  the node could not learn of one while its answers went to the helper. On 260 nodes it was still out a minute after its link
  had healed. Detours now lapse soon after their attempt has ended on that node (a886326).
- **An accused node came back too soon.** The first failure bars one node, which then looks for no detours, so nothing showed its
  cut links. It returned and failed a third attempt, and one episode on 300 nodes took 62 s. Its accusers now report it until it
  answers them (501291e). That episode takes 38 s, and the fault needs two attempts in place of four.

It found no wrong answer. A chunk names its attempt, step and place, a reply its call, and a receipt its holder's boot. Hubs and
helpers only copy bytes. The lattice led from every seat to every other at each size from 257 up.

At 501291e, 12 episodes on 1,001 nodes and 20 on 300 ran to their end, and kept every promise. One on 1,001 nodes takes up to
14 minutes and 4.5 GB.

Clusters of 65 to 256 nodes kept the survey, which took them under 10 s, until [the router](router.md#the-survey-went) gave them detours too.

## A machine that keeps pausing

One of five real nodes was stopped for 90 ms of every 100. It was barred only after freshness had reached 24 s,
and did it again on each return. Both rules for slow nodes look at work, and this node lost its time
while it *waited*.

| Rule | Worst freshness in each 20 s |
|---|---|
| Work alone | 24.2, 13.8, 7.3 |
| A node that returns is barred again after a stall of 2 s | 24.2, 9.5, 1.5, 4.8, 12.4, 0.7 |
| Also, each node counts how often its timer is late | 7.5, 3.1, 1.2, 0.4, 0.3, 0.4 |

Lateness can be measured while idle, so it keeps a node out without a trial. It takes tiles away only
while a version is overdue and the median node is on time. The second rule stays, for a node under a
processor quota, which should wake on time when idle. We did not measure that case.

## A recovery in 0.6.0

The leader names the live nodes, which must be a majority, as the workers of an *attempt*. They run one loop in step. The
lowest id is the *root*, which chooses each step (`engine/scheduler/`). Saves, surveys, refreshes and the other *jobs* run beside the rounds, behind one interface (`engine/jobs/`).

Each keeps a snapshot of its cells and rows at the latest version. When a worker fails, the leader starts a new attempt:

1. The survivors go back to their snapshot of the latest version.
2. The lost tiles are spread over them. Each *heir* reads their open bins, opens the sealed files that get late rows, and replays their entries since the last save.
   The survivors have those on disk as they delivered them, so only the lost nodes' stripes are decoded (`engine/replay.cc`).
3. Meanwhile the lost rows come from their second copy, from their fragments, or after a restart from the node's own *model log*. After a loss of power that ends some versions early, and rounds redo those. If all are gone, a refresh solves them again from the saved model.
4. The cells' count and digest must equal the latest version's, [as far as rounding allows](../docs/guarantees.md#limits). Older periods count as they did at the last save (`engine/attempt/old_periods.h`).
5. Rounds and versions resume. The gate's figures outlive any failure, so probes keep it open.
6. The heirs open and check the older files, and copy their pages. Refreshes, surveys, saves, expiry and moves wait for that.

So a failure's stall follows the log, the open bin and the rows, but not the window. A restart of all nodes opens every file first, and has nothing to copy. A killed process is noticed in about 0.3 s, by
its machine's refusal to connect, and a silent machine in 2 s.

A node that is told to stop, or is found slow, is *relieved*: its tiles are moved away beside the rounds. A stopping node is then left
out of a new attempt in which nothing is lost (`node/departure.cc`).

In a rolling upgrade the workers are all of one release, and may be a minority. The other nodes *stand by* (`cluster/leader/upgrade.h`).
A newer node sends no reports to an older leader, deposes it, and joins no attempt that names two releases.

[Guarantees](../docs/guarantees.md) says what holds under which faults.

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
Above 64 nodes the probes rest, since they cover every pair, and only accusations remain.

- **Probing only after a failure** was rejected on paper. It saves a few tiny messages, but the
  evidence would come seconds after the attempt fails, and not before.
- **Dropping the node with the most bad links** is not enough. A sound node that all four bad ones
  cannot reach has the most, and the majority needs it. So a bounded search tries both sides.
- **Keeping the most workers** was our first rule, and a trap showed that it kept a very slow one. A
  majority without barred nodes now comes first.
- **The leader may be the one with bad links.** It steps down if for 2 s it has no sound majority to
  choose, while others reach a node that it does not.

The worst freshness in each episode, on real processes and a busy machine, from
`pytest tests/test_partitions.py -k soak -s --soak-seconds 120 --soak-episodes many_links`:

| Choice of workers | Seconds |
|---|---|
| Accusations alone | 10.6, 30.7, 50.4 |
| Probes, keeping the most workers | 5.7, 11.5, 14.4, 8.4, 8.7 |
| Probes, as they are now | 8.4, 8.1, 6.3 |

The links that are cut depend on who leads, so the rows do not hold the same episodes.

## Packet loss is not solved

With 10-50% loss at 4 of 9 nodes, 2 of 7 episodes took over 30 s, and the worst 42 s. Four episodes
before the link probes took 9-19 s, so the probes may have made it worse; the episodes differ, and we
have not compared like with like. No promise was broken. The logs show leaders changing workers and
stepping down again and again. A node that falls silent is dropped but not barred, so it comes back
with its next answer. The next thing to try is barring a node that is lost twice in one boot.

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

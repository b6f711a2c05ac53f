# Freshness while a node joins or leaves

## The problem

p99 freshness should stay within twice the normal while tiles move. On nine nodes with 100 million nonzeros it was 3.1 to
4.0 times through a join, and 1.9 to 2.6 through a removal. We had five suspects and no trace.

## The trace

A timer on each phase of the root's step, on eight cores of a busy machine, where a round took 50 to 100 ms.

| Suspect | What it cost the rounds |
|---|---|
| Moves in the foreground | 90 to 235 ms for each tile, a third of the time for 11 s. Even the least step, one tile, outlasted a round. |
| The first round of the join | 386 ms. Not a suspect at all: see below. |
| The new attempt, with its dialling | About 20 ms, and 30 to 70 ms to copy one node's rows to its new backup |
| The checkpoint for a new membership | None for this join, since nine and ten voters tolerate the same four failures. The removal's runs in the background. |
| A refresh that starts again | Nothing in this trace, but it throws away seconds of work while the gate is closing |

Beside an empty node, the other nine are all 11% over the mean. So [the forecast](arriving-balance.md) took every source
that had long been heavy for a new one, and sent its cells to the newcomer before the round. A node with less than three
quarters of the mean now gets tiles only from the rebalancer.

## Options

- **Smaller steps** were rejected on paper. Cutting a piece off a tile reads the whole tile, so a step cannot be much
  shorter than it was, and at 150 million nonzeros a node the tiles are four times as large.
- **Sending each entry to both owners** during a copy would put a second case in every round's delivery. Not built.
- **The whole rebalance on a snapshot**, which we built. Planning, splitting and copying are a background job, like a
  refresh. Each worker keeps the entries of the rounds meanwhile. The hand-over applies those that fall in changed tiles,
  grafts these into the live store, which shares the snapshot's dictionaries, and moves the rows.

A hand-over takes 10 to 50 ms, and staging the senders' rewritten rows 20 to 50 more. But it now covers up to two million
cells, so a join has about ten and not thirty. Splits under growth take the same path.

The snapshot can go stale in two ways. Where the forecast has cut a tile meanwhile, the job's change to that tile is dropped.
If cells have expired, all of it is. With either rule removed, 500 simulated seeds still passed, so each has a test of its own.

A node that joins or leaves also waits, for a minute at most, for a refresh that has run for over a second.

## Results

`bench/membership.py --seed 5` on 16 cores of a quiet machine, with a second cluster on the other 16. The old code (34f153f)
and the new (8f0e0d6) ran in turn. The new has other changes too. The third old run failed in the benchmark's own audit,
which has been mended since.

| p99 freshness, s | Normal | Join | Removal | Join over normal | Removal over normal |
|---|---|---|---|---|---|
| Moves in step | 0.42, 0.24 | 0.77, 0.56 | 0.42, 0.37 | 1.8, 2.4 | 1.0, 1.6 |
| In the background | 0.13, 0.22, 0.16 | 0.47, 0.53, 0.34 | 0.26, 0.31, 0.28 | 3.6, 2.4, 2.1 | 2.0, 1.4, 1.7 |
| The same stretches with no change (`--control`) | 0.36, 0.22, 0.17 | 0.29, 0.20, 0.32 | 0.20, 0.32, 0.22 | 0.8, 0.9, 1.9 | 0.6, 1.4, 1.3 |

The median freshness went from 0.14 s to 0.10 through a join, and from 0.14 to 0.19 s to about 0.10 through a removal, where 0.07
to 0.09 is normal. The join moved 69 to 80 MB and the removal 74 to 77, where a node's share is about 90.

With `--scenario shifting-heavy-hosts`, in the stretch where two hosts with 10% of the cells each are replaced, p99 was 1.7, 1.5
and 1.0 times that of the stretch before.

### Beside a control

Those controls ran at other times. Next each run had its own, on the other 16 cores of an idle machine, with seeds 91 to 93.
[The figures of 0.3.0](figures-of-0.3.0.md#nine-nodes) have the runs of ca04d93, and 0.2.0 ran in turn with them:

| 0.2.0 (34f153f), p99 freshness, s | Normal | Join | Removal |
|---|---|---|---|
| With the changes | 0.30, -, - | 1.10, -, - | 0.53, 0.43, 0.39 |
| The control | 0.35, 0.22, 0.41 | 0.34, 0.15, 0.32 | 0.31, 0.38, 0.23 |

Two of its runs failed in the benchmark's audit, which asked the removed node, and we did not keep their first two stretches. In
the one whole run, for part of which the host was busy, the join was 3.2 times the control, where the new code's is 0.8 to 1.5.
Its moves took 13 and 16 s, and now take 4 to 8. Its disks peaked at 29.2 to 30.0 bytes a nonzero, and it loaded 2.1 to 2.5
million entries a second, where the new code loads 1.9 to 2.2.

### A removed node held a batch for 3 s

With 3 million nonzeros, a removal's p99 was 3.1 to 3.3 s in seven runs of seven. A leaving node turns batches away, but here it
left before any came. It then took itself for a node that had not caught up, and made the batch wait for that. We first put the
refusal in the intake, which the batch never reached. It now comes before the wait (b7948ad), and three runs gave 0.17 to 0.20 s.

## What is left

Against the stretch before it, a change still misses 2x in three runs of six. So does the control, in two of six: a p99 of 20 s is
ten batches, and one stall decides it.

On that small tensor, on a busy machine, a join just after a new hour took 0.6 to 1.7 s, where the control took 0.2 and 0.4, and a
join in mid-hour 0.12 and 0.16. That was not traced.

In later traces the longest step of a join was no move. It was the end of a refresh that brings a new model, at 250 to 370 ms
where the rounds took 150 to 250, and the join's stretch begins with a new hour, which calls for such refreshes. Waiting for a
refresh also put the new attempt directly after that stall. It now waits about half a second more (cdfa41c).

A sender still rewrites all its rows to drop a few tiles' worth, and then copies all of them to its backup. That is most of a hand-over.

# The flush runs beside the rounds

Since [open sums](open-sums.md), the changes that come during a flush get a round again, and interim rounds are called quick rounds.

## The problem

[Changes that wait](waiting-changes.md) made rounds cheap, and made the flush the p99. It stopped versions for 1.2 s on one node at a billion
nonzeros, and for 3 to 5 s on 32 machines, where it sent 2.2 GB. It grows with the hosts. [Shorter waits](rehearsal.md#the-steady-state) had been tried, and lost.

A profile of one node put rounds at 12% of the processor time, of which flushes were two thirds. On nine nodes flushes alone were about as much.
So the stall mattered far more than the work.

## Options

| Option | What came of it |
|---|---|
| Flush a slice of the labels in each round | Not built. A slice of the sources names destinations all over, and the reverse. So each slice would fetch as many rows as a round that does not wait, unless every node kept copies of most destinations' rows |
| Solve only strong rows | Not built. [It had been measured](waiting-changes.md#options): the proxies give nine destinations in ten a row |
| Never flush, and leave settled rows to the sweeps | Not built. On the standard stream a flush gains only 0.0001 of the energy once time is current. But where sources come in turn it gains thirty times that, and an established host that joins a pattern would wait half an hour for its row |
| Flush in the background, and then run the missed rounds again, as a refresh does | Not built. It sends their rows twice, and has to undo what probes and readings did meanwhile |
| **Flush in the background, and add the two steps** (186d97f) | Kept. Each step answers its own changes, so their sum is right to first order. It costs three lookups for each row that the rounds changed, and sends none |
| **Keep time current from a sample** (38dd3c3) | Kept. See below |

## Interim rounds

The first design solved a batch in three parts: an estimate from a sample, a whole round for cells with a new destination, port or hour, and half a round for
young sources. That was about 30 collective steps. The flush then had to undo the last two with reversed copies of their cells. And since time lagged by all
that waited, flushes could not be rarer, a new hour was wholly urgent until a flush ended, and a saved model with waiting changes had to be distrusted.

Nearly all that a flush gained was in time, which has a handful of rows, each made of millions of cells. So one round on one layout now solves time from a sample,
and the unsettled rows from their own cells: 11 steps in the usual case. The flush throws those steps away, and starts from the rows before them. Nothing is undone, and a
model whose waiting changes are forgotten is merely a little stale.

It also removed most of the fit's uncertainty. A round's correction had counted a fifth of any fall of the residual as error. Late in an hour the residual really does fall,
and time explains it. A flush is now charged only for what it gains over its interim rounds. At a billion nonzeros the uncertainty stays under 0.0007, where it had reached the
0.002 that starts a look two or three times an hour.

## What each change gained

`tidecp bench` at a billion nonzeros, an hour of the stream each. The nine machines have 4 cores. Each figure is one run, and other parts of the server changed between the rows.
The runs marked * followed a restart of all nodes, and so held one more full refresh.

| Nine machines | p99, s | Bytes an entry | Versions | A round, ms | Flushes' own thread, share of samples |
|---|---|---|---|---|---|
| Before, on other machines | 3.6, 4.3 | 102, 106 | | | |
| The flush in the background | 1.67 | 102 | 202 | 304 | 4.4% |
| Interim rounds, flushing at 2% * | 1.78 | 98 | 245 | 237 | 2.3% |
| With the limit set by what flushes gain * | 1.62 | 92 | 261 | 156 | |
| With [the pace](pacing.md#a-trap-of-small-versions) mended * | 1.62 | 87 | 185 | 237 | |

| One node | p99, s | What set it |
|---|---|---|
| Before | 1.60 | Ten flushes of 0.9 to 1.5 s |
| The flush in the background | **4.3** | The gate closed for 3 s in the expiry's sweep, and ending that sweep took 1.6 s |
| Interim rounds | **6.4** | The sweep took 28 s, and [the gate closed](gate.md#a-long-sweep-closed-it-again) after 23 |
| With that mended | **38** | The preload's backlog [outlived it](pacing.md#a-load-that-outlived-its-backlog) |
| With that mended too | 0.70 | The pace. The worst was 0.84 s, and no step took over 0.45 s |

The 1.6 s was no part of the model. The expiry rewrote every recent change in order to drop the few in the expired hour (85603d5).

`fit_study` on one thread, with `--checks 6 --measure-all --measure-rows --random-starts 0 --contests 0 --most-sweeps 8 --lag-rounds 5`. Pairs are worst / median.

| Stream | Design | To continued ALS | Worst error of the fit | Rows within 10% | Rounds + flushes, ns an entry |
|---|---|---|---|---|---|
| Standard, 20M entries after 100M, in batches of 200,000 | Background flush at 1% | 0.997 / 0.998 | 0.0009 | 0.985 / 0.993 | 190 + 370 |
| | Interim rounds, at 2% | 1.000 / 1.000 | 0.0005 | 0.987 / 0.993 | 190 + 200 |
| | At up to 3% | 0.999 / 1.000 | 0.0013 | 0.985 / 0.992 | 210 + 180 |
| `backfill`, 3M after 5M, in batches of 6,000 | Background flush at 1% | 0.996 / 0.999 | 0.0018 | 0.962 / 0.991 | 810 + 70 |
| | Interim rounds, at 2% | 0.997 / 0.999 | 0.0019 | **0.527** / 0.991 | 840 + 100 |
| | With patience, and a way out | 0.997 / 0.999 | 0.0018 | 0.897 / 0.991 | 960 + 20 |
| `classic`, the same | Background flush at 1% | 0.995 / 0.998 | 0.0020 | 0.921 / 0.981 | 960 + 50 |
| | With patience, and a way out | 0.995 / 0.998 | 0.0014 | 0.922 / 0.980 | 1,050 + 20 |

The finished design on other streams, with 10M entries after 56M, in batches of 100,000, four checks and seed 21. Flushes here also solve young sources from all of their cells.

| Stream | To continued ALS | Worst error of the fit | Rows within 10% | Rounds + flushes, ns an entry |
|---|---|---|---|---|
| Standard, on three members | 0.999 / 1.000 | 0.0005 | 0.985 / 0.994 | 420 + 420 |
| `drift` | 0.992 / 0.997 | 0.0008 | 0.975 / 0.994 | 250 + 330 |
| `hot-destination` | 1.000 / 1.000 | 0.0008 | 0.993 / 0.996 | 160 + 210 |
| `deep-backfill` | 0.999 / 0.999 | 0.0003 | 0.981 / 0.995 | 250 + 460 |
| `five-minute-bins` | 1.000 / 1.000 | 0.0011 | 0.996 / 0.998 | 230 + 150 |
| Raw counts | 0.992 / 0.999 | 0.0013 | 0.951 / 0.983 | 220 + 280 |
| Binary, rank 16 | 1.000 / 1.000 | 0.0002 | 0.989 / 0.993 | 230 + 380 |
| `classic` | 0.991 / 0.999 | 0.0018 | **0.687** / 1.000 | 620 + 30 |

So the promises on fit hold. The aim of 99% of the rows holds in the median version but for raw counts, and seldom in the worst. At 50M nonzeros we also let batches twice as large start to wait. That gave 390,000
to 413,000 entries/s a core in three runs, against 356,000 and 369,000. We left it out, since we had not studied such batches where sources come in turn.

## What went wrong

- **A fixed limit of 2% was too long where sources come in turn.** Time alone then spreads a service's new cells over hosts that have sent nothing. So the limit follows what
  the last flush gained, between 0.5% and 2%.
- **Once anything waited, everything did,** since a whole round on top of interim rounds would be thrown away too. A batch of mostly new hosts now flushes first, if that takes no longer than a round.
  Behind a long wait it still gets an interim round, which then costs nearly as much as a whole one.
- **A wrong guess.** On raw counts one version had 0.988 of a refit, against 0.995 before. We blamed the longer wait, halved it for bursts and capped it at 2% (54fe628), and the figure did not
  move. In both designs the fit swings between 0.611 and 0.617 there as refreshes come and go, and the check fell on another tooth. We kept the cap, since 3% saves little and errs more.

## After a restart or a handover

A node knew its settled labels only from a sweep or from its own flushes. After a restart every change was urgent, at 13 cores against 8. But a trusted model has a row for every label of
every stored cell. So a node now counts the cells of tiles that are new to it in its next flush, which is due at once if they are over 2% of the tensor. That took 0.3 s on nine nodes.

A new attempt had also dropped the watch, so its next refresh was a sweep. Only a probe needs the watch's rows. The survivors now share its few numbers, and a look follows.
After a restart of all nodes there is still no watch, and the first refresh is a full one.

## The second copy

A flush or a sweep changes most rows, and a version is published only once its rows are on two nodes. That copy took 0.2 to 0.45 s on nine nodes, and had become the longest step. The job now sends
its rows to the backup before it ends, and the next stage is a patch on whichever copy is nearer (7dfe9cf).

## What is left

At a billion nonzeros on one node, rounds and flushes take roughly 250 ns an entry, by the shares of a profile in which the kernels' threads cannot be told apart. They took about 300. A prototype's limit was 63 to 91.
So the stall is gone, and the work is not much less: a flush still makes three passes over every change.

- The cells of young sources, about a tenth of the stream, fetch their destinations' rows in every round.
- A tensor whose sources have under a hundred cells each never waits, and its rounds cost about 1 us an entry, as before.

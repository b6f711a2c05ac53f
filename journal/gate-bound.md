# The gate's bound

[The first gate](gate.md) booked the net growth of the residual, less what usual traffic and usual noise would bring. It
was calibrated on streams with no sudden events. Six such events got past it, to as little as 0.37 of a refit's fit.

## The argument

Let M be the model, N any refit of the same rank, and D a change that turns the cells X into X'. N's *lead* is
|X - M|^2 - |X - N|^2. The change adds exactly

    2 <N - M, D> = 2 sum over the changed cells of (N - M) (X' - X)

Assume that at each changed cell both models lie within the range of 0, X and X'. Then |N - M| is at most |X| + |X'|, and
the lead grows by at most

    2 sum of |X' - X| (|X'| + |X|)

That sum is the change's *turnover*. For a value that keeps its sign it is the rise or fall of the square, so the steps
of a cell that grows add up to the turnover of the whole change. The bound has no term that can be negative, and needs
nothing from the cache's estimates. The factor 2 is reached: a cell that fills the last hole of a block gains the block's
component twice its own energy.

The gate closes once the bound, plus what the last refresh left owed, reaches the allowance. That is 70% of the lead at
which the promise breaks.

The assumption fails for a light new cell in a hole of a heavy pattern. So a batch is booked at its *reach*, if that is
more: the root of its new cells, times its turnover, times the tensor's mean energy. That bounds the sum of |X' - X| over
those cells, times the tensor's root mean square. For a batch of usual cells it is the turnover.

A pattern may be far heavier than that. Only one that the model leaves out matters, since elsewhere N is close to M. So each
search measures its finds' *holes*: their energy e outside the tensor's cells, and their usual value there, which is s times the
root mean square. Changes that are booked at a lead of L gain such a find at most s L, and also at most the root of 2 e L. For any
slope t from 1 up, a refit therefore gains at most

    t L + the sum, over the finds with s > t, of e / 2t less what the find lacks to displace the weakest component

The gate takes the slope that leaves it the most room, and books the rest as owed. So no stored form changed.

Three things are not proved.

- **The assumption.** A least-squares model can overshoot a cell. Components that cancel do so most. Scouts may miss a heavy
  pattern's holes, and light changes to cells that exist have no reach.
- **The round's own step.** It is meant to lower the residual. If the estimated residual grows by more than the bound,
  that growth counts instead.
- **What a refresh leaves.** It is a randomised search. The other 30% is for that.

A residual below zero, totals that dwarf the tensor, and a figure that is not a number all close the gate until a full
refresh, which starts the books afresh.

## What a probe may clear

The bound is far too high for noise, and only a search can tell. A probe now reads all changes since the last look. Taken
one at a time, the thin slices of a dense block each pass for noise.

The best pattern in a sum of two tensors has at most the sum of their best patterns' norms. So the best rival of the last
look and the probe's k-th find are added by their norms, and set against the k-th weakest component. The first gate had
rejected that rule, since it added the norms of many probes. With two terms, and [the k-th rival in place of the best](bugs/late_flows_of_many_patterns_pass_the_probe.md), probes cleared about 2% of growth on the
standard stream at 20M cells before a look was needed.

Finds are [only a sample](bugs/small_scans_pass_the_probe.md), so each component is also set against the best of them.

Scouts stop after a sweep and a half, and left patterns of 50 cells up to a tenth too weak. So what a rival lacks is counted from 1.1 times its energy.

Since 0.6.0 only the rivals' part in the newest time bins is added by its norm: see [what the gate costs](gate-cost.md#a-tighter-bound).

A tensor with a miniature now [scouts those bins whole](open-bin-probes.md), which needs no cross term.

The discount for finds that resemble a component is gone. In that run no find had earned it.

## Options

| Option | Why not |
|---|---|
| Credit what the model predicts, cell by cell | An interim round predicts only a sample, so the credit would be for cells that it has not seen |
| Keep the credit for noise, but by the rate seen | A campaign that replaces the noise would still pass |
| Let only looks clear the gate | A look cost about ten probes |
| Book every new cell at the tensor's largest value | One large count would close the gate for every batch |

## What it costs

At a fit of 0.33 the gate closes after 0.5% of growth. So under a fast stream nearly every version waits for a probe or
a look. At first [none came during a full refresh](bugs/no_version_during_full_refresh.md).

At first that capped the rate. A version has at most 250,000 entries for each node, and each now took a refresh:
`bench --quick` fell to 500,000-930,000 entries a second. Now up to four admissions share the refresh that opens the gate.

`tidecp bench --quick --threads 2`, in turns, on 32 cores that other programs kept busy:

| Load average | Build | Entries/s | Freshness p50 / p99 | Entries/s per core | Versions |
|---|---|---|---|---|---|
| Falling from 63 to 45 | This gate | 985,000 | 0.9 / 2.6 s | 228,000 | 33 |
| 45 and falling | 0.4.0 | 982,000 | 0.65 / 1.1 s | 281,000 | 65 |
| Rising from 42 to 64 | This gate | 439,000 | 8.7 / 31.7 s | 207,000 | 9 |
| 63 | 0.4.0 | 737,000 | 3.8 / 9.8 s | 333,000 | 23 |

It was not measured on a quiet machine, or at a billion nonzeros, where a full refresh takes 10 to 28 s.

## Checks

- `bench/pinned_fit.py` on `drift` and `standard` above 2M cells, seeds 901 and 907: the worst of 48 versions had 0.993.
- A throwaway replay of 72 random streams of small tensors, half of them with probes forced on, at ranks 4 to 16 and with all
  three kinds of values. Scans, floods, late fills, huge counts, corrections, drift and expiry were mixed in. Of the 1,352
  versions that first covered an event, the worst had 0.9865 of the best refit, and the worst reported fit was off by
  0.0019. The refits were short ones of `verify`, with one random start.

Both ran before splits had to promise 30% of the allowance, and before admissions shared a refresh.

## Audits and the gate in 0.6.0

### Audits

From 2 million cells on, scouts read a sample called the *miniature*. It has the cells among all heavy labels and a random few of the light ones, which are weighted for those left out.
Raw counts get none, and neither does a tensor whose labels are mostly heavy. A tensor without one gets a full refresh in place of each look.

A probe sends scouts over a miniature of the bins that are filling, to which it adds each change once. A pattern's energy is a sum over bins, so the best find bounds what any pattern has gained since the last look.
Late rows are scouted by themselves. So are all changes if there is no miniature, or if those bins are over a third of the tensor.

A look measures the model on the miniature of all bins, corrects the reported fit, and sends out scouts. A full refresh follows if a pattern clearly outweighs the weakest component, or if one would gain enough at the pace of the recent ones.

### The gate

A refit beats a model by 2% once it explains about 0.04 fit (1 - fit) |X|^2 more. The *allowance* is 70% of that.
Each round books a bound on what its changes could add to a refit's lead: twice the change in the cells' squares, and more for light cells that may complete a heavy pattern.

Publishing waits when the bound reaches the allowance, and `staleness.refreshing` then says so. It also waits for a look that is long overdue, and while the estimated fit could be off by 0.003.

An audit clears from the books what scouts cannot fit, which is noise. What would beat the model's weakest components stays booked.
It starts early enough to end before the gate closes, judging by the last ones. A full refresh of a large tensor outlasts the allowance, so the live model is audited meanwhile.

Beside large rounds, a refresh's extra threads use only idle processors. They compete at niceness 5 if the gate is closed, or if other programs take over a fifth of the node's processors.

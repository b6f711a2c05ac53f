# Looks: reading a large tensor less often

The miniatures on this page have given way to [cores](checks-on-cores.md).

Costs are processor time from `fit_study`, on 8-core AMD EPYC virtual machines that ran several studies at once and at times lost 40% of their time to
other guests. So they are rough, and page faults weigh more than they would on bare metal. Ratios are to the better of continued ALS and the seeded
refit, both shortened, with no random starts.

## The problem

In the steady state of the standard stream, refreshes were over 40% of a node's time, about 3 us an entry at 51 million nonzeros. The budget was 0.2. An hour brings
one entry for every five stored cells, so that budget is 40 ns for each stored cell in an hour. There were three or four full refreshes and a dozen probes an hour, and the gate often closed.

The plan was a faster sweep, on a folded copy of the core. Two measurements spoke against starting there.

- **Most sweeps gained nothing.** Those between expiries gained 1-5% of the gate's allowance. When flows come in no order, a part of an hour is the same patterns, only fainter, and a round fits that.
- **The existing sweep already skips faint rows**, and takes about 25 ns a stored cell. The prototype's folded core takes 6.8, but must first be extracted and folded.

| At 51M and at 281M cells | Strong rows, of energy 1 or more | Other rows | Cells with only strong rows | Cells with only a weak destination |
|---|---|---|---|---|
| Sources | 113,000; 112,000 | 338,000; 339,000 | | |
| Destinations | 1,200; 7,100 | 794,000; 795,000 | | |
| All | | | 40%; 41% | 24%; 30% |

A copy of that core would take about 2 bytes a nonzero, and the weak rows would still need a pass over two thirds of the cells. It pays only if there are many sweeps for each copy. So the core was not built, and the sweeps were made rare.

## A look

Sweeps were frequent for two reasons: they measured the fit, and their scouts saw what probes cannot. A probe that covers a share d of an hour in random order sees a block of density d, and finds
d squared of its energy. So dropping sweeps and trusting probes would be blind. A look comes exactly when a sweep came before, and sends the same scouts over the same miniature. Only the sweep is left out.

**Measuring.** A plain sample would need some 20 million cells for the fit to 0.0005, by a rough calculation. But <X - M, M> is a sum over sources, and each term is zero if that source's row is the least-squares one. So a sample of labels has little noise: two
standard errors were 0.0001 to 0.0007 of fit. They are computed from the terms, and a look that is less sure gives way to an exact pass. It had two faults:

- At a fit of 0.99 it was off by 0.005 with a tiny standard error. The likely cause is rounding, which is there a good part of the residual. The doubt now includes it.
- A label whose cells were all left out of the miniature lost its row too, and so what the model wrongly expects of it. That was found by reading, and flatters thin patterns among light hosts.

**When to sweep anyway.** On the standard stream the best rival has 0.82 to 1.13 times the energy of the weakest component, since hundreds of communities nearly tie. On the classic stream, whose blocks fill
source by source, it has 1.3 to 2.3 times, and sweeps gain 10-60% of the allowance. The bar is 1.25. The classic stream therefore keeps nearly all of its sweeps, as it should. A tensor also keeps them while they gain much, which needs no guess about why.

| Step, each on top of the last: us an entry at 51M nonzeros | Probes | Looks | Full refreshes |
|---|---|---|---|
| Before, at 16M, where an entry costs more | 0.42 | | 4.95 |
| Looks, a window of four calm bins counted as mature, and an expiry that does not distrust the model | 0.29 | 0.17 | 1.11 |
| No creeping sweeps in a calm tensor, and the pace counts expired cells | 0.22 | 0.25 | 0.56 |
| Probes read a miniature; also the new store, and jemalloc | 0.03 | 0.16 | 0.41 |

## Wrong guesses

- **One sweep an hour is enough.** For the fit it is: the worst ratio was 0.999. But only 98.1% of hosts then had their row within 10%, where the aim is 99%. The misses come late in the hour. The likely cause is hosts that go quiet:
  no round touches their rows, which should shrink by the hour's share, an eighth. So the limit on growth fell from 16% (9e53b98) to about 8% (3a64570), for one more sweep an hour. That gave only 98.6% at worst, on another seed, so it is not the whole cause.
- **The standard stream's model is not tangled.** Services that share a port and their hours form a matrix, which ALS may split in any way. Their components had 1.2 to 1.5 times the model's energy, so each refresh ran the extra sweeps meant for real logs, for nothing.
- **An expiry's gain shows how stale the model was.** With one hot destination it gained 0.9 of the allowance each hour, and the sweeps between gained 0.02. So it no longer counts toward the pace if a component was replaced.
- **A sparser choice of light labels makes a smaller miniature.** It stayed at 6.4% of the cells from 51M to 270M, because the bar for heavy labels fell too, and most clients passed it. Heavy sources are now kept in proportion to their energy.
- **A tighter limit on the uncertainty lowers the worst error of the reported fit.** With 0.0025 for 0.003, a small tensor's worst went from 0.0044 to 0.0050. That error comes of one large catch-up. The limit was put back, and small tensors keep their schedule exactly.
- **A sweep takes 7 ns a cell at 270 million.** That profile counted only stacks that named the refresh, and so one thread of five. The study's own clock showed the mistake late, when there was no time left to build the core after all.
- **Near-ties stay under the bar at any size.** At 270M two looks in three called for a sweep whose challenger then lost. A marginal community's servers there lie near the bar for heavy labels, and one light label in 26 was kept. Now it is one in 16 at most, and nearly heavy labels are kept in proportion. Four looks on two seeds then found 0.83 to 0.87, and refreshes fell from 1.13 us an entry to about 0.6.

## The stall was not the refresh

A trace of a slow node showed the gate closed for 3 s by an expiry's sweep, and then no version for 14 s more. The stall's backlog had started the loading mode, which distrusts the model. The live stream then kept that mode going, in rounds that were mostly idle.
A backlog now counts only once it has brought a quarter of the tensor. And a look that is due goes before an expiry, so the sweep starts with the gate's whole room.

A distrusted model was searched as if every cell were new. Its first pass now shows how much is: cells that came and rows that were lost both leave less explained than its summary says. What that saves in a restart was not timed.

## Where it ends

These seeds were not used in tuning. Each run has 8 million cells in an 8-hour window, and six or eight checks. The second figure of each pair is the median.

    fit_study --entries 16500000 --hours 11 --retain-bins 8 --batch-entries 25000 --preload 11500000 --lag-rounds 3 \
      --checks 6 --random-starts 0 --most-sweeps 15 --contests 10 --measure-rows --scenario S --seed N

| Stream, seed | Ratio | Hosts' rows within 10% | Refreshes, us an entry | Batches of 200 that met a closed gate |
|---|---|---|---|---|
| Standard, 911 | 1.000 / 1.000 | 98.6% / 99.3% | 2.9 | 0 |
| The same before, 901 | 0.999 / 1.000 | 99.3% / 99.9% | 4.7 | 24 |
| Standard on three members, 915 | 0.999 / 1.000 | 97.9% / 98.7% | | 0 |
| Drift, 912 | 0.991 / 0.994 | 94.3% / 97.7% | 3.4 | 0 |
| Hot destination, 911 | 0.992 / 0.997 | 98.7% / 99.5% | 3.6 | 0 |
| Deep backfill, 912 | 0.997 / 0.999 | 98.9% / 99.8% | 4.6 | 0 |
| Classic, 913 | 0.990 / 0.997 | 71.4% / 92.7% | 3.7 | 0 |
| The same before | 0.994 / 0.997 | 91.5% / 99.5% | 7.2 | 11 |
| Many campaigns, 913 | 0.999 / 0.999 | 95.1% / 96.7% | 2.7 | 0 |
| The same before | 0.999 / 0.999 | 95.9% / 97.7% | 6.1 | 15 |

The runs before also had an earlier round and store. No reported fit was off by more than 0.001. On the classic stream all four late campaigns got a component, after at most 63 batches, where three had before. At this size a host has eight cells, so rows are most of the cost.

## What is left

[The core](core.md) came later. It found another cause for the wrong rows, and went back to one sweep an hour.

The budget is not met. One hour at 280 million nonzeros took 0.58 and 0.66 us an entry on two seeds: 0.01 for three probes, 0.10 for two looks, and the rest for two full refreshes of one sweep each.

    fit_study --entries 450000000 --hours 9 --retain-bins 8 --batch-entries 500000 --preload 399000000 --lag-rounds 2 --threads 4 --checks 0 --seed 921

Going back to one sweep an hour should save about 0.2 of that, at some cost to the rows. Beyond it, the next step is a core that lasts from one refresh to the next.

A sweep's memory and time still follow the labels, at 128 bytes a row in up to three copies. That is nothing at a thousand cells a host, but in a flood of spoofed sources, with 7 million sources for 10 million cells, refreshes take over 10 us an entry. A third of that was looking
up the old rows twice, which is now done once. The same holds in the first minutes of a very large stream. There a core in the space of labels would pay, if scouts can still add a pattern that lies wholly in light hosts.

With 5-minute bins every expiry is still a sweep. Dropping a small bin's row, and leaving its labels until the next sweep, would be nearly free.

# The gate

## The problem

A missed share d of the squared norm costs about d / (2 fit (1 - fit)) of the fit: in a Python study,
one new scan with 1.9% left 0.967. So publishing stops once about 1% is unexplained. But a third of the
standard stream is noise that no refit explains, and early in each hour nearly all of it is unexplained,
since every pattern has filled few of its cells. Clearing that by reading all cells would mean a full
refresh at every 1-2% of growth.

A unit test later showed that the linear formula allows too much near a fit of 0.97. The gate uses the
exact one.

## Probes

A probe sends scouts over the recent changes, less what the rounds made of them. What they do not find
is diffuse, and is cleared. What they find is a *suspect*, and is owed to the extent that it beats the
model's weakest component. The question was how suspects from successive probes add up.

| Rule | Result |
|---|---|
| Add their norms, which bounds any pattern | A full refresh at every 2-3% of growth, nearly all in vain |
| Add their energies | A campaign that creeps up on the same cells is missed |
| Weigh by the overlap with the last probe's scouts, which are kept | The same miss, since each step is too faint to seed a scout, and more rows to keep (3f7102c, removed in 0f5f315) |
| **Add energies, and what rounds see compound on repeated cells** | Catches it; a full refresh at every 5-6% |

Most suspects were the part of a service's hour that happened to arrive. Discounting those to a tenth
was wrong: with spare rank a refit really gains 1-2% from them while the tensor holds few hours. They
count in full below ten bins, and after that by the share of new energy that the rounds left unexplained.

## The gate closed on every sweep

Nothing probes while a full refresh runs. With a lag like that of 1.5 million entries a second on five
spare cores, a refresh of 50 million cells spanned 3.5% of growth, and the gate closed during almost
every one. At a billion cells that would be ten seconds or more without a version.

Slicing the refresh, or probing beside it, would add state to the engine. Instead the round measures
how much of a batch is *unfamiliar*: beyond what the last complete bin predicts, and beyond the tensor's
usual share of noise. All unexplained energy still calls for a probe, but only unfamiliar energy closes
the gate, and a new campaign is all unfamiliar. On 12 million entries with a like lag, one of the last
twelve sweeps made publishing wait, and briefly, where eight had before (82c0a11).

The first "usual bin" was each component's mean over time. Finished scans inflated it threefold, so it
is now a real bin.

## How often to read everything

The reported fit drifts with growth, faster in a young tensor and at a high fit. Sweeping at 10% gave
errors of 0.007 under lag, and ratios down to 0.977 in the first hours. The interval now starts at 2%
and rises with the square of the number of bins, to 6%. That alone did not hold the reported fit within 0.005,
so the gate also watches [its uncertainty](rounds-and-cache.md#measuring-every-version-found-0010).

## The uncertainty closed it at a billion nonzeros

While an hour's last cells arrive, the uncertainty rises by up to 0.00014 a second at 1.5M entries/s. A refresh starts at
0.002 and the gate closes at 0.003, so it had 7 to 12 s. The limit on growth had been assumed to bind, and leaves 40 s.
[The trace](one-machine.md#the-tail-at-a-billion-nonzeros) has the runs.

| Option | Result |
|---|---|
| Start early, by the recent rise and the last refresh's length (a9570f9, removed in e1f0191) | With a margin of two the gate still closed in one run of five, and reached 0.0030 in another. A margin of three meant five full refreshes in two minutes, where four had done |
| **Settle the uncertainty when the refresh has measured the frozen model** | That is a third of the way in, and costs no pass. The peak was 0.0023 to 0.0025, beside refreshes of 9 to 12 s |
| Measure in a job of its own, and sweep less often | Not built. The sweeps that the uncertainty starts also keep rows fresh, and the correction was calibrated with them |

The errors found were +0.0016, +0.0017 and -0.0010, where the uncertainty was 0.0020, 0.0020 and 0.0013. A model that was
frozen behind a closed gate is not settled this way, since it may have run far ahead. The live model may now be
published with up to 0.005 of corrections since its last sweep, of which the first 0.002 were measured. On three streams of
40M entries with a lag of ten rounds, the worst error of any version's fit was 0.0023.

A catch-up across the turn of an hour counts about twice the unfamiliar energy that the same rounds did, up to 0.91 of the
room. That is the next limit in line, but a probe clears it in a second.

## A long sweep closed it again

With [interim rounds](flush-beside-rounds.md) the uncertainty stopped mattering, and the next limit showed. Usual traffic counts a fifth of what it leaves unexplained, which at a billion nonzeros
is 2.4% of the room a second. The expiry's sweep may start with 45% used, and took 17 to 28 s on a busy node.

| Option | Result |
|---|---|
| Probe beside the sweep | Not built. It is the general answer, but needs a second list of recent changes, and what it clears would have to carry over to the sweep's model |
| Probe just before the sweep | Not built. It gives 42 s, for one more probe an hour |
| Halve the fifth | It would halve the probes too, and so double the time that a thin campaign waits |
| **Halve it only toward closing** | Kept. The part taken off is never more than the padding that the usual noise was given, so a campaign on top of the usual traffic counts at least nine tenths. That leaves about 55 s |

## Replaced by a bound

The credits above, for usual traffic and usual noise, let sudden events through. [The gate's bound](gate-bound.md) took their place.

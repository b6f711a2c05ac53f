# Hosts that behave like a given one

## The problem

An analyst who knows one bot wants its fellows. The model's rows do not tell: a bot's row is its ordinary traffic, or zero. An earlier study found at most one fellow among the ten nearest rows,
and 7 to 10 by TF-IDF over the hosts' cells. But it held every host's vector in one process, and a cluster has a million hosts whose cells change each second.

## Options

| Option | Outcome |
|---|---|
| Keep a sketch of each source, and search the sketches | Rejected on paper. Every batch would pay for a rare question, and the sketches would need saving, moving and expiry. A min-hash also loses one controller among a workstation's hundreds of targets. |
| A new scan on each worker, which scores its own sources | Rejected on paper. A heavy source lies on several workers, the weights need a pass of their own, and sites' tokens would need their rules again. |
| **A few ordinary queries under one hold** | Built. It has no new message and no state. Limits, cancelling, failures and bound tokens are those of queries. |

The queries are the host's own cells, a count for each of up to four networks, a count for its destinations, all cells on the rarest of those, and the sizes of the best 2,000 sources.
Separate queries could each see another version, so `QueryRun::run_several` keeps the owners' hold between them, as the parts of a large result do.

An exact cosine needs the weights of every target of every candidate, which is the whole tensor. So a score is the weighted share of the *host's* targets, times the root of the ratio of the two sizes if the other is busier.
For vectors of ones that is the cosine.

## The generator flattered it

The first build put 9.1 fellows among the ten, on the scenario `hunt` at 200,000 entries an hour. But the stream's bots are neighbours in its list of hosts, and so share services too.
We planted botnets of 30 scattered workstations in the same tensor, and got 1 to 4. A small service has eight servers with the same few clients, so it outweighed the controller eight times.

Fellows among the first ten, for ten bots each, on seed 701. Each bot has 12 flows an hour, or 1 if slow:

| Weights | 12 hours | Another 12 | 3 hours | Slow | Always |
|---|---|---|---|---|---|
| TF-IDF, squared | 4.1 | 2.7 | 2.5 | 1.2 | 4.5 |
| Only: targets with the same callers share one weight, by two min-hashes | 6.5 | 4.8 | 4.1 | 2.2 | 6.7 |
| Only: old targets count a tenth | 6.1 | 3.3 | 3.4 | 2.5 | 2.1 |
| Both | 8.2 | 7.4 | 4.6 | 4.1 | 2.8 |
| Both, with a fiftieth | 8.3 | 8.2 | 4.6 | 4.3 | 0.2 |
| **Both, with 0.3** | 7.8 | 5.6 | 4.6 | 3.1 | 5.1 |
| The same, not squared | 6.5 | 4.2 | 4.7 | 3.5 | 2.4 |
| The same, cubed | 8.3 | 6.5 | 4.5 | 3.0 | 5.4 |

Novelty is a trade: an implant that is older than the window is as real as a new one. We took 0.3, which leaves no column below plain TF-IDF. The cube's gain is within the noise of ten bots, so the cosine's square stayed.

## Measured

`bench/patterns_accuracy.py --seeds 831 832 833`, which were new, on three nodes with 19M entries in 48 hours:

| Bots | Fellows among the first ten |
|---|---|
| The stream's botnets, floods and both kinds of distributed scan | 10.0 each |
| Its shared password guessing | 9.9 |
| Scattered workstations: 12 hours, 3 hours, slow, always | 8.0, 5.9, 4.6, 5.9 |

One node of three threads, on a shared machine under a load of 60 to 135. Ranges of at least three hosts each:

| Host | 6.7M cells, elapsed s | 100M cells, elapsed s | Its processor s |
|---|---|---|---|
| One of a distributed scan of a network | 0.02 to 0.05 | 0.15 to 0.23 | 0.11 to 0.16 |
| One of a flood | 0.05 to 0.07 | 0.24 to 0.34 | 0.24 to 0.26 |
| A workstation | 0.27 to 0.49 | 1.9 to 4.4 | 1.5 to 2.8 |
| A proxy, of up to 2M cells | Not run | 4.5 to 7.1 | 4.0 to 5.7 |

Over those 30 requests the large node's memory rose by 0.42 GB at most. We did not run a billion cells.

## What stands in the way

- **Scattered bots miss the aim of 8,** unless their beacon is new and has lasted. Hosts that share a small service *are* more alike than they. Only the analyst knows which target is bad, and with that a query answers exactly. So each match names its shared targets.
- **A workstation's destinations are in every page,** so its two passes decode the whole tensor, and its candidates are many. The profile is flat: decoding 13%, choosing cells 11%, reading pages 10%. In proportion, a proxy among a billion cells would take about 50 s of processor time, so a small cluster may refuse it after its 25 s. Cells by destination, kept with each sealed file, would save one pass.

# Findings count cells

## The problem

Until 0.3.0, findings were read from the factors. Eight ordinary attacks planted in 100 million entries gave no finding at rank 32
or 128, and seven of the attackers' rows were exactly zero. A rank-R model keeps the R strongest patterns, and an attack is rarely
one of them. The [rules that tried](#the-rules-that-read-the-model) are below. The new ones count in the cells, which are already
partitioned by source.

[Evidence](scored-findings.md) and [incremental surveys](incremental-surveys.md) later changed much of this.

## Where the counts live

| Option | Outcome |
|---|---|
| Exact counters, updated with every change | Not built. Distinct ports over a window need a set for each source and destination, which is a second copy of the cells' keys, against a budget of a tenth. Every move, recovery, late row and expiry would have to keep them right. |
| Recount every cell as each bin begins (f8e934f) | Right by construction, and built first. It took 24 to 35% of the processor in the steady state, at about 150 ns a cell. Half of that was looking up destinations' addresses, to see whether a sweep was dense. |
| **Recount, but remember where not to look** (7f4a9ea to a978e6d) | Kept. 4.9% of the processor, on one node with 200 million nonzeros at 1M entries/s. |

The kept design has no count that outlives a survey. What a worker remembers is only a hint, and losing it costs time:

- A *tripwire* counts new cells under hashes, and names the sources to recount exactly. So a scan is listed in seconds.
- A bitmap marks the destinations that lie among many known ones. Only those can be part of a dense sweep.
- A bitmap marks the destinations with many unsteady callers. Most cells go to those, and a survey of beacons skips them.

| ns, on a shared machine (`build/survey_bench`) | First | Kept |
|---|---|---|
| Tripwire, an entry | 57 | 10 to 15 |
| Quick surveys, an entry | 107 | 20 to 35 |
| Full survey, a cell | about 150 | 38 to 50 |
| Survey of beacons, a cell | the full one | 5.5 to 6 |

**Wrong guesses.** We thought that a scan of all cells would be cheap beside an ALS sweep, since it multiplies nothing. But
sweeps had become rare, and the survey's lookups missed the cache. We also thought that a tripwire's false alarms were harmless,
as each only causes a recount. They were the proxies, which are the largest sources, so the recounts cost twice what the tripwire did.
A second counter behind the first, in a table of its own, made them rare.

**The price.** A scan of under 20 ports a bin waits for a full survey, which rests 2 s for each million cells of a node. That is
half an hour at a billion.

## What tells a beacon from a poller

The plan was to ask the model whether a destination is popular. It cannot say: a service with a thousand clients has a zero row
too. So the survey counts the destination's *strangers*, the fibres that are not steady. A beacon's destination has next to none.

That rule misses the published beacon in the real capture, whose destination is the honeypot itself, called by thousands. So a fibre
that keeps its pace for 48 bins counts whatever its destination. We added this rule after seeing that capture, so finding it there is
no evidence of recall. The first score ranked it 110th. Scoring by the amount of steady traffic (68def10) put it in the top ten.

At a billion nonzeros, services grew to over 64 servers, and four clients' first rounds were listed as scans of scattered hosts. Such a scan must now go mostly to
destinations that are not popular.

That took one run's false host scans from 4 and another's from 67 to one each, on new seeds. Two runs still had 107 that were later withdrawn, all in a cluster's first
two hours. Popularity was the wrong test. It counts fibres that have *proved* unsteady, which takes bins, and only a deep survey learns it. A scan needs a simpler
fact: whether anyone else calls these hosts. So each worker now keeps a byte for each destination, which counts its cells up to 16 as they arrive (3880e22). The next run at a billion had no
false finding at any time.

The same byte made quick surveys three times cheaper, which we had not expected (2988de6). Most suspects had been ordinary clients of a service on an unusual port, and recounting them
was 59% of the time. The tripwire now passes over cells of busy hosts: 63 ns an entry fell to 20, in `survey_bench 140000000`.

Those suspects had also lost us 26 of 292 timed scans. A quick survey took the first 4,096 by address and forgot the rest, and the timed scans have IPv6 addresses, which sort last. The rest now wait their turn.

**One source with many beacons.** The demo listed 2,104 beacons where four were planted. Its scans repeat each hour, so each fibre to a quiet host was steady, and had a rare destination.
The standard stream has no such scan, and its monitors call busy servers, so no test of accuracy had shown it. Beacons are now dropped if all their callers are steady toward a whole
network or many ports, or if they lie inside a scan (416d92a). Asking only the book for scans left 6 false ones of 18: a scan that was listed from half of its first bin lacked its last network.
We did not drop a source with many steady targets on port 443, since that is any proxy, and a real beacon may be behind it.

[Counting by the rules](exact-findings.md) later changed how steadiness, strangers and sweeps are counted.

## Quick surveys beside deep ones

One survey ran at a time, in spare processor time. A full one takes 40 s of a core for a billion cells, so on a small or busy machine a scan was listed after 66 s, and the changes
that the tripwire had yet to see piled up in memory.

| Option | Outcome |
|---|---|
| Cut a deep survey into slices, with a quick one between them | Not built. Tiles move between slices, so it would hold its snapshot for even longer. |
| Two jobs that each record their findings | Not built. The deep one's cells are older, so it would end a scan that a quick one had just listed. |
| **Two jobs, and only the quick one records** | Kept. It takes up a finished deep result, and counts the listed scans again first. It runs at normal priority. |

[Later](events.md#within-10-s) this wait became 2 s. A quick survey waits up to 10 s for a deep one. So a small tensor has only deep surveys, and its `surveyed_batches` still means that beacons were looked for.

The thresholds were tuned on the two captures and on generator seeds 1 to 3. [The figures of accuracy](scored-findings.md#accuracy) are from other seeds.

## What they cost

`tidecp bench --window 1G --nodes 1 --threads 6` on one virtual machine of 8 cores, once each. The second build is c1ba3db with no survey ever started.

| | With surveys | Without |
|---|---|---|
| Entries/s for each busy core | 485,000 | 519,000 |
| Memory at the end, and its peak in the timed load, bytes a nonzero | 5.4, 7.2 | 5.3, 7.0 |
| p99 freshness, s | 0.71 | 0.71 |

That is 6.6%, though a profile of the first run gave surveys 15% of the samples, so single runs differ by more than we would like. Its two minutes held a full survey, which belongs to
half an hour: the benchmark's pause after the preload had passed for idleness. A pause must now be longer than such a survey takes. A later profile, with none, gave 3.1%, and a full survey's share would add about 1%.

The accuracy at a billion was first measured at 2M entries/s, on 3880e22 with seed 321: all 16 attacks, none false, and 146 of 146 timed scans within 10.3 s. At 2.5M the machine is overloaded, and one run had
two stretches in which scans sent 20 s apart were first listed by the same version, after up to 70 s. We infer that versions were held back, but did not keep that log.

## One list on every node

A survey's result is a control record, and the ledger keeps the book of findings. So ids, the history and the list for a version are
the same everywhere, and last through any failure that the ledger does. To keep records small, a finding is revised between full surveys
only once it has grown by a quarter.

## The rules that read the model

These were in 0.1.0 to 0.3.0, and f8e934f removed them.

**The problem.** The obvious rule takes one component as one actor, and classes it by the shape of its columns. That holds on
generated streams. On real logs it does not: at rank 32 the labelled scanner took 13 signed components, because it tries other
ports in each hour, and the published beacon shared its component with two unrelated callers.

Those logs are also close to matrices (one destination, or one source), where CP is not unique. Streaming leaves components
rotated, and at times degenerate: one label holds 0.98 of its column in some 25 components, whose weights cancel (their norm was
455, against 118 for the model). Such models fit as well as clean ones or better, so the fit promise does not rule them out.

| Rules | Commit | On a three-node cluster |
|---|---|---|
| Group each component's sources, gather a scanner's components, and check the result against the sum of all | fa0a33e | Right on every offline refit of either capture. Missed the beacon in 3 of 5 streamed runs. |
| Rank a target's callers by the summed model, and project sources onto it | 52e36c4 | Found the beacon every time. Missed the scanner in 7 of 26 runs: in those examined, port 23 dominated its components. |
| Project every mode at once | not kept | Found the scanner in the five saved failures, but gave 7 to 13 false scans in each: bystanders matched the old, degenerate port column. |
| Project the modes in turn, once | not kept | Clean on those five. Two degenerate models of the other capture still gave 2 and 7 false scans. |
| The same, three times, which is rank-1 ALS against the model | adbb6c2 | None of those false scans. Beacon and scanner in 20 of 20 new runs. |

The wrong guess was that offline refits stand in for the engine. They are clean, and hid both failures. The engine's refresh also
began to hold back cancelling components before the last 20 runs, so the saved models are the evidence that the rules cope.

**Factors only.** Stored cells would settle a beacon's steadiness exactly, but they move on after a version, so two nodes could
disagree, and each version would cost a read of tiles. The strongest 256 labels of each column and the time factor are enough.
A first request took 40 to 50 ms at rank 32 on a busy machine, and a cached one under 2 ms. Cells are read only for a drill-down.

**Crowds.** Every client of a service shares its component's time column, so each looks steady. The first rules took three small
services for beacons on a tuning stream. A crowd now has to be alike and within 1.5%, which a planted botnet is and a working day
is not.

**Hiding** first removed a known-good host from both ends of a finding. Then hiding one's own network hid every scan of it, so a
scan's targets now stay.

Tuning used the two captures and generator seeds 1 to 3. Its figures were from seeds 101 to 103.

### Measured again for 0.3.0

Over the eight rows of that release's table, 8144895 found 107 port scans, 126 host scans and 39 beacons.
The run before it had found 109, 119 and 41. The largest fall was in `one-off-flood`, from 11 port scans to 9. False findings went from 8 to 6,
and are now all beacons at rank 128.

The 72-hour capture's widest scanner, 165.154.254.36, was in no finding in two runs of two. It tries about 40 new ports an hour, which is a diagonal of
port against hour and so has no low rank. In the run that we examined it led the heaviest components, whose port columns were mostly 22 and 80,
and 17 of the 32 had no stored cell to drill down to. We tried no remedy.

# Rows that keep up: open sums

[K8](bugs/K8.md) had been patched four times, with notes of early hosts, young sources, fans and a sample. Together they made 99% of all rows right, but that figure pooled 36,000 sources with 350 servers.
Counted apart, 39% of the servers were over 10% off on `many-campaigns`, and 11% on `drift`. The patches also cost 94 to 261 ns an entry, and some read every file.

All figures of accuracy are from `fit_study --measure-rows`, one run each. A row is *wrong* if it is over 10% from least squares, among those with an energy of 0.01 or more.
Unless a line says otherwise the tensor has 8 hours of a million entries, a batch is 0.3% of it, and a flush takes three batches. That is a harder pace than a cluster's.
To save time most runs had **no probes**, so full refreshes were rarer than in service. That is harder too.

## The cause

The wrong servers were all young: their cells lay in the last one to five hours. The factored cache takes a row's cells to be spread over time as its component is.
An hour's row grows as the hour fills, and so does the weight of just those cells that lie in it. A host with only such cells should grow with the square of the fill, and the cache gave it half.

Before building anything we asked an oracle what a cache must know. It took the model from the start of the hour as the cache of the closed bins, and counted wrong rows late in that hour:

| The closed bins come from the cache, and | Of 359 servers | Of 36,954 sources |
|---|---|---|
| So does the open bin, with the four patches | 120 | 3 |
| **The open bin is exact** | 0 | 10 |
| That, and a quarter of the sources' closed cells correct the cache | 0 | 202 |
| That, and a sixteenth of all closed cells do | 3 | 57 |

So the open bin is nearly all that matters, and samples of the closed ones add more noise than they remove. We had expected the opposite.

## Options

| Option | Why not |
|---|---|
| Solve the destinations from all cells in each flush | Its cost follows the window, and young rows need it ten times an hour or more. Not built |
| A flush sweeps the open bin | It reads each cell four times, and leaves new hosts wrong between flushes. Kept only as an occasional correction |
| Keep the cells of new hosts, and solve them in each round | About 100 ns an entry on paper, as the old young sources cost. Not built |
| **Keep each row's sums in the open bins, without the time factor** (bd558281) | Kept. When the bin's row moves, the owner aligns its rows with no cell and no message |

The last makes early hosts, young sources and the victims of a scan one case. Since such sums do not depend on the new time row, all modes' sums can also travel at once.

## What each step gained

Wrong rows at the worst of 17 checks, as destinations / sources.

| Step | `many-campaigns` 7131 | `drift` 80 | `classic` 78 |
|---|---|---|---|
| Before, with probes and 30 checks | 39% / 0.3% | 11% / 1.0% | 0.05% / 0.4% |
| Open sums alone, with probes | 7% / 3.9% | 2.0% / 1.1% | 29% / 9% |
| A refresh with new components ends by solving the hosts. Flushes sample the sources. Cells of loud labels do not wait | 3.6% / 1.3% | 1.8% / 0.6% | 0.1% / 0.6% |
| Flushes read the open bin again as it grows | 1.5% / 1.2% | 1.7% / 0.6% | 0.1% / 1.0% |
| The [cheaper rounds](#speed), with a looser sample | 2.1% / 2.8% | 1.3% / 0.4% | 0.1% / 1.2% |
| Once rows lag, all are solved until few are even 3% off | 2.1% / 0.6% | | |

Open sums alone were not enough, for three reasons:

- A full refresh may stop before its rows have come to rest, and the cache then keeps their errors for an hour.
- A source that sends its hour at once jumps by an eighth, whatever the last flush found. So a flush counts such *surprises*, and where there are many nothing waits.
- Where a component blends two patterns, a host's peers do not move as their column does. That is the residual times the step, which no cache of this size can know. It is measured instead: by reading the open bin again, by a sample of the sources, and by the drift of loud labels.

The finished design, on new seeds. The first three ran with probes. Some runs preceded the last fixes under [what went wrong](#what-went-wrong).

| Stream | Destinations | Sources |
|---|---|---|
| `many-campaigns` 315 | 2.1% | 1.2% |
| `drift` 316 | 0.2% | 0.2% |
| `classic` 308 | 0.04% | 0.0% |
| `many-campaigns` 301 and 314 | 3.1% and 2.7% | 1.5% and 2.3% |
| `standard` 313, and nonnegative 304 | 0.4% and 0.5% | 0.0% and 0.7% |
| Nonnegative `classic` 311 and `backfill` 310 | 0.05% and 0.8% | 0.3% and 0.1% |
| `shifting-heavy-hosts` 312 | 1.1% | 0.6% |
| `hot-destination` 305, `five-minute-bins` 307, and `deep-backfill` 306 on three members | 0.4% or less | 0.1% or less |

**So 99% of each kind is missed where services change fastest.** What is left there is blended rows, mostly 10% to 15% off, in the few versions between their straying and the flush that solves them.
Sources are a little worse there than before, when a round solved them all on its own thread.

## Speed

The aim was 120 ns an entry for rounds, flushes and checks of rows together, on `tidecp bench --window 300M --nodes 1 --threads 8`.

The limit that we worked to, for an hour of 57M entries, 1.3M labels and 8 flushes:

| Work | Count | Each | ns an entry |
|---|---|---|---|
| Sift every change: decode it, and look up three bytes | 57M | 6 ns | 6 |
| Solve the changes that cannot wait | 5% | 200 ns | 10 |
| Three passes of a flush, and two over the open bin | 4.4 for each change | 5 ns | 22 |
| Look up each label's row | 8 x 0.8M | 30 ns | 3 |
| Step and store each row that moves, with its open sums | 8 x 0.35M | 300 ns | 15 |
| All | | | 56 |

Measured with `bench/stages.py`, seed 5101, one run each. **The machine's load average was 40 to 80 on 32 cores,** so the runs differ in how many rounds and flushes they had, and only large steps are sure.

| Build | Rounds | Flushes | Rows solved from all cells, and the end of a refresh |
|---|---|---|---|
| Before (a9c20b3c) | 86 | 148 | 94 |
| Open sums (bd558281) | 80 | 193 | 243 |
| One pass and one exchange for a quick round, and faint rows stay packed (92350530) | 56 | 228 | 185 |
| Fewer passes for the hosts (65897b6f), in a run that fell behind and had two full refreshes | 102 | 105 | 73 |

**The aim is not shown to be met.** The last two runs still had the [needless flushes](#what-went-wrong), and the final build was not profiled.

By function, the quick round's own work fell from 56 to 38 ns, and sifting from 22 to 17. Passing over faint destinations left a third of the rows to step.
A calm round's hops fell from 55 to 27 on 27 nodes, and from 92 to 43 on the routes of 1,000.

`fit_study` has no clock, so its counts repeat. On the standard stream with 107M cells, in batches of 250,000, on three threads:

| Build | Rounds | Flushes | Wrong destinations, at worst |
|---|---|---|---|
| Before, over one hour | 300 ns | 320 ns | 1.0% |
| 92350530 nearly, over an hour and a half | 110 | 410 | 0.5% |
| Fainter sums are dropped, and the sample is rare (159d59f5) | 100 | 180 | 0.5% |

On 900,000 entries in batches of 2,000, rounds fell from 2.8 and 3.3 us to 1.2 and 1.5. The worst error of a reported fit was 0.0009 and 0.0017, against 0.0013 and 0.0007.

**What it costs elsewhere.** Up to 20M cells, any flush may solve the hosts from all cells. On `many-campaigns` and `hot-destination` most do, and flushes then take 3 to 7 us an entry, where `many-campaigns` took 2 with its rounds.
Looks cost 13 us there. Above that size it happens once in 10% of growth at most, so blended rows lag longer. We have not measured those scenarios at that size.

## What went wrong

- **Rows and time drove each other apart.** Open sums followed the other modes by a factor for each column. When a weak component turned toward a strong one, its sums missed the strong one's share, and in three rounds the fit fell from 0.31 to -8.
  They now follow the model's whole change (`crosstalk`), and the pull on time is capped. We made both changes together.
- **That cap was a share of the entry itself.** A component for the sources that have yet to send has an entry near zero, so it kept what each round spread on it. The reported fit erred by 0.0049, and by 0.0009 with a cap from the column's norm (70c7112c).
- **Stepping all modes at once fails on such components,** with 16% of the sources wrong on `classic` 303. Erratic streams get exact rounds again, and 0.2% (68d89b87).
- **Solving all hosts fed itself.** At 300M cells about 1% of the destinations are always 6% off, so each pass called for the next, and rounds waited. Hence the budget.
- **That budget left a counter running,** and one flush followed another for half an hour of our measurements (159d59f5). We first blamed the rule for bursts, and relaxed it.
- **A batch that is a flush by itself made the running flush obsolete,** so corrected rows were computed and thrown away.
- **A settled scanner shrank while it scanned.** The scale that aligns rows without open sums also reached those whose sums rest until the flush, and a fifth of the destinations were 12-16% off.
  We guessed three other causes before printing the component round by round, which showed it at once.
- A verdict for bursts was built for rows that turned out to be blended ones. It stayed, since it took `drift` from 0.7% of wrong sources to 0.4%, together with a change to when the bin is read.

## What is left

- A flush is still three passes and a row's whole step in 128-bit vectors. One kernel for sources, ports and time would save about a third of its passes.
- The changes that come during a flush or a full refresh are taken in twice.
- A full refresh solves the sources first, and leaves about 2% of them 6% off. If it ended with them, the pass after it would be rare.
- `books.cc` still takes off the optimism of the old cache. On the standard stream the reported fit is now too low by about that much, and on `classic` still too high.
- The folder has one kind of round with two readers in place of seven paths, but it has grown from 2,300 lines to 3,500.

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

## The rows that still lag: a second attempt

**This change is not in release 0.6.0.** It missed the target, and its last tests were not done in time. Most of it was later [built again](bugs/K8.md#after-060) from this section.

We listed the wrong rows by component at every second version. Nearly all are servers of services that have *no* component. Such a row has an energy of 0.01 to 2, and is all residual, so the cache knows next to nothing of it.

| Cause | How we knew | Change |
|---|---|---|
| Checks sample only the sources | 5 of 242 servers were wrong just after a full refresh whose sample found nothing | Up to 20M cells, each full refresh ends by solving the hosts. Once many were 10% off, each flush does so for 20% of growth |
| `solve_hosts` takes peers below `least_peer` for zeros, and they add up | It found no lag in six rows that were 11% off for ten batches | It also keeps the strongest faint rows, as many as the others |
| A pattern with up to `kClearLead` times the weakest component's energy gets no place, but pulls at it. Each turn of the two modes multiplies its rows by that ratio, so no nearby model has both at least squares | Flush after flush, five passes left the same ten servers 17% off | The last step of the sources is a half step, which shares the error |
| One cell from another service's client can move a weak server by a tenth, and it waited for a flush | The wrong rows had no active sums, and lacked most of one entry | A destination with an energy from 0.005 to 2 is always restless |

A pass also skips the rows that stay faint, which about halved its cost.

The runs are `fit_study` with 5M cells, one each: `--entries 11000000 --hours 11 --retain-bins 8 --batch-entries 25000 --preload 8000000 --lag-rounds 3`. The steps are on `many-campaigns` 301, over 60 versions:

| Step | Wrong destinations, worst and mean | Versions above 1% | Flushes, us an entry |
|---|---|---|---|
| As released | 4.3%, 1.81% | 35 | 7.5 |
| Only: every flush and refresh solves the hosts | 4.3%, 1.55% | 32 | 7.7 |
| Only: weak destinations are restless | 4.3%, 1.33% | 30 | 6.8 |
| Both, and the least patience | 4.3%, 1.11% | 23 | 8.3 |
| Restless ones, the solve after a refresh, faint peers and the half step, not measured apart | 1.3%, 0.14% | 5 | 6.6 |
| All, with the cheaper pass and up to four turns | 1.1%, 0.07% | 2 | 4.2 |

Seeds that were not used in tuning, as released and then with the change:

| Seed | Destinations at worst | Versions above 1% | Sources at worst | Flushes, us |
|---|---|---|---|---|
| 9201 | 4.0%; 1.7% | 53 of 60; 7 of 120 | 1.1%; 0.8% | 5.9; 4.1 |
| 9202 | 2.1%; 2.3% | 6 of 60; 1 of 120 | 1.3%; 1.2% | 4.6; 3.9 |

On the standard stream at 5M cells, flushes and full refreshes together rose from about 1.5 to 1.8 us an entry. At ten times the size they were unchanged.

**99% at every version is still missed.** Of 300 read servers, the four of one service are over 1%. Their rows move with their peers' in the three batches that a flush takes, so only rounds that read old cells could follow them.

**Wrong guesses.** Tenfold lower `least_peer` and `least_open_energy` changed nothing. Nor did a lower `least_restless` with three times the faint peers, or dropping a half step that finds no lag.

We had also expected large tensors to be worse. With ten times the entries, the released code had at worst 0.3% of wrong destinations and 0.1% of sources on `many-campaigns` 314, and 0.1% and 0.0% on `standard` 313, over 40 versions each.
That is one seed each, and for two thirds of the first run 52,000 victims of scans outnumbered the 900 servers. The small tensor with the large one's budget (`cheap_cells` of 0) had 6.7% and 2.9%, against 4.5% and 0.7%.

**A flaw of the simulation that the change met.** `compare_cells` fails with "refused or never sent" if a node crashed in a put that was admitted, and the client has yet to resend it. Any shift in timing may bring that on.
It should try again while the version covers a batch that has no acknowledgement and a put that ended in `kUnavailable`. Commit 02e5f3c6 does so, and is not on main either.

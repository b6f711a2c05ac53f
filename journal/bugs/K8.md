# K8

**Found by:** the measurements of release 0.4.0

**[Nearly mended](#at-any-size).** Much was fixed by [open sums](../open-sums.md), which replaced most mechanisms on this page, and by [weighing bursts](#two-causes). Under a stream, rows of established hosts lagged between full refreshes. On the classic stream, seed 913, 67% were
within 10% of their least-squares row at the worst of 30 checks, and 99.9% at the median. Nearly all of the others were destinations. The part that
lasted after a crash is [row_lags_for_good_after_restart](row_lags_for_good_after_restart.md).

**Cause:** Not the changes that wait: a flush moved the worst of 50 checks from 83.7% to 83.8%. The cache takes a row's old cells to be spread over time as the model is.
That is wrong for the hosts that a pattern reaches first in an hour. [A new host](new_host_before_its_peers_keeps_row_of_zeros.md) is the extreme case.

**Tried:** Solving both host modes from all cells in every flush. Every row was then right after a flush, but between two
flushes the worst of 20 checks had 88.6%. A flush cost 2.9 us an entry, where it had cost 0.08, and a whole node spends about 2 us. It also holds a dense row for every label. So it was not kept.

**Fixed for new hosts:** From a million cells on, one that came before its peers had a row of zeros until a full refresh. Now all rounds note such hosts, and the next flush solves them from their cells.
Growth in an open bin calls for a flush as waiting changes do. In a cluster of 1.4 million cells under a trickle, the row was right when read 4 s later, on one node and on three. It is still zero in the versions before that flush,
because finding a destination's cells takes a pass over all, which a round cannot afford. A restart loses the notes of so large a tensor, and none are made for a pattern that has no component yet.
The tests are `InALargeTensorAnEarlyHostGetsItsRowAtTheNextFlush` and `AFlushGivesHostsThatCameBeforeTheirPeersTheirRows` in `src/cp/`.
On the standard stream, rounds took 0.69 us an entry for 0.60, and flushes 0.12 for 0.04, in one run each. On seed 913 the worst of 30 checks had 85% for 79%.

**Also tried:** Treating every host that a growing component pulls at as such a one, with 16 times the notes. The worst check had 67%, nearly all of the wrong rows still destinations, and flushes cost 1.0 us an entry.

## The attempt of 0.6.0

All runs are `fit_study` on the classic stream, seed 913, with 8 million cells and 30 checks. Each row is one run, and costs are for an entry. Commit d2a40315 has all but the last.

| Design | Worst check | Median | Rounds | Flushes |
|---|---|---|---|---|
| As it was | 70.0% | 99.9% | 1.09 us | 0.15 us |
| A flush reads the open bins, in place of `young` and `mend` | 94.6%, and 97.2% after a flush | 99.8% | 1.09 us | 3.84 us |
| Fans with few sources or few destinations | 88.7% | 100% | 4.14 us | 0.25 us |
| The same, in place of `young` and `mend` | 88.7% | 100% | 4.08 us | 0.02 us |
| Fans with few sources only | 98.3% | 99.8% | 1.60 us | 0.15 us |
| **Those, also due after each full refresh, and timed by the stored rows** | **99.4%** | 99.9% | 2.27 us | 0.16 us |

**The open bins.** The cache gives a bin's older cells the step of time as if they were the model's. This flush gave it to the real ones, for both host modes, on one member. It helps, but misses 99% even just after a flush.
It reads the open bin twice, costs 25 times as much, and rewrites every row. So it lost, and `young` and `mend` stay.

**Fans,** which we kept (`src/cp/update/fans.h`). Nearly all wrong rows were victims of components with one to five sources. Those sources' cells are found without a pass, so such a column is solved again whenever its open bins have grown by 8% in energy,
within the round, and again in each flush. Services with few servers can be solved likewise, but each took a pass and up to 2 million cells, so we left them to `young`.
With nonnegative factors the last row was the same: 99.4%, at 2.10 us. Both had 0.994 of the best refit at worst, as before.

The cost is one heavy host of 700,000 cells that has a component. On classic seed 78 and standard seed 77, rounds took 0.93 and 0.78 us, against 0.98 and 0.90 before.
Below a million cells fans gained nothing (98.3% and 99.5% at worst, against 98.3% and 99.6%) and rounds took half as long again, so they are off there.

**That was not enough.** New seeds missed 99% at one check each, of 15:

| Stream | Worst, with fans | Before | Cause |
|---|---|---|---|
| classic 78 | 73.1% | 86.8% | A full refresh had just added a weak fan, and 40,000 of its rows were off. Fans are solved only from the next round on |
| classic 79 | 91.4% | not run | Several components shared a service, and 12,000 of their sources were off in mid-hour |
| standard 77 | 98.8% | 99.1% | Not looked into |

**Wrong guesses:** The trigger first watched the time column's norm. Rounds move a component's growth into its source's row and scale the sealed bins down, so that norm hardly rose. As stored, without its scale, it does.
Two seeds suggested that fans double the error of the reported fit. Over eleven the worst was 0.0032 with them and 0.0029 without.

## How the attempt ended

Listing the wrong rows by component, at every second batch, showed five causes. Each rule that predicts which rows lag had missed one, so rounds now measure.

| Seen | Cause | Fix |
|---|---|---|
| classic 78: 40,000 victims, in an exact version | A sweep solves time after the hosts, and a new component's time column was still moving | A full refresh ends by solving the fans and sampling the sources, with their exact gain |
| classic 79: 12,000 sources at half of an entry | Five components lived only in the open bin, to patch a service that fills source by source. No rule about age or shape names those sources | At each 0.25% of growth, about 256 sources are solved from their cells. If over 0.6% of them are 8% off, and six times as many agree, all sources are solved in one pass (`src/cp/update/sources.h`) |
| standard 77: the same 180 sources all hour | They were young, and only flushes solved those. A full refresh also forgot who was young | Rounds solve them with the sample, and a full refresh counts the newest bin's cells |
| classic 78: 3,450 victims at 1.10 | Their fan's time column stood still for seven batches while its rows moved | The tensor's growth makes a fan due too, and so does a flush |
| classic 83: 4,600 destinations of 40 heavy hosts | Their sources were solved just after them | Sources first, then fans |

A fan may now have 2,048 sources if it has very many destinations, as a botnet's scan does. One that has under 0.3% of the rows waits 16 times as long. Large fans no longer have a path of their own.

The share of rows within 10% at the worst check, with 30 or 40 checks a run, and 15 in the first column:

| Stream | Before | Sampling, young sources in rounds, fans after a refresh | Fans due by growth | Sources first, and a lighter sample |
|---|---|---|---|---|
| classic 78 | 73.1% | 96.3% | 99.9% | |
| classic 79 | 91.4% | 99.1% | | 99.8% |
| standard 77 | 98.8% | 99.4% | | |
| classic 83, nonnegative | | 96.4% | 96.4% | 99.7% |
| drift 80, many-campaigns 81, hot-destination 82 | | 99.2%, 99.7%, 99.7% | | |
| classic 85, classic 87 on three members, nonnegative standard 86 | | | 99.8%, 99.8%, 99.9% | |
| New seeds: classic 88, standard 89, nonnegative classic 90 | | | | 99.7%, 99.8%, 99.9% |

    fit_study --scenario classic --seed 88 --entries 11000000 --hours 11 --retain-bins 8 --batch-entries 25000 \
      --preload 8000000 --lag-rounds 3 --checks 30 --random-starts 0 --most-sweeps 1 --contests 0 --measure-rows

**Cost.** The first sample took 0.20 us an entry at 300 million cells, half of it for heavy sources. Sampling those less often made it worse on a busy node: 1.3 us at 100 million cells, with a pass in every second or third round.
Nine in ten sampled sources had no strong row, and light ones counted as much as the heavy ones that stood for several. Commit dd483652 made five changes together:

- Weak sources are sampled one in six, and each source counts for those that it stands for.
- Rounds solve only the very young, and only once the open bin has grown by 6%.
- All young sources are solved before a pass is considered.
- What a pass does not cure raises the bar for a while.
- Nothing is mended behind a closed gate.

After that the worst check had 99.7% on standard 93, a new seed, and 99.9% on classic 79. Those two runs skipped mending behind a closed gate, as a node does. Many-campaigns 7131 had 99.5%, and 99.4% with nonnegative factors, at six checks each. [The cost of a node](../gate-cost.md) has the time.

Scaling young rows by the growth of the open bin would read no cells. We did not build it, since it would spoil the right row of a new host whose flows are late.

**Wrong guess:** That the victims at 1.10 had been mended twice, by a flush and by a round. Solving the fans after each flush changed nothing.

**What the figure hides:** It pools sources and destinations. Only a full refresh solves the servers of a broad service from their cells, since finding those takes a pass. They are few, but on `many-campaigns`
78 of 300 destinations were over 10% off late in an hour, most by 12% to 30%.

## How it ended

The cache now keeps each row's sums for the open bins. [That page](../open-sums.md) has the figures, and what is left.

**Tests:** `TheServersOfANewServiceHaveTheirRowsAfterEveryRound` and `VictimsOfEarlierHoursFollowTheirOwnScanner` in `src/cp/update/waiting_test.cc`, and those about early hosts in `src/cp/scenes/rows_and_ids_test.cc`.

## After 0.6.0

Two parts were left, and were listed as known issues.

**Changes that waited at a failure** reached their rows only at the next full refresh. They live in memory, and a lost member takes its part along, so the survivors cannot flush theirs either.
Now every recovery of a large model that is not exact marks its rows as owed (`src/cp/update/owed.h`). The first flush that has all files solves ports, sources and destinations from all cells, the faint ones included.
That needs nothing stored, so it also holds for a checkpoint, and for a second failure before that flush.
It costs three to six passes over all cells after each recovery, beside the rounds, which wait for it if the next flush is overdue. We have not timed that on a large tensor.
The test is `WhatANewTeamForgotReachesTheRowsAtItsFirstFlushWithAllCells`.

**Servers of services with no component** lagged. We built four parts of the [second attempt](../open-sums.md#the-rows-that-still-lag-a-second-attempt) again: weak destinations are restless, a full refresh of up to 20M cells ends by solving the hosts,
that solve keeps more faint peers, and its last step is a half one. They were not measured apart. The tests of the first two are `AWeakServerFollowsOneStrayCellInTheSameRound` and `AFullRefreshEndsBySolvingTheDestinations`.

These are wrong rows on `many-campaigns` at 5M cells, over 80 versions in a row. Each pair is one run before and one after, on a busy machine. Seed 9305 was run only after the choice.

| Seed | Destinations at worst | Their mean | Versions above 1% | Sources at worst | Flushes, us an entry |
|---|---|---|---|---|---|
| 301 | 3.3%; 1.2% | 0.70%; 0.02% | 24; 1 | 1.7%; 1.7% | 8.8; 8.3 |
| 9201 | 4.5%; 0.4% | 1.47%; 0.06% | 45; 0 | 1.0%; 1.3% | 14.2; 11.6 |
| 9305 | 6.1%; 0.5% | 2.16%; 0.03% | 43; 0 | 0.9%; 0.9% | 8.5; 9.0 |

**Still open:** the sources are no better, so 99% at every version is still missed. Solving the hosts in every flush, with more restless destinations and more faint peers, left 1.5% of them wrong at worst over 49 versions, as without it.
[Stepping all restless rows](model_tolerances.md) in each round left 1.7%. The expected failure is `test_99_percent_of_the_hosts_have_their_rows_at_every_version`.

## After 0.7.0

It is still open, and no fix was tried. The expected failure's stream had 2.4% of wrong sources at worst, and 0.7% of destinations.

Listing each version shows that solving more often cannot do. One solve ended with no row of either mode 6% off. Four rounds later, when it was joined, 0.7% of the sources were over 10% off, and five rounds after that 1.3%, though two more solves had begun.
The likely cause is that a light source's row is little but the entry of its one server, which moves against its column within a round. Following that takes the old cells of that server, so the round's cost and bytes would follow the tensor, which the method forbids.

**Larger tensors can be worse than we had said.** At 45M cells of `many-campaigns` (seed 6101), with no full refresh for an hour of the stream, up to 5.8% of the sources and 1.6% of the destinations were wrong. There all cells are read only once in 10% of growth.
On the standard stream of that size it was under 0.1% and 0.2%.

Rows that are owed after a failure are now solved by the hosts' own job, so no round waits for that pass.

## Two causes

Every earlier attempt counted wrong rows, and none asked how large they were. Listing them by energy, and beside their hosts' own cells, showed two kinds with nothing in common.
These are sources on `many-campaigns`, at the worst check of each kind. An error is the norm of what the row predicts wrongly.

| Kind | At 5M cells, seed 7131 | At 45M, seed 6101 | The row's share of its host's energy | Worst error, of the host's traffic |
|---|---|---|---|---|
| Strong rows | 28 of 36,000 | 229 of 96,000, and growing sixfold in each 2% of the stream | Up to 98% | 15% |
| Leaks | 378 | 1,753 | Under 0.7%, and 0.03% in the middle | 1.8% |

### Strong rows: a bug

We guessed at blended components, as this page had. But the component of the first such row had three servers and one port, and none of them had moved in the third digit.
The source had twelve cells, each with eight times the mean energy, and had just got three more. They waited for a flush, because **a burst was a count of cells**, with each taken to be a typical one.

A burst is now weighed by energy. That alone left one wrong strong row in seven checks, where there had been up to 22. Several batches come between flushes, so the share was also halved, to 4.5%, and then there was none: at 5M cells, and in six checks at 45M.

It costs what those cells' rows do. On the standard stream at 100M cells, bursts are now 1 to 2% of a batch, and a tenth to a half of what a quick round keeps. On `many-campaigns` rounds took 0.37 us an entry, and 0.38 before.
The test is `AHeavyCellOfAStrongSourceDoesNotWait`.

**A share of the energy was not enough either.** Checking every version of `classic` showed about 15 more wrong rows with each batch, up to 160 of 47,000, until the next flush.
Their sources had sent an hour at once, and a component told apart those that had yet to, in the open bin alone. A cell moves a row by the root of its share times its bin's entry in the time column, which there is 1 and not 0.35. So 2% of the energy made 15%.
A strong destination's verdict now says how much more its cells count, by the component that lies most in an open bin. A mean over its components only halved those series. With the largest, four series of 88 to 160 rows fell to 30 at most.
On the standard stream at 45M cells, rounds took 0.21 us for 0.20. The test is `NorDoLighterOnesToAComponentThatLiesInTheOpenBin`.

A burst is still judged within one batch. One host that trickles a tenth of its whole traffic between two flushes lags until the second. If many do, the flush counts them as surprises and nothing waits.

### Leaks: a limit

These are the clients and servers of services that have no component. A few stray cells tie such a server to some other component, with an entry of 0.003 to 0.04 of that column. Each client's row is then just that entry times its cells.
Solving the clients feeds the server, and solving the server feeds the clients, with a gain that is the ratio of the two patterns' energies. The weakest components are about as strong as the strongest patterns without one, so that gain is near 1, and the rows move by a fixed share in each turn.

**So no round can keep them within 10%, and neither does ALS.** With the stream stopped and all cells read, exact solves in turn found these many rows over 6% off:

| | Sources | Destinations | Sources again |
|---|---|---|---|
| 5M cells | 926 of 36,295 | 52 of 331 | 962 |
| 45M cells | 1,823 of 95,912 | 40 of 544 | 3,619 |

Only running such a pattern to its end would settle them, which is a refit, and the next stray cell starts it again. The fit does not depend on them: the largest such error of a source had under a tenth of the energy of one cell.

So we measured a second bound too: a row is within 10% of its least-squares value **or within 2% of the host's own traffic**. `fit_study --measure-rows` prints both shares.

| `many-campaigns`, at the worst check | Within 10%: sources, destinations | Within either bound |
|---|---|---|
| 5M cells, seed 7131, 60 checks | 98.7%, 98.2% | All |
| 45M cells, new seed 8802, 12 checks | 99.7%, 99.6% | All, to four digits |

On other streams at 5M cells, the worst of 20 checks had 99.7% of the sources within either bound on `classic` 78 and on `drift` 9103, and all on `standard` 9104. So had all destinations.

**What is left of strong rows** are short spikes on `classic`, where signed components that cancel each other swing in time within a flush, and the sample then has the hosts solved. They reached 0.5 to 1% of the sources in about one version of 40, and 2.2% once.
That is at a pace of 0.3% of the tensor for each version, and three versions for a flush.

**Wrong guess:** That a young service's rows needed its old cells. They needed only the new ones.

## Why it is still open

For some hours the manual promised the second bound, and the known issues lacked K8. But a weaker promise is no fix, and the spikes on `classic` miss that bound too. The aim is again 99% of the hosts within 10%, at every version.
`test_hosts_rows_keep_up_with_a_stream` has that as an expected failure, beside the passing case with both bounds.

These are that test's streams at 36b999da, at the worst of 60 checks, in one run each. The last two are trials on a slightly later commit.

| Stream | Within 10%: sources, destinations | Within either bound |
|---|---|---|
| `classic` 78 | 99.4%, 99.9% | 99.4%, all |
| `many-campaigns` 7131 | 98.6%, **90.9%** | All |
| The same, if every refresh ends by solving the hosts | 98.9%, 90.9% | All |
| The same, if at most 7% of the energy may expire with no sweep, and not 17% | 98.8%, 97.9% | All, 99.4% |

**The destinations are worse than the 98.2% above.** The first guess was the solve of the hosts that refreshes have lost since, and that was wrong. The run has one expiry with no sweep, of an eighth of the window, and without it the figure is back.
Those rows are all within the second bound, so they are leaks. The manual's 2.2% of sources is the worst spike on `classic`. The 5.8% at 45M cells came before bursts were weighed, and that seed was not run again at every version.

## Back to the level of 0.7.0

A new seed was worse still, and the expiry was only one of three causes. These are shares within 10% on the same stream, at the worst of 60 checks, and costs in microseconds an entry. Each is one run on a busy machine, and each row adds to the one before.

| `many-campaigns` | 7131: sources, destinations | Flushes, refreshes | New seed 40171 | Flushes, refreshes |
|---|---|---|---|---|
| As it was | 98.6%, 90.9% | 1.9, 1.5 | 99.3%, **80.5%** | 3.3, 1.3 |
| At most 7% expires with no sweep | 98.8%, 97.9% | 2.0, 2.0 | 99.0%, 93.9% | 2.5, 1.4 |
| A refresh of up to 20M cells ends by solving the hosts | 98.6%, 98.2% | 1.8, 2.1 | 98.0%, 96.6% | 2.1, 1.3 |
| **Once a solve has found many rows lagging, every flush solves them until the next sweep** | **99.3%, 99.0%** | 2.5, 1.8 | **99.1%, 98.7%** | 3.7, 1.5 |
| Not kept: such a model also stays suspect, so that flushes come sooner | 99.6%, 100% | 5.2, 2.6 | | |
| Release 0.7.0 | 99.3%, 98.9% | 3.9, 3.5 | 98.5%, 99.0% | 4.6, 2.8 |

- **The expiry** saved no sweep on these streams: each run had three full refreshes either way.
- **The solve after a refresh** had been dropped as needless, since a sweep ends with the hosts. But a sweep leaves out the faint sources, and those add up in a weak server's row. 14 of 253 were off right after the load. So the guess above was not wrong, only hidden by the expiry.
- **A sample of sources does not show lagging servers.** Nine servers of one service were off for several flushes. The standard stream's solves find no lag, so it does not pay for this.
- The design that was not kept halves the patience, which holds up a fast feed. It is one line: `solve_hosts` does not clear `is_suspect`.

It is still open. Seed 40171 misses 99%, and the standard stream, seed 40172, had 97.1% of its destinations at one check of 15. Above 20M cells only the first change applies.

## At any size

Every rule that stopped at 20M cells now holds at any size, so that limit and two other constants are gone. The one-line design above is in, with a condition: a model stays suspect until the next sweep once its *destinations* have lagged, or its sources twice in one solve.
A cluster no longer rests the hosts' job while rows lag.

These are the shares of sources and of destinations within 10% at the worst check, and then the flushes' microseconds an entry. Each is one run on a busy machine. The 45M cells are that stream at six times the size, with 20 checks.

| Design | 7131 | 40171 | 6101, at 45M cells | The standard stream, at 40M |
|---|---|---|---|---|
| As it was | 99.3%, 99.0%; 2.5 | 99.1%, 98.7%; 3.7 | 93.3%, 96.1%; 0.4 | 99.6%, 99.2%; 0.44 |
| Suspect after any lag | | 99.6%, 99.1%; 5.2 | 98.1%, 97.9%; 3.7 | 99.7%, 100%; 2.24 |
| Suspect until three solves find none | 99.0%, 98.2%; 3.0 | 99.2%, 97.4%; 4.3 | 98.2%, 98.5%; 2.3 | 99.8%, 100%; 1.39 |
| **Suspect after a lag beyond the first pass** | **99.6%, 100%;** 4.9 | **99.6%, 99.1%;** 5.0 | **99.4%, 98.7%;** 3.1 | **99.8%, 100%;** 0.76 |

The first design doubled the cost of the standard stream. There about 1% of the sources lag once between two sweeps, a sample sees it, and ten more solves then found nothing.

**The cost.** On that stream the model's whole work for an entry rose from 1.89 to 2.37 us. A refresh reads all cells twice more, to solve the hosts. At 45M cells of `many-campaigns` the work rose from 2.1 to 6.1 us, part of it for more looks and refreshes.

**What is left.** At 45M cells 1.3% of the destinations were off at one check, all within 2% of their own traffic. `test_hosts_rows_keep_up_with_a_stream` has that as an expected failure. A cluster also still cancels the hosts' job when a flush is overdue, so a feed that outruns a pass over all cells lets rows lag until it slows. We did not measure that.

The solve after a refresh has since become part of its last sweep, and a sample looks for leaks. [That page](../passes-of-a-refresh.md#what-stands-in-the-way) has newer figures, some of them worse.

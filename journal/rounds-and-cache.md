# Rounds and the cache

Figures come from `fit_study` on a busy 32-core AMD EPYC virtual machine, so times vary by a third.
A ratio is the exact fit over that of ALS continued from the same version.

Rounds now solve time first, and the cache has an explicit part for the open bins: see [open sums](open-sums.md).

## The starting point

A round solves only the rows that its batch names, against a cache of the old cells' MTTKRP. A
Python study had shown that this fits as well as solving all rows, over 1,440 batches with a refresh
at every 2% of growth. It had not checked the fit that a round *reports*, which must be within 0.005.

## The reported fit was off by 0.02

On the generator's streams, checking every version showed errors that grew through each hour and were
always too high. They reached 0.02 while the tensor held under ten hours. The estimate assumes that
the old residual is orthogonal to the round's change in the model, and two things broke that.

**Touched rows only ever grew.** As an hour's row grows, a source that has not yet sent anything in
that hour should shrink, and then recover when it sends. A round that touches only named rows makes
the recovery and skips the shrinking. Solving all rows would make every version as large as the model.
But the diagonal of that update is free: a round now finds the best scale for each column of the
untouched rows, from R x R products, and keeps it in `Summary::scales` (9171d33). This was not enough.
The guess was that it would cut the error to a quarter, and dense checks still found 0.02.

**Time first spread the batch over the wrong rows.** With spare rank, a refresh in mid-hour gives a
component to "the sources that have sent so far". The next round solved time first, which spread the
batch over all of the service's sources. The cache then held that spread as if it were data, and when
those sources did send, they were counted twice. Options, on 1.5 million entries and 200 checks:

| Round | `steady`: worst error | Worst ratio | `backfill`: worst error | Worst ratio |
|---|---|---|---|---|
| Time first | 0.0199 | 0.983 | 0.0139 | 0.986 |
| Time first, estimate corrected by the old residual at the changed cells | 0.0081 | 0.982 | 0.0043 | 0.989 |
| **Time last, unless the batch opens a bin** | 0.0034 | 0.992 | 0.0021 | 0.995 |
| Time last, with half that correction | 0.0058 | 0.993 | 0.0033 | 0.995 |

Time last improves the model, where the correction only improves the report. A new bin still needs
time first, or its row is zero and no other mode sees the batch. So a round first weighs its changes
against the model's energy in their bins, which costs one small sum (88e4149).

## Measuring every version found 0.010

Sampled checks had shown errors up to 0.0068. They missed the peaks, which come just before a refresh lands.
Measuring every version (`--measure-all`) with slow refreshes gave 0.0088 on `backfill`, 0.0103 at rank 64,
and 0.0057 on the standard stream. Small batches were worst, and the error was nearly always too high.

Splitting it by mode and component put most of it in the source mode, in components that live largely in the
open hour. The cache forgets which of that hour's cells have come. Where the model awaits a cell the residual
is negative, and the step is positive just there, so the two are not orthogonal.

| Option | Result on the tuning streams |
|---|---|
| Carry the untouched rows' shortfall forward, as R x R products | Explains one bad case. Worst error still 0.0087 |
| The same, supposing that touched rows had sent nothing, and likewise for time | 0.0045, with several more matrices in the summary |
| Only close the gate, on growth | The error is 0.01-0.12 of the growth, so a safe limit would hold up ordinary streams (not built) |
| Measure exactly between refreshes | Errors peak during a refresh, so it needs a second background job or a stall of a whole pass (not built) |
| **Take off 0.07 of each step's energy and 0.22 of what it seems to take off the residual, and gate on the sum** | 0.0027 |

The two shares are a minimax fit over 19 streams. They put the estimate in the middle of its range, so the
correction is also about the largest error that can remain, and the gate can watch it. A first step from an exact
model counts less, or catching up after a refresh would close the gate by itself. On other seeds:

| Stream, in batches of 1,500-2,000 with slow refreshes | Worst error before | After | Full refreshes before | After |
|---|---|---|---|---|
| `standard` | 0.0048 | 0.0023 | 151 | 152 |
| `steady` | 0.0058 | 0.0027 | 148 | 151 |
| `shifting-heavy-hosts` | 0.0054 | 0.0031 | 133 | 134 |
| `backfill` | 0.0058 | 0.0025 | 174 | 177 |
| `backfill`, rank 64 | 0.0067 | 0.0029 | 113 | 114 |

Of 24 more short streams at ranks 32 to 128, all were within 0.0031 but one of raw counts, at 0.0043 too *low*.
There a round errs either way, so counts get 1.5 times the uncertainty; eight such streams then stayed within
0.0029. Three nodes loaded 185 million entries of the standard stream at 1.11 million a second before, and 1.10 after.

## Factored or explicit

The factored cache is the previous rows and R x R products: it costs no memory, and moves with the
rows. After a converged refresh it matches a direct MTTKRP within 3e-4 (`cache_test.cc`). An explicit
cache also keeps each row's true MTTKRP, so it is exact after a single sweep. It was built as each
row's excess over the factored form, used up when the row is next solved (79ac2db, removed in c9478dd).
Three million entries in batches of 5,000, 40 checks:

| Stream | Cache | Ratio, worst / median | Worst error | Rounds, us an entry | Full refreshes |
|---|---|---|---|---|---|
| `standard` | factored | 0.990 / 0.999 | 0.0043 | 0.70 | 4.65 |
| | explicit | 0.990 / 0.998 | 0.0051 | 1.10 | 6.05 |
| `many-campaigns` | factored | 0.993 / 1.000 | 0.0006 | 0.74 | 5.16 |
| | explicit | 0.988 / 1.000 | 0.0009 | 1.13 | 6.99 |

The explicit cache is no more accurate. The excess left by the last sweep is small beside what builds
up during an open bin, which neither form sees. It costs 55% more a round, four more passes a refresh
and a second set of rows, so the factored form stays.

## A round in 0.6.0

### Rounds

With P the previous factors, A the new ones, and `*` the elementwise product over the other modes, each mode n is solved in turn:

    A_n (* A_k'A_k) = P_n (* P_k'A_k) + MTTKRP_n(changes; A)

The first term on the right is the *cache*: the old cells' MTTKRP, in factored form. Only the rows that the batch names are solved, and the others share one scale for each column.

That form takes a row's cells to be spread over time as its component is, which is false of a host that is new or has left. So for the time bins that are filling, the cache also keeps each row's own sums.
A new host thus gets its row in the same round, and one that comes before its peers follows them as they come.

Every label has a row. Entries with an energy below 1e-8 are zeros, and so are those below both 0.01 and 1e-4 of the row's largest.

A version's fit is exact just after a full refresh, and is otherwise estimated. The version says which.

### Changes that wait

A round costs by the row, and one batch hardly moves an established row. So from a million cells on, changes wait for one large round, a *flush*.
Meanwhile a round solves only time, from a sample, and the rows that are new or that the last flush expects to move much.

Where a component blends two patterns, their hosts' rows stray. Flushes and full refreshes test for that, and then solve the hosts from all cells. Above 20 million cells, a flush does so once in 10% of growth at most.

Waiting changes are in the version's cells, and count in its fit. Only established rows lag, for 5 minutes at most. After a restart or a change of workers, what waited reaches them at the next full refresh.

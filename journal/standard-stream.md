# The standard stream

## The problem

Every speed figure and most fit figures rest on one generated stream, so it must not be easy, and it must
be checkable. It has to do three things that pull apart:

- Reach 30 billion nonzeros from hundreds of generators that share nothing.
- Have a best fit between 0.25 and 0.9 at every size and moment. A generator that samples cells thinly from
  dense factors has a best fit near zero, and then "within 2%" means nothing.
- Say how many cells a prefix has, so that a cluster's count can be checked without storing the cells.

The first answer is now the scenario `classic`, and the next three sections are about it. [The second](#the-second-stream) kept its
way of counting and replaced its traffic.

## Cells are numbered, not sampled

The study's generator draws each entry from Zipf factors. How densely that fills a block depends on the
stream's size, and so does the fit. Its cell count could only be estimated: a HyperLogLog is off by some
tenths of a percent, which at 30 billion hides thousands of lost batches. Neither was built at scale.

Here each campaign maps the numbers 0, 1, 2... to distinct cells of an hour, and campaigns share no cells. An
entry either takes the next number or repeats an earlier one, on a fixed even schedule. So any batch can be
made alone, and the cell count of any prefix is a sum of a few hundred terms. A test compares it with a
hash set after every batch, in all scenarios. At 2.4G entries a census of one cell in 48 gave 1,627.9M
against the formula's 1,627.7M.

Noise must be skewed and still never draw a cell twice. A source's j-th cell takes its destination from the
j-th of disjoint strata, which are narrow among the popular destinations.

A block is filled source by source. Filled in random order, a first hour that is a tenth done would be a
block of density 0.1, of which rank 1 explains a tenth. This way the planted fit is 0.59 from the first
hundredth of an hour, and is lowest, 0.45, halfway through the second hour. The cost is that a batch names fewer
distinct clients of a service than a random order would. Entries are shuffled within each batch, so no
sort gets its work done for it.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| For 2 of 3 seeds, some hour had only 1% or 5% of its sources new | Services were sized independently, and an unlucky sum crowded out the visitors | Smaller shares still failed 1 seed in 20. Sizes now come from a low-discrepancy sequence, so their sum barely varies (54e6b07) |
| 1 of 12 beacons got a component at rank 32, in streams of 1M to 2M entries | A beacon of three sources is three cells an hour at any size | Two of the four are botnets with 0.1% of the cells. The other two stay, as the faint patterns that the product misses |
| The demo found none of its 8 scans | Clients who joined a service, a fifth of its size, made a second component that outweighed every scan. The engine also spent components on pairs that cancelled | Joiners are a sixteenth, and scans are longer and stronger (bae3243). The demo then found 7 of 8. That tuned the stream to be findable, so recall on it says little about real scans |
| 8M entries/s from a few multiplications an entry | The guess was the shuffle of five columns, and rewriting it gained nothing. It was glibc returning each batch's memory to the kernel | 25M entries/s once the heap is kept. The binary links jemalloc |

## What the classic stream does not have

Hours are all the same size, where real traffic has fewer flows at night; only the counts are diurnal.
Campaigns start on the hour. Noise rarely uses the same source, destination and port in two hours, except for
popular destinations. Real logs are the check on all of these.

## The second stream

The classic stream was kind in four ways, and a design that seals hours and computes on strong rows would have been tuned to each:
blocks filled source by source, runs of addresses with a port that follows from the destination, 26 disjoint campaigns under a rank of 32,
and attacks that grew with the tensor. It also could not run on: its hosts were sized by its total length.

| | Classic | Standard | An earlier throwaway stream with these properties |
|---|---|---|---|
| Mixing: pairs of source and port in an hour's first tenth, over a random tenth's | 0.55 | 1.01 | |
| Two cells of a destination share a port | 99% | 13% | |
| Fit at rank 32 | 0.46 | 0.337 | 0.28 |
| Cells whose three rows each have an entry of energy over 0.01 | 46% | 37.6% | 31% |
| Fibres of that core, for each cell | 0.068 | 0.073 | 0.084 |
| Bytes a cell of a closed hour, as delta columns with zstd | 1.5 | 2.84 | 3.6 |
| Million entries a second from one core | 17-25 | 10 | |

The standard column's middle four rows are of 8 hours and 53.6M cells, seed 7, with the factors of 0.3.0. Those rows of the other columns
were taken earlier with the same prototypes, at 272M and 107M cells. So the new stream folds and codes somewhat better than the throwaway one,
and its core is larger. Its 2.84 bytes are at the low end of real logs, which took 2.8 to 3.1. It was not tuned to match either.

### Keeping the count exact

- **Random order.** A cell's number goes through a permutation of its block: three rounds of multiply and shift, repeated while the result
  is too large. A service sends the first 80-98% of that permutation, which also picks who is absent in each hour.
- **Shared cells.** Two overlapping services share a corner of their blocks. The earlier one sends it, with the sum of both values, and the
  later one numbers its block without it. Cutting all blocks into disjoint rectangles would allow any overlap, but about triples the lanes that
  each batch must be split over; it was not built. So a cell has at most two services, although a client has any number.
- **Chatter that meets services.** Servers are among chatter's destinations. A table holds each server's port, and chatter that draws it
  moves 10,000 ports up.
- **Late rows** are the last numbers of each campaign's own hour, sent later, with repeats of any earlier cell. So they fall in strong blocks
  too. The classic stream had separate late sensors and an echo. Raising the share to 36% gave `deep-backfill` with no other code.
- **New hosts in known patterns.** A place among the residents gets a new address every 100 hours, at its own phase. Sliding the window of
  residents instead would have replaced a small community within hours.
- **Retention.** Each lane belongs to one bin, so a window's cells are a sum over lanes. An expired bin's digest needs its entries again:
  about ten minutes of one core for an hour of the full load, by extrapolation, and the audit uses up to eight.

### What went wrong

The first version (6c9b47e) had a random order of cells and still mixed at only 0.81. Repeats came at a steady rate from the hour's start, so
a third of the first entries hit the few cells already made, which a cache would have enjoyed. In a shuffled list, a cell with two entries has
both in the first share t with chance t squared. Letting repeats follow that curve gave 1.01 (6f4b684), and the count stays a formula. It was
found only because the census measures order against a random sample, and does not trust the construction.

The census first counted neighbours among all hosts, and called the new stream less scattered than the old, 18% against 6%. Those were the
victims of the /16 sweeps. It now counts sources.

### Release 0.3.0 on it

`tidecp bench --quick --server OLD`, with 51M nonzeros, 8 hours kept and 400 readers. The machine had 32 cores and was busy, so these
show proportions and are no baseline. The first and third runs came before the change to repeats.

| Nodes x threads | Rate | Load average | Entries/s a core | p99, s | Peak memory, bytes a nonzero | Peak disk | Traffic, bytes an entry |
|---|---|---|---|---|---|---|---|
| 1 x 5 | 1M | 16-17 | 147,000 | 4.1 | 72 | 14.7 | |
| 1 x 5 | 1M | 29-37 | 227,000 | 12.3 | 58 | 16.7 | |
| 3 x 2 | 500k | 17 at its start | 103,000 | 7.6 | | | |
| 3 x 2 | 500k | 35-37 | 98,000 | 6.6 | 81 | 20.9 | 228 |

The second run looks the most efficient because it was starved: it made 31 versions and 10 refreshes, against 72 and 17. So entries for each
core mean nothing without the freshness beside them.

`perf record -e cpu-clock` over the timed load of the second and fourth runs. Symbols are grouped by name, without call graphs, so a routine
that two stages share is not split between them. Shares are sums of rounded figures.

| Stage | One node, 4.4 us an entry | Three nodes, 10.2 us |
|---|---|---|
| Arithmetic of rounds and refreshes | 19% | 19% |
| Decoding runs, for refreshes, merges and lookups | 8% | 7% |
| Merging, renumbering and packing runs | 19% | 14% |
| Looking up and storing cells | 10% | 6% |
| Row layers and backups | 9% | 11% |
| Digests of cells | 4% | 2% |
| HTTP, routing, compression and checksums | 4% | 3% |
| Dropping expired cells | 0.5% | 0.5% |
| The kernel; on one node, half of it clears new pages | 19% | 25% |
| libc and the allocator | 5% | 6% |
| Other | 4% | 6% |

### What it still lacks

Hours are all the same size, and services and attacks start on a bin's edge. Chatter has no memory from hour to hour. Scanners do nothing else.
A service's clients differ in their counts, but not in how many of its servers they call. The spoofed sources are all IPv6, because the
reserved IPv4 networks are too small for them at the full load.

## The census at each size

`build/generator_census ENTRIES HOURS SCENARIO` reads a whole stream and measures it. With seed 1:

| | Required | 20M entries, 24 hours | 77.6M, 8 hours | 3.2G, 8 hours | `classic`, 20M |
|---|---|---|---|---|---|
| Nonzeros | | 14.0M | 54.1M | 2.26G | 13.6M |
| Hosts | A million, and 1 for 1,500 nonzeros | 1.25M | 1.25M | 1.79M | 1.07M |
| Nonzeros of the top 3 sources | 5% | 5.9% | 5.9% | 5.9% | 5.8% |
| New sources in an hour | 15% | 15.0% | 15.0% | 15.0% | 15.0% |
| Entries that repeat a cell | At most half | 30% | 30% | 30% | 32% |
| Late entries | 1% | 0.94% | 0.78% | 0.78% | 1.01% |
| Sources whose next address is a host too | Few | 0.4% | 0.4% | 0.5% | 12.9% |
| Two cells of a destination share a port | Seldom | 13% | 13% | 14% | 99% |
| Sources and ports in an hour's first tenth, over those in a random tenth | 1 | 1.01 | 1.01 | 1.00 | 0.55 |

Late entries reach their full share only from the sixth hour. With 50M nonzeros in 8 hours the fit at rank 32 is 0.33 to 0.34. It is below
0.25 for much of a stream's very first hour, when every block is still sparse. At a million entries an hour, 8 hours have 870,000
hosts, which is too few for speed figures; at 2.5M they have 1.2M. 5.4G entries an hour make over 3.7G cells. One core makes 10 million entries a second
(`build/generator_speed`, on a busy AMD EPYC).

## The streams in 0.6.0

### The standard stream

Flows come in random order within each hour. Addresses are scattered over private and reserved networks, and an eighth are IPv6.
Half of an hour's sources are *residents*, of whom 0.75% an hour are replaced by a new address in the same role. The others are *guests*,
who stay about three hours. 1% of the entries are 1, 2 or 5 hours late, and both add cells and repeat old ones.

| Kind | Count | Share of cells | Shape |
|---|---|---|---|
| Service | 300 | 52% | A community of residents calls 80-98% of its servers each hour, on one port. The size of the i-th is in proportion to 1/(i+3), so no rank is the right one. Three in four overlap another in clients, servers and cells. The others are replaced every 24 hours, so about three start each hour |
| Proxy | 11 | 7% | One source, with chatter's destinations and ports. Three have 2% of the cells each |
| Poller | Up to 50 | Fixed | Benign, and as regular as a beacon: 4 `monitor`s of 30 to 1,000 servers, 6 `fleet`s of 100 to 3,200 hosts, and 40 `lone` groups of 1 to 4 hosts, whose server also gets chatter |
| Attack | 8 in each 8 hours | Fixed | See below |
| Chatter | | The rest | Residents of very unequal appetite, and guests, call skewed destinations, servers among them. The port is drawn independently |

| Attack | Kind | Shape |
|---|---|---|
| `1000-ports`, `all-ports` | `port_scan` | 1,000 or 65,535 ports of one victim, in an hour |
| `40-ports-an-hour` | `port_scan` | For 12 hours |
| `sweep-24`, `sweep-16` | `host_scan` | One port of every address of a /24 or a /16, in an hour |
| `steady`, `jittered` | `beacon` | A resident calls every 5 minutes for 12 hours, exactly or with 50% jitter |
| `botnet` | `beacon` | 50 residents do so, to one destination |

A small stream has fewer services, and goes without any attack that would take a tenth of an hour's entries, or poller that would
take about a hundredth. All eight attacks need 660,000 entries an hour.

### Other scenarios

| Scenario | Differs by |
|---|---|
| `drift` | Each service swaps 5% of its clients every hour, and passing ones last 6 hours |
| `hot-destination` | One destination has half of the entries, from all residents on many ports |
| `spoofed-flood` | Half of the entries each come from an IPv6 source that is never seen again |
| `deep-backfill` | 36% of the entries of services and residents arrive 2 to 6 hours late |
| `five-minute-bins` | Time moves in bins of 300 s. Start the cluster with `--bin-seconds 300` |
| `hunt` | Each day has 46 more attacks: shared, moving and slow beacons, scans of the web's ports and distributed scans. Harmless `poller`s look like them: resolvers, agents, daily audits, a crawler and others. All need 400,000 entries an hour |

`classic` is an easier stream, which was the standard up to release 0.3.0. Its 26 campaigns share no cell and grow with the stream, each hour fills
source by source, and the best fit is 0.45 to 0.6 from the first batch on. That suits demos and small tests, and flatters speed. It takes
up to 4G entries an hour, 100G in all, and 1,000 hours. These are its variants:

| Scenario | Differs from `classic` by |
|---|---|
| `steady` | Every campaign runs from start to end, and the heavy hosts stay the same |
| `many-campaigns` | 146 planted campaigns, 134 of which start late |
| `shifting-heavy-hosts` | Two hosts with 10% of the cells each, replaced every 3 hours |
| `backfill` | From mid-stream, about a third of the cells are 12 hours old, from services not seen before |
| `one-off-flood` | For 6 hours, about 40% of the cells each come from a source that is never seen again |

### Measured

`build/generator_census 3200000000 8 standard` reads a whole stream of 3.2 billion entries in 8 hours, and counts:

| Property | Aim | Measured |
|---|---|---|
| Nonzeros | | 2.26 billion |
| Hosts | A million, and 1 for 1,500 nonzeros | 1.79 million |
| Nonzeros of the top 3 sources | 5% | 5.9% |
| New sources in an hour | 15% | 15.0% |
| Entries that repeat a cell | At most half | 30% |
| Late entries | 1% | 0.78%, since they reach their full share only from the sixth hour |
| Sources whose next address is a host too | Few | 0.5% |
| Two cells of a destination share a port | Seldom | 14% |

The fit at rank 32 is about 0.33, and below 0.25 for much of a stream's first hour. A stream of under 20M entries has too few hosts for speed figures.
[The census above](#the-census-at-each-size) has other sizes, and the generator's own speed.

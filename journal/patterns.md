# Patterns of what is new

## The problem

Analysts read the factors to spot attacks, but none of 68 planted attacks had a dense component at rank 32 or 128. Attacks with no rule showed nowhere. A throwaway prototype on one process had shown that a tail of sparse components works: join each hour to the last day's fibres, count the new ones under six keys, and let the most surprising key claim them. It kept 16 bytes a fibre, had all cells in one array, and could not fail.

The product had to do that on a team, through failures and moves, within a tenth more memory, and at a cost that follows what is new.

## How a fibre is known to be new

| Option | Cost | Verdict |
|---|---|---|
| The [full survey's pass](one-pass-surveys.md), which sees each fibre's first bin | 60 to 95 ns for each *stored* cell, and it would have to run every four minutes | It follows the window, and cannot see beyond it |
| A merge join of the new hour with the sealed ones | Each hour decodes 24, at 13 to 19 ns a cell | The same |
| A table of fibres on disk | 13% of the disk | Rejected earlier |
| Bloom filters in four generations | About 1.0 byte a cell, with no age and no level | Needs a second table anyway |
| **Two tables of fingerprints** (`novelty/fibre_memory.h`) | 1.8 bytes a cell for a day, and two misses that are fetched ahead | Built |

The first four were worked out, not built. Nearly all fibres are light and come once, so they get 11 bits of hash and 5 of the hour. The others get four bytes, with their peak and their sightings. Each line is in order of recency, so a full table forgets its oldest hours, and a flood cannot evict the regular fibres. About one birth in a hundred is taken for a second sighting, so a burst also claims those.

The memory is by tile, and is soft: a tile that arrives, and a new attempt, learn it again from the cells. All that must last is in the ledger: the patterns, and the cells that each judged hour had. So there is no checkpoint, and backups needed nothing.

## How a team judges

The design had summed sketches for the destinations' keys. Their size follows the whole cluster's births, and every worker would get all of it. Instead each fibre becomes one 64-bit word (`novelty/target.h`) that goes to the judge of its /16. Equal words are merged first, so a destination with half of all cells costs its judge nothing. One sort then groups them by network, host and port. Settled fibres send words too, so a host's usual callers and their levels need no state at all.

A factor is the sum over the 256 labels with the least hashes. That gives the labels, their count and their likeness from one structure, and it does not depend on how the cells were divided. With integer weights, teams of 1, 2, 3 and 9 give equal patterns in the tests. On large tensors they differ by the memory's mistakes.

Peeling takes one round: each fibre goes to its first candidate, and each candidate is scored again by what it got.

## What changed the answers

`pattern_study 16000000 48 1 SEED`, on seeds 1 to 4, which were used for tuning. The attacks with no rule and the harmless novelty were written without sight of the method. The first row was measured before I read them, and every later row is tuned to their kinds.

| Step | Attacks in the first 1,000 | With no rule | In the first 20 |
|---|---|---|---|
| The prototype's merge: alike in any two modes (seed 1, 10M entries) | 71 of 83 | 10 of 20 | 13 |
| Merge only cells of a size, and other sources only if they follow closely (three seeds) | 82% | 40 of 60 | 13.7 |
| A network counts each host once; outliers claim first; a lower bar; a single fibre brings its earlier surprise | 88% | 64 of 80 | 13.0 |
| New hosts' calls to known services are no burst; a routine holds only at its hour; a heavy regular is news once | 99% | 77 of 80 | 13.5 |
| Dense blocks of sources and destinations are one shape, at half the score | 98% | 75 of 80 | 15.3 |

The rows bundle changes, and those of one row were not measured apart.

- **"Alike in two modes" was the worst mistake.** A flood, a lone flooder and yesterday's visitors all have one server and port. They became one pattern that was nobody's: 0 of 10 attacks from outside on the office's servers were found.
- **Stricter merging first lost the slow beacons,** 17 of 18. The list filled up, and a beacon's first sighting had 4 nats, so it was evicted before its second.
- **A quarter of the list was new workstations,** one pattern for each service port that they used. The judges now name the 8,192 services with the most settled callers.
- **Ranking patterns whose fibres stay as "settled in"** hid moving beacons, and gained nothing once services were known. It was removed.
- **A score by the logarithm of the surprise** changed the first 20 by nothing, and was removed.
- **Dropping tiny first hours as strays** took three quiet hours before a flood for strays too. Steady hours now count.

## Results

The figures on new seeds are in [the manual](../docs/patterns.md#accuracy-and-cost). At half that density, seeds 911 to 913 gave 95%, 90% and 14.3 before the last row above.

The real logs are small, and have scans all day:

- **One host, 72 hours:** 164 patterns, of which 148 meet a finding. The first 13 are port scans, but for a burst of 610 sources on port 80. A burst of 43 sources on port 22 is 16th. The stated beacon has no pattern, as it runs from the first hour.
- **Three hosts:** 47 patterns, of which 35 meet a finding. Neither labelled scanner has one of its own. Both begin in the first hour. On the third host, whose log begins a day later, all that the internet sends it is one new pattern.

So on those logs patterns add nothing to the rules. Counts of new fibres were not run on them.

## Cost

All of these ran at a load of 50 to 150 on 32 cores, once each. The target was 150 ns an entry.

| | ns an entry |
|---|---|
| `pattern_study 60000000 30 1 1 standard`, the first version | 390 |
| Fetching the memory's lines 12 fibres ahead, and not 256 at once, with the changes of method above. The join's own share fell from 22% to 7% | 305 |
| No sort for a sealed hour, and targets kept for the claims. Lost in the noise of a doubled load | 325 |
| `pattern_study 90000000 5 1 1 standard`, with large hours | 229 |
| A node, `bench/stages.py` with `--window 30M --nodes 1 --threads 4` | 289 |
| The same once a lagging expiry no longer rebuilt the memory, which fell from 86 to 18 | 245 |

The surveys took 425 to 461 in the last two runs. Their feed was too fast for four cores, so they say nothing of freshness, and no run compared that with and without patterns.

**Memory was first 5 bytes a nonzero** at 100M cells in 8 hours. The tables were sized for a day whatever the window, and every anchor with three births got 48 bytes. Now they follow the window, and an anchor is kept only if it is well above its prior. By the sizes, that leaves 3 bytes and 2 more during a pass at 8 hours, and about 2.6 in all at 24. The heap was not measured again.

The two sets of seeds in the manual differ by builds too: that change of memory landed while the earlier set ran.

### Less memory, and fewer sorts

`pattern_study 100000000 8 1 5 standard` has 8.6M cells an hour, and prints the heap. Times on the shared machine swung by more than these steps gave, so the shares are from profiles.

| Step | Memory | Time |
|---|---|---|
| An anchor's rate takes 8 bytes, and its bursts lie in a second table | 179 MB kept became 163 | None. I had expected a half: the misses stayed |
| A source's births are not sorted, since a host's fibres adjoin | | 3 ns an entry less |
| Equal words meet in a table, in place of a sort | | 10 ns **more** at first, for a miss that nothing overlapped. Even once 256 are fetched together |
| A young fibre keeps 8 bytes, and its host's key is read again for the claims | A pass's 198 MB became 151 | 5 to 10 ns more |
| Counts are kept in pieces of 4,096 | 108 MB became 95, at half the size | |
| All threads add to one sum for each anchor | It had grown with the threads | Not measured apart |
| Words travel sorted, as distances | | 4.0 bytes sent for an entry became 2.7, on four workers |

On a node with 16 threads, side by side with `--window 50M --timed-hours 4 --rate 400k`, all but the last took the search from 261 ns an entry to 206. Both builds placed the attacks of four new seeds alike.

**With 4 threads they gained no time:** both builds took 243 ns, side by side with `--window 30M --rate 600k --seed 8841`. So the target of 150 is missed, and the gain is in memory and on many threads.

A search that a fast feed sets off could skip the open hour, which is about a third of what it reads. That would only make patterns later, and gain nothing at a real pace, so it was left. The table of recurring fibres is probably half empty on this stream, but its need is known only once it is filled, and shrinking it takes a reading of the window.

## What stands in the way

**The open hour is judged whole every four minutes.** It stays open for 75 minutes, so at a real feed's pace each cell is read about twelve times, and a fast feed reads it little more than once. That is about 0.3% of a core on a node of the target cluster, by these figures, and it still does not follow the window. Reading only the runs with newer stamps would leave about three readings. I did not build it: a slice has a fifteenth of each host's usual callers, so single fibres would stand out falsely, and an attack that is slow for a slice would wait for the hour's end.

**One reading is flat.** Of 290 ns an entry in a profile under load, reading and translating took about 55, keys 40, the memory 30, sorting and judging 75, claims 35, and the first day's one rebuild 45. The prototype's 95 to 190 ns a cell had no decoding and no keys.

**Rates are per anchor, so they follow the hosts:** 1.75 million anchors and 28 MB at 12M cells an hour.

**A root holds every sighting of an hour,** up to 4,096 blocks for each site. That was not tried beyond nine members.

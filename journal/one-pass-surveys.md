# One pass for a full survey

## The problem

At a real feed's pace, full surveys were 40% of a node's time, and at 90 billion nonzeros none had been seen to end. A profile of `survey_bench 100000000 8 1` gave 382 ns a cell on a busy machine:

| Part | ns a cell |
|---|---|
| Reading the suspects of scans again | 118 |
| Reading, translating and sorting cells into fibres | 95 |
| Clues of distributed scans and moving beacons, with a copy of every fibre | 62 |
| Timers and strangers | 50 |
| The screen, with a hash map of ports | 27 |

Two caps also changed answers, and nothing said so: 65,536 nominees of a source, and 8,192 addresses of a moving beacon.

## Why an hour is still read more than once

The plan was to join each closed hour once into a table of fibres. A prototype did that in 20 ns an entry, with 16 bytes a fibre and no rules. It was not built, for three reasons.

**The table does not fit in a tenth.** A call every four hours, or one port an hour, leaves nothing in one hour that noise does not. So every fibre has to be kept for the whole window. I packed the fibres of a day of the standard stream (48M entries, seed 31) with the sealed files' own encoder:

| | Count | Bytes | Bytes a cell |
|---|---|---|---|
| The 24 sealed files | 33.2M cells | 212 MB | 6.4 |
| Their fibres, with total flows and no bins | 17.4M | 65 MB | 2.0 |

That is 31% of the files, and 13% of the 15 bytes that a node had on its disk for each nonzero. Timers need the counts of each bin on top. The table is also written anew each hour, so two of them exist at the peak.

**Sums of hourly summaries bound nothing.** A source's widest host has 1 or 2 ports in each hour, so 24 hours bound it by 24 to 48, and the rule's bar is 20. The same holds for a network's 8 hosts. Nearly every source would be a candidate. This was worked out, not measured.

**The table needs a fast pass anyway,** to be rebuilt after each move, failure and restart.

A cheaper idea was also left unbuilt: one pass for each bin, and between those a join of only the new cells. That still decodes one column of the window. I estimate 2.5 times less work for a node under 450M cells. A node with 1.4 billion rests 47 minutes between passes, and would gain nothing.

## What was built

1. **A hash join in place of the sort** (`survey/fibre_joiner.cc`). The cells of one source come from all files at once, and a table that stays in the cache joins them. Every reader of fibres uses it.
2. **One summary of a source, its outline** (`survey/outline.cc`). It has the light fibres of each port by their first count, and the leading hosts and networks. It replaces three sets of votes, and the copies of fibres. Small and large sources now get their shares in the same way.
3. **A tighter bound on scattered scans.** Only 16 uneven ports count together. The old screen took 64, which made every busy client a suspect.
4. **No keys in the pass.** A host's key took up to two cache misses and a branch. Two bytes of hashes of its networks now lie beside its count of strangers, and are fetched during the join.
5. **A wide source is read once** for its outline, nominees and addresses. A second counter for each bin lets the nominees' bar be 64 in place of 32.
6. **Caps cost time.** If a source has too many nominees, its fibres are dealt out by block in turns, and each worker finds the wide aims of its blocks exactly. Addresses are kept by port, and reach the root in turns.
7. **A destination is read once** by the survey of beacons, which keeps its steady callers.
8. **Busy hosts have two generations** of half a window, and a bit for those that are busy for good. The pre-filter runs on all threads.

## Results

`survey_bench 100000000 8 W` against 11751a25, side by side on two cores, twice. The load was 60 to 90 on 32 cores, so all times are high.

| | Before, 1 worker | Now | Before, 9 workers | Now |
|---|---|---|---|---|
| A full survey, ns a cell | 283, 307 | 84, 121 | 296, 283 | 139, 120 |
| The same after 100 entries | 36, 38 | 11, 13 | 13, 14 | 9, 9 |
| Quick surveys, ns an entry | 69, 87 | 37, 51 | 86, 76 | 55, 55 |
| Surveys of beacons, ns an entry | 21, 25 | 19, 27 | 60, 44 | 47, 37 |

That benchmark expires nothing, so the generations are not in its figures. In an earlier study of 0.7.0, turning off the recount at each expiry took quick surveys from 222 ns to 93.

`bench/stages.py` with `--window 30M --real-pace --seconds 180 --nodes 1 --threads 2 --readers 10`, once, both builds at the same time on three cores:

| | Before | Now |
|---|---|---|
| Cores that surveys kept busy | 0.30 | 0.12 |
| All busy cores, with other changes | 0.47 | 0.26 |

So surveys are still half of that node's time. Its batches came 6 s apart, so pauses will have set off most of its full surveys.
A whole turn of a 60M window took 406 ns an entry in surveys: 271 for full ones, 101 for quick ones and 25 for beacons. That run was starved and lasted 297 s, so the clock brought extra passes. Nearly half of the quick surveys' time went to counting scans, which does not grow with the tensor. The old build was not run beside it.

What each step gained can be read only from profiles, which were taken under different loads. Steps 1 to 3 together took one worker from 341 to 141 ns a cell. Step 3 removed the 69 ns of `SourceCounter::count`, and the join takes 32 where the sort and the old joiner took 65. Step 4 took the join from 32 to 18. Step 5 gained nothing that I could measure: a wide source still costs 500 ns a cell.

The largest proxy of a stream of 3 billion entries, on four workers, took 20.8 s against 31.6, and 0.5 s against 13.5 after 100 entries. That of 9 billion has too many nominees. It took 91 s, half of that for dealing out its 124M cells, and sent 425 MB. The old build was not timed beside it.

On `hunt` with 3M entries, both builds listed the same 326 findings on one node, and 328 on three. Each sometimes also holds the generator's web proxy as a `client`, depending on when its quick surveys fall.

## What failed

- **Busy hosts from the full survey's own pass,** handed to the quick surveys. Expired clients then hid a scan until the next full survey, which `Escalation.ExpiredClientsHideNoScan` caught. Marking them in the pass also cost 9 ns a cell on one worker and 30 on nine. And addresses could be chosen only after the pass, so their sources were read again: 24 ns on nine.
- **Misra-Gries votes for only the fibres that stand out.** I saw before it ran that a key can then be lost: the slack of the other fibres and the evictions add up. A port that stands out votes with all of its fibres.
- **I expected 26 ns a cell.** I had priced a cache miss that is fetched ahead at 4 ns. Translating a file's numbers alone takes 13 to 19 ns a cell here.

**Forgetting a generation gave false scans.** I had argued that a quarter of the window's callers is what a worker of four sees anyway. But that is a sample of sources, and this is a span of time: a service that was in use only in the older half lost all of its callers, and its next client was a scattered scan (`BusyHosts.ClientsCountUntilTheyExpireAndNoLonger`). Now the old generation only fades. A host that is busy with it and not without is counted as maybe busy. If such hosts would decide a scan, the worker counts its store anew, at most once for each expiry and surveyor. That takes 4 more bytes for each destination. How often it happens on a real feed was not measured.

**The root's oldest bin is not the window's.** With one cell in that bin, on another node, an attack in its probe's bin went uncounted (399 flows for 1,300). The workers now agree on the least.

**A call that is heavy from the start may hide no probe.** A scanner tried 100 ports of one host and 500 of another, and its heavy use of port 443 of the first was counted as an attack. Now such a call counts only if its victim got most of the scan's ports.

A store under 5M cells is counted anew at each expiry, since a small site's servers may have no callers at night.

## The door for sparse patterns

`Census::Pass::read_narrow` and the visitor of `add_shared` see every fibre of the worker once, in a `Bundle`, with its beats in order of time. A fibre is a birth, young or old by `beats.front().bin`, so no table has to be kept. Counts by source fit beside `Screen`, and those by destination beside `CallerCounter::Host`.
The pass runs only as often as full surveys do. Patterns that must show within five minutes need a shorter rest, or can read the sources of the open bin with `FibreReader::read`.

## What stands in the way

The target was 30 ns an entry, and a pass takes 60 to 95. Its profile is flat. Of 170 ns a cell under load, reading and translating took 30, the join 30, timers 24, the outline 17, and the 7% of cells in wide sources 37. In those, over a quarter goes to the positions of the cells in pages that a range's end cuts.

The cost at a real pace still follows the window and the clock. Only the table of fibres would change that, at a third more bytes than the files have.

**A full survey still takes 9 to 15 round trips to the root,** by a count in the code, as its stages run one after another. Those of scans, crews and beacons could share their messages, which would leave about five.

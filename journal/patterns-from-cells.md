# Patterns follow from the stored cells

## The problem

Nine scripts showed wrong patterns on 0.8.0, from three causes.

- **The newest hour** was whichever had a quarter of the cells of the one before. Two strays close each other, and so do a fast sensor's hours.
- **Judging again** began from nothing 50 hours back, or relearnt 26 hours and took two of them for the past. Either made old traffic new. Late rows were noticed only as more cells.
- **The figures** were sums of what the search had claimed, and it claims a fibre only in the hours in which that stands out.

`AnyFeed.GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells` draws 30 to 120 hours with daily jobs, irregular callers and attacks. It feeds them to one to three workers with late rows, restarts and moving tiles. The list must be that of one load, hold no old traffic, and have the figures that the test sums from the rows itself.

## The newest hour

`flows/real_traffic.h` has retention's rule: ten cells, a hundredth of a usual bin, and begun by the clocks. That alone would let a sensor with 2% of the rows close hours, in any feed that is not dated now. So an hour must also have a quarter of the lower quartile of the last closed day. The quartile follows nights, and does not follow the sensor, whose hours stay open. Lighter traffic closes hours once it has lasted for longer than any time zone's lead.

Heavy misdated hours cannot be told from a feed that resumes. They close the real ones, whose rows then count as late. The 48 listed hours are now those with cells, so such a leap ends no pattern.

A stored search whose newest hour lies after the newest real one is void, and starts again. That mends what 0.8.0 stored, with no migration.

## Judging again

The oldest listed hour may hold a fibre of 23 hours, which was new if 26 hours lacked it. So 97 hours decide all, and their first 26 only show what is usual. Late rows, a change of the known-good list and a restart all lead to that one reading, though after a restart it [only learns](bugs/restart_changes_pattern_ids.md) the hours that were judged. The rounds say which bins they have changed, so added flows count too. Above 5 million cells such readings may take a twentieth of the time, where late rows used to be ignored.

With a short window the workers remember more than the cells hold, and reading again would make each daily job new at every late row. There the late hour is read against the present memory, and only the fibres that it lacks are judged.

## The figures

| Option | Why it lost |
|---|---|
| Let `first_seen` be the first hour that was claimed | It hides when a beacon began, and leaves the hours between and the fibres that join later |
| Claim a fibre's earlier cells with it | No bit is left to say which were claimed already |
| Query for each request | A page of 1,000 patterns would read the window |
| **Recount each pattern's box after the search** | Chosen. It reads only the sources and hours that the listed pattern lacks |

## Measurements

`pattern_study 20000000 48 1 SEED` on seeds 1 to 3, with 252 attacks, once each on a busy machine. It searches after every hour, with a window of a day.

| Step | In the first 1,000 | In the first 20, summed | ns an entry, first and second day |
|---|---|---|---|
| 0.8.0 | 249 | 44 | 1,080 and 260 |
| All of the above, recounting whole boxes | 247 | 44 | 2,310 and 1,590 |
| Recounting only what is lacking | 247 | 44 | 2,120 and 1,490 |
| Small bursts add up at every host and port (no recount but the last, from here on) | 248 | 43 | 1,830 and 780 |
| Only where no caller is settled | 247 | 43 | 1,790 and 780 |
| The same with a lower prior, for three an hour | 247, with 280 more patterns | 43 | 1,820 and 820 |
| A lower bar in place of that prior, and late rows wait for the last search | 242 | 46 | 280 and 450 |
| Forgotten fibres are not late | 247 | 46 | 310 and 510 |

I expected the recount to be cheap, since it selects sources. But the sources of patterns are the busy ones, and it costs about one decoding of the window, 55 ns a cell. Reading only what is lacking gained next to nothing, and stays because it is also right for a pattern whose first hours have expired. At a real feed's pace that decoding comes every four minutes. A feed that grows by a quarter between searches would pay it four times over, so its searches skip the recount and the late rows, and a pause makes up for both.

The fall to 242 I first blamed on the lower bar. Turning that off changed nothing. The cause was the late reading of hours that were nearly a day old: a full memory had forgotten some of their fibres, which then looked like late bursts. Such a reading is now dropped if it finds more new fibres than the hour has gained cells.

A late reading must also come before the memories are resized, since a memory that is rebuilt from the cells knows the late rows already. One test lost 13 of 20 ports to that.

On real nodes, once each:

| | 0.8.0 | Now |
|---|---|---|
| `patterns_accuracy`, seeds 8811 to 8813 at `--rate 200k`: attacks among the first 1,000 | 242 of 252 | 241 |
| Those with no rule | 55 of 60 | 55 |
| Distinct attacks among the first 20 | 16.7 | 17.0 |
| `hunt` with 3M entries on three nodes: patterns with no sampled mode whose hours or flows differ from a query's | 378 of 569 | 0 of 557 |

The property also held on 200 seeds. A cluster of 0.8.0 that two strays had left with no pattern had its sweep back after a rolling upgrade.

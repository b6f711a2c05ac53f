# console_of_0.8.0_misleads

**Found by:** a walk through 0.8.0's console on a generated hunt. The rows about a pattern's sums and about bound analysts have pages of their own.

| How it showed | Cause | Fix |
|---|---|---|
| *Cells in its ranges* of a pattern with 257 destinations gave 7,986 | A range that is no IPv4 network was dropped, with its whole filter | The listed hosts stand for it, and the link says so |
| After a restart, the balance of arrivals read 1.45 or 3.00 for 1.04 | Each node counts from its own start | The page compares what the nodes gain while it is open, and begins again at a restart |
| A fourth tag vanished, and a long name covered other columns | Three tags were shown, and names had no width | The rest are counted, and names are cut with an ellipsis |
| A query of only unsure rows had an empty axis of 0.000000001 | The chart leaves those rows out, but was drawn | It needs a sure flow |
| A whole campaign warned of "no room for 300 of the findings" | That counts all findings outside the largest campaigns | Only the list of campaigns says it |

**Test:** `tests/console/test_console_figures.py` has one for each, in Chromium. All five fail on 0.8.0.

# history_read_halves_blindly

Found by seed 22 of `Events.KeepTheirPromisesUnderRandomFaults`, when a trial change made an idle leader sleep. Two reads of the history had no answer after 300 s. They began just before a node left, so we took them to wait for it. A trace showed that they were still at work, with about 300 scans each for a few hundred cells.

- **Cause.** A search adds up overlapping packs in memory, and halves its range of positions until the cells fit. A source's cells share the upper 32 bits of their positions. So it took 32 halvings to reach a source that did not fit, and 32 more to reach one of its fibres. Each read a full load of cells in vain, and left an empty half to scan. The seed allows 3 cells at a time. By default it takes a source with 200,000.
- **Fix.** If the cells that did not fit are all of one source or fibre, that gets a range of its own at once. Other ranges are halved as before. For one source the test's scans fell from 67 to at most 10, and for one fibre from 129.
- **Not chosen.** Always cutting amid the cells that are held. They come in order of position, so every range would end up half full.
- **Test.** `Sums.ReachABusySourceOrFibreInAFewScans`.

The seed now passes, but its slowest read still takes 228 s: see [the second cause](history_read_waits_at_relays.md).

# What the ledger remembers, and what readers cost

Figures are from three local nodes of one thread, on a shared 32-core machine with a load average of 40 to 70, one run each.
Ratios mean more than times. `bench/ledger.py` and `build/ledger_bench` repeat them.

## Reused ids

0.3.0 forgot a batch's digest after 1.25 million more, and then answered 200 to any content under that id. That was chosen so that a
late resend would succeed. But a collector that restarts its numbering looks the same, and its rows were lost in silence. So the answer
is now 410, and the question became how seldom an honest resend meets it.

| Option | Verdict |
|---|---|
| Keep more of the newest | Costs memory and snapshots in proportion, and a busy producer still pushes out a quiet one. |
| Shorten old digests to 32 bits | Three times the reach, at the price of a wrong 200 in four billion. Receipts also need the whole digest. Not built. |
| Digests on disk | No bound on the reach, but a second replicated store. Not built. |
| **Share the older digests evenly between producers** | Chosen. What is resent late is a producer's *last* few batches, after it was down. Those now stay for ever. |

`bench/ledger.py reused-ids` sends 1.8 million batches from one producer. Its first id then gets 410 for any content, and a quiet producer's only batch
still gets 200 or 409.

The digests were a B-tree that a snapshot had to walk under the node's lock. They are now pages of up to 64 that stay encoded.
`ledger_bench`, at the fullest point, against the same program on the code of 0.3.0:

| | Batches held | Snapshot | Under the lock, 10 producers | 20,000 producers | Slowest admission |
|---|---|---|---|---|---|
| 0.3.0 | 1.25M | 21-22 MB | 119-163 ms | 112-159 ms | 117-172 ms |
| Pages | 1.75M | 24-28 MB | 55 ms | 120 ms | 4-28 ms |
| With the buffer reserved | | | 23 ms | 80 ms | |

I expected pages alone to make it a copy. Much of the time was the buffer's growth, and with many producers their small pages miss the
cache. A snapshot follows each snapshot's worth of log, so the rest was left. A snapshot also held each version's placement in full; it
now holds only those that differ from the one before.

## `covers`

Each version copied the map of all ranges, and each request turned it into JSON. Each retained version also listed the ids admitted after it, so
a long pin grew with the traffic. The pages know each batch's version, so that list is gone.

Building the text once a version would not do: with 20,000 producers the map alone takes 8-24 ms, and there are tens of versions a second. So the
next version's text is a copy of the last one's, with the producers that sent written anew. Finding those takes 0.07 ms.

`bench/ledger.py producers`: 20,000 producers on 64 connections, in turns of 5 s with and without 400 readers, who each fetch the whole document once a second.

| | Batches/s alone | With readers | Cores alone | With readers |
|---|---|---|---|---|
| 0.3.0 | 1,908-2,007 | 151-1,394 | 2.1-2.7 | 9.2-10.6 |
| Now | 1,745-1,876 | 1,669-1,870 | 1.8-2.1 | 2.3-2.8 |

The median rate falls by 3%, against 52%. The readers still cost half a core between the nodes, for about 240 MB/s of replies, and `?producer=` avoids those bytes.
The HTTP server was rewritten in the same release, so the two rows differ by that too.

Timestamps as `seq` add a range with each batch. Closing old gaps would make `covers` name ids that were never sent, and dropping old ranges would make it
shrink. Both break the promise of exact coverage, so there is a limit, and its error says how to go on.

## A full cluster with retention

Only stored cells moved the window, and a full cluster stored none.

| Option | Verdict |
|---|---|
| Let refused batches move the window | A refusal must have no effect, and data would expire for rows that nobody holds. |
| Drop the oldest hours early | Loses confirmed data that the operator asked to keep. |
| Follow the wall clock | Expires all of a replay of old logs at once. |
| **A reserve for later bins, and a bin for each bin's time spent full** | Chosen. The first serves collectors that move on. The second serves one that resends its refused batch for ever. |

The first test found a second cause. A bin ends the window only with 1% of the mean bin's cells, and after a surge of 1.8 million cells, hours of
2,000 are below that. So a full cluster asks for 0.01%. One that is not full keeps the stricter rule, since a late expiry harms nothing there.

### Future rows that were stored before retention

Intake leaves out rows of the future only once retention is on, so earlier ones stayed for ever. A version records only where its window starts, so a recovery would bring dropped ones back.
We thought of inferring the drop from the version's count, but a later row in the same bin would then stop the cluster for good. A checkpoint of those times with no cells says exactly the right thing in the
present format. It is recorded before any version lacks them, and a recovery in between treats it like a load's save that is ahead. Since this deletes confirmed data on the word of a clock, it takes 30 days
beyond the latest of all workers' clocks, and some traffic that lies before them.

It also showed a limit of another kind: with `--memory-limit-mb 80`, a node held 93 MB after its cells had expired to 0.15 MB, 55 MB of it in huge
pages, and went on refusing. Admission goes by resident memory, so a limit that small is below what the process keeps anyway.

Two more cases kept the window still. Rows from the future counted toward the mean bin, so a flood of them made real hours look stray; they now play no part.
And a feed that stays below the threshold in every bin never expired anything. Adding up all later bins would let scattered bad dates expire real data,
so only bins that follow with no gap add up.

Rows dated 2100 are dropped before the log, and counted. An upper end of the window in the engine would move with the clock, so a replay of the log would
keep rows that the first pass had dropped.

## Pins

A version shares its rows with the next until a merge or a refresh, and after that a pin holds a copy. Refusing pins by memory would turn analysts
away, and handing out an older pinned version would make `latest` go backward. So the rows go to disk, as a patch on the pin before, in chains of up to 16.

`bench/ledger.py pins`: 400 pins of an hour, seven a second, under 50,000 entries/s.

| | Pins granted | Versions | A node's memory | Its files | Slowest read of a factor |
|---|---|---|---|---|---|
| 0.3.0 | 101 | 64 | 270 MB | | 11 ms |
| Now | 400 | 276 | 186 MB | 102 MB | 77 ms |

## Recovery's check

It was skipped for tensors that are not flows, because sums of fractions depend on their order. But the schema was the wrong test both ways: other
tensors often have whole counts, and flows may have fractions, for which an exact digest could fail a sound recovery. The ledger now notes which kinds
of counts it has admitted, and `have_same_cells` compares all that those allow.

# Surveys that follow the change

[One pass for a full survey](one-pass-surveys.md) has the later design of the pass.

## The problem

A full survey read every cell and sent every nominee, whatever had changed. It was 8.5 of the 9 MB that 100 entries cost on 16 nodes, and 1,047 ns an entry in a profile of nine.
Then a run with 9 billion cells on nine machines showed worse: each node rose from 2.8 to 11 GB, and the root never finished.

The cause was the proxies. At that size each has 20 to 48 ports of 900,000 hosts. Every such host was a nominee that no limit applied to, with a tally of 2 KB. And a source was loaded whole from its files.

## Can a sealed hour be counted once?

Not exactly, at any price that I could find. The rules need distinct ports and a fibre's counts over the window, which is a join of the hours. These were thought through, and not built:

| Option | Why not |
|---|---|
| A summary of each hour | A call every four hours leaves nothing in one hour that noise does not |
| A table of the fibres that recur, carried from hour to hour | About 0.6 bytes a cell, which is three times a survey's budget. Each hour is merged with 2.5 hours' worth, and late rows touch most sources of five hours |
| Half thresholds on spans of eight hours | Steadiness by chance would make most clients of services suspects |

## What was built

1. **A census of sources.** A worker keeps what each source has shown, and reads again only the sources that a small change names. If the changes do not account for the store's digest, it counts all anew. So no move or expiry has a case of its own.
2. **Differences of messages.** The collective part still runs whole, from what is kept. Each message is compressed against the last at the same step. That took 70 lines, and no rule knows of it. I first planned signed sums for each kind of message.
3. **Surveys of beacons read only named destinations,** through the files' indexes. A table of fibres that reach five flows in three bins names them as cells arrive.
4. **Bounds.** A large source is read in pieces of 2M cells. Nominees are limited for each source and for the team, and a round of 36-byte widths comes before any tally.
5. **Rests.** They follow all cells and not a worker's, up to 15 minutes. A fast stream gets a full survey once for each window, unless it is a backlog. A pause of 0.2 s sets one off, which gives up if the stream goes on.

## Results

All on a machine with a load of 40 to 70 on 32 cores, once each, so times are high.

| 100 entries on 16 nodes: all bytes in 8 s, less the heartbeats | Before | Now | Before, with no surveys |
|---|---|---|---|
| 300,000 entries stored | 2.1 MB | 0.84 to 0.95 | 0.7 |
| 3,000,000 | 9.2 MB | 0.81 to 0.93 | 0.8 |

Steps 1 and 2 landed together with a cache of the components' strongest labels, so their shares of that gain were not measured apart.

| `survey_bench 40000000 8 1`, with hours in files | da7cb376 | With the changes below |
|---|---|---|
| A full survey, ns a cell | 190 | 141 |
| The same after 100 entries | 6.9 | 6.5 |
| Quick surveys, ns an entry | 49 | 48 |
| Surveys of beacons, ns an entry | 97, from the first hour | 33, in the last two |

In the first profile, translating a file's numbers was 16% of a full survey, and the counter of strangers 15%. Selecting by the file's own numbers and reusing the quick surveys' busy hosts took the first to 11%. Fetching ahead took the second to 6%.
The profile is now flat. The new rules made the pass dearer than it was, but the two were not timed in turn.

`survey_bench 9000000000 24 4 2` holds the largest proxy of the run that failed, 124M cells. A full survey took 36 s of processor time and did not raise the peak of memory. A batch that names that proxy costs as much again, since a source is the unit.

**A wrong guess.** I took the 1,047 ns for the rests. With longer rests, nine nodes with 150M cells still showed 772: 656 for full surveys, 58 for beacons and 56 for quick ones. The 656 are 19 s, which is one pass over all cells.
So 29M timed entries paid for the preload's survey, which either its pause or its first expiry had set off. Hence such a survey now gives up, and a backlog's hours call for none.
The next run, under a load of about 150, had 492: 360, 69 and 60. A pass takes only 2 s on each of those nodes, so I suspect that half of it was done before the first round could stop it. I did not confirm that.

**`tidecp findings` at 300M cells,** on one node with 8 threads under a load of 186, took 0.02 s when nothing had changed. After 100 entries it took 3.6, 5.0 and 8.1 s, against a target of 1.
Those surveys took 2.3 to 3.3 s, and one of all cells 10.6. A hundred entries of this stream name the proxies and other heavy hosts, which are then read whole, so the census gains only four times here.
On 16 nodes with 3M entries the command took 0.4 to 1.0 s.

## Not reached

The limit of 15 ns an entry is missed by far. A stream that turns the window over quickly also pays one pass for each cell, about 100 ns an entry here. A stream in real time names nearly every source, so each full survey there still reads all hours, every 47 minutes at 1.4 billion cells a node.
About 7 bytes for each destination of a node lie outside the budget, and so do the tallies of a survey while it runs.
The next step would be to keep a large source's nominees by piece, and to screen hours without joining them into fibres.

## Amending a large source

At 300M cells, a survey after 100 entries took about 7 s of processor time. The batch named three proxies of 5.9M cells each, and about a million cells of all other sources. The nominees' counters alone were 29%.

A new cell can change only the width of its host, that of its block and port, and its own fibre's timer. So for a source with 100,000 fibres on a worker, only those destinations are read, through the files' indexes. Widths are now remembered for each aim.
The one rule that needs the whole source is the scattered scan. Its vote says how many new fibres could turn it, and the source is read whole once that margin is used up. A large source that is suspected of a scan is still counted whole, though without the passes that nominate.
That left 0.9 s of processor time, of which a third goes to loading the smaller sources.

Under a steady stream the command always waited its full 10 s, for a survey that was minutes away. It now gives up once a later batch shows a stream, and says what may be missing. That is no faster survey, only an earlier answer.

`bench/findings_wait.py`, one node with 8 threads on 8 cores of a Zen 3, with other benchmarks on its other cores:

| | Seconds |
|---|---|
| At rest | 0.02, three times |
| After 100 entries | 0.48, 0.38, 0.43, 0.63, 0.79, 0.81, 0.95 |
| Under a stream, with the warning | 0.54, 0.63, 0.53 |

The old build was timed only on a busy machine with 4 threads: 3.4 to over 10 s, against 0.7 to 1.0 s for the new one on the same folder. Just after a load or a restart the command still waits for a pass over all cells, which took 15 s there.

## Sums by thread

A node with 2.8 billion cells was killed at its limit of 8 GiB. Its survey of beacons kept a map of up to 16,384 destinations for each of 894 tiles, 1.9 GB in a heap profile. Those sums are now kept for each thread, and callers are sorted before they are sent, so that messages still differ little. The fix was not measured at that size when it was made.

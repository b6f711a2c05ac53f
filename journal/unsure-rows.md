# A third outcome for a row: unsure

## The problem

In 0.7.0 a row could only count or be left out. Where the bytes did not tell, the reader guessed, and each patch turned a loss into a double count or back. 100 replies whose requests took another route were all lost with exit 0. Twelve logs that were sent side by side gave 240 for 20 tunnels. Three stores in the cluster (48 flows in each cursor, [a shelf](forgotten-connections.md) and [a roster of names](roster.md)) had to be whole, or rows were lost.

## The rule

A row is left out only if the past has a stored record that stands for it. It counts only if it is shown to begin a connection. Any other is stored with its port 65,536 higher, which [the cluster](unsure-cells.md) shows apart. The manual lists the kinds.

That a record has no forerunner means something only if the reader would have seen one. `parsers/coverage` knows since when it has seen every record of an observer. One question to it replaces the feed's start, the last gap, the observers that were lacking, and the times since which the roster was whole.

Two logs follow each other if the pause between them is at most twice the longest step inside the first, and no longer than that log. A fixed pause cannot do: two minutes would hide a missing file of one minute, and five seconds would make a gap of most seams in a quiet feed.

## One roster

The three stores became one: the past's own open connections, packed into cursors, with the coverage. The next run loads them as if it had read the log, so the usual rules judge each record, and the look-ups by name, kind and day are gone. Nothing is merged. A roster overwrites one that is two logs old, and a torn one fails its checksum and is ignored. That is safe, since a lost roster only makes rows unsure.

| Option | Why not |
|---|---|
| No roster | A new lasting flow in the first two minutes of each log would never count, and each open connection would be unsure once in every log |
| Keep the shelf, and put TCP on it | Its entries last a day and are never taken off when a connection closes, so it would grow with every log |
| A roster for each log, never overwritten | Up to 1,000 cursors for each of 288 logs a day |

Neither of the last two was built.

0.7.0's roster is not read, so after the upgrade each open connection is unsure once. Its shelf is read only [for a backfill](bugs/backfill_across_the_upgrade_counts_twice.md).

## Waiting

A flow first waits briefly for its verdict, as before. An unsure one then waits on, so that its request or its beginning can take it back. The two waits have separate places in one queue, since a volley's score must be read at its own time. A follower ends the second wait whenever it has caught up, so it is held up no longer than before.

The first version let every such flow wait through 2^20 rows of a file. Nearly every NetFlow log has a lone flow, so a million rows were always held. Now only a flow between like ports waits that long, and only unless most pairs of the log lie close together.

`ingest --dry-run` on 3.4 million generated nfdump rows, in order, with 1% of the requests and 3% of the replies missing. The machine was busy, so each line has 0.7.0 from the same minutes, run alternately three times.

| | Processor seconds | 0.7.0's | Memory, against 0.2 GB |
|---|---|---|---|
| Every unsure flow waits 2^20 rows | 7.3 to 8.6 | 4.1 to 5.1 | 1.26 GB |
| Short waits in an ordered log | 6.4 to 6.9 | 4.9 to 5.3 | 0.22 GB |
| And the queue is searched from its end | 6.7 to 7.3 | 6.0 to 7.0 | 0.23 GB |
| The same on a quieter machine | 5.5 to 5.8 | 4.7 to 5.3 | 0.23 GB |

What is left is work that 0.7.0 skipped: a reply that comes first is remembered, queued and taken back. Zeek's logs do not pass through it, and take as long as before. Of those rows' 1,500,633 entries, 14,753 are unsure. 0.7.0 stored 1,486,926.

## Real logs

| Log | Entries | Unsure |
|---|---|---|
| Zeek, one host for 72 hours | 91,665 | 0 |
| Zeek, three hosts | 19,833 | 0 |
| nfdump, 4,593 flows | 2,398 | 82, or 3.4% |

80 of the 82 are resets whose SYN is not in the file, which 0.7.0 lost. The other two are calls to port 22, of which 0.7.0 counted one and lost one.

## The cursor's digest

Unsure rows are no part of it, since they depend on where the reader paused. But 0.7.0 counted what was open in a feed's first log, so its digests have those rows. A log is therefore checked against both sums. Replies and reports are in neither, and no log is known by them.

## What the property test found

`kafka/promise_test.cc` draws feeds of four exporters, and sends each by 15 routes. It checks the bounds on all, and on the ordered ones that every plain connection counts and few rows are stored twice, so "all is unsure" fails.

- A pair between like ports that a seam parts counted in both logs. A lone flow in a log's first five seconds is now unsure, if most of the log's flows have opposites. Without that condition a short log of unanswered calls became unsure. To ask for a pair between like ports as the evidence failed on a log that had none.
- Logs that are joined out of order in one pipe hid their gaps, as a log passed for steady only while its time was later than its first row's.

Three guesses were wrong. To take any FIN or RST for the end of a connection hid scans by FIN and ACK, and ACK scans in rows that have both directions. An unsure flow needs its direction too, so it must not skip the wait for its opposite. And the length of a record does not show that it was cut: AWS gives three packets the length of their window, and a DNS call with retries lasts five seconds. With up to eight packets, such a record counts unless another goes on with it.

## Limits

Each has two inputs that are equal, and need different answers.

| The input | One truth | The other | Chosen |
|---|---|---|---|
| A short record with no flags, after a gap | The end of a tunnel | A DNS call | It counts, or every call after a gap would be unsure |
| A bare ACK with no answer | A keep-alive | A probe | It counts, for ACK scans |
| A pause of a few steps between two logs | Silence | A tiny missing log | No gap, or no feed would be exact |
| A lone flow between like ports, when the wait ends | A request | A reply whose request is late | It counts, and the late request is unsure |
| A log of only ends | A firewall that logs no beginnings | The tail of one that does | They count. The roster tells an earlier log that is sent later |
| One flow in two routers' logs, sent by runs [that cannot see each other](bugs/copies_in_separate_runs_count_twice.md) | Two copies | Two calls in two networks with the same addresses | Both count |

# Knowing which open connections were counted: the roster

Since 0.8.0 [unsure rows](unsure-rows.md) replace the guesses, the shelf and the roster that are described here.

## The problem

A log that is sent alone [leaves out](forgotten-connections.md) each record from the middle of a connection, since an earlier log will have counted it. That guess lost every connection whose start no log had: one that was idle at the feed's start, began in a gap, or lost its first line on the way. With one beginning in ten missing, files of ten minutes lost 119 of an SRX's 3,562 connections, and 289 of NSEL's, with exit 0.

## The design

At the end of a pipe or of a run's last file, `ingest/series/roster` stores a name of 40 bits for each connection that may have another record. The last name is a seal, made from the log's name and last time. The next log trusts the roster only if each log that it may follow has its seal. A record that the roster lacks then counts, and goes on the shelf in case its start comes later. With no seal, as after a crash, the guess stands.

A firewall's end that the roster names is left out, even if the firewall no longer seems to log beginnings.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Better detection of gaps | It finds no single missing line, and nothing that was idle |
| A list for each log | Devices follow each other's logs, so a reader needs the union |
| Take a name out when its connection ends | A rerun of that log would count the end |
| A Bloom filter for each day | Each log would rewrite every page |
| The shelf's entries | 58 in a page, against 152 |
| A set for each day that only grows | Racing runs lose nothing, and a log writes only its new pages |

## Wrong guesses

- **It need only prove that a connection is new.** With about one beginning in nine missing, the firewall's habit was judged anew in each file, and 331 of 3,552 sessions counted twice. So a name also proves that one was counted.
- **The two ends make a name.** As such a proof, that would lose the later calls between two fixed ports. A session's name has its start too, if its end will tell that.

## Costs and limits

- A run stores one empty batch more, and another for each 152 new names. It reads up to eight days of pages. A day holds 100,000 names, in 658 cursors. The time was not measured.
- Flows with TCP flags are named only in a feed's first day, and until its first gap. Too many never show their close.
- Followers and Kafka consumers store none.
- An NSEL session with no start time counts twice if it lasts for over a week, or for over a day after a log with no seal.

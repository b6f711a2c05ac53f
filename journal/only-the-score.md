# A judgement changes only a score, and a cap only the time

## The problem

0.7.0 listed six ways in which findings were lost or wrong, each with a test that was expected to fail. They had two causes. A guess about what traffic *is* could take a scan off the list, or keep its score low. And a table that was full dropped what did not fit, and said nothing. Earlier patches had each turned a miss into a false alarm or back, because two tests demanded opposite answers for one input.

## What was chosen

| Bug | Mechanism | Deleted |
|---|---|---|
| A scan that looks ordinary leaves the list | It is held like any other. What would have ended it gives it a routine's weight and a `looks_like` | The pass for "evidence", and `may_be_rescanned`. A held source is read once in place of two or three times |
| An attack after a sweep of two ports | A scan remembers the heavy fibres between its hosts and ports that it does *not* have. Any other is its own, and so is one that began as a probe | The guesses from falling flows, older fibres and expired first bins |
| An audit hides an attack | Targets of a single day add up, in the window and in the book | The allowance of twice the last pass's guests |
| Large sources join no distributed scan | Misra-Gries votes name the targets in which one may have a share. It is read again only if eight sources aim there | `MinorPorts`, `fibres_of_minor_port`, and the exceptions in `tests/finding_rules.py` |
| Short memory loses a scan | A source whose clues have no room is read again. Crews are summed in groups that fit | `largest_crews` |
| `hide` in old events, and rough victims | Null, and 413. These are refusals, not answers | |

## Options that lost

None of these was built.

- **Count only fibres whose first bin was a probe.** With hourly bins an attack usually shares that bin with its probe, so the memory is needed too.
- **Remember the pairs that a scan has.** That grows with the scan. Those that it lacks are usually none.
- **Send a large source's fibres to the root in groups of ports.** A proxy would send millions in each survey, for nothing.
- **Count an audit's new targets from the cells alone.** In a window of a day, the second half of yesterday's pass and the first half of today's look like two sets of new hosts. The earlier attempt at a count began anew at each silence, which is probably why it failed. This one keeps each bin's number until the bin expires.
- **Let a held client gain every host that it probes.** Its finding would grow for good, with an event each time.

## Wrong guesses

- A held client would have hidden its own beacons, since a fibre that a scan counts is no beacon. So a scan that looks ordinary hides none (`Held.AScanWithALowScoreHidesNoBeacon`).
- One flag for the whole scan seemed enough. A real sweep from a client's host made it firm, and it then took in 1,000 of the client's hosts. Ports now stay provisional one by one.
- A recount worked out each victim's limit on flows from fewer fibres than the rule had, and so hid 36 beacons. The comparison with `tests/finding_rules.py` caught it.

## What the cells cannot decide

| The same input | One truth | The other | Answer |
|---|---|---|---|
| A round of port 22, then twelve heavy hours on all hosts | A monitor | Guessed passwords | Listed, with a low score |
| A nightly audit with 200 other hosts each night | Guests | An attack with each pass | New |
| A pair that is heavy from its first survey, between a scan's hosts and ports | Ordinary use | An attack in one batch with its probe | Left out |

The first means that a monitor's first round no longer leaves the list, so a check that wants an empty list for it now fails on purpose. `Held.AMonitorsFirstRoundStaysWithALowScore` takes its place.

## Alerts, the console and the demo

No event says that a scan has come to look ordinary, and an alert has no score. So its alert kept firing with its first description, where 0.7.0 had resolved it.

| Option | Why not, or why |
|---|---|
| Resolve it, as 0.7.0 did | Guessed passwords would resolve their own alert, and a forwarder that starts late would never raise it. That is the first bug again |
| Renew only the annotations | Routes and silences match only labels |
| **Resolve it, and raise one with the label `looks_like`** | Chosen. One route makes all of them quiet, and none is lost. With no such route, an operator is notified once more |

The forwarder learns of the change from the list that it reads for each renewal. A webhook or a syslog server hears of it only with the finding's next event.

The console needs a `code` to tell rough victims from a query that is too large. The first try got `too_large`, since `QueryRun` made each error anew and so dropped its name.

The demo's test was unsteady for two reasons:

- It allowed two clients, but the stream has five heavy hosts, and a survey may see the first calls of any. Six orders of the batches, with 14 surveys each, left one or two, and one demo left a third host. The test now takes the attacks and the heavy hosts from the generator's truth.
- On a shared core, one refresh held the queue for over a minute, and the demo gave up with a 429. It now waits for as long as the answer is `queue_full`. More patience for every failure would have hung it for that long on a full disk or a dead cluster.

The console's test of "12 of 12 findings" was suspected too. It sends its attacks in one batch that has no client, so no survey can add one.

## Left as limits

The cap on one source's nominees, and those on the candidates for moving beacons, still drop what does not fit. Below protocol 8 the book has no `looks_like`, so a survey of beacons may end a held client's light beacon until the next full survey.

## Measured

All changes were measured together, with one run each of `bench/hunt_accuracy.py` on new seeds, at 200,000 entries an hour. The harmless findings are port scans, host scans, beacons and distributed scans.

| Seeds | Stored | Attacks listed | Harmless in the top tens | Harmless in all, 0.7.0 | Now |
|---|---|---|---|---|---|
| 8101 | A day, and a history | 126 of 126 with the next | None | 3, 4, 240, 0 | The same |
| 8102 | The same | | None | 3, 4, 248, 0 | The same |
| 8103 | One day, sent slowly | 60 of 62 | 3, 4, 0, 0 | 3, 4, 237, 0 | 3, 5, 236, 0 |
| 8104 | A day of three | 62 of 62 | 0, 1, 0, 0 | 3, 4, 238, 0 | The same |

The attacks and the top tens are the same before and after. The new host scan is the web proxy's first hour. One of a resolver's beacons is gone, which was not traced. One run of the demo listed 13 findings for 12.

The real logs, each sent in one run, gave the same numbers of each kind, the same flows and the same top ten as 0.7.0: 211 findings for one host's 72 hours, 56 with a window of a day, and 27 for the three hosts.

`survey_bench`, in processor seconds on a busy machine, run alternately:

| | Before | After |
|---|---|---|
| A full survey of 8 million entries | 2.08, 2.21, 2.28 | 2.19, 2.26, 2.31 |
| The next, after 100 entries | 0.28, 0.39, 0.22 | 0.38, 0.36, 0.40 |
| A full survey of the largest proxy alone | 0.55, 0.52 | 0.65, 0.52 |
| What that run sent | 0.1 MB | 0.3 MB |

So the votes cost a full survey about 3%. That bench has no held scan. Each scan that 0.7.0 would have ended now costs a read of its sources in each survey, which was not timed.

0.7.0 opened a folder that this code wrote at protocol 7, with a monitor and a scan of two ports, and gave the same list and events.

## What a second reader broke

A model that had written none of this tried it on the real programs.

**An attack passed for routine once the passes before it had expired.** The window takes its oldest pass for the audit's own targets. With 72 hours, 200 new hosts in hour 74 fell from a score of 0.81 to 0.17 in hour 120, with a history or without, though their cells had a day left. A window of a day showed it too, since an old pass lingers until the next has come. The book knew better, but gave way to the window. It now does so only if the window has a pass from 20 hours before the new targets. An audit that really grows can so stay new up to 18 hours longer, with a window of one to two days.

That leaves 40 hosts with the oldest pass and 40 with the next (`Routine.NewHostsOfTheWindowsOldestPassAddUp`). The book's counts cannot say which were repeated, so to go by them would keep an audit that gains 30 lasting hosts a day new for good. The survey should tell the book how many targets only one day has, the oldest pass included. That was built later, as `ScanMemory::has_strays`: a scan that the book knows to have widened stays new while 64 of its targets have only one day. `Routine.AnAuditThatGainsLastingHostsEachDayStaysOne` guards the other side.

**Held clients were read in every full survey.** Eight batches of one row, beside 1,000 held clients with 230,000 cells, took 2.17 and 2.20 processor seconds. 0.7.0, which lists none of them, took 0.16. The root now keeps each recount until its source changes: 1.18 and 0.97. The rest was not profiled. Held distributed scans are still read each time.

These held:

- Some 200 scans of ten shapes on three nodes, under eight rounds of random traffic, a restart of all nodes and one of a single node, with no window and with 12 hours. Two left as `expired` when their sources' older probes went. None lost a flow, but for 10 on a port that the scan had never counted.
- Six distributed scans among 24,000 small sources, on a node of 100 MB.
- The victims of scans of 70 to 60,000 scattered hosts beside heavy calls of other hosts, before and after a restart. Their numbers were exact.
- `hunt` with seeds 9117 and 9118, at 100,000 entries an hour: 116 of 116 attacks, and as many harmless scans as 0.7.0, in all and in the top tens.
- The real logs: 211 and 27 findings, as in 0.7.0. One more outside scanner, 79.124.40.70, came into one top ten, which was not traced.

A source with 20,000 other pairs joined a sweep on a quiet port, however many ports it used. It joined none on its busy port, and no scan of a host's ports, with a share of 19 targets. That is the rule on shares and no cap, but it makes the bug's fix narrower than it sounds, so the manual now has it among the limits.

Of the three inputs that the cells cannot decide, the first two are sound. So is the third, but "left out" is not its safe side: an attack that comes with its probe in one batch and one bin is missing from the scan's flows. Such a pair now counts if the window has an older bin, which shows that it was not in use before. To count it in the oldest bin too would bring lasting ordinary use into scans, and two tests of `Held` failed so. The oldest bin is the root's own, which saves a message.

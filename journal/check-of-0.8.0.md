# The independent check of release 0.8.0

A model that wrote none of the code recorded clients while real nodes failed under load, and judged the records. It was aimed at the redesigns of the last day:
gathered stripes, shared barriers, the new pace, kept slices, rounds in parts, calm open bins, and `Convert`. All nodes shared three cores with other work, so no time was judged.

## The promises

They come from the brief and [Guarantees](../docs/guarantees.md). The recorder is a script outside the repository, which shares no code with `tests/promises`.

| Promise | The check |
|---|---|
| Acknowledged means included | A version covers a batch exactly if its number is at least the receipt's. A resend gets the same receipt. |
| Exact coverage | The digest and the number of cells are those of the named batches, worked out from what was sent. Coverage only grows. |
| `latest` never goes backward | No request gets an older version than any reply that had ended before it began, from any node or route. |
| Identical factors | Factors, components, rows, findings and patterns are the same bytes from all nodes, and `similar` is for one version. |
| Within 2% | `verify` during the run and at its end. NumPy works out the true fit of small versions. |
| Versions stay | No 404 or 410 within 10 s or for a pin, and no 503 from a healthy node while a minority has failed. |
| Backpressure | A batch that got only 429 is in no version, a stored one never gets it, and each refusal has a cause. |
| True staleness | Each reply's header against the time of the oldest acknowledgement that its version lacks. |
| History and queries | Sums, pages and cells against what was sent, in open, sealed and filed hours. A filed hour's components never change. |
| Cursors | Three copies of a collector race, and each batch has one winner. |
| Events, triage and known-good | One stream of events that only grows. Each confirmed note is there once, and no confirmed change is undone. |
| `similar` | Its version is current, and both hosts really called each shared destination. |

## What was wrong with the recorder

- **Triage.** It let findings of one source share a status, and did not know that `false` can become `new`. Now a status belongs to one finding. `false` may become `new` only with the same owner, and only if that finding has had an event since. That does not prove that its targets were new.
- **Its senders each waited for their acknowledgement**, and the leader has writers gather only in a stream that keeps its rate when held back. So it could hardly reach the new path. It now has a sender that waits for nothing.
- **Its data was noise**, on which both releases kept a version waiting for up to 55 s on these cores. A run had 11 versions, and its faults met few rounds. It now plants dense groups that come and go, with heavy late ones in old hours.
- **An hour's components differed in both first upgrades.** In the second we printed how: 0.8.0 adds `cancelled`, as the changelog says. An upgrade's run now allows that this field is absent, and nothing else.

## The runs

| Commit | Seed | Run | Batches | Versions | Faults | Result |
|---|---|---|---|---|---|---|
| 6803da9b | 8101 | 3 nodes, noise: cuts, old disks and a paused leader, with 25,000 reads of `latest` | 239 | 11 | 5 | Held |
| 6803da9b | 8102 | Upgrade from the real 0.7.0, in which one node goes back once; noise | 525 | 23 | 5 | Held, but for an hour's components |
| eee1b32e | 8103 | 3 nodes, bursts, every kind of fault, mostly at the leader | 679 | 238 | 27 | Held |
| eee1b32e | 8104 | 2.2 million cells, sealed hours, a history and bursts: kills, pauses and restarts of all | 786 | 104 | 21 | Held |
| eee1b32e | 8105 | The upgrade, with a long history | 371 | 106 | 5 | Held, but for `cancelled` |
| e6dc76fe | 8106 | 5 nodes and a stream: pauses and cuts of one or two, mostly the leader | 2,701 | 161 | 18 | Held. Its last `verify` got 503, "a node failed", as two sidelined nodes got work again, so the 2% was not judged |
| e6dc76fe | 8107 | 1.8 million cells, heavy late groups, expiry, and members that join and leave. No hour was sealed | 786 | 122 | 4 | Held. The worst of 12 refits was 0.998 |
| e6dc76fe | 8109 | The upgrade with 1.6 million sealed cells and a history, and then lost disks, pauses and kills | 1,576 | 1,193 | 14 | Held |
| 8e2f55cc | 8110 | Bursts, members and kills | 928 | 593 | 7 | Void: its bursts had over a million entries, so both large senders rightly got 400 from then on. Every other check held |
| 8e2f55cc | 8112 | 2.4 million cells, of which few were sealed; bursts and expiry | 1,273 | 64 | 2 | Held, with four refits |
| 8e2f55cc | 8111 | The soak of `tests/promises`, 9 nodes | | | | **Broke off**, unjudged: [see below](#open-a-starved-root-is-taken-for-slow) |
| 8e2f55cc | 8113 | The soak on 3 nodes for 240 s, with TLS and loop devices | | | | Held |

Seed 8108 was stopped in mid-upgrade with no verdict, since its hours were too small to be sealed. No upgrade's record had a pattern, so that was tried apart: an attack from before the upgrade was listed after it, and so was a later one.

## Open: a starved root is taken for slow

In the soak, four of nine nodes had been killed and started again, and then no version came for 130 s. The soak waits 120 s for all to be up. The tensor had some tens of thousands of cells, but the machine's load was over 300, and another run shared the three cores.
That explains much of the wait, but not that the leader barred the team's root twice in it, as one that "keeps all others waiting". Each bar starts the work again, under a new root. All four bars of that run hit the root.

The root's work is left out of that judgement in refreshes, checks and searches for patterns, but not in surveys. Those go on while a version waits for a refresh, in which the others have little to do.

| Try | Result |
|---|---|
| Timelines of nine nodes on one core, with no fault | Between waits for others, surveys took the root 5.7 s and two other nodes 1.5 and 1.7 s. A bar needs four times the usual. Rounds, saves and moves of the window were far more even |
| Seven nodes on one core, with scans and no fault | No bar in 200 s, in 0.7.0 or now. Versions seldom waited |
| The soak twice side by side, once with surveys as `Work::kMostlyOnRoot` | Both were too starved to get their second version in 120 s. The unchanged one barred its root before any fault, and the other did not |

So surveys are the likely cause, on one pair of runs. That change is not made: no test fails without it, since the simulation gives each stretch of work the same time, and it would hide a root that is really slow for longer.

## A failure at each step of a gathering

`gathering_test.cc` streams batches at a simulated cluster, and strikes the sender of the leader's word, of the first fragment, of the offer and of the writer's reply. The faults are a power loss, a lost disk and a pause.
A new batch must then be published within 10 s, gatherings must come back, and all promises are checked at the end. It passed with 8 seeds on 3 and 5 nodes, and with one each on 9, 33 and 70. The suite keeps one on 5.

## Crashes at the conversion

Twenty times, the folders of 0.1.0 or of 0.3.0 to 0.6.0 were resumed on two or three nodes, and one to three were killed within 0.3 s of that, three times in a row. Each came up at protocol 8 with the same batches and digest, and took a new batch.
The moments were drawn by chance, so we do not know how many kills fell between the record's write and its commit.

## Not checked

- The 2% while sealed files with kept slices expire or move. Seeds 8104, 8109 and 8112 sealed hours, but had only six refits between them, and we did not record whether those versions had files.
- Full disks, TLS, lossy links and real power losses, but for the soak.
- The 2% on tensors of over a few million cells, where the checks of the fit rest on samples, and against any refit but `verify`'s.
- Whether a pattern or a score of `similar` is right.

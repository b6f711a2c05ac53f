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

So surveys are the likely cause, on one pair of runs. That change is not made: no test fails without it, since the simulation gives each stretch of work the same time, and it would hide a root that is really slow for longer. It was [made later](losing-a-machine.md#the-changes) all the same.

## A failure at each step of a gathering

`gathering_test.cc` streams batches at a simulated cluster, and strikes the sender of the leader's word, of the first fragment, of the offer and of the writer's reply. The faults are a power loss, a lost disk and a pause.
A new batch must then be published within 10 s, gatherings must come back, and all promises are checked at the end. It passed with 8 seeds on 3 and 5 nodes, and with one each on 9, 33 and 70. The suite keeps one on 5.

## Crashes at the conversion

Twenty times, the folders of 0.1.0 or of 0.3.0 to 0.6.0 were resumed on two or three nodes, and one to three were killed within 0.3 s of that, three times in a row. Each came up at protocol 8 with the same batches and digest, and took a new batch.
The moments were drawn by chance, so we do not know how many kills fell between the record's write and its commit.

## Not checked

These are the first recorder's gaps. [The second](#the-second-record) closed some.

- The 2% while sealed files with kept slices expire or move. Seeds 8104, 8109 and 8112 sealed hours, but had only six refits between them, and we did not record whether those versions had files.
- Full disks, TLS, lossy links and real power losses, but for the soak.
- The 2% on tensors of over a few million cells, where the checks of the fit rest on samples, and against any refit but `verify`'s.
- Whether a pattern or a score of `similar` is right.

## The scripts that showed old bugs

There are 305 scripts outside the repository, each of which once showed a bug with real processes. All ran on 722f9a4c, nine at a time on five cores of a busy machine, and 279 said that their promise held.
Those include both scenes of crossing patterns, at 1.001 of a refit, and the steady feed that fell behind. None of the other 26 showed a loss or a wrong answer.

A script that stops at a changed behaviour never reaches its trigger, so its failure says nothing. We gave each such script the step that the manual now asks for, kept its judgement, and ran it again.

| Folder | Held | Script that did not | Reason | With that step | Test in the repository |
|---|---|---|---|---|---|
| `clients`, `crossing`, `files`, `fit`, `follow`, `history`, `hunting`, `wide` | 121 of 121 | | | | |
| `access` | 8 of 9 | `known_good_changes_unseat_leader` | One batch got 503 for slow fragments, at a load of over 200 and with the machine short of threads. No leader changed | Held unchanged at a load of about 80. That is a second try | |
| `analyst` | 14 of 15 | `monitor_stays_a_host_scan` | On purpose: a monitor stays listed with a low score | | `Held.AMonitorsFirstRoundStaysWithALowScore` |
| `backups` | 1 of 5 | `copy_replaces_originals_backup` | A copy is a trial | Held | `test_a_copy_does_not_replace_its_originals_backup` |
| | | `killed_restore_cannot_be_rerun` | A restore is a trial | Held | `Transfers.ARestoreThatWasKilledAfterItsUploadEndsHoweverLateItIsRunAgain` |
| | | `restore_drops_targets_known_good` | The same | Held | `test_a_restore_keeps_both_known_good_lists` |
| | | `unlimited_window_leaves_hours_out` | The same | Held | `test_a_cluster_with_no_retention_answers_for_a_restored_history` |
| `cells` | 16 of 17 | `k21_small_node_refuses_for_good` | **A known issue**, `small_nodes_misjudge_memory`: it refused at 191 of 600 MB, after a peak of 281 | | |
| `connectors` | 20 of 24 | `copy_moves_originals_bookmark` | A copy is a trial | Held | `test_a_copy_leaves_the_originals_bookmark_alone` |
| | | `copy_takes_half_of_originals_topic` | The same | Held | `test_a_copy_and_its_original_each_read_a_whole_topic` |
| | | `restore_leaves_two_alerts` | A restore is a trial | Held | `test_alerts_follow_the_findings_through_restarts_and_a_restore` |
| | | `filtered_finding_never_ends` | Its two empty hours are a gap, at which expiry waits | Held with no gap | `test_a_finding_that_passes_through_a_filter_opens_and_ends` |
| `core` | 7 of 9 | `longer_window_without_disk_stops_expiry` | It expects rows beyond a gap to delete the history | Held after `tidecp expire` | `test_a_window_with_no_disk_to_widen_still_moves_on` |
| | | `full_cluster_expires_in_a_pause` | No verdict: a batch waited 3 s for another cause than memory while it filled the node. It did not print the cause | Held at a second try | |
| `guards` | 10 of 11 | `batch_of_new_labels_kills_every_start` | As in 0.7.0, its batch gets 413, so the state cannot arise | | |
| `logs` | 16 of 18 | `aws_hash_of_digits_counts_connections_again`, `hourly_folders_count_connection_each_hour` | On purpose: a connection that is open at the feed's start is unsure | Held, with exactly one row | `test_one_connection_lasts_through_the_files_of_aws` |
| `model` | 15 of 16 | `drifting_stream_sticks_below_98` | Its generator has moved to `bench/fit` | Held, at 1.000 | |
| `operator` | 32 of 37 | `join_to_copy_harms_original`, `joiner_of_copy_stops_original`, `replace_after_move_is_turned_away` | A copy is a trial | Held | `test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired` |
| | | `moved_restore_fails_after_removal` | The same | Held | `test_a_backup_with_a_gap_in_its_ids_is_restored_on_other_machines` |
| | | `replace_refused_when_survivors_are_full` | As in 0.7.0, the survivors take the tiles, so the state does not arise | | |
| `storage` | 17 of 18 | `scrub_reads_the_page_cache` | As in 0.7.0, a lone node waits for `resume` after a reboot | Held | |
| `upgrade` | 2 of 5 | `restore_loses_a_pipes_rows` | A restore is a trial | Held | `test_a_pipe_sends_again_what_a_restore_lost` |
| | | `restore_repeats_all_alerts_as_new` | The same | Held | `test_alerts_and_a_pipe_go_on_through_a_restore` |
| | | `join_repeats_rows_sent_since_upgrade` | The build of 0.5.0 that it needs was not ready | Held | |

## The second record

A second recorder was written from the manual, again outside the repository and by a model that wrote none of the engine. It checks all the promises of the first table. It speaks TLS, and has these further checks:

| Promise | The check |
|---|---|
| Nothing expires early | No version's window, history or `complete_from` starts later than its newest hour and the flags allow. |
| Within 2% | NumPy's own ALS, from the version and from two random starts, on versions of under 500,000 cells. `verify` under load, with the number of sealed cells noted. |
| Unsure rows | One row in a hundred is unsure. Digests, cells and each query's `count`, `cells` and `unsure` are exact. |
| Findings and patterns | Each label that they name was sent in their hours, in a batch of that version. A pattern keeps its birth, and lies in the window. At the end, each planted scan is listed with exact counts. |
| Triage | `false` becomes `new` only with the same owner and after an event of that finding. Six scanners never change their targets, and theirs must stay `false`. |
| Networks | A name and the whole table are those of the last confirmed load, or of one in doubt. Sums by site and tag are exact. |
| Bound tokens | Their sums are exactly those of their own hosts. No reply but `/v1/cluster` names the other site, their findings, patterns and similar hosts are their own, and a batch for another site gets 403 and is in no version. |
| Tokens | One works until it is revoked or a resume suspends it. A revoked one is refused at once if no node was `unconfirmed`, and otherwise changes nothing after 6 s. |
| Sensors | Each one's `entries` are those of its batches. |

Its traffic has six services that are each replaced every four hours, heavy-tailed noise, late rows, and bursts with a heavy group or a flood that crosses a sweep, often in an old hour. Half of the faults hit the leader.

**It found one broken promise.** A version listed patterns whose hours had all left its window, since only the next search dropped them, up to four minutes later or 15 in a load. A reply now leaves them out by the version's own window (345fd911).

**Three things were wrong with the recorder.** Its racing collectors did not give `unsure=true`. It did not know that `similar` counts unsure rows under their plain port, on which the manual was silent. And nearly every `verify` ended with the next fault, so that fault now waits for a second try.
We also guessed wrongly that hours of 500,000 cells would be sealed. On three nodes a period needs 1.5 million.

| Commit | Seed | Run | Batches | Versions | Faults | Result |
|---|---|---|---|---|---|---|
| 722f9a4c | 9001 | 3 nodes, a stream and bursts | 498 | 26 | 3 | **Patterns outside the window**, and the racers' 400s |
| 345fd911 | 9002 | The same, with a resume and a change of members | 1,233 | 77 | 11 | Held, but for the check of `similar` that was wrong |
| 345fd911 | 9003 | 1.6 million cells, none sealed | 1,514 | 93 | 18 | Held |
| 90738e14 | 9004 | 6.0 million cells, 3.7 million sealed, and 5.8 million in the history | 1,719 | 139 | 20 | Held. One `verify` ended, at 1.000 with 3.3 million sealed |
| 90738e14 | 9005 | The upgrade from the real 0.7.0, and then kills and lost disks | 1,305 | 40 | 7 | Held |
| 90738e14 | 9006 | 5 nodes, nonnegative | 1,726 | 44 | 11 | Held |
| eedbb551 | 9007 | The soak on 9 nodes, 22 episodes | 10,996 | 497 | | Held. The worst of 8 refits was 0.9997 |

## The record after the last fixes

The product's code was frozen at 737b44ec, and one fix followed, 3295bd3a. The whole test suite ran beside most runs on 737b44ec, at a load of up to 320 on 32 cores. No run lost a batch, or gave a wrong sum, digest or factor. Two runs failed a check, and are explained below.

| Commit | Seed | Run | Batches | Versions | Faults | Result |
|---|---|---|---|---|---|---|
| 3bc4bf3a | 9008 | 3 nodes of 3 threads, 3.6 million sealed cells, bursts | 1,480 | 177 | 10 | Held |
| 3bc4bf3a | 9009 | 67 nodes, of which up to 33 fail at once | 509 | 13 | 5 | Held |
| 3bcde81d | 9010 | Changes of retention and members, resumes, rot and lost majorities | 3,069 | 335 | 27 | The recorder was wrong: once retention had ended, it expected scans that had expired before. It now starts at `complete_from`. The rest held |
| 737b44ec | 9010 | The same seed, whose faults differ since they follow the leader | 2,327 | 133 | 16 | Held. Retention did not end, so 9014 forces that |
| 737b44ec | 9011 | `./dev bench exact_hours` with 75 real logs and 20 million entries | | | 1 | All 147 hours exact on five nodes, with 10,018 reads |
| 737b44ec | 9012 | 3 nodes, meant to end retention, but starved | 511 | 18 | 1 | Held |
| 737b44ec | 9013 | 3 nodes of 3 threads, 3.4 million sealed cells, bursts | 1,215 | 35 | 9 | Held. A version waited 87 s |
| 737b44ec | 9014 | Retention ends, with a kill of each node in turn | 2,197 | 32 | 2 | **Not all were `up` within 150 s.** The rest held |
| 737b44ec | 9014 | The same at a load of about 50, to find the cause | 1,523 | 117 | 8 | Held. All were up within 6 s of the last fault |
| 737b44ec | 9015 | 5 nodes, nonnegative | 1,646 | 36 | 7 | Held |
| 737b44ec | 9016 | The soak on 9 nodes, 13 episodes | 11,415 | 357 | | Held. The worst refit was 0.9997 |
| 3295bd3a | 9017 | 3 nodes of 2 threads, 3.4 million sealed cells, bursts | 1,151 | 34 | 8 | **One of 12 scans had a victim too many.** The rest held |
| 3295bd3a | 9017 | The same, with the scans checked at once as before, and again 25 s later | 1,211 | 51 | 9 | Held both times, so it does not show the cause |
| 3295bd3a | 9018 | 5 nodes, mostly pauses and cuts | 1,443 | 54 | 14 | Held |
| 3295bd3a | 9019 | The upgrade from the real 0.7.0, and then pauses, kills and old disks | 1,216 | 118 | 13 | Held |
| 3295bd3a | 9020 | The soak on 9 nodes, 16 episodes | 7,290 | 137 | | Held. The worst refit was 0.9999 |

The worst refit of these runs had 0.9994. Their traffic has no services that all components share, so they say nothing of [that miss](bugs/shared_services_hide_better_optima.md).

**Seed 9014.** A restarted node is `joining` until the first version of a team that it is in. That version took 138 s, on nodes of one thread that had a fraction of a core. Batches got 429 for a long refresh meanwhile, and six full surveys of 6 to 15 s ran beside it.
With more processor time the longest wait was 9.4 s, though the tensor was then under a third as large. So starvation is the likely cause, and we changed nothing. Whether surveys should give way to a version that has waited so long is open.

**Seed 9017.** The last batches moved the window while a full survey ran, and another followed 3.6 s later. The recorder took the first list whose `surveyed_batches` was its `batches`, and that figure says nothing of the window.
We then made it happen with no fault: a scanner had a new victim in each hour, and the window held three. In each of five expiries, the list kept the expired victim for 0.6 to 1.0 s with those two figures equal, and was then exact.
So a finding's counts lag an expiry until the next full survey, and a client cannot see that from the reply. It is listed as a known issue. Giving the reply the survey's window would mend it, but came after the freeze.

**The scripts again.** All 305 ran on 737b44ec, the 20 above with their new step, and 300 held. Those include `known_good_changes_unseat_leader` and `full_cluster_expires_in_a_pause`, unchanged.
One more did not find its logs from our copy of the folder, and held on 3295bd3a, as did the seven of `wide`. The other four are as in the table: the monitor, `k21`, and the two whose state does not arise.

**Not checked by this recorder:** full disks and memory limits, power losses and lossy links but for the soak, backups, over 6 million cells, and whether a pattern's or a similar host's score is right. It does not prove that a finding which went from `false` to `new` had new targets, but only that it had an event.

## The package, and an upgrade by the changelog

The package was unpacked outside the checkout, and its program ran the README's commands, about 30 of the manual's, the Python client, a backup and restore, `demo`, and `bench` on three nodes with one killed. All nodes shared three busy cores.

**On the first try the README's commands listed no findings, and exported no components.** The first batch of `ingest` is empty, so the first version was too, and the next took 20 s where the commands waited 5. They now wait for up to five minutes while the latest version is empty. On 737b44ec and f46ee5b9 they all gave the right answers.

For the upgrade, three nodes of the real 0.7.0 had TLS, named tokens, a triaged finding, sealed hours and a history. That release's `ingest --follow` sent a log that grew by up to 10,000 rows a second, from 17 million, while a client read.

| Upgraded to | Seed | Hourly counts | Failed reads | Longest gaps between versions |
|---|---|---|---|---|
| 722f9a4c, right after the load | 71011 | Exact | 0 of 656 | 11.4 s, probably in the first node's hand-over, which took as long and was all 0.7.0's; 2.7 s |
| 737b44ec, from the package | 82217 | Exact | 0 of 441 | 5.3 s as 0.8.0 took over; 4.1 s as `ingest` was restarted; 3.7 s after the first node stopped |
| f46ee5b9, from the package, while the other checks shared its cores | 93319 | Exact | 0 of 435 | 5.0 s as 0.8.0 took over; 2.3 s |

Each time the new `ingest` went on from the old one's cursor, the triage stayed, and a revoked token stayed revoked. The package was not installed, so its scripts and systemd's unit did not run here.

`hunt_accuracy` on the new seeds 9941 to 9943 listed 191 of 192 attacks, where 0.6.0's manual had all 192 on others. It missed one slow beacon, which it listed with `--days 1`. We did not run 0.7.0 on these seeds.

## Findings after the last changes to surveys

A model that had not written them compared real clusters of 1, 3 and 5 nodes with `tests/finding_rules.py`, on 18 new seeds. It added scattered scans at their thresholds, and small sources with both a share of a distributed scan and a moving beacon.
Each seed sent three lots of rows for the same hours, and a minority or the lone node was killed after the later ones. In twelve seeds, hours were sealed before the late rows came. That made 54 comparisons, each of 1,000 to 2,700 findings.

No finding was missing or extra. One distributed scan had 36 sources where the rules gave 35, also in the build from before those changes. A later lot had drawn the same address for other traffic, which diluted its share. The rules judge from nothing, and a cluster holds what it has listed.

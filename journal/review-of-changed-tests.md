# Reviews of the tests that changed

The last two sections are about the changes since 0.5.0. For those before them, a model reviewing the tests, which had written none of these changes, compared them with 0.4.0 (81bd249).

## Made strict again

| Test | Was the old one wrong? | Now |
|---|---|---|
| `Storage.RotBeforeTheLastWriteShowsWithNoWitness` | Yes. Rot in the last write now shows if its mark survived. But the new one skipped that case. | It demands the exact outcome in all 200 seeds. |
| The simulation's one version for a batch | Yes. It demanded a number that a resume had skipped. But the new one took any number up to the jump's end. | The later number must be the first after the jump, and the earlier one must lie inside it. |
| The simulation's refused pins | Yes, since pins now take disk. But any refusal that said "disk" passed. | A disk must have been filled. |
| `test_rolling_upgrade.py` | Only when the older build is 0.4.0, which stops at the control file's format. | It demands that whole cause. |
| `Http.StalledUploadsGiveWayWhenMemoryIsShort` | Yes, it raced. But two stalled uploads can cut each other with no newcomer. | The lone upload is back as a second test. |
| `Traps.ANodeThatLagsGivesNoCellsOfAnOlderVersion` | Yes. It sent to a leader that its own cuts had sidelined, which 0.4.0 may do too. But a rest of 15 s was put between all cuts. | It waits only while the leader is sidelined, and fails without its fix. |
| A refused first batch on a node of 64 MB | No. It was replaced by cases with 100 MB and few labels. | It is back in `test_unread_batches.py`, and passes. |
| A large log on a partly full node | Not today: it passed 15 of 15 runs. Its replacement's rows take no room. | It is back in `test_large_batches.py`. |

## As strict as they can be

- `AFixedAddressWinsOverAStoredOne` tested an option that is gone. `test_copies.py` checks that a moved copy never calls its stored addresses.
- The case of `ChoiceTest` moved to `CapacityTest`, with the rule.
- `gate_test.cc` demanded the credit for usual traffic that [broke the promise](gate-bound.md). Each new case closes the gate at least as soon.
  `Waiting.ANewTeamForgets…` now clears that stricter gate first, and still checks that a new team does not close it.
- A beacon of 4, 13, 11 was [against the manual](bugs/two_hour_visit_is_a_beacon.md). Tests that sent a token in the clear, a date in 1970, or other times as a resend, relied on bugs.
- `Random` checks every promise in twice the seeds. Its demand for rare events is easier to meet in 400, but one of them is also forced 15 times.
- `Room` waits until the others know of a removal before it wipes the leader. Without that the cluster stalls: the removed node and the wiped one
  are two faults among the old four. The guarantees of 0.4.0 already ask for a quorum of both memberships in that moment.

## Not fully strict

T1, T2, T3, T5 and T8 are strict again, though in T1 and T2 an operator now resumes a lone voter after its reboot. These are not:

- [T4](bugs/T4.md) excuses unknown staleness after a power loss on every node, which is a known issue.
- [T6](bugs/T6.md) forbids 503 only in the tests that pass `only_planned_stops`.
- [T7](bugs/T7.md): pressure, backlogs, the long test of relays and the soak still run only on request.

With 0.4.0 as the older build, `test_rolling_upgrade.py` failed one run of three. A node that had just gone back to 0.4.0 did not know its staleness, which is that release's K31.

## Fixes that were undone, to see their tests fail

| Fix | Result |
|---|---|
| `changes?since` a later version | `Api.GivesEachFailureItsStatus` fails. It now has the 410 for a skipped version too, and fails without that. |
| The witness's old form | Its test in `storage_test.cc` fails. |
| The stand-in writer of a pin | `keeper_test.cc` fails, but never runs the keeper. A new test in `test_room_for_failures.py` fails if the keeper ignores the choice. |
| Early hosts after a restart | The unit test fails, but sets the flag itself. `test_early_hosts.py` restarts a node, and fails if the engine does not set it. |

## Since 0.5.0

A model that had written none of these changes read them against 92d3f4f. It also ran nine of 0.5.0's files of `ingest` tests, unchanged, on the new program.
Of their 279 cases 54 failed: by a message or a name, a refusal that is now a right answer or the reverse, an expected failure that passes, or the two below.

### Put back or mended

| Test | What was wrong | Now |
|---|---|---|
| Five tests or cases of `format_test.cc` | They need files, so they did not move to the parsers, and were deleted in `ingest`. Nothing tested UTF-16 or the real logs' counts there. | They are in `bytes_test.cc`. A cut time is now "left", where it was "broken". `--strict` fails for both. |
| `pairing_test.cc` | Its subject is not gone: 85 of its 90 cases pass unchanged. | It is back. In five joins a reply is turned round by a request in the next part, so that test ignores the direction between like ports. Both releases count such a call twice, since its parts were sent apart. |
| `history_test.cc`, and two tests of a join and a pipe | The seeds fell from 60 to 50, and the other two lost their last rerun. | All are back. One of the join's four reruns is now refused. |
| `RestoredLeaderTest` | No case let the restored leader write and then stand again. That [parted the log](bugs/K3.md) in 34 of 100 seeds. | The fault is fixed, with two more cases. For that fix `Figure8…` now crashes its first leader. It still fails if copies of an older term commit. |
| `test_events.py`, `test_cells.py` | One read the metrics of a node that may lag, and the other took no 503. Neither was seen to fail. | They wait. |
| `test_that_search_waits_for_a_limit…` | It read the refusal once, at a limit of 100 MB. At 120 MB it fails, and at 64 it passes. | It waits, at 80 MB. It still depends on the memory that the nodes measure. |

### As strict, or their subject is gone

- `Traps.GrowingFromFiveToNine…` demanded more than 0.5.0's guarantees, which ask for a quorum of both memberships until the nodes have learnt of a change.
  It now strikes within 50 µs of one survivor learning, where it looked every millisecond.
- `HalfBroken.ANodeWhoseDiskHangs…` has a disk that hangs until it is mended, where one sync took 200 s or more. The node now gets a minute to return, from 30.
  No other scenario changed its limits, timing, load or seed.
- `ReportedFit.IsCloseInEveryVersion` has a fifth more entries, to keep over 100 estimates. Its seed and its bound on every one are the same.
- `test_inherited_model.py` became two tests in `test_upgrade.py`, on folders that 0.4.0 wrote. The first also demands what was expected to fail.
- `Gate.AColumnThatRounds…` marks its summary as searched, since one that is not now closes the gate by itself. The known issue of hosts' rows takes a seed that still fails.
- Half of `Random`'s seeds are now nonnegative, and a third have collectors. Their number is the same. The soak's episodes changed only for fewer than five nodes.
- `test_guards.py` sends a header of the same length with twice the arguments, under the same limit.
- `test_rolling_upgrade.py` asks only the newer nodes who is up, since the older cannot see a node that stands by. It gained three sizes, crashes and a refit.
- The checker now demands a version's exact cells. It excuses only producers with cursors whose rows have all expired.
- The tests of running beside 0.4.0 are gone with protocol 4. The tests of the findings' book, of `Precedence` and of the signed model were ported with their demands.

### Two inputs that give fewer rows than in 0.5.0

Both exit with 0. No other old right answer or refusal in those tests became a silent loss or a double count.

- A log of one row, another that begins with that row, and a join of both. The row now counts once, where the join made 0.5.0 count it twice.
  The bytes have [two readings](cursor.md#bytes-with-two-readings), and without the join 0.5.0 also counts it once.
- A first line that was sent cut, and later comes whole in a join. 0.5.0 stored both forms, which was a double count. Now the cut one stays, and `ingest` says so.

### Not as strict

- **The memory guess for 0.4.0's folders** has one test on real nodes, where it had eight. Those went with protocol 4, but such folders still open after a stop of all nodes.
  Nothing now tests its peak memory, [that known issue](bugs/refresh_after_upgrade_passes_limit.md), a moved cluster or a lost pin. They need folders that 0.4.0 wrote.
- `test_long_fibres.py` no longer has a tensor from before protocol 5. A unit test holds the rule.
- `history_test.cc` races its runs on real threads, so a seed does not replay. One of its tests allows 5% of refusals, which the race could move. It had none in the runs made here.

The 115 cases of ten new or much changed files passed once with three workers on two cores of a busy machine. No other new test rests on measured time or memory.

## Before 0.6.0

A model that had written none of these changes read every change to an existing test from c23b973b to 67bc4f62. It then read `tests/promises` and most Python fault tests against 92d3f4f.
It ran none of them, and changed none.

### Looser since c23b973b

| Test | Change | What it no longer shows | What would be as strict |
|---|---|---|---|
| `DeferredPeriods.GiveNoWrongAnswerThroughTwoFailures` (5e736a40) | It counts restores from before the second failure, and not from the version after it. | That this version came out while old periods were deferred, which is the state that its queries are meant to meet. A cluster that always restores first now passes. | A closed gate does allow that order. So demand the old order unless the gate was closed, and in at least one case. |
| All of `test_sealed.py` (34f69f43) | The shared load sends one hour after another. | Crashes, damage and an upgrade after batches have raced the sealing of their hour. The first test still sends late rows after the sealing. | Only `test_a_planned_stop_sends_no_sealed_cells` was wrong. The other two could keep the old load. |
| `assert_room_for`, in two restart tests of `test_memory_budgets.py` (6c19b22d) | A refusal for memory may last 120 s, where it had 10. | That batches are taken soon after a restart. A cluster that refuses each for 100 s now passes. | Only the wait for the version raced. Keep 10 s until the batch gets its 200, and allow 120 s after that. |
| `test_overload_is_refused_and_passes` (6c19b22d) | The limit fell from 130 to 110 MB, and the rank rose from 32 to 64. | Nothing more than in the next table. The load is harsher, and the refusal easier to get. | Add a case with ample memory whose rounds are held up. |

`Plan` (6d743490) now gives two thirds of the seeds a policy under which changes wait for flushes. That reaches new code, and no check changed.
But the seeds are no more, so the default policy gets about 133 of `Random`'s 400. No mark demands a flush either. Scenarios on `calm_plan` are untouched.

### Looser since 0.5.0

| Test | Change | What it no longer shows |
|---|---|---|
| `test_overload_is_refused_and_passes` | The memory limit fell from 600 to 110 MB, with the same flood. | A refusal because rounds fall behind on nodes with ample memory. Its bound on memory is tighter. |
| `test_a_log_that_was_read_behind_another_writers_is_not_sent_again` | This expected failure gave way to a test that waits between the writers. | That [writers with no gap can still count twice](bugs/replay_into_pipe_counts_twice.md). The manual says without exception that each writer's output is a log of its own. |
| `test_a_refusal_under_a_writer_ends_the_follower` | The edited log now runs to row 41, past the 40 that were sent. It ended at 30. | A refusal, in a pipe, of an edited copy that is shorter than the sent log. |
| Four more expected failures of `ingest` | They were deleted: a piece of a sent log by itself, an unmarked copy within a file, a lone bare row of Zeek, and a row commented out at a word. | That these readings stay as they are. The manual now lists the first two as limits. |
| The checker's `one_content_per_id` | A 409 is excused for a batch with a cursor once its successor may be stored. | Nothing for the old loads, which have no cursors. |
| The checker's `outside_window_is_true` | Its lower bound also looks one version further. | Nothing while windows only advance, which has its own check. |

### As strict

- `Cluster.found` takes a 409 only after a first request that got neither 200 nor 409.
- `LateScans.AreEventsThoughAttempts…` has the same loop in another form. `Restarts.AKilledProcess…` has a tighter limit and one more case.
- The test of an unpinned version was an expected failure. `test_rows_outlive_both_of_their_holders` tries again after a 410, but fails if a node logs lost rows.
- `Census.ReadsOnlyAFewPages…` is no fault test. Its bound is a fiftieth of a full read, so its 400,000 new entries raised that bound in bytes.
- The test of a full list of findings moved to `test_events.py`. Those of logs that earlier releases sent gave way to `test_ingest_upgrade.py`, which was not compared case by case.
- The storms of `test_partitions.py` keep their limits and episodes. All now run with three zones and a history, so none has a cluster without zones.
- `test_a_full_cluster_publishes_after_losing_two_of_five` begins with larger batches, and still fills the cluster until it refuses.

### New tests that a busy machine could fail

- `test_an_upgrade_under_load_fails_no_read` and the others that call `change` read once which releases hold cells, from any node. A node with an old report could name both.
- `test_an_inherited_model_is_searched_once…` reads older versions once each, and a 503 fails it.
- `test_findings_go_on_through_an_upgrade…` changes the known-good list with single requests, one of them soon after a restart of all nodes. A 503 fails it.
- `Sender.DropsItsConnection…` waits with no deadline, so a regression would hang it and not fail it.

Not read: the changes to `finding_rules.py` and its tests, the additions to the tests of the console, clients, connections and formats, and most files that are new since 0.5.0.

## Exporters and forwarding, since 0.7.0

A model that had written none of 30ca06e3, fe4ed692, e35904bb and 9ac46bf0 compared their tests with those that they replaced.

| Old test | New test | As strict? |
|---|---|---|
| `test_only_calls_are_stored`, an expected failure | `test_a_row_that_may_be_a_call_counts` | It wants the opposite answer, exactly, for rows that [read two ways](bugs/rows_that_read_two_ways.md). That is a limit and no fix. It no longer sends a `conn.log` first, so nothing tests a Zeek record whose `uid` an earlier run has sent. |
| `test_a_balancer_that_gives_up_late_loses_no_event`, an expected failure | `test_a_peer_that_drops_what_it_reads_loses_no_event_of_relp`, `test_a_line_that_plain_syslog_loses_leaves_a_gap` | For RELP yes: the same balancer, and the exact list at a real rsyslog. Plain syslog still loses the event, and the test demands the gap. |
| `test_each_probe_of_a_scan_counts`, `test_a_connection_counts_once` | `test_each_call_counts_once_at_its_start` | Stricter in what it checks: hour, count, exit code and `--strict`. Its inputs are smaller, with 40 ports for 100 and four of Argus's reports for ten. The old file, unchanged but for its mark, passed all 10 cases, and the ten reports are back. |
| The helpers of `test_forward.py` | `tests/support/receivers.py` | Moved unchanged. |

That model then replaced two of the new tests, since [events keep their order again](forwarding.md#rejected-events): the webhook's and RELP's cases of `test_a_rejected_event_holds_up_no_other_and_is_not_lost`, and `test_a_findings_end_waits_for_its_rejected_opening`. `test_events_keep_their_order_through_rejections_and_a_restart` took their place, and nobody else has reviewed it yet.

Since unsure rows came, `test_only_the_new_rows_of_each_exporters_log_are_sent` is looser: it adds them to the counts, and allows one more entry in a log of two rows whose first is unsure. Comparing each kind by itself passed against 0.7.0, but not with today's build as the earlier one, whose unsure rows stay unsure.

## Unsure cells and the two clocks, since 0.7.0

A model that had written none of b957aaae, 0f2732ca and e47dd8df to 52496823 compared their tests with those that they replaced. It read them, and undid no fix.

| Old test | New test | As strict? |
|---|---|---|
| `test_flooded_sites.py`, an expected failure | `…_after_a_flood_of_likely_subnets` | It no longer demands the label `fd00::1@north`, which is now a stated limit. It is stricter on merging: distinct labels, and each site's own count. |
| Two lines of `SitesTest.LeaveRoom…` | `is_hashed` | Looser alone. `KeepTheHostsOfFurtherSubnetsApart` pins a whole label. |
| `test_hunt.py`, `as_groups` of `test_query.py`, `test_finding_rules.py` | The same, with `unsure` | Yes. `as_groups` ignores the new field, which `test_unsure_cells.py` checks. |
| `test_wrong_dates.py`, an expected failure | `test_no_number_of_rows_beyond_a_gap…` | Stricter: 24 heavier hours, three nodes, a restart, and every cell. |
| `test_forgotten_refusals.py`, `test_refused_hours_after_a_gap_expire_old_ones` | `…_on_the_operators_word` | Yes, for the new rule. The exact start is demanded before and after the word. The window's moves are no longer checked. |
| `test_a_feed_that_resumes_expires_hour_for_hour…` | `…_on_the_operators_word` | Yes. Its first three checks could pass before the window was looked at, but the test above shows that it was. |
| `test_a_stray_in_the_feeds_own_pack…` | It waits for the next hour, and not for a crossing | Yes for users. It no longer reaches the weighing of a pack, which is gone. |
| `test_a_misdated_batch_that_it_refuses…` | It also offers the next hour | Yes. That hour now causes the failed filing. |
| Four tests of weights in `traffic_test.cc` | The suite `Gap` | Stricter on deletion. `window()` now skips the gaps, so `new_window()` repeats the cases that have one. `ALightFeedExpires…` waits 40 hours, as the rule demands. |
| The tests that only gained `let_expire` | The same assertions | Yes, with the word. `test_a_month_loads_in_any_order…` so no longer covers the default, under which its load waits. |

None of them had a history that is older than the book of arrivals, real rows that came late, or a change of flags at a gap. Each of these [deleted rows](two-clocks.md#what-a-second-reader-broke).
That model changed two tests itself, which nobody has reviewed. `ALostPackIsShown…` gained the operator's word, since it shortens a history across a gap. `BelowLevel6RecordsAndSnapshots…` checks level 8 as well as 7.
## Pieces, rotation and Kafka, since 0.7.0
A model that had written none of 1485ebef, e67566eb, 0785686a and 4ed95e2b compared their tests with those that they replaced.
| Changed test | As strict? |
|---|---|
| `held()`, `await()` and the races' totals skip unsure rows | No: a whole log sent again as unsure would have passed. `OnceTest` now ends by demanding none, and a piece's run that passes must add none. That check led to a [lost top](unproven-rows.md#what-a-second-model-then-found). `Site.held()` in Python still overlooks them. |
| `plant.Kafka.produce` set a key on every message | No: nothing read a keyless topic into a cluster any more. Keys are now set only for `traffic()` and the benchmark. That traffic has both directions between like ports, which [needs a key](bugs/round_robin_topic_counts_twice.md#which-records-need-a-key). |
| `test_a_topic_that_needed_other_flags…` wants exit 1 | Yes. The old one relied on the quiet failure. |
| `test_a_partition_is_read_on_from_where_it_forks`, `test_no_unread_message_is_skipped…` | Yes. Counts stay exact, and the unsure rows are bounded and must be named. |
| Three tests of tiny true copies, and `RotatingLog.…OnlyTinyCopiesFail` | Yes. The rows stay exact, and only named tiny copies may fail. They had the input of `test_a_short_log_is_not_taken_for_a_copy_of_its_neighbour`, which is the safe side. |
| `test_writes_just_after_the_truncation…`, the touched log, the row after a header | Yes. They have the events of a real loss, still demand every row, and logrotate's own steps must still pass. |
| The two shared bursts | Stricter on losses and double counts. A log's own rows beside a burst near its top are now unsure, where the long one's used to count. |
| `AnEditWhereTheTimeGoesBackIsNoGrowth` | Yes. The row that now counts is new, and the list is exact. |
| `APipeAndItsTailMayBeSentAtOnce` | Stricter: exactly 600, for five tails. |
The arguments for what cannot be decided hold for the truncation (equal events), the tiny copy (equal bytes, and names that differ alike) and the doubted offsets. That for a piece with no landmark shows only that a cursor of a fixed size cannot know it, and that a poller can write the same bytes. The keyless topic had no such pair of cases, and has two now.

## Unsure rows
A model that had written none of 943aae8c read each test that it changed.
| Test | As strict? | Now |
|---|---|---|
| `test_a_copy_does_not_replace_its_originals_backup` | The copy stays a trial | No. Any trial is refused, so it no longer reached the check for a fork. It now also promotes the copy, which has more batches than the folder and lacks one, and demands that refusal. |
| `test_a_trial_behind_a_balancer…`, an expected failure | The same, with `ingest` | Stricter on rows, but its turns went from trial, original to trial, original, trial. A balancer that alternates by request [stalled most commands](trials.md#what-a-second-reader-broke), and now has its own test. |
| The other two expected failures of `test_idle_senders.py` | In `test_trials.py` | Stricter: one demands the 421, and the other both orders of the URLs. A patience of 1 s for 10 costs nothing, since the refusal does not depend on time. |
| `test_a_trial_with_the_same_flows_writes_nothing`, `…that_keeps_less…` | `test_a_trial_writes_only_a_folder_of_its_own` | Yes. The backup is now always refused, so the cases of triage and known-good add nothing, and the folder's bytes are still compared. |
| `test_a_trial_restore_gets_the_folder_only_if_told`, `ARestoreInPlaceInherits…` | With a promotion | Stricter: refused before it, also with `--take-over`. |
| `test_a_copy_on_retired_machines_gets_no_rows` | 503 for 421 | Yes. It still demands that nothing is stored or acknowledged. |
| `test_an_abandoned_attempt_does_not_move_a_python_pin` | It skips the choice of a cluster | Yes. Otherwise another request would be the one that hangs. |
| Those that only gained a promotion, `--take-over` or the trial's id | The same assertions | Yes. But the released folders now open only as promoted copies. That an upgrade in place stays live rests on the builds that are held at levels 6 and 7, and was checked by hand with 0.7.0. |
That model then changed two of the new tests, and nobody else has checked this. `test_a_path_may_have_a_colon` takes `./s3:/keys` for `s3:/keys`, which must now be refused. `test_a_restore_into_an_earlier_release…` first demands a refusal while the original runs.
| The cases of `test_exporter_records.py`, `test_exporters.py`, `exporter_rows.py`, `test_syslog.py` and `test_formats.py` | Yes. Each still wants an exact list. A row became unsure only if it was open at the log's start, or had been dropped. | |
| `series_test.cc`, `reader_test.cc`, `stream_test.cc`, `format_test.cc` | Yes. Where they allow an unsure twin, they give the exact number that count. Rows that were put in front move the subject away from a log's start. Five that were disabled want bounds or an unsure row, which is the new promise. | |
| `RoutesTest` | No. It folded the ports, so "all is unsure" passed. | Every route wants 90% to count. Those with one log, a pipe or a topic allow only what began in the first 125 s to be unsure. Three routes with logs of a few rows fail that in some seeds, since a pause after so short a log may be a gap. |
| `test_only_the_new_rows_of_each_exporters_log_are_sent` | No. It folded the ports, and allowed an extra entry. | It compares each kind, and allows no extra entry. A count may lack only where the first run sent that call as unsure, which 0.7.0 never does. |
| `RosterTest` | Yes for the count, which is exact with a late log or a killed run. With a missing log it wants each connection stored, and none counted twice. It sets no limit on unsure twins. | |
| `PairingTest` | Nearly. It ignores unsure replies, so it no longer shows that none is stored beside its request. `PromiseTest` limits those. | |
| `ARunMayEndBetweenAReplyAndItsRequest` | Nearly. All 60 are stored once, but any 12 may be unsure, and not only those of the first seconds. | |
| `test_events_keep_their_order_through_rejections_and_a_restart` | It wants the opposite of the tests that it replaced, on purpose: no event passes a rejected one. It is exact about order, adds a kill and a 500, and fails if an event is lost. No test now has a finding's end behind its rejected opening at a webhook, but the order implies it. | |
The reviewer then replaced two expected failures. The AWS case still wants two entries, and now says which is unsure. The Argus case wanted one entry, and now wants three unsure ones and no count, since [the later reports cannot be decided](bugs/idle_argus_connection_counts_again.md). Nobody else has checked those, or the two stricter tests above.




`test_joined_one_way_logs_of_which_one_answers_the_other` wanted a double count: an NTP call whose two rows lie in two logs counted once in each direction. The roster now pairs them. The test wants exactly one count and no unsure row between those hosts, with the logs in either order. Nobody else has checked that either.

`PromiseTest` was run with four faults put into `Connections::give`. Of its 180 cases, 96 failed when every row was unsure, 72 when doubted rows counted, 135 when unpaired replies and reports were dropped, and 177 when one client's rows were.
## Trials, since 0.7.0
A model that had written none of a204cc9a and 3e7e348b read each test that they changed.
| Old test | New test | As strict? |
|---|---|---|
| `Effort.TheWidestMoves…` | No. `FitsFloodsWithNextToNoMemory` would pass if the limit were ignored. | `SearchesACoreThatFitsTheMemory` checks each core's size at three limits. Nothing checks that a pool, momentum or parallel tries are left out. |
| `Effort.RefitsThatGainNothingBackOff` | No, it had no successor. | `ASteadyStreamGetsOnlyTheTriesThatItsGrowthEarns` has its scene and allows no unearned try. It fails if tries are granted with no upset. |
| The two tests of a barren inventory | Nearly. The successor checks the same three verdicts of `unlisted`, but not that a plan obeys them. | |
| `AChallengerWhoseLeadIsInDoubt…` | No. Its estimate is gone, but a core can mislead as well, and nothing showed that all cells decide. | `ALeadOnACoreIsJudgedOnAllCells`, which fails if every lift is kept. |
| `ARandomStartFindsThemOnAMiniature…` | Yes for users: the same scene and bar. It no longer shows which move finds the patterns. | |
| `FewerChangesWaitWhereMemoryIsShort` gained a steady pattern | No. The old workload fails on three members for a [real fault](bugs/noise_hastens_flushes.md), which costs time. | That workload is an expected failure, with its assertion. The new one stays, for the rule on memory. |
| `LastsLongerWhileFlushesGainLittle…` gained the same | Yes, the old test was wrong. Its second flush gained 0.19 of the allowance in 1.46 waits, which is 0.09 for one wait, under the aim of 0.15. So patience rightly rose. | It asserts that the flush gains much, which is now 0.56. |
| `ALostPackIsShown…` gained the operator's word | Yes. The word comes after every check of the loss, and the manual says that a shorter history waits at a gap. `test_gaps.py` covers that wait. | |
| `arrived()` in `traffic_test.cc` | Yes. Its two lines bypass only the branches that the same commit added, so the older tests get the same book as before. Those branches have tests of their own. | |
| `test_events_keep_their_order…` | Yes for the promise of order. It lets a RELP server take event 3 once before event 2, which the manual did not say. | The manual says so. |
Nobody else has checked the new tests.
| `Held.AMonitorsFirstRoundDoesNotStay` | `…StaysWithALowScore` | Yes. It demanded the opposite of `AScanThatGoesOnAtAMonitorsPaceStays` for one input. The new one pins the likeness, the score, the reason and the flows. |
| `Held.TheFirstCallsOfClients…`, `…OfANightlyJob…` | `…StayWithALowScore` | Yes, on the same inputs. They follow from the rule that no judgement ends a scan. |
| `Held.AScanOfAnEarlierReleaseIsHeldOnce…` | `…IsProvisionalUntil…` | Yes, for that rule. |
| Three audits of hosts that come and go | Both sides of 64 | Yes. They were against `AttacksWithTwoPassesInARowAreNew`. Two keep their old input, and now want "new". The third has 21 and 22 guests for 200. So no test keeps an audit with many guests low. |
| `BookTest.DISABLED_EveryEventKeepsWhatHideNeeds` | `Hiding.NamesEachFigure…`, `test_hide_gives_null_…` | They demand a refusal in place of an answer. The second gets it by one large scan, so no test on the real programs uses up the room of old events. |
| The demo "has 12 findings" | Twelve first, then up to two clients | Looser: it allows two false alarms, and two is a guess. They must come last and be marked. The demo's own line is no longer checked. |
| `tests/finding_rules.py` | No exceptions for large sources | Stricter. `with_attacks` adds flows that must be counted. |

## Scores in place of ends, since 0.7.0
A model that had written none of e3567a82 compared its tests with those that they replaced. It read them, and undid no fix.


## The search on a core, and three later changes
A model that had written none of 59e84416, 72fd332e, 402c8686 and 5393de69 compared their tests with those that they replaced.
| Changed test | As strict? | Now |

## Checks on cores, pulses and the pace

A model that had written none of these changes read every hunk that removes a line from a test, from 55b51144 to 7afb93e1. It ran none of them, and undid no fix. It wrote the changes to `test_bound_tokens.py` in 63ccd956, which only add cases.

### Looser

| Test | Change | What it no longer shows |
|---|---|---|
| `CheckTest.LeavesItClosedOnceTheRefreshIsFarOverdue` (4a8c61c4) | Its noise grew from 5,000 to 50,000 entries. | Where the gate closes. It may now stay open for ten times the change. |
| `Looks.KeepTheGateOpenBesideASweep…` | It runs again. The gate must be shut by a growth of 0.6, where it was 0.4, and a refresh be due only from 0.2. | That a sweep is forced as early. It demands an open gate for longer. The two rows are one change of policy, which lets the model go further on checks alone. |
| `Restarts.APausedProcessIsWaitedFor…` (42048884) | The pause of 1.6 s is now a held lock, and a real pause lasts 1 s. | That a pause of 1.6 s costs no new attempt. The guarantees changed with it. `Silent` is new, and demands the faster notice. |
| `Stalls.ALargeBatchIsRefusedForCertain…` | Its rounds take 1,500 entries. | A refusal with the default rounds, where the batch is now taken and another test demands that. The bug's remainder is a new disabled test. |
| `Improve.SearchesACoreThatFitsTheMemory` (c131d849) | Its largest case fell from 150,000 to 80,000. | That a core uses ample memory. The commit gives no reason, and no case checks that such a core keeps within it. |
| `ProbeTest.ReadsAllCellsIfRecentOnesAreMissing` | It wants one look, and not an exact summary. | That the result is exact, since a look reads a core. |
| `Miniature.ALonePatternAmongLightLabelsCountsOnce` | It has one cell, with weights that are given. | That a real draw's weights have that effect. |
| `OpenBins.AProbeReadsOnlyTheNewChanges` | It became `AProbeClearsNoise…`. | Any bound on what a probe reads. A probe now reads all open bins by design. |
| `Miniature.KeepsALabelThatBecameHeavyLittleByLittle` | Deleted. | That sums which are kept between checks see slow growth. Cores keep such sums too. `AScanThatCreepsIn…` covers only the outcome. |
| `LateRows.ALostPackIsShown…` (8d742ef5) | It waits for unreadable bytes, and then 10 s. | The refusal, which is gone by design. The nodes' states get 10 s more. A new test demands that batches go on. |
| `CalmRounds` (1aac8f00) | All have signed factors, where they had nonnegative ones. | Nonnegative rounds through a crash or a lost sum, and their hops on the routes of a thousand. All cases have since been given both kinds. |
| `finding_rules.py`, `with_attacks` | The reference follows the new rule. | Nothing by itself, but it changed with the code that it judges. Its limit of 8,192 addresses for beacons is gone, which is stricter. |

### As strict, or stricter

- `backlog_test.cc` and `stream_pace_test.cc` went with their classes. `pace_test.cc` has the cases of a load's start and end, and `ACalmStreamAfterALoad…` from `Precedence`. A stream's remembered pace is gone. No unit test there has the backlog after a recovery, which the simulation's `Feed` has.
- `Precedence` lost its assertions on `may_run_ahead`, and `Miniature.IsNotMadeIfMostLabelsAreHeavy` its subject.
- `Core.IsSmallAndKeepsEachPatternsEnergy` allows 3% where it allowed 8%. Two tests of `Look` count one more look, exactly, and one now counts the sweeps too. `owed_for_the_rest` goes through `check_model`, with the same demands.
- The three expected failures of `test_unsure_bounds.py` are ordinary tests, which also demand no unsure rows. The routers' has five times the calls, at ten a second where it had one. The scan's compares the count, and no longer each port.
- Five disabled tests run again, four of them with their old bodies.
- The simulation's `admitted_put` accepts the one unanswered content among rivals. The version's cells must still match that content exactly.
- `Queries.AreExactUnderRandomFaults` judges only the first page, exactly, where a third of its seeds cut a result short. It needs as many answers, and may take up to twice the seeds, which eases its other two marks in that case.
- `test_too_many_rows_are_refused` now wants exact first rows for a `limit`, and still 413 without.
- `SitesTest` pins another hash, of an unreleased layout, and gained five networks. `test_bench.py` expects the new default of eight hours.
- `test_a_gap_inside_one_batch…` is no longer expected to fail, and gained a case. `test_a_consumer_may_be_killed…` mends a race in its mock broker, with the same checks.
- The rest are new names or signatures, other ports, and further cases.

## Not yet reviewed
`queries_answer_or_fail_cleanly` now allows the documented 404 for a query that began before any client had seen a version. A slow first version had failed `test_the_network_fails` by it. `Cluster.promote` waits for the node to show its trial. `Senders.are_refused_by` also takes a new follower's own report as proof that it has tried, since such a follower no longer sends a trial anything that it could refuse.


## The tests of checks on cores

| Test | Answer |
|---|---|
| `Improve.SearchesACoreThatFitsTheMemory` | It has its size of 150,000 again, with a policy whose limit on labels does not come first |
| `KeepsALabelThatBecameHeavyLittleByLittle` | It is back, for the slices that probes keep up |
| `CheckTest.LeavesItClosedOnceTheRefreshIsFarOverdue`, `Looks.KeepTheGateOpenBesideASweepUntilItIsFarOverdue` | **The product is looser, by design.** Age alone closes the gate once half of the energy is unswept, where it did at 4 to 12%. Until then the rows' loss is booked as debt. The second test was disabled before, and now wants the gate open until 0.4 and not 0.25. [The 2% with that](checks-on-cores.md#the-2) was 0.990 at worst, in few versions |
| `ALonePatternAmongLightLabelsCountsOnce` | A core leaves out a lone cell that is light in two modes, so the old scene has none to start from. The test gives the weights itself, and wants the same energy |

## Three late changes

A second reader found the first two as strict as before. The first no longer covers a surge before any window exists, and nothing checks that the refusal then ends. The third has had no second reader.

| Test | Change | Why |
|---|---|---|
| `test_later_hours_get_into_a_cluster_that_a_surge_has_filled` | It waits for a version with a window before it fills the cluster. No assertion changed. | It failed once with `memory_busy`, a second after the start. In 12 of 12 starved probes the surge was first refused while version 1, which has no window, was the latest. The reserve for later hours needs a window, so the small batch then passed only if the surge had left room for it. The failure itself did not recur. |
| `Teams.AnyOneLostChunkFailsTheTeamWithNoSuspect` | The copy is lost too. | [Small parcels are sent again](resent-parcels.md). |
| `test_too_many_rows_are_refused` | A `limit` is now answered, and compared with the rows. | [First rows](first-rows.md). |

## Sites, limits and a seed's time

Read by someone who wrote none of these changes.

| Change | As strict? |
|---|---|
| `test_a_site_excuses_no_traffic_of_another` replaces a known issue's test | Stricter. It has the old scene, counts south's findings where the old one wanted any, and adds the other direction, an entry by peer, a change of the table and a restart |
| `test_a_known_good_entry_shows_no_words_of_another_site` | Stricter. South's entry for a host that has moved to north was shown without its words, and is now left out. The list is still compared whole |
| `limits_test` | Yes. Every old file and value is still there. It gains `memory.high` and quotas of both versions |
| A seed gets 600 s of processor time, and not of the clock | **It was not.** It catches any loop, and the scheduler reports tasks that all wait. But tasks share one thread, and the node's code has real mutexes and `call_once`, as in `Binding`, `CachedFile` and `Layer`. If a task were suspended inside one, the next would sleep for ever, and the run would hang and name no seed. We know of no such place, but only comments forbid one. `simulate` now also ends a seed that has used under 10 ms in two minutes. Two seeds that a preloaded library made lock a mutex twice used 0.2 s together, and were ended and named after 240 s |

## The end of protocols 5 and 6

A model that had written none of bc7fe6a5 read its changes to tests. The archives of 0.1.0 to 0.5.0 have about 3,000 cells, and no test read their findings, so they could not stand in for the builds that went.

| Deleted or changed | Coverage |
|---|---|
| The waits of sites, cursors, a follower and a shorter window for level 6; a founder at level 5; `may_drop`; writing format 5; `reduce` | Their subjects are gone. A log that rotates while the cluster is away has a test of its own. |
| `test_findings_go_on_through_an_upgrade_and_then_have_events`, `test_an_upgrade_seals_old_hours_with_no_further_batch` | **Lost, and now back** for a cluster that is stopped, which is the only way left. `released/unsealed/protocol-5.tar.xz` has 600 findings, a pinned list, a known-good entry and an unsealed hour of 1.6 million cells. The test wants the same lists, one event for each finding, sealing with no batch, and all of it again after a crash. The last `tidecp_level5` wrote it, and not the real 0.5.0. |
| `test_pins_from_before_an_upgrade_outlast_a_restart` | **Weaker.** Pins of 0.7.0 are already stored whole, so it no longer has 25 large ones to convert. The new archive has one, and only its findings are read. |
| `test_a_tensor_from_before_the_upgrade_keeps_its_positions` | **Weaker.** No generic tensor passes through format 5 any more, whose reader has a line for the kind of positions. Run once by hand from `tidecp_level5` with all nodes stopped, it passed. No archive has such a tensor. |
| The case `level6` of `test_a_copy_from_before_the_upgrade_stays_live…` | **Lost for the backup's part.** That a converted cluster stays live is checked only by the test with the real 0.7.0 at protocol 6, since the archives open as trials. |
| `test_an_idle_follower_knows_its_cluster_after_changes…` | Weaker, by design: level 7 counts the changes of members that level 6 did not. A follower that outlives the conversion of such a cluster has no test. |
| `InheritsTheFindingsOfFormat5WithTheirIds`, and `survey_of` in `state_test.cc` | As strict for what is read. Their old updates are now written by hand, so only the new archive has updates that a program made. |
| `AnOldLedgerIsConvertedWhole…`, `AClusterAtLevel7IsNotConverted` | New. No test killed a node at the conversion, so [the check](check-of-0.8.0.md) did. |

## Cheaper refreshes, bursts and ID tokens

Read by a model that had written none of 9382b8a7, 97d387e7 to 538b4310, and 175afdd7. Where a bound or a policy had changed, the old one was tried on the new code. 06794bc4, 7f3f7ebb and 2a20ea7b change no test.

| Test | As strict? |
|---|---|
| `Core.HoldsOnlyStrongRows…` | **Five times looser, as the product is.** The inner product now comes from the destinations' sums, and is off by 2.7e-5. A plain sweep in that order is off by 1.7e-5, and one that ends with time by 7e-8, so the cause is floats and not the books. The old 1e-5 is back for a solve of time on the same rows. **Since mended:** a hot row now moves into doubles once in 512 terms and not 2,048, the error is 2.5e-7, and both bounds are 1e-5. Three pairs of `als_bench` took 5.55 to 5.67 s before and 5.57 to 5.80 s after |
| `Expiry.TakesOneSweep…` | **It had left the default policy,** under which a tenth of the window now expires with no sweep. The fit is then off by 0.0012 and not 0.0001, nearly all of it from the round before. It now runs under both policies, and counts the sweeps, which it never did. The price in rows is under [K8](bugs/K8.md#why-it-is-still-open) |
| `Expiry.OfASmallPart…` | Yes. Rows and fit have the same bounds, over twice as many expiries. The sweep may come after 9 bins and not 5, which is the new policy |
| `Layout.ACoreGives…` | Yes. With no memory for a search its slabs are as small as before, which it asserts |
| `ALiftGivesTheLabels…` | Stricter. It has the same bound after a sweep and a half, as a lift does, and not after two |
| `SettledRowsWait…`, `AHostThatIsNewInANewTimeBin…`, `WhatANewTeamForgot…` | **They had left the default policy,** and all fail under it: the scene's spare component lies in the open bin, so its changes are bursts. The scene now has a second service for that component, and they pass under the default with the same assertions. The third sends its client's cells one at a time, and still asserts that each mode has a wrong row first |
| `Sift.Keeps…` | Yes. The policy only sets its verdicts, and the assertions are the same. It keeps that policy, since in the other scene 40 more cells are unsettled |
| `AFullRefreshEndsBySolvingTheDestinations` | **It could have passed with no wrong row, or no sweep.** It now asserts both. It calls a whole refresh, which is nearer the product than the old call |
| `IdToken.NeedsTheSignature…`, for HS256 | Stricter in one way: the provider lists the very secret, and the token is still refused. The secret is no longer the public key as PEM but as a JWK, which is the only form that the code now holds. It gains PS256 with a strong key and a weak one |
| `test_hosts_rows_keep_up_with_a_stream` | **It was not:** the expected failure had become a pass under a second bound. It is back beside that case, with 60 checks where it had 15 |

The rows for `Core`, the first `Expiry`, the three waiting tests and the refresh describe changes by this reader, which have had no second one.

Nor has this one. `VersionsResumeBeforeALostNodesOldBinsAreBack` failed for seed 5, since restoring the old periods had fetched all of their tiny files, and no copy followed. It wanted one copy. It now wants one restoring, which must not come before the versions either, at most one copy, and no heir that still lacks a file. Its seeds and times are the same.

A third model then read those two groups of changes. `Saving` is as strict: a read says `recovering` while its node lacks files, so the test still fails if the files come before the versions, or never. The others only add assertions, or return to the default policy.

## The last changes before 0.8.0

A model that had written none of them read every changed or removed test from 722f9a4c to 0650b081.

| Test | As strict? |
|---|---|
| `test_flows_with_no_pattern_until_it_is_full`, for two expected failures | Yes. The limits, ranks, hosts and first batches are the same. The old ones stopped at any refusal, and this one halves its batches and goes on. The case of three nodes now has 100 ports and not 1,000, and stops after 100 batches. Both cases passed one run, in 330 and 631 s. **The three nodes were not yet full** at batch 95, with 19M cells and a peak of 262 of 300 MiB. As before, nothing asserts that a batch was taken |
| `test_no_restart_lets_a_full_node_take_more` | Yes. It moved unchanged, and must now pass. Not run here. Like the row above it needs `--issues-at-scale`, so CI guards neither fix |
| `test_a_small_member_does_not_write_a_pin…` | It did not change. It bounds the rise of a peak, so the pages that a node now gives back at its start could have hidden a rise. They do not: the peak before the pin is 1.2 MiB above the resident size, and was 0.8. It then rose by 2.6 of the 10 allowed |
| `test_each_version_keeps_the_promise`, for `creeping_optimum_is_missed` | Yes. It has the same scene and last batch, judges every version, recomputes the fit, and takes ten starts for five. Its first case now loads 56 batches and not 52. A build from before the fix fails that case. **It passed the other two** in one run, so they are not shown to guard the fix |
| `test_hosts_rows_keep_up_with_a_stream` | Stricter. Seed 7131 must now meet 99%, and a new seed keeps the expected failure, with a floor of 98%. [The recorded run](bugs/K8.md) met the first with 99.0%, so it has no margin. Not run here |
| `Expiry.TakesOneSweep…` | Yes. The assertions are the same, and both paths still run. The default policy now takes the one with a sweep |
| `Core.HoldsOnlyStrongRows…` | Stricter, with 1e-5 for 5e-5 |
| `RandomStore.ASearchGives…` | Yes. The half that went tested a function that is deleted |
| `Prober`, `BacklogAfterAStream`, `RecoveryTraffic` | Yes. Their helpers changed for new cases. The old ones keep their scenes and bounds |

**Two new expected failures** were read and not run. CI skips both. A crash, a failed audit or a missing figure raises another error than the expected one, so only the comparison can be excused. Their patterns match the benchmark's output.

- `test_a_load_of_billions…` compares 10G entries with 500M, and not with 0.6.0. Any cause of a slow large load would fail it, such as spilling on a machine with too little memory.
- `test_memory_peaks_within_a_tenth_of_0_7_0` has the right baseline of 28 bytes, but that is from another seed and 32 quiet cores. It says little on another machine.

**Two rows had left the known issues.**

- **Healthy nodes left out under a load: it stays out.** The row said that the mends had run only in the simulation. Since then the third run on 1,000 nodes left out only a starved machine, and the fourth nobody. That is two runs, and detours still multiply. The fourth never saw a version after its cut, which `minority_cut_stalls_versions` covers.
- **A starved root: it is back.** Its fix rests on one pair of runs, and has no test. We ran nine nodes on one busy core and killed four, twice with the fix and twice without. Nobody was barred in any, so that shows nothing either way.

The two tests of [two starved workers](slow-nodes.md#the-root-as-the-measure-of-another) and `test_shared_services_hide_no_better_optimum` are this reader's, and have had no second one.

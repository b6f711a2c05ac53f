# The tests that changed since 0.8.0

This is a model's review. The model wrote none of the changes. It read every changed and new test from 29f7824e (0.8.0) to 8371122d, and built and ran none of them.

## Looser, with no sound reason

| Test | What is lost | What would mend it |
|---|---|---|
| `test_a_large_nonnegative_scene_of_near_ties`, deleted with `large_fit.py` | It was [that bug's](bugs/nonnegative_version_misses_a_tie.md) only named test, and the page still names it. Three drawn scenes replace it. Two are nonnegative and all run in CI, but nothing shows that they hold the tie of seed 88020. | Bring the scene back, or show that a drawn one fails without the fix. |
| `test_shared_services_hide_no_better_optimum`, deleted with `creeping_fit.py` | An expected failure whose bug is [said to be fixed](bugs/shared_services_hide_better_optima.md), by a thin margin (0.988). Its successor checks the sum that a model owes, and not its fit. The case that showed the bug can no longer be run. | Keep seed 774012 as an ordinary test at scale. |
| `Teams.AnyOneChunkThatNeverArrives…` | Its demand for no suspect is out of date. But it blocked each chunk in turn, among four members, on direct and relayed routes, and all had to end. Its successor has two members and one broadcast. | Block each chunk again, and demand that every member ends. `Teams.AnyOneChunkThatIsLostEveryTime…` now does. |
| `test_paging.py`, added and deleted since 0.8.0 | It paged through the Python client during triage. Its successor pages over plain HTTP, so it would pass if the client went back to offsets, which was [the bug](bugs/python_findings_skips_while_others_triage.md). | Bring it back. |

## Looser, for a sound reason

| Test | Change | Reason |
|---|---|---|
| `LargeTensor.ARefreshReadsEachFileAFewTimes` | Each limit is two passes higher. | That is just the recorded cost of [K8](bugs/K8.md). |
| `BusyHosts.ClientsCount…`, `Sites.APublicHostIsBusy…`, `Sites.LightClients…`, `Survey.TakesANewClient…` | Their clients' counts now vary. | One flow to every host [is now a scan](bugs/scan_of_live_servers_is_missed.md), also if a real client does it. |
| `Survey.TakesNeitherReplies…`, `Evasion.…ButNotRepliesToIt` | Replies may be listed, with a low score. | The old ones demanded that scans of high ports be missed. |
| `Lookalikes.OnlyAFibreThatAScanCounts…` | The probes are as heavy as the caller. | The old one hid a beacon on a scanned port. A new test has that case. |
| `Sealed.ANodeThatWasStoppedTakesItsOwnTilesBack` | It streams until there are 5,000 cells. | With fewer, no tile moves. Its demands are the same. |
| `test_a_backfill_may_go_on_after_the_upgrade` | It expects one unsure row after 0.8.0. | That release stores it so. The figure is still exact. |
| Six tests of level 7, and `Held.BesideAnEarlierRelease…`, deleted | No node works at that level now. | Sound, but 0.7.0's folders still open. Two of them also checked a resend of a batch that 0.7.0 stored with no site, and that a copy made under 0.7.0 cannot take its original's backup. Those checks went too. |
| Two tests of vouching, deleted, and its call in `FabricTest.PacketLossEnds…` | The code is gone. | New tests check the one limit, and the reports of drops. |

## As strict, or stricter

| Test | Change |
|---|---|
| `Teams.AnyOneLost…`, `…LostOnTheOldWay…`, `…KeptUpToABound` | They demand success where a lost chunk used to fail the team. Two also count the resends. |
| `CheckTest.LeavesItClosedOnce…` | The gate must stay closed after 27,000 cells, not 50,000. |
| Three tests in `waiting_test.cc`, and the simulation's `kHuge` | The same thresholds, without a setting that is gone. |
| `Gap.ItGuardsATrickleToo`, `…AFewStrays…`, `…ALiveFeed…`, `Retention.NoOneClock…`, `HistoryBookTest.OnlyTraffic…` | Exact results under the new rules, with more cases. |
| `Detector.EachAttack…`, `Held.AScanOfAnEarlierRelease…` | Other exact results: a beacon's first hour counts, and so do a share's first bins. |
| `finding_rules.py` | It still gives exact findings. It changed along with the rules, so it is no independent evidence for them. |
| The simulation's plans, and `Objects` | A third of the seeds get small queues and shared links. Objects are read in steps. |
| `state_test.cc`, `test_upgrade.py`, `test_previous_protocol.py`, `BookTest.EventsHaveNoWhole…`, the neighbouring levels' builds | They follow the levels. A moved copy is now a trial, so one test names it. |
| `test_known_issues.py`, and `xfail_strict` | A script that dies, or an expected failure that passes, now fails. |
| `Stalls.ASlowNodeThatAlone…`, `test_expired_findings.py`, `test_many_addresses…`, seed 40171 in `test_rows_keep_up.py` | They were expected to fail, and must now pass, with the same limits. |
| `FewRowsTest.AFeedAboveAnother…` | Still expected to fail, now for each feed. Any failure will do. |
| `test_idle_clients…`, `test_flows_with_no_pattern…`, `test_a_200_counts…`, `test_a_small_batch…`, and additions to `test_query.py`, `test_bound_tokens.py`, `test_sign_in_faults.py`, `oidc_test.cc` and `covers_test.cc` | More cases or tighter limits. |
| The mocks in `test_delivery.py` and `destination_test.cc` | They answer more as a node does. One test now uses a real filter. |
| `PromiseTest` on tidy feeds, `test_no_route_shows…`, `test_no_restart…`, and the rest | Helpers moved, or signatures changed. |

## New tests that are weak

None is wholly without a check.

| Test | Weakness |
|---|---|
| `Untidy/PromiseTest.ParallelRunsKeepTheBounds` | **It is skipped because it failed one try in ten.** The bug is open, and has an expected failure of its own. But the skip hides any other fault of parallel runs on such feeds. |
| The other `Untidy` routes | CI's 12 feeds pass, but [9 of 1,800 runs](a-clock-for-each-device.md) on 120 feeds failed. They also allow unsure rows, and on routes out of order two routers' copies may both count. |
| The long pause of `test_a_small_batch…` | **It can fail by chance.** It must fail, and watches 52 s for work that begins after 45 s. On a slow machine it may see too little, pass, and so fail CI. |
| `test_many_addresses…` | It demands that the sign-in ends in time, but not that it succeeds. A quick refusal or an exception passes. |
| `test_every_route_alone…` | It measures a route again if it rose too far. That excuses memory that a route takes only the first time. The absolute limit has no second try. |
| `OneMoreCount` | It tries up to four seeds, and one success is enough. |
| `test_neither_a_restore_nor_a_restart_dates_a_batch` | It polls until the date is right once, so a wrong date before or after passes. |
| `test_a_burst_of_late_rows…` | It resends until each batch is taken, and never reads the rows back. |
| `test_work_still_spills…` | Nothing shows that the refresh is still to run when the disk fills. |
| `TimelyExpiry` | The judge believes `outside_history`. Rows that are wrongly left out, and said to be, pass. |

Two older tests rest on their seeds, by the developers' count: `Prober.ABurstOfLoss…` fails with 15 of 30 others, and `Prober.GoesRoundAFew…` with 4.

## Two live clusters

**The argument in [one-expiry.md](one-expiry.md#two-live-clusters) holds while the cut lasts.** The original gets the same messages in both runs, so it acts alike. That rests on two choices: a cluster whose nodes are all up acknowledges with no outside party, and a restore can be promoted without the original. Giving up either would close the hole, at a cost in availability.

It shows less than the page suggests:

- **It covers only the cut.** For the time after it, a fix is possible, and none was tried. That half is an open bug.
- **`promote`'s refusal does not help in a cut.** A URL that takes no connection counts as no original. `--force` and the HTTP request skip the check.
- **Senders make up for the loss only** if one of their URLs leads to the promoted cluster and they still have the rows. Other rows that the original acknowledged are only in its folders, which [the manual](../docs/backup.md#trials) says to empty.
- **The test shows another case.** It pauses the original, forces the promotion, and sends a batch the moment the original runs again. No notice after the cut could reliably come first, so the test would still fail after such a fix. A failed `backup` or `restore` also counts as its expected failure.

What could still be done:

| Step | Gain | Cost |
|---|---|---|
| The manual says to back the original up into a new folder, and to compare `/v1/producers` on both, before emptying it | The operator sees which batches to send again, and destroys none | Only words |
| `promote` names the URLs that it could not reach, and says that silence proves nothing | The operator knows to stop those machines | One message |
| Each backup holds a secret whose hash the original keeps. Promotion reveals it, and clients or the promoted cluster pass it on. The original then refuses batches until an admin says otherwise | This meets the objections to both rejected ways: a collector cannot forge it, it needs none of the original's keys, and it means nothing to another cluster | A feature and a new format. Whoever can read a backup could stop the intake |
| A cluster that was wholly down or paused for long takes no batch until an admin confirms it | It covers an original that comes back after an outage, and the test's pause, but no cut | No unattended restart after a long outage |
| An optional lease, which `promote` waits out | The only one of these that holds during a cut | A healthy cluster stops whenever the lease's giver is out of reach |

## After the review

- Both deleted scenes of the 2% are ordinary tests at scale again, and `test_paging.py` is back.
- The expected failure of a small batch waits up to 150 s for its bytes, and the test of many addresses checks the sign-in's status.
- The manual says to back up an original before emptying its folders.

## A second review, of the work on speed

A model that wrote none of the changes read every test that was changed, moved or deleted from b3043d74 to 4e1bff04. It ran only the Argus case below.

### Looser, and the design does not force it

| Test | What is lost | What would mend it |
|---|---|---|
| `test_hosts_rows_keep_up_with_a_stream` | Two cases became expected failures, so they have no floor. `many-campaigns` 6101 passed before, with 98.7% against 97%, and now has 96.8%. That is a regression. `classic` 78 had already failed. Neither runs in CI. | Bring 6101 back to 97%. Until then give both a floor beside the expected failure. |
| `FixedCosts.*` | They pin the old spacing of versions, so their limits hold for a setting that is no longer the default. The default sends 20 to 26% more messages, and no test bounds that. | A case with the default, and limits of its own. |
| `test_a_replaced_original_takes_no_batch`, deleted | Its successor rightly asks only that the original refuses in the end. But the original still acknowledges until the call arrives, and that loss now has no expected failure. | Keep the old one, expected to fail, while that is a known issue. |
| `Restarts.ANodeThatIsBrieflySlowStaysAtWork` | It waited until the slowness was noticed, and now waits 12 s. It would pass if the node were never slow. | Assert that versions came more slowly meanwhile. |

### Looser, for a sound reason

| Test | Change | Reason |
|---|---|---|
| `CalmRounds.TakeFewHopsOn27Nodes` | 19 hops, from 14 | The recorded cost of [hubs](hubs.md). Hops to other members are now held to 7, and the routes of 1,000 nodes to 20, from 25. |
| `test_argus_shows_whether_the_server_acknowledged` | An earlier row was added | A last ACK at a log's start is now unsure. On the old input, `A_R` and `FA_` went from counted to unsure, and no test of Argus says so. |
| `SuspicionTest`, and two of `Stalls` | No demand that a node sheds tiles, or is barred the third time that it is briefly slow | Shedding is gone. The other demands on bars stand, and `Weights.*` tests its successor. |
| `Links.AWideClusterGoesRoundALink…` | The prober's way round counts too | It may now come first. The 15 s and the unchanged attempt stand. |
| Two of `Sites`, and `Survey.TakesANewClient…` | Another port, or clients on the probed one | The old inputs demanded that a scan be missed. |
| `finding_rules.py` | It states one more condition on its inputs | Only its description changed. |

### As strict, or stricter

| Test | Change |
|---|---|
| `LargeTensor.ARefreshReadsEachFileAFewTimes` | Each limit is two passes lower again. |
| Four of `PaceTest` | Other exact figures, under the new rules. One now really turns its senders away. |
| `test_changes_leave_out_components_that_cancel`, `test_unlike_timeouts.py` | Exact results in place of bounds. |
| `test_very_fast_calls…`, `layout_test.cc`, the simulation's plans, the fuzzer's entries | More cases. The first gained a lower bound. |
| Two of `Stalls`, `ABarDoubles…AfterTheLast`, `AGapAsLongAsAnIdleTimeout…`, `test_scattered_scans.py`, `test_whole_patterns.py`, and cases in five more files | They were expected to fail, and must now pass. |
| `test_trusts_a_renewed_certificate…`, `backup_test.cc`, and the rest | A tab is cleared, a signature changed, or tests were only added. |

`Untidy/PromiseTest.ParallelRunsKeepTheBounds` is still skipped.

### After the second review

The same reader went on to 02b997d9. All four tests are mended:

- 6101 must reach 97% again, and `classic` 78 has a floor of 98%. There had been no regression: by its author's rerun, the 96.8% came from two threads, and the test's own command gives 98.7%.
- `FixedCosts` has a case with the default spacing, on nine nodes only.
- The expected failure of two live clusters is back. Stepping down was taken out, and its tests with it.
- The briefly slow node must halve the number of versions.

The old Argus input has a test too. These changed meanwhile:

| Test | Change | Verdict |
|---|---|---|
| `test_a_flow_counts_once_though_each_routers_log…` | It was expected to fail, and now passes on other rows. The second follower's copy is stored as unsure, where the old test wanted no row. | Looser, as the design doubts a copy and does not drop it. The count is still exact. Busy followers have a new expected failure. |
| `Balancing.RandomWeightsAreFollowed` | The shares that it expects are capped at 1.5 times an even one. | The same tolerances. It repeats the product's formula, but a new test has figures by hand. |
| `Teams.HubsPassOnSmallExchanges…` | Exactly 308 messages, from at most 300. | The count follows from 12 hubs, and is now exact. |
| `PromiseTest` | A further route, and an expected failure. | Stricter. Parallel runs on untidy feeds are still skipped. |
| Mocks of a node, in four tests and two benchmarks | They give all the fields that clients now require. | No assertion changed. The reader made this change, so nobody else has read it. |

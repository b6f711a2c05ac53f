# The independent check of release 0.6.0

A tester that wrote none of the code recorded clients while real nodes failed under load, and judged the records. The runs shared five cores, so no time was judged.
No run lost a row or gave a wrong answer. One run broke off, and is described below.

## The promises

These come from the brief, the README and [Guarantees](../docs/guarantees.md). The names are checks in `tests/promises`.

| Promise | Judged by |
|---|---|
| Acknowledged means included | `acknowledged_means_included`, `counts_are_exact` |
| Coverage is exact, and never goes backward | `coverage_only_grows`, `nonzeros_are_exact`, `versions_never_go_backward` |
| Factors are identical, and versions stay | `identical_bytes`, `versions_stay_readable` |
| The fit is within 2% | `within_two_percent`, `reported_fit_is_true`, and NumPy on the large tensors |
| Refusals are explicit, and staleness is true | `refusals_are_explicit`, `staleness_is_never_understated`, `cut_off_nodes_do_not_guess` |
| History, repairs and backups keep every cell | `queries_are_exact`, `only_old_hours_expire` |
| A log counts once | `cursors_move_with_their_batches`, and the sums of a pipe and a followed log |
| Events, triage and revocations last | `events_form_one_stream`, `scans_reach_the_events`, `triage_lasts`, `revoked_tokens_are_refused` |

## The runs

The two commits' programs differ by two lines of `src/intake/window.cc`. Soaks have TLS, tokens and loop devices. "Files" means `--soak-scale files`.

| Commit | Seed | Run | Batches | Result |
|---|---|---|---|---|
| d2fb65dd | 12301 | 25-30M cells, nonnegative: a lost disk, a restart of all, the leader killed, a pause | 312 | Held |
| d2fb65dd | 12401 | Upgrade of three nodes from the real 0.5.0, with 10 stops and faults | 1,928 | Held |
| d2fb65dd | 12501 | Soak, 3 nodes, files | | **Broke off** |
| d2fb65dd | 12502 | Soak, 5 nodes: two resumes, a cut, a backup, and full, rotten, old and lost disks | 4,595 | Held |
| d2fb65dd | 12601 | 16 random faults and operations, with resizes and a restore | 127 | Exact |
| 5a71cb39 | 12302 | 25-30M cells, signed: the leader killed, a lost disk, a restart of all | 262 | Held |
| 5a71cb39 | 12402 | The upgrade, with 11 stops and faults | 1,849 | Held |
| 5a71cb39 | 12503 | Soak, 3 nodes, files: a cut, a restart of all, an outage, a backup, full and lost disks | 1,604 | Held |
| 5a71cb39 | 12504 | Soak, 5 nodes: failed and rotten disks, no majority, a replacement, a rolling restart | 3,617 | Held |
| 5a71cb39 | 12505 | Soak, 3 nodes, files: four power losses of all, with lossy links | 739 | Held |
| 5a71cb39 | 12506 | Soak, 3 nodes: a power loss of all, and a resume | 458 | Held |
| 5a71cb39 | 12701 | A pipe and a followed log of 29,520 rows in all, with 8 faults of nodes and 2 kills of the follower | | Exact |

Eighteen versions of the large tensors were judged. Each had the right number of cells, a reported fit within 0.0001, and 1.0000 of the refit's fit.
That refit was two sweeps from the version and a contest with the planted patterns. It had no random starts.

## The run that broke off

Soak 12501 paused its three nodes to cut their power, and all three were gone 80 ms later, with nothing in their logs. The test then waited in vain for them to be paused.
Their exit statuses were not kept. They ended in the same second as the shell that had launched the run. A paused `sleep` that was launched in the same way died of SIGHUP when its shell ended, while a running one lived. So the cause was almost certainly the launch, and not the product. The same episode held four times in soak 12505.

## Not tried

More than five nodes, more than 31M cells, memory limits, a flood, Kafka, `forward`, the console, findings against their rules, the scripts of old bugs, simulation seeds and fuzzing.

# A check of the cheaper paths

A model that wrote none of the code tried to break [chained saves](chained-saves.md), [deferred hours](recovery-at-any-size.md) and the [checks on cores](checks-on-cores.md) in 25 minutes. **It found no fault.**
All runs were of real nodes with one thread each. Up to four clusters shared four cores of a machine whose load was 60 to 145, so this page has no times.

## Saves and recoveries

`bench/chain_faults.py` loads nine hours, and then strikes within 0.4 s of a save's start or end. Each version that its reader sees must have the digest of its batches. After each fault, every hour's cells and counts must be exact.
The faults are a killed follower, a minority with the leader, that minority wiped, all nodes, a second kill within 1.5 s of a rebuild's start, and a backup that is restored into a new cluster. Each kill is followed by late rows for up to four old hours.

| Nodes | Start and flags | Faults | Cells at the end | Versions seen | Recoveries that deferred | Times that late rows fetched a deferred period |
|---|---|---|---|---|---|---|
| 3 | | 7 | 16M | 349 | 0 | 0 |
| 1 | Sealed by 0.7.0 | 7 | 14M | 161 | 4 | 2 |
| 5 | Sealed by 0.7.0, three saves between faults | 7 | 34M | 656 | 0 | 0 |
| 3 | A window of 11 hours | 7 | 19M | 436 | 2 | 7 |
| 3 | Sealed by 0.7.0 | 7 | 23M | 592 | 6 | 17 |
| 3 | A window of 9 hours, a history of 11 | 5 | 16M | 470 | 5 | 12 |
| 3 | The same, with the same seed | 7 | 20M | 670 | 6 | 9 |
| 1 | The same flags | 3 | 13M | 163 | 2 | 3 |

**A false alarm.** The sixth run stopped at its fifth fault, since the hours of a query were not those expected. A replay of its stream showed that all 11 were exact, also after a further restart, and that they were the newest 11.
The script had taken the history's start from an earlier version than the query's, and the likely cause is that it moved in between. It did not come again in the seventh run. The script now takes the query's own start.

**Deferral is easy to miss.** The first and third runs never reached it. It needs a million labels in files for each worker, and hours that have had no row for 32 stripes a worker.
The script now has more hosts and larger old hours, and sends tiny batches before each fault. So only the runs from the fifth on had today's stream.

## The 2%

`bench/creeping_fit.py` feeds enlarged scenes in 160 to 240 batches, while a reader pins versions. NumPy refits the three after which the fit rose most, the last, and some others. On three nodes the leader or all are killed every 40 batches, while patterns grow.

| Scenes | Seeds | Factors | Nodes | Cells at the start | Pinned | Refitted | Worst | Error of the fit | Probes, looks, refreshes |
|---|---|---|---|---|---|---|---|---|---|
| `growing` | 1 | Signed | 1 | 0.6M | 107 | 7 | 0.9996 | 0.0002 | Not counted |
| `growing` | 12 | Nonnegative | 3 | 0.6M | 8 | 6 | 0.9992 | 0.0000 | Not counted |
| `tangled` | 21 | Signed | 1 | 0.4M | 48 | 7 | 1.0000 | 0.0000 | 21, 0, 53 |
| `tangled` | 31 | Nonnegative | 3 | 0.3M | 87 | 7 | 1.0000 | 0.0000 | 7, 0, 117 |
| `calm` | 51 | Signed | 1 | 0.25M | 86 | 7 | 0.9990 | 0.0000 | 8, 0, 123 |
| `calm` | 61 | Nonnegative | 3 | 0.25M | 105 | 7 | 0.9999 | 0.0005 | 0, 0, 134 |
| `calm` | 71, 72 | Nonnegative | 1 | 2.1M | 64 | 14 | 0.9970 | 0.0018 | 86, 31, 88 |
| `calm` | 81, 82 | Signed | 3 | 2.1M | 112 | 14 | 0.9951 | 0.0020 | 164, 17, 63 |
| `drifting` | 91 to 93 | Signed | 1 | 2.1M | 128 | 20 | **0.9877** | 0.0007 | 161, 27, 91 |

The next seed of each row was stopped for want of time, and not judged. The feed of the last five rows led by at most 10 to 25 batches, since one that never waits leaves few versions.

**A wrong guess** was that crossing scans would strain the checks. They mostly close the gate, and the small tensors had a refresh for nearly every version. So only the last three rows say much about checks.
**The worst version used three fifths of the 2%.** It is of seed 93, with drifting counts and no new pattern, at rank 10 and a fit of 0.44. That run had no look and 40 refreshes, so a local optimum is likelier than a lax check. We did not trace it.

## What this does not show

- **The rule of half the energy was probably never reached.** Every scene that was counted had a dozen refreshes or more. It needs a calm tensor that grows much faster than it is refreshed.
- Ranks above 16, raw counts, and the fit under a moving window.
- Deferral on five nodes, chains of more than about three parts, a full disk, power loss, and a rolling upgrade in mid-chain.
- Late rows raced the background restore, which took about 0.1 s here. So a second kill seldom or never met half-restored hours.
- `tidecp bench --url`, `bench/exact_hours.py` and `bench/pinned_fit.py` were not run.

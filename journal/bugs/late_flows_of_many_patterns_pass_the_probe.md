# late_flows_of_many_patterns_pass_the_probe

**Found by:** a model testing answers. 0.4.0 has it too.

**How it showed:** Twenty-six like fleets lacked 40% of their flows, and so had no component. One batch of 4,500 cells brought those. The first version that covered it had 0.97 of a refit's fit, or 0.85 where the fit was poor.

**Cause:** `owed()` added the norm of a probe's k-th find to that of the k-th rival. But the rivals are a sample, which held two to four of the fleets.
They also came from the last contest alone, whose seeds avoid the hosts that earlier ones tried.

**Fix:** Each find of a probe is added to the best rival. After a full refresh, that is at least the best find of any contest that is below the weakest component.
None of 16 clusters then showed it, eight of them at a poor fit. The scene also passed with 3,000 and 12,000 strays in the batch.
The probe's finds are still a sample: one that sees few of the late flows books only those.

**What failed:** Adding the best find to the best rival for every component left one cluster in eight at 0.969, while the rivals were the last contest's.
With all contests it passed, but `ReportedFit.IsCloseInEveryVersion` then had 87 versions to measure, where it needs over 100.

**Test:** `DoNotPassAProbeIfLateFlowsCompleteThem`, in `src/cp/light_patterns_test.cc`.

**Cost:** Probes clear less, so looks and full refreshes come sooner. Each row is one run of `fit_study --hours 8 --checks 0 --threads 1`, before and after, on a busy machine. The times are of probes, looks, checks and full refreshes.

| Stream | Entries, after a preload | Looks | Full refreshes | Batches that waited | Microseconds an entry |
|---|---|---|---|---|---|
| Standard, seed 2 | 10M after 20M | 36, 98 | 1, 2 | 20, 24 of 1,000 | 6.1, 10.7 |
| Standard | 3M after 1M | 49, 85 | 102, 160 | 275, 273 of 300 | 37, 52 |

At rank 128 (2M after 4M) only the first attempt was measured: 87 full refreshes in place of 42, and 233 microseconds in place of 123. A cluster's load and freshness were not measured again.

# scrub_reads_the_page_cache

**Found by:** a model testing storage

**How it showed:** A bit that flipped on a loop device, under the last 256 KiB of a file, was never found.

**Cause:** That tail stays in the page cache for appends, and the scrub read through the cache.

**Fix:** The scrub drops a file from the cache before it reads it. The simulated drive can now rot beneath its cache.

**Test:** `Disks.TheScrubMendsWhatTheNextStartWouldMiss`.

**Notes:** The script that showed it reboots a cluster of one, which now waits for `tidecp resume` whatever its disk
holds. It passes with `--trust-rebooted-disks`.

The finder's script reboots a cluster of one, which now waits for `tidecp resume` ([K1](founder_snapshot_starts_second_history.md)), so it fails even with no rot.
A model that tested this fix added the resume: the script and its control then pass, and 0.4.0 still fails.

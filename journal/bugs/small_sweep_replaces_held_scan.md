# A small sweep replaced a held scan

- **Found by:** A model testing the holds of scans.
- **How it showed:** A held, confirmed scan of 500 hosts ended as `expired` when its source swept 64 others on another port.
- **Cause:** Only a scan that a survey missed altogether was held, so any match of its source replaced its targets.
- **Fix:** The listed targets that a survey lacks are counted by themselves. Those that are still wide enough join the ones that it found, in one finding.
- **Cost:** The root unpacks each changed scan to compare targets, which was not timed. Targets that were added and then spoilt went when the first ones did, which was [a bug too](second_scan_ends_with_the_first.md).
- **Test:** `Held.ASmallScanAddsToAHeldOne`.

[Held scans](../held-scans.md) has the design.

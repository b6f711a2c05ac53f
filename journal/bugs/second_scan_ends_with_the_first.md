# A second scan ended with the first

- **Found by:** A model testing findings.
- **How it showed:** A source's scan of hour 0 was held. It scanned another host in hour 10, and then browsed. The finding ended as `expired` when hour 0 did.
- **Cause:** The merged finding kept the old `matched_bin`, though a part of it had just met the rule. It also stayed provisional when a firm scan joined it.
- **Fix:** The hold lasts until the last bin in which any part met the rule, and is firm if any part is.
- **Cost:** A finding has one hold, so the first scan's targets now stay for as long too, if their traffic is still wide enough. `Held.ASmallScanAddsToAHeldOne` expected them to go earlier, and was changed. A bin for each target was not built, since it would not fit a summary.
- **Test:** `Held.ASecondScanOutlastsTheFirst`.

# later_attack_hides_under_expired_id

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** A new scan that came as its source's old one expired took the old id, so no poller or alert heard of it.

**Cause:** `Book::compare` asked whether the bins overlap only of findings that had ended.

**Fix:** It asks that of all. That alone did not pass the script: cells expire only after later ones have come, so one survey sees both scans. Activity after a silence as long as the window is therefore new too. The checker `finding_ids_last` now accepts a new id in the very next version in just these two cases.

**Test:** `Book.EndsAFindingWhoseSourceIsNextFoundInLaterBinsOnly`, `Book.TakesActivityAWholeWindowLaterForNewBeforeTheOldHasExpired`.

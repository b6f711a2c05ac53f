# resend_names_skipped_version

**Found by:** a model testing the operator's tools

**How it showed:** After `resume`, a resend named a version that never existed.

**Cause:** A batch kept the number that was next when it was admitted. So did the `born` of a finding.

**Fix:** The first version after a jump renumbers the batches and findings that waited for it. Until then a resend names
the next version.

**Test:** `Skip.WhatWaitsIsGivenToTheFirstVersionAfterIt`, `Resumes.LatestAndResendsNameNoVersionFromBeforeTheJump`.

**Notes:** The simulation demanded one number from all acknowledgements of a batch. It now lets them differ by a jump,
and holds every one of them, not only the first, against what each version covers.

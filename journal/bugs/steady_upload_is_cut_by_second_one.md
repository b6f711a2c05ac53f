# steady_upload_is_cut_by_second_one

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** On a node of 2 GB, a steady upload of 18 MB got 408 at every try while another collector sent.

**Cause:** `Quota::reclaim` spares a transfer that is larger than the quota only while nobody waits.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.

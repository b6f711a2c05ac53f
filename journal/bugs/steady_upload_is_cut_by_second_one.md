# steady_upload_is_cut_by_second_one

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** On a node of 2 GB, a steady upload of 18 MB got 408 at every try while another collector sent.
Release 0.4.0 has it too.

**Cause:** The one transfer that may pass a share's capacity still counted against it. So every other request waited,
and any waiter had that transfer cut.

**Fix:** That transfer is outside the count, so others go on beside it, and the most that a share can hold is as before.
A slow transfer that is still moving takes that place if it is free. It is cut only when it falls silent, or when its
recent pace would keep a waiter for over half of its patience.

**Test:** `Http.ASteadyUploadIsNotCutForOthers` in `src/serve/connection_test.cc`.

**Cost:** A second body that is larger than the share may wait 10 s for the first.

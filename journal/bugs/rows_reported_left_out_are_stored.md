# rows_reported_left_out_are_stored

**Found by:** a model that recorded and checked histories, and one testing the operator's tools

**How it showed:** Retention was lengthened under a feed. Some acknowledgements counted rows in `outside_window` that
were stored. Sent again under a new id, they counted twice.

**Cause:** The reply went by the window of the latest version, but the window could open before the batch was absorbed.
A resend was told the same, since the first version without the window counted as having it.

**Fix:** The window opens only once every batch that was admitted before the change is published. A batch with late rows
that is admitted after the change is answered when its version is out, and that version tells.

**Test:** `Lengthening.StoresJustTheOldRowsThatNoAcknowledgementLeftOut`, of which two in six seeds failed before.

**Cost:** Such a batch waits for the save that opens the window, and gets 503 after 15 s.

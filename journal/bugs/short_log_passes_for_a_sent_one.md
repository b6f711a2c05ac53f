# short_log_passes_for_a_sent_one

**Found by:** a model comparing two builds of `ingest` on random folders of short logs that share flows

**How it showed:** Rows were called "sent before" and left out, with exit 0, in 62 of 700 such folders. Before the fixes to
growing arrays, dated logs and joins it was 83. Those fixes made two folders lose a row, and turned five refusals into losses.

**Cause:** A log is known by its content. In the few folders that were read, a short log looked like an earlier state of
another, or like a part of a join. The others are not traced.

**Open.** A log that equals another's start has the same bytes as an old copy of that one, which must not be sent again.
Whether the untraced folders could be told apart is not known.

**Test:** `test_a_short_log_equals_the_start_of_another`, expected to fail.

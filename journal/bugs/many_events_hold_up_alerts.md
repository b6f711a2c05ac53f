# Many events held up alerts

- **Found by:** A model rerunning the script of `forgotten_reopening_reuses_event_id`.
- **How it showed:** After 350,000 events, a new scan's alert did not reach the webhook of `forward --host` in 60 s. The forwarder's request timed out, so it made no progress.
- **Cause:** For each end that fails a filter, the node reads on through the earlier events. Since old events lie in blocks of 1 MiB, each such step checked a whole block, and decoded it from its start. No release has those blocks.
- **Fix:** The request keeps a cursor. The script passes in 18 s, as it did before the regression.
- **Wrong guesses:** The whole findings of events, and the recount of held scans.
- **Test:** `test_a_filter_gets_past_many_ends_that_it_leaves_out`, which failed before.

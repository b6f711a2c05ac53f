# pipe_follower_hangs_on_lost_request

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** `ingest --follow -` with one URL hung for ever once a look-up got no answer.

**Cause:** With one URL, an attempt may take the whole patience, and a piped follower's has no end.

**Fix:** Every `ingest` repeats a look-up after 30 s with no answer. A piped follower does so after `--patience`, if that is less.

**Test:** `test_a_follower_of_a_pipe_repeats_a_look_up_that_gets_no_answer` in `tests/ingest/test_ingest_lost_request.py`.

# expired_hour_is_said_to_have_had_no_components

**Found by:** a model testing the files

**How it showed:** After the history was lengthened, an expired hour got 404 with a false cause.

**Cause:** The route compared the hour with `history_start`, which had moved back.

**Fix:** An hour before `complete_from` that has no components gets 410.

**Cost:** None.

**Test:** `test_all_must_agree_to_shorten_it_and_one_can_lengthen_it` in `tests/storage/test_history.py`.

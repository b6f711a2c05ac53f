# skip_gaps_once_is_not_enough

**Found by:** a model testing the connectors.

**How it showed:** After a run with `--skip-gaps`, a plain run failed at the same gap of a quiet partition.

**Cause:** Only a later message moved the cursor.

**Fix:** An empty batch stores the cursor behind the gap.

**Cost:** One batch a gap.

**Test:** `test_a_gap_that_was_skipped_stays_skipped` in `tests/kafka/test_kafka_gaps.py`.

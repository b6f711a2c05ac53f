# skip_gaps_passes_over_new_messages

**How it showed:** `--skip-gaps` could pass over new messages right behind a deep truncation, if their timestamps lie among those of the lost ones.

**Reproduced** by a model writing tests of the open bugs. Of 600 messages that were read, the broker kept 400 and got 300 new ones whose times began among those of the lost. `--skip-gaps` never stored 10 of them.

**Tried:** sending the doubted messages whenever only a landmark's checksum, and no timestamp, shows the fork. In the test's scene all 900 ports then arrived, but as 910 flows. That trades 10 lost rows, whose offsets are named, for 10 doubled ones that cannot be taken back, so it was not kept.

**Why no cursor mends it:** a fork may lie at any offset, and the new message there may differ only in its payload. To place it, one must know something of every message that was read, and a cursor has 1 KB.

**Fix:** The consumer goes back to the last landmark that is still there, and stores the rows of the doubted offsets as [unsure](../unproven-rows.md). Its cursor has the end of those offsets until it has passed them, so a restart in between changes nothing.

**Test:** `test_no_unread_message_is_skipped_behind_a_truncation` in `tests/kafka/test_kafka_gaps.py`.

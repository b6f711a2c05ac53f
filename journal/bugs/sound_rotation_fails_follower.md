# sound_rotation_fails_follower

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A follower said that rows may be missing, and exited with 1, after a program had copied its log, truncated it and written a header. So it did after `cp`, `: >` and `touch -m`. No row was lost.

**Cause:** Two changes after the copy are [taken for a write and the truncation](unseen_writes_are_lost.md).

**Fix:** If the file has text, and has not changed since its rotator closed it, the truncation was not the last change.

**A limit:** The `touch`, or a header and then a row, before the follower has looked. Their events equal those of a real loss, and a false alarm is the lesser harm.

**No follower can tell.** Each pair below ran after a `cp`, with every kind of inotify event watched on both the file and its folder. The events were equal byte for byte, and so were the log and its copy.

| Sound | Loses a row |
|---|---|
| `: >f; touch -m f` | `echo row >>f; : >f` |
| `truncate -s0 f; touch -m f` | `echo row >>f; truncate -s0 f` |
| The rotator truncates and writes a header. The writer adds a row | The writer adds a row. The rotator truncates. The writer adds a header and a row at once |

**Test:** `test_a_rotator_may_write_the_new_header` in `tests/ingest/test_ingest_watching.py`, and the two below it.

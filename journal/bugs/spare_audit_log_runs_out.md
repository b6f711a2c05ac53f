# spare_audit_log_runs_out

Found by a model testing the fixes. On a full disk with a limit of 1 GiB, one long query used up [the spare room](full_disks_stop_readers.md), and readers then got 503.

- **Cause.** A step of that room was shorter than the line, whose torn start stayed in a new file at each step.
- **Fix.** A line that finds no room is cut off again, and small limits have eight times the room.
- **Test.** `test_readers_go_on_after_a_long_query_on_a_full_disk` in `tests/memory/test_full_drives.py`.

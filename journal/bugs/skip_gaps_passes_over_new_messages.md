# skip_gaps_passes_over_new_messages

**Still open.** `--skip-gaps` may pass over new messages right behind a deep truncation, if their timestamps lie among those of the lost ones.

**Reproduced** by a model writing tests of the open bugs. Of 600 messages that were read, the broker kept 400 and got 300 new ones whose times began among those of the lost. `--skip-gaps` never stored 10 of them.

**Tried:** sending the doubted messages whenever only a landmark's checksum, and no timestamp, shows the fork. In the test's scene all 900 ports then arrived, but as 910 flows. That trades 10 lost rows, whose offsets are named, for 10 doubled ones that cannot be taken back, so it was not kept.

**Why no cursor mends it:** a fork may lie at any offset, and the new message there may differ only in its payload. To place it, one must know something of every message that was read, and a cursor has 1 KB.

**Left to try:** a running consumer knows its last 2,000 messages, and forgets them when it exits at the gap. It could first store the landmarks around the fork.

**Test,** expected to fail: `test_no_unread_message_is_skipped_behind_a_truncation` in `tests/known_issues/test_skipped_gaps.py`.

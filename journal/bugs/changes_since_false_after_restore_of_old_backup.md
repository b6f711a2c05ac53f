# changes_since_false_after_restore_of_old_backup

**Found by:** a model testing restores

**How it showed:** A backup of 0.4.0 was restored and resumed with one node of three off. `changes?since=V`, with V undone,
got 200 and a false list for ever.

**Cause:** The ledger [notes a jump](changes_since_lost_version_says_nothing_changed.md) only at protocol 5, and the restored
one has 4 until every member has booted. A snapshot of protocol 4 has no place for the note.

**Fix:** A number from before both the last resume and protocol 5 now needs proof that it was published. It must be one that the
ledger still names (a retained version, or a component's birth or retirement), or lie below such a one that is under a
billion, since every jump ends above that. Any other gets 410.

**Test:** `StateTest.AVersionThatAResumeSkippedUnderTheOldProtocolIsNotVouchedFor`.

**Cost:** A true version from before such a resume may get 410 once it has expired, and the client reads the components anew.

**Rejected:** Noting the jump at protocol 4 too. A node that starts from a snapshot would lose it, and give the false answer.

# unseen_writes_are_lost

**Found by:** models reading the designs of [rotation](../rotation.md) and [unfinished lines](../unfinished-lines.md). In each of four cases, rows were missing and `ingest` exited with 0.

## A write just before the truncation

**Cause:** The follower looked at the size after each write, and the truncation could come first. The rows are then in no file, so only the report can be mended.

**Fix:** The events are counted too. inotify merges equal ones in a row, but not if the folder is watched as well. It reports a write and a truncation alike. So two changes after the copy show a loss only if the truncation is known to be the later: the file is empty, or the copy's maker closes it next, as logrotate does. The follower then fails, and joins no line across the gap.

**What failed:** the first version judged by events that were older than its look at the file. A second rotation in between made a sound one seem lossy, which the seeded rotations showed on a busy machine. A loss now counts only once the next events show no further copy.

**What cannot be told:** a script truncates the file, and the writer has written both before and after that when the follower gets to look. Those are also the events of a truncation and two writes. 0.7.0 passed both, so as not to fail sound rotations under a paused follower.

**The safe default, from 0.8.0:** A rotation passes only if its events leave no room for a lost write. The changes since the copy must be one if the file is empty, or two if it is not, since the last is then a write. Or the copy's maker must have closed the file after one change, as logrotate does. All others are reported. That one count replaced the rules about overruns, and found two more silent losses: another program's read between the write and the truncation, and a rotator's own header behind them.

## A copy under an unrelated name

**Cause:** A log with no rows was filled, copied and truncated between two looks, and looked as before.

**Fix:** Such a log is now watched from its first byte, so this is a truncation like any other, which needs a copy. If even the watch came too late, a read between two changes shows that the file held something.

## A slow download in parts

**Cause:** A hole counted only in the file's first hour, since one that a power loss has left is never filled.

**Fix:** A file that was made since the machine started has met no power loss, so it waits for as long as its writer has it open. A download that was broken off still reads as a log with a crash in it, whose torn rows are reported.

## A cut line that looks whole

No fix is possible. `...,61` with no line end is both a finished table's last row and a copy of `...,613`, and nothing else about the two files differs. To leave it loses the last row of ordinary files. A later run that finds the whole line names it.

**Cost:** A follower hears of every write in its logs' folders.

**Tests:** `test_a_write_comes_just_before_the_truncation` and those below it in `tests/ingest/test_ingest_watching.py`, and `ADownloadInPartsMayTakeHours` in `src/tools/ingest/bytes_test.cc`.

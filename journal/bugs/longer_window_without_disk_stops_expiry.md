# longer_window_without_disk_stops_expiry

**Found by:** a model testing the core

**How it showed:** A longer window whose hours did not fit the disk twice was tried for ever, and nothing expired again.

**Cause:** Only memory bounded a widening, and nothing could end one.

**Fix:** The workers take back only what their disks have room for. If that is nothing, or five tries fail, the new record `StopWidening` ends it.

**Cost:** The record needs protocol 7. The hours that were left stay in the history, also if only one worker lacked the room.

**Test:** `test_a_window_with_no_disk_to_widen_still_moves_on` in `tests/storage/test_history_room.py`.

**Its first script now reports a bug again,** for another reason. It expects 50,000 cells, 1,400 hours ahead, to delete 18 million. The window moves there with no failed save, which is what the script was written for.
But the history stays, since a tenth of a bin after a gap is what [one collector with a wrong clock](../gaps-and-pressure.md) sends.

# removal_takes_last_copy_of_version

**Found by:** a model that recorded and checked histories

**How it showed:** After two removals in a row, or that of a founder which had been alone, versions that were a few seconds old got 503 until they expired.

**Cause:** A removal waited for the fragment store and for pins. The rows of other versions are on two workers, or on a lone one.

**Fix:** A removal also waits while the node has the last copy of some rows of such a version, for at most the minute that it gives a refresh.

**Test:** `Room.AVersionOutlastsTwoRemovalsInARow` in `src/testing/simulation/room_test.cc`.

**Cost:** Such a removal takes up to 13 s more.

**Wrong guess:** That the 503 stayed for good, or came after one removal from four nodes. Neither showed.

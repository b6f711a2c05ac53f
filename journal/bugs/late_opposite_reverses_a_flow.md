# late_opposite_reverses_a_flow

**Found by:** a model reading the code.

**How it showed:** Between like ports, a reply counted as the call if its request reached a quiet partition over 2 s later.

**Cause:** The flow was let go after 2 s of silence, which is as long as the manual's collector holds its rows.

**Still open.** No wait mends it: a topic that ends with the lone flow must deliver it, one that later gets its request must not, and until then they are the same.

**Tried:** a wait of 30 s gave the right direction for a request 4 s late, but held a quiet partition's later rows as long. In one of two runs with it, the test of two rival consumers timed out, so it was taken back.
With 12 partitions, some cursors then stayed about 256 rows before the end. That larger test also fails with 2 s and on 0.6.0, so the wait is probably not the cause. Taking the partition's range for its end did not help.

**Weighed, and not built:** storing the late request too gives the right cell, but the reversed one cannot be taken back, so the connection counts twice.

**Test:** `DISABLED_ARequestThatComesAfterTheWaitGivesTheDirection` in `src/tools/kafka/stream_test.cc` shows what is left.

**Fixed in 0.8.0.** The late request is stored as one of the [unsure rows](../unsure-rows.md), so the right cell exists and the pair still counts once. The direction of that count stays a limit, for the reason above. `ARequestThatComesAfterTheWaitIsUnsure` shows it.

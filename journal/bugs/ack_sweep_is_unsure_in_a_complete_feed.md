# ack_sweep_is_unsure_in_a_complete_feed

Found by a model that tested [a clock for each device](../a-clock-for-each-device.md). In two routers' complete five-minute files, an ACK sweep of 200 hosts from changing ports was all unsure, and no finding. 0.8.0 listed it.

- **Cause.** Late records can hide a missing log, so unknown bare ACKs were doubted at the top of every log, for as long as the longest lag. With a folder for each router, the step back to the other's file passes for a lag of 300 s, which is the whole file.
- **Fix.** A missing log stays hidden only until the next prompt record, which leaps ahead. A bare ACK waits for its verdict anyway, so it is now doubted only if its log has shown such a leap by then.
- **Not chosen.** To doubt only after a gap that has already shown would count the last ACKs above the first prompt record. To correct only the lag would leave the first 45 s of each file unsure.
- **Left.** The lag is still overstated with a folder for each router. That lengthens the doubt at a feed's start and after a real gap. It also decides which connections are kept for copies, so it was not changed.
- **Cost.** None shown. Of 350 runs of untidy feeds with logs missing or out of order, the same 2 fail before and after.
- **Test.** `tests/exporters/test_seams.py`, which also has a missing log behind late records.

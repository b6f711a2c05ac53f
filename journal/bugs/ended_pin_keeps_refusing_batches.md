# ended_pin_keeps_refusing_batches

**Found by:** a model testing the fixes to pins

**How it showed:** One pin of `latest` on a fairly full disk gave 429 for over 45 s after it had ended.

**Cause:** The pin's copy was freed when its version expired. The latest never expires, and no other comes while batches are refused.

**Fix:** The end of the latest version's last pin frees its copy. A pin that races with that waits until the rows are written again.

**Test:** `Pins.TheLatestVersionKeepsNoCopyOnceItsLastPinHasEnded`.

**Cost:** Exports of an idle cluster write the copy each time.

**Wrong guess:** That alone was not enough. The request that asked for the copy stayed in force for 2 s, so the copy was written again with no pin.
A request now ends when it is met, and a copy that has no pin is freed once batches are refused for disk.
And a node that looks once a second never saw the copy of a brief pin, so the ledger names the last objects that were freed.

# lost_old_pin_blocks_new_pins

**Found by:** a model testing the operator's tools

**How it showed:** A version was pinned under 0.4.0, and lost its rows in a removal and the upgrade. Until that pin ran
out, half of all new pins got 503.

**Cause:** The Keeper tried again and again to store that version, and each time waited 20 s for the removed node. The same
task serves new pins.

**Fix:** It gives up on a node that is no longer a member as soon as the other holder has refused.

**Test:** `Room.APinWhoseRowsWentWithARemovedNodeHoldsUpNoOther`.

**Cost:** It still tries every few seconds while the old pin lasts. New pins then took up to 2.2 s.

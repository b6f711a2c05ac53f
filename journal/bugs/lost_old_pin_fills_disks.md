# lost_old_pin_fills_disks

**Found by:** a model testing upgrades

**How it showed:** With a [pin whose rows were lost](lost_old_pin_blocks_new_pins.md) and a model of over 8 MiB, an idle node's
folder grew from 21 to 90 MB in 100 s. Batches then got 429, also after the pin had ended.

**Cause:** Each try stored the first bundles and failed at the lost share. Only a write that met a full disk discarded.

**Fix:** Any write that fails after it has stored a bundle discards. Later tries of that version first ask for one position of
each share, and store nothing unless all answer.

**Test:** `Room.APinWhoseLastShareIsLostLeavesNoFragmentsAndStopsDiscarding`.

**Cost:** One discard for such a version, which makes stripes and checkpoints in flight start again.

**Rejected:** A discard at every try. It would come every few seconds, and no longer checkpoint could finish.

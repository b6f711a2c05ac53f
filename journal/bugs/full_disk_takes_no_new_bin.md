# full_disk_takes_no_new_bin

**Found by:** a model testing the stored cells

**How it showed:** With retention and a full disk, no batch of a later hour was taken, so traffic could not move the
window.

**Cause:** The reserve let the batch in, and the disk refused its stripe by the test that made it count as full.

**Fix:** Such a stripe is written as a checkpoint is, into the headroom. The reserve's bytes are bounded, so that the
checkpoint which frees the disk still fits.

**Test:** `test_a_full_disk_takes_a_batch_of_each_new_bin` in `tests/model/test_publishing.py`.

**Cost:** A batch of over 8 MiB, encoded, may still be refused.

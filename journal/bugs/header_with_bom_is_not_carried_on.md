# header_with_bom_is_not_carried_on

**Found by:** a tester of 0.8.0's clients.

**How it showed:** a rotated CSV began with a byte order mark, and the next file had no header. That file failed in every run.

**Cause:** `Seams::read_end` kept the mark as a part of the first column's name.

**Fix:** it takes the mark off.

**Test:** `test_a_header_is_carried_on_without_its_byte_order_mark`.

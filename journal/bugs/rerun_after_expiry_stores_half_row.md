# rerun_after_expiry_stores_half_row

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Once the oldest rotated log was deleted, a rerun stored the half line that the next began with.

**Cause:** The half is skipped only while the file before it is there.

**Still open.** 0.4.0 stores it at its first run. A first line whose time has lost digits could be doubted by the second's. We have not tried that.

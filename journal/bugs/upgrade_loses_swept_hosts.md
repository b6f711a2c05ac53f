# upgrade_loses_swept_hosts

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** During an upgrade, `host=` missed hosts that a listed scan had swept.

**Cause:** A scan's blocks came from its labels, of which a mixed cluster keeps 256.

**Fix:** They also come from the counts by block.

**Test:** None any more, since no worker of 0.4.0 runs beside this release.

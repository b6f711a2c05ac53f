# removal_then_stop_loses_version

**Found by:** a model trying to break the fixes to removals and balance

**How it showed:** One node of five was removed, all were `up`, and another was stopped. Versions of two seconds before
got 503 from every node. Release 0.4.0 has it too.

**Cause:** `has_last_copy` lets a node go while one other has its rows. Nobody makes a second copy, and `up` does not
wait for that.

**Open:** No fix was tried. The removal could wait until the node holds no readable version, but it stays a backup of
new ones until it has lost its vote.

**Test:** Its script in `tests/known_issues/`.

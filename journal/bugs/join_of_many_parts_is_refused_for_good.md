# join_of_many_parts_is_refused_for_good

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** Every run refused 1,140 rows as sent by an earlier release. Release 0.4.0 sends them.

**Cause:** `Log` keeps 32 parts, and `Log::other_names` then falls back on the top of the file.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.

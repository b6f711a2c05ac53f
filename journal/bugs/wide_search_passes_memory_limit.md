# wide_search_passes_memory_limit

**Found by:** a model fixing the memory account

**Open.** One node of 600 MB that was fed the standard stream peaked at 752 MB with 1.9 million cells. In another run a refresh rose by 448 MB, where earlier ones had risen by 212.

**Suspected cause:** Once a model has under 0.4 rows a cell, `Improver::has_room` allows the widest moves whatever the memory. No earlier refresh has shown the reserve what they take.

**Test:** `Effort.DISABLED_TheWidestMovesMustFitTheMemoryHoweverManyTheCells`.

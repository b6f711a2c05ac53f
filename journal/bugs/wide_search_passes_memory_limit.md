# wide_search_passes_memory_limit

**Found by:** a model fixing the memory account

**How it showed:** One node of 600 MB that was fed the standard stream peaked at 752 MB with 1.9 million cells. In another run a refresh rose by 448 MB, where earlier ones had risen by 212.

**Cause:** Once a model had under 0.4 rows a cell, `Improver::has_room` allowed the widest moves whatever the memory, and no earlier refresh had shown the reserve what they take. We read that from
the code and the sizes, and did not catch such a refresh in the act.

**Fix:** Six copies of the rows must fit 40% of the limit in any case. Two of about ten runs had such a jump before, and none of six after, with peaks of 413 to 485 MB. That is too few to be sure.

**Test:** `Effort.TheWidestMovesMustFitTheMemoryHoweverManyTheCells`.

**Cost:** At rank 32, a model with over half a million strong rows for each GB of a node's limit is searched less widely. The limit of the attempt's root decides.

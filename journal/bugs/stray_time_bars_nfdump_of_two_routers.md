# stray_time_bars_nfdump_of_two_routers

**Found by:** a model testing the clients.

**How it showed:** After one row from two hours ahead, two routers' growing output was refused at every run.

**Cause:** The time fell back much further behind that row than between the routers, so their border was taken for mere disorder.

**Fix:** A fall is measured from the row above only as far as another of the eight above bears it out.

A last router with under eight rows had too few for a landmark. The trail now keeps that border by its first row alone (`AFeedMayHaveFewRowsAtFirst`).

**Still open:** That did not help such a router above another (`AFeedAboveAnotherMayHaveFewRowsAtFirst`). The first router's growth changes the opening by which the log is known. And after a middle one, the time may not fall at all.

**Test:** `AStrayTimeDoesNotHideWhereTheNextFeedBegins` in `src/tools/ingest/pieces_test.cc`.

**Why it stays a refusal:** the grown output is the sent log with rows put in below its third, which is just what an edited copy is. The cursor has no mark of where the first router ended, as its opening spans both. So no later row can be proven, and a refusal neither loses nor repeats one. A new mark in the cursor would help only logs that are sent from now on, and was not built.

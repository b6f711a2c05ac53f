# stray_time_bars_nfdump_of_two_routers

**Found by:** a model testing the clients.

**How it showed:** After one row from two hours ahead, two routers' growing output was refused at every run.

**Cause:** The time fell back much further behind that row than between the routers, so their border was taken for mere disorder.

**Fix:** A fall is measured from the row above only as far as another of the eight above bears it out. A router that has under eight rows at the first run still gets no border (`DISABLED_AFeedMayHaveFewRowsAtFirst`).

**Test:** `AStrayTimeDoesNotHideWhereTheNextFeedBegins` in `src/tools/ingest/pieces_test.cc`.

# copies_in_separate_runs_count_twice

**Open, as in 0.7.0.**

One run that is given two routers' logs counts a flow that both saw once. Two runs count it twice, which breaks `count <= connections`. The roster hands on the open connections and the last 256 that ended, so only those are known to the second run. The same happens to a few flows at each seam of a feed that has both routers' rows, if its logs are sent side by side: 31 of about 2,700 generated connections, in twelve logs.

**Not built:** the roster knows that another router's log covered the same time, so the second run could store its rows as unsure. But routers of different networks cover the same time too, and all but the first would vanish from the findings. To keep each start in the cluster takes 8 bytes a connection.

**Test:** `tests/known_issues/test_unsure_bounds.py`.

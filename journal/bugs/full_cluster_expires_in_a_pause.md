# full_cluster_expires_in_a_pause

Found by two models, testing the core and the files. A cluster that old logs had filled lost a retained bin in each bin's time, although nothing newer was sent.

- **Cause.** A full cluster took it for granted that it was refusing the present traffic, and deleted by the clock.
- **A first fix** moved the window only for refused batches of later bins. A collector that sends in order then waited for the operator, and the test that showed this was rewritten to demand it.
- **Fix.** While batches are refused for memory, the clock files bins and deletes none. See [gaps-and-pressure.md](../gaps-and-pressure.md).
- **Left.** With a full disk such a collector still waits, as the last section explains.
- **Tests.** `UnderPressure`, and `test_a_surge_leaves_the_window_in_time_though_no_later_row_comes`, which demands what 0.6.0's test did, and that every row is still stored.

`test_later_hours_get_into_a_cluster_that_a_surge_has_filled` had 500 cells expire the surge by the lower bar. It now sends such hours until they outweigh it, and each must be taken at once. `test_a_higher_limit_lets_in_the_rest_of_a_surge` has the demand that the rewritten test had lost.

## Why a full disk has no fix

Take two collectors that send in order, and fill the disk within the same bin. The first has later bins behind its refused batch. The second is loading old logs that end with that bin, and has any amount of it left.
Both send the same requests until that bin is stored, so the cluster must treat them alike. For the second, no later row exists, so every stored bin is retained and none may go.
For the first to get on, the rest of the bin must then be stored beside all the others. The disk is finite, and the rest need not be smaller than what is free.

So each way of making room without deleting only moves the point at which the collector waits:

- A save frees the log. A full cluster already makes one.
- Filing the window early would free its local copies, once, and take retained hours out of the model. In a cluster that is mostly history it gains little.
- A reserve for the newest bin is a disk that is larger by that reserve.

A collector could say what it has waiting, but rows that nobody has seen would then expire stored ones. It can already offer them: refused batches of later bins count.

`test_a_collector_that_waits_at_a_full_disk_gets_on` is expected to fail.

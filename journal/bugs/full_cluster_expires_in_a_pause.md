# full_cluster_expires_in_a_pause

Found by two models, testing the core and the files. A cluster that old logs had filled lost a retained bin in each bin's time, although nothing newer was sent.

- **Cause.** A full cluster took it for granted that it was refusing the present traffic, and deleted by the clock.
- **A first fix** moved the window only for refused batches of later bins. A collector that sends in order then waited for the operator, and the test that showed this was rewritten to demand it.
- **Fix.** While batches are refused for memory, the clock files bins and deletes none. See [gaps-and-pressure.md](../gaps-and-pressure.md).
- **Left.** With a full disk such a collector still waits. Its batch needs room, only deletion makes any, and no newer row has come.
- **Tests.** `UnderPressure`, and `test_a_surge_leaves_the_window_in_time_though_no_later_row_comes`, which demands what 0.6.0's test did, and that every row is still stored.

`test_later_hours_get_into_a_cluster_that_a_surge_has_filled` had 500 cells expire the surge by the lower bar. It now sends such hours until they outweigh it, and each must be taken at once. `test_a_higher_limit_lets_in_the_rest_of_a_surge` has the demand that the rewritten test had lost.

# T7

**Found by:** a model reading the history of the tests

**Open.** The tests of pressure, backlogs, forgotten ids, relays and the soak still run only on request. The two tests
of the memory reserve that were deleted are not back: see
[k21_small_node_refuses_for_good](k21_small_node_refuses_for_good.md).

**Test:** Those tests themselves.

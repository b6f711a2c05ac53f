# dropped_cases

Found by a model reviewing the tests that changed before 0.6.0. Several cases had been deleted.

| Case | Now |
|---|---|
| A storm of partitions without zones | `test_the_network_fails` runs without zones, as well as with three. |
| A piece of a sent log, a bare row of Zeek, and a row commented out at a word | They came back as expected failures. See [the first](k9_piece_counts_twice.md) and [the others](rows_that_read_two_ways.md). |
| An unmarked copy within a file | `test_a_copy_of_a_files_last_rows_counts_once` passes. A copy whose rows all have one time has the bytes of flows that repeat, which another test demands to count. So `test_a_copy_of_rows_of_one_time…` holds that reading. |
| 0.4.0's folders: peak memory | `test_that_search_waits_for_a_limit…` demands it again. The nodes peaked at 40 to 43 of 60 MB. |
| 0.4.0's folders: a lost pin | `test_a_pin_that_a_release_lost…`, on folders that the real 0.4.0 wrote. Its forerunner used today's code at the old protocol. |
| 0.4.0's folders: a moved cluster | `test_they_do_so_although_one_member_never_starts_again` moves every release's folders. **It does not check the guess of their memory.** |

None of them showed a new bug.

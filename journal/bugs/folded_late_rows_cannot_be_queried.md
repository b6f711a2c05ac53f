# folded_late_rows_cannot_be_queried

Found by a model testing the fixes of the history. Once late rows of many hosts are folded, a query that counts them gets 429 after 25 s, until they are merged minutes later.

- Promise: HI1 (the history is stored and queryable), QU1. It worked on 0.6.0, within the same memory limit.
- Trigger: a node of 500 MB takes 2.4 million late rows between different hosts. The control has 8,000 MB.
- Cause: d2099703. Repacker::fold and add_files end a file at a twentieth of the memory limit, so an hour lies in many small files, and a query of them is far slower than one of a few. 571a36a2 took this very query out of tests/storage/test_history_room.py.
- **Why it was slow.** Packs of one hour are summed in passes over ranges of positions. Each pass needs nearly all of each file's keys, and fetched them 512 at a time.
- **Fix.** A search fetches the keys that a page lacks in one trip. The script's query then took 11 s, in one run on a very busy machine. The passes remain, so the time still grows with the square of an hour's unmerged cells.
- **Tests.** `Search.OfManyHostsReadsTheirKeysInFewTrips`. The query is back in `test_late_rows_of_many_hosts_are_folded_within_the_memory_limit`.

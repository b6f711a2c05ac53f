# array_of_one_row_grows_in_outage

**Found by:** a model testing the clients and connectors, with random histories.

**How it showed:** A follower saw a JSON array with one row, and then with more, before it had sent either state. The first row counted twice.

**Cause:** A comma after the first row gives the array another name. Files take turns only if they have the same name, so the two states went side by side, under two producers.

**Fix:** A grown array goes after the files that have its former name.

**Elsewhere:** A copy whose only row has no line ending, in any format, also counted twice beside the longer log. It shows no entry at a glance, and its producer has a name apart.
Such files now go first, and the producers are then listed again.

**Wrong guess:** That the matcher only had to look for the name apart. The two files were still sent at the same time.

**Tests:** `test_two_states_of_an_array_that_grew_from_one_row_go_in_turn` and `test_a_copy_that_ends_with_its_first_row_counts_once` in `tests/ingest/test_ingest_rotation.py`.

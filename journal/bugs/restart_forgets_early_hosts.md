# restart_forgets_early_hosts

**Found by:** a model testing the answers.

**How it showed:** After a rolling restart, new hosts that had come [before their peers](new_host_before_its_peers_keeps_row_of_zeros.md) had rows of zeros in the version that covered those.

**Cause:** The notes of such hosts are only in memory.

**Fix:** After a restart or a change of workers, the first round that makes a component grow notes them again, from the cells of that bin and of later ones.
From a million cells on it does not, since each label of those bins takes a dense row. That rest is part of [K8](K8.md).

**Test:** `src/cp/rows_and_ids_test.cc`, `AnEarlyHostGetsItsRowAlthoughTheNotesWereLost`, and `tests/model/test_early_hosts.py`.

**Cost:** That one round also fetches the rows that those bins name.

**Two faults of that fix,** which a model testing it saw:

- It held a dense row for every label of those bins at once. So the hosts are now taken in parts, each of about a tenth of a search's memory.
  A part still holds all peers of its hosts, and so all sources of a flood on one victim.
- A host's flows in many bins added up, so established hosts were noted too, and could push early ones off the list. The bar now rises with the number of bins.
  The test is `EstablishedHostsAreNotRecalledAsEarly`.

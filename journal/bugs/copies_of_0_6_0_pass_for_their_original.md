# copies_of_0_6_0_pass_for_their_original

**Found by:** a model testing upgrades. It repeated both cases on real nodes, with controls.

- A moved copy that still runs 0.6.0 replaces its original's backup, even with the new `backup`. `claim` in `tools/backup/owner.cc` grants the folder to a cluster that cannot tell its lineage. To compare the addresses in the two ledgers may mend it.
- A trial that 0.6.0 restored takes a new `ingest`'s rows after both clusters are upgraded, if its URL comes first. Such a restore stored neither its original's lineage nor its URLs.

**Fix:** Where a cluster cannot tell its lineage, `backup` compares the addresses in the two ledgers. A client whose URLs answer as several live clusters stops, unless one [was promoted](../trials.md) in the others' place.

**Tests:** `test_a_copy_from_before_the_upgrade_stays_live_and_gets_nothing_of_its_originals` and `test_a_client_of_two_unrelated_clusters_stops` in `tests/backup/test_promotion.py`

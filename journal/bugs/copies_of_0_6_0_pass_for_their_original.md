# copies_of_0_6_0_pass_for_their_original

**Found by:** a model testing upgrades. It repeated both cases on real nodes, with controls.

- A moved copy that still runs 0.6.0 replaces its original's backup, even with the new `backup`. `claim` in `tools/backup/owner.cc` grants the folder to a cluster that cannot tell its lineage. To compare the addresses in the two ledgers may mend it.
- A trial that 0.6.0 restored takes a new `ingest`'s rows after both clusters are upgraded, if its URL comes first. Such a restore stored neither its original's lineage nor its URLs.

**Open.** No fix was tried, and neither has a test yet.

# resume_acknowledges_but_never_publishes

**Found by:** a model checking recorded histories (K19)

**How it showed:** After `resume` with two of three folders emptied, batches got 200 and no version came.

**Cause:** The leader admitted batches during any recovery, also one that lacked the fragments to end.

**Fix:** Nothing is admitted unless the nodes that are there, and have compared their disks with the catalog, hold
enough fragments of every object. If they are known not to, batches get 429 with the cause. So they do if a worker's
recoveries fail twice running on the stored data.

**Test:** `test_a_resumed_cluster_that_lacks_fragments_refuses_and_says_why` in `tests/model/test_publishing.py`, and
`LimitsTest.NothingIsTakenWhileStoredDataCannotBeRead`.

**Cost:** After a restart of all nodes, the first admission waits for their audits.

**Wrong guesses and what is left:** Such a cluster cannot publish, since the data is gone. It needs its other folders,
or a backup.

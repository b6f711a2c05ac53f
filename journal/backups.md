# Backups of a running cluster

## The problem

A backup was a copy of every node's folder, with all nodes stopped. It had the code's redundancy, fitted only the same nodes, and could not change the rank.

## Options

| Option | For | Against |
|---|---|---|
| Hold a version, and have the workers write its open periods and late rows as files (the first plan) | The folder has only sealed files | A new job on all workers, which any failover ends. The ledger must be cut back to that version, book by book |
| Send the cells again as batches | No new path in the engine | 90 billion cells take 17 hours at the full feed, and the history weeks |
| **A crash image:** the ledger's snapshot, and the bytes that it refers to | The workers take no part, and a restore is the recovery that the simulation already runs most. A new book needs no code | It includes the log, and the open period is copied again after each save |

Only the third was built. Triage came along with no code. The history needed ten lines, since its book holds log receipts and indexes of the control log.

## Decisions

- **No request has state on a node.** Holds and uploads are in the ledger, under a lease of two minutes, so any node answers any step and a failover costs a retry.
- **The log is copied first,** and then released. Saves would otherwise pile up on the disks for the hours that a first backup of the history takes.
- **A restore uploads everything as objects, the log too.** Objects are repaired while a long upload goes on, and log receipts are voided by any new attempt. So a node writes the log again only in the last step, and repeats that by itself.
- **The snapshot goes through the control log in parts,** since a record has at most 32 MB.
- **The backup's latest version stays in the ledger, with no rows.** I first meant to start with no version. But the window's start lives there, and acknowledgements would have called late rows stored that the workers then dropped.
  With it, the state is that of a restart of all. Another rank or kind only adds an empty model's checkpoint.
- **Each run reads the files that it keeps.** That costs a pass over the folder, but a rotten file would otherwise spoil every later backup in silence.
- **Another cluster's backup is not replaced.** A nightly job would else overwrite the good backup with the empty cluster that was founded after the disaster.
- **The backup's tokens are suspended, and the target's own stay,** since one of those may be running the restore.

## Mistakes

- The hold first came after the snapshot was stored, with a check that nothing had been freed between. A large ledger would have lost that race to saves every time. Now the hold comes first.
- Every request went to the audit log, so a month's history would have pushed all else out of it. Now only the first does.
- A full disk in a restore's last step gave 503, which the command could have retried for ever. It is now final.
- Seed 253 of 400: the command was killed while a node went on applying the backup, and the second run was told that the cluster was not empty. An upload now sees that its own backup is the one that was restored.

`backup_test.cc` makes backups through a whole random trial, kills some, and restores the last into a cluster of another seed while its nodes and the command are killed. It compares every cell, the history's too, before and after a restart.

## Measured

In the runs of [objects.md](objects.md#measured), at 24M nonzeros, a first backup of 182 MB took 1.4 to 4.3 s. That is 7.7 bytes a cell with the log and the model. One that came 20 s and a save later copied about 80 MB, in 0.7 to 1.4 s.
A restore onto five nodes took 16 and 17 s, of which 4 were the upload and the rest the first version's refresh.

A restore into a cluster with no retention showed a wrong answer elsewhere: a query read an unset `history_start` as the window's start, and so left out the history.

## Not done

Nothing checks beforehand that the target has the memory for the window. One object moves as one stream, with four objects at a time.

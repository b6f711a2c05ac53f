# follower_feeds_removed_machines_new_cluster

**Found by:** a model testing the operator's tools

**How it showed:** A removed machine came to serve a trial cluster at the same URL. A running follower had a batch
acknowledged there, and then sent no more of that file. Release 0.4.0 lost a quarter of the rows, with exit 0.

**Cause:** A client keeps every URL that it has learnt, and no request said which cluster it was for.

**Fix:** A client sends the ids that it saw at its start in `Tidecp-Cluster`. A node answers 421 if its cluster had none
of them, or if the client's has left its newest behind, as a copy leaves [its
original's](ingest_into_copy_goes_to_original.md). A resume or a restore keeps the older ids, so a follower goes on
through those. The client never turns to another cluster: it warns, and waits for its own.

**Test:** `tests/backup/test_other_cluster.py`.

**Cost:** After a new founding, followers must be started again. So they must after 48 resumes in their lifetime, when
no id is shared any more.

**Wrong guess:** The first fix sent only the newest id, and turned to the cluster at a given URL once all others had
failed. A model that tried to break it showed four faults: `short_outage_turns_follower_for_good`,
`balancer_turns_sender_to_other_cluster`, `follower_keeps_old_clusters_bins` and `follower_stalls_after_restore`. Its
tests expected the turn, and were replaced.

**What it cannot tell:** A restored copy of the same cluster on the removed machine looks like the restore that a follower
must go on through. A follower that started on 0.4.0 nodes has no ids. The Python client learns no URLs, and sends no header.

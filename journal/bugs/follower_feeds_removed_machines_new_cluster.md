# follower_feeds_removed_machines_new_cluster

**Found by:** a model testing the operator's tools

**How it showed:** A removed machine came to serve a trial cluster at the same URL. A running follower had a batch
acknowledged there, and then sent no more of that file. Release 0.4.0 lost a quarter of the rows, with exit 0.

**Cause:** A client keeps every URL that it has learnt, and no request said which cluster it was for.

**Fix:** A client sends the newest id that it saw at its start in `Tidecp-Cluster`, and a node whose cluster never had
that id answers 421. A resume keeps the older ids, so a follower goes on through it. A restore of an older backup does
not, nor does a new founding. So once every known URL has been silent or foreign since the last success, the client
turns to the cluster at a URL that the user gave, as a restart of it would.

**Test:** `tests/test_other_cluster.py`, and `Cluster.TurnsToTheClusterAtAGivenUrlOnlyOnceItsOwnIsGone`.

**Wrong guess:** Sending all ids, and accepting any that is shared. The original of a copy shares one: see
[ingest_into_copy_goes_to_original](ingest_into_copy_goes_to_original.md). **What it cannot tell:** A restored copy of
the same cluster on the removed machine has the client's id, and looks like the resume that a follower must go on
through. The Python client learns no URLs, and sends no header.

# A restore is born a trial

## The problem

Whether a restore is a drill or a rescue is known only to the operator. Release 0.7.0 [guessed it](lineage.md) from which URLs answered, how many machines were shared, and whether a proxy was in front. The C++ client, the Python client, `backup` and `forward` each had their own rules. Each fix moved the hole: `trial_gets_senders_during_outage`, `other_commands_start_at_trial` and `balancer_leads_running_sender_to_trial` stayed open, and the first of those pages shows two runs with the same input that need different answers. `idle_ingest_takes_its_cluster_for_another` was a cost of the same rules.

## The design

The ledger says whether the cluster is a trial, and the server refuses on that alone. So curl, old commands and new clients are all safe, in an outage too. `Promote` is the operator's word. Clients keep no rule for following: they send what they were last told, and whoever answers 200 is their cluster.

| Question | Chosen | Over | Because |
|---|---|---|---|
| How is a copy marked? | Its resume draws an even id, and all others are odd | A record, or a rule in `set_members` at level 8 | Copied folders of 0.7.0 are resumed at level 7, before any node has logged its boot, and stay there while a member is absent. No new record or book exists at that level, and a replay cannot tell which release made a resume. A rehearsal of an upgrade is just such a copy. The id is in the resume's own entries, and every release keeps it |
| What names a trial? | One id in `Tidecp-Cluster`, with no `Tidecp-Machines` | Any lineage that ends in its id | A forwarder that met the empty cluster before the restore has that id already. What a client learns always comes with machines, and a trial tells none |
| Who looks for the original? | The command | The node | A node has no HTTP client. `backup` once [declined](lineage.md#whose-folder-is-it) to call such URLs, since silence would have granted something. Here silence only fails to stop what the operator has ordered |
| What stops a way back? | A promotion raises the generation to the clock | Leaving generations out across a promotion | The backup's generation is lower than the original's last, so its clients would get 503. With the clock, a resumed original and an earlier promotion are both behind |
| Which of several live clusters does a new client take? | The one that serves the others' clients, and else none | The client's own rule | The server's rule then exists once. Only URLs that the first answer does not list are asked, so a plain start costs one request |
| A trial's 401 | Becomes 421 | | A restore suspends the original's tokens, and a 401 ends a sender that only had to try its next URL |

A request with no headers takes no lock for this, once the node has caught up. Before that it waits, or it could pass the check just before the resume that makes its node a trial. A trial confirms with its leader before it refuses, so no node answers 421 after `promote` has returned.

`restore --take-over` first promoted after it had ended its transfer. A run that was killed or refused in between could then not be repeated, so the promotion is now the transfer's last step.

## What a second reader broke

A model that had written none of this tried it on real processes, beside 0.7.0.

| Find | Cause | Fix |
|---|---|---|
| A follower that was paused through a restore acknowledged two of three unnamed batches on waking, and served the trial's versions | It had caught up once, and so trusted its own ledger, which was still empty | While a cluster is empty, each request confirms with the leader first. Only an empty cluster can be restored into, so one with data still takes no lock |
| During the upload, `/readyz` and reads answered as a live cluster's. A batch was refused only after it was parsed, by when the upload might be over | The trial begins when the backup is applied | The same check refuses while a backup is being uploaded |
| Behind a balancer that alternates between original and trial by request, `ingest`, `status`, `backup`, `export` and `members` never started | On meeting a trial they asked again for its refusal. That request used up the original's turn, each time | The client words the refusal itself |
| `restore --take-over` into a cluster of 0.7.0 succeeded beside the running original | The check was part of the promotion, and that cluster has none | It looks before the upload |

These held: 0.7.0's commands and Python client at a trial, in an outage too; followers of both releases through a restore or a copy, an outage and a promotion, with both clusters' URLs or a balancer, each with all of its 100 rows; a restart of a whole trial; and a live cluster's upgrade, change of ports, reboot, resume with a member absent, and `up` again.

Two things stay. A request is checked once, so a node that stalls between that check and its answer, for all of a restore, still finishes it. And a new Python client with one URL raises 421 if its first read meets a trial, where a command would ask again.

## What went

The census of URLs, the search behind a proxy, the list of met trials, `Tidecp-Urls`, `Tidecp-In-Place` and the list of former members. So did the backup that succeeded without writing: a trial's is now refused.

## What stays

- A descendant that was never promoted must share a machine with what the client last saw, or an address with the backup. That is for copies that earlier releases resumed, which are live, and for folders that are resumed in place after their cluster has moved away.
- The original does not learn of a promotion. Take an original that is cut off from the operator, and one that has burnt: `promote` sees the same, and must succeed for the second.
- A command of 0.6.0 sends no machines, so it names a restored trial by accident.
- Two promotions in one second, or a clock that was set back between them, leave the first one's running clients with 503 until they restart.

## Stale reads

Making every request wait until the node knows whether it is a trial also stopped `allow_stale` on a cluster that awaits a node, which `test_stale_reads_go_on_while_the_cluster_waits` showed. Such a read now makes do with what the node's own ledger says.

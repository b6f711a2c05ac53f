# One lineage

From 0.8.0 on, [a restore is born a trial](trials.md). That replaces the rules below by which a client or a folder follows a descendant.

Clients knew a cluster by its first id. A copy shares that, so it replaced the original's backup, took half of its topic and moved its bookmark. A restore loses it, so senders got 421 for good, and alerts came again as new.

A cluster's *lineage* is now the lineage of the backup that it was restored from, which the ledger keeps, and then the ids in its control log. `kinship` in `base/lineage.h` compares two. It has a fifth answer beside same, descendant, forked and foreign: a client of a copy that meets the *ancestor* has strayed to the original.

| Who asks | Same | Descendant | Forked | Ancestor or foreign |
|---|---|---|---|---|
| A sender, through `Tidecp-Cluster` | Goes on | Goes on, in a new epoch | The same, since one backup may be restored twice | Gets 421 |
| `forward` | Goes on | Goes on, in a file of its own | Goes on from the shared ancestor's file | Uses that cluster's own file |
| `events --follow` | Goes on | Goes on | Starts at the oldest | Starts at the oldest |
| `backup` | Replaces | Replaces, if it has every batch and is in the owner's place | Is refused | Is refused |

A restore may be a trial, so its nodes answer 421 to a client that knows only inherited ids. The reply has the lineage. The client adopts that if more than half of the URLs that its user named lead to the restore, and no URL that it knows still serves the original. A command never adopts one that it has met while the original had a leader.

| Rule for a sender | Why it lost |
|---|---|
| One named URL is enough | Built first. A trial on a removed machine got the rows during an outage of the original. |
| Go back when the original returns | Not built. A Python client cannot send its batches again, and a command may have exited with 0. |
| Most of all members, named or learnt | Not built. A restore behind the one name that the user gave would end a pipe, though a new command would go there. |

## Whose place is it?

URLs were not enough: a trial can have a sender's only one. Nor can a copy judge itself, since it may be the original that has moved. But two clusters cannot run at one address, so each reply names the members' addresses, as hashes, and a client keeps the last that it saw.

| The descendant has | The client |
|---|---|
| Some of those machines, has seen the others leave, and was resumed | Is answered at once |
| Most of them | Follows by the rule above |
| None that it ever saw, and does not list the URL | The same, since somebody has turned a proxy to it. It first asks for 3 s, in case that is a balancer |
| Anything else | Stays with the original |

A client that starts knows no machines, so it sends its URLs. A restore or a moved copy remembers its original's, and answers 421 if one of them is there and is not its own. The rule above then decides, but a restore on most of its original's machines needs only one URL. That works in an outage too, but not for other names of a node, nor for a copy that moved below protocol 7. So a command that meets a descendant also asks the given URLs that this does not list, for up to 1.5 s, and prefers an original that answers there. The Python client does not, since its first request may be a batch.

A Kafka group has the newest id, and a running consumer changes its group when that changes.

## Whose folder is it?

Ids cannot tell a restore after a disaster from a trial, or a move from a copy. These were weighed, and only the last was built:

| Rule for a descendant | Why it lost |
|---|---|
| It always needs a flag | A lone node resumes after each reboot, and its nightly backups would stop. |
| It may replace, and the original may take the folder back | After a migration, the old cluster's backups would replace the new one's. |
| The command asks whether the original still answers | It would call addresses that nobody gave it, and a firewall would look like a disaster. |
| It replaces if it has the owner's addresses (one after a resume, most after a restore), and otherwise needs `--take-over` | Chosen. Two clusters cannot run at one address. Two machines that both use loopback addresses and share a folder defeat it. |

A descendant elsewhere with no batch of its own and no shorter retention writes nothing. Its backup succeeds, as in 0.6.0, only if the folder has its triage, known-good list and tokens too. Whether a descendant has a backup's batches follows from the number of batches at each fork, which the ledger notes.

## What stays

- A copy's events carry the original's `cluster`, as a restore's must. Their new ids differ, but the two share the alerts of older findings at one Alertmanager.
- A backup of 0.6.0 names only its first id, and its addresses are read from its ledger. While a cluster is below protocol level 7, its backups keep that form, so that 0.6.0 can restore them. Only ids, versions and counts of batches guard such a folder.
- `ids` in `/v1/cluster` keeps its meaning, since a joining node compares it with its own control log.

# A status, an owner and notes for each finding

400 analysts read one list, and none could tell that a colleague had already looked at a finding.

## What triage belongs to

| Kept with | Weighed, and not built |
|---|---|
| The finding's revision | A survey rewrites revisions from the cells, and each version has its own. A note would race with the next survey, and go when the history forgets the finding |
| The finding's id | A scanner that is silent for a window comes back under a new id. That is just when last week's note is wanted |
| **The subject:** a scan's source, or a beacon's destination and port | Chosen |

The cost is that a status of `false` also comes back, perhaps for a host that has been taken over since. So no list and no event leaves such a finding out unless the reader asks for that.

## Where it is kept

It is a book of the ledger, which makes it as durable as a batch and puts it in every backup with no further code. Every node holds the ledger in memory, so it is bounded at 64 MiB. At an
estimated 20 notes of 200 bytes a day from each analyst, that is about a month. Nothing is dropped before the room is needed, and never the case of a finding that can still be read.

Readers keep an immutable copy. One map would be copied whole at each change, so a script that marks 100,000 findings would take quadratic time. The cases lie in 251 shards, and a change copies one.

A `PATCH` that got 503 may have been applied, and its body has no id. So a note with the same author and text within ten minutes is taken for a resend.

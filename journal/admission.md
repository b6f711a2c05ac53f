# When batches are admitted

## The problem

"Acknowledged means included" is strict: a version that is published after an acknowledgement covers the batch, even if
it was already being computed. So an admission makes the version under way stale.

## The rule

The record that publishes v also admits the stripes for v+1. An
acknowledgement therefore waits for the round in progress. That costs no freshness, since the batch
could not have joined that round anyway.

Three cases needed a choice.

**While lost tiles are rebuilt**, the leader goes on admitting, up to four versions' worth, so that
collectors keep draining. It stops when the root says that the rebuild is over. A publication that
misses a late admission is rejected by the ledger, and the workers run one more round.

**While the gate is closed**, nothing is admitted. The first plan was to admit here too. On paper it
starves publishing: the batches admitted during a refresh must be covered before the next version,
on a small tensor they close the gate again, and so on until the backlog's bound. With rounds and
admissions stopped, a refresh is sure to open the gate. Queues then fill and answer 429. A deep backlog
later became [the exception](bulk-load.md).

**Under light load**, rounds would run back to back on ever smaller batches, and use all the
processor at any rate. The leader rests for half the last version's time, at most 250 ms from one
admission to the next, unless a quarter of a full round is already waiting.

## Staleness without a shared clock

A follower cannot use the time at which it learnt of an admission, since it may have lagged. But a
read barrier that starts at local time t, and then shows no stripe after s, proves that every later
stripe was acknowledged after t. Each node confirms five times a second (every 2 s at 1,000 nodes)
and on every read, and keeps the latest t for each s. That overstates staleness by at most one
period, and never understates it. A node that booted after a version was overtaken asks its peers.
If none has a clock that spans the gap, it reports that the staleness is unknown. Until 0.4.0 it gave the age of Unix time,
which was a true bound that people took for a fault.

## Remembering batches

A resend with other content must get 409, which needs a digest for each batch: 13 million a day at
150 batches a second, on every node. The ledger keeps digests for the newest million batches, and
ids for ever as ranges. An older resend got 200 and had no effect, which [lost rows](ledger.md#reused-ids).

# Upgrading one node at a time

## The problem

Each of the first four releases changed the protocol between nodes, and a node refused any peer whose number differed. So each upgrade stopped
the whole cluster. A message is its fields in order, with no names or lengths, and a byte left over was an error. Even one more field in a heartbeat
needed a new number.

## Options

| Option | Outcome |
|---|---|
| Tagged fields everywhere, as in Protocol Buffers | Not built. The same encoder writes the stored formats and the rows of a round, so every format would change, and the hot messages would grow. |
| Encode each field by the cluster's level | Not built. Both ends must then know the level of each message in flight, and it changes while they are. |
| **Let a message grow at its end, and gate all else on a level in the ledger** | Kept. No byte of any stored format changed. |

A reader of a message ignores what follows its last field, and `wire::Added` gives a default for a field that is missing. That covers calls, replies,
the greeting, and the values that a team agrees on or gathers. Gathered values lay end to end, so each now has a length. Stored bytes are still read strictly.
A struct inside another cannot grow this way, and needs the level.

## The level must never fall

The level was first simply the lowest among the members' boots. Then an old build that started after the upgrade would have lowered it, with newer
records already in the log, and a joining node made it unknown. We did not want a new field in the ledger for that. Two rules make the minimum
monotone: a new member starts at the cluster's level, and a boot below that level has no effect. The old build sees the level, says so, and ends.

Until the last node has restarted, the level is the old one and nothing new has been written. So a bad release can be taken back from any but the last node.

## Two builds in a test

A whole second build would add minutes to CI, and a patch that makes one would rot. `tidecp_next` is the same objects, linked with another
`protocol.cc`. The test upgrades three nodes under the promise checker's load, takes one back halfway, and starts an old build at the end.

That stand-in has no new fields. So we also ran the test once with a real second build, of 675d1bf with a field added to the greeting, the
nodes' reports, the engine's step, its tally and a request for cells. It passed, in 14 s. No test has yet sent a new kind of record, since no release has one.

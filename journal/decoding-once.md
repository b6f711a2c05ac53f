# Decoding once, for all readers

## The problem

Two [runs on 1,000 nodes](rehearsal-on-1000-nodes.md) sent hundreds of times what their recoveries needed. After a cut of 490 nodes the others sent 80 GB, for 77 MB of checkpoints and 68 MB of log.
After the loss of one node in a load they sent over 250 GB for 1 GB of checkpoints, lost two leaders, and did not recover.

`recovery_traffic_test.cc` brings both about in the simulation, with the real topology and chunks, 32 tiles and 5,000 entries a node. It counts what is sent outside the control lane, on every leg, until the cells are rebuilt and checked.
*Needed* are the whole log and the checkpoints of the lost tiles. Split by kind of message, **93 to 99% of the bytes were replies to `objects::Get`.**

A wide cluster's checkpoint is [one object](objects.md), whose segments are k chunks of up to 64 KiB. To decode any bytes of one chunk takes the same bytes of k others, and k is about half of the nodes.

- **After a cut,** nearly every heir lacks a chunk, and decoded a whole segment for its few tiles. At 1,000 nodes some 170 heirs each fetched the same 25 MB.
- **A holder that was late counted as lost,** after 150 ms of silence. So one slow read became k reads, which made others slow. In a load all nodes read at once, and that fed on itself.

## Wrong guesses

- *A small read fetches whole chunks.* The holder reads and checks a whole chunk, but sends only the slice.
- *The replay repeats its reads.* Each stripe is read by one member. That was 3.9 MB for 3.9 MB of log on 261 nodes.
- *The load collapsed because its survivors drop their cells.* They do, which is why the root said that all tiles were lost. But on a network of 4 MB/s a node that cost 1.8 times the needed bytes. It took a slow network to show the collapse.

## The options

| Option | Outcome |
|---|---|
| One member decodes each segment, and deals its tiles out by the team's exchange | Not built. A restore runs beside the team's steps, and deferred hours, sealed files and the history are read by one node at a time, with the same fault |
| A smaller k, or local groups | Not built. It changes the stored format, and takes more disk to outlive any minority |
| Only wait longer for late holders | Built, and not enough. See the table |
| **A decoder for each strip, and the longer wait** | Kept |

A *strip* is the same bytes of all k chunks of a segment, 4 MB at most. Its *decoder* is the live holder with the lowest hash of the strip and its id, so readers agree without a message, and mostly still do if they disagree about who is away.
It decodes the strip once, and keeps its last four strips for 20 s. So however many readers there are, and however many holders are late, an object is decoded about once.

- A reader waits for a late holder as long as the decoding would take. That is up to 2.8 s at 1,000 nodes.
- A silent decoder is followed by a second and a third, after three times as long each. Late answers still count. Then the reader decodes by itself, as before.
- A reader that wants half of what it would decode does that itself, as a backup or a recoding does.
- Up to 64 nodes nothing changes. The new message waits for protocol 8.

## Measured

One run each, since the simulation is deterministic. The times are simulated, leave out the processor, and run from the choice of the new workers.

| A largest minority is cut off, at 4 MB/s a node | Needed, MB | Sent before | The wait alone | Decoders alone | Both | Seconds before | Now |
|---|---|---|---|---|---|---|---|
| 65 nodes | 4.3 | 102 | 118 | 13.6 | **13.6** | 1.0 | 0.4 |
| 261 nodes | 16.5 | 2,281 | | | **66** | 5.2 | 1.2 |

| One node is lost in a load after a save, at 0.3 MB/s | Needed, MB | Sent before | The wait alone | Decoders alone | Both | Seconds before | Now |
|---|---|---|---|---|---|---|---|
| 65 nodes | 7.4 | 217 | 179 | 41 | **22** | 12.2 | 3.3 |
| 261 nodes | 29 | 8,015 | 7,610 | 269 | **202** | Not within 120 | 9.0 |
| 521 nodes | 57 | | | | **301** | | 6.4 |

That rate gives a node's 100 kB as long as the real run's 3.5 MB/s gave its 1 MB. Above 256 nodes relays send most bytes twice. Other nodes were drawn for the cut before the change than after it.
On 261 nodes the cut's messages fell from 550,000 to 376,000, of which about 280,000 are the team's. The load's fell from 1,850,000 to 57,000.

A kill outside a load decodes little. It sent 2.4 MB for 1.3 on 65 nodes, before and after, and now 22 MB for 4.0 on 261. Of those 14 are the team's messages, for which the test's tiny rounds make many steps of the replay.

## What stands in the way

[Later runs](losing-a-machine.md) tried it on 1,000 nodes. They lengthened the waits for a decoder, gave it a budget, and mended the dials.

- **None of this has run on separate machines, or on 1,000 nodes.** The simulation of 521 takes over 4 GB.
- **Survivors of a load still drop their cells** once a save is ahead of the latest version, so one failure costs as much as a restart of all. To keep them takes a snapshot at the save's stripe, whose memory a load lacks.
- **A strip is shared only among readers that come within 20 s, and before four other strips.** A lone reader of a page whose holder is down has 4 MB decoded for it, or 8 across two strips. Heirs of many sealed hours may be too far apart to share. That was not measured.
- **The decoder's memory is outside the budget.** It is 16 MB kept, and up to four decodings of about 12 MB each.
- **`CodedRows::rebuild` asks every worker of the version, also those that are away, and after 2 s asks again directly.** Several heirs of one owner each do that. It is few bytes, but may be the connections that the real runs opened, which cost nothing in the simulation.
- A decoder's own fetch still asks all other holders when the first are late, which may double its bytes. That is the likely rest of the load's figure.

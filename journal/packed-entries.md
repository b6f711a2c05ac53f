# Entries in 32-bit columns

## The problem

On one node an entry took 275 ns to apply, 26 to deliver and 80 to pack at the intake. On nine it took 315, 166 and 68. Those are profiles of `bench --window 50M` and `40M`, on four cores of a Zen 3 whose 32 were all overloaded.
Such a machine is about half as fast as a quiet one, and runs of one build differ by up to 40%. So the builds below ran side by side.

No function had a fifth of apply. But two causes ran through most of them:

- **A key took 16 bytes,** though nine in ten differ only in their lowest 32 bits. So an entry was 72 bytes in every pass, and each of its 20 or so hashes mixed the same upper half again.
- **A label took two cache misses:** its slot, and then its key, to check the slot. That was 91 ns of the 275.

A read at random from 128 MB costs 6 to 8 ns here, however it is fetched ahead. We first suspected that bursts of prefetches were dropped, or that loads waited for earlier stores. A loop of each kind showed neither. So only fewer misses help.

## What was built

`PackedEntries` has, for each mode, one prefix, the low 32 bits of every key, and a short list of the keys with another prefix. That is nearly the wire form, which did not change. A batch is packed once at the intake, and stays so through the log, the delivery and the store.

The dictionary's hash is now one to one on those 32 bits, with a secret seed. A slot has five bytes, and with its bucket's number they hold the whole hash. So a match proves the key. Other keys, and the few that overflow their bucket, are still compared with their labels.

| ns an entry, `store_bench --entries 45000000 --hours 3 --round 400000 --batch 10000` | Before | After |
|---|---|---|
| Apply, in the second and third hours | 203, 205 | 147, 151 |
| Of that: finding labels | 77 | 22 |
| Of that: hashes for positions and digests | 17 | 8 |
| Decode a batch | 17.6 | 7.4 |
| Encode it, from 16-byte keys | 22.3 | 17.2 |
| Deal it to nine nodes | 22.3 | 17.8 |

The two parts of apply are from profiles of separate runs, of which the earlier was a tenth slower overall. The two changes were not timed apart. The digest and the count of labels at the intake now share their hashes.

A label takes 6.7 to 9.7 bytes of slots, against 5.3 to 8. A round's entries take about 28 bytes each, against 72.

## What lost

| Option | Why |
|---|---|
| The open bin only as a hash table, sorted once | On paper. Its prototype took 78 ns against 300, but the store already has [that table](count-table.md). The round needs its changes sorted by source, and those runs are also the snapshot. So only the merges, 20 ns, would go, and every reader would need a second way in |
| Slots of 8 bytes with the whole key | On paper: half as much memory again for each label, and every node names most hosts |
| Chunks of 4,096 entries, so that their columns stay in the cache | No gain beyond the noise |
| Pages of 2,048 cells, so that a late row reads less | No gain beyond the noise, and files grew by 3.5% |
| A Bloom filter for each file | On paper. If a third of late rows repeat a cell, and labels rule out some others, it would save 20 ns and cost 12 |
| Storing a binary body as it was sent | With any IPv6 host it has 36 bytes an entry, against the log's 15, and the log is coded over all nodes |
| Dealing a batch to its owners at the intake | On paper it saves a decoding and an encoding, now 30 ns on nine nodes. It needs a new stripe, and a second path for when tiles move |

## What stands in the way

Apply's 140 ns are now flat: sorting and joining 22, the table of counts 20, labels 24, gathering by tile 21, late rows 17, hashes and digests 14, and packing the run 8. An entry still misses the cache about four times, which is 30 ns here.
In a node, late rows cost 40 to 60 ns more than in that benchmark, since each reads and checks a page of a real file, or searches every fresh run of a bin that awaits its seal.
**The floor of 50 ns is missed by three times.** Halving this again needs rounds that take unsorted changes, and a file in which one cell can be read alone.

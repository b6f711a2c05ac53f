# The open bin as a chain

## The problem

Saves took 639 ns an entry on nine nodes, in a profile of `bench --window 40M` on an [overloaded machine](packed-entries.md). Of that, 177 wrote the open bin whole, again and again, and 87 bound each new file twice. Writing the file took 272.

The plan was to save a bin only at its end. **The disk forbids that.** An hour of log is 60 bytes for each of the hour's cells, with its code and its deliveries. In a window of eight hours that is 7.5 bytes a nonzero, where the log and the open bin had about 3.5 of some 20.
So the log ends about nine times an hour. At the full feed it ends far more often, since a recovery must replay it.

## The chain

A *lasting* overlay already held one period's changes since some stripe. It now replaces only the lasting overlays from after that stripe, and the open bin gets one in each save. No format changed, and a restore already took overlays in order.
A part of the chain is written again once the later ones are eight times its size. So a chain is short however many saves a bin has, and a cell is written about twice in 50 saves.

We [once turned chains down](write-once.md), since late rows touch every bin in every save. That still holds, so sealed periods have none.

One hour of 12M entries in eight saves, on one thread. The tiles shared no keys, and the whole bin was written in every save, where 0.7.0 did that in about two of three:

| | Whole | A chain | A chain, with merges kept apart |
|---|---|---|---|
| Encoding, ns an entry | 177 to 203 | 70 | 49 |
| Bytes a cell at the last save | 6.1 | 13.0 | 9.6 |
| Adopting it, ns a cell | 193 | 630 | 335 |

**Our wrong guess** was that a chain writes each change once. A merged run has its newest stamp, so each merge of fresh runs put old changes into the next save. The store now keeps the runs from before a save apart from later ones.

**The price** is that a recovery adopts the open bin 1.7 times as slowly, and that the open bin takes up to twice the disk, which is about one byte more for each nonzero of eight hours. A cluster that is short of disk saves it whole.

| Option | Why it lost |
|---|---|
| Three times the log, so that an hour has one or two saves | On paper, 60 ns less than the chain, for another 6% of disk and a longer replay. The disk is already over its plan |
| The round's runs as they lie in memory | They are hardly smaller than the log, and need the dictionaries |
| Shared keys in a chain | On paper, one byte in nine, for another pass, and each heir would read every list |

A load keeps several bins busy. One chain first came to span four of them, and the first seal then had the other three written whole as well. So a period that could be cut in three gets no chain.

## Sealing

| Change | Gain |
|---|---|
| The file's totals are compared with each tile's, without binding its labels | Half of the 87 ns on nine nodes |
| A source's place, and each label's term of the digest, come from tables. Vectors sort the keys | From 120 to 107 ns an entry, side by side in `store_bench`. Not timed apart |
| Fewer threads write, if that lets each unpack a whole tile | Not measured. With 32 threads and 37M cells, each tile was read six times |
| Labels are marked in bits, not in bytes | Not timed alone. A small tile had paid for every label of the node |
| A save waits until a 25th of the window has expired, or five minutes | Not timed alone. With 5-minute bins, each one's expiry had started a save |

We expected the writer to take half the time. **It gained a tenth.** A cell still takes about 130 ns: unpacking 20, sorting 22, encoding 15, its index 18, its digest 14, and numbering the labels 18.
All of these follow from the format, which orders cells by position and numbers labels by frequency. A file in the store's own order would need neither the numbering nor the sort, but every reader of files relies on both.

## In a node

Nanoseconds an entry by `bench/stages.py`, with seed 911 and one timed hour. These are single runs on four cores of an overloaded machine, and other stages changed too.
One node had `--window 50M --threads 4 --rate 400000`. Nine had `--window 40M --threads 1 --rate 200000`, and one of them was killed in the later run.

| | One node: before | After | Nine: before | After | Floor |
|---|---|---|---|---|---|
| Apply and merge | 296 | 222 | 369 | 293 | 50 |
| Saves | 472, which sealed two bins | 212, which sealed one | 639 | 453 | 50 |
| Of that: writing a sealed file, for one bin | 168 | 126 | 272 | 151 | |
| Of that: the open bin and the model | 71 | 47 | 178 | 106 | |
| Packing a batch, and delivery | 105 | 60 | 234 | 143 | 40 |
| The peak of the disks, bytes a nonzero | 15.8 | 15.1 | 26.6 | 25.1 | |

A run of nine before merges were kept apart peaked at 27.6. The heirs of the killed node had its cells back after 0.57 s.
At this size an hour has four saves, so the chain gains less than it would with nine. **Every floor is missed, by four to nine times for the first two rows.**
Nine nodes also spend 180 ns on storing fragments, over half of it in syncs. That follows the stripes a second, and not the entries.

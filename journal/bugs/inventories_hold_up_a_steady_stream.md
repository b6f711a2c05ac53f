# Inventories held up a steady stream

**Found by** a model testing [the inventory](../inventory.md), of which it is a regression.

**How it showed.** With 1,000 small services on one port and 1,200 cells a second, acknowledgements stopped for up to 9 s, about every nine batches. The build before had 0.6 s at worst.

**Cause.** Most full refreshes listed all omitted services anew, though nothing crossed. The search for groups was also cubic in terms that share a port and their hours.

**Fix.** The look-ahead skips terms that no other could follow, which changes no group. And an inventory of over 200 patterns with no group at all stands until the best finds of the probes since add up to a pattern that it would list. Changes that no probe has seen, an expiry, or a contest that gains end that at once.

A plain back-off, as refits have, was rejected on paper: it would be blind to an attack that came meanwhile.

**Cost.** While such an inventory stands, a new pattern of under a third of the weakest component is not folded, as it would not be listed either. But one that was just too weak to list, and then grows, is listed late.

**Still open in part.** In the tester's scene, inventories fell from 16 to about 4, and the stream keeps its pace. But each still takes about 3 s on a busy machine, and a batch may wait for it. A profile showed no single cause. `tests/known_issues/fit/inventories_hold_up_a_steady_stream.py` shows those waits.

**Test.** `Effort.ABarrenInventoryStandsWhileProbesFindNothingNew`.

## Sketches

On the standard stream an inventory has five to nine parties, and 44% of its time went into sketches. Each party filled a matrix of 64 signs for every label, though nearly all entries of a scout are zeros. Signs are now made only for the rows in use. In `fit_study --seed 551907 --entries 35000000 --hours 24 --preload 10000000`, the same three inventories took 2.6 s of processor time for 4.4 s, and listed as many patterns. Inventories are still 17% of the time of refreshes there.

That does little for the tester's scene. There sketches were 11% of an inventory, scouts 31%, drawing seeds 31% and long fibers 10%. So the bug stays open.

We rejected on paper letting every inventory stand until probes have found some share of the weakest component. Many groups that are just short of paying could then all grow unseen, and a share small enough to be safe is reached between any two looks.

Acknowledgements [no longer wait for a refresh](ack_waits_for_refresh.md), so the script now times each batch to its version.

Since [probes go on beside a look](../probes-beside-looks.md), a version waits for an inventory only if a probe has failed: 1 to 4 of 70, against 18 or 19.

**Run again before 0.8.0,** three times on a busy machine. One run passed. In the others 4 and 2 of 70 versions took over a second, and the slowest 1.8 and 1.3 s.

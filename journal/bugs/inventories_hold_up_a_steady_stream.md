# Inventories held up a steady stream

**Found by** a model testing [the inventory](../inventory.md), of which it is a regression.

**How it showed.** With 1,000 small services on one port and 1,200 cells a second, acknowledgements stopped for up to 9 s, about every nine batches. The build before had 0.6 s at worst.

**Cause.** Most full refreshes listed all omitted services anew, though nothing crossed. The search for groups was also cubic in terms that share a port and their hours.

**Fix.** The look-ahead skips terms that no other could follow, which changes no group. And an inventory of over 200 patterns with no group at all stands until the best finds of the probes since add up to a pattern that it would list. Changes that no probe has seen, an expiry, or a contest that gains end that at once.

A plain back-off, as refits have, was rejected on paper: it would be blind to an attack that came meanwhile.

**Cost.** While such an inventory stands, a new pattern of under a third of the weakest component is not folded, as it would not be listed either. But one that was just too weak to list, and then grows, is listed late.

**Still open in part.** In the tester's scene, inventories fell from 16 to about 4, and the stream keeps its pace. But each still takes about 3 s on a busy machine, and a batch may wait for it. A profile showed no single cause. `tests/known_issues/fit/inventories_hold_up_a_steady_stream.py` shows those waits.

**Test.** `Effort.ABarrenInventoryStandsWhileProbesFindNothingNew`.

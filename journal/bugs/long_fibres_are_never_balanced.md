# long_fibres_are_never_balanced

**Found by:** a model testing cells and memory

**How it showed:** a generic tensor of 4 x 1 x 100,000 cells stayed uneven on three nodes for good.

**Cause:** a cell's position left out its last mode, and a tile cannot be cut inside one position.

**What relies on that:** findings, which judge a fibre within one tile, and only exist for flows. And every stored tile, since
recovery finds a cell in the checkpoints by its position. The kernels do not: a fibre is already cut into slabs by time.

**Fix:** the ledger has an `Atom`, which says what shares a position. With `kSegment`, the position also covers the last label divided by 16.
So short fibres with small labels stay whole, and long ones are cut between neighbours that pack well. Rows lie where they did.

An attempt's record sets it, if the cluster is at protocol 5, the tensor is generic and no batch was ever admitted. Workers take it
from the attempt, so they all agree, and no cell ever changes its position. It is not in the founding record, because
0.4.0 must be able to read that, and the members' releases are not known until they have started.

**Tests:** `tests/model/test_long_fibres.py`, whose first test fails without the fix; the store's random operations, with both atoms; and
`OnlyAGenericTensorThatHasHadNoBatchIsCutInsideFibres`. By hand, 4 x 1 x 250,000 on nine nodes had max/mean 1.06, and 2 x 1 x 1 x 1 x 300,000
on five had 1.04. A single fibre of 600,000 stayed within 1.02 through a join, a kill and a restart of all, and passed `tidecp verify`.

**Cost:** one more hash for each entry of a generic tensor. At 4 x 100 x 1,000 on three nodes, a cell took 11.8 bytes in place of 11.5, at the same fit.

**Left:** [flows, and tensors that already have cells](long_fibres_of_flows_stay_whole.md).

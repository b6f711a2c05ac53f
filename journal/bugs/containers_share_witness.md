# containers_share_witness

**Found by:** a model testing storage

**How it showed:** Three containers with one tmpfs overwrote each other's witness.

**Cause:** It was named after the folder's path alone.

**Fix:** The name also hashes the cluster's name and the node's id, and the file is locked. A witness of 0.4.0 is
renamed.

**Test:** `RealEnvTest.NodesAtOnePathShareNoWitness`.

**Cost:** Going back to 0.4.0 in an upgrade counts as a reboot.

**Notes:** The address was left out of the name, since a container's may change at each start.

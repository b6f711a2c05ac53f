# K17

**Found by:** the simulation (seed 9182532 at 60844e8)

**How it showed:** A cluster of five acknowledged nothing for 90 s, with one node down and one disk overwritten. The seed
then stopped showing it, with no fix.

**Cause:** It is no bug of the cluster. We ran the seed at that commit, with the unproven and damaged nodes added to the
503. Node 1 was down, node 0 was damaged, and node 2 was unproven. Node 2 was the first leader, and was paused before it
had served. Node 0 was overwritten 0.03 s after node 2 woke. So only two of five were sound, and the cluster awaited
node 1, as the rule says. The simulation had taken node 2 for a healthy node.

**Fix:** None. The wait ends when node 1 returns, or with `tidecp resume`.

# K26

**Found by:** a model testing wide clusters

**How it showed:** Above 64 nodes each node samples its links, so loss on the others was found only when they went silent. With 30%
loss between two groups of six nodes in 36, the worst wait for a version in four simulated episodes was 13, 72, 19 and
115 s, where the test allows 15.

**Tried, and undone:** Each node judged all its links by the resends of the traffic that they carry anyway, and teams
went round the lossy ones as they go round cut ones. The same episodes took 15, 30, 21 and 32 s, and one of eight
passed. Its logs show lossy links still in use after several attempts, so they are learnt too slowly. Judging sooner
would take the end of a partition for loss. On a real network congestion resends packets too, and the simulation
cannot show what that would do, so a fix that still failed was not worth that risk.

**Fix:** The prober follows any link on which its node has had to resend, and after two lossy rounds has the router go round it (`net/health/prober.cc`). Three things differ from the try above:

- The way changes at once, and not at the next attempt. That may reorder messages, which at worst ends the attempt, as the lossy link soon would.
- The helper is one whose links to both ends are measured. It comes from the peer's sample, the node probes it too, and the peer's echo lists its own troubled links.
- A wrong guess bars nobody, and costs only the bytes of a second hop. So little evidence is enough. Resends count only once the link has answered again, so a partition is not taken for loss.

Eight episodes then waited 7.6, 7.8, 3.1, 6.4, 9.6, 10.3, 10.6 and 11.7 s at worst.

**A mistake on the way:** A helper that was itself reached by a detour looked sound, and a cut link that answered by one looked lossy. Nodes that reached only the leader then took seven attempts to settle. Neither counts now.

**On real processes** (`tests/failures/test_bad_links.py`, 65 nodes, 30% loss on nine links) all six ends went round the links, but one run had no version for about 18 s. What was already sent on a link stays stuck there,
so each link that is found late ends an attempt, and two nodes lost their tiles for 15 s. The test's first draft demanded that none does. It now waits until all six work again with the loss still on.

That wait first asked for tiles, and failed in one run of three. A node had been left out twice, for 15 and 30 s, and had then worked for a minute with no tile.
With no loss at all, a node that returns to 2,000 cells on 65 nodes got none either. So the test now counts rounds. It does not show that all six hold cells under the loss, which needs a larger tensor.

An end that sends little learns late. So we had it take the way that its peer had chosen (95adc823, undone in 5dc534e7). That helper may itself be reached by a detour, and
3 of 700 random seeds sent their messages in circles for good.

**Not tested:** real congestion.

**Test:** `Links.AWideClusterFindsLossyLinksThatItDoesNotSample`.

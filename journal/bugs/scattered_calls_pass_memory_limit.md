# scattered_calls_pass_memory_limit

**Found by:** a tester of the receipts. 0.8.0 has it too.

**How it showed:** 60,000 sources each called some hundred scattered hosts once, in batches of 40,000 rows, as in a worm's outbreak. A lone node at rank 16 with a limit of 200 MiB reached 286 to 452 MiB, in three runs of three. 0.8.0 reached 336.

**Cause:** the hosts lay in one /16, so each source had a share in a distributed scan on each of ten ports: up to 600,000 shares. A census keeps only the shares that it has room for, and reads the others again. But `Census::distributed_scans` then collected all of those before it summed them, at about 1 KB each. While memory rose from 195 to 329 MiB, every stack that showed the survey was reading or copying shares. A source whose shares had no room also kept its leads, at about 100 bytes each, and those were never counted.

**Fix:** shares are summed as they are read, and none is left out.

- Each target's sum is held as it is sent. Shares wait, also encoded, until they have half of the sum's bytes, so a large sum is unpacked seldom. The root unpacks one target at a time. The messages are the same as before.
- A source that is read in one bundle keeps no leads. They are found anew when it is read again.
- The room for kept shares also counts their tries by bin.

The tester's load now peaks at 160 and 171 MiB, after 385 and 419 batches. Before, it passed 329 MiB after 243. The parts were not measured one by one.

**Not chosen:** to judge a few targets at a time would bound the sums too. But it takes a pass over the cells for each group, and steps that a worker of 0.8.0 does not make.

**Cost:** the test below takes 2.6 to 2.7 s of processor time, against 2.3 s before (three runs each, alternately, on a busy machine).

**What still grows:** the sums take a few dozen bytes for each source and host of a target, and hold the shares of groups with up to 65,536 probes. `most_probes_of_all` bounds them, and the memory budget does not. A census also keeps about 200 bytes for each source with a lead. These sizes come from reading the code.

**Test:** `Census.TakesLittleMemoryHoweverManySourcesHaveShares` surveys 84,000 shares with a budget of 16 MiB, and checks that the one scan among them is whole. Without the fix the heap grows by 83 MiB.

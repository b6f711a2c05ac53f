# half_seated_cluster_elects_nobody

**Found by:** CI, in `test_bad_links_only_delay_a_rebooted_cluster[make_four_lossy-9]`

**How it showed:** After a reboot of all, with 50% loss between four nodes and the other five, no batch was acknowledged in 120 s.

**How we knew:** The wait had no tail, but two kinds. Of 60 reboots, 57 took at most 24 s and three never ended. A log of each expired campaign showed the same state in those three.

**Cause:** A node among the four had won the election. It stopped its [copies](K18.md) once a bare majority was sound, and then stepped down for want of answers.
The four now had the best log, and the five were not all sound, so they could elect nobody without the four. Sound nodes sent no copies.
Their canvasses needed an answer over one lossy connection within about a second, and none of some 140 got one.

The simulation had not shown it. Its lossy nodes also lose each other's packets, so they form no side.

**Fix:** The rule of agreement is as it was.

- A new leader goes on copying, and bears with stalls, until every voter that answers is sound. On nine nodes that lasts 32 s at most.
- A sound node with no leader sends copies too, after a copied canvass has told it of voters that are not sound.

Seconds from the reboot, with 20 clusters of nine at once on five cores:

| | Reboots | Stuck for 120 s | First acknowledgement: median | Worst of the rest |
|---|---|---|---|---|
| Before | 60 | 3 | 15 | 24 |
| After | 100 | 0 | 17 | 35 |

A version took up to 63 s on those starved cores. With eight clusters at once it took 15 s in the median, and 27 at worst.
The two changes were not timed apart on real processes. Each has a test that fails without it.

Release 0.5.0 ran only with 30 clusters at once, so its figures do not compare. Of 25 reboots, 13 had no acknowledgement in 120 s.

**Wrong guesses:** The logs were full of failed dials, but no dial had to change. Nor did it do harm to pause the five, and offer the four a batch, before the reboot: 16 such reboots took at most 21 s before the fix.

**Tests:** `RaftTest.TheFirstLeaderAfterARebootBearsAStallUntilAllAreSound` and `Reboots.SoundNodesWithTheBestLogGoRoundCutLinksForThoseThatAreNot`.

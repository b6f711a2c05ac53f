# Sending a team's small message again

[Receipts](receipts.md) have since replaced this.

## The problem

`Links.AWideClusterFindsLossyLinksThatItDoesNotSample` failed with a wait of 25 s against its 15. No change to the network had caused that. Two of five other seeds failed on 55b51144 too, so the first had passed by luck.

When a node finds a lossy link, it goes round it. A message that is already stuck on the link is then overtaken by the word that it was sent, and the team ends. That was how such a message got unstuck. But every new attempt repeats a recovery and a refresh, whose bulk exchanges meet more of the lossy links that nobody has found yet.

## The change

A member keeps the last 256 KiB of its parcels of up to 16 KiB. When it is asked about one that it has sent, it sends the copy ahead of that word, by whatever way it now has. If the copy is lost too, the parcel was large, or its sender has left the team, the team ends as before. No message is new, and a receiver ignores a duplicate.

| Worst wait in seconds, by seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| 55b51144 | Under 15 | 17.6 | 22.0 | 11.7 | 6.4 | 9.0 |
| Before | 25.4 | 10.4 | 5.8 | 23.6 | 5.6 | 17.8 |
| **After** | 14.7 | 12.7 | 9.9 | 9.4 | 3.8 | 9.7 |

The six runs had 12 attempts in all, where they had 23.

Our first cut dropped any chunk of a step before the last one received. That is wrong, since a relayed exchange takes its large parts last, under an earlier step. Stale duplicates are swept out instead.

`Teams.AnyOneLostChunkFailsTheTeamWithNoSuspect` now loses the copy too, and a new test shows that one loss alone is survived.

## What stands in the way

The margin is thin. In the failing run, the two longest stalls were 5 and 6 s, about the time after which a connection is given up. We take them for messages on links that had no way round yet, and did not trace them.

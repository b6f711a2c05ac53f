# pausing_minority_stops_publishing

Group 4.1. Found by a model testing wide clusters. Five nodes of eleven that paused for 3 s in turn stopped all versions. [The reasoning](../half-broken.md) covers the whole group.

- **Cause.** A lost worker was never barred, and each attempt took in every node that had just been heard.
- **Fix.** After fruitless attempts the next only shrinks, and a node that drops out of two is barred.
- **Test.** `HalfBroken.NodesThatPauseInTurnDoNotStopVersions`.
- **Cost.** A node that crashes in two recoveries within a minute waits 15 s or more for tiles.

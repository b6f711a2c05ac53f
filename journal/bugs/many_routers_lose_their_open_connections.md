# many_routers_lose_their_open_connections

Found by a model that tested 0.8.0. With 70 routers piped in turn, 200 open connections counted 400.

- **Cause.** A sensor had 64 places for rosters, and the oldest was always the next one needed. Two routers of one hashed group also took each other's.
- **Fix.** A roster names its devices, and takes only its own feed's places or a free one. A run no longer hands on other routers' connections, which crowded out its own. Runs side by side look for a free place from different starts, and try again after a conflict.
- **Test.** `ManyRoutersEachGoOnFromTheirOwnLogs`.

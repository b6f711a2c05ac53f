# asa_with_some_permits_counts_twice

**Found by:** a model testing the clients.

**How it showed:** An ASA logged all teardowns, and permits for one rule in four. With files sent one by one, permitted connections across a rotation counted twice.

**Cause:** Lone ends were left out only where nearly all beginnings are logged.

**Fix:** Such a firewall's open sessions go on [the shelf](../forgotten-connections.md#the-shelf). They stay until a log of over half an hour later is sent, since a rule that logs no ends would fill it for ever. A session that outlasts that still counts twice (`DISABLED_ASessionOutlastsALogOfAFirewallWithFewBeginnings`).

**Test:** `AnAsaThatLogsOnlySomeBeginningsIsSentFileByFile` in `src/tools/ingest/series_test.cc`.

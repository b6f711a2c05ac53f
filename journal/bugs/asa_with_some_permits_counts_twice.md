# asa_with_some_permits_counts_twice

**Found by:** a model testing the clients.

**How it showed:** An ASA logged all teardowns, and permits for one rule in four. With files sent one by one, permitted connections across a rotation counted twice.

**Cause:** Lone ends were left out only where nearly all beginnings are logged.

**Fix:** Such a firewall's open sessions go on [the shelf](../forgotten-connections.md#the-shelf). They stay until a log of over half an hour later is sent, since a rule that logs no ends would fill it for ever. [The roster](../roster.md) names them for a week.

**Wrong guess:** `ASessionOutlastsALogOfAFirewallWithFewBeginnings` was thought to fail for that half hour. But its rows lacked the fields by which an SRX is known, and with one of them it passes. What it showed is still open: an unknown exporter's reports, which only their durations tie together, count again in a log that is sent alone (`DISABLED_ASessionOfAnUnknownExporterOutlastsALog`). Any of its rows may get another, so the roster would have to name them all.

**Test:** `AnAsaThatLogsOnlySomeBeginningsIsSentFileByFile` in `src/tools/ingest/series_test.cc`.

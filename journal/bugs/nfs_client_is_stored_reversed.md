# nfs_client_is_stored_reversed

**Found by:** a model testing logs.

**How it showed:** Fifty calls from ports 800 to 849 to port 2049 were stored from the server to the client, and looked like a port scan.

**Cause:** The ports' classes decided before the times did.

**Fix:** Against a port from 600 to 1023, 2049 is the server. With another high port, the flow that began first is the request, if one router saw both begin and the low port is no usual service's. The classes decide ties and lone flows, as before.

**Cost:** Such flows wait for their opposites, as those between like ports do.

**Test:** `test_a_client_may_call_from_a_reserved_port` in `tests/exporters/test_exporter_records.py`.

**Not built:** to let times decide for all ports. Every flow would wait, and the records of a long connection begin in either order.

**What failed:** the first fix spared the usual services against 2049 too, and so reversed the call from port 830.

The rule was too wide, and was narrowed for [calls from 2049](client_port_2049_reverses_imaps.md) and [flows with no flags](call_to_port_888_holds_up_follower.md).

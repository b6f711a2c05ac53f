# large_packets_lost_stop_versions

Group 4.1. Found by a model testing storage and links. With full-sized packets to one node dropped, no version came again. [The reasoning](../half-broken.md) covers the whole group.

- **Cause.** Probes were small, and a lost message named no suspect.
- **Fix.** A jammed link gets padded probes, lost parcels count as accusations, and as a last resort nodes are left out in turn.
- **Tests.** `tests/failures/test_half_broken.py`, and `HalfBroken.ANodeThatLosesOnlyItsTeamsMessagesIsFoundOut`.
- **Cost.** 9 KiB a probe on a jammed link, and 8 bytes on every probe.

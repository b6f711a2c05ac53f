# scan_waits_for_refresh

**Found by:** a model that sent scans beside a heavy load, at rank 64 on three nodes of one thread

**How it showed:** 3 of 42 scans were late, with an event up to 16.9 s after the acknowledgement. They were acknowledged
just as a full refresh began behind a closed gate, and had their events when it ended.

**Cause:** Rounds waited for such a refresh, on the assumption that it starts from all that is admitted. But the root's
request for more batches stays valid at the leader, which may grant it after the refresh has begun. Surveys see only
what rounds have stored.

**Fix:** Rounds no longer wait for a refresh. Its model takes in what it missed, as behind an open gate, and the gate
judges the result. Versions cannot starve, since the root asks for more only between refreshes. A round on a
distrusted model adds no doubt while a refresh runs, or that refresh could never open the gate.

**Test:** `LateScans.AreEventsThoughAdmittedDuringTheRefreshThatOpensTheGate`. No test covers the rule about doubts.

| Option | Outcome |
|---|---|
| Withdraw the request when the refresh starts | Not built. It races with the admission. Nor would it help if the first of two rounds closes the gate beside a running refresh |
| Store only the cells during the refresh | Not built. That distrusts the model, and so costs another full refresh |
| **An ordinary round** | Kept. A trusted model absorbs those changes, and the refresh's model then does so again |

On real nodes the fault depends on timing. Of two more runs without the fix, one had four scans wait 9 s. In three runs
with it, 158 scans waited at most about 2 s. Acknowledgements still wait for a refresh: up to 13 s in the runs that were
made side by side, with or without the fix, and 24 s in the other one.

Our first tests passed without the fix. A slow network, a higher rank and noisy cells all left a simulated refresh at
about 3 s. So a simulated machine can now delay its background tasks.

Rounds still wait while a log that is too long is saved. Whether that can make an event late was not measured.

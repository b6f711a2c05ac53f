# scan_of_live_servers_is_missed

**Found by:** a tester of 0.8.0's answers. 0.7.0 has it too. It was mended in two steps.

**How it showed:** a host tried SSH once on each of 200 scattered servers that have a dozen web clients each. One node listed nothing, and five nodes listed all 200.

**Cause:** scattered probes were taken for a client's calls if over half of their hosts were busy. A host is busy by its callers on any port, and only those on the prober's own worker count.

Each row is one node, on new seeds: `findings_accuracy` at 30 million entries, which plants four host scans.

| Busy hosts excuse | False host scans | The script |
|---|---|---|
| Any source, as in 0.8.0 | 0 | Missed |
| Nobody | 3. `hunt_accuracy` was unchanged, with 64 of 64 attacks | Not run |
| A source whose counts differ from host to host | 2 and 3 | Not run |
| **That, or one on a monitoring port** | 0 and 0 | Listed |

We expected the false ones to be light clients. All were the first pass of a monitor, which is as even as a scan. One of 1,000 hosts would have topped the list until its twelfth bin.

**Fix:** the last row. Whether counts are even follows from the source's own cells, so that decision is the same on any number of nodes.

**Test:** `tests/findings/test_live_servers.py`, on one node and five. Four unit tests had a "client" with one flow to every host, which is this bug. Their clients' counts now vary, and they demand what they did.

**Uneven probes** and those on a monitoring port still went by one worker's callers on any port. They now take [a step of their own](../other-callers.md) in each survey.

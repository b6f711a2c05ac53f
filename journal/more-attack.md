# More attack must not hide the attack

## The problem

The rules of 0.6.0 were ratios over the whole window. A scan that ran again, took a second port or was joined by others fell below them, and its alert resolved. The tests' reference had the same ratios.

## Options

| Option | Outcome |
|---|---|
| Let a listed scan end only by expiry, known-good or lack of room | Not built at first, but [later](held-scans.md). In its first minutes any pool of clients looks divided, and with the default retention that alarm would stay for good. The counts would go stale, and the list would depend on when surveys ran |
| Drop the tests of freshness, overlap and busy hosts | Not built. They are all that tells a scan from a mail server or from the clients of a pool |
| **Keep the list a function of the cells, and make each test blind to further scanning** | Kept. Each rule has a file in `bugs/` |

`src/findings/escalation_test.cc` adds random further attacks to a listed one, and demands that it is listed after each.

## False alarms

One run each. `hunt` and the captures are from `bench/hunt_accuracy.py`, with everything retained. Each cell has the port scans, host scans, beacons and distributed scans.

| Traffic | 0.6.0 | Now |
|---|---|---|
| `hunt`, seed 511, three days: the harmless | 3, 3, 1,168, 0 | 3, 4, 264, 0 |
| `hunt`, seed 504, one day: the harmless | 3, 4, 219, 0 | The same |
| The standard stream, 8 million entries in a day: all | 6, 3, 48, 0 | The same |
| One host's 72 hours: all | 182, 0, 28, 1 | The same |
| Three hosts' logs: all | 11, 0, 13, 1 | 11, 0, 13, 3 |

Both list 190 of 192 attacks, and 64 of 64. The new host scan is the daily crawler, which is not in the top ten. The two new distributed scans are of the other two hosts, and have the labelled scanner among their sources.

## What still hid a scan

[Held scans](held-scans.md) deals with these.

- An even scan of scattered hosts on over 21 ports, which has a gateway's cells.
- Many scanners that try about seven ports or counts on the same scattered hosts.
- A narrow port scan of 20 to 31 ports must be a tenth of its source's fibres, as the manual says, even if the others are scans too.
- A scanner that picks its targets at random, again and again from a small set, makes no passes and looks like a client.

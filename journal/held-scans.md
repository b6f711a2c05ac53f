# A listed scan is held

## The problem

[The first fix](more-attack.md) kept the list a function of the cells, and made each ratio blind to one kind of further scanning. A tester found five more kinds within minutes. Any rule that excuses a client can be met by an attacker who adds a client's traffic.

## Options

| Option | Outcome |
|---|---|
| Patch the ratios again | Done too, since an attack may come in one batch. By itself it guarantees nothing |
| Leave a finding in the book when a survey misses it | Not built. Its counts would go stale, and a monitor's first round would stay for good |
| Count every missing scan again, and ask only for enough targets | Built. Fed in small batches, the generator's web proxy, its monitor and two of the demo's clients meet a rule in their first hour, and would have stayed |
| The same, but a scan with uneven counts must still look scanned on its own ports | Built. One of the demo's clients stayed, and so did the monitor for the half hour of its run |
| **The same, but a scan that always looked like the start of ordinary use is provisional** | Kept. See `src/findings/held.h` |

A scan is provisional if its scattered probes had uneven counts or were on a monitoring port, or if its sources' shares overlapped and were uneven or on an everyday port. One survey that finds it otherwise makes it firm for good.

A hold ends when the last bin that met the rule expires. So with a window no false alarm outlives its evidence.

## False alarms

One run each. A cell has the port scans, host scans, beacons and distributed scans. The streams marked *live* had a full survey after each batch, with batches of a quarter of an hour or less. The others are from `bench/hunt_accuracy.py`.

| Traffic | Before | After |
|---|---|---|
| `hunt`, seed 501, a day, live: the harmless | 3, 4, 239, 0 | 3, 4, 238, 0 |
| `standard`, a million entries in a day, live: the harmless | 0, 0, 78, 0 | The same |
| `classic`, likewise | None | None |
| `hunt`, seed 504, a day: the harmless | 3, 4, 219, 0 | The same |
| `hunt`, seed 511, three days retained: the harmless | 3, 4, 264, 0 | 3, 4, 269, 0 |
| One host's 72 hours: all | 182, 0, 28, 1 | The same |
| Those with a window of a day | 50, 0, 4, 1 | 51, 0, 4, 1 |
| Three hosts' logs: all | 11, 0, 13, 3 | The same |

In the first of these, the findings of planted beacons ended 10 times before, and 3 times after.

## Costs

No time was measured. Each full survey reads the sources of the held scans twice, and those of moving beacons once, whether or not they have changed. A finding's `standing` follows the bytes that 0.6.0 reads.

## What still hides a scan

- A provisional scan ends if further traffic spoils its ratios.
- An attack that comes in one batch with a client's traffic is never listed, and so is never held.
- A held distributed scan takes in new sources only if they meet the rule by themselves.
- A scan whose targets get heavy calls within six hours, and again on one or two later days, has [a nightly job's cells](bugs/nightly_job_stays_a_scan.md), and ends.
- A sweep that goes on heavily with most of its hosts for twelve bins has a monitor's cells, and ends.

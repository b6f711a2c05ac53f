# The other callers of a scan's hosts

## The problem

A new client of some service calls scattered servers as a scan does. What tells them apart is that its servers have other clients. Each worker knew only its own sources' calls, on any port. So [one node missed a scan](bugs/scan_of_live_servers_is_missed.md) that five listed, and many nodes listed clients and monitors that one node excused.

## Options

| Option | Outcome |
|---|---|
| Add up the workers' marks of a host | Not built. It is the same on any team, but a mark does not say on which port, so a scan of SSH on web servers would be missed everywhere |
| Marks for each host and port | Not built. They take three times the memory, and a cache miss for each entry, where most now cost one bit |
| **Read the calls to a sample of the hosts, on all workers** | Built |

Only a source that meets the rest of the rule, with uneven counts or on a monitoring port, needs the answer. It names the 64 hosts with the least hashes, which do not depend on where its cells lie. All workers read the calls to those, and their marks add up (`survey/other_callers.cc`). A worker's own such sources take turns, 1,024 for the whole team.

A monitor's first pass is as even as a scan, and nobody else uses its port. So on monitoring ports the callers of any port count, as before.

## What it removed

A worker's marks now only spare the pre-filters some work. So they need no faded generation, no count of hosts that may be busy, and no second count of the whole store when those would decide. That count could happen in a quick survey, at the rounds' priority.

## Measurements

Once each on three nodes, on seeds that nothing was tuned to. The new build also has the fixes for [later traffic](bugs/later_traffic_hides_a_scattered_scan.md) and [swapped hosts](bugs/swapped_hosts_stay_routine.md).

| | Before | After |
|---|---|---|
| `findings_accuracy`, seed 7412, 30M entries: attacks listed | 16 of 16 | 16 of 16 |
| False scans and beacons | 0 and 31 | 0 and 31 |
| `hunt_accuracy`, seed 7411, two days: attacks listed | 64 of 64 | 64 of 64 |
| Harmless scans, and harmless findings in a top ten | 8 and 0 | 8 and 0 |

`Census.ScatteredScansDoNotDependOnTheTeam` draws scanners, clients and monitors, and demands the same list on 1, 3 and 7 workers. Three older tests excused probes of port 23 by clients of other ports, which is the bug. Their sources now use the clients' port or a monitoring port.

**Cost.** A survey with shared suspects has one more round trip, and each turn has two. In `bench --nodes 3 --window 80M` the reading was 12 ns an entry, or 8% of the full surveys, and nothing in quick ones.

## Not done: scans of unsure rows

`test_a_scan_of_unsure_rows_is_listed` still fails, and nothing was built for it. A cell does not say why it is unsure. A DNS server's replies have the cells of a port scan, and a bound collector's rows between strangers are [stored as unsure](bugs/collectors_public_rows_count_for_all.md) just so that no rule counts them. A rule for ports below 1,024 would avoid the first, but would list a scan with only a part of its ports and flows.

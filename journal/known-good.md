# Known-good entries

## The problem

In 0.5.0 an entry was a host or a network. To quiet a time server's beacon on port 123, an analyst had to excuse every beacon to it, for ever, and could not say why.
The console did not use that list at all: it kept hidden hosts in one browser's storage, for one node's address and one page.

Only the options in bold were built, so the others have reasons and no figures.

## What a peer and a port mean

| Option | Outcome |
|---|---|
| Any fibre with the host at either end counts for nothing | `10.0.0.0/8` on port 22 would hide every SSH sweep of that network |
| Separate `src` and `dst` fields | An old entry would become two, and still need the exception for scans |
| **They narrow what a bare entry does** | An old entry is the widest case, and a scan of a good host always stays |

## Where they apply

| Option | Outcome |
|---|---|
| Filter the findings as they are read | A finding lists only some of its labels, so a scanner that strays from its excused network could not be told. Events would still go out |
| Skip the fibres, as a bare host's are | A monitor is known by its many steady fibres. Excusing one of them could turn the rest into beacons, as [once before](bugs/known_good_host_turns_monitor_into_beacons.md) |
| **The fibres are no evidence, but stay in the background** | Only suspects' fibres and beacons' callers are looked up, so the pass over all cells is unchanged |

The price is that an excused fibre can still make a destination look popular, just as it did before the entry.

My first rules were pairs of key ranges. A site's IPv6 network has a range for each subnet, so one entry with a host and a peer could have made billions of pairs.
Rules now hold lists of ranges. Hosts and peers each have a sorted index in which a range points to the one around it.

## Entries of some sites

North's entry for its own network hid its scan of south from south. The route checked only that one end was north's, and the survey then applied the entry to every peer.

| Option | Outcome |
|---|---|
| Refuse a bound token's entry unless both ends are its own | No customer could excuse its scanner towards the internet |
| Store the other sites' ranges in the entry | Wrong as soon as the table of networks changes |
| The root sends those ranges with each survey's terms | Up to 64 MB for a full table, for quick surveys too |
| **The entry keeps its sites, and each worker asks its own copy of the table** | Two look-ups for a fibre that the entry would excuse, and none without such entries |

Such an entry is always narrowed, so its hosts' fibres are read and stay in the background. The root names its table by checksum, and a worker with another one first catches up with the leader. A new table calls for a survey.
A worker that cannot read the table takes every host without `@SITE` to be another site's. That may list excused traffic for a while, but hides nothing and stops no survey.
An entry stops applying when the table gives its host to another site, and that site never sees it. This replaced the rule that blanked its author and reason.

A beacon or a distributed scan with public hosts of two sites can still fall below its least number of sources when one site excuses its own. The other site's hosts would not have been listed alone either.

## How an entry ends

A record that deletes it would let one wrong clock destroy entries for good. So nothing is deleted: the survey's root compares the end with its clock, and hands the rules that hold to all workers.
The number of ended entries is part of the stamp that calls for a survey, so a finding comes back on an idle cluster too. An ended entry stays listed, which tells the next analyst why the finding is back.

## What changed since a time

Versions carry no time, and components know only the version of their birth. Rather than store a new table, the console compares hours: each component's weight in that hour, its peak since, and now.
That also shows a component that woke up, which births would miss. An hour of the history has its own kept model, so retirements since then show.
A retirement since an hour that is still in the window does not. For that, the page takes a version instead.

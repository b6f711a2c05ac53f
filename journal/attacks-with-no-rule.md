# Attacks with no rule, for the generator

## The problem

The scenario `hunt` had only scans and beacons, which the rules find. Patterns are meant for all else, and a method that is tested on its author's own attacks finds them.
So these were written from what such traffic looks like in flow logs, before the method was read.

## What we chose

An attack on a host that nothing else calls is found by any count of what is new. So the scenario first got an office with usual callers: web servers, login portals, SSH gateways, file servers and a resolver (`tools/generator/office_cast.cc`).

| | Each day |
|---|---|
| From outside, two of each | A flood by up to 1,000 sources, a flood by one, guessing by one, guessing shared by up to 100, and a spray over 16 portals |
| From within, two of each | SMB to 25 workstations, remote commands to a few servers, an upload, a DNS tunnel and spam |
| Harmless, 66 in all | New servers and providers that are adopted over a day, updates, crowds of visitors, migrations, new workstations, sessions, video calls, downloads and travellers |

Several harmless ones differ from an attack only by their counts or their port: a crowd from a flood, a migration from SMB, and a download from an upload. Attacks share their servers, and may overlap in time.
They have dice of their own, so the earlier campaigns of a seed keep their hosts and hours.

In two days of 100M cells, the rules listed nothing of 36 of the 40 attacks. Three runs of spam and one upload were steady enough to be beacons.

## The baseline

`bench/patterns_accuracy.py` also ranks hosts by how many fibres they first had on the last day. On seeds 831 to 833, its first 1,000 hosts had 34% of all attacks and 10% of those with no rule, which were the floods by many.
Of its first 20, four were distinct attacks, and the rest were busy ordinary hosts.

## What is missing

No attack is a surge on a fibre that was there before, since two campaigns cannot share a cell. Counts are flows, so an upload in one long connection cannot be shown at all.

# Holding 125,000 findings

## The problem

Release 0.5.0 listed the best 4,096 findings by score. 4,500 scanners pushed out every beacon, and the history then called a live beacon `ended`.
It works the other way too: of 60,000 port scans, 10,000 sweeps and 30,000 beacons, it listed 4,096 beacons and no scan.
One internet-facing host draws 182 scans in 72 hours, so a provider fills that list on its first day.

## Where they live

| Option | Outcome |
|---|---|
| Raise the limit | Measured on the old structs, which `findings/format5.h` still has: the first column below. Every record copied and sorted the whole book under the node's lock. |
| The fragment store, with a receipt in the ledger | Not built. Each node would still hold the list to serve it, a node without a quorum could not read it, and it would need its own repair. The ids and events would need the ledger anyway. |
| On the workers, gathered for each request | Not built. A pinned version's list must outlast its cells and its workers. |
| **Packed, in the ledger** | Kept. |

For 99,878 findings at scattered addresses, six in ten of them port scans and three beacons, on one thread of a busy machine:

| | Format 5 | Now | What gave it |
|---|---|---|---|
| Records that list them all | 26.5 MB | 9.2 MB | Labels as runs, a list that is the start of its set stored as a number, bins in units, and a byte for each phrase of a reason |
| Heap | 122 MB | 36.5 MB, with their 100,000 events | One blob in place of a dozen vectors |
| A record that revises one, under the lock | 50 ms | 0.06 ms | Pages of 256 that copies of the book share, and no order by score |
| The heap of one more book, after that record | Not measured | 37 kB | The same |
| The longest record of a survey that opens, revises or ends all | Not measured | 2, 3 and 21 ms | Records of 1 MB |
| A snapshot | Not measured | 11.8 MB before compression, in 44 ms | Each blob is written once, though an event shares it |
| A readable version, all of whose findings were revised since | Not measured | 26 MB. A pin stores 9.8 MB. | |

A request scans the revisions and selects its page. That is 5 ms at this size, so we keep no index that every record would have to mend.

**Large findings.** A scan of 300 scattered hosts takes a kilobyte however it is packed. Such a finding has two blobs: the whole, and a summary of about 300 bytes.
Events, old history and findings beyond the budget of 64 MiB keep only the summary. Our first plan was to shorten a finding when it ended, but that would unpack
100,000 of them under the lock, and tie the state machine to the codec. A summary has 16 ranges that *cover* its hosts. 0.5.0 kept only the listed labels, so a filter could miss a host in silence.

## Who gets the room

The kinds get equal shares, and within a kind the sites do. With one share for each pair of kind and site, a thousand sites' scanners would leave one site's beacons a thousandth, so there are two levels.
The same function shares the places of the list and of the history, and the bytes of large findings. A finding that loses its place ends with the cause `dropped_for_room`, and each version counts the `unlisted`.
Among equal scores a listed finding stays, or a full list would churn.

Format 5 cannot store a cause. So below protocol 6 nothing listed is dropped, and a new finding gets in only within its share of 4,096.

## The other caps

| Cap | What it did | Now |
|---|---|---|
| A worker's report kept 4,096 scans | Dropped the rest in silence, and the root ended them | It trims only beyond 250,000, by shares, and names what it left out |
| The history kept the 8,192 that ended last | An hour of expiring scans took every beacon out of it | 32,768, by shares |
| 4,096 suspects in a quick survey, every 2 s | 100,000 would take 50 s | 16,384, and the next survey follows at once |
| Every listed scan was counted again after each deep survey | It would hold up new scans for seconds | The root lays the newer quick results over the deep one. After a survey of beacons it counts 4,096 in turn |
| Suspects that wait, 262,144 on a worker | Any more waited for a full survey | A million. Any more still do |
| `offset` stopped at 4,096 | 400 | Any |
| The console read all findings for a host's, a port's or the components' page | 100 requests | One page, and `component=any` |
| Targets with under 8 fibres on a worker, of a source that spans many | Can miss a target | Unchanged, and in the manual |

A full survey costs about 17 microseconds for each finding, and may revise them all. So its rest is at least 200 microseconds for each.

## On a cluster

`bench/many_findings.py`, three nodes of one thread, on a machine with a load of 40 to 70 on 32 cores. One run each.

| | 0.5.0, listing 4,096 | Now, listing 100,000 |
|---|---|---|
| Listed after the last batch: first, and with all revised | 5.2 s, 1.6 s | 4.0 s, 7.3 s |
| A full survey | Up to 1 s | 1.0 to 1.4 s |
| Control files of a node, compressed | 0.2 MiB | 7.2 MiB |
| Resident memory of a node | 155 to 187 MiB | 216 to 227 MiB |
| A page of 100, and of 1,000 | 4.8 ms, 11.8 ms | 5.1 ms, 10.6 ms |
| With `host`, `port` or `hide` | 1.6 to 3.2 ms | 8.6 to 12.7 ms |
| 1,000 events, and a poll that finds none | | 10.7 ms, 0.4 ms |

A harsher run had 100,000 scans of 100 scattered ports, each too large for a summary alone, and made all of them grow twice, with a pin each time. That is 300,000 events.
A control file reached 49 MiB and a node 443 MiB, with its 10 million cells. A pin took 0.2 s, a `host` filter 0.13 s, and each page of the console under 0.5 s. Python read all events in 11 s.
After every node was killed and one disk emptied, the three pinned lists gave the same page on each node.

Resident memory swings by 100 MiB from run to run with what the allocator has yet to return: as many harmless cells gave 119 to 322 MiB. The heap above is the better figure.
Our first benchmark used consecutive addresses, and its control files were 0.9 MiB. That flattered us eightfold.

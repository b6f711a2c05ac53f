# Judging a link by the traffic that it must carry

## The problem

The leader judged links by small probes and by TCP's resends. A reset is no resend, and a small probe passes a tunnel that drops full packets. So such nodes looked sound, and the leader fell back on barring one node for every failed attempt or two. A new leader forgot even that.

## The changes

| Evidence | Rule | Why so |
|---|---|---|
| A connection ended, and the peer took a new one at once | Each node reports in which of its last 32 rounds of probes each link broke. The leader finds the cheapest nodes without which no broken link is left (`leader/breaks.cc`) | A sound node beside a bad half has half as many breaks as a bad one, so its own count proves little. But sound nodes have none among themselves |
| The breaks of one of those have lasted for ten rounds | All of them are barred at once | One reset of every connection should cost only resends |
| A link has jammed or is silent, or the node has no work | All its links must pass a full packet, once in 16 rounds | Padding every probe would cost 2 MB/s a node |
| In a wide cluster, hardly any of a node's sample answers | It probes 16 more. If under a twelfth answer, it reports itself as lossy | A sample of eight may lie wholly in a minority. A node's own report also outlasts any leader |
| A further worker was found lossy within half a silence | The eviction waits | Seven nodes with one fault had cost six attempts |
| A node is barred | It is told so, repeats that in its reports, and is reluctant to lead | This needs no record, and so no new stored format |

Only workers are chosen as helpers, or as relays of the control log. A worker makes way if two other nodes could work without it. A node that is left out and misses a worker is not ready, and stores its stripes on the nodes that it reaches.

## Measured

Processes shared six cores of a crowded machine. Each line is one run, and gives the versions in each 5 s.

| Nodes, and their fault | Before it | After it | Attempts |
|---|---|---|---|
| 8 of 17, one packet in 200 is reset, with receipts alone | 13, 8, 8 | 3, 0, 0, 0, 0, 0, 0, 3, 3 | 4 |
| The same, with these changes | 7, 9, 10 | 0, 5, 8, 8, 10, 12, 12, 10, 7 | 3 |
| One packet in 20 | 13, 9, 7 | 0, 4, 10, 7, 8, 9, 8, 9, 7 | 4 |
| One packet in 2,000 | 12, 8, 6 | 6, 6, 7, 8, 7, 9, 10, 6, 10 | 7 |
| 1 of 17, one packet in 200 | 8, 8, 10 | 13, 12, 9, 8, 8, 8, 9, 9, 11 | 3 |
| 34 of 70 with the leader, one packet in 200 | 4, 5, 6 | 0, 3, 7, 7, 7, 7, 9, 9, 7 | 3 |
| 34 of 70 with the leader, no packet over 1,400 bytes | 5, 5, 5 | 0, 0, 4, 8, 8, 7, 7, 8, 9 | 2 |

In 0.8.0 the second scene and the last had no version in 70 s. At the end of each run with the changes, all the faulty nodes were out, and no sound one.

## What failed

- **Demanding that a whole majority have no broken link.** With 34 of 70 faulty, that needs every sound node. The verdict then came after 40 s in one run, and in another it came, was lost, and let 31 bad nodes back. Some connections had broken before the fault began, all at one instant. We take them for idle ones whose keepalives were lost in a burst. The search may now fall short by an eighth of the voters.
- **Padding every knock.** On links of 200 kB/s the knocks filled the network and caused more knocks. A recovery sent 40 and 193 times the bytes that it needed. Knocks are now padded only by a node that has lately seen a jam.
- **Padding probes only after a jam.** Nodes that had sent nothing large looked sound, and were found one attempt after another.
- **Counting no loss on a link that has a way round.** Lossy nodes then hid behind their helpers and came back, which cost waits of 11 s.
- **Taking a bar over without its probation.** A node behind a slow link returned when the bar ended, though it was as slow as ever.

## What stands in the way

A node that is out has little traffic, so a low rate of resets may not show. It then returns when its bar ends, and costs two attempts each time, at gaps that double. Ten rounds of probes are 25 s on 1,000 nodes. No run had more than 70 processes.

## A pause of 1.6 s

A test used to demand that such a pause costs no attempt. It cannot hold together with the promise that a paused process is noticed within 1.5 s, which `Silent` tests on the same idle cluster. The leader already waited up to a second more where a share was dear to rebuild, by an estimate from its cells. That gave 0.4 s on 1,000 nodes, where a recovery took 12 s and more. It now also goes by its own last recovery and unpublished work, and the test is back for a cluster whose recoveries take that long.

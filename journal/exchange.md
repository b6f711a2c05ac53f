# Exchanges between workers

## The problem

In a round every worker has a small part for most others: entries for tile owners, requests for rows,
and the rows. At 1,000 nodes and 1.5 million entries a second, a part of a one-second round holds one
or two entries, so the cost is in messages and not in bytes. A refresh uses the same call to move
hundreds of MB. Parts can go directly, or in two hops on a grid.

## The comparison

`team_bench --nodes N --call direct|grid` runs N real processes, here on six cores of a busy AMD EPYC
virtual machine, over loopback. They share those cores, so the CPU time per node is the figure that
carries over to separate machines. Every node has a 200 B part for every other.

| Nodes | Direct: CPU per node, ms | Grid | Direct: median time, ms | Grid | Direct: KB sent per node | Grid |
|---|---|---|---|---|---|---|
| 5 | 0.13 | 0.14 | 0.19 | 0.23 | 0.8 | 1.1 |
| 9 | 0.20 | 0.15 | 0.42 | 0.35 | 1.7 | 2.5 |
| 16 | 0.41 | 0.22 | 1.4 | 0.68 | 3.1 | 4.9 |
| 32 | 0.88 | 0.43 | 4.7 | 2.4 | 6.4 | 10.8 |
| 64 | 1.8 | 0.61 | 19 | 6.4 | 13 | 23 |
| 128 | 3.6 | 0.90 | 77 | 19 | 26 | 48 |
| 256 | 6.7 | 1.4 | 277 | 59 | 53 | 99 |
| 1,000 | not run | 2.9 | not run | 512 | | 399 |

In the simulation at 1,001 nodes, a node sends 1,000 messages directly and 61 on the grid, and the
busiest sends 206 KB and 453 KB. Bytes leave out TCP and IP headers, which favours the direct way.

A message costs about 27 us of CPU, both ends together, and with 4,000 B parts the grid still wins:
0.36 against 0.46 ms on 16 nodes, and 1.1 against 2.1 ms on 64.

## The choice

Both stay. Teams of 16 or more use the grid. The first guess was 64, which the table corrected. At 9
the gain is 0.05 ms, less than a second hop would cost on a real network.

The grid sends nearly every byte twice, which a refresh cannot afford. So a part of 8 KiB or more
goes directly at any team size, and only a notice of it takes the grid. That limit is an estimate
from the 4,000 B runs, and was not tuned. Above 256 members it is 4 MiB, since a direct part may have
to wait for a new connection.

Parts are opaque here, so rows take another way: see [row traffic](row-traffic.md).

## More hops above 256

Through tunnels a message costs some ten times as much, and [a round's time follows their
number](thousand-nodes.md#where-a-round-of-27-s-went). The grid is a lattice of two dimensions, in which each hop puts
right one digit of the seat's number, and the same code serves any number of them. One run changed that number every
eight versions, on 260 nodes that shared 26 virtual machines of two cores. These are medians of 15 to 19 versions with no refresh running:

| Hops | Messages a node sends in an exchange | At 1,000 nodes | A version, ms | An exchange of rows, ms |
|---|---|---|---|---|
| 2 | 31 | 62 | 810 | 65-80 |
| 3 | 17 | 27 | 659 | 42-62 |
| 4 | 13 | 19 | 589 | 26-60 |

That was with few stripes and no readers. With the usual 39 stripes a second the three took 1,354, 1,456 and 1,174 ms, on 8 to 11
versions each. Above 256 members rounds now take four hops. Refreshes take three, as a guess between their small sums and their large
shares; it was not tuned. Five would save four more messages of 19, and were not tried.

## Sums

Sums and broadcasts use a tree of fan-out 10, which was 8 up to 585 members when these were measured. Its subtrees are runs of seats, so values merge in seat
order. A sum of 8 KiB among 1,000 processes took 27 ms, and 0.16 ms of CPU a node.

## Telling slow from dead

A member may compute for minutes, so no timeout on a call is right. Instead a waiter pings those it
waits for, eight times per silence limit (3 s).

- The answer comes from the message handler, on the control lane, so neither computing nor bulk data
  delays it. Eight unanswered pings make a suspect. Counting pings, and not time, keeps a waiter
  that was itself paused from blaming a healthy peer.
- If the awaited parcel has already left, the sender also puts a marker behind it on the same lane.
  Lanes keep their order, so a marker that arrives first proves a loss, and the team ends with no
  suspect.
- A ping says whether its target was seen in this team, so one that restarted within the limit does
  not pass for a member that has yet to join. A member that never joins and keeps answering is waited
  for until the attempt is dropped.

Nothing is resent. TCP loses messages only when a connection breaks, and a failed attempt must be
handled anyway. Resending would keep a copy of every parcel, and add an acknowledgement to each.

# HTTP: an event loop, and threads only while a handler runs

## The problem

Up to 0.3.0 each connection had a thread, up to 4,096. The reasoning was that a PUT sleeps until its round and the node's calls
block, so an event loop would need as many threads behind it. That missed two things. Most connections are not inside a handler at
all. And the scarce things were held while a handler waited for its *client*: a body's memory was taken from its declared length,
and one of four turns to export was kept until the last byte had been read.

All figures are from `python3 bench/connections.py BINARY`, on one node over loopback. The machine (32 AMD EPYC cores) was fully
busy with other work, so times are rough: processor times moved by up to half between runs. It allowed 20,000 descriptors a
process, so 19,000 connections stand for 20,000. "Blocked" is no answer in 5 s.

| Trial | 0.3.0 | Now |
|---|---|---|
| `/healthz` beside idle connections | blocked, at 8,194 | 1.2 ms, at 19,000; 12 ms with TLS |
| Memory of an idle connection | 70 kB; 586 kB with TLS | 1.9 kB; 12-18 kB with TLS |
| 3,000 connections each send a batch at once, then read: growth at the peak | 1,054 MB | 192 MB |
| The same with 19,000 | cannot connect | 350 MB; every request answered, 0.5% of the last batches with 429 |
| A batch beside 40, and 1,000, stalled uploads | blocked | 11-21 ms, 13-17 ms |
| A batch beside 100 more that stall after 4 MB each | not reached | 11-21 ms |
| An export of 600,000 rows: alone; beside 4, 100 and 400 stalled ones | 380 ms; blocked | 274 ms; 244, 286 and 391 ms |
| Processor time of `latest`: 400 readers; one reader | 160 us; 45 us | 150 us; 112 us |
| The same for `/healthz` | 72 us; 22 us | 21 us; 23 us |
| Processor time of a byte of a 2 MB body: plain; TLS | 0.8 ns; 1.8 ns | 1.0 ns; 2.1 ns |
| The same for a 100 kB body | 1.0 ns; 1.5 ns | 2.5 ns; 2.3 ns |

**The price** is two more wake-ups a request, from the loop to a handler's thread and back, and they were the largest part of a
profile. It shows when requests come one at a time, as 70 to 150 us each, and vanishes when they come together. At 150 batches a second it
would be about 2% of a core.

## The design

One thread moves all bytes, with a coroutine for each connection. Routing and tokens are checked there, so a stranger's body is
never read. Handlers are still plain blocking functions, but they see only memory: the body is whole before they start, and the reply
is sent after they return. An export is one handler call for each page of rows.

Each kind of work has a quota of threads and one of memory, so a flood of one kind queues only behind itself. A body is charged
for twice what has arrived. A reply is charged once it is made, and no handler starts while its kind has no room. When room is short,
clients that have kept a transfer waiting for over a second may hold half of it, and those furthest from finishing are cut.
Cutting the largest or the oldest was rejected on paper: among equally slow uploads those are the ones about to finish.

## What each step gained

| Step | Without | With |
|---|---|---|
| No allocator cache on handlers' threads: peak growth with 19,000 active connections | 1,100 MB | 224 MB |
| Keeping that cache for reads after all: `components` from 400 readers; the same peak | 175 us; 224 MB | 119 us; 350 MB |
| Waking the thread that slept last, and not the one that slept first: one reader after a burst of 400 | 357 us | 162 us |
| Memory of their own for bodies under 2 MiB: a batch, just after large stalled uploads filled the rest | 10 ms and 2,469 ms in two runs | 11-21 ms in three |

- **Handshakes on the loop were a wrong guess** (commit 143597d has them there). They were expected to take 0.3 ms. With this
  system's OpenSSL settings they took 4.5 ms, which would have allowed about 220 new connections a second, and the Python client opens one for each
  request. They now run on up to eight threads. Records are still encrypted on the loop, which at 2 ns a byte bounds a node at
  roughly 500 MB/s of TLS (an estimate).
- **Growing bodies can deadlock**: many fast uploads fill the quota half read, and each waits for the others. One lease at a time
  may therefore overdraw it. Reserving the declared length avoids that too, but it was the original fault.
- **Asio's TLS stream was not used.** By its source it keeps two buffers of 17 kB and a pair of memory BIOs as large for every
  connection, which would be about 1.4 GB for 20,000. OpenSSL on the descriptor frees its buffers when idle.

## Not built

- **Handlers as fibers.** They would need no threads, but every call into the node blocks on its lock and its signals, so each would
  still be handed to a thread.
- **An acknowledgement by callback.** A batch's handler still sleeps on a thread, up to 4,096 of them at about 50 kB. So a node
  admits at most 4,096 batches a round, which is also the length of its intake's queue. Others wait on the loop, with no thread.
- **Several loops.** One needs no locks, and it spent about 20 us on a request.

## Other decisions

**No room is 503, never 429.** A request that was not read may be the resend of an admitted batch. A body can decode to many times its
size, so decoded entries have a budget of their own.

**Floats.** A factor prints in the shortest text that reads back as the same float32. Readers such as NumPy parse a double first. Of
all positive floats, exactly one, 7.038531e-26, then narrows to its neighbour (checked exhaustively), so that one prints in full.

**The authority's key is kept.** A node's certificate may span only 825 days, so it must be renewed. Up to 0.3.0 the key was thrown away,
and each renewal would have meant a new `ca.pem` for every client. Kept in a folder that operators copy to every node, it would let
one stolen node sign for any site that a browser visits. So the authority carries name constraints for the cluster's own hosts. The
price is that a new host takes a new authority, as it did before. No Apple client was at hand: the test checks the span.

## The shares, and who gives way when one is full

| Requests | Worked on at once | Memory in transit |
|---|---|---|
| `/healthz`, the console's files | They never wait | 32 MiB |
| Headers that are half read, or over 4 KiB | | 32 MiB |
| `/readyz`, `/metrics`, `/v1/cluster` | 32 | 32 MiB |
| Batches | 4,096 | 128 MiB of bodies that declare under 2 MiB, 192 MiB of others, and 512 MiB of decoded entries |
| Factors, other than `hour` | 4 pages of rows, taken in turn from all exports | 256 MiB |
| Cells | 2 | 16 MiB |
| Lists of components or findings, and other reads with a `top` of 100 or more | 4 | 32 MiB |
| All others | 512 | 32 MiB |

These are the shares of a node with 25 GB or more. On a smaller one they shrink together, to a twentieth of its memory limit in all, and
as few as 256 batches or reads are worked on at once. A share's memory can be overdrawn by one body, and by the replies that are being made.
A batch that overdraws it needs free memory on that node, for twice its body and then for about 120 bytes a row. Without that it gets 413 or 429, and
should be sent in smaller batches. A resend of an admitted batch gets 503 instead.

When a share is full and others need it, slow clients may hold only half of it. A client is slow once it has kept a transfer waiting for a second. Those furthest from
finishing lose their place: an upload gets 408 and may be sent again, and a download is cut short. While that goes on, requests
that have arrived whole are served first, and then the newest. One transfer at a time may go on outside its share. It gives way only to a client that is not slow and would otherwise wait
for over 10 s, or if it is silent for a second. If it needs over 10 s more, it also gives way to a transfer that would finish in a quarter of the time.

An idle connection costs 2 kB, or up to 18 kB with TLS. With 19,000 connections all sending batches and reading at once, a node grew by
350 MB (`python3 bench/connections.py build/tidecp`, on loopback, on a busy machine with 32 AMD EPYC cores).

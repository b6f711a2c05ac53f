# Refusing before the memory limit

Release 0.6.0 replaced the estimate and the reserve below with [prices and budgets](memory-budgets.md).

## The problem

Release 0.3.0 refused batches while a node's resident memory was over 85% of its limit. That says nothing about what accepted work
will need. `bench/memory_cap.py` kills a node whose peak resident size passes its limit, as a control group would, and starts it again.
It feeds 100,000 entries/s of `spoofed-flood` to three nodes of two threads and 1,000 MB, and then kills one node, and then all.

The first node died after 40 s. A node that had just started held little, so the cluster took batches again, and each recovery was
larger than the last. In a two-minute run of a build from just before this change, no version was published after 63 s.

We had expected labels to be the cost. They were not: **a share of 60 MB of cells and rows took 900 MB**. Each refresh rewrites every row,
versions stay for ten seconds on two nodes, and a refresh has dense matrices over all labels. So the cost of a cell runs from about
10 bytes to over 1,000 with the traffic, and the design that sets it was changing. Any formula would have been wrong soon.

## The choice

`intake/headroom.cc` measures. What a node needs is its memory at rest, plus the greatest rise of a recent refresh scaled to its present
share, all times the factor by which a failed peer would enlarge that share. What is left, divided by the cost of an entry, is the room
for entries that are queued or admitted.

Each node applies its own room to its own queue. A refusal through the leader takes a report and a record, in which time a node
can accept a million entries. The leader's refusal remains, for the node that is fullest.

| Considered, not built | Why not |
|---|---|
| Bytes for each cell and label | It misses the versions and the refresh, which were nine tenths |
| The highest peak of the last minute | An idle cluster forgets, accepts more, and ratchets up until a refresh kills it |
| The highest peak ever | One burst on a small tensor would refuse for ever. A rise is capped at 16 times the share for the same reason |
| Room for a largest minority | It would leave half of all memory unused. [We later chose it all the same](room-for-a-minority.md) |
| Counting every allocation | It misses the allocator's own waste, and must refuse in the middle of accepted work |

So a rise is forgotten only by new entries: after a quarter to a half of the node's cells, which must have caused a full refresh.

Four faults of the first drafts:

- The failover factor was N / (N - 1) whenever all nodes worked. Just after a node's return the others still hold its share, so they would
  have reserved it twice. The factor now aims at an even part of the tensor among N - 1 nodes.
- A restart forgot the rise, and the refresh inside the recovery was not learnt from. A full cluster grew by a fifth.
- A rise was kept as a ratio. That of a nearly empty node would have been scaled to a full one. It now scales by two at most.
- A batch kept its HTTP memory until it was admitted. With the clients' share cut from 1.2 GB to a twentieth of the limit, senders would have waited
  there in place of getting 429. The body is now given back once it is decoded, and the entries once they are encoded.

A fifth showed only later, when the test of a flood failed. A burst into an empty cluster filled all the room at the least cost of an
entry, before any refresh of that size had been seen. One node was then killed, and the other two passed their 500 MB at every start. That
least cost now includes the failover factor, and entries that would enlarge a share by over a quarter get only 40% of the room.

The test then failed once more, in one run of three. All nodes restarted before any model had been saved, and a search from nothing took more
than any refresh before it. Starting that folder again, the peak was 613 MB, and 466 MB with jemalloc's `dirty_decay_ms:0`: a quarter was freed pages
that waited to be reused. A node within 256 MB of its room now gives them back at once.

It failed a third time, in one run of four. Two nodes had filled up while the third was away, and after the restart each took its own tiles
again, so that the third stood idle. Tiles are now dealt out anew in that case, and a rise counts a quarter more than was seen.

## Results

One run each, on a quiet machine with 8 AMD EPYC cores, at commit 2faa172. That was before the changes that these failures led to, and before this release's savings in cells, rounds and refreshes.

| `bench/memory_cap.py` | Kills | Highest, of 1,000 MB | Cells at the first refusal, and at the end |
|---|---|---|---|
| 0.3.0, `--seconds 60` | 26 | 1,322 | |
| The flood at 100,000 entries/s | 0 | 669 | 1.5M, 2.4M |
| The flood, `--rate 0` | 0 | 653 | 2.9M, 3.1M |
| The standard stream, `--rate 0 --nodes 1 --threads 6` | 0 | 922 | 3.9M, 6.9M |

With those changes and the new store, rounds and refresh (8bea5b0), the two floods peaked at 601 and 577 MB with no kill, and ended with 2.2M and 2.6M cells.
The test at 500 MB then had no kill in eight runs. One of them timed out in the refresh after the restart, at a load average of 139.

A third of each limit on three nodes is the failed peer's share. The estimate errs high while a tensor is young, since the fixed part of a
rise is scaled too. A restart measures afresh, and so may admit more.

Synced files already left the page cache, but what a recovery or the scrub read stayed there. Reads now drop it too. Under load, `fincore`
found 1 MB cached of a node's 112 MB of files.

## Under a real control group

`bench/memory_cap.py --group` leaves the killing to the kernel, which counts the page cache too. No node was killed in any of the runs below. The machine had the
first version of control groups, whose limit a node did not read, so it now reads both.

### The creep was the kernel's

Idle and refusing nodes grew by 0.3 to 0.6 MB/s. We had feared a leak. But jemalloc asks for large pages, and gives back small ones. `khugepaged` then finds a 2 MB
range with one page in use, and fills in the other 511. It looks at 16 MB every 10 s, which is the rate that we saw. The allocator never learns of those pages, so it cannot give them back.

| One node after 50M entries, idle | Resident after 60 s | After 225 s | Of that in large pages |
|---|---|---|---|
| Before | 463 MB | 579 MB | 156, then 330 MB |
| With `PR_SET_THP_DISABLE` while it is idle or near its limit | 439 MB | 438 MB | 88 MB throughout |

### Why it refused early

| Fault | How it showed | Change |
|---|---|---|
| In a load, a rise was learnt against the share of the last version, and then doubled when the new one was published | Five nodes of 700 MB needed 809 after a peak of 360 | The share is that of the rounds. Rows that a load has put off count too |
| A load forgot the rise, since enough entries had come | The 30G load ran with no room kept at all | Only another refresh replaces it |

Scaling a small tensor's rise by all of a load's growth made a node with 200 MB ask for 1,200. So each byte that no refresh has seen counts at most six times.

| One run each, on a machine that ran two at a time | Cells when full: before | With the first change | Highest then |
|---|---|---|---|
| The flood, five nodes of 700 MB | 2.2M | 3.6M | 409 MB |
| The standard stream, five nodes of 600 MB | 20M | 44M, and still growing | 403 MB |

The peak stays far under the limit, and mostly by design. Five nodes plan with 90% of it, a fifth of that is the failed peer's, and a fifth of the rise is the margin.

A refresh after a pause includes the rounds' buffers in its rise, so a busy node counts them twice, and flips between refusing and accepting. We tried calling all that a node
held beyond its share the rise (3c11605), which is simpler. But a load's buffers then became part of it, and no entries came to make it forget. One node with a limit of 9.0 GB refused for
good at 680M cells, with 3.6 GB resident. Measuring from the memory at rest again, it loaded a billion, and peaked at 7.1 GB. Counting twice for a few seconds is the better fault.

### Two failed peers

Survivors took all lost tiles, however many. Each node now reports the fewest workers with which its part would fit, from the same estimate without its margins. With fewer, the leader
starts no attempt, calls back barred nodes, and refuses batches with that cause. One failure is always allowed, since room was kept for it.

This trades the promise to go on through any minority for the survivors' lives, in a cluster that was refusing anyway. Keeping room for a minority would leave half of all memory unused. In both runs above three
of five waited, and went on when the others returned. The old build survived those two runs too, with half as many cells and no refresh while they were down, so we have not seen the kill that this prevents.

### In the end, small nodes still refuse early

The gains in the table above did not last. With the final search and reserve, the flood filled three nodes of 1,000 MB at 1.2M cells, and five of 700 MB at 1.9M. One node of 1,000 MB refused the standard
stream at 3.3M cells with 163 MB resident, where an earlier build, with the simpler rule for a rise, had taken 30M. We did not find which change that was. By the figures, a young tensor's search raises a node by some 350 MB whatever
its share, and the reserve doubles that as the share grows. A node that has refused gets no entries, so it never measures again. Large nodes do not show it, since that part is small beside their limit.

A cure would be a full refresh that replaces the old measurement once a node is full and idle. It is [now built](bugs/k21_small_node_refuses_for_good.md).

The new search also broke the flood's test: an escape held some ten dense models of a tensor that is all labels. Halving the first step of admissions did not save the nodes. A bound on an escape's rows did.

## What is left

- The limit is kept by an estimate with 5% to spare, and not by a proof. A first refresh that is far larger than any before it can pass it.
- Every entry on its way is priced as one with a new label: 384 bytes at rank 32. With two million on their way to one node that is
  770 MB, which a calm stream does not need. Looking up a sample of each batch's labels would tell the two apart.

# Concurrency, and the two Envs

## The problem

Consensus, the coded log and the workers' loop are our own code, so they need a simulation that
replays any failure from a seed. The simulation is worth most if it runs the code that ships. That
code must also use every core for kernels, and a round is some 40 dependent hops, so a hop must be
cheap.

## The model

| Option | For | Against |
|---|---|---|
| State machines on one event loop | Deterministic with no tricks | A round or a refresh becomes dozens of callbacks, and no longer reads like its equations |
| C++ coroutines | Sequential code, cheap tasks | Everything that calls a Team, the algorithm included, must become a coroutine |
| Threads with fine locks | No shared bottleneck | The simulation cannot reach the interleavings that matter |
| **Tasks that share one lock** | Plain blocking code. State changes only across a wait, a disk call or `unlocked` | A node's protocol code runs on one core at a time |

Only the last was built; the others were ruled out by argument. Its tasks are threads on a real
machine and fibers in the simulation, and since a fiber switches exactly where a thread gives up the
lock, the simulation covers the protocol's interleavings. It does not cover data races inside
`unlocked` bodies, which run between switches there. Those are left to immutable values and to
ThreadSanitizer.

## The simulation

- A wake-up and a message together cost 260 ns on one core. An exchange among 1,001 nodes, 61,000
  messages with a million parts, takes 0.8 s.
- Stacks are 1 MiB of untouched address space, pooled across seeds. A guard page costs two of the
  65,530 mappings that Linux allows, so only the first 24,000 stacks have one.
- A crash unwinds a node's tasks newest first, because a task may borrow from the one that started it.
- The C++ runtime keeps its record of exceptions per thread, so each fiber swaps in its own.
- After a power loss, unsynced writes and names survive as any subset, and writes may be torn by
  sector. That is what POSIX promises, and less than ext4 usually gives.
- A partition loses messages at once. Real TCP hides a short one, so the simulation is the harsher.

## The real machine

Figures are from `team_bench`, with all processes on six cores of a busy AMD EPYC virtual machine,
over loopback.

**Who writes a small message.** At first the lane's own thread wrote everything (commit bd2caed). Writing
from the sending task, when the connection is idle, saves one wake-up a hop. Three alternating runs:

| Call | By the lane's thread, ms | By the sender, ms |
|---|---|---|
| Sum of 200 B on 2 nodes | 0.28-0.33 | 0.19-0.21 |
| Sum of 8 KiB on 9 nodes | 0.42-0.51 | 0.31-0.37 |
| Exchange of 200 B parts on 9 nodes | 0.43-0.55 | 0.31-0.45 |

The sender writes, but only on the round lane. The call is made under the node's lock, and a leader's
heartbeat to 1,000 peers would hold that for 1,000 system calls. With TLS the lane's thread still
writes everything, and the 9-node sum took 1.1 ms against 0.5 in the same run.

**Large parts are limited by page faults, not by sockets.** Two nodes swapping 100 MB took 560 ms,
and the first guess was the two copies, into chunks and out of them. But 85% of the CPU time was in
the kernel, and the profile was led by page faults and the freeing of pages:

| Allocator | 100 MB each way, ms | 1 MB each way, ms |
|---|---|---|
| glibc | 560-590 | 4.5 |
| jemalloc | 380-500 | 0.9 |
| jemalloc, never returning pages | 111 | |
| jemalloc with `thp:always` | 105 | |
| The same, with TLS | 202 | |

So the copies stayed, and the remedy is the allocator's.

**Dead connections.** Left alone, TCP retransmits for a quarter of an hour at growing gaps. A
connection is dropped after 5 s without an acknowledgement, a dial after 1.8 s, and the pause between
dials is at most 0.5 s. With a queue that dropped every packet for 1 to 30 s (eight lengths, in a
network namespace), fresh messages arrived within 0.97 s of the heal, in order.

**Order across reconnects** needs no sequence numbers. A caller sends nothing until it is welcomed,
and the receiver closes that peer's older connection before it welcomes a new one.

**A full queue** (256 MiB for a peer and lane) drops the new message and keeps the connection, which
the 5 s limit ends anyway if it is stuck.

**Priorities.** A Linux thread inherits its maker's niceness and cannot shed it, so a task started
by a refresh would have stayed in the background for good. One ordinary thread makes all the others.
A background task can still be descheduled while it holds the lock, so it should hold it briefly.

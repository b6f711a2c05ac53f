# Recovering only what a round needs

**Arrears are gone:** [sealed files](sealing.md) replaced them. The rest of this page still holds.

## The problem

A lost node cost 13.1 s of freshness at a billion nonzeros on nine machines, and the target is 5 s whatever the history. After a restart of all nodes no row
could be read for 34 s, against 15. All figures below are single runs on nine virtual machines of 4 cores, at 1.5M entries/s with 400 readers. The tensor grew from 1.1 to
1.7 billion nonzeros as we went, and other parts of the server changed too. [The manual](../docs/performance.md) has the final ones.

We timed the old recovery again first, on these faster machines. It came to 9.4 s:

| Phase | Seconds | Follows |
|---|---|---|
| Noticing | 2.2 | Nothing |
| The checkpoints | 1.8 | The history |
| The log, 848 MB | 2.1 | **The history too**, since the log could grow to a quarter of the checkpoints |
| The wait before the kill, and the round that catches up | 3.3 | The three above |

So the sealed bins, which we had set out to remove, were a fifth of it. Each phase needed its own remedy.

## Late rows

A round needs the old count of every cell that it changes, and 1% of the entries are 1, 2 or 5 hours late.

| Option | Verdict |
|---|---|
| Late rows wait in an overlay, as if their cells were new | Truly independent of the sealed bins, and the digest stays exact because it is linear. But `nonzeros` would be wrong for some versions, by the late rows that repeat a cell. A failure may cost time and never a right answer, so it was not built |
| Read single blocks on demand | A checkpoint has no index of blocks, and a cell cannot be found without its segment's list of keys, which is much of the bytes. It needs a new stored format. Not built |
| **Read a period when an entry first names it** | Exact, and needs no new format. The stall follows the bins that get traffic, which are four here, and not those that are kept |

A stream that scatters late rows over its whole history gains nothing from this, and loses nothing.

The invariant is that no entry since the checkpoints lies in an absent region. The replay of the log keeps it just as a round does, by reading a period before it
applies an entry of it. So an absent region's checkpoints are always the whole truth, and a second failure needs no new case: the survivors' arrears are part of their
snapshots, and the newly lost tiles are added. We had first meant to hold back the log's entries for absent periods. That would save up to three periods when the log spans an
hour's end, but the entries would have to be part of every snapshot, and a later checkpoint would make them wrong.

A version's count and digest are those of the version that the attempt began from, plus what the rounds have changed. When the last period is back, the sum of all that was read is
compared with that first version, as before. **So the check now comes some seconds after the first version, and not before it.** A check by bin would need each version to carry
a digest for every bin of every worker. A worker with under a million cells, or behind a closed gate, still reads everything first.

Everything that takes the store for the tensor waits: refreshes, surveys, saves, expiry, moves, the flush's solving of young sources, and reads of a host's cells in those tiles. All but the last two are
held back in one place, `Conductor::decide`.

## The other phases

| Change | What it gained |
|---|---|
| A refused connection proves that a process is gone, so the leader waits 0.25 s more for others and no longer | Noticing a killed follower: 2.2 s to 0.29 s. A machine that goes silent still takes 2 s |
| A new leader counts its predecessor's silence from before the election | A silent leader: 3.0 s to under 2.7 s, in the simulation. A killed one is left out after 1.2 to 1.5 s |
| Reads ask a node that is no worker last | The three nodes before the dead one in the ring took 2.3 to 2.5 s to fetch their part of 918 MB, and the others 1.2 to 1.6 s. They had asked it first, and waited for a hedge |
| The replay is a pipeline of fetching, dealing out and storing, in steps of 500,000 entries a worker | 593 MB and four periods in 1.8 s, where the three stages' own times add up to 3.3 s |
| The log may grow to a quarter of eight periods, not of all | Nothing at eight hours. With a long history it stays at about 1 GB, where it grew to 1.8 GB and beyond |
| Each heir takes neighbouring tiles | Not timed alone. At 30 billion nonzeros a list of keys serves some 25 tiles, and an heir of six scattered ones read up to six lists a period |

We suspected the disks for the slow fetch, since the log leaves the page cache and each read drops a whole file's pages. A test on a node read 650 MB/s either way. It is the tunnels, at about 80 MB/s a node.

**Keeping the log in its writers' memory** (c292de5, removed in 820fb8e) takes the fetch away: 0.05 s for 175 MB, against about 0.3 s at the rate of the other runs. Its one run fell just after a
save, so it does not show the gain for a long log, which we put at one second. It costs a byte for each nonzero at a billion, all the time, and on a network of ordinary speed it would gain little.

## The restart of all nodes

The saved model cannot be served: it is an older version, and versions never go backward. A new version needs all cells and then a sweep, which no tuning brings under 15 s. So the
latest version's rows themselves must outlive the processes. They are small, 70 MB in all at a billion nonzeros. Each worker now appends each version's patch to a file
of its own (`engine/attempt/model_log.h`). Nothing waits for it and it is never synced, since its loss costs only the old way's time.

It is not free. Its first form took 4.3% of one node's samples at 200 million nonzeros, mostly for fresh pages, and wrote all rows twice after a sweep: as a patch, and to begin the next file.
With that mended it takes 1.6% at a billion. Writing over two fixed files would reuse their pages, but needs a guard against old frames, and was not built.

A version may be staged several times, and only the last staging is published. A file that ends early must not pass an earlier one off as that. So an entry is named by its last stripe and its
fit too, which the ledger has. Rows were found 1.2 to 1.6 s after the process started. With the summary from the root's file the model is trusted, and rounds resume with arrears as after any failure.

## Rehearsing the final runs

On other machines at 2.1 to 2.2 billion nonzeros, a killed follower cost 3.2 s and a killed leader 5.2 s, as in the final runs. A follower that was frozen with SIGSTOP, and killed 10 s later, was left out after 2.3 s,
and rounds resumed after 3.9 s. The p99 freshness was 4.6 s, but the worst 11.4 s. We infer that this was the batches in flight to that node, which their sender gave up only when it was killed.

## What is left

- **A restart of all nodes under load is readable in 3 s, but no fresher than before:** the worst freshness was 39 s. Rounds resumed after 18 s, and we did not trace the rest, in which batches were refused.
  The first suspect is the small room that a node grants while it does not yet know its share, which now lasts until its arrears are paid.
- One run with the final pipeline took 9.0 s, and the next 4.6 s. In the slow one the log spanned an hour's end, so a fifth period was read, and each read held the whole pipeline up. Its stages may now be nine steps apart, where they were three.
- A refresh of the abandoned attempt computes on until its next message, and in one profile took a good part of the processor from the recovery.
- At 30 billion nonzeros on 32 machines of 2 cores, rounds were back about 9.5 s after a machine was destroyed: 3 s to notice, and 6 s for 3.3 GB of log and 13 million saved cells a node. All bins were back after 16 s.
  Halving the log would gain two seconds at most, for twice as many saves of the open bin, so we left it.
- Adopting a cell still takes about 200 ns of one core, with the network, because a store numbers its labels in its own order. The first new version after a restart of all waits for four periods of every tile.
- Pins do not outlive a restart of all nodes. Only the latest version does.

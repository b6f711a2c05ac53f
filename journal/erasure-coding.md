# Erasure coding

## The problem

An acknowledged batch must outlive any minority: 4 of 9 nodes, or 499 of 1,000. Three copies lose 12%
of the data to a 499-node minority, and enough copies to lose nothing take 500 times the bytes. With
f = floor((N-1)/2), an object that needs any k fragments is safe once k + f nodes have synced one, so
a code over all nodes costs about twice the bytes at any size.

## The code

Node i holds the value at point i of a polynomial of degree below k. A receipt is then only k and a
bitmap of holders. Encoding and decoding are both interpolation, and Lagrange's formula gives the
matrix in closed form. The plan had been to cache matrix inverses, because thousands of stripes share
one erasure pattern after a large failure. With no inverse to take, there is no cache.

ISA-L does the arithmetic up to 255 fragments. Past that the field is GF(2^16), where Jerasure had
measured 19 MB/s for (450, 1000). That is about the rate of the whole feed, so two ways were built,
both on gf-complete's region multiply:

| (450, 1000), one core | Encode 4 MB | Decode 4 MB | Encode 60 KB | Decode 60 KB |
|---|---|---|---|---|
| Direct sum (a Cauchy matrix) | 742 ms | 341 ms | 41 ms | 19 ms |
| Additive FFT (Lin, Chung and Han) | 25 ms | 28 ms | 0.8 ms | 0.8 ms |

They give the same bytes. The direct sum stays for jobs with few known or few wanted fragments, where
it does less work. Strips of 512, 1,024, 2,048 and 4,096 bytes encoded at 139, 138, 161 and 152 MB/s.

`log_bench`, one core of a busy AMD EPYC, with allocation and the segment's checksum included, decoding
from a random choice of fragments:

| (k, n) | Encode 4 MB, MB/s | Decode 4 MB, MB/s | Encode 60 KB, ms |
|---|---|---|---|
| (4, 9) | 1,248 | 2,542 | 0.02 |
| (29, 64) | 926 | 1,861 | 0.06 |
| (113, 250) | 448 | 946 | 0.43 |
| (450, 1000) | 161 | 144 | 0.82 |

## Choosing k

The largest safe k is the number of prompt nodes less f. A tenth of that is given up as slack, so that
the slowest nodes are not waited for. A stripe rounds the slack up, and so one paused node never
delays it. A checkpoint rounds it down: it is most of what the disks hold, and can start over.

| Nodes | Stripe k | Bytes | Checkpoint k | Bytes |
|---|---|---|---|---|
| 3 | 1 | 3x | 2 | 1.5x |
| 5 | 2 | 2.5x | 3 | 1.67x |
| 9 | 4 | 2.25x | 5 | 1.8x |
| 64 | 29 | 2.21x | 30 | 2.13x |
| 1,000 | 450 | 2.22x | 451 | 2.22x |

A fragment is at least 128 bytes, so a tiny stripe has a smaller k and its reader asks fewer nodes.

If the slack is not enough, the write starts over with a smaller k, and the silent nodes are left out
of the count for 10 s and until they are heard from. The wait before that is three times what the
majority took, and at least 250 ms. A fixed wait would feed an overload, since a smaller k sends more
bytes. For the same reason, nodes that are slow to answer reads do not lower k.

At a bare majority k is 1, and every byte is sent 501 times at 1,000 nodes. The promise leaves no
cheaper way. `Store::expansion` lets the caller size its stripes for it.

## On disk

Files only grow, and one sync serves every fragment that is waiting. There is no compaction. Stripes
and checkpoints go to separate files, and a new era or a drop starts new ones, so the contents of a
file die together. A restart reads each block's index and never appends to an old file, so a torn tail
needs no repair.

A node cannot tell an abandoned write from one that is about to be admitted, and no timeout is sound
under pauses. So each write names an era, and an unknown object is dropped only once the control log
refuses that era's receipts.

Stripes are refused once free space falls to what the store already uses, because the checkpoint that
frees the log can be as large as all that it replaces.

## Known costs

- A damaged block index hides the rest of its file, 64 MB at most. It is noticed at the next start,
  not by the scrub. It counts as one lost holder, and a checkpoint repairs it.
- Readers prefer the systematic fragments, so nodes with low ids serve most reads.

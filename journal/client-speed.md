# Exports, deep lists of labels, and Python's addresses

On 0.5.0 an export ran at 70 MB/s, the first `components?top=1000` took 1.5 s, and Python sent 270,000 rows of text addresses a second.
The figures below are from `bench/clients.py` at 42M nonzeros and 2M rows, on three nodes. The machine had a load of 30 to 50 on 32 cores, and repeats differed by up to two times.

## Export

The disk takes 1.7 GB/s, and a row needs about 50 ns of copying, so 500 MB/s should be easy. A row took 850 ns instead, since each file was a chain of
hand-overs with one page in flight, and the files came one after another.

| Change | Both formats, MB/s |
|---|---|
| None | 61 to 83 |
| The files are downloaded side by side | 208 |
| Rows also stay packed until the merge, which is a heap, and pages have 8,192 rows in place of 32,768 | 129 to 281 |

The gain of the second change lies within the noise. A profile shows the holder's unpacking and the sort gone, and wake-ups as the largest cost. I first guessed that the client read 512 bytes at a time, as
Beast does by default, but it already reserved its buffer. Not tried: asking for the next page while this one is written, and pages of labels that carry no rows.

## The strongest thousand labels

Lists deeper than 256 were ranked one component at a time, which made 32 passes over the rows. One pass now ranks all to 1,280. At this size the first request went from 0.40 s to 0.16 s, in one run each.

## Python

`send` sorted the addresses to find the distinct ones, and parsed each with `ipaddress`. Mapping the C library's `inet_pton` over the column is quicker than the sort alone.
Encoding a column of objects went from 0.5M to 2.5M rows a second of processor time, and one with any IPv6 address from 0.5M to 1.1M.

# The benchmark's audit

## The fit of 30 billion nonzeros

The audit recomputes the fit from the exported factors and the generator, and shares no arithmetic with the engine. It made every
entry again and kept a sample by hash, so it gave up past 3G entries.

A sample of batches will not do. A cell's value is `log1p` of its whole count, and its entries lie in many batches. But the generator
numbers its cells, so it can choose by number, and skip the making of all other entries. The sampled cells keep their whole counts.
The sums |X|^2 and <X, M> come from the sample, and |M|^2 exactly from the Gram matrices.

For a stream of 48G entries, with stand-in factors of 14.5 million rows at rank 32, that took 56 s on 8 threads of a busy machine
(321 s of processor time). The downloads come on top, and were not measured at that size.

The sample falls into 256 shards by hash, whose scatter gives a standard error: 0.0004 with 23 million entries. A test compares it
with the true error on 20 seeds. The check allows three of those, and never more than the 0.002 that it allowed before.

## Reading in parallel

On 1,000 nodes the audit took over 100 s. It read 400 rows in turn, and each waited for a barrier. They are now read by 50 threads, and
compared with the exported factor, which also checks one route against the other. On 128 processes the audit went from 13 s to 1-2 s.

## Open-loop readers

A reader retried a failed request before it made the next. So one lost row made every later request look slow. A thread for each
request would pile up thousands in an outage, all retrying. So each first attempt has a thread, which its timeout ends, and one more
thread retries that reader's failures in turn. Figures for reads through a failure are not comparable with earlier ones.

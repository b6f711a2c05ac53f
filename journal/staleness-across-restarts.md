# Staleness across restarts

A bound is a pair: a stripe, and a time at which no later stripe had been admitted. It stays true for ever, and only gets looser. It was
kept only in memory, and borrowed only when a client asked, so the last copy went with the last old process.

The monotonic clock belongs to the machine's boot, not to the process. So a node now writes its pairs to a file, with the identity of that clock,
and believes them only under the same one. What it still lacks, after a reboot or with a new disk, it borrows for every readable version before it is listed as `up`.

After a reboot of every machine no bound is possible. Take two runs that differ only in how long the power was off, with wall clocks that
come back showing the same time, which the promises allow. The nodes see the same in both, so any finite answer is too low in some such run. The answer
stays null for a version that lacks a batch from before the reboot. The next version has a bound.

`batches_behind` needs a confirmation: a node that has not asked a majority cannot know what was acknowledged. So it is null under `allow_stale`.
`/metrics` tries to confirm for half a second, and otherwise says `+Inf`.

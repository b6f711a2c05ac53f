# The totals of deferred periods outlive them

**Fixed before it was released.**

**How it showed:** In seed 195 of the simulation, with the timing of [the pipe's pipeline](../pacing.md), every recovery came to fail with "the recovered cells differ".

**Cause:** A failover defers old periods, and keeps their count and digest meanwhile. If a second recovery restored the last of them, those totals stayed. Versions then had a wrong `nonzeros` and digest, and later recoveries failed their check. The cells were whole.

**Fix:** A recovery that defers nothing ends the deferral.

**Test:** None on this branch reaches it. The seed needs the pipeline of c62c1e1c.

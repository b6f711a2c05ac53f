# large_load_waits_for_refreshes

**Open.** Found by a model loading 48 machines. A full refresh took 445 s at 10 billion cells, and each failure during the load brought on another. Refreshes were over half of the load's time. [The run](../where-the-time-goes.md#what-gave-way) has the figures and the likely causes.

After a kill in the feed that followed, one version waited 29 s for two checks.

**Fixed in part.** [A load now outlives a new attempt](../knowing-a-load.md), and [probes go on beside a long look](../probes-beside-looks.md). No load of that size has run since.

**Test.** `Load.NeedsNoRefreshForAFailure` covers the failures. The refreshes' time shows only on separate machines, with `bench/on_machines.sh`.

# small_joiner_passes_limit_as_backup

**Found by:** a model testing the fixes to memory limits

**Open.** A small node that gets no tiles can still pass `--memory-limit-mb`, and the cluster then refuses batches.

**Cause:** It stays a worker, so it backs up its neighbour's rows.

0.4.0 gives it tiles as well.

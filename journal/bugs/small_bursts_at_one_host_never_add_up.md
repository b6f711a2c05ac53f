# small_bursts_at_one_host_never_add_up

Found by a model that tested 0.8.0. Five new sources an hour at one host's port 22 made no pattern in 15 hours.

- **Cause.** Small bursts added up only for sources. A host learnt them as its usual rate, and passed that on to its port.
- **Fix.** They also add up at a host and port with no settled caller, whose prior leaves its own births out. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `Detector.NewCallersOfAQuietPortAddUp`.

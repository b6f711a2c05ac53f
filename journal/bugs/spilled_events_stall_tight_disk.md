# spilled_events_stall_tight_disk

Found by a model testing the fixes of memory. A node restarted with 55 MB of disk free. Its old events spilled into the room that checkpoints need, and it took no new hour, though it used 65 of its 1,000 MB.

- **Cause.** Cold blocks spill long before memory is short, and with no `--disk-limit-mb` nothing looked at the free space.
- **Fix.** While a cold block fits in memory, it leaves 64 MiB of the limit and of the real disk. Optional work now heeds the real disk too.
- **Test.** `Spill.AColdBlockTakesTheLastOfTheDiskOnlyIfMemoryIsShort`.
